// A hold ages only while its group commits. See journal/bugs/hung-disks-age-holds.md.
#pragma once

#include "tessera/replication/peers/clocks.h"

namespace tessera::consensus {

// While holds are live, a leader logs the time this often: a second, less some room for a turn that
// comes late.
constexpr UnixMs kTellTimeMs = 900;

// Tells a leader when its group has stopped committing, and afterwards whether that was an outage.
class CommitWatch {
 public:
  // `committed` is the time of the last entry that the new leader knows to be committed.
  CommitWatch(Instant now, UnixMs committed)
      : flowing_at_(now), committed_at_(now), inherited_(committed) {}

  // Call it at each turn, and before each append.
  void note(Instant now, Index commit, Index last) {
    // An idle group may have stopped just after the entry before the first that waits.
    outage_ |= waiting_ && now - flowing_at_ > kLongestWait && now - committed_at_ > kOutage;
    const bool rose = std::exchange(commit_, commit) < commit;
    if (rose) committed_at_ = now;
    if (rose || !waiting_) flowing_at_ = now;
    waiting_ = commit < last;
  }
  // The first entry with a later time ends an outage. Returns whether this is that entry.
  bool note_append(UnixMs last, UnixMs time) {
    waiting_ = true;
    if (time <= last) return false;
    // The last leader's entries may have split the gap.
    if (time > std::exchange(inherited_, {}).value_or(time) + peers::kMostClockGapMs) {
      outage_ = began_in_outage_ = true;
    }
    return std::exchange(outage_, false);
  }
  // Whether to order nothing for now. An entry would age the holds whenever it committed, though
  // nobody could pay meanwhile. `usual` is how long the last commit took, or zero if none has come.
  [[nodiscard]] bool stalled(Instant now, Duration usual) const {
    const Duration patience = usual == 0us && !began_in_outage_
                                  ? kLongestWait
                                  : std::min(kLongestWait, kPatience + 2 * usual);
    return waiting_ && now - flowing_at_ > patience;
  }

 private:
  // Under kTellTimeMs, so that an idle group logs the time only once into a stall.
  static constexpr Duration kPatience = 800ms;
  static constexpr Duration kOutage = std::chrono::milliseconds(peers::kMostClockGapMs);
  static constexpr Duration kLongestWait = kOutage - std::chrono::milliseconds(kTellTimeMs);

  Instant flowing_at_;  // When an entry last committed, or none waited.
  Instant committed_at_;
  std::optional<UnixMs> inherited_;  // Until it has logged a later time.
  Index commit_{};
  bool waiting_ = false;
  bool outage_ = false;
  bool began_in_outage_ = false;  // The last leader has used up the holds' allowance.
};

}  // namespace tessera::consensus
