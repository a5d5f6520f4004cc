#pragma once

#include "tessera/replication/consensus/commit_watch.h"
#include "tessera/replication/consensus/progress.h"

namespace tessera::consensus {

// One term of leadership.
class Leader {
 public:
  // Appends the term's no-op. Its first entry records the ballots.
  Leader(Parts& parts, Duration voting_took, std::vector<Ballot> ballots);

  // False while it is handing over.
  [[nodiscard]] bool takes_entries() const { return heir_ == kNoReplica; }
  // Empty while the clocks that are heard are too few, or cannot be told apart.
  [[nodiscard]] std::optional<UnixMs> time() const;
  // Whether entries have waited so long for a commit that it should order no more.
  [[nodiscard]] bool stalled() const { return watch_.stalled(parts_.context.now, commit_time_); }
  // Whether it and all that it hears are hollow. Nobody could pay then, so no entry may age holds.
  [[nodiscard]] bool lacks_a_state() const;
  // How many more bytes of bodies it should order. While the quorum needs a hollow replica, whose
  // log takes them slowly, the rest wait in the pool, where new ones can pass those long given up.
  [[nodiscard]] uint64_t quorum_room() const;
  // Whether its first entry has committed, or waits only for a quorum's syncs. Until then new
  // bodies could be in its way.
  [[nodiscard]] bool under_way() const;
  // How long the last commit took, or the next has taken so far if that is longer.
  [[nodiscard]] Duration commit_time() const;
  // Fills in the term and the time. If it `keeps_time`, it has the last entry's for up to a second.
  Index propose(wire::Entry entry, bool keeps_time = false);
  // Proposes an entry that only tells the time, if the log would otherwise go a second without one.
  void tell_time();
  // The place is emptied once a quorum of the others has been heard anew, if that is soon. For its
  // own place it hands over instead. Returns why it does neither yet, or nothing.
  std::string replace(const Replacement& replacement);
  [[nodiscard]] bool fit_heir(ReplicaId id) const;
  bool hand_over(ReplicaId to);
  void on_status(ReplicaId from, const wire::Status& status) { streams_.on_status(from, status); }

  // Returns why it must step down, or null.
  [[nodiscard]] const char* poll();

 private:
  void follow_clocks_back();
  [[nodiscard]] UnixMs untold_ms() const;
  void tell_time_before_step();
  void renew_era();
  Index append(wire::Entry entry);
  // These two count only on those that have sent a status `since` then.
  [[nodiscard]] ReplicaSet dependable(Instant since = Instant::min()) const;
  [[nodiscard]] bool may_change(ReplicaId id, Instant since = Instant::min()) const;
  void set_member(ReplicaId id, Member member);
  [[nodiscard]] std::string obstacle_to(const Replacement& replacement) const;
  [[nodiscard]] std::string name_the_missing(ReplicaId leaving) const;
  void poll_replacement();
  void admit_learners();
  void record_moves_back();
  void switch_format();
  [[nodiscard]] ReplicaId best_heir() const;
  [[nodiscard]] Duration heirs_time(Duration quorum_took) const;
  void poll_hand_over();
  [[nodiscard]] ReplicaSet maybe_running() const;
  [[nodiscard]] Duration laggards_trip() const;
  [[nodiscard]] bool waits_for_disks(Index reached) const;
  [[nodiscard]] bool disk_is_stuck() const;
  void time_commits();
  void offer_footholds();
  void make_way();
  void seek_the_time();
  [[nodiscard]] const char* reason_to_step_down();

  Parts& parts_;
  Streams streams_;
  std::vector<Ballot> ballots_;  // Until the term's first entry has them.
  uint64_t era_;
  uint64_t breaks_seen_;
  // Its followers may take as long to answer it as they took to vote.
  Instant known_by_;
  Index no_op_{};
  std::optional<Instant> told_at_;  // When it last changed the log's time.

  ReplicaId heir_ = kNoReplica;
  Instant hand_over_began_;
  Instant hand_over_ends_;
  Instant heir_told_;

  std::optional<Replacement> replacement_;
  Instant replacement_asked_;
  // What each learner must sync: the commit when it was last found to have caught up.
  std::array<std::pair<Incarnation, Index>, kMaxReplicas> learner_goals_{};
  Index furthest_{};
  Index commit_seen_{};
  Instant last_progress_;
  Instant laggards_due_;  // Those that have just caught up could be heard acknowledging by then.
  Index solid_seen_;
  Instant foothold_due_;
  int offers_with_entries_;

  // One entry at a time is timed from its proposal to its commit.
  std::optional<std::pair<Index, Instant>> timed_;
  Duration commit_time_{};
  CommitWatch watch_{parts_.context.now, parts_.log.last(),
                     parts_.log.time_at(parts_.context.commit), parts_.log.watch()};
};

}  // namespace tessera::consensus
