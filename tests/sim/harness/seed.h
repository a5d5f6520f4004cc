#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tessera::sim {

struct Outcome {
  std::optional<std::string> violation;
  uint64_t calls = 0;
  uint64_t fingerprint = 0;  // Equal for equal runs.
};

// Draws settings, weather, load and faults from the seed, and checks all that happens.
Outcome run_seed(uint64_t seed, int verbosity = 0);

}  // namespace tessera::sim
