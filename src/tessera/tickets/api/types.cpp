#include "tessera/tickets/api/types.h"

#include <algorithm>
#include <stdexcept>

#include "tessera/tickets/api/limits.h"

namespace tessera::api {

SeatRuns runs_of(std::vector<SeatNumber> numbers) {
  std::sort(numbers.begin(), numbers.end());
  SeatRuns seats;
  for (const SeatNumber number : numbers) append_run(seats, {number, 1});
  return seats;
}

std::vector<SeatNumber> numbers_of(const SeatRuns& seats) {
  if (count_of(seats) > kMaxSeats) throw std::out_of_range("more seats than an event can have");
  std::vector<SeatNumber> numbers;
  for (const SeatRun run : seats) {
    for (uint32_t i = 0; i < run.count; ++i) numbers.push_back(run.first + i);
  }
  return numbers;
}

}  // namespace tessera::api
