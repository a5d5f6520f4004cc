// A model of the catalogue. A cluster may have had events before the record began, so the model
// learns entries from answers, and then holds later answers to them. It does not judge placement,
// which depends on those earlier events.
#pragma once

#include <map>
#include <set>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"

namespace tessera::check {

class Catalogue {
 public:
  // The result that the command should have had, given the one that it got.
  api::Result apply(const api::Command& command, const api::Result& got);

 private:
  api::Result reserve(const api::ReserveEvent& command, const api::Result& got);
  [[nodiscard]] bool may_refuse_date(api::EventId series, const api::Result& got) const;
  api::Result retire(const api::RetireEvent& command, const api::Result& got);
  api::Result amend(const api::AmendEntry& command, const api::Result& got);
  api::Result find(const api::FindEvent& command, const api::Result& got);
  api::Result list(const api::ListEvents& command, const api::Result& got);
  void learn(api::EventEntry entry);
  // The one that is not retired, or else the newest.
  api::EventEntry* bearer_of(const std::string& name);

  std::map<api::EventId, api::EventEntry> entries_;
  std::map<std::string, std::set<api::EventId>> bearers_;  // All that have had the name.
  std::map<api::EventId, Digest> digests_;                 // From the reservations that succeeded.
};

}  // namespace tessera::check
