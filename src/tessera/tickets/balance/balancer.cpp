#include "tessera/tickets/balance/balancer.h"

#include <algorithm>
#include <set>

namespace tessera::balance {
namespace {

// Loads are in means of the open groups. It acts once a group has been past one of these for so
// long,
constexpr double kHigh = 1.10;
constexpr Duration kHighFor = 500ms;
constexpr double kLow = 0.85;
constexpr Duration kLowFor = 2s;
// and then takes load off every group that is above this. The gap keeps it from flapping.
constexpr double kEven = 1.015;
// The levels were still on their way then, so it does that once more after this.
constexpr Duration kSecondLookAfter = 2s;
// Near the capacity even a little excess decides the longest waits. But moves leave about as much,
// so this counts only while the balancer remembers no order, and while most groups have room.
constexpr double kAbove = 1.035;
constexpr Duration kAboveFor = 2s;
// A move leaves its target at least this far below where its source was.
constexpr double kMargin = 0.03;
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

// A group that goes on shedding while it serves a step less than the mean has less room than the
// others. One that sheds nearer the mean only shows that the cluster is full.
constexpr double kLeastShed = 0.01;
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

struct Balancer::Site {
  GroupId id = 0;
  const api::GroupLoad* report = nullptr;
  double strain = 1;
  bool in_pool = false;  // It is open, and its figures can be trusted.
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
  [[nodiscard]] double load() const { return work * strain; }
  [[nodiscard]] double least_load() const { return std::min(largest * scale, work) * strain; }
  [[nodiscard]] double shed_share() const {
    return static_cast<double>(report->shed_per_s) /
           static_cast<double>(report->rate.requests_per_s + 1);
  }
  [[nodiscard]] bool sheds() const { return shed_share() > kLeastShed; }
  [[nodiscard]] bool open() const { return report->state == api::GroupState::kOpen; }
};

// The groups as they will be once the moves under way, and those chosen so far, are over.
class Balancer::Plan {
 public:
  Plan(const Loads& loads, const std::vector<Group>& groups, Instant now) {
    std::set<api::EventId> at_rest;
    for (size_t id = 0; id < loads.size(); ++id) {
      const std::optional<api::GroupLoad>& report = loads[id];
      if (!report) continue;
      Site& site = sites.emplace_back(Site{static_cast<GroupId>(id), &*report, groups[id].strain});
      site.in_pool = site.open() && now >= groups[id].heard_since + kWarmUp;
      site.work = work_of(report->rate);
      site.events = report->events;
      for (const api::EventLoad& event : report->hottest) {
        if (event.bound_for) continue;
        at_rest.insert(event.event);
        site.largest = std::max(site.largest, work_of(event.rate));
        if (!event.pinned && !report->spare) site.movable.push_back(&event);
      }
    }
    for (Site& site : sites) {
      for (const api::EventLoad& event : site.report->hottest) {
        if (!event.bound_for) continue;
        // The two reports are not of one moment, so both may have the event.
        const auto target = std::ranges::find(sites, *event.bound_for, &Site::id);
        shift(event, site,
              target != sites.end() && !at_rest.contains(event.event) ? &*target : nullptr);
      }
    }
  }

  // What each group can be brought to. An event that is larger than this needs a group to itself,
  // so both are left out. Groups that are then nearly idle are not worth evening out.
  [[nodiscard]] double find_mean() const {
    double work = 0;
    double room = 0;
    std::vector<const Site*> pool;
    for (const Site& site : sites) {
      if (!site.in_pool) continue;
      work += site.work;
      room += 1 / site.strain;
      pool.push_back(&site);
    }
    if (pool.empty()) return 0;
    const double plain = work / room;
    std::ranges::sort(pool, std::greater(), &Site::least_load);
    for (; pool.size() > 1 && pool.front()->least_load() * room > work; pool.erase(pool.begin())) {
      work -= pool.front()->least_load() / pool.front()->strain;
      room -= 1 / pool.front()->strain;
    }
    return std::max(work / room, plain / 2);
  }

