#include "tessera/tools/bench/programme.h"

#include <fmt/format.h>

namespace tessera::bench {
namespace {

// Forecasts are in billionths of the traffic, so that even the coldest event's is above 0.
constexpr double kWholeDemand = 1e9;

}  // namespace

Programme::Programme(const Plan& plan, const workload::Popularity& popularity, Steward& steward)
    : plan_(plan),
      popularity_(popularity),
      steward_(steward),
      name_prefix_(fmt::format("bench-{:016x}", config::random_uid().low)),
      lineup_(plan.workload.slots()),
      generations_(lineup_.size()) {}

void Programme::create(uint32_t slot, Duration at) {
  const uint32_t generation = generations_[slot]++;
  const std::optional<double> forecast = popularity_.forecast_share(slot, generation, at);
  // The outgoing event's demand still counts, so the catalogue would put its successor on top of
  // another group's full load.
  std::optional<api::EventId> beside;
  if (generation > 0) beside = lineup_[slot];
  steward_.create(fmt::format("{}-{}-{}", name_prefix_, slot, generation),
                  forecast ? 1 + static_cast<uint64_t>(*forecast * kWholeDemand) : 0, beside,
                  [this, slot](api::EventId event) {
                    created_.push_back({slot, event});
                  });
}

std::vector<Placement> Programme::publish() {
  if (!created_.empty()) ++version_;
  for (const auto [slot, event] : created_) {
    if (lineup_[slot] != 0) {
      leaving_.push_back({{slot, lineup_[slot]}, version_});
      ++events_replaced_;
    }
    lineup_[slot] = event;
    on_sale_[event] = {slot};
  }
  return std::exchange(created_, {});
}

Bulletin Programme::open() {
  if (const auto& tour = plan_.workload.tour) {
    const uint32_t dates = plan_.workload.inventory.all_events();
    created_.push_back({dates, steward_.create_series(name_prefix_, tour->max_per_buyer)});
    // One by one, so that their numbers follow their slots.
    for (uint32_t slot = 0; slot < dates; ++slot) {
      create(slot, 0s);
      steward_.finish();
    }
  } else {
    for (const uint32_t slot : popularity_.creation_order()) create(slot, 0s);
    steward_.finish();
  }
  return {.opened = publish()};
}

Bulletin Programme::advance(const Pulse& pulse, Duration at) {
  const workload::Inventory& inventory = plan_.workload.inventory;
  for (const Sale sale : pulse.sales) {
    const auto found = on_sale_.find(sale.event);
    if (found == on_sale_.end() || !inventory.replace_at_sold) continue;
    found->second.sold += sale.places;
    if (found->second.sold < *inventory.replace_at_sold * inventory.capacity()) continue;
    if (at < plan_.workload.duration) create(found->second.slot, at);
    on_sale_.erase(found);
  }

  Bulletin bulletin{.opened = publish(), .finished = pulse.finished};
  std::erase_if(leaving_, [&](const Leaving& leaving) {
    const bool quiet = leaving.version <= pulse.lineup_version &&
                       std::ranges::count(pulse.lingering, leaving.placement.event) == 0;
    if (quiet || pulse.finished) bulletin.closed.push_back(leaving.placement);
    return quiet || pulse.finished;
  });
  return bulletin;
}

}  // namespace tessera::bench
