// Formats up to 5 have no bundles. Each free-form key is a row of the store, and is in its event's
// caller filter. Such rows stay as they are after the switch.
#pragma once

#include "tessera/tickets/results/saved.h"

namespace tessera::results::key_rows {

constexpr uint8_t kLastFormat = 5;

// Adds the period's keys that were kept Period::kAsRows.
void save(const Period& period, state::Batch& batch);
std::optional<SavedOutcome> load(const state::View& view, const Caller& key);
bool any_in(const state::View& view, uint64_t event);

}  // namespace tessera::results::key_rows
