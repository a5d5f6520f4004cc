// An addition of places, as the gateway and the command line prepare it and show it.
#pragma once

#include "tessera/tickets/api/addition.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/json/fields.h"

namespace tessera::json {

struct Proposal {
  bool dry_run = false;
  api::Listing listing = api::Listing::kWholeVenue;
  std::optional<uint64_t> confirmation;

  // One for each reading.
  [[nodiscard]] std::vector<api::AddSeats> commands_for(std::vector<api::Manifest> readings,
                                                        const api::Origin& origin) const;
  // Adds a problem if there is none, and the confirmation is not that of these manifests.
  void check_confirmation(const api::Manifest& event, const api::Manifest& wanted,
                          std::vector<std::string>& problems) const;
  void write_dry_run(Object& out, const api::Difference& difference, const api::Manifest& event,
                     const api::Manifest& wanted) const;
};

// Reads `dry_run`, `only_new` and `confirm`. Throws Error.
Proposal read_proposal(Fields& fields);

}  // namespace tessera::json
