#include "tessera/replication/replica/hangs.h"

namespace tessera::replica {
namespace {

// A gateway's callers have timed out by then.
constexpr Duration kHungAfter = 5s;

}  // namespace

// A leader that hears more clocks than this replica may still know the time.
bool Hangs::lacks_time() const {
  if (!roster_.clocks_are_split() || roster_.time()) return false;
  return context_.leader == kNoReplica || context_.leads() ||
         roster_.readiness(context_.leader) < Readiness::kReady;
}

void Hangs::look(bool room) {
  const Duration elapsed = std::min(context_.now - std::exchange(looked_, context_.now),
                                    2 * context_.settings.heartbeat);
  const auto time = [elapsed](Duration& wait, bool waits) { wait = waits ? wait + elapsed : 0us; };
  const bool synced = std::exchange(synced_, log_.synced()) < log_.synced();
  const bool applied = std::exchange(applied_, applier_.applied()) != applier_.applied();
  time(sync_wait_, !synced && log_.unsynced_for() > 0us);
  time(apply_wait_, !applied && applied_ < context_.commit && !context_.lags());
  time(room_wait_, !synced && !room && !context_.lags());

  std::string_view cause;
  if (sync_wait_ > kHungAfter) {
    cause = "its disk hangs: a write to its log or its mark has waited for over 5 s";
  } else if (apply_wait_ > kHungAfter) {
    cause = "it has applied no committed entry for over 5 s. Check its disk and its processors";
  } else if (room_wait_ > kHungAfter) {
    cause = "its log has been full for over 5 s. Check its disk, and that its group has a majority";
  }
  stuck_ = !cause.empty();
  if (!stuck_ && contains(roster_.wrong_keyed(), context_.id)) {
    cause = "its sale.key is not the one that most of its group has. Copy theirs";
  } else if (!stuck_ && lacks_time()) {
    cause =
        "its group cannot tell the time: the clocks of the replicas that are up disagree, and "
        "nothing shows which is right. Set them, or start another replica";
  }
  if (std::exchange(cause_, cause) != cause) {
    context_.observer.note(std::string(cause.empty() ? "it no longer hangs" : cause));
  }
}

}  // namespace tessera::replica
