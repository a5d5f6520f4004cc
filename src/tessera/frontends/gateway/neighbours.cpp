#include "tessera/frontends/gateway/neighbours.h"

#include "tessera/tickets/json/results.h"

namespace tessera::gateway {

const Event* Neighbours::at_hand(api::EventId event, api::Revision least) {
  const auto will_do = [&](const SharedEvent& found) {
    return found && found->id == event && found->index.revision() >= least;
  };
  const auto kept = std::find_if(kept_.rbegin(), kept_.rend(), will_do);
  if (kept != kept_.rend()) return kept->get();
  if (SharedEvent cached = events_->cached(event); will_do(cached))
    return kept_.emplace_back(std::move(cached)).get();
  wanted_ = {json::event_text(event), least};
  return nullptr;
}

api::EventId Neighbours::resolve(std::string_view reference, std::optional<api::Revision> least) {
  auto known = std::ranges::find(names_, reference, &std::pair<std::string, Named>::first);
  if (known == names_.end()) {
    const std::optional<Named> recalled = events_->recall(std::string(reference));
    if (!recalled) {
      wanted_ = {std::string(reference), least};
      throw std::runtime_error("a name has yet to be looked up");
    }
    known = names_.emplace(known, reference, *recalled);
  }
  const auto [event, reused] = known->second;
  if (reused && (needs_ids_ || !least)) throw json::name_reused(reference, event);
  return event;
}

Neighbours::Found Neighbours::find(std::string_view reference) {
  const api::EventId event = resolve(reference, 0);
  last_found_ = event;
  return {event, labels(event, 0)};
}

const api::SeatIndex& Neighbours::labels(api::EventId event, api::Revision least) {
  const Event* found = at_hand(event, least);
  if (found == nullptr) throw std::runtime_error("an event's labels have yet to be read");
  return found->index;
}

bool Neighbours::may_mend(bool label_unknown) {
  if (label_unknown && last_found_ && std::ranges::count(renewed_, *last_found_) == 0) {
    renewed_.push_back(*last_found_);
    wanted_ = {json::event_text(*last_found_), EventFinder::kNewest};
  }
  return wanted_.has_value();
}

bool Neighbours::can_show(const api::Result& result) {
  // A date may have been archived, and its name given to another. The next call will know.
  if (!names_.empty() && api::status_of(result) == api::Status::kNotInSeries) {
    for (const auto& [reference, named] : std::exchange(names_, {}))
      events_->find_id(reference, false, [](auto&&...) {});
  }
  return std::ranges::all_of(json::neighbours_in(result), [this](const auto& needed) {
    return at_hand(needed.first, needed.second) != nullptr;
  });
}

void Neighbours::mend(const std::function<bool(api::EventId)>& may_wait_for, Mended then) {
  const Wanted wanted = std::exchange(wanted_, std::nullopt).value_or(Wanted{});
  // The answer's `event` is the call's own, so the detail says which one is meant.
  const auto fail = [reference = wanted.reference, then](client::Reply why) {
    if (why.detail.empty()) why.detail = "this is about " + json::quote(reference);
    then(&why);
  };
  if (!json::parse_event(wanted.reference) && !may_wait_for(api::kCatalogue)) return;
  events_->find_id(wanted.reference, false,
                   [this, wanted, fail, may_wait_for, then = std::move(then)](
                       std::optional<Named> named, const client::Reply& why) {
                     if (!named) return fail(why);
                     names_.emplace_back(wanted.reference, *named);
                     if (!wanted.least) return then(nullptr);
                     if (!may_wait_for(named->event)) return;
                     events_->find_labels(
                         named->event, *wanted.least,
                         [this, fail, then](SharedEvent event, const client::Reply& failure) {
                           if (!event) return fail(failure);
                           kept_.push_back(std::move(event));
                           then(nullptr);
                         });
                   });
}

}  // namespace tessera::gateway
