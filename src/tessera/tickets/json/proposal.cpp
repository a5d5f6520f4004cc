#include "tessera/tickets/json/proposal.h"

#include "tessera/tickets/json/manifest.h"

namespace tessera::json {

std::vector<api::AddSeats> Proposal::commands_for(std::vector<api::Manifest> readings,
                                                  const api::Origin& origin) const {
  std::vector<api::AddSeats> commands;
  for (api::Manifest& reading : readings) {
    reading.currency.clear();  // The event keeps its own.
    commands.push_back(
        {api::pack(reading), listing, confirmation.value_or(0),
         commands.empty() ? origin : api::origin_of_older(reading, readings.front(), origin)});
  }
  return commands;
}

void Proposal::check_confirmation(const api::Manifest& event, const api::Manifest& wanted,
                                  std::vector<std::string>& problems) const {
  if (!problems.empty() || !confirmation || confirmation == confirmation_of(event, wanted)) return;
  problems.emplace_back(
      "the confirmation is for another file or other prices, or the event has gained places since "
      "the dry run; do the dry run again");
}

void Proposal::write_dry_run(Object& out, const api::Difference& difference,
                             const api::Manifest& event, const api::Manifest& wanted) const {
  out["dry_run"] = true;
  write_difference(out, difference, event);
  if (listing == api::Listing::kOnlyNew)
    out["confirmation"] = std::to_string(confirmation_of(event, wanted));
}

Proposal read_proposal(Fields& fields) {
  Proposal proposal{.dry_run = fields.flag("dry_run")};
  if (fields.has("confirm")) proposal.confirmation = fields.id("confirm");
  if (fields.flag("only_new") || proposal.confirmation) proposal.listing = api::Listing::kOnlyNew;
  if (proposal.listing == api::Listing::kOnlyNew && !proposal.dry_run && !proposal.confirmation) {
    throw Error(
        "a file of only new places needs a dry run first; check that the event has none of the "
        "places that it shows, and give its confirmation as confirm (--confirm)");
  }
  return proposal;
}

}  // namespace tessera::json
