#include "tessera/tickets/results/keys.h"

namespace tessera::results {

void Keys::add(const std::shared_ptr<Bundles>& bundles, const Caller& key, uint64_t hash,
               const Outcome& outcome, bool may_wait, Period& period) {
  if (bundles->open_in == period_) {
    bundles->add(key, hash, outcome, period);
  } else if (bundles->tail_bytes() > 0 || (may_wait && bundles_begun_ >= bundles_alone_)) {
    bundles->add_to_tail(key, hash, outcome, daybook_);
    if (!may_wait || bundles->tail_bytes() >= state::Tail::kFullBytes)
      fold(*bundles, key.event, period);
  } else {
    ++bundles_begun_;
    bundles->open_in = period_;
    bundles->add(key, hash, outcome, period);
  }
  if (bundles->index().size() % Registrar::kLeastKeys == 0) registrar_.count(key.event, bundles);
}

void Keys::fold(Bundles& bundles, uint64_t event, Period& period) {
  if (bundles.tail_bytes() == 0) return;
  bundles.fold_tail(event, hasher_, period);
  bundles.open_in = period_;
  daybook_.close({event, state::Tail::kKeys});
}

std::function<void(state::Batch&)> Keys::freeze() {
  ++period_;
  bundles_begun_ = 0;
  return registrar_.freeze();
}

}  // namespace tessera::results
