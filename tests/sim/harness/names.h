#pragma once

#include <vector>

#include "tessera/replication/ports/directory.h"

namespace tessera::sim {

// A machine's name is its first IP.
inline std::string name_at(Address address) { return std::to_string(address.ip); }

// A host's cluster file, which is never updated.
class ClusterFile final : public Directory {
 public:
  explicit ClusterFile(std::vector<Address> addresses) : addresses_(std::move(addresses)) {}

  std::string name_of(ReplicaId id) override { return name_at(addresses_[id]); }
  Address resolve(const std::string& name) override {
    return {static_cast<uint32_t>(std::stoul(name)), addresses_.front().port};
  }

 private:
  std::vector<Address> addresses_;
};

}  // namespace tessera::sim
