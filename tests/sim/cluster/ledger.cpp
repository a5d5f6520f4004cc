#include "sim/cluster/ledger.h"

#include "sim/harness/violation.h"

namespace tessera::sim {

Ledger::Ledger(Cluster& cluster) : cluster_(cluster) {
  cluster.watch_states(std::bind_front(&Ledger::watch, this));
}

Ledger::Orders Ledger::surviving(api::EventId event) const {
  return surviving_.contains(event) ? surviving_.at(event) : Orders();
}

void Ledger::watch(const Cluster::Group& group, moves::Custody& custody) {
  moves::Holdings& holdings = custody.holdings();
  const bool is_founded = !copies_.contains(&group);
  Copies& copies = copies_[&group];
  Copies before = std::exchange(copies, {});
  for (const api::EventId id : holdings.tenants.events()) {
    const moves::Residence known = holdings.tenants.residence_of(id);
    if (known.stay == moves::Stay::kArriving) continue;
    Copy& copy = copies[id];
    if (auto earlier = before.extract(id)) copy = std::move(earlier.mapped());
    copy.epoch = known.epoch;
    started_[id] = std::max(started_[id], known.entered);
    const inventory::Event& event = *holdings.tenants.seats_of(id);
    copy.orders.insert(0);
    while (copy.orders.size() <= event.state().orders().count())
      copy.orders.insert(event.id_of(copy.orders.size()));
    if (!is_newest(group) || !group.selling.contains(api::tenant_of(id))) continue;
    Orders& sold = surviving_[id];
    require(std::ranges::includes(copy.orders, sold),
            "sold twice: group {} sells event {} without orders that another copy has", group.id,
            id);
    if (sold.size() < copy.orders.size()) sold = copy.orders;
  }
  if (!is_newest(group)) return;
  for (const auto& [event, copy] : before) on_drop(group, holdings, event, copy);
  for (const api::EventId event : to_archive_) {
    if (holdings.tenants.is_archived(event)) surviving_.erase(event);
  }
  if (!is_founded) return;
  for (const auto& [event, orders] : surviving_) forget_what_is_gone(event);
}

void Ledger::on_drop(const Cluster::Group& group, moves::Holdings& holdings, api::EventId event,
                     const Copy& copy) {
  if (holdings.tenants.is_archived(event) && to_archive_.contains(event)) return;
  if (holdings.group.is_unsettled()) {
    // Its settler may have read another group's stakes just before that had a loss.
    const Orders left = kept(event, [&](const Cluster::Group& other) {
      return other.generation >= holdings.losses.generation_of(other.id);
    });
    require(std::ranges::includes(left, surviving(event)),
            "last copy: group {} drops event {} as it settles", group.id, event);
  } else {
    require(started_[event] > copy.epoch,
            "last copy: group {} drops event {}, which has started nowhere else", group.id, event);
  }
  forget_what_is_gone(event);
}

Ledger::Orders Ledger::kept(api::EventId event,
                            const std::function<bool(const Cluster::Group&)>& counts) const {
  Orders all;
  for (const auto& [group, copies] : copies_) {
    if (const auto found = copies.find(event); found != copies.end() && counts(*group))
      all.insert(found->second.orders.begin(), found->second.orders.end());
  }
  return all;
}

void Ledger::forget_what_is_gone(api::EventId event) {
  const Orders left = kept(event, std::bind_front(&Ledger::is_newest, this));
  std::erase_if(surviving_[event], [&](api::OrderId order) { return !left.contains(order); });
}

}  // namespace tessera::sim
