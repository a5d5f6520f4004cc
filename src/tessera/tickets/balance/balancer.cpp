#include "tessera/tickets/balance/balancer.h"

#include <algorithm>
#include <set>

namespace tessera::balance {
namespace {

// Loads are in means of the open groups. It acts once a group has been past one of these for so
// long,
constexpr double kHigh = 1.10;
constexpr Duration kHighFor = 500ms;
constexpr double kLow = 0.75;
constexpr Duration kLowFor = 2s;
// and then takes load off every group that is above this. The gap keeps it from flapping.
constexpr double kEven = 1.015;
// A move leaves its target at least this far below where its source was.
constexpr double kMargin = 0.03;
// Of its source's load. An event with less is not worth a move.
constexpr double kLeastShare = 1e-4;

// A group that has just got a leader is still serving what waited for one.
constexpr Duration kWarmUp = 2s;
// An event that has moved stays this long, and twice as long each time that it is moved again soon.
constexpr Duration kRest = 10s;
constexpr Duration kRestWhenDraining = 1s;
constexpr int kMaxRepeats = 5;
constexpr Duration kRemembered = 10min;
constexpr size_t kMaxLeaving = 48;  // Of one group.
// What any move costs beside its copy, as bytes: its callers' pause, and their first reads.
constexpr double kMoveBytes = 16 * kMiB;
// The same for each unit of its work: it grows while it is copied, and more callers pause.
constexpr double kMoveBytesPerWork = 300;

// A group that stays saturated with no more than its share has less room than the others.
constexpr Duration kStrainStepAfter = 3s;
constexpr double kStrainStep = 1.1;
constexpr double kMostStrain = 3;
constexpr double kStrainFadePerS = 0.002;

// A request costs a group about as much as a kilobyte does.
double work_of(api::Rate rate) {
  return static_cast<double>(rate.requests_per_s) + static_cast<double>(rate.bytes_per_s) / 1000;
}

// Returns for how long it has held.
Duration track(Instant& since, bool holds, Instant now) {
  since = holds ? std::min(since, now) : kNever;
  return holds ? now - since : -1us;
}

}  // namespace

// The groups as they will be once the moves under way, and those chosen so far, are over.
class Balancer::Plan {
 public:
  struct Site {
    GroupId id = 0;
    const Report* report = nullptr;
    double strain = 1;
    bool in_pool = false;  // It is open, and its figures can be trusted.
    bool full = false;     // It has lately been saturated.
    double work = 0;
    uint64_t events = 0;
    size_t leaving = 0;
    std::vector<const api::EventLoad*> movable;

    [[nodiscard]] double load() const { return work * strain; }
    [[nodiscard]] bool open() const { return report->load.state == api::GroupState::kOpen; }
  };

  Plan(const std::vector<std::optional<Report>>& reports, const std::vector<Group>& groups,
       Instant now) {
    std::set<api::EventId> at_rest;
    for (size_t id = 0; id < reports.size(); ++id) {
      const std::optional<Report>& report = reports[id];
      if (!report) continue;
      Site& site = sites.emplace_back(Site{static_cast<GroupId>(id), &*report, groups[id].strain});
      site.in_pool = site.open() && now >= groups[id].heard_since + kWarmUp;
      site.work = work_of(report->load.rate);
      site.full = groups[id].last_saturated > now - kRest / 2;
      site.events = report->load.events;
      for (const api::EventLoad& event : report->load.hottest) {
        if (!event.bound_for) at_rest.insert(event.event);
        if (!event.bound_for && !event.pinned) site.movable.push_back(&event);
      }
    }
    for (Site& site : sites) {
      for (const api::EventLoad& event : site.report->load.hottest) {
        if (!event.bound_for) continue;
        // The two reports are not of one moment, so both may have the event.
        const auto target = std::ranges::find(sites, *event.bound_for, &Site::id);
        shift(event, site,
              target != sites.end() && !at_rest.contains(event.event) ? &*target : nullptr);
      }
    }
  }

  [[nodiscard]] double mean() const {
    double work = 0;
    double room = 0;
    for (const Site& site : sites) {
      work += site.in_pool ? site.work : 0;
      room += site.in_pool ? 1 / site.strain : 0;
    }
    const double served = room > 0 ? work / room : 0;
    // A saturated group is offered more than it serves, so it must not make the others look busy.
    for (const Site& site : sites) {
      if (site.in_pool && site.full) work += std::max(served / site.strain - site.work, 0.0);
    }
    return room > 0 ? work / room : 0;
  }

  // The least loaded of those that `suits`, or null.
  template <class Suits>
  Site* roomiest(Suits suits) {
    const auto rank = [](const Site& site) { return std::pair(site.load(), site.events); };
    Site* best = nullptr;
    for (Site& site : sites) {
      if (suits(site) && (best == nullptr || rank(site) < rank(*best))) best = &site;
    }
    return best;
  }

  void move(const api::EventLoad& event, Site& from, Site& to) {
    orders.push_back({event.event, from.id, to.id});
    std::erase(from.movable, &event);
    shift(event, from, &to);
  }

  std::vector<Site> sites;
  std::vector<Order> orders;

