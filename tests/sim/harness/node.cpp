#include "sim/harness/node.h"

#include "sim/harness/records.h"
#include "sim/harness/violation.h"
#include "sim/harness/watched_log.h"
#include "tessera/base/codec.h"
#include "tessera/base/hooks.h"

namespace tessera::sim {
namespace {

constexpr const char* kDataFolder = "/data";
constexpr const char* kMarksFolder = "/marks";
// What a paused process finds in its sockets when it wakes.
constexpr size_t kSocketDatagrams = 300;
// Where datagrams cost time: what the socket for bodies holds, and what one turn takes from it.
constexpr size_t kBusySocketDatagrams = 15'000;
constexpr size_t kDatagramsPerTurn = 64;
constexpr std::array kRoleNames = {"learner", "follower", "candidate", "leader"};

storage::Owner owner_of(ReplicaId id) { return {{1, 1}, 0, id}; }

// What a start finds on a disk that can be trusted.
struct Found {
  std::unique_ptr<storage::DataDirectory> directory;
  std::shared_ptr<storage::LogParts> log;
  replica::Recovery recovery;
  std::unique_ptr<StateMachine> state;
};

}  // namespace

// One run of `tessera serve`.
class Node::Server final : private Observer {
 public:
  Server(Node& node, Found found)
      : node_(node),
        around_(node.surroundings_),
        life_{node.id_, node.incarnation_},
        run_(around_.scheduler.random().uid()),
        directory_(std::move(found.directory)),
        process(
            around_.scheduler, [this] { begin_turn(); }, [this] { return end_turn(); }),
        socket_(around_.fabric, node.address(), run_,
                [this](const PacketPtr& packet) { receive(packet); }),
        file_(node.addresses_),
        log(std::move(found.log), around_.scheduler, process, node.paces_, around_.oracle, life_,
            {[this](WriteId write) { process.post([this, write] { replica.on_synced(write); }); },
             [this](std::string_view error) { exit(error, false); }}),
        machine(around_.scheduler, process, node.paces_, around_.oracle, life_, node.state_,
                std::move(found.state), around_.snapshot_time),
        spill(around_.scheduler, process, node.paces_.state, node.spill_room_),
        replica({node.id_, node.incarnation_, run_, directory_->pledged(),
                 !directory_->rejoin_reason().empty()},
                around_.settings, {socket_, file_, log, machine, machine, *this, {}, &spill},
                std::move(found.recovery), around_.scheduler.now()) {
    if (!node.diverged_.empty()) replica.stay_stopped(node.diverged_);
    machine.set_room(
        [this] { return node_.disk_bytes_ - std::min(node_.disk_bytes_, log.usage().used_bytes); });
    socket_.on_refusal(
        [this](Address to) { process.post([this, to] { replica.on_refused(to); }); });
    socket_.watch([this](const Packet& packet) {
      around_.oracle.sent(life_, packet);
      process.spend(node_.paces_.per_datagram);
    });
  }
  ~Server() override { machine.drop_jobs(); }

  [[nodiscard]] bool exiting() const { return exiting_ != nullptr; }

 private:
  [[nodiscard]] Duration slewed() const {
    const auto [since, gain] = node_.slew_;
    return std::chrono::duration_cast<Duration>((around_.scheduler.now() - since) * gain);
  }

  void begin_turn() {
    const Instant now = around_.scheduler.now();
    replica.set_time(now + slewed(), true_time(now + node_.clock_error_ + node_.clock_steps_));
    for (size_t taken = 0; taken < kDatagramsPerTurn && !bodies_.empty(); ++taken) {
      take(*bodies_.front().first, bodies_.front().second);
      bodies_.pop_front();
    }
  }

  Instant end_turn() {
    if (node_.vouching_)
      node_.vouching_ = node_.vouch_answer_.emplace(replica.vouch()) == VouchAnswer::kNotWaiting;
    const Instant next = replica.poll();
    check_format();
    log.flush();
    if (!bodies_.empty()) return around_.scheduler.now();
    return next == kNever ? next : next - slewed();
  }

