#include "sim/cluster/ledger.h"

#include "sim/harness/violation.h"

namespace tessera::sim {
namespace {

// Whether a majority of its machines runs, and some other group may not have barred them.
bool may_be_heard(Cluster& cluster, const Cluster::Group& old) {
  const auto up = static_cast<size_t>(std::ranges::count_if(old.nodes, &Node::up));
  return 2 * up > old.nodes.size() && std::ranges::any_of(cluster.running(), [&](GroupId id) {
           moves::Custody* const custody = cluster.group(id).newest_state();
           return id != old.id && (custody == nullptr || custody->holdings().losses.generation_of(
                                                             old.id) <= old.generation);
         });
}

}  // namespace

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
  if (!is_newest(group)) {
    for (const auto& [event, orders] : surviving_) forget_what_is_gone(event);
    return;
  }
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
  Orders left;
  for (GroupId id = 0; id < cluster_.size(); ++id) {
    Orders own =
        kept(event, [&](const Cluster::Group& group) { return &group == &cluster_.group(id); });
    // A settler that still hears from old machines rules as if their loss were yet to come.
    for (const auto& [old, copies] : copies_) {
      if (old->id != id || is_newest(*old) || !may_be_heard(cluster_, *old)) continue;
      const Orders had = copies.contains(event) ? copies.at(event).orders : Orders();
      std::erase_if(own, [&](api::OrderId order) { return !had.contains(order); });
    }
    left.merge(own);
  }
  std::erase_if(surviving_[event], [&](api::OrderId order) { return !left.contains(order); });
}

}  // namespace tessera::sim
