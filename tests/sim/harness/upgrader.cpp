#include "sim/harness/upgrader.h"

namespace tessera::sim {

Upgrader::Upgrader(World& world)
    : world_(world),
      longest_gap_(world.random().one_of({100ms, 400ms})),
      asks_from_(world.now() + world.random().between(0ms, 2500ms)) {
  for (const ReplicaId id : world_.all()) {
    if (world_.random().chance(0.4)) world_.node(id).install(kPreviousFormat);
  }
  act();
}

void Upgrader::act() {
  Random& random = world_.random();
  Node& node = world_.node(random.below(world_.all().size()));
  if (!finishing_) node.install(random.chance(0.2) ? kPreviousFormat : kLogFormat);
  if (finishing_ || world_.now() >= asks_from_) node.pledge(kLogFormat);
  world_.scheduler().after(random.between(1ms, longest_gap_),
                           [this, alive = std::weak_ptr(alive_)] {
                             if (!alive.expired()) act();
                           });
}

void Upgrader::finish() {
  finishing_ = true;
  for (const ReplicaId id : world_.all()) world_.node(id).install(kLogFormat);
}

}  // namespace tessera::sim
