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
  explicit CommitWatch(Instant now) : flowing_at_(now) {}

  // Call it at each turn, and before each append.
  void note(Instant now, Index commit, Index last) {
    outage_ |= waiting_ && now - flowing_at_ > kOutage;
    const bool rose = std::exchange(commit_, commit) < commit;
    if (rose || !waiting_) flowing_at_ = now;
    waiting_ = commit < last;
  }
  // The first entry with a later time ends an outage. Returns whether this is that entry.
  bool note_append(bool later) {
    waiting_ = true;
    return later && std::exchange(outage_, false);
  }
  // Whether to order nothing for now. An entry would age the holds whenever it committed, though
  // nobody could pay meanwhile. `usual` is how long the last commit took, or zero if none has come.
  [[nodiscard]] bool stalled(Instant now, Duration usual) const {
    const Duration patience = usual == 0us ? kOutage : std::min(kOutage, kPatience + 2 * usual);
    return waiting_ && now - flowing_at_ > patience;
  }

 private:
  // Under kTellTimeMs, so that an idle group logs the time only once into a stall.
  static constexpr Duration kPatience = 800ms;
  // An outage may have begun just after the entry before the first that waits.
  static constexpr Duration kOutage =
      std::chrono::milliseconds(peers::kMostClockGapMs - kTellTimeMs);

  Instant flowing_at_;  // When an entry last committed, or none waited.
  Index commit_{};
  bool waiting_ = false;
  bool outage_ = false;
};

}  // namespace tessera::consensus
