// A consumer of the feed of orders, which checks each record that it gets.
#pragma once

#include "sim/cluster/caller.h"
#include "tessera/tickets/inventory/event.h"

namespace tessera::sim {

class Warehouse {
 public:
  // It follows each group from now on, and sometimes dies before it acknowledges a page.
  Warehouse(Cluster& cluster, Caller& chief);

  // Runs the cluster until it has all records of these events, and then stops reading.
  void finish(const std::vector<api::EventId>& events, Duration limit);
  // The event is a backup's. Its feed must go on from what the warehouse has, without a gap.
  void check_restored(const inventory::Event& event) const;

 private:
  // Whether it has all the event's records. Its rows must then equal the event's orders.
  [[nodiscard]] bool has_all_of(const inventory::Event& event) const;
  void read(GroupId group);
  void keep(const api::FeedRecord& record, api::RecordId acknowledged);
  [[nodiscard]] std::span<const api::FeedRecord> records_of(api::EventId event) const;

  Cluster& cluster_;
  Caller& chief_;
  Random random_{cluster_.random().next()};
  api::Consumer name_{"warehouse", 1};
  std::map<api::EventId, std::vector<api::FeedRecord>> records_;
  std::map<api::EventId, api::RecordId> acknowledged_;
  bool finished_ = false;
};

}  // namespace tessera::sim
