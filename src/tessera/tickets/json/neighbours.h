#pragma once

#include <map>

#include "tessera/tickets/api/seat_index.h"
#include "tessera/tickets/json/scalars.h"

namespace tessera::json {

using DateNames = std::map<api::EventId, std::string>;

// The events that a request or its result names beside its own, such as a package's dates. Each
// call throws if it cannot find the event.
class Neighbours {
 public:
  struct Found {
    api::EventId event;
    const api::SeatIndex& index;
  };

  virtual ~Neighbours() = default;

  // By its name or ID. `id_of` also finds an archived event, which may have no labels any more.
  virtual api::EventId id_of(std::string_view reference) = 0;
  virtual Found find(std::string_view reference) = 0;
  virtual const api::SeatIndex& labels(api::EventId event, api::Revision least) = 0;

  // Shown beside the IDs that json::dates_in gives. It stays empty for a write, whose retry must
  // get the same answer after a rename.
  DateNames names;
};

// For a write with a key, which may be a retry that is meant for an archived event of that name.
inline Error name_reused(std::string_view name, api::EventId bearer) {
  return Error(quote(name) + " is now " + event_text(bearer), api::Status::kNameReused);
}

}  // namespace tessera::json
