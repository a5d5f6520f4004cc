#include "sim/recovery/host.h"

#include "sim/harness/violation.h"
#include "sim/harness/watched_log.h"
#include "sim/recovery/site.h"
#include "tessera/base/codec.h"
#include "tessera/base/hooks.h"
#include "tessera/host/storage/files.h"

namespace tessera::sim {
namespace {

constexpr const char* kHostData = "/data";
constexpr const char* kHostMarks = "/marks";

Host::States clones_of(Host::States states) {
  for (auto& [number, state] : states) state = state->clone();
  return states;
}

}  // namespace

class Host::Server final : private Observer {
 public:
  Server(Host& host, std::unique_ptr<storage::DataDirectory> opened,
         std::shared_ptr<storage::LogParts> parts, replica::Recovery recovery,
         const std::shared_ptr<state::Backend>& state)
      : host_(host),
        site_(host.site_),
        directory_(std::move(opened)),
        life_{host.place_, directory_->incarnation()},
        run_(site_.scheduler.random().uid()),
        process_(
            site_.scheduler,
            [this] { replica_.set_time(site_.scheduler.now(), true_time(site_.scheduler.now())); },
            [this] { return end_turn(); }),
        socket_(site_.fabric, host.addresses_[host.place_], run_,
                [this](const PacketPtr& packet) { receive(packet); }),
        file_(host.addresses_),
        log_(
            std::move(parts), site_.scheduler, process_, host.paces_, site_.oracle(generation()),
            life_,
            {[this](WriteId write) { process_.post([this, write] { replica_.on_synced(write); }); },
             [this](std::string_view /*error*/) { end([&host = host_] { host.cut_power(); }); }}),
        machine_(site_.scheduler, process_, host.paces_, site_.oracle(generation()), life_, state,
                 site_.books.open(state), 0us),
        replica_({life_.id, life_.incarnation, run_, directory_->pledged(),
                  !directory_->rejoin_reason().empty()},
                 site_.settings, {socket_, file_, log_, machine_, machine_, *this},
                 std::move(recovery), site_.scheduler.now()) {
    site_.generation_of[run_] = generation();
    process_.post([] {});
  }
  ~Server() override { machine_.drop_jobs(); }

  [[nodiscard]] Generation generation() const { return directory_->lineage().generation; }
  [[nodiscard]] const replica::Replica& replica() const { return replica_; }

  recovery::Holding holding() {
    recovery::Holding holding =
        recovery::holding_of(replica_, life_.id, life_.incarnation, directory_->lineage(), file_);
    holding.has_set_aside = !directory_->set_aside_folders().empty();
    return holding;
  }

  void stop_for(recovery::Charter charter) {
    end([&host = host_, charter = std::move(charter)] { host.hold(charter, /*lent=*/false); });
  }

 private:
  void end(Action then) {
    if (process_.paused()) return;
    process_.pause();
    host_.soon(std::move(then));
  }

  Instant end_turn() {
    const Instant next = replica_.poll();
    log_.flush();
    return next;
  }

  // As net::Endpoint::deliver.
  void receive(const PacketPtr& packet) {
    const Generation theirs = site_.generation_of.at(packet->run);
    const bool is_notice = packet->message.empty();
    if (theirs == generation()) {
      if (!is_notice) process_.post([this, packet] { replica_.on_datagram(packet->datagram()); });
    } else if (packet->key != KeyKind::kReplica) {
      return;
    } else if (theirs > generation()) {
      stop_for(recovery::hearsay(theirs,
                                 is_notice ? Site::Names{} : Site::Names{name_at(packet->from)}));
    } else if (!is_notice) {
      socket_.send({&packet->from, 1}, KeyKind::kReplica, {}, {});
    }
  }

  void on_disk(const std::function<void()>& step) {
    try {
      step();
    } catch (const storage::DiskError&) {
      end([&host = host_] { host.cut_power(); });
    }
  }

