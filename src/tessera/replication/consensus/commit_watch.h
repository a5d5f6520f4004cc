// A hold ages only while its group commits. See journal/bugs/hung-disks-age-holds.md.
#pragma once

#include "tessera/replication/peers/roster.h"

namespace tessera::consensus {

// While holds are live, a leader logs the time this often: a second, less some room for a turn that
// comes late.
constexpr UnixMs kTellTimeMs = 900;

// Tells a leader when its group has stopped committing, and afterwards whether that was an outage.
// Each replica's log has one too, since the leader may die before it has logged that.
class CommitWatch {
 public:
  explicit CommitWatch(Instant now) : flowing_at_(now), committed_at_(now) {}
  // `committed` is the time of the last entry that the new leader knows to be committed. It may yet
  // hear of old commits up to `last`, the end of its log, but those show no progress.
  CommitWatch(Instant now, Index last, UnixMs committed, const CommitWatch& logs)
      : flowing_at_(now),
        committed_at_(now),
        inherited_(committed),
        commit_(last),
        outage_(logs.outage_) {}

  // Call it at each turn, and before each append.
  void note(Instant now, Index commit, Index last) {
    outage_ |= in_outage(now);
    const bool rose = commit > commit_;
    if (rose) {
      commit_ = commit;
      committed_at_ = now;
      least_wait_ = kLongestWait;
      has_committed_ = true;
    }
    if (rose || !waiting_) flowing_at_ = now;
    waiting_ = commit < last;
  }
  // The first entry with a later time ends an outage. Returns whether this is that entry.
  bool note_append(Instant now, UnixMs last, UnixMs time) {
    waiting_ = true;
    if (time < last) outage_ = false;  // A step back ages no hold either.
    if (time <= last) return false;
    if (const std::optional<UnixMs> committed = std::exchange(inherited_, {}))
      inherit(now, time - std::min(time, *committed));
    return std::exchange(outage_, false);
  }
  // For a log's watch: some leader has logged another time, and has ended any outage before it.
  void note_new_time() { outage_ = false; }
  // Call it at each turn, after `note`. If the clocks have gone back by more than an outage lasted,
  // log time waits for them, and none of the outage is left to flag. `last` is the log's time.
  void note_clocks(const peers::Roster& roster, UnixMs last) {
    if (!outage_) return;
    const std::optional<peers::Reading> clocks = roster.time();
    if (clocks && clocks->time + clocks->doubt_ms <= last) outage_ = false;
  }
  // Whether to order nothing for now. An entry would age the holds whenever it committed, though
  // nobody could pay meanwhile. `usual` is how long the last commit took, or zero if none has come.
  [[nodiscard]] bool stalled(Instant now, Duration usual) const {
    const Duration patience =
        usual == 0us ? kLongestWait : std::min(kLongestWait, kPatience + 2 * usual);
    return in_outage(now) || (waiting_ && now - flowing_at_ > patience);
  }

 private:
  // Under kTellTimeMs, so that an idle group logs the time only once into a stall.
  static constexpr Duration kPatience = 800ms;
  static constexpr Duration kOutage = std::chrono::milliseconds(peers::kMostClockGapMs);
  static constexpr Duration kLongestWait = kOutage - std::chrono::milliseconds(kTellTimeMs);

  [[nodiscard]] bool in_outage(Instant now) const {
    return waiting_ && now - flowing_at_ > least_wait_ && now - committed_at_ > kOutage;
  }
  // The silence began under an earlier leader, whose entries may have split the gap in the log.
  void inherit(Instant now, UnixMs silent_ms) {
    const bool was_outage = silent_ms > peers::kMostClockGapMs;
    outage_ |= was_outage;
    if (has_committed_) return;
    const std::chrono::milliseconds silence(std::min(silent_ms, peers::kMostClockGapMs));
    committed_at_ = std::min<Instant>(committed_at_, now - silence);
    // After an outage, calls should not have to wait for the first commit.
    least_wait_ = was_outage ? kPatience : 0us;
  }

  Instant flowing_at_;  // When an entry last committed, or none waited.
  Instant committed_at_;
  std::optional<UnixMs> inherited_;  // Until it has logged a later time.
  // Of the entries in an outage. An idle group may have stopped just after the one before them.
  Duration least_wait_ = kLongestWait;
  Index commit_{};
  bool has_committed_ = false;
  bool waiting_ = false;
  bool outage_ = false;
};

}  // namespace tessera::consensus
