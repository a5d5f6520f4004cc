#pragma once

#include <span>
#include <tuple>

#include "tessera/tickets/api/load.h"

namespace tessera::balance {

// By group, from each leader that gave one.
using Loads = std::vector<std::optional<api::GroupLoad>>;

struct Order {
  api::EventId event = 0;
  GroupId from = 0;
  GroupId to = 0;
  bool operator==(const Order&) const = default;
};

// A group in a plan. Its work is what it is offered (api::work_of), and its load is the part of its
// capacity that this takes.
struct Site {
  GroupId id = 0;
  const api::GroupLoad* report = nullptr;
  api::Capacity known;
  bool in_pool = false;  // It is open, and its figures can be trusted.
  double capacity = 1;
  double work = 0;
  double scale = 1;    // Its level over its report. A stall distorts all its events' rates alike.
  double largest = 0;  // The work of its busiest event, as reported.
  uint64_t events = 0;
  size_t leaving = 0;
  uint64_t leaving_bytes = 0;
  std::vector<const api::EventLoad*> movable;

  [[nodiscard]] double work_for(const api::EventLoad& event) const {
    return work_of(event.rate) * scale;
  }
  [[nodiscard]] double load() const { return work / capacity; }
  // With its busiest event alone.
  [[nodiscard]] double least_load() const { return std::min(largest * scale, work) / capacity; }
  [[nodiscard]] double shed_share() const {
    return static_cast<double>(report->shed_per_s) /
           static_cast<double>(report->rate.requests_per_s + 1);
  }
  [[nodiscard]] bool sheds() const { return shed_share() > 0.01; }
  // It sheds, and has done so for long enough to know its limit.
  [[nodiscard]] bool is_full() const { return sheds() && known.has_shed && known.age_s == 0; }
  [[nodiscard]] bool is_below_its_limit() const { return work < static_cast<double>(known.limit); }
  [[nodiscard]] bool open() const { return report->state == api::GroupState::kOpen; }
};

// The groups as they will be once the moves under way, and those chosen so far, are over.
class Plan {
 public:
  explicit Plan(const Loads& loads);

  // The load that each group of the pool can be brought to. An event that is larger than that needs
  // a group to itself, so both are left out. Groups that are then nearly idle are not worth evening
  // out.
  [[nodiscard]] double find_mean() const;
  // The part of the pool's capacity that some groups will leave unused, as far as full ones shed.
  [[nodiscard]] double find_waste() const;
  // Whether every group of the pool is.
  [[nodiscard]] bool is_full() const {
    return std::ranges::all_of(sites, [](auto& site) { return !site.in_pool || site.is_full(); });
  }

  // Of those that `suits`, the one with the least load once it has `work` more, or null. Those that
  // have `failed` come last, in turn.
  template <class Suits>
  Site* roomiest(double work, std::span<const GroupId> failed, Suits suits) {
    const auto rank = [&](const Site& site) {
      const auto tried = std::ranges::find(failed, site.id);
      return std::tuple(tried == failed.end() ? -1 : tried - failed.begin(),
                        (site.work + work) / site.capacity, site.events);
    };
    Site* best = nullptr;
    for (Site& site : sites) {
      if (suits(site) && (best == nullptr || rank(site) < rank(*best))) best = &site;
    }
    return best;
  }

  void move(const api::EventLoad& event, Site& from, Site& to);

  std::vector<Site> sites;
  std::vector<Order> orders;
  double mean = 0;
};

}  // namespace tessera::balance
