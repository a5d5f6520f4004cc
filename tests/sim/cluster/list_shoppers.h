// What the callers of one event ask of its waiting list, and of its holds' freezing.
#pragma once

#include "sim/harness/tickets.h"
#include "tessera/tickets/api/result.h"

namespace tessera::sim {

class ListShoppers {
 public:
  api::Command next_command(Random& random);
  // Returns what buyers do next: with offers that are new to it, with an order, or as a bot.
  std::vector<api::Command> learn(const api::Command& command, const api::Result& result,
                                  Random& random);

  [[nodiscard]] bool has_list() const { return has_list_; }
  // Of the last offer that it has seen.
  [[nodiscard]] uint64_t cursor() const { return cursor_; }

 private:
  bool has_list_ = false;
  uint64_t cursor_ = 0;
};

}  // namespace tessera::sim
