#include "sim/recovery/site.h"

#include "sim/harness/violation.h"
#include "tessera/base/codec.h"
#include "tessera/base/hooks.h"
#include "tessera/replication/channel/channel.h"

namespace tessera::sim {
namespace {

constexpr uint16_t kSitePort = 7000;
constexpr Ip kFirstBuyer = 1000;
constexpr Duration kCallPatience = 300ms;

}  // namespace

std::vector<Address> addresses_of(const Site::Names& names) {
  std::vector<Address> addresses;
  for (const std::string& name : names) {
    addresses.push_back({static_cast<Ip>(std::stoul(name)), kSitePort});
  }
  return addresses;
}

// A client that never hears of a later generation.
class Site::Buyer {
 public:
  Buyer(Site& site, Generation generation, const Names& names, Ip ip)
      : site_(site),
        generation_(generation),
        identity_{site.scheduler.random().uid(), site.scheduler.random().uid()},
        process_(
            site.scheduler, [] {}, [this] { return channel_.poll(site_.scheduler.now()); }),
        socket_(site.fabric, {ip, 9000}, identity_.run,
                [this](const PacketPtr& packet) { receive(packet); }),
        file_(addresses_of(names)),
        channel_(identity_, site.settings, names.size(), file_, socket_) {
    site.generation_of[identity_.run] = generation;
    process_.post([this] { buy(); });
  }

 private:
  void receive(const PacketPtr& packet) {
    if (site_.generation_of.at(packet->run) != generation_) return;
    process_.post(
        [this, packet] { channel_.on_datagram(packet->datagram(), site_.scheduler.now()); });
  }

  void buy() {
    const Instant now = site_.scheduler.now();
    channel_.submit({RequestKind::kWrite, 1, RequestId{identity_.client, ++calls_},
                     site_.scheduler.random().bytes(200), Bytes(), false, channel::Rank::kUsual,
                     now + 500ms, [this](const channel::Completion& done) { complete(done); }},
                    now);
  }

  void complete(const channel::Completion& done) {
    if (done.ending == channel::Ending::kAnswered) {
      site_.books.confirmed(generation_, decode<Takings>(done.result).value());
    }
    process_.after(site_.scheduler.random().between(0us, 30ms),
                   [this] { process_.post([this] { buy(); }); });
  }

  Site& site_;
  Generation generation_;
  channel::Identity identity_;
  uint64_t calls_ = 0;
  Process process_;
  Socket socket_;
  ClusterFile file_;
  channel::Channel channel_;
};

class Site::Ports final : public recovery::RecovererPorts {
 public:
  Ports(Site& site, Recovering& command, Fiber& fiber)
      : site_(site), command_(command), fiber_(fiber) {}

  Instant now() override { return site_.scheduler.now(); }
  UnixMs wall_clock() override { return true_time(now() + command_.clock_error); }
  uint64_t draw() override { return site_.scheduler.random().next(); }
  void pause(Duration time) override { fiber_.sleep(time); }

  void say(std::string_view line) override {
    site_.scheduler.trace(1, "operator: {}", line);
    if (!command_.on_line) return;
    site_.scheduler.after(0us, [then = command_.on_line, line = std::string(line)] { then(line); });
    fiber_.sleep(1us);
  }

  std::vector<std::optional<recovery::Holding>> ask(const std::vector<Addressed>& calls) override {
    const auto answers =
        std::make_shared<std::vector<std::optional<recovery::Holding>>>(calls.size());
    for (size_t i = 0; i < calls.size(); ++i) {
      site_.call(command_.side, calls[i].name, calls[i].call,
                 [answers, i](recovery::Holding answer) { (*answers)[i] = std::move(answer); });
    }
    fiber_.sleep(10ms);
    const auto is_missing = [](const auto& answer) { return !answer; };
    if (std::ranges::any_of(*answers, is_missing)) fiber_.sleep(kCallPatience);
    return *answers;
  }

