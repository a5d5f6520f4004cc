#include "tessera/tickets/results/trail.h"

#include <algorithm>

#include "tessera/tickets/results/saved.h"
#include "tessera/tickets/results/tables.h"

namespace tessera::results {
namespace {

// Folding a tail changes no digest, since its keys entered that when they came.
bool lacks_bundle(const state::View& view, uint64_t event, const Period& period) {
  return std::ranges::any_of(period.bundles(), [&](const Period::Bundle& bundle) {
    return bundle.event == event && !bundle.is_void && bundle.number != Period::kAsRows &&
           !view.get(state::Key::of_event(event, kBundleSizes).add(bundle.number));
  });
}

}  // namespace

Streak streak_of(const RequestId& id, const Outcome& outcome) {
  PageWriter page;
  page.add(outcome);
  return {id, copy_of(page.bytes())};
}

void Trail::borrow(uint64_t event, std::shared_ptr<const Period> open) {
  open->list(event, records_);
  lenders_.push_back(std::move(open));
}

void Trail::borrow_frozen(uint64_t event, std::shared_ptr<const Period> frozen, Checksum digest,
                          std::shared_ptr<const state::View> view) {
  lenders_.push_back(frozen);
  list_frozen_ = [event, frozen = std::move(frozen), digest, view = std::move(view)](auto& into) {
    if (load_digest(*view) != digest || lacks_bundle(*view, event, *frozen))
      frozen->list(event, into);
  };
}

void Trail::gather() {
  if (list_frozen_) {
    std::deque<Period::Named> older;
    list_frozen_(older);
    records_.insert(records_.begin(), older.begin(), older.end());
  }
  // So that the cargo does not depend on the order in which periods list their keys.
  const auto counted = [](const Period::Named& named) { return named.id.counter != 0; };
  const auto keys = std::stable_partition(records_.begin(), records_.end(), counted);
  std::ranges::sort(keys, records_.end(), {}, &Period::Named::id);
}

std::vector<Streak> Trail::take(size_t count) {
  if (!std::exchange(gathered_, true) && !lenders_.empty()) gather();
  const auto end = records_.begin() + static_cast<ptrdiff_t>(std::min(count, records_.size()));
  std::vector<Period::Named> taken(records_.begin(), end);
  records_.erase(records_.begin(), end);
  std::ranges::sort(taken, {}, &Period::Named::id);

  std::vector<Streak> streaks;
  PageWriter page;
  for (size_t first = 0, at = 0; first < taken.size(); first = at) {
    const RequestId id = taken[first].id;
    page.clear();
    do {
      page.add(taken[at++].record->outcome());
    } while (at < taken.size() && id.counter != 0 &&
             taken[at].id == RequestId{id.client, id.counter + (at - first)});
    streaks.push_back({id, copy_of(page.bytes())});
  }
  return streaks;
}

}  // namespace tessera::results
