#pragma once

#include <string>

#include "tessera/replication/wire/whereabouts.h"

namespace tessera {

// The names of one group's replicas, and where they lead. Both may change at any time. No call
// blocks, and those who use it ask again several times a second.
class Directory {
 public:
  virtual ~Directory() = default;
  // "HOST:PORT", as this host's cluster file has it.
  virtual std::string name_of(ReplicaId id) = 0;
  // The last that is known, or zero.
  virtual Address resolve(const std::string& name) = 0;
  // The newest that this host has heard of each group that has moved.
  virtual std::vector<Whereabouts> whereabouts() { return {}; }
  virtual void learn(const Whereabouts& /*told*/) {}
};

}  // namespace tessera
