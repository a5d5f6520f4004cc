#pragma once

#include <map>
#include <span>

#include "tessera/tickets/api/load.h"
#include "tessera/tickets/balance/level.h"

namespace tessera::balance {

// By group, from each leader that gave one.
using Loads = std::vector<std::optional<api::GroupLoad>>;

struct Order {
  api::EventId event = 0;
  GroupId from = 0;
  GroupId to = 0;
  bool operator==(const Order&) const = default;
};

struct Policy {
  bool balances = true;  // If not, it only empties the groups that are being drained.
  // A cluster whose busiest group is offered fewer requests is left alone.
  uint64_t above_per_s = 5000;
};

// Decides which events to move. It has no sockets, clocks or threads, and nothing that it remembers
// is needed for more than a few seconds, so a new one can take over at any time.
class Balancer {
 public:
  static constexpr Duration kPeriod = 250ms;

  explicit Balancer(Policy policy) : policy_(policy) {}

  // Call about once a period. An order may be lost.
  std::vector<Order> review(Instant now, const Loads& loads);

 private:
  struct Group {
    Level work;  // With the moves under way counted as made.
    Instant heard_since = kNever;
    Instant strained_since = kNever;
    Instant high_since = kNever;
    Instant above_since = kNever;
    Instant low_since = kNever;
    double strain = 1;  // What its load counts for. It is above 1 if it has less room than others.
  };
  struct Ordered {
    Instant at;
    Order order;
    int repeats = 0;
    std::vector<GroupId> targets;  // Of the orders in a row from this source, the latest last.
  };
  struct Site;
  class Plan;
  struct Choice {
    const api::EventLoad* event = nullptr;
    Site* target = nullptr;
  };

  void observe(Instant now, const Loads& loads);
  // Replaces each group's work, as it was reported, by its level.
  void steady(Plan& plan);
  void drain(Plan& plan, Instant now);
  [[nodiscard]] bool is_uneven(const Plan& plan, Instant now);
  // Returns whether it has left moves for later.
  [[nodiscard]] bool even_out(Plan& plan, Instant now);
  // The source's move with the most relief for each byte. With `displacing` the target may be
  // overfilled, as far as it can pass on much smaller events.
  [[nodiscard]] std::optional<Choice> choose(Plan& plan, const Site& source, bool displacing,
                                             Instant now) const;
  [[nodiscard]] bool may_move(const api::EventLoad& event, Instant now) const;
  [[nodiscard]] bool rests(api::EventId event, Duration rest, int most_repeats, Instant now) const;
  // Where the orders that have come to nothing sent the event, the latest last.
  [[nodiscard]] std::span<const GroupId> failed_targets(api::EventId event, GroupId from) const;

  Policy policy_;
  std::vector<Group> groups_;
  Level total_work_;
  std::map<api::EventId, Ordered> ordered_;
  Instant reviewed_ = kNever;
  Instant second_look_ = kNever;
  bool unfinished_ = false;
};

}  // namespace tessera::balance
