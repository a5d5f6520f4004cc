#pragma once

#include <list>

#include "sim/harness/lane.h"
#include "sim/harness/oracle.h"
#include "tessera/replication/ports/machine.h"

namespace tessera::sim {

struct Paces {
  Pace apply{5us, 200us};
  Duration per_request{};   // On top of `apply`. It sets the group's capacity.
  Duration per_datagram{};  // Of the replica's thread, for each that it takes in or sends.
  Pace log{50us, 1ms};
  // On top of `log`, for each sync of the log or the mark. All values between are equally likely.
  Duration least_sync{};
  Duration most_sync{};
  // Unless this is zero, the log writes at this rate, and times its writes as the server's does.
  uint64_t log_bytes_per_s = 0;
  Pace state{100us, 5ms};  // Checkpoints, snapshot files and late answers.
};

// A host's threads and snapshot files. It shows the oracle all that is applied, and holds the
// replica to its side of ports/machine.h.
class FakeMachine final : public Machine, public Snapshots, private Service {
 public:
  FakeMachine(Scheduler& scheduler, Process& process, const Paces& paces, Oracle& oracle, Life life,
              std::shared_ptr<state::Backend> backend, std::unique_ptr<StateMachine> state,
              Duration snapshot_time);

  void submit(std::unique_ptr<Job> job) override;
  void checkpoint(Bytes meta, std::function<void()> durable) override;

  void open(uint64_t id, std::function<void(Snapshot)> opened) override;
  void read(uint64_t id, std::string file, uint64_t offset, uint32_t size,
            std::function<void(Bytes)> done) override;
  void close(uint64_t id) override;
  void verify(std::function<void(std::string)> done) override;
  uint64_t free_bytes() override;
  void discard_staged() override;
  void unstage(std::string file) override;
  void stage(std::string file, uint64_t offset, Bytes bytes, std::function<void()> done) override;
  void install(Snapshot snapshot, std::function<void(bool)> done) override;

  // Runs `work` on the apply thread, between two entries.
  void visit(std::function<void(StateMachine&)> work) {
    apply_.push([this, work = std::move(work)] { work(*state_); });
  }
  // Call before destroying the replica that the jobs belong to.
  void drop_jobs() { jobs_.clear(); }
  // What the disk has left, were nothing staged. It is endless until this is called.
  void set_room(std::function<uint64_t()> room) { room_ = std::move(room); }
  // As a fault in memory or in the code might.
  void skip_next_write() { skips_write_ = true; }
  [[nodiscard]] Checksum state_digest() { return state_->state_digest(); }
  [[nodiscard]] StateMachine& state() { return *state_; }
  [[nodiscard]] size_t open_snapshots() const { return exports_.size(); }
  [[nodiscard]] bool has_staged() const { return !staged_sizes_.empty(); }
  [[nodiscard]] uint64_t staged_bytes() const;
  [[nodiscard]] bool checkpointing() const { return checkpointing_; }

 private:
  void begin_entry(const EntryStart& entry) override;
  std::optional<UnixMs> awaits_time() override { return state_->awaits_time(); }
  void expect(std::span<const Request> requests) override { state_->expect(requests); }
  void write(const Request& request, Stamp stamp, AnswerSink& sink) override;
  void read(const Request& request, Stamp stamp, AnswerSink& sink) override;
  Checksum sample_state() override { return state_->sample_state(); }

  Scheduler& scheduler_;
  Process& process_;
  const Paces& paces_;
  Oracle& oracle_;
  Life life_;
  std::shared_ptr<state::Backend> backend_;
  std::unique_ptr<StateMachine> state_;
  Lane apply_;
  Lane checkpoints_;
  Lane outgoing_;
  Lane staging_;
  std::array<Lane, 2> fetchers_;
  std::list<std::unique_ptr<Job>> jobs_;
  std::map<uint64_t, std::shared_ptr<const state::Export>> exports_;
  std::map<std::string, uint64_t> staged_sizes_;
  std::function<uint64_t()> room_ = [] { return UINT64_MAX; };
  Index applied_{};
  Duration snapshot_time_;
  Instant staging_began_;
  bool checkpointing_ = false;
  bool installing_ = false;
  bool skips_write_ = false;
};

// Index 0 for a backend without a checkpoint.
Index checkpoint_index(const std::optional<Bytes>& meta);

}  // namespace tessera::sim
