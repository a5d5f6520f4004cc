// A tiny service that makes any lost, repeated or misordered write show in every later answer.
// Unlike the inventory it takes commands and gives results of any size, and costs almost nothing.
#pragma once

#include "sim/harness/workload.h"

namespace tessera::sim {

class Tally final : public Workload {
 public:
  // One operation in a hundred has a command or a result of up to `largest_bytes`.
  explicit Tally(size_t largest_bytes) : largest_bytes_(largest_bytes) {}

  std::unique_ptr<StateMachine> open(std::shared_ptr<state::Backend> backend) override;
  Operation next(Random& random) override;
  void learn(const Attempt& /*answered*/) override {}
  void verify(const History& history) const override;

 private:
  size_t largest_bytes_;
};

}  // namespace tessera::sim
