#pragma once

#include "tessera/tools/bench/injector.h"
#include "tessera/tools/bench/tally.h"
#include "tessera/tools/check/verdict.h"

namespace tessera::bench {

// Everything that a run found. Only the first share has it all: the others have their own tally,
// and the common verdict and problems.
struct Results {
  UnixMs started_at = 0;
  Instant start;
  Duration opening{};  // Of a sale with waiting lists, from the start.
  uint64_t datagram_bytes = 0;
  Tally tally;
  check::Verdict verdict;
  Duration check_took{};
  // Why the check failed. Empty if it passed.
  std::vector<std::string> problems;

  uint64_t replicas_compared = 0;
  std::vector<std::string> replicas_left_out;  // Each with the reason.
  uint64_t events_replaced = 0;
  std::vector<ReplicaUsage> replicas;
  std::vector<Election> elections;
  std::vector<Strike> strikes;
  std::vector<api::Arrival> moves;
};

}  // namespace tessera::bench