  // The least loaded of those that `suits`, or null. Those that have `failed` come last, in turn.
  template <class Suits>
  Site* roomiest(std::span<const GroupId> failed, Suits suits) {
    const auto rank = [&](const Site& site) {
      const auto tried = std::ranges::find(failed, site.id);
      return std::tuple(tried == failed.end() ? -1 : tried - failed.begin(), site.load(),
                        site.events);
    };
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
  double mean = 0;

 private:
  static void shift(const api::EventLoad& event, Site& from, Site* to) {
    from.work -= from.work_for(event);
    ++from.leaving;
    from.leaving_bytes += event.size_bytes;
    if (to == nullptr) return;
    to->work += from.work_for(event);
    to->largest = std::max(to->largest, work_of(event.rate));
    ++to->events;
  }
};

void Balancer::observe(Instant now, const Loads& loads) {
  const double elapsed_s = (now - std::min(std::exchange(reviewed_, now), now)) / 1.0s;
  groups_.resize(loads.size());
  for (size_t id = 0; id < loads.size(); ++id) {
    Group& group = groups_[id];
    track(group.heard_since, loads[id].has_value(), now);
    group.strain = std::max(group.strain - kStrainFadePerS * elapsed_s, 1.0);
  }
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
      Site* target = plan.roomiest(failed, [](const Site& site) { return site.open(); });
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
  // A copy loads its groups, and trouble that most of them share says nothing of any one.
  const bool full = 2 * std::ranges::count_if(plan.sites, &Site::sheds) > std::ssize(plan.sites);
  const bool telling = !full && !any([](const auto& site) { return site.leaving > 0; });
  bool uneven = false;
  bool slightly = false;
  for (const Site& site : plan.sites) {
    Group& group = groups_[site.id];
    const bool counts = busy && site.in_pool;
    const bool can_give = counts && site.load() > kEven * site.least_load();
    const bool high = can_give && site.load() > kHigh * mean;
    uneven |= track(group.high_since, high, now) >= kHighFor;
    const bool above = can_give && !full && ordered_.empty() && site.load() > kAbove * mean;
    slightly |= track(group.above_since, above, now) >= kAboveFor;
    uneven |= track(group.low_since, counts && site.load() < kLow * mean, now) >= kLowFor;
    const bool strained = counts && telling && site.sheds() && !high &&
                          site.work * (1 - site.shed_share()) * kStrainStep < mean;
    if (track(group.strained_since, strained, now) >= kStrainStepAfter) {
      group.strain = std::min(group.strain * kStrainStep, kMostStrain);
      group.strained_since = now;
    }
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

std::optional<Balancer::Choice> Balancer::choose(Plan& plan, const Site& source, bool displacing,
                                                 Instant now) const {
  const double mean = plan.mean;
  const auto excess = [&](double load) { return std::max(load - mean, 0.0); };
  std::optional<Choice> best;
  double best_gain_per_byte = 0;
  for (const api::EventLoad* event : source.movable) {
    const double work = source.work_for(*event);
    if (work < kLeastShare * source.work || !may_move(*event, now)) continue;
    const std::span<const GroupId> failed = failed_targets(event->event, source.id);
    // Whatever its load, a group that sheds would lose calls that this source answers.
    Site* target = plan.roomiest(failed, [&](const Site& site) {
      return site.in_pool && site.load() <= mean && (failed.empty() || site.id != failed.back()) &&
             (source.sheds() || !site.sheds());
    });
    if (target == nullptr || target == &source) continue;
    double after = target->load() + work * target->strain;
    for (const api::EventLoad* other : target->movable) {
      if (displacing && 2 * target->work_for(*other) < work && may_move(*other, now))
        after -= target->work_for(*other) * target->strain;
    }
    if (after > source.load() - kMargin * mean) continue;
    const double gain = excess(source.load()) - excess(source.load() - work * source.strain) -
                        (excess(after) - excess(target->load()));
    const double gain_per_byte =
        gain / (kMoveBytes + work * kMoveBytesPerWork + static_cast<double>(event->size_bytes));
    if (gain_per_byte > best_gain_per_byte) {
      best = {event, target};
      best_gain_per_byte = gain_per_byte;
    }
  }
  return best;
}

bool Balancer::even_out(Plan& plan, Instant now) {
  const double mean = plan.mean;
  std::vector<Site*> sources;
  for (Site& site : plan.sites) {
    if (site.in_pool) sources.push_back(&site);
  }
  bool more = false;
  while (!sources.empty()) {
    Site& source = **std::ranges::max_element(sources, {}, &Site::load);
    if (source.load() <= kEven * mean) break;
    std::optional<Choice> choice = choose(plan, source, false, now);
    if (!choice && source.load() > kHigh * mean) choice = choose(plan, source, true, now);
    if (choice && source.leaving < kMaxLeaving && source.leaving_bytes < kMaxLeavingBytes) {
      plan.move(*choice->event, source, *choice->target);
    } else {
      more |= choice.has_value();
      std::erase(sources, &source);
    }
  }
  return more;
}

std::vector<Order> Balancer::review(Instant now, const Loads& loads) {
  observe(now, loads);
  Plan plan(loads, groups_, now);
  steady(plan);
  drain(plan, now);
  if (policy_.balances && is_uneven(plan, now)) {
    unfinished_ = even_out(plan, now);
    // The next reports may not show these orders yet.
    for (Group& group : groups_) group.high_since = group.above_since = group.low_since = kNever;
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
