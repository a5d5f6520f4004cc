// The simulator's side of base/hooks.h. Each thread has its own marks and its own planted bug.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tessera::sim {

// How often each mark was reached.
using Marks = std::map<std::string, uint64_t, std::less<>>;
Marks& reached_marks();

// Keeps a bug planted while it lives.
class PlantedBug {
 public:
  explicit PlantedBug(std::string name);
  ~PlantedBug();
  PlantedBug(const PlantedBug&) = delete;
  PlantedBug& operator=(const PlantedBug&) = delete;
};

}  // namespace tessera::sim
