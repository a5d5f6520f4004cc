#include "tessera/compat/results/key_rows.h"

#include "tessera/tickets/results/tables.h"

namespace tessera::results::key_rows {

// In key order, which is the cheapest for the backend.
void save(const Period& period, state::Batch& batch) {
  if (std::ranges::count(period.bundles(), Period::kAsRows, &Period::Bundle::number) == 0) return;
  std::vector<std::pair<Caller, const Period::Record*>> sorted;
  for (const Period::Listed& listed : period.keys()) {
    const Period::Bundle& bundle = period.bundles()[listed.bundle];
    if (bundle.number == Period::kAsRows && !bundle.is_void)
      sorted.emplace_back(Caller{bundle.event, listed.keyed->key}, &listed.keyed->record);
  }
  std::sort(sorted.begin(), sorted.end());
  Newcomers newcomers(batch, /*free_form=*/true);
  PageWriter page;
  for (const auto& [key, record] : sorted) {
    newcomers.add(key, *record);
    page.clear();
    page.add(record->outcome());
    batch.put(key_of(kKeyRows, key), page.bytes());
  }
  newcomers.flush();
}

std::optional<SavedOutcome> load(const state::View& view, const Caller& key) {
  const std::optional<Bytes> page = view.get(key_of(kKeyRows, key));
  return page ? own(PageReader(*page).next()) : std::nullopt;
}

bool any_in(const state::View& view, uint64_t event) {
  bool found = false;
  view.scan(state::Key::of_event(event, kKeyRows), {}, [&](ByteView /*key*/, ByteView /*page*/) {
    found = true;
    return false;
  });
  return found;
}

}  // namespace tessera::results::key_rows
