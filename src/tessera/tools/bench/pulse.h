#pragma once

#include <algorithm>

#include "tessera/tools/bench/request.h"

namespace tessera::bench {

struct Sale {
  api::EventId event = 0;
  int64_t places = 0;  // Less refunds.
};

// How a part of the load is going. The pulses of threads and of machines add up.
struct Pulse {
  uint64_t answered = 0;
  uint64_t wait_us = 0;     // The sum over those answers.
  std::vector<Sale> sales;  // Since the last pulse.
  // Every thread has at least this version of the lineup,
  uint64_t lineup_version = UINT64_MAX;
  // and is done with all events that had left it by then, but for these.
  std::vector<api::EventId> lingering;
  bool finished = true;

  void merge(const Pulse& other) {
    answered += other.answered;
    wait_us += other.wait_us;
    sales.insert(sales.end(), other.sales.begin(), other.sales.end());
    lineup_version = std::min(lineup_version, other.lineup_version);
    lingering.insert(lingering.end(), other.lingering.begin(), other.lingering.end());
    finished &= other.finished;
  }
};

}  // namespace tessera::bench
