#include "tessera/tickets/api/types.h"

#include <algorithm>

namespace tessera::api {

SeatRuns runs_of(std::vector<SeatNumber> numbers) {
  std::sort(numbers.begin(), numbers.end());
  SeatRuns seats;
  for (const SeatNumber number : numbers) append_run(seats, {number, 1});
  return seats;
}

std::vector<SeatNumber> numbers_of(const SeatRuns& seats) {
  std::vector<SeatNumber> numbers;
  for (const SeatRun run : seats) {
    for (uint32_t i = 0; i < run.count; ++i) numbers.push_back(run.first + i);
  }
  return numbers;
}

}  // namespace tessera::api
