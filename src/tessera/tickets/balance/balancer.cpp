#include "tessera/tickets/balance/balancer.h"

#include <algorithm>
#include <functional>

namespace tessera::balance {
namespace {

// These loads are in means of the open groups. It acts once a group has been past one of these for
// so long,
constexpr double kHigh = 1.10;
constexpr Duration kHighFor = 500ms;
constexpr double kLow = 0.85;
constexpr Duration kLowFor = 2s;
// or once this part of the cluster's capacity has gone unused for as long while calls were shed,
constexpr double kWasted = 0.03;
// and then takes load off every group that is above this. The gap keeps it from flapping.
constexpr double kEven = 1.015;
// The levels were still on their way then, so it does that once more after this.
constexpr Duration kSecondLookAfter = 2s;
// Near the capacity even a little excess decides the longest waits. But moves leave about as much,
// so this counts only while the balancer remembers no order, and while some group has room.
constexpr double kAbove = 1.035;
constexpr Duration kAboveFor = 2s;
// While every group is full a move sells nothing more, and only spreads the refusals. So each of
// the waits above is this much longer, which outlasts the swings of a capacity.
constexpr Duration kPatienceWhenFull = 4s;
// A move leaves its target at least this far below where its source was,
constexpr double kMargin = 0.03;
// and by this part of the event's own load, or a large show would follow each swing of a capacity.
constexpr double kOwnMargin = 0.15;
// Of its source's load. An event with less is not worth a move.
constexpr double kLeastShare = 1e-4;

// Demand that goes from one group to another leaves their sum as it was, and a stall does not. So
// a reading is doubted by this many times the sum's swing, and is believed at once if that is calm.
constexpr double kDoubtPerSwing = 2;
// Past this, a group's report says too little of its events to be corrected.
constexpr double kMostScale = 4;

// A group that has just got a leader is still serving what waited for one.
constexpr Duration kWarmUp = 2s;
// An event that has moved stays this long, and twice as long each time that it is moved again soon.
constexpr Duration kRest = 10s;
constexpr Duration kNoReturn = 30s;  // To the group that it has left.
constexpr Duration kRestWhenDraining = 1s;
constexpr int kMaxRepeats = 5;
constexpr int kMaxRepeatsWhenDraining = 3;  // An operator is waiting.
constexpr Duration kRemembered = 10min;
constexpr size_t kMaxLeaving = 48;  // Of one group.
// Moves share their source's pace, so past this the next is ordered later. The best then end first,
// and the others are chosen from fresher figures.
constexpr uint64_t kMaxLeavingBytes = 64 * kMiB;
// What any move costs beside its copy, as bytes: its callers' pause, and their first reads.
constexpr double kMoveBytes = 4 * kMiB;
// The same for each unit of its work: it grows while it is copied, and more callers pause.
constexpr double kMoveBytesPerWork = 50;

bool is_weaker(const Site& one, const Site& other) {
  return one.capacity < (1 - kOwnMargin) * other.capacity;
}

// A large show is dear to move, so it leaves a weak group for a strong one only if that sells more.
bool is_too_weak(const Site& site, const Plan& plan) {
  return site.sheds() && plan.mean < 1 - kWasted;
}

// Returns for how long it has held.
Duration track(Instant& since, bool holds, Instant now) {
  since = holds ? std::min(since, now) : kNever;
  return holds ? now - since : -1us;
}

}  // namespace

void Balancer::observe(Instant now, Plan& plan) {
  std::vector<Instant> heard(groups_.size(), kNever);
  for (Site& site : plan.sites) {
    heard[site.id] = std::min(groups_[site.id].heard_since, now);
    site.in_pool = site.open() && now >= heard[site.id] + kWarmUp;
  }
  for (size_t id = 0; id < groups_.size(); ++id) groups_[id].heard_since = heard[id];
  std::erase_if(ordered_, [&](const auto& entry) { return now > entry.second.at + kRemembered; });
}

void Balancer::steady(Plan& plan) {
  double total = 0;
  for (const Site& site : plan.sites) total += site.work;
  total_work_.follow(total);
  for (Site& site : plan.sites) {
    Level& level = groups_[site.id].work;
    level.follow(site.work, kDoubtPerSwing * total_work_.swing());
    if (site.work > 0)
      site.scale = std::clamp(level.value() / site.work, 1 / kMostScale, kMostScale);
    site.work = level.value();
  }
  plan.mean = plan.find_mean();
}

bool Balancer::rests(api::EventId event, Duration rest, int most_repeats, Instant now) const {
  const auto found = ordered_.find(event);
  return found != ordered_.end() &&
         now < found->second.at + rest * (1 << std::min(found->second.repeats, most_repeats));
}

bool Balancer::has_just_left(const api::EventLoad& event, GroupId group) const {
  const auto found = ordered_.find(event.event);
  return found != ordered_.end() && found->second.order.from == group && event.arrived_ms_ago &&
         *event.arrived_ms_ago * 1ms < kNoReturn;
}

std::span<const GroupId> Balancer::failed_targets(api::EventId event, GroupId from) const {
  const auto found = ordered_.find(event);
  if (found == ordered_.end() || found->second.order.from != from) return {};
  return found->second.targets;
}

void Balancer::drain(Plan& plan, Instant now) {
  for (Site& source : plan.sites) {
    if (source.open()) continue;
    for (const api::EventLoad* event : std::vector(source.movable)) {
      // Only an order that may still be on its way, or has come to nothing, is a reason to wait.
      const std::span<const GroupId> failed = failed_targets(event->event, source.id);
      if (source.leaving >= kMaxLeaving ||
          (!failed.empty() &&
           rests(event->event, kRestWhenDraining, kMaxRepeatsWhenDraining, now))) {
        continue;
      }
      Site* target = plan.roomiest(source.work_for(*event), failed, std::mem_fn(&Site::open));
      if (target != nullptr) plan.move(*event, source, *target);
    }
  }
}

bool Balancer::is_uneven(const Plan& plan, Instant now) {
  const double mean = plan.mean;
  const auto any = [&](auto test) {
    return std::ranges::any_of(plan.sites,
                               [&](const auto& site) { return site.in_pool && test(site); });
  };
  const bool busy = any(
      [&](const auto& site) { return site.report->rate.requests_per_s >= policy_.above_per_s; });
  const Duration patience = plan.is_full() ? kPatienceWhenFull : 0s;
  bool uneven = track(wasting_since_, busy && plan.find_waste() > kWasted, now) >= kLowFor;
  bool slightly = false;
  for (const Site& site : plan.sites) {
    Group& group = groups_[site.id];
    const bool counts = busy && site.in_pool;
    const bool can_give =
        counts &&
        (site.load() > kEven * site.least_load() ||
         (is_too_weak(site, plan) && any([&](auto& other) { return is_weaker(site, other); })));
    const bool high = can_give && site.load() > kHigh * mean;
    uneven |= track(group.high_since, high, now) >= kHighFor + patience;
    const bool above =
        can_give && !plan.is_full() && ordered_.empty() && site.load() > kAbove * mean;
    slightly |= track(group.above_since, above, now) >= kAboveFor;
    uneven |=
        track(group.low_since, counts && site.load() < kLow * mean, now) >= kLowFor + patience;
  }
  const bool again = now >= second_look_;
  if (uneven || again) second_look_ = uneven ? now + kSecondLookAfter : kNever;
  const bool unfinished = std::exchange(unfinished_, false);
  return uneven || slightly || (busy && (again || unfinished));
}

bool Balancer::may_move(const api::EventLoad& event, Instant now) const {
  return !(event.arrived_ms_ago && *event.arrived_ms_ago * 1ms < kRest) &&
         !rests(event.event, kRest, kMaxRepeats, now);
}

std::optional<Balancer::Choice> Balancer::choose(Plan& plan, const Site& source, double goal,
                                                 bool displacing, Instant now) const {
  // The work that a group would have beyond its share, with so much more.
  const auto excess = [&](const Site& site, double more) {
    return std::max(site.work + more - goal * site.capacity, 0.0);
  };
  std::optional<Choice> best;
  double best_gain_per_byte = 0;
  for (const api::EventLoad* event : source.movable) {
    const double work = source.work_for(*event);
    if (work < kLeastShare * source.work || !may_move(*event, now)) continue;
    const std::span<const GroupId> failed = failed_targets(event->event, source.id);
    Site* target = plan.roomiest(work, failed, [&](const Site& site) {
      // A copy into a full group is slow, and must not hold up those that would sell more.
      const bool has_room = !site.sheds() || (source.sheds() && site.is_below_its_limit());
      return site.in_pool && &site != &source && site.load() <= (displacing ? kEven : 1) * goal &&
             (has_room || plan.is_full()) && (failed.empty() || site.id != failed.back()) &&
             !has_just_left(*event, site.id);
    });
    if (target == nullptr) continue;
    if (displacing && is_weaker(source, *target) && !is_too_weak(source, plan)) continue;
    double added = work;
    for (const api::EventLoad* other : target->movable) {
      if (displacing && 2 * target->work_for(*other) < work && may_move(*other, now))
        added -= target->work_for(*other);
    }
    const double margin = std::max(kMargin * goal, kOwnMargin * work / source.capacity);
    if (target->load() + added / target->capacity > source.load() - margin) continue;
    const double gain = excess(source, 0) - excess(source, -work) -
                        std::max(excess(*target, added) - excess(*target, 0), 0.0);
    const double gain_per_byte =
        gain / (kMoveBytes + work * kMoveBytesPerWork + static_cast<double>(event->size_bytes));
    if (gain_per_byte > best_gain_per_byte) {
      best = {event, target};
      best_gain_per_byte = gain_per_byte;
    }
  }
  return best;
}

bool Balancer::bring_down(Plan& plan, double goal, bool displacing, Instant now) const {
  std::vector<Site*> sources;
  for (Site& site : plan.sites) {
    if (site.in_pool) sources.push_back(&site);
  }
  bool more = false;
  while (!sources.empty()) {
    Site& source = **std::ranges::max_element(sources, {}, &Site::load);
    if (source.load() <= kEven * goal) break;
    std::optional<Choice> choice = choose(plan, source, goal, false, now);
    if (!choice && displacing && source.leaving == 0 && source.load() > kHigh * goal)
      choice = choose(plan, source, goal, true, now);
    if (choice && source.leaving < kMaxLeaving && source.leaving_bytes < kMaxLeavingBytes) {
      plan.move(*choice->event, source, *choice->target);
    } else {
      more |= choice.has_value();
      std::erase(sources, &source);
    }
  }
  return more;
}

bool Balancer::even_out(Plan& plan, Instant now) const {
  bool more = bring_down(plan, plan.mean, false, now);
  // The busiest groups may have had nothing that fits. Room is then filled from any that sheds.
  if (plan.mean > 1) more |= bring_down(plan, 1, false, now);
  if (!more) more = bring_down(plan, plan.mean, true, now);
  // Such a group takes no events until its limit is known, and may then have a right to more.
  return more || std::ranges::any_of(plan.sites, [&](const Site& site) {
           return site.in_pool && site.sheds() && !site.is_full() && site.load() < kLow * plan.mean;
         });
}

std::vector<Order> Balancer::review(Instant now, const Loads& loads) {
  groups_.resize(loads.size());
  Plan plan(loads);
  observe(now, plan);
  steady(plan);
  drain(plan, now);
  if (policy_.balances && is_uneven(plan, now)) {
    unfinished_ = even_out(plan, now);
    // The next reports may not show these orders yet.
    for (Group& group : groups_) group.high_since = group.above_since = group.low_since = kNever;
    wasting_since_ = kNever;
  }
  for (const Site& site : plan.sites) groups_[site.id].work.shift_to(site.work);
  for (const Order& order : plan.orders) {
    const auto [entry, is_new] = ordered_.try_emplace(order.event);
    Ordered& last = entry->second;
    const bool soon = !is_new && now < last.at + 2 * kRest * (1 << last.repeats);
    std::vector<GroupId> targets;
    if (last.order.from == order.from) targets = std::move(last.targets);
    std::erase(targets, order.to);
    targets.push_back(order.to);
    last = {now, order, soon ? std::min(last.repeats + 1, kMaxRepeats) : 0, std::move(targets)};
  }
  return std::move(plan.orders);
}

}  // namespace tessera::balance
