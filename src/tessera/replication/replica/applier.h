#pragma once

#include "tessera/replication/pace/disk.h"
#include "tessera/replication/pace/rhythm.h"
#include "tessera/replication/replica/agreement.h"
#include "tessera/replication/replica/eraser.h"
#include "tessera/replication/replica/hollow_budget.h"
#include "tessera/replication/replies/duty.h"
#include "tessera/replication/transfers/spill.h"

namespace tessera::replica {

// Feeds committed entries to the service, takes checkpoints, and trims the log behind them.
class Applier {
 public:
  Applier(peers::Context& context, const peers::Roster& roster, peers::Post& post,
          consensus::RaftLog& log, replies::Keeping& keeping, replies::Duty& duty,
          Agreement& agreement, Log& disk, Machine& machine, Snapshots& snapshots,
          transfers::Spill& spill, const CheckpointMeta& checkpoint);

  void poll();
  // For these three, see transfers::CatchUp::State.
  bool install(Snapshot snapshot, CheckpointMeta meta, std::function<void(bool)> done);
  bool skip_to(const CheckpointMeta& point);
  bool keep_free(uint64_t bytes);
  void when_checkpointed(std::function<void()> durable);
  wire::ShedByTag take_shed() { return std::exchange(shed_, {}); }

  [[nodiscard]] Index applied() const { return applied_; }
  [[nodiscard]] Index checkpointed() const { return checkpointed_; }
  [[nodiscard]] uint64_t spilled() const { return lead(log_.base(), spill_.base()); }
  [[nodiscard]] const Membership& membership() const { return dispatched_.membership; }
  [[nodiscard]] const CheckpointMeta& history() const { return dispatched_; }
  // How long the last entry waited from its commit until it was applied, while more are waiting.
  [[nodiscard]] Duration wait() const { return batches_ > 0 ? wait_ : 0us; }
  // Where a job submitted now will find the service. Empty during an install.
  [[nodiscard]] std::optional<Stamp> state_stamp() const;
  // How many bytes of bodies the log should take in this turn.
  [[nodiscard]] uint64_t log_room() const;
  [[nodiscard]] bool log_has_room() const { return log_room() > 0; }

 private:
  class Batch;

  [[nodiscard]] uint64_t room_in_budget(const LogUsage& usage) const;
  void notice_hollow();
  void on_state_loaded();
  void dispatch();
  void read_ahead();
  void on_applied(std::vector<replies::AppliedEntry> entries);
  [[nodiscard]] bool peer_needs_checkpoint() const;
  [[nodiscard]] bool checkpoint_due();
  void on_checkpoint(Index index);
  // The log is not trimmed then, since a third whole copy may have to come from it. It grows no
  // faster than that of the hollow replica which lets it commit.
  [[nodiscard]] bool past_solid() const { return context_.solid < checkpointed_; }
  [[nodiscard]] bool peer_needs_old_log() const;
  void trim_log();
  void forget_entries();

  peers::Context& context_;
  const peers::Roster& roster_;
  peers::Post& post_;
  consensus::RaftLog& log_;
  replies::Keeping& keeping_;
  replies::Duty& duty_;
  Agreement& agreement_;
  Log& disk_;
  Machine& machine_;
  Snapshots& snapshots_;
  transfers::Spill& spill_;

  CheckpointMeta dispatched_;  // The state once every submitted batch has run.
  Index applied_;
  Duration wait_{};
  wire::ShedByTag shed_;
  Index timed_{};         // The commit, when it was last looked at.
  Index read_through_{};  // The last entry whose writes the machine has heard of in advance.
  size_t batches_ = 0;
  Instant paused_until_;
  Instant nobody_lagged_ = context_.now;  // The last time that no peer was catching up.
  Instant last_lag_ = Instant::min();
  Index checkpointed_;
  Index trimmed_for_;  // The checkpoint behind which the log was last trimmed.
  pace::Rhythm rhythm_{context_};
  bool checkpointing_ = false;
  bool installing_ = false;
  pace::Disk disk_pace_{context_, roster_};
  Eraser eraser_{context_, log_, disk_, machine_};
  std::optional<HollowBudget> hollow_budget_;  // While the log starts past the state.
  std::vector<std::pair<Index, std::function<void()>>> waiting_for_checkpoint_;
};

}  // namespace tessera::replica
