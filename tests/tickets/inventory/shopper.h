#pragma once

#include <random>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"

namespace tessera::inventory {

// Draws a venue, and commands for it. Most make sense, and some are just out of bounds.
class Shopper {
 public:
  Shopper(uint64_t seed, UnixMs now);

  [[nodiscard]] const api::Manifest& manifest() const { return manifest_; }
  api::Command next();
  // Remembers what later commands can refer to.
  void learn(const api::Command& command, const api::Result& result);

 private:
  uint32_t below(uint64_t end) { return random_() % end; }
  bool one_in(uint32_t count) { return below(count) == 0; }
  // An index below `count`, or rarely `count` itself.
  uint16_t index(size_t count) { return count == 0 || one_in(40) ? count : below(count); }
  api::SeatRuns seats();
  api::Standing standing();
  api::Held recent_hold();
  std::optional<api::Places> part_of(const api::Places& whole);
  std::string reference();
  api::Command hold();
  api::Command read();

  std::mt19937_64 random_;
  api::Manifest manifest_;
  uint32_t seat_count_ = 0;
  api::Cursor cursor_ = 0;
  std::vector<api::Held> holds_ = {{}};
  std::vector<api::Places> orders_ = {{}};
  std::vector<api::SeatRuns> blocks_ = {{}};
};

}  // namespace tessera::inventory
