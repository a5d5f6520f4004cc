#pragma once

#include "tessera/tickets/results/registrar.h"

namespace tessera::results {

// What the bundles of one thread's events share. It decides which new keys go into the open period
// at once, and which wait in their event's tail until there are enough for a bundle.
class Keys {
 public:
  // The references must outlive it. `bundles_alone` is as state::kEventsSavedAlone.
  Keys(state::Daybook& daybook, const ContentKey& hasher, size_t bundles_alone, Registrar registrar)
      : daybook_(daybook),
        hasher_(hasher),
        bundles_alone_(bundles_alone),
        registrar_(std::move(registrar)) {}

  void add(const std::shared_ptr<Bundles>& bundles, const Caller& key, uint64_t hash,
           const Outcome& outcome, bool may_wait, Period& period);
  // Moves the event's tail, if it has one, into the open period.
  void fold(Bundles& bundles, uint64_t event, Period& period);

  // The open one's number, from 1.
  [[nodiscard]] uint64_t period() const { return period_; }
  [[nodiscard]] Registrar& registrar() { return registrar_; }
  // As Registrar::freeze. It also ends the period.
  [[nodiscard]] std::function<void(state::Batch&)> freeze();

 private:
  state::Daybook& daybook_;
  const ContentKey& hasher_;
  size_t bundles_alone_;
  Registrar registrar_;
  uint64_t period_ = 1;
  size_t bundles_begun_ = 0;  // In this period, without a tail.
};

}  // namespace tessera::results
