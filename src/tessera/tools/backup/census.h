#pragma once

#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/moves/settlement.h"

namespace tessera::backup {

// What a backup's copies say of the cluster's groups and events, and what follows for each copy.
class Census {
 public:
  // So many groups, retired ones too, were in the cluster file that the backup went by.
  explicit Census(GroupId listed) : count_(listed), listed_(listed) {}

  // For each copy. Returns whether the group has dealt with a move.
  bool add(moves::Custody& copy);
  [[nodiscard]] const std::vector<moves::Stake>& stakes() const { return stakes_; }

  // The rest is for when all have been added.

  // How many numbers the cluster had given out.
  [[nodiscard]] GroupId group_count() const { return count_; }
  // The groups that the cluster had, and the backup has not.
  [[nodiscard]] std::vector<GroupId> missing() const;
  // As moves::rule. Returns whether any copy has to be settled.
  bool rule(bool accept_loss);
  // After that: the superseded events of which `is_archived` says so are to be dropped.
  void drop_superseded(const std::function<bool(api::EventId)>& is_archived);
  // A missing group counts as retired afterwards.
  void settle(moves::Custody& copy) const;

 private:
  GroupId count_;
  GroupId listed_;
  std::vector<moves::Stake> stakes_;
  std::vector<GroupId> copied_;
  std::vector<GroupId> open_;    // By their own copies.
  std::vector<GroupId> closed_;  // By the catalogue.
  std::vector<GroupId> written_off_;
  std::vector<moves::Ruling> rulings_;
};

}  // namespace tessera::backup
