#include "tessera/check/catalogue.h"

#include <algorithm>

namespace tessera::check {

using api::Result;
using api::Status;

Result Catalogue::apply(const api::Command& command, const Result& got) {
  if (const auto* typed = std::get_if<api::ReserveEvent>(&command)) return reserve(*typed, got);
  if (const auto* typed = std::get_if<api::RetireEvent>(&command)) return retire(*typed, got);
  if (const auto* typed = std::get_if<api::FindEvent>(&command)) return find(*typed, got);
  if (const auto* typed = std::get_if<api::ListEvents>(&command)) return list(*typed, got);
  return Status::kInvalid;
}

Result Catalogue::reserve(const api::ReserveEvent& command, const Result& got) {
  if (command.name.empty() || command.name.size() > api::kMaxNameBytes ||
      command.group.value_or(0) >= command.group_count) {
    return Status::kInvalid;
  }
  const auto* entry = std::get_if<api::EventEntry>(&got);
  if (entry != nullptr) learn(*entry);
  const auto known = ids_.find(command.name);
  if (known == ids_.end()) {
    return got == Result(Status::kPlacedOtherwise) ? Status::kPlacedOtherwise : Status::kNameTaken;
  }
  const api::EventEntry& held = entries_[known->second];
  Digest& digest = digests_[held.event];
  // Entries do not show their digests, so an unknown one may explain a refusal.
  const bool other_digest =
      command.digest != Digest{} &&
      (digest == Digest{} ? got == Result(Status::kNameTaken) : digest != command.digest);
  if (held.manifest != command.manifest || other_digest) return Status::kNameTaken;
  if ((command.group && *command.group != api::group_of(held.event)) ||
      (command.expected_demand != 0 && command.expected_demand != held.expected_demand)) {
    return Status::kPlacedOtherwise;
  }
  if (digest == Digest{}) digest = command.digest;
  return held;
}

Result Catalogue::retire(const api::RetireEvent& command, const Result& got) {
  const auto known = entries_.find(command.event);
  if (known != entries_.end()) known->second.retired = true;
  return known != entries_.end() || got == Result(Status::kOk) ? Status::kOk
                                                               : Status::kUnknownEvent;
}

Result Catalogue::find(const api::FindEvent& command, const Result& got) {
  if (const auto* entry = std::get_if<api::EventEntry>(&got)) learn(*entry);
  const auto known = ids_.find(command.name);
  if (known == ids_.end()) return Status::kUnknownEvent;
  return entries_[known->second];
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
void Catalogue::learn(const api::EventEntry& entry) {
  if (entries_.contains(entry.event) || ids_.contains(entry.name)) return;
  entries_[entry.event] = entry;
  ids_[entry.name] = entry.event;
}

}  // namespace tessera::check
