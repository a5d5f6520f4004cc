// Freezing an event's holds. Their deadlines stay as they are stored, and the event only notes
// since when they have stood still. That time is given back to them all at once, as after an
// outage.
#include "tessera/tickets/inventory/tied_writes.h"

namespace tessera::inventory {

void EventState::apply(UnixMs time, const record::Stilled& stilled) {
  holds_.shift(stilled.ms);
  ties().still_since = stilled.frozen ? std::optional(time) : std::nullopt;
}

void EventState::shift_holds(int64_t ms) {
  holds_.shift(ms);
  if (frozen()) ties_->still_since = ties_->still_since.value_or(0) + ms;
}

int64_t EventState::still_ms(UnixMs now) const {
  if (!frozen() || holds_.live() == 0) return 0;
  return static_cast<int64_t>(now - ties_->still_since.value_or(now));
}

void Event::set_frozen(bool frozen, UnixMs now) {
  if (frozen != state_.frozen()) commit(now, record::Stilled{state_.still_ms(now), frozen});
}

void Event::catch_up(UnixMs now) {
  if (const int64_t ms = state_.still_ms(now); ms != 0) commit(now, record::Stilled{ms, true});
}

// A package and its parts must expire together, so a series has one clock for all its holds.
api::Result TiedWrite::set_frozen(bool frozen) {
  const Series* const all = event_.state().series();
  if (all == nullptr) {
    event_.set_frozen(frozen, now_);
  } else {
    for (const auto& [number, member] : all->events)
      neighbours_(member->id())->set_frozen(frozen, now_);
  }
  return api::Status::kOk;
}

}  // namespace tessera::inventory
