#include "tessera/tools/bench/run.h"

#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/host/net/poll.h"
#include "tessera/host/os/cores.h"
#include "tessera/host/os/descriptor.h"
#include "tessera/tools/bench/chronicle.h"
#include "tessera/tools/bench/driver.h"
#include "tessera/tools/bench/gateways.h"
#include "tessera/tools/bench/moves.h"
#include "tessera/tools/bench/programme.h"
#include "tessera/tools/bench/replicas.h"
#include "tessera/tools/check/checker.h"

namespace tessera::bench {
namespace {

// Time for the start to reach every share, and for the replicas' first sample.
constexpr Duration kStartDelay = 400ms;
constexpr Duration kPulseInterval = 200ms;

template <class T>
T unpack(ByteView bytes) {
  std::optional<T> value = decode<T>(bytes);
  if (!value) throw std::runtime_error("another share sent a message that makes no sense");
  return std::move(*value);
}

// The first share gets the sum of everyone's. The others get their own back.
template <class T>
T gather_sum(check::Exchange& exchange, T own) {
  const std::vector<Bytes> all = exchange.gather(encode(own));
  for (size_t rank = 1; rank < all.size(); ++rank) own.merge(unpack<T>(all[rank]));
  return own;
}

template <class T>
T broadcast(check::Exchange& exchange, const T& value) {
  return unpack<T>(exchange.broadcast(encode(value)));
}

// A thread whose result, or exception, waits to be taken.
template <class T>
class Task {
 public:
  explicit Task(std::function<T(const std::stop_token&)> work) {
    std::packaged_task<T(std::stop_token)> task(std::move(work));
    result_ = task.get_future();
    thread_ = std::jthread(std::move(task));
  }
  T get() { return result_.get(); }
  T stop() {
    thread_.request_stop();
    return get();
  }

 private:
  std::future<T> result_;
  std::jthread thread_;
};

class Share {
 public:
  Share(const Plan& plan, Testbed* testbed)
      : plan_(plan),
        testbed_(testbed),
        popularity_(plan.workload),
        exchange_(plan.share),
        spool_(plan.spool),
        steward_(plan, spool_),
        lineup_(plan.workload.slots()) {
    if (first()) programme_.emplace(plan, popularity_, steward_);
  }

  Results run() {
    prepare();
    agree_on_start();
    Task<void> watch([this](const std::stop_token& stop) {
      // Nobody retires a group of the benchmark's own cluster.
      if (first() && testbed_ == nullptr) chronicle_->watch(stop);
    });
    conduct_load();
    read_back();
    note_failure([&] { watch.stop(); });
    judge();
    return std::move(results_);
  }

 private:
  [[nodiscard]] bool first() const { return plan_.share.rank == 0; }
  [[nodiscard]] bool mine(uint32_t slot) const {
    return slot % plan_.share.count == plan_.share.rank;
  }

  void prepare() {
    for (Part& part : divide_load(plan_, os::usable_cores())) {
      drivers_.emplace_back(plan_, popularity_, std::move(part), spool_);
    }
    follow(broadcast(exchange_, programme_ ? programme_->open() : Bulletin{}));
    chronicle_ = std::make_unique<Chronicle>(plan_, std::ranges::min(lineup_));
    for (Driver& driver : drivers_) driver.wait_prepared();
    if (!plan_.gateways.urls.empty()) warm_gateways(plan_, events_to_warm());
    results_.datagram_bytes = steward_.datagram_bytes();
  }

  [[nodiscard]] std::vector<api::EventId> events_to_warm() const {
    std::vector<api::EventId> events;
    for (uint32_t slot = 0; slot < lineup_.size(); ++slot) {
      if (mine(slot) || !plan_.gateways.shared) events.push_back(lineup_[slot]);
    }
    return events;
  }

  void agree_on_start() {
    exchange_.barrier();
    const Duration to_first_clock = exchange_.measure_clocks().middle();
    Duration delay = kStartDelay;
    if (first() && plan_.start_at) {
      delay = std::chrono::milliseconds(static_cast<int64_t>(*plan_.start_at - net::wall_clock()));
      if (delay < kStartDelay) {
        throw std::runtime_error("the start time passed before every share was ready");
      }
    }
    if (const auto& list = plan_.workload.waiting_list; list && first()) {
      const auto left = 1ms * static_cast<int64_t>(steward_.opens_at() - net::wall_clock());
      delay = std::max(delay, left - list->opens_at);
      results_.opening = left - delay;
    }
    results_.started_at = net::wall_clock() + delay / 1ms;
    const int64_t start_us = broadcast(exchange_, (net::now() + delay).time_since_epoch().count());
    results_.start = start_ = Instant(Duration(start_us)) - to_first_clock;
    for (Driver& driver : drivers_) driver.start(start_);
    if (const auto& stop = plan_.workload.payment_stop; stop && stop->freezes && first()) {
      for (const api::EventId event : lineup_)
        steward_.freeze(event, start_ + stop->from, start_ + stop->until);
    }
    if (plan_.on_start) plan_.on_start(start_);
  }