  void role_changed(Role role, Term term, std::string_view reason) override {
    site_.scheduler.trace(1, "m{} has role {} in term {}: {}", host_.ip(), static_cast<int>(role),
                          static_cast<uint64_t>(term), reason);
  }
  void note(std::string_view event) override {
    site_.scheduler.trace(1, "m{} {}", host_.ip(), event);
  }
  void proof_changed(Proof proof) override {
    directory_->set_proof(proof);
    if (proof == Proof::kNewest) on_disk([this] { directory_->forget_lack(); });
  }
  void shown_short(std::string_view reason) override {
    on_disk([&] { directory_->record_lack(reason); });
  }
  void pledge_wanted(uint8_t format) override {
    on_disk([&] { directory_->pledge(format); });
    process_.post([this, format] { replica_.on_pledged(format); });
  }
  void must_rejoin(std::string_view reason) override {
    end([&host = host_, why = std::string(reason)] { host.boot(false, why); });
  }
  void diverged(std::string_view reason) override {
    throw Violation(fmt::format("agreement: machine {} stops, because {}", host_.ip(), reason));
  }

  Host& host_;
  Site& site_;
  std::unique_ptr<storage::DataDirectory> directory_;
  Life life_;
  Run run_;
  Process process_;
  Socket socket_;
  ClusterFile file_;
  WatchedLog log_;
  FakeMachine machine_;
  replica::Replica replica_;
};

class Host::Hold final : private recovery::HolderPorts {
 public:
  Hold(Host& host, bool lent)
      : host_(host),
        site_(host.site_),
        lent_(lent),
        process_(
            site_.scheduler, [] {}, [] { return kNever; }),
        socket_(site_.fabric, host.addresses_[host.place_], Run{},
                [this](const PacketPtr& packet) { receive(packet); }),
        directory_(host.disk_, host.options(), std::bind_front(&Hold::checkpoint_in, this)),
        holder(describe_files(), directory_.fence(), *this) {
    tick();
  }

 private:
  std::optional<CheckpointMeta> checkpoint_in(const storage::Path& folder) {
    try {
      const auto state = host_.state_in(storage::state_folder_of(folder));
      const std::optional<Bytes> meta = state ? state->meta() : std::nullopt;
      return meta ? decode_meta(*meta) : std::nullopt;
    } catch (const state::Damaged&) {
      return std::nullopt;
    }
  }

  recovery::Holding describe_files() {
    recovery::Holding files = directory_.holding();
    files.lent = lent_;
    files.names = host_.file_;
    return files;
  }

  void receive(const PacketPtr& packet) {
    if (failed || packet->key != KeyKind::kReplica || packet->message.empty()) return;
    host_.guard(
        [&] { holder.on_called_by(site_.generation_of.at(packet->run), name_at(packet->from)); });
  }

  void tick() {
    process_.after(100ms, [this] {
      holder.poll(site_.scheduler.now());
      tick();
    });
  }

  void write_fence(const recovery::Fence& fence) override {
    directory_.write_fence(fence);
    site_.scheduler.trace(1, "m{} is fenced for {}", host_.ip(),
                          number(fence.charters.back().generation));
  }

  void found(const Lineage& lineage, Incarnation incarnation) override {
    site_.scheduler.trace(1, "m{} founds {}", host_.ip(), number(lineage.generation));
    directory_.found(lineage, incarnation);
    host_.soon([&host = host_] { host.boot(/*follows_hold=*/true); });
  }

  void join(const Lineage& lineage) override {
    site_.scheduler.trace(1, "m{} joins {}", host_.ip(), number(lineage.generation));
    if (lent_) return host_.soon([&host = host_] { host.kill(); });
    directory_.join(lineage);
    host_.soon([&host = host_] { host.boot(/*follows_hold=*/true); });
  }

  Hold& remote(const std::string& name) {
    Host* other = site_.reach(host_.side, name);
    if (other == nullptr || !other->hold_) throw std::runtime_error("no answer from " + name);
    return *other->hold_;
  }

  void run(std::function<std::shared_ptr<state::MemoryBackend>()> job, Done done) {
    made_.reset();
    process_.after(site_.scheduler.random().skewed(1ms, 400ms),
                   [this, number = ++jobs_, job = std::move(job), done = std::move(done)] {
                     if (number != jobs_) return;
                     try {
                       const std::shared_ptr<state::MemoryBackend> made = job();
                       host_.put_state(directory_.founding_folder(), made);
                       made_ = made;
                       done({decode_meta(made->meta().value())});
                     } catch (const Violation&) {
                       throw;
                     } catch (const std::runtime_error& error) {
                       done({.failure = error.what()});
                     }
                   });
  }

