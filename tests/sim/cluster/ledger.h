// Watches every group's copies of the events, and checks that a settlement throws away no order
// that the losses have left.
#pragma once

#include "sim/cluster/cluster.h"

namespace tessera::sim {

class Ledger {
 public:
  // An event's orders. 0 stands for the event itself.
  using Orders = std::set<api::OrderId>;

  explicit Ledger(Cluster& cluster);

  // The operator has asked for it, so its orders may go.
  void expect_archiving(api::EventId event) { to_archive_.insert(event); }
  // What has been sold, and has been in some whole copy ever since. Empty if no copy is left.
  [[nodiscard]] Orders surviving(api::EventId event) const;

 private:
  struct Copy {
    uint64_t epoch = 0;
    Orders orders;
  };
  using Copies = std::map<api::EventId, Copy>;

  void watch(const Cluster::Group& group, moves::Custody& custody);
  void on_drop(const Cluster::Group& group, moves::Holdings& holdings, api::EventId event,
               const Copy& copy);
  // In the generations for which `counts` is true.
  [[nodiscard]] Orders kept(api::EventId event,
                            const std::function<bool(const Cluster::Group&)>& counts) const;
  void forget_what_is_gone(api::EventId event);
  [[nodiscard]] bool is_newest(const Cluster::Group& group) const {
    return &cluster_.group(group.id) == &group;
  }

  Cluster& cluster_;
  std::map<const Cluster::Group*, Copies> copies_;
  std::map<api::EventId, Orders> surviving_;
  std::map<api::EventId, uint64_t> started_;  // The highest epoch, in any generation.
  std::set<api::EventId> to_archive_;
};

}  // namespace tessera::sim