  // Runs until every share has offered its load and settled what it left unknown.
  void conduct_load() {
    Task<void> watch([this](const std::stop_token& stop) {
      if (first()) watch_usage(plan_, start_, book_, stop);
    });
    Task<Tally> gateways(
        [this](const std::stop_token& stop) { return watch_gateways(plan_, start_, stop); });
    Task<std::vector<Strike>> faults([this](const std::stop_token& stop) { return inject(stop); });
    Task<void> moves([this](const std::stop_token& stop) {
      const auto lineup = [this] {
        const std::lock_guard lock(lineup_mutex_);
        return lineup_;
      };
      if (first()) stir_events(plan_, start_, lineup, stop);
    });
    for (bool finished = false; !finished;) {
      const auto pulses_past = std::max<int64_t>((net::now() - start_) / kPulseInterval, 0);
      const Duration at = (pulses_past + 1) * kPulseInterval;
      steward_.run_until(start_ + at);
      Pulse pulse;
      for (Driver& driver : drivers_) pulse.merge(driver.pulse());
      pulse = gather_sum(exchange_, std::move(pulse));
      if (first() && plan_.show_progress) show_progress(pulse, at);
      if (plan_.on_answers) plan_.on_answers(pulse.answered);
      const Bulletin bulletin =
          broadcast(exchange_, programme_ ? programme_->advance(pulse, at) : Bulletin{});
      follow(bulletin);
      finished = bulletin.finished;
    }
    for (Driver& driver : drivers_) results_.tally.merge(driver.finish());
    results_.tally.merge(gateways.get());
    results_.tally = gather_sum(exchange_, std::move(results_.tally));
    watch.get();
    moves.get();
    results_.replicas = book_.usage();
    results_.elections = book_.elections();
    note_failure([&] { results_.strikes = faults.get(); });
    if (programme_) results_.events_replaced = programme_->events_replaced();
  }

  std::vector<Strike> inject(const std::stop_token& stop) {
    if (testbed_ != nullptr) {
      return Injector(plan_, *testbed_, book_, [this](Duration at) { return busiest(at); })
          .run(start_, stop);
    }
    std::vector<Strike> missed;
    for (const workload::Fault& fault : plan_.workload.faults) missed.push_back({fault});
    return missed;
  }

  GroupId busiest(Duration at) {
    const std::lock_guard lock(lineup_mutex_);
    std::vector<double> loads(plan_.cluster.groups.size());
    for (uint32_t slot = 0; slot < plan_.workload.inventory.all_events(); ++slot) {
      loads.at(api::group_of(lineup_[slot])) += popularity_.share(slot, at);
    }
    return std::ranges::max_element(loads) - loads.begin();
  }

  void follow(const Bulletin& bulletin) {
    for (const auto [slot, event] : bulletin.closed) {
      if (mine(slot)) steward_.read_back(event, true);
    }
    if (bulletin.opened.empty()) return;
    const std::lock_guard lock(lineup_mutex_);
    for (const auto [slot, event] : bulletin.opened) lineup_.at(slot) = event;
    ++lineup_version_;
    for (Driver& driver : drivers_) driver.set_lineup(lineup_, lineup_version_);
  }

  void show_progress(const Pulse& pulse, Duration at) {
    for (const Sale sale : pulse.sales) places_sold_ += sale.places;
    if (at < shown_at_ + 1s || at > plan_.workload.duration) return;
    const uint64_t answered = pulse.answered - shown_.answered;
    fmt::print("{:5.1f} s  {:9.0f} answers/s   mean wait {:7.2f} ms   {:9} seats sold\n",
               workload::seconds_of(at), answered / workload::seconds_of(at - shown_at_),
               (pulse.wait_us - shown_.wait_us) / 1e3 / std::max<uint64_t>(answered, 1),
               places_sold_);
    std::fflush(stdout);
    shown_ = pulse;
    shown_at_ = at;
  }

