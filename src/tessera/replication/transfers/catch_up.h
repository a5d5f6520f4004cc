#pragma once

#include <variant>

#include "tessera/replication/consensus/node.h"
#include "tessera/replication/transfers/forecast.h"
#include "tessera/replication/transfers/snapshot_fetch.h"

namespace tessera::transfers {

// Notices that this replica is far behind, and fetches committed entries, or a snapshot if no peer
// has them. The receiver drives everything, so it takes no more than it can write. If the leader
// cannot commit without this replica, it goes on from a foothold, and fetches a snapshot meanwhile.
class CatchUp {
 public:
  // Each returns false for "not now".
  struct State {
    // Replaces the service's state with a staged snapshot, and reports whether it was whole.
    std::function<bool(Snapshot, CheckpointMeta, std::function<void(bool)>)> install;
    // See consensus::RaftLog::skip_to.
    std::function<bool(const CheckpointMeta&)> skip_to;
    // A hollow replica's log must leave this much of the disk to the snapshot. Returns whether the
    // log may still grow.
    std::function<bool(uint64_t)> keep_free;
  };

  CatchUp(peers::Context& context, const peers::Roster& roster, peers::Post& post,
          consensus::Node& node, const consensus::RaftLog& log, Snapshots& snapshots, State state)
      : context_(context),
        roster_(roster),
        post_(post),
        node_(node),
        log_(log),
        snapshots_(snapshots),
        state_(std::move(state)),
        slots_(context, roster, post) {}

  // `room` says whether the log can take more.
  void poll(bool room);
  // `starved` says whether repairs wait for the link. False if the point makes no sense.
  bool on_foothold(ReplicaId leader, Term term, const wire::Foothold& foothold, bool starved);

  Slots& slots() { return slots_; }
  [[nodiscard]] const Slots& slots() const { return slots_; }
  [[nodiscard]] const Headway& headway() const { return forecast_.headway(); }
  // Peers should keep the entries after this one.
  [[nodiscard]] Index keep_after() const;
  // Whether live bodies would be stale before their entries got here.
  [[nodiscard]] bool far_behind() const {
    return behind_ > 4 * context_.settings.catch_up_entries + 2 * entries_on_the_way();
  }

 private:
  // What a replica that lags is doing about it.
  enum class Phase {
    kEntries,        // Fetching entries, for as long as a peer has them.
    kNeedsSnapshot,  // Hollow, and yet to begin a snapshot.
    kSnapshot,       // Fetching one.
    kInstalling,
    kEntriesFirst,  // Hollow, and the quorum waits for its entries. Any snapshot has made way.
  };

  // How far a snapshot has got. It keeps its place during kEntriesFirst.
  struct Installing {
    Index index;
  };
  using SnapshotStage = std::variant<std::monostate, SnapshotFetch, Installing>;

  // What a hollow replica uses its slots for.
  enum class Priority { kState, kEntries };

  // The latest unbroken run of the leader's calls for this replica.
  struct Calls {
    Instant since;
    Index last_then{};  // The end of the log at `since`.
    Instant until = Instant::min();
  };

  // While others follow a leader that is not heard here, it fetches their entries in rounds.
  struct Round {
    Instant due = kNever;
    Index goal{};
  };

  // How far this replica and the group were when the pace was last compared.
  struct Lap {
    Instant began;
    Index held{};
    Index goal{};
  };

  // How fast the group commits without this replica.
  struct Flow {
    Instant since = Instant::min();
    Index goal{};  // At `since`.
    double entries_per_us = 0;
  };

  [[nodiscard]] Phase phase() const;
  // Null unless one is being fetched.
  [[nodiscard]] SnapshotFetch* fetch() { return std::get_if<SnapshotFetch>(&snapshot_); }
  // With all that it has staged. An install can't be called off.
  void drop_fetch();
  // Empty if nobody is heard.
  [[nodiscard]] std::optional<Index> best_commit() const;
  // Whether the leader has waited long enough for this replica to fetch the entries up to `goal`.
  [[nodiscard]] bool out_of_time(Index goal) const;
  void take_foothold(ReplicaId leader, const CheckpointMeta& point);
  // The log is taken to be right up to here.
  [[nodiscard]] Index have(const consensus::Follower& follower) const;
  [[nodiscard]] bool in_reach(const consensus::Follower& follower) const;
  [[nodiscard]] bool trails_unheard_leader(Index held, Index goal);
  void watch_pace(Index held, Index goal);
  // How far behind the path alone keeps a replica that fetches committed entries.
  [[nodiscard]] uint64_t entries_on_the_way() const;
  void watch_flow(Index goal);
  void decide(consensus::Follower& follower);
  void take_entries(consensus::Follower& follower, const wire::EntriesChunk& chunk, ByteView bytes);
  void restart_at(Index next);
  // Followers come before the leader, unless their own links are busy. Sources that have lately
  // failed come last, in the order in which they failed, so that each gets another turn.
  template <class Able>
  [[nodiscard]] ReplicaId pick_source(Able able);
  void fetch_entries(consensus::Follower& follower, bool room);
  [[nodiscard]] bool offers_entries(const wire::Status& peer) const;
  [[nodiscard]] bool awaits_spill() const;
  [[nodiscard]] bool entries_turned_up(const SnapshotFetch& fetch) const;
  [[nodiscard]] bool offers_snapshot(const wire::Status& peer) const;
  [[nodiscard]] ReplicaId snapshot_source();
  // What a hollow replica has yet to stage.
  [[nodiscard]] uint64_t snapshot_bytes_due();
  [[nodiscard]] bool trusted(ReplicaId id) const { return shunned_until_[id] <= context_.now; }
  void begin_snapshot(bool entries_on_offer);
  void review_snapshot(const SnapshotFetch& fetch);
  void fetch_snapshot(SnapshotFetch& fetch);
  void on_installed(ReplicaId source, bool whole);
  void share_slots(const consensus::Follower* follower);
  void note_headway();
  // Whether some peer that is up to date and this replica hear each other.
  [[nodiscard]] bool has_a_source() const;

  peers::Context& context_;
  const peers::Roster& roster_;
  peers::Post& post_;
  consensus::Node& node_;
  const consensus::RaftLog& log_;
  Snapshots& snapshots_;
  State state_;
  Slots slots_;

  Index taken_{};  // The log is taken to be right up to here.
  Index next_{};   // The first entry not yet asked for.
  // The next chunks are sized by the last. Its entries may have been unusually small.
  size_t entry_bytes_ = 1;
  uint32_t most_entries_ = 8;
  uint64_t behind_ = 0;  // Entries, when last compared with the peers.
  SnapshotStage snapshot_;
  uint64_t listed_bytes_ = 0;  // Of the last snapshot that was listed. 0 before the first.
  Priority priority_ = Priority::kState;
  Calls calls_;
  Round round_;
  Lap lap_;
  Flow flow_;
  Forecast forecast_;
  Instant wanting_since_;  // It has been after entries since then, and has got none.
  // A catch-up has ended, and the leader's own entries may not have arrived yet.
  Instant settling_until_ = Instant::min();
  // After a foothold the link is left to the entries until one commits, but no longer than this.
  Instant snapshot_due_ = Instant::min();
  ReplicaId last_source_ = 0;
  std::array<Instant, kMaxReplicas> shunned_until_{};
};

}  // namespace tessera::transfers
