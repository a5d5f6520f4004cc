// Watches every replica and client from outside, and checks the promises as the run goes.
#pragma once

#include <map>
#include <set>

#include "sim/harness/records.h"
#include "sim/harness/scheduler.h"
#include "sim/harness/workload.h"
#include "tessera/replication/ports/observer.h"
#include "tessera/replication/ports/service.h"

namespace tessera::sim {

// A longer gap in the log is an outage, as docs/inventory.md has it.
constexpr UnixMs kLongestGapMs = 5'000;

// One life of one replica's disk.
struct Life {
  ReplicaId id = 0;
  Incarnation incarnation = Incarnation::kNone;
  auto operator<=>(const Life&) const = default;
};

// Every call may throw Violation.
class Oracle {
 public:
  // What a record adds to a disk, once it is synced.
  struct Receipt {
    Index index{};
    Term term{};
    std::vector<Digest> payloads;
    bool entry = false;
  };

  Oracle(Scheduler& scheduler, size_t replicas)
      : scheduler_(scheduler), quorum_(replicas / 2 + 1) {}

  // For a group that is founded on the checkpoint at `last` of the history that `earlier` saw.
  void begin_after(const Oracle& earlier, Index last);

  // A record that a replica appends, or finds on its disk at start.
  Receipt logged(Life life, RecordKind kind, Index index, ByteView record);
  void synced(Life life, const Receipt& receipt);
  void checkpointed(Life life, Index index);
  void trimmed(Life life, Index through);

  // It may vote, though no entry that was seen says so.
  void admit(Life life) { admitted_.insert(life); }
  void sent(Life life, const Packet& packet) const;
  void role_changed(Life life, Role role, Term term);

  void applied_entry(Life life, const EntryStart& entry);
  void applied_write(const Request& request, Stamp stamp, const Answer& answer);
  void reached_state(Index index, Checksum state);
  void reached_format(Index index, uint8_t format);

  // The last datagram of the answer left its replica at `replied`.
  void answered(const Attempt& attempt, Instant replied);

  // `watcher` hears of each change of term or role, change of members and checkpoint, as it
  // happens.
  void watch_turning_points(std::function<void(ReplicaId)> watcher) {
    watcher_ = std::move(watcher);
  }

  void diverged(Life life, std::string_view reason) const;
  // For a script that brings about the one accepted loss, or damages a state. From here on the
  // replicas' histories are not checked.
  void expect_divergence() { divergence_ = true; }
  // Log time may follow clocks that are all this far off, and go back with them.
  void expect_clocks_off(Duration error) { clock_error_ms_ = milliseconds(error); }

  [[nodiscard]] Index applied() const { return applied_; }
  // When its leader made that entry, which has been applied.
  [[nodiscard]] Instant created(Index index) const;
  [[nodiscard]] UnixMs time_of(Index index) const { return slots_.at(index).time; }
  // When any replica first applied it.
  [[nodiscard]] Instant first_applied(Index index) const { return slots_.at(index).first_applied; }

 private:
  struct Copy {
    Instant synced = kNever;
    std::map<Digest, Instant> payloads_synced;
  };
  // The entry that one term put at an index.
  struct Version {
    Instant created;
    std::map<Life, Copy> copies;
  };
  struct Slot {
    std::map<Term, Version> versions;
    std::map<Life, Term> newest_logged;
    std::optional<Term> committed;
    UnixMs time = 0;
    uint32_t doubt_ms = 0;
    bool stepped = false;
    Instant first_applied = kNever;
    Instant leader_applied = kNever;
    std::optional<Checksum> state;
  };
  using WriteKey = std::tuple<uint64_t, RequestId, Digest>;

  [[nodiscard]] bool admitted(Life life) const;
  void skipped(Life life, const CheckpointMeta& point);
  [[nodiscard]] Index checkpointed_to(Life life) const;
  void check_log_time(Index index, const Slot& slot) const;
  void check_flag(Index index, const Slot& slot) const;
  [[nodiscard]] size_t holders(Index index, Digest payload, Instant when) const;

  Scheduler& scheduler_;
  size_t quorum_;
  std::map<Index, Slot> slots_;
  std::map<Life, std::map<Index, Instant>> checkpoints_;
  std::map<Life, Index> skipped_to_;
  Index furthest_skip_{};
  std::set<Life> admitted_;
  std::map<Term, Life> leaders_;
  std::map<Life, Index> solid_;           // By its newest vote record.
  std::map<Term, Index> solid_at_start_;  // Its leader's.
  std::map<Position, Checksum> outcomes_;
  std::map<WriteKey, std::vector<Index>> orderings_;
  RecordReader records_;
  std::function<void(ReplicaId)> watcher_ = [](ReplicaId /*id*/) {};
  Index applied_{};
  Index last_unswitched_{};
  Index first_switched_{UINT64_MAX};
  bool divergence_ = false;
  UnixMs clock_error_ms_ = 0;
};

}  // namespace tessera::sim