  void build(const recovery::Build& build, Done done) override {
    require(!build.lossy || build.groups == site_.groups,
            "forgotten group: a loss is to settle with {} groups of {}", build.groups,
            site_.groups);
    const auto job = [this, build] {
      const recovery::Tail& best =
          (build.log_from.empty() ? *this : remote(build.log_from)).directory_.tail();
      const auto own = host_.state_in(directory_.state_folder());
      auto backend = own ? own->clone() : std::make_shared<state::MemoryBackend>();
      const std::optional<Bytes> meta = backend->meta();
      const std::unique_ptr<StateMachine> service = site_.books.open(backend);
      const CheckpointMeta end =
          recovery::replay(*service, meta ? decode_meta(*meta).value() : CheckpointMeta{},
                           directory_.tail(), best, build);
      service->freeze(encode_meta(recovery::founding_meta(end, build)))();
      site_.books.built(build.lineage, *service);
      return backend;
    };
    run(job, std::move(done));
  }

  void fetch(const recovery::Fetch& fetch, Done done) override {
    const auto job = [this, fetch] {
      const std::shared_ptr<state::MemoryBackend>& made = remote(fetch.from).made_;
      if (!made) throw std::runtime_error("the builder has no state");
      return made->clone();
    };
    run(job, std::move(done));
  }

  void ask(const std::vector<std::string>& names, const recovery::Call& call,
           std::function<void(std::vector<recovery::Holding>)> done) override {
    const auto answers = std::make_shared<std::vector<recovery::Holding>>();
    for (const std::string& name : names) {
      site_.call(host_.side, name, call,
                 [answers](recovery::Holding answer) { answers->push_back(std::move(answer)); });
    }
    process_.after(20ms, [&host = host_, answers, done = std::move(done)] {
      host.guard([&] { done(*answers); });
    });
  }

  bool is_here(const std::string& name) override { return name == host_.file_[host_.place_]; }

  Host& host_;
  Site& site_;
  bool lent_;
  uint64_t jobs_ = 0;
  std::shared_ptr<state::MemoryBackend> made_;
  Process process_;
  Socket socket_;
  holding::HeldDirectory directory_;

