// One machine that runs a replica: its disk, clock and speed outlive the runs of its process.
#pragma once

#include "sim/harness/fabric.h"
#include "sim/harness/fake_machine.h"
#include "sim/harness/fake_spill_file.h"
#include "sim/harness/names.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/fake_disk.h"
#include "tessera/host/storage/fake_memory.h"
#include "tessera/replication/replica/replica.h"
#include "tessera/tickets/state/memory_backend.h"

namespace tessera::sim {

// What all machines of a run share.
struct Surroundings {
  Scheduler& scheduler;
  Fabric& fabric;
  Oracle& oracle;
  Workload& workload;
  const Settings& settings;
  Duration snapshot_time;
};

class Node {
 public:
  // A data directory at one moment, without its mark.
  struct Backup {
    storage::FakeDisk::Image log;
    std::shared_ptr<state::MemoryBackend> state;
    Incarnation incarnation = Incarnation::kNone;
  };

  // A whole machine at one moment.
  struct Image {
    Backup data;
    storage::FakeDisk::Image mark;
    Bytes memory;
  };
  // What becomes of a machine's memory as its disks are restored.
  enum class Memory { kKept, kCleared, kRestored };

  // It starts with an empty disk, stopped. `addresses` is its configuration.
  Node(Surroundings surroundings, ReplicaId id, std::vector<Address> addresses);
  ~Node();

  // Makes it a founder, as `tessera init` does.
  void found(uint8_t format = kLogFormat);
  // Each does nothing if the node is not in a state for it. A failing disk makes a start fail.
  void start();
  void kill();
  // Loses unsynced writes, but not the machine's memory.
  void cut_power();
  // Loses both.
  void reboot();
  // Gives it the operator's word, as `tessera vouch` does, until its answer is final. If it is
  // down, that begins at its next start.
  void vouch();
  [[nodiscard]] std::optional<VouchAnswer> vouch_answer() const { return vouch_answer_; }
  // Its files are copied to a new machine at the same address. Returns the one that they leave.
  Image move();
  // Gives it the release whose newest format this is, and restarts it if it ran another. The
  // previous release is this code, but it pledges no later format. If it refuses the files, this
  // one is put back.
  void install(uint8_t release);
  void pause();
  void resume();

  // These kill it first.
  void wipe();
  void restore(const Backup& backup);
  void flip_log_bit();
  void flip_mark_bit();
  void damage_checkpoint();
  // The mark goes back along with the data, so nothing on the disks can tell.
  void roll_back(const Image& image, Memory memory);

  [[nodiscard]] Backup backup() const;
  [[nodiscard]] std::shared_ptr<state::MemoryBackend> checkpoint() const { return state_->clone(); }
  [[nodiscard]] Image image() const;
  storage::FakeDisk& disk() { return disk_; }
  Paces& paces() { return paces_; }
  SpillRoom& spill_room() { return spill_room_; }
  // From now on its replica is told that the log and a staged snapshot share this much.
  void set_disk_bytes(uint64_t bytes) { disk_bytes_ = bytes; }
  // Each start takes this long from now on.
  void set_start_time(Duration time) { start_time_ = time; }
  void set_clock_error(Duration error) { clock_error_ = error; }
  // On top of that error.
  void step_clock(Duration step) { clock_steps_ += step; }
  // From now on the clock that times its waits gains this part of the time. Call it once.
  void slew_clock(double gain) { slew_ = {surroundings_.scheduler.now(), gain}; }
  [[nodiscard]] Duration clock_steps() const { return clock_steps_; }
  // What the operator does when its log says that the clocks cannot be told apart.
  void on_unclear_clocks(std::function<void()> set_clocks) { set_clocks_ = std::move(set_clocks); }

  // Runs `command` in the replica's next turn, if it has one.
  void tell(std::function<void(replica::Replica&)> command);
  void pledge(uint8_t format);

  [[nodiscard]] ReplicaId id() const { return id_; }
  [[nodiscard]] Address address() const { return addresses_[id_]; }
  [[nodiscard]] Ip ip() const { return address().ip; }
  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] bool up() const { return server_ != nullptr; }
  [[nodiscard]] uint64_t starts() const { return starts_; }
  [[nodiscard]] bool running() const;
  // Its disk was harmed, and it has not been a ready voter since.
  [[nodiscard]] bool lost();
  // Its memory says that its disk is its newest, or the operator is about to.
  [[nodiscard]] bool proven() const { return proven_ || vouching_; }
  // Empty of all news while it is down.
  [[nodiscard]] replica::Report report() const;
  [[nodiscard]] bool leads() const;
  // These need it up.
  [[nodiscard]] const replica::Replica& replica() const;
  [[nodiscard]] FakeMachine& machine();
  wire::ShedByTag take_shed();
  [[nodiscard]] uint64_t unsynced_bytes() const;
  [[nodiscard]] uint64_t log_bytes() const;

 private:
  class Server;

  void harm(std::string_view how);
  [[nodiscard]] storage::DirectoryOptions directory_options();
  void boot(std::string rejoin_reason);

  Surroundings surroundings_;
  ReplicaId id_;
  std::vector<Address> addresses_;
  storage::FakeDisk disk_;
  std::shared_ptr<storage::FakeMemory> memory_ = std::make_shared<storage::FakeMemory>();
  std::shared_ptr<state::MemoryBackend> state_ = std::make_shared<state::MemoryBackend>();
  // The life that `state_` belongs to. The state is not on `disk_`, so a rejoin cannot move it.
  Incarnation incarnation_ = Incarnation::kNone;
  Paces paces_;
  SpillRoom spill_room_;
  uint64_t disk_bytes_ = UINT64_MAX;
  Duration clock_error_{};
  Duration clock_steps_{};
  std::pair<Instant, double> slew_{};
  std::function<void()> set_clocks_;
  Duration start_time_{};
  std::unique_ptr<Process> starting_;
  uint64_t starts_ = 0;
  uint8_t release_ = kLogFormat;
  bool lost_ = true;
  bool proven_ = true;
  bool vouching_ = false;
  std::optional<VouchAnswer> vouch_answer_;
  std::string diverged_;
  std::unique_ptr<Server> server_;
};

}  // namespace tessera::sim
