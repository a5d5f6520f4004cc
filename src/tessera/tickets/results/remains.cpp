#include "tessera/tickets/results/remains.h"

#include <algorithm>

namespace tessera::results {

Remains::Remains(Recorder& recorder, uint64_t left_out)
    : view_(recorder.store_.view()), left_out_(left_out) {
  const Period& open = *recorder.periods_[recorder.open_];
  for (const std::shared_ptr<Period>& period : recorder.periods_) {
    const auto add = [&](const Caller& caller, uint64_t counter, const Period::Record& record) {
      const bool dropped_since = period.get() != &open && open.forgotten().contains(caller.event);
      if (caller.event == left_out || dropped_since) return;
      unsaved_.push_back({caller.event, streak_of({caller.client, counter}, record.outcome())});
    };
    for (size_t number = 0; number < period->series_count(); ++number) {
      if (period->is_void(number)) continue;
      const Period::Series& series = period->series(number);
      period->for_each_record(series, [&](uint64_t counter, const Period::Record* record) {
        add(series.caller, counter, *record);
      });
    }
    for (const Period::Listed& listed : period->keys()) {
      const Period::Bundle& bundle = period->bundles()[listed.bundle];
      if (!bundle.is_void) add({bundle.event, listed.keyed->key}, 0, listed.keyed->record);
    }
  }
  // They are taken from the back, so the steps list them in ascending order.
  std::ranges::sort(unsaved_, std::greater(),
                    [](const EventStreak& one) { return std::pair(one.event, one.streak.first); });
}

std::vector<EventStreak> Remains::take(size_t bytes) {
  std::vector<EventStreak> taken;
  size_t size = 0;
  const auto add = [&](EventStreak one) {
    size += sizeof one + one.streak.page.size();
    taken.push_back(std::move(one));
  };
  while (size < bytes && event_) {
    event_ = first_saved_event(*view_, *event_);
    if (!event_) break;
    const uint64_t event = *event_;
    const auto visit = [&](ByteView suffix, ByteView value) {
      if (size >= bytes) {
        suffix_ = copy_of(suffix);
        return false;
      }
      for (Streak& streak : streaks_in(suffix, value)) add({event, std::move(streak)});
      return true;
    };
    if (event != left_out_)
      view_->scan(state::Key::whole_event(event), std::exchange(suffix_, {}), visit);
    if (suffix_.empty()) event_ = event < UINT64_MAX ? std::optional(event + 1) : std::nullopt;
  }
  for (; size < bytes && !unsaved_.empty(); unsaved_.pop_back()) add(std::move(unsaved_.back()));
  return taken;
}

}  // namespace tessera::results
