// An operator who upgrades a group in no order, beside whatever else befalls it.
#pragma once

#include "sim/harness/world.h"

namespace tessera::sim {

// Machines change between the two releases at random, and so may those that are wiped or replaced.
// The switch is asked for without a look at who runs what, as if they had gone back just after it.
class Upgrader {
 public:
  explicit Upgrader(World& world);

  // Every machine gets this release, and the switch is asked for until it has happened.
  void finish();

 private:
  void act();

  World& world_;
  Duration longest_gap_;
  Instant asks_from_;
  bool finishing_ = false;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace tessera::sim