  void read_back() {
    for (uint32_t slot = 0; slot < lineup_.size(); ++slot) {
      if (mine(slot)) steward_.read_back(lineup_[slot], false);
    }
    note_failure([&] { steward_.finish(); });
    exchange_.barrier();
  }

  void judge() {
    check::Background background;
    if (first()) note_failure([&] { background = chronicle_->finish(lineup_); });
    background.older_format = book_.oldest_format() < 6;
    background.last_bot = plan_.workload.traffic.bot_users;
    results_.moves = background.arrivals;
    add_adoptions(background.arrivals);
    background = broadcast(exchange_, background);
    Task<Comparison> comparison([this](const std::stop_token&) {
      if (!first()) return Comparison{};
      // This fails at once, and with its log, if a replica has died by itself.
      if (testbed_ != nullptr) {
        testbed_->with([&](cluster::LocalCluster& cluster) { cluster.wait_ready(plan_.patience); });
      }
      return compare_replicas(plan_, testbed_ != nullptr || plan_.all_replicas_run);
    });
    const Instant began = net::now();
    const check::Verdict& verdict = results_.verdict =
        check::check(spool_, exchange_, 0, std::move(background));
    results_.check_took = net::now() - began;
    std::vector<std::string>& problems = results_.problems;
    problems.insert(problems.end(), verdict.examples.begin(), verdict.examples.end());
    if (!verdict.ok() && verdict.examples.empty()) problems.emplace_back("the record has flaws");
    const std::vector<std::string>& bad_answers = results_.tally.gateways.examples;
    problems.insert(problems.end(), bad_answers.begin(), bad_answers.end());
    if (verdict.orders_read_back != verdict.orders) {
      problems.push_back(fmt::format("only {} of {} orders were read back",
                                     verdict.orders_read_back, verdict.orders));
    }
    note_failure([&] {
      const Comparison found = comparison.get();
      results_.replicas_compared = found.compared;
      results_.replicas_left_out = found.left_out;
      problems.insert(problems.end(), found.problems.begin(), found.problems.end());
    });
    problems = broadcast(exchange_, problems);
  }

  // The heir creates an event that was reserved in a group which then retired. No move brought it
  // there, so the check has to be told whose log its stamps are from.
  void add_adoptions(std::vector<api::Arrival>& arrivals) const {
    for (const api::EventId event : steward_.answered_by_heir()) {
      const api::Arrival adoption{.event = event, .from = api::group_of(event), .to = api::kHeir};
      const auto took_it_away = [&](const api::Arrival& move) {
        return move.event == event && move.from == adoption.from;
      };
      if (std::ranges::none_of(arrivals, took_it_away)) arrivals.push_back(adoption);
    }
  }

  // After the load, a cluster that lets a step down fails the check, and the report says why.
  template <class Step>
  void note_failure(Step step) {
    try {
      step();
    } catch (const std::runtime_error& error) {
      results_.problems.emplace_back(error.what());
    }
  }

  const Plan& plan_;
  Testbed* testbed_;
  workload::Popularity popularity_;
  check::Exchange exchange_;
  check::Spool spool_;
  Steward steward_;
  std::optional<Programme> programme_;
  std::deque<Driver> drivers_;
  UsageBook book_;
  std::mutex lineup_mutex_;  // The injector's thread reads the lineup.
  Lineup lineup_;
  std::unique_ptr<Chronicle> chronicle_;  // Only the first share uses it.
  uint64_t lineup_version_ = 0;
  Instant start_;
  Pulse shown_;
  Duration shown_at_{};
  int64_t places_sold_ = 0;
  Results results_;
};

}  // namespace

void validate(const Plan& plan, size_t groups) {
  if (plan.share.count > plan.workload.clients) {
    throw std::runtime_error(fmt::format("{} shares need as many clients, but the workload has {}",
                                         plan.share.count, plan.workload.clients));
  }
  for (const workload::Fault& fault : plan.workload.faults) {
    if (fault.groups != workload::GroupChoice::kNumbered || fault.group < groups) continue;
    throw std::runtime_error(
        fmt::format("a fault names group {}, but the last group is {}", fault.group, groups - 1));
  }
}

Results run(const Plan& plan, Testbed* testbed) {
  validate(plan, plan.cluster.groups.size());
  os::raise_descriptor_limit();  // Each client has a socket.
  return Share(plan, testbed).run();
}

}  // namespace tessera::bench