 public:
  recovery::Holder holder;
  bool failed = false;  // Its disk has, so it says nothing more.
};

Host::Host(Site& site, ReplicaId place, std::vector<std::string> file)
    : site_(site),
      place_(place),
      file_(std::move(file)),
      addresses_(addresses_of(file_)),
      disk_(site.scheduler.random().next(), 512) {}

Host::~Host() = default;

storage::DirectoryOptions Host::options() {
  return {.folder = kHostData,
          .marks_folder = kHostMarks,
          .owner = {{1, 1}, 0, place_},
          .log_bytes = site_.settings.log_bytes,
          .random = [this] { return site_.scheduler.random().next(); },
          .memory = site_.places > 1 ? memory_ : nullptr,
          .group_size = site_.places};
}

void Host::init() { storage::found(disk_, kHostData, options().owner); }

void Host::set_file(std::vector<std::string> file) {
  file_ = std::move(file);
  addresses_ = addresses_of(file_);
}

void Host::soon(Action action) {
  site_.scheduler.after(0us, [this, kills = kills_, action = std::move(action)] {
    if (kills == kills_) action();
  });
}

void Host::guard(const std::function<void()>& step) {
  try {
    step();
  } catch (const storage::DiskError&) {
    TESSERA_MARK("power cut within a change of files");
    if (hold_) hold_->failed = true;
    soon([this] { cut_power(); });
  }
}

void Host::start() {
  if (!up()) boot(/*follows_hold=*/false);
}

void Host::lend() {
  if (!up() && storage::read_any_identity(disk_, kHostData)) hold(std::nullopt, /*lent=*/true);
}

void Host::boot(bool follows_hold, std::string rejoin_reason) {
  kill();
  site_.scheduler.trace(1, "m{} starts", ip());
  guard([&] {
    storage::DirectoryOptions wanted = options();
    wanted.follows_hold = follows_hold;
    if (TESSERA_PLANTED("fence_forgotten") && !follows_hold) storage::remove_fence(disk_, wanted);
    std::unique_ptr<storage::DataDirectory> directory;
    try {
      directory = std::make_unique<storage::DataDirectory>(disk_, wanted);
    } catch (const storage::Fenced&) {
      TESSERA_MARK("fenced host boots");
      return hold(std::nullopt, /*lent=*/false);
    }
    for (;; directory->rejoin(std::exchange(rejoin_reason, {}))) {
      if (!rejoin_reason.empty()) continue;
      if (!state_in(directory->state_folder())) {
        put_state(directory->state_folder(), std::make_shared<state::MemoryBackend>());
      }
      const auto state = state_in(directory->state_folder());
      std::optional<Bytes> meta;
      try {
        state->discard_staged();
        meta = state->meta();
      } catch (const state::Damaged& damage) {
        rejoin_reason = damage.what();
        continue;
      }
      const CheckpointMeta checkpoint =
          meta ? decode_meta(*meta).value()
               : CheckpointMeta{.membership = founding_membership(site_.places)};
      replica::Recovery recovery(checkpoint);
      storage::OpenedLog log =
          directory->open_log(std::bind_front(&replica::Recovery::add, &recovery));
      if (!log.parts || !recovery.finish()) {
        rejoin_reason = log.parts ? "entries are missing" : log.problem;
        continue;
      }
      recovery.set_proof(log.proof);
      Oracle& oracle = site_.oracle(directory->lineage().generation);
      oracle.admit({place_, directory->incarnation()});
      oracle.checkpointed({place_, directory->incarnation()}, checkpoint.index);
      server_ = std::make_unique<Server>(*this, std::move(directory), std::move(log.parts),
                                         std::move(recovery), state);
      if (meta || server_->generation() == Generation{})
        site_.on_generation(server_->generation(), server_->holding().names);
      return;
    }
  });
}

void Host::hold(const std::optional<recovery::Charter>& charter, bool lent) {
  kill();
  guard([&] {
    hold_ = std::make_unique<Hold>(*this, lent);
    if (charter) hold_->holder.on_call({recovery::PutFence{*charter}});
  });
}

std::optional<recovery::Holding> Host::on_call(const recovery::Call& call) {
  std::optional<recovery::Holding> answer;
  if (hold_ && !hold_->failed) guard([&] { answer = hold_->holder.on_call(call); });
  if (!server_) return answer;
  const auto charter = recovery::stops_replica(call, server_->generation());
  if (!charter) return server_->holding();
  server_->stop_for(*charter);
  return std::nullopt;
}

void Host::kill() {
  ++kills_;
  server_.reset();
  hold_.reset();
}

void Host::cut_power() {
  site_.scheduler.trace(1, "m{} loses power", ip());
  kill();
  disk_.power_cut();
  memory_->contents.clear();
}

std::shared_ptr<state::MemoryBackend> Host::state_in(const storage::Path& folder) {
  if (!disk_.exists(folder / "number")) return nullptr;
  const auto number = storage::read_wrapped(*disk_.open(folder / "number"), 0,
                                            storage::Magic::kCheckpoint, disk_.block_bytes());
  return states_.at(decode<uint64_t>(number.value()).value());
}

void Host::put_state(const storage::Path& folder, std::shared_ptr<state::MemoryBackend> state) {
  const uint64_t number = site_.scheduler.random().next();
  states_[number] = std::move(state);
  storage::make_folders(disk_, folder);
  storage::replace_file(disk_, folder / "number", storage::Magic::kCheckpoint, encode(number));
}

Host::Image Host::image() const {
  return {disk_.copy(kHostData), disk_.copy(kHostMarks), clones_of(states_)};
}

void Host::put_data(const Image& image) {
  site_.scheduler.trace(1, "m{} {}", ip(), image.data.empty() ? "is wiped" : "gets other data");
  kill();
  disk_.restore(kHostData, image.data);
  states_ = clones_of(image.states);
}

void Host::roll_back(const Image& image) {
  cut_power();
  put_data(image);
  disk_.restore(kHostMarks, image.marks);
}

void Host::damage_state() {
  kill();
  damage_state_unnoticed();
}

void Host::damage_state_unnoticed() {
  if (const auto state = state_in(storage::state_folder_of(kHostData))) state->damage();
}

bool Host::is_ready_in(Generation generation) const {
  return server_ && server_->generation() == generation && server_->replica().report().ready;
}

bool Host::leads() const { return server_ && server_->replica().leads(); }

std::string Host::describe() const {
  if (!up()) return fmt::format("m{} is down", ip());
  const recovery::Holding holding = server_ ? server_->holding() : hold_->holder.on_call({});
  return fmt::format("m{} phase {} generation {} highest {} term {} last {} names {} doubt '{}'",
                     ip(), static_cast<int>(holding.phase), number(holding.lineage.generation),
                     number(holding.highest()), static_cast<uint64_t>(holding.term),
                     number(holding.log.last), fmt::join(holding.names, ","), holding.doubt);
}

}  // namespace tessera::sim