  void check_format() {
    const CheckpointMeta& applied = replica.history();
    require(applied.format <= directory_->pledged(),
            "format: replica {} applies one that it has not pledged", life_.id);
    around_.oracle.reached_format(applied.index, applied.format);
  }

  void receive(const PacketPtr& packet) {
    if (process.paused() && process.backlog() >= kSocketDatagrams) return;
    const Instant now = around_.scheduler.now();
    if (node_.paces_.per_datagram == 0us ||
        (packet->key == KeyKind::kReplica && !is<wire::ChunkPiece>(*packet))) {
      return process.post([this, packet, now] { take(*packet, now); });
    }
    if (bodies_.size() < kBusySocketDatagrams) bodies_.emplace_back(packet, now);
    if (bodies_.size() == 1) process.post([] {});
  }

  void take(const Packet& packet, Instant arrived) {
    Datagram datagram = packet.datagram();
    datagram.waited = around_.scheduler.now() - arrived;
    process.spend(node_.paces_.per_datagram);
    replica.on_datagram(datagram);
  }

  // The process cannot destroy itself in mid-call, so it freezes until the next action.
  void exit(std::string_view reason, bool rejoin) {
    if (exiting()) return;
    around_.scheduler.trace(1, "r{} exits: {}", life_.id, reason);
    process.pause();
    exiting_ = std::make_shared<std::string>(reason);
    around_.scheduler.after(0us, [&node = node_, rejoin, weak = std::weak_ptr(exiting_)] {
      const std::shared_ptr<std::string> why = weak.lock();
      if (!why) return;
      node.kill();
      if (rejoin) node.boot(*why);
    });
  }

  void role_changed(Role role, Term term, std::string_view reason) override {
    around_.scheduler.trace(1, "r{} {} in term {}: {}", life_.id,
                            kRoleNames.at(static_cast<size_t>(role)), static_cast<uint64_t>(term),
                            reason);
    around_.oracle.role_changed(life_, role, term);
  }

  void note(std::string_view event) override {
    around_.scheduler.trace(1, "r{} {}", life_.id, event);
    require(node_.lost_ || !event.starts_with("this machine was rolled back"),
            "rejoin: replica {} has a good disk, but says: {}", life_.id, event);
    if (event.starts_with("ordering nothing") && node_.set_clocks_) node_.set_clocks_();
  }

  void proof_changed(Proof proof) override {
    directory_->set_proof(proof);
    node_.proven_ = proof != Proof::kNone;
    try {
      if (node_.proven_) directory_->forget_lack();
    } catch (const storage::DiskError& error) {
      exit(error.what(), false);
    }
  }

  void shown_short(std::string_view reason) override {
    try {
      directory_->record_lack(reason);
    } catch (const storage::DiskError& error) {
      exit(error.what(), false);
    }
  }

  void pledge_wanted(uint8_t asked) override {
    const uint8_t format = std::min(asked, node_.release_);
    if (format <= directory_->pledged()) return;
    process.after(1ms + 2 * node_.paces_.most_sync, [this, format] {
      try {
        directory_->pledge(format);
        process.post([this, format] { replica.on_pledged(format); });
      } catch (const storage::DiskError& error) {
        exit(error.what(), false);
      }
    });
  }

  void must_rejoin(std::string_view reason) override {
    require(node_.lost_, "rejoin: replica {} has a good disk, but is told: {}", life_.id, reason);
    exit(reason, true);
  }

  void diverged(std::string_view reason) override {
    around_.scheduler.trace(1, "r{} stops: {}", life_.id, reason);
    around_.oracle.diverged(life_, reason);
    node_.diverged_ = reason;
  }

  Node& node_;
  Surroundings around_;
  Life life_;
  Run run_;
  std::unique_ptr<storage::DataDirectory> directory_;
  std::shared_ptr<std::string> exiting_;
  std::deque<std::pair<PacketPtr, Instant>> bodies_;  // And when each came.

