// What a group's generations have confirmed to buyers, held against what each recovery has kept.
#pragma once

#include <map>
#include <set>

#include "sim/harness/workload.h"
#include "tessera/replication/wire/generation.h"

namespace tessera::sim {

// A state, or a sale: how many sales there have been, and a checksum of them all.
struct Takings {
  uint64_t sales = 0;
  uint64_t chain = 0;
};

// Every call may throw Violation.
class Books {
 public:
  // Each write is a sale, and is answered with the Takings after it.
  std::unique_ptr<StateMachine> open(std::shared_ptr<state::Backend> backend);

  // The state with which a generation is to begin.
  void built(const Lineage& lineage, StateMachine& state);
  void confirmed(Generation generation, Takings sale);

  // Whether the later one began with all that the earlier confirmed, though it may have lost some.
  [[nodiscard]] bool has_kept_all(Generation earlier, Generation later) const;
  // The last accepted loss that a generation goes on from, and the highest of any that has sold.
  [[nodiscard]] Generation floor_of(Generation generation) const {
    return generations_.at(generation).floor;
  }
  [[nodiscard]] Generation newest_loss() const;
  [[nodiscard]] uint64_t sales(Generation generation) const;
  [[nodiscard]] uint64_t all_sales() const;

 private:
  class Till;
  struct Record {
    Generation floor{};
    std::vector<std::set<uint64_t>> starts;  // The chains that each state built for it has.
    std::map<uint64_t, uint64_t> confirmed;  // Chains, by the number of the sale.
  };

  void check(Generation earlier, Generation later, uint64_t sale, uint64_t chain) const;

  std::map<uint64_t, uint64_t> chain_before_;
  std::map<Generation, Record> generations_;
};

}  // namespace tessera::sim
