#include "tessera/replication/replies/spare.h"

namespace tessera::replies {

void Spare::poll() {
  const ReplicaSet sound = roster_.healthy() & ~roster_.failing();
  const auto before = std::exchange(judged_by_, {sound, roster_.failing()});
  if (sound == context_.everyone() || !context_.votes() || context_.catching_up) return;
  // A fetch may be given up before a slow commit, so it looks at all of them again now and then.
  if (before != judged_by_ || context_.now >= due_) {
    judged_ = {};
    due_ = context_.now + context_.settings.heartbeat;
  }
  // Older entries have been answered, or their repliers ask for what they lack.
  const Instant since =
      context_.now - 2 * std::min(roster_.patience(), context_.settings.heartbeat);
  const Index judged =
      std::max({std::exchange(judged_, log_.last()), log_.base(),
                roster_.commit_moved() < since ? roster_.furthest_commit() : Index{}});
  Index after = log_.last();
  while (after > judged && log_.at(after)->times.committed >= since) after = after - 1;
  while (after < log_.last()) {
    const consensus::EntryPtr& entry = log_.at(++after);
    if (entry->live) keeping_.stand_in(entry);
  }
}

}  // namespace tessera::replies
