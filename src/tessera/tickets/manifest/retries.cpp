#include "tessera/tickets/manifest/retries.h"

#include "tessera/tickets/compare/difference.h"

namespace tessera::manifest {

bool may_have_added(const api::SeatIndex& event, const api::Manifest& places) {
  if (event.revision() == 0) return false;
  const api::Difference lacking = compare::difference(event, places);
  return lacking.seats + lacking.standing == 0;
}

std::vector<api::Manifest> readings_to_send(const Import& import, const api::SeatIndex& event,
                                            bool has_key) {
  std::vector<api::Manifest> readings;
  const std::vector<api::Manifest>& older = import.older_readings;
  if (import.problems.empty()) readings.push_back(import.manifest);
  if (!has_key || (readings.empty() && (older.empty() || !may_have_added(event, older.front()))))
    return readings;
  readings.insert(readings.end(), older.begin(), older.end());
  // While an event's decimals are assumed, it takes only files without prices.
  const auto has_price = [](const api::Tier& tier) { return tier.price != api::kPriceAsItIs; };
  if (readings.front().decimals == api::kUsualDecimals ||
      std::ranges::any_of(readings.front().tiers, has_price))
    return readings;
  for (api::Manifest reading : std::vector(readings)) {
    reading.decimals = api::kUsualDecimals;
    readings.push_back(std::move(reading));
  }
  return readings;
}

}  // namespace tessera::manifest