  recovery::OtherGroups call_other_groups(const recovery::Call& /*call*/) override {
    if (!site_.lists_others(command_.plan)) return {};
    if (site_.others_are_silent) return {{1, {std::nullopt}}};
    recovery::Holding witness{.testimony = recovery::Testimony{true, true, site_.groups}};
    if (const Generation loss = site_.books.newest_loss(); loss != Generation{})
      witness.testimony->losses = {{0, loss}};
    return {{1, {witness}}};
  }
  recovery::Charter ask_other_groups() override {
    const bool is_told = site_.lists_others(command_.plan) && !site_.others_are_silent &&
                         !site_.others_forget_gossip;
    return is_told ? site_.known_to_others : recovery::Charter{};
  }

 private:
  Site& site_;
  Recovering& command_;
  Fiber& fiber_;
};

Settings Site::small_log() {
  Settings settings;
  settings.log_bytes = 128 * kKiB;
  settings.retained_bytes = 16 * kKiB;
  return settings;
}

Site::Site(uint64_t seed, size_t size, int verbosity, const Settings& chosen)
    : scheduler(seed, verbosity),
      settings(chosen),
      fabric(scheduler, settings.max_datagram_bytes),
      places(size) {
  for (const std::string& name : names(0)) host(name, names(0)).init();
  start(names(0));
  expect_sales(names(0), {});
  gossip();
}

Site::~Site() = default;

Site::Names Site::names(int rack) const {
  Names all(places);
  for (size_t place = 0; place < places; ++place) all[place] = std::to_string(place + 10 * rack);
  return all;
}

Host& Site::host(const std::string& name, const Names& file) {
  const Ip ip = std::stoul(name);
  if (!hosts_.contains(ip)) {
    hosts_[ip] = std::make_unique<Host>(*this, ip % 10, file);
    set_side(*hosts_[ip], 0);
  }
  return *hosts_[ip];
}

void Site::start(const Names& names) {
  for (const std::string& name : names) host(name, names).start();
}

std::vector<Host*> Site::hosts() const {
  std::vector<Host*> all;
  all.reserve(hosts_.size());
  for (const auto& [ip, host] : hosts_) all.push_back(host.get());
  return all;
}

void Site::set_side(Host& host, int side) {
  if (std::exchange(host.side, side) != side)
    scheduler.trace(1, "m{} is on side {}", host.ip(), side);
  fabric.mend_all_of(host.ip());
  for (const Host* other : hosts()) {
    if (other->side == side) continue;
    fabric.cut(host.ip(), other->ip());
    fabric.cut(other->ip(), host.ip());
  }
}

void Site::mend() {
  for (Host* host : hosts()) set_side(*host, 0);
}

Recovering& Site::begin(Recovering command) {
  Recovering& kept = commands_.emplace_back(std::move(command));
  scheduler.trace(1, "operator on side {}: recover {} to {}{} {}", kept.side,
                  fmt::join(kept.plan.listed, ","), fmt::join(kept.plan.names, ","),
                  kept.plan.accept_loss ? " --accept-loss" : "", kept.plan.from);
  kept.fiber = std::make_unique<Fiber>(scheduler, [this, &kept](Fiber& fiber) {
    Ports ports(*this, kept, fiber);
    try {
      const Generation loss = books.newest_loss();
      kept.outcome = recovery::recover(kept.plan, ports);
      check_rank(kept, loss);
    } catch (const Violation&) {
      throw;
    } catch (const std::runtime_error& error) {
      kept.refusal = error.what();
    }
    scheduler.trace(1, "operator ends: {}", kept.outcome ? "done" : kept.refusal);
  });
  return kept;
}

void Site::check_rank(const Recovering& command, Generation loss) const {
  if (!command.outcome->founded) return;
  const Generation generation = command.outcome->generation;
  const Generation floor = books.floor_of(generation);
  if (floor == generation || floor >= loss) return;
  TESSERA_MARK("machines that a loss left out are recovered");
  require(!lists_others(command.plan), "left out: generation {} ignores the loss that began {}",
          number(generation), number(loss));
  // It has had to pass any charter that such a command has left behind.
  const auto was_cut_short = [](const Recovering& other) {
    return other.plan.accept_loss && !other.outcome;
  };
  const bool share_a_second = number(floor) >> 32 == number(loss) >> 32;
  require(generation < loss || share_a_second || std::ranges::any_of(commands_, was_cut_short),
          "left out: generation {} outranks the loss that began {}", number(generation),
          number(loss));
}

const Recovering& Site::recover(recovery::Plan plan, int side) {
  const Recovering& command = begin({std::move(plan), side});
  await(command);
  return command;
}

void Site::await(const Recovering& command) {
  run_until("the end of the command", 10min, [&] { return !command.running(); });
}

void Site::run_for(Duration duration) {
  const Instant end = scheduler.now() + duration;
  while (scheduler.step(end)) {
  }
}

void Site::run_until(std::string_view what, Duration limit, const std::function<bool()>& done) {
  const Instant end = scheduler.now() + limit;
  while (!done()) {
    if (scheduler.step(end)) continue;
    std::string summary;
    for (const Host* host : hosts()) summary += "\n  " + host->describe();
    throw Violation(
        fmt::format("progress: {} takes over {} ms{}", what, milliseconds(limit), summary));
  }
}

void Site::expect_sales(const Names& names, Generation generation) {
  const auto is_ready = [&](const std::string& name) {
    return host(name, names).is_ready_in(generation);
  };
  const Instant limit = scheduler.now() + 15s;
  while (!std::ranges::all_of(names, is_ready) && scheduler.now() < limit) run_for(20ms);
  run_until("all places' return", 0us, [&] { return std::ranges::all_of(names, is_ready); });
  const uint64_t before = books.sales(generation);
  run_until("five sales", 5s, [&] { return books.sales(generation) >= before + 5; });
}

Host* Site::reach(int side, const std::string& name) {
  const auto found = hosts_.find(std::stoul(name));
  if (found == hosts_.end()) return nullptr;
  Host& host = *found->second;
  return host.up() && host.side == side ? &host : nullptr;
}

void Site::call(int side, const std::string& name, const recovery::Call& call,
                std::function<void(recovery::Holding)> done) {
  Random& random = scheduler.random();
  if (std::holds_alternative<recovery::PutFence>(call.step) && random.chance(late_fences)) {
    scheduler.after(random.between(0us, 3s), [=, this] {
      if (Host* host = reach(side, name)) host->on_call(call);
    });
  }
  if (random.chance(call_loss)) return;
  scheduler.after(random.between(0us, 8ms), [=, this, done = std::move(done)] {
    Host* host = reach(side, name);
    if (host == nullptr) return;
    const std::optional<recovery::Holding> answer = host->on_call(call);
    if (answer && !scheduler.random().chance(call_loss)) {
      done(decode<recovery::Holding>(encode(*answer)).value());
    }
  });
}

void Site::on_generation(Generation generation, const Names& names) {
  if (buyers_.contains(generation)) return;
  const Ip ip = kFirstBuyer + buyers_.size();
  buyers_[generation] = std::make_unique<Buyer>(*this, generation, names, ip);
}

// The books check the histories, since an oracle knows nothing of a generation's beginning.
Oracle& Site::oracle(Generation generation) {
  std::unique_ptr<Oracle>& oracle = oracles_[generation];
  if (!oracle) {
    oracle = std::make_unique<Oracle>(scheduler, places);
    oracle->expect_divergence();
  }
  return *oracle;
}

void Site::gossip() {
  scheduler.after(200ms, [this] { gossip(); });
  if (!has_other_groups || others_forget_gossip) return;
  for (Host* host : hosts()) {
    if (host->side != 0 || !host->runs_replica()) continue;
    const recovery::Holding holding = host->on_call({}).value();
    if (holding.phase == recovery::Phase::kReady &&
        holding.lineage.generation > known_to_others.generation) {
      known_to_others = recovery::hearsay(holding.lineage.generation, holding.names);
    }
    host->on_call({recovery::PutFence{known_to_others}});
  }
}

}  // namespace tessera::sim