 public:
  Process process;

 private:
  Socket socket_;
  ClusterFile file_;

 public:
  WatchedLog log;
  FakeMachine machine;
  FakeSpillFile spill;
  replica::Replica replica;
};

Node::Node(Surroundings surroundings, ReplicaId id, std::vector<Address> addresses)
    : surroundings_(surroundings),
      id_(id),
      addresses_(std::move(addresses)),
      disk_(surroundings.scheduler.random().next(), 512) {}

Node::~Node() = default;

void Node::found(uint8_t format) {
  storage::found(disk_, kDataFolder, owner_of(id_), storage::Stage::kFounded, format);
  lost_ = false;
}

void Node::start() {
  // A process that is exiting would otherwise be taken for running, and then stay down.
  if (up() && server_->exiting()) return surroundings_.scheduler.after(0us, [this] { start(); });
  if (up() || starting_) return;
  if (start_time_ == 0us) return boot({});
  starting_ = std::make_unique<Process>(
      surroundings_.scheduler, [] {}, [] { return kNever; });
  starting_->after(start_time_, [this] {
    starting_.reset();
    boot({});
  });
}

storage::DirectoryOptions Node::directory_options() {
  return {.folder = kDataFolder,
          .marks_folder = kMarksFolder,
          .owner = owner_of(id_),
          .log_bytes = surroundings_.settings.log_bytes,
          .random = [this] { return surroundings_.scheduler.random().next(); },
          .memory = memory_};
}

void Node::boot(std::string rejoin_reason) {
  Scheduler& scheduler = surroundings_.scheduler;
  scheduler.trace(1, "r{} starts on machine {}", id_, ip());
  ++starts_;
  try {
    auto directory = std::make_unique<storage::DataDirectory>(disk_, directory_options());
    release_ = std::max(release_, directory->pledged());
    for (;;) {
      if (!rejoin_reason.empty()) directory->rejoin(std::exchange(rejoin_reason, {}));
      if (directory->incarnation() != incarnation_) {
        require(lost_ || directory->rejoin_reason().empty(),
                "rejoin: replica {} gives up a good disk: {}", id_, directory->rejoin_reason());
        scheduler.trace(1, "r{} begins a life: {}", id_, directory->rejoin_reason());
        incarnation_ = directory->incarnation();
        state_ = std::make_shared<state::MemoryBackend>();
      }
      try {
        state_->discard_staged();
        const std::optional<Bytes> meta = state_->meta();
        replica::Recovery recovery(
            meta ? decode_meta(*meta).value()
                 : CheckpointMeta{.membership = founding_membership(addresses_.size())});
        const Life life{id_, incarnation_};
        Oracle& oracle = surroundings_.oracle;
        storage::OpenedLog log =
            directory->open_log([&](RecordKind kind, Index index, ByteView record) {
              oracle.synced(life, oracle.logged(life, kind, index, record));
              return recovery.add(kind, index, record);
            });
        if (log.parts && recovery.finish()) {
          const bool proven = log.proof == Proof::kNewest;
          require(lost_ || !proven_ || proven,
                  "proof: replica {} has lost its proof, but neither its disk nor its memory", id_);
          proven_ = proven;
          recovery.set_proof(log.proof);
          server_ = std::make_unique<Server>(
              *this, Found{std::move(directory), std::move(log.parts), std::move(recovery),
                           surroundings_.workload.open(state_)});
          return;
        }
        rejoin_reason = log.parts ? "entries are missing" : log.problem;
      } catch (const state::Damaged& damage) {
        rejoin_reason = damage.what();
      }
    }
  } catch (const storage::DiskError& error) {
    scheduler.trace(1, "r{} cannot start: {}", id_, error.what());
  }
}

void Node::kill() {
  if (up()) surroundings_.scheduler.trace(1, "r{} is killed", id_);
  starting_.reset();
  server_.reset();
}

void Node::cut_power() {
  surroundings_.scheduler.trace(1, "r{} loses power", id_);
  server_.reset();
  starting_.reset();
  disk_.power_cut();
}

void Node::reboot() {
  cut_power();
  surroundings_.scheduler.trace(1, "r{} is rebooted", id_);
  memory_->contents.clear();
  proven_ = vouching_ = false;
}

Node::Image Node::move() {
  harm("is copied to a new machine");
  Image left = image();
  reboot();
  disk_.restore(kMarksFolder, {});
  return left;
}

void Node::vouch() {
  surroundings_.scheduler.trace(1, "r{} is vouched for", id_);
  vouching_ = true;
  vouch_answer_.reset();
  tell([](replica::Replica& /*replica*/) {});
}

void Node::pledge(uint8_t format) {
  tell([format](replica::Replica& replica) { replica.pledge(format); });
}

void Node::install(uint8_t release) {
  if (std::exchange(release_, release) == release) return;
  surroundings_.scheduler.trace(1, "r{} gets the release of format {}", id_, release);
  if (!up() || server_->exiting()) return;
  kill();
  start();
}

void Node::pause() {
  if (!running()) return;
  surroundings_.scheduler.trace(1, "r{} is paused", id_);
  server_->process.pause();
}

void Node::resume() {
  if (!up() || running() || server_->exiting()) return;
  surroundings_.scheduler.trace(1, "r{} is resumed", id_);
  server_->process.resume();
}

void Node::harm(std::string_view how) {
  kill();
  surroundings_.scheduler.trace(1, "r{} {}", id_, how);
  lost_ = true;
  vouching_ = false;
}

void Node::wipe() {
  harm("is wiped");
  disk_.restore(kDataFolder, {});
  diverged_.clear();
}

void Node::restore(const Backup& backup) {
  harm("gets an old disk");
  disk_.restore(kDataFolder, backup.log);
  state_ = backup.state->clone();
  incarnation_ = backup.incarnation;
}

void Node::roll_back(const Image& image, Memory memory) {
  restore(image.data);
  disk_.restore(kMarksFolder, image.mark);
  if (memory == Memory::kCleared) reboot();
  if (memory == Memory::kRestored) memory_->contents = image.memory;
}

void Node::flip_log_bit() {
  harm("has a bit flipped in its log");
  disk_.flip_random_bit(kDataFolder);
}

void Node::flip_mark_bit() {
  harm("has a bit flipped in its mark");
  disk_.flip_random_bit(kMarksFolder);
}

void Node::damage_checkpoint() {
  harm("has its checkpoint damaged");
  state_->damage();
}

Node::Backup Node::backup() const {
  return {disk_.copy(kDataFolder), state_->clone(), incarnation_};
}

Node::Image Node::image() const { return {backup(), disk_.copy(kMarksFolder), memory_->contents}; }

void Node::tell(std::function<void(replica::Replica&)> command) {
  if (!up()) return;
  server_->process.post(
      [server = server_.get(), command = std::move(command)] { command(server->replica); });
}

bool Node::running() const { return up() && !server_->process.paused(); }

bool Node::lost() {
  if (lost_ && running()) {
    const replica::Report now = report();
    lost_ = !now.ready || now.commit < now.membership.since || now.synced < now.membership.since;
  }
  return lost_;
}

replica::Report Node::report() const { return up() ? replica().report() : replica::Report{}; }
bool Node::leads() const { return up() && replica().leads(); }
const replica::Replica& Node::replica() const { return server_->replica; }
wire::ShedByTag Node::take_shed() { return server_->replica.take_shed(); }
FakeMachine& Node::machine() { return server_->machine; }
uint64_t Node::log_bytes() const { return server_->log.usage().used_bytes; }
uint64_t Node::unsynced_bytes() const { return server_->log.usage().unsynced_bytes; }

}  // namespace tessera::sim
