#pragma once

#include <map>

#include "tessera/host/admin/messages.h"
#include "tessera/tickets/tenants/tenants.h"

namespace tessera::server {

// Adds up a group's events a few at a time, since the apply thread must not pause for all of them.
class SalesTally {
 public:
  // Returns the sums of the last whole round.
  admin::Sales step(const tenants::Tenants& tenants);
  // From that round too: for the first few of the hottest events, and a few whose holds are frozen.
  [[nodiscard]] admin::EventNotes notes_for(const api::GroupLoad& load) const;

 private:
  struct Round {
    admin::Sales sales;
    std::map<api::EventId, uint64_t> waiting;  // By tenant, as the load is. Only those with lists.
    std::vector<api::EventId> frozen;
  };

  std::vector<api::EventId> left_;
  Round so_far_;
  Round whole_;
};

}  // namespace tessera::server
