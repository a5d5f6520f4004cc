#pragma once

#include <map>
#include <span>

#include "tessera/tickets/balance/level.h"
#include "tessera/tickets/balance/plan.h"

namespace tessera::balance {

struct Policy {
  bool balances = true;  // If not, it only empties the groups that are being drained.
  // A cluster whose busiest group is offered fewer requests is left alone.
  uint64_t above_per_s = 5000;
};

// Decides which events to move, so that each group is offered the same part of its capacity. Then
// no group sheds while another has room. It has no sockets, clocks or threads, and nothing that it
// remembers is needed for more than a few seconds, so a new one can take over at any time.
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
    Instant high_since = kNever;
    Instant above_since = kNever;
    Instant low_since = kNever;
  };
  struct Ordered {
    Instant at;
    Order order;
    int repeats = 0;
    std::vector<GroupId> targets;  // Of the orders in a row from this source, the latest last.
  };
  struct Choice {
    const api::EventLoad* event = nullptr;
    Site* target = nullptr;
  };

  void observe(Instant now, Plan& plan);
  // Replaces each group's work, as it was reported, by its level.
  void steady(Plan& plan);
  void drain(Plan& plan, Instant now);
  [[nodiscard]] bool is_uneven(const Plan& plan, Instant now);
  // These two return whether they have left moves for later.
  [[nodiscard]] bool even_out(Plan& plan, Instant now) const;
  // Takes events from the groups whose load is above `goal`, for those below it.
  [[nodiscard]] bool bring_down(Plan& plan, double goal, bool displacing, Instant now) const;
  // The source's move with the most relief for each byte. With `displacing` the target may be
  // overfilled, as far as it can pass on much smaller events.
  [[nodiscard]] std::optional<Choice> choose(Plan& plan, const Site& source, double goal,
                                             bool displacing, Instant now) const;
  [[nodiscard]] bool may_move(const api::EventLoad& event, Instant now) const;
  [[nodiscard]] bool rests(api::EventId event, Duration rest, int most_repeats, Instant now) const;
  [[nodiscard]] bool has_just_left(const api::EventLoad& event, GroupId group) const;
  // Where the orders that have come to nothing sent the event, the latest last.
  [[nodiscard]] std::span<const GroupId> failed_targets(api::EventId event, GroupId from) const;

  Policy policy_;
  std::vector<Group> groups_;
  Level total_work_;
  std::map<api::EventId, Ordered> ordered_;
  Instant wasting_since_ = kNever;
  Instant second_look_ = kNever;
  bool unfinished_ = false;
};

}  // namespace tessera::balance
