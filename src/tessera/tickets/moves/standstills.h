#pragma once

#include "tessera/tickets/api/standstill.h"
#include "tessera/tickets/state/store.h"

namespace tessera::moves {

// A group's list of the times that aged no hold. It decides nothing. Whoever checks the group's
// answers needs it to know when each hold was due.
class Standstills {
 public:
  // Loads what the store holds.
  explicit Standstills(state::Store& store);

  void add(const api::Standstill& standstill);
  // A page of the newest kKept, oldest first. It may wait for the disk.
  static std::vector<api::Standstill> read(const state::View& view, uint64_t after);
  static constexpr uint64_t kKept = 100'000;

 private:
  state::Store& store_;
  uint64_t count_ = 0;
};

}  // namespace tessera::moves
