#pragma once

#include <map>

#include "tessera/tickets/api/load.h"

namespace tessera::balance {

// From a group's leader.
struct Report {
  api::GroupLoad load;
  bool saturated = false;  // Requests queue there, so it may be offered more than it serves.
};

struct Order {
  api::EventId event = 0;
  GroupId from = 0;
  GroupId to = 0;
  bool operator==(const Order&) const = default;
};

struct Policy {
  bool balances = true;  // If not, it only empties the groups that are being drained.
  // A cluster whose busiest group serves fewer requests is left alone.
  uint64_t above_per_s = 5000;
};

// Decides which events to move. It has no sockets, clocks or threads, and nothing that it remembers
// is needed for more than a few seconds, so a new one can take over at any time.
class Balancer {
 public:
  static constexpr Duration kPeriod = 250ms;

  explicit Balancer(Policy policy) : policy_(policy) {}

  // Call about once a period, with a report for each group that gave one. An order may be lost.
  std::vector<Order> review(Instant now, const std::vector<std::optional<Report>>& reports);

 private:
  struct Group {
    Instant heard_since = kNever;
    Instant saturated_since = kNever;
    Instant last_saturated = Instant::min();
    Instant high_since = kNever;
    Instant low_since = kNever;
    double strain = 1;  // What its load counts for. It is above 1 if it has less room than others.
  };
  struct Ordered {
    Instant at;
    Order order;
    int repeats = 0;
  };
  class Plan;

  void observe(Instant now, const std::vector<std::optional<Report>>& reports);
  void drain(Plan& plan, Instant now);
  [[nodiscard]] bool is_uneven(const Plan& plan, Instant now);
  void even_out(Plan& plan, Instant now);
  [[nodiscard]] bool rests(api::EventId event, Duration rest, Instant now) const;
  // Where an order that has come to nothing sent the event.
  [[nodiscard]] std::optional<GroupId> failed_target(api::EventId event, GroupId from) const;

  Policy policy_;
  std::vector<Group> groups_;
  std::map<api::EventId, Ordered> ordered_;
  Instant reviewed_ = kNever;
};

}  // namespace tessera::balance
