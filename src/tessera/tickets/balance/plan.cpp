#include "tessera/tickets/balance/plan.h"

#include <set>

#include "tessera/tickets/balance/capacity.h"

namespace tessera::balance {
namespace {

void shift(const api::EventLoad& event, Site& from, Site* to) {
  from.work -= from.work_for(event);
  ++from.leaving;
  from.leaving_bytes += event.size_bytes;
  if (to == nullptr) return;
  to->work += from.work_for(event);
  to->largest = std::max(to->largest, work_of(event.rate));
  ++to->events;
}

}  // namespace

Plan::Plan(const Loads& loads) {
  std::set<api::EventId> at_rest;
  std::vector<api::Capacity> known;
  for (size_t id = 0; id < loads.size(); ++id) {
    const std::optional<api::GroupLoad>& report = loads[id];
    if (!report) continue;
    Site& site = sites.emplace_back(Site{static_cast<GroupId>(id), &*report});
    known.push_back(site.known = report->capacity.value_or(api::Capacity{}));
    site.work = work_of(report->rate);
    site.events = report->events;
    for (const api::EventLoad& event : report->hottest) {
      if (event.bound_for) continue;
      at_rest.insert(event.event);
      site.largest = std::max(site.largest, work_of(event.rate));
      if (!event.pinned && !report->spare) site.movable.push_back(&event);
    }
  }
  const std::vector<double> capacities = presume_capacities(known);
  for (size_t at = 0; at < sites.size(); ++at) {
    Site& site = sites[at];
    site.capacity = capacities[at];
    for (const api::EventLoad& event : site.report->hottest) {
      if (!event.bound_for) continue;
      // The two reports are not of one moment, so both may have the event.
      const auto target = std::ranges::find(sites, *event.bound_for, &Site::id);
      shift(event, site,
            target != sites.end() && !at_rest.contains(event.event) ? &*target : nullptr);
    }
  }
}

double Plan::find_mean() const {
  double work = 0;
  double capacity = 0;
  std::vector<const Site*> pool;
  for (const Site& site : sites) {
    if (!site.in_pool) continue;
    work += site.work;
    capacity += site.capacity;
    pool.push_back(&site);
  }
  if (pool.empty()) return 0;
  const double plain = work / capacity;
  std::ranges::sort(pool, std::greater(), &Site::least_load);
  while (pool.size() > 1 && pool.front()->least_load() > work / capacity) {
    work -= pool.front()->least_load() * pool.front()->capacity;
    capacity -= pool.front()->capacity;
    pool.erase(pool.begin());
  }
  return std::max(work / capacity, plain / 2);
}

double Plan::find_waste() const {
  double capacity = 0;
  double unused = 0;
  double shed = 0;
  for (const Site& site : sites) {
    if (!site.in_pool) continue;
    capacity += site.capacity;
    if (site.is_full()) {
      shed += site.work * site.shed_share();
    } else {
      // A group that has never shed may have room beyond what is presumed of it.
      const bool untried = site.known.limit == 0 && !site.sheds();
      unused += std::max(site.capacity * (untried ? kHeadroom : 1) - site.work, 0.0);
    }
  }
  return capacity > 0 ? std::min(unused, shed) / capacity : 0;
}

void Plan::move(const api::EventLoad& event, Site& from, Site& to) {
  orders.push_back({event.event, from.id, to.id});
  std::erase(from.movable, &event);
  shift(event, from, &to);
}

}  // namespace tessera::balance
