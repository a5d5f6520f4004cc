// The simulator's side of base/hooks.h. Each thread has its own marks and its own planted bug.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tessera::sim {

// How often each mark was reached.
using Marks = std::map<std::string, uint64_t, std::less<>>;
Marks& reached_marks();

// For a thread that takes turns with another, and is to have that one's marks and bug.
struct Hooks;
Hooks& hooks_of_this_thread();
void share_hooks(Hooks& hooks);

// Keeps a bug planted while it lives.
class PlantedBug {
 public:
  explicit PlantedBug(std::string name);
  ~PlantedBug();
  PlantedBug(const PlantedBug&) = delete;
  PlantedBug& operator=(const PlantedBug&) = delete;
};

}  // namespace tessera::sim
