#include "tessera/tools/check/catalogue.h"

#include <algorithm>

namespace tessera::check {

using api::Result;
using api::Status;

Result Catalogue::apply(const api::Command& command, const Result& got) {
  if (const auto* typed = std::get_if<api::ReserveEvent>(&command)) return reserve(*typed, got);
  if (const auto* typed = std::get_if<api::RetireEvent>(&command)) return retire(*typed, got);
  if (const auto* typed = std::get_if<api::AmendEntry>(&command)) return amend(*typed, got);
  if (const auto* typed = std::get_if<api::FindEvent>(&command)) return find(*typed, got);
  if (const auto* typed = std::get_if<api::ListEvents>(&command)) return list(*typed, got);
  return Status::kInvalid;
}

Result Catalogue::reserve(const api::ReserveEvent& command, const Result& got) {
  if (command.name.empty() || command.name.size() > api::kMaxNameBytes ||
      command.group.value_or(0) >= command.group_count ||
      (command.series != 0 && (!api::is_series(command.series) || command.is_series))) {
    return Status::kInvalid;
  }
  const auto* entry = std::get_if<api::EventEntry>(&got);
  if (entry != nullptr) learn(*entry);
  const api::EventEntry* known = bearer_of(command.name);
  if (known == nullptr || known->retired) {
    if (command.group && got == Result(Status::kGroupClosed)) return got;
    if (command.series != 0 && may_refuse_date(command.series, got)) return got;
    return got == Result(Status::kPlacedOtherwise) ? Status::kPlacedOtherwise : Status::kNameTaken;
  }
  const api::EventEntry& held = *known;
  Digest& digest = digests_[held.event];
  // Entries do not show their digests, so an unknown one may explain a refusal.
  const bool other_digest =
      command.digest != Digest{} &&
      (digest == Digest{} ? got == Result(Status::kNameTaken) : digest != command.digest);
  const api::EventId series = api::is_date(held.event) ? api::tenant_of(held.event) : 0;
  if (series != command.series || api::is_series(held.event) != command.is_series)
    return Status::kNameTaken;
  if (held.manifest != command.manifest || other_digest) return Status::kNameTaken;
  if ((command.group && *command.group != api::group_of(held.event) &&
       *command.group != held.group()) ||
      (command.expected_demand != 0 && command.expected_demand != held.expected_demand)) {
    return Status::kPlacedOtherwise;
  }
  if (digest == Digest{}) digest = command.digest;
  return held;
}

// The series, or some of its dates, may be from before the record began.
bool Catalogue::may_refuse_date(api::EventId series, const Result& got) const {
  if (const auto known = entries_.find(series); known != entries_.end())
    return got == Result(known->second.retired ? Status::kEventArchived : Status::kTooMany);
  return got == Result(Status::kUnknownEvent) || got == Result(Status::kEventArchived) ||
         got == Result(Status::kTooMany);
}

Result Catalogue::retire(const api::RetireEvent& command, const Result& got) {
  const auto known = entries_.find(command.event);
  for (auto next = known;
       next != entries_.end() && (next == known || api::tenant_of(next->first) == command.event);
       ++next)
    next->second.retired = true;
  return known != entries_.end() || got == Result(Status::kOk) ? Status::kOk
                                                               : Status::kUnknownEvent;
}

Result Catalogue::amend(const api::AmendEntry& command, const Result& got) {
  if (command.name && (command.name->empty() || command.name->size() > api::kMaxNameBytes))
    return Status::kInvalid;
  const auto* shown = std::get_if<api::EventEntry>(&got);
  if (shown != nullptr) learn(*shown);
  if (!entries_.contains(command.event)) return shown == nullptr ? got : Status::kNameTaken;
  api::EventEntry& entry = entries_[command.event];
  if (entry.retired) return Status::kEventArchived;
  if (command.name) {
    const api::EventEntry* bearer = bearer_of(*command.name);
    if (bearer != nullptr && bearer != &entry && !bearer->retired) return Status::kNameTaken;
    // It may have had other names, and so may others, before the record began.
    if (bearer != &entry && (got == Result(Status::kNameTaken) || got == Result(Status::kTooMany)))
      return got;
    bearers_[entry.name = *command.name].insert(entry.event);
  }
  entry.expected_demand = command.expected_demand.value_or(entry.expected_demand);
  return entry;
}

Result Catalogue::find(const api::FindEvent& command, const Result& got) {
  const auto* found = std::get_if<api::EventEntry>(&got);
  if (found != nullptr) learn(*found);
  const api::EventEntry* known = bearer_of(command.name);
  if (known == nullptr) return Status::kUnknownEvent;
  api::EventEntry entry = *known;
  entry.name_reused = bearers_[command.name].size() > 1 || (found != nullptr && found->name_reused);
  return entry;
}

Result Catalogue::list(const api::ListEvents& command, const Result& got) {
  if (command.limit == 0) return Status::kInvalid;
  if (const auto* page = std::get_if<api::EventPage>(&got)) {
    for (const api::EventEntry& entry : page->events) learn(entry);
  }
  api::EventPage page;
  const size_t limit = std::min(command.limit, api::kMaxItemsPerPage);
  for (auto next = entries_.upper_bound(command.after);
       next != entries_.end() && page.events.size() < limit; ++next) {
    page.events.push_back(next->second);
  }
  return page;
}

// An entry that contradicts a known one is not learned, so its answer will not match.
void Catalogue::learn(api::EventEntry entry) {
  // Moves are not in the record.
  if (entries_.contains(entry.event)) entries_[entry.event].moved_to = entry.moved_to;
  const api::EventEntry* bearer = bearer_of(entry.name);
  if (entries_.contains(entry.event) || (bearer != nullptr && !bearer->retired && !entry.retired))
    return;
  entry.name_reused = false;
  bearers_[entry.name].insert(entry.event);
  entries_[entry.event] = std::move(entry);
}

api::EventEntry* Catalogue::bearer_of(const std::string& name) {
  api::EventEntry* bearer = nullptr;
  for (const api::EventId event : bearers_[name]) {
    if (bearer == nullptr || bearer->retired) bearer = &entries_[event];
  }
  return bearer;
}

}  // namespace tessera::check
