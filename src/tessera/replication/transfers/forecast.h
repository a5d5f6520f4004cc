#pragma once

#include <deque>

#include "tessera/base/time.h"
#include "tessera/replication/ports/headway.h"

namespace tessera::transfers {

// Works out from the last few seconds when a stage of a catch-up will end.
class Forecast {
 public:
  // Takes the stage and the amounts.
  void note(Instant now, const Headway& headway);
  [[nodiscard]] const Headway& headway() const { return headway_; }

 private:
  Headway headway_;
  std::deque<std::pair<Instant, uint64_t>> left_;  // Of this stage, once a second.
};

}  // namespace tessera::transfers
