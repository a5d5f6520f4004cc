#include "tessera/tools/check/itinerary.h"

#include <fmt/core.h>

namespace tessera::check {

Itinerary::Itinerary(api::EventId event, Arrivals all, Standstills standstills)
    : event_(event),
      arrivals_(std::ranges::lower_bound(all, event, {}, &api::Arrival::event),
                std::ranges::upper_bound(all, event, {}, &api::Arrival::event)),
      standstills_(standstills) {
  GroupId group = api::group_of(event);
  for (const api::Arrival& arrival : arrivals_)
    whole_ &= arrival.from == std::exchange(group, arrival.to);
}

api::Arrival Itinerary::stay_at(Position position) const {
  const auto next = std::ranges::upper_bound(arrivals_, position, {}, &api::Arrival::first);
  return next == arrivals_.begin() ? api::Arrival{.to = api::group_of(event_)} : *std::prev(next);
}

void Itinerary::add(const Mark& mark, MarkWriter& marks, Verdict& verdict) const {
  if (arrivals_.empty()) return marks.add(api::group_of(event_), mark);
  const api::Arrival stay = stay_at(mark.stamp.position);
  UnixMs floor = stay.floor;
  for (const auto& [scope, from, to, number] :
       between(standstills_, api::group_scope(stay.to), stay.first - stay.lead,
               mark.stamp.position - stay.lead)) {
    if (to.time < std::min(from.time, floor)) floor -= std::min(floor, from.time - to.time);
  }
  if (mark.stamp.time < floor) {
    verdict.report(
        Flaw::kLogTime,
        fmt::format("event {} has time {} at {}, though it came to group {} at {}", event_,
                    mark.stamp.time, describe(mark.stamp.position), stay.to, stay.floor));
  }
  // At the floor, the log's own time does not show.
  if (!whole_ || mark.stamp.time == floor) return;
  marks.add(stay.to,
            {{mark.stamp.position - stay.lead, mark.stamp.time}, mark.sent_us, mark.ended_us});
}

std::vector<api::Standstill> Itinerary::standstills_between(Stamp last, Stamp next) const {
  if (standstills_.empty()) return {};
  Position after = last.position;
  const Position through = next.position;
  const Standstills freezes = between(standstills_, event_, after, through);
  std::vector found(freezes.begin(), freezes.end());
  while (after < through) {
    const api::Arrival stay = stay_at(after);
    const auto later = std::ranges::upper_bound(arrivals_, after, {}, &api::Arrival::first);
    const Position end = later == arrivals_.end() ? through : std::min(through, later->first);
    for (api::Standstill gap :
         between(standstills_, api::group_scope(stay.to), after - stay.lead, end - stay.lead)) {
      const Position at = gap.to.position += stay.lead;
      const auto covers_it = [at](const api::Standstill& freeze) {
        return freeze.from.position < at && at <= freeze.to.position;
      };
      if (std::ranges::none_of(freezes, covers_it)) found.push_back(gap);
    }
    after = end;
  }
  std::ranges::sort(found, {}, [](const api::Standstill& one) {
    return std::pair(one.to.position, one.to.time);
  });
  for (const api::Standstill& gap : unplaced(standstills_, event_)) {
    const auto is_later = [&](const api::Standstill& one) { return one.from.time >= gap.to.time; };
    if (last.time < gap.to.time && gap.to.time <= next.time)
      found.insert(std::ranges::find_if(found, is_later), gap);
  }
  return found;
}

void Itinerary::follow(const Mark& mark, bool rewound, Verdict& verdict) {
  if (arrivals_.empty()) return;
  const Stamp& stamp = mark.stamp;
  if (last_ && stamp.time < last_->stamp.time && !rewound) {
    verdict.report(Flaw::kLogTime, fmt::format("event {} has time {} at {}, then {} at {}", event_,
                                               last_->stamp.time, describe(last_->stamp.position),
                                               stamp.time, describe(stamp.position)));
  }
  if (last_ && stamp.position == last_->stamp.position &&
      static_cast<uint16_t>(stamp.position) != kAfterEntry) {
    verdict.report(Flaw::kSharedPosition, fmt::format("event {} has two requests at {}", event_,
                                                      describe(stamp.position)));
  }
  if (sent_last_ && mark.ended_us < sent_last_->sent_us) {
    verdict.report(Flaw::kRealTime,
                   fmt::format("event {} answered {} at least {} us before {} was sent", event_,
                               describe(stamp.position), sent_last_->sent_us - mark.ended_us,
                               describe(sent_last_->stamp.position)));
  }
  // A read between two entries may share its position with later ones.
  const bool has_a_place = static_cast<uint16_t>(stamp.position) != kAfterEntry;
  if (has_a_place && (!sent_last_ || mark.sent_us > sent_last_->sent_us)) sent_last_ = mark;
  last_ = mark;
}

}  // namespace tessera::check