 private:
  static void shift(const api::EventLoad& event, Site& from, Site* to) {
    from.work -= work_of(event.rate);
    ++from.leaving;
    if (to == nullptr) return;
    to->work += work_of(event.rate);
    ++to->events;
  }
};

void Balancer::observe(Instant now, const std::vector<std::optional<Report>>& reports) {
  const double elapsed_s = (now - std::min(std::exchange(reviewed_, now), now)) / 1.0s;
  groups_.resize(reports.size());
  for (size_t id = 0; id < reports.size(); ++id) {
    Group& group = groups_[id];
    track(group.heard_since, reports[id].has_value(), now);
    // A queue at next to no load shows a busy machine, not a full group.
    if (reports[id] && reports[id]->saturated &&
        reports[id]->load.rate.requests_per_s >= Policy{}.above_per_s) {
      group.last_saturated = now;
    }
    group.strain = std::max(group.strain - kStrainFadePerS * elapsed_s, 1.0);
  }
  std::erase_if(ordered_, [&](const auto& entry) { return now > entry.second.at + kRemembered; });
}

bool Balancer::rests(api::EventId event, Duration rest, Instant now) const {
  const auto found = ordered_.find(event);
  return found != ordered_.end() && now < found->second.at + rest * (1 << found->second.repeats);
}

std::optional<GroupId> Balancer::failed_target(api::EventId event, GroupId from) const {
  const auto found = ordered_.find(event);
  if (found == ordered_.end() || found->second.order.from != from) return std::nullopt;
  return found->second.order.to;
}

void Balancer::drain(Plan& plan, Instant now) {
  for (Plan::Site& source : plan.sites) {
    if (source.open()) continue;
    for (const api::EventLoad* event : std::vector(source.movable)) {
      if (source.leaving >= kMaxLeaving || rests(event->event, kRestWhenDraining, now)) continue;
      const std::optional<GroupId> failed = failed_target(event->event, source.id);
      Plan::Site* target =
          plan.roomiest([&](const auto& site) { return site.open() && site.id != failed; });
      if (target == nullptr) target = plan.roomiest([](const auto& site) { return site.open(); });
      if (target != nullptr) plan.move(*event, source, *target);
    }
  }
}

bool Balancer::is_uneven(const Plan& plan, Instant now) {
  const double mean = plan.mean();
  const auto any = [&](auto test) {
    return std::ranges::any_of(plan.sites,
                               [&](const auto& site) { return site.in_pool && test(site); });
  };
  const bool busy = any([&](const auto& site) {
    return site.report->load.rate.requests_per_s >= policy_.above_per_s;
  });
  // A copy loads its groups, and trouble that most of them share says nothing of any one.
  const auto saturated =
      std::ranges::count_if(plan.sites, [](const auto& site) { return site.report->saturated; });
  const bool telling = 2 * saturated <= std::ssize(plan.sites) &&
                       !any([](const auto& site) { return site.leaving > 0; });
  bool uneven = false;
  for (const Plan::Site& site : plan.sites) {
    Group& group = groups_[site.id];
    const bool counts = busy && site.in_pool;
    const bool high = counts && site.load() > kHigh * mean;
    uneven |= track(group.high_since, high, now) >= kHighFor;
    uneven |=
        track(group.low_since, counts && !site.full && site.load() < kLow * mean, now) >= kLowFor;
    const bool strained = counts && telling && site.report->saturated && !high;
    if (track(group.saturated_since, strained, now) >= kStrainStepAfter) {
      group.strain = std::min(group.strain * kStrainStep, kMostStrain);
      group.saturated_since = now;
    }
  }
  return uneven;
}

void Balancer::even_out(Plan& plan, Instant now) {
  const double mean = plan.mean();
  const auto excess = [&](double load) { return std::max(load - mean, 0.0); };
  std::vector<Plan::Site*> sources;
  for (Plan::Site& site : plan.sites) {
    if (site.in_pool) sources.push_back(&site);
  }
  while (!sources.empty()) {
    Plan::Site& source =
        **std::ranges::max_element(sources, {}, [](const auto* site) { return site->load(); });
    if (source.load() <= kEven * mean) return;
    const api::EventLoad* best = nullptr;
    Plan::Site* best_target = nullptr;
    double best_gain_per_byte = 0;
    for (const api::EventLoad* event : source.movable) {
      const double work = work_of(event->rate);
      const bool new_here = event->arrived_ms_ago && *event->arrived_ms_ago * 1ms < kRest;
      if (new_here || work < kLeastShare * source.work || rests(event->event, kRest, now)) continue;
      const std::optional<GroupId> failed = failed_target(event->event, source.id);
      Plan::Site* target = plan.roomiest(
          [&](const Plan::Site& site) { return site.in_pool && site.id != failed && !site.full; });
      if (target == nullptr) continue;
      const double after = target->load() + work * target->strain;
      if (after > source.load() - kMargin * mean) continue;
      const double gain = excess(source.load()) - excess(source.load() - work * source.strain) -
                          (excess(after) - excess(target->load()));
      const double gain_per_byte =
          gain / (kMoveBytes + work * kMoveBytesPerWork + static_cast<double>(event->size_bytes));
      if (gain_per_byte > best_gain_per_byte) {
        std::tie(best, best_target, best_gain_per_byte) = std::tuple(event, target, gain_per_byte);
      }
    }
    if (best != nullptr && source.leaving < kMaxLeaving) {
      plan.move(*best, source, *best_target);
    } else {
      std::erase(sources, &source);
    }
  }
}

std::vector<Order> Balancer::review(Instant now,
                                    const std::vector<std::optional<Report>>& reports) {
  observe(now, reports);
  Plan plan(reports, groups_, now);
  drain(plan, now);
  if (policy_.balances && is_uneven(plan, now)) {
    even_out(plan, now);
    // The next reports may not show these orders yet.
    for (Group& group : groups_) group.high_since = group.low_since = kNever;
  }
  for (const Order& order : plan.orders) {
    const auto [entry, is_new] = ordered_.try_emplace(order.event);
    Ordered& last = entry->second;
    const bool soon = !is_new && now < last.at + 2 * kRest * (1 << last.repeats);
    last = {now, order, soon ? std::min(last.repeats + 1, kMaxRepeats) : 0};
  }
  return std::move(plan.orders);
}

}  // namespace tessera::balance
