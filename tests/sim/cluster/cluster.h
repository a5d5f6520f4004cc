// Several groups of production replicas on one fake network, and who sells which event.
#pragma once

#include "sim/harness/node.h"
#include "sim/harness/tickets.h"
#include "tessera/tickets/moves/custody.h"

namespace tessera::sim {

class Cluster {
 public:
  struct Group {
    Group(Cluster& cluster, GroupId id, size_t replicas, uint8_t format);

    // The running leader with the highest term, or null.
    Node* leader();
    // The state of a running replica that has applied all that any has, or null.
    moves::Custody* newest_state();

    Oracle oracle;
    Tickets service;
    std::vector<Address> addresses;
    std::deque<Node> nodes;
    bool retired = false;  // As the newest cluster file has it. Its machines are off.

    // As of the last entry that any replica has applied.
    Index applied{};
    api::GroupState state = api::GroupState::kOpen;
    bool enrolled = false;
    bool written_off = false;  // By group 0's log.
    std::set<api::EventId> selling;
    uint64_t arrivals = 0;
  };

  // Founds the groups and starts them.
  Cluster(uint64_t seed, int verbosity, const Settings& settings, size_t groups, size_t replicas,
          uint8_t format = kLogFormat);

  // Each replica has a second IP for its mover, and all of a group's are in one block.
  static constexpr Ip kBlock = 10;
  static constexpr Ip kMoverOffset = 5;
  static constexpr Ip kFirstClientIp = 100;
  static GroupId group_at(Ip ip) { return static_cast<GroupId>(ip / kBlock); }

  void run_for(Duration duration);
  // Throws Violation, naming `what`, if that takes over `limit`.
  void run_until(std::string_view what, Duration limit, const std::function<bool()>& done);
  // Runs `action` now, and again after each `gap` until it returns false.
  void repeat(Duration gap, std::function<bool()> action);

  // What `tessera upgrade finish` does for one group. Returns once it has committed the switch.
  void switch_format(GroupId id);
  // Marks it retired in the newest cluster file, and stops its machines for good.
  void switch_off(GroupId id);

  Group& group(GroupId id) { return groups_[id]; }
  [[nodiscard]] GroupId size() const { return static_cast<GroupId>(groups_.size()); }
  // Those that are not retired.
  [[nodiscard]] std::vector<GroupId> running() const;
  [[nodiscard]] std::optional<GroupId> seller_of(api::EventId event) const;
  [[nodiscard]] const std::vector<api::Arrival>& arrivals() const { return arrivals_; }
  // As seen from outside, and not as the groups list them.
  [[nodiscard]] std::vector<api::Standstill> standstills() const;

  Scheduler& scheduler() { return scheduler_; }
  Fabric& fabric() { return fabric_; }
  Random& random() { return scheduler_.random(); }
  [[nodiscard]] Instant now() const { return scheduler_.now(); }
  [[nodiscard]] const Settings& settings() const { return settings_; }

 private:
  void watch(GroupId id, Index index, moves::Custody& custody);
  void watch_enrolment(GroupId id, const moves::Holdings& holdings);
  void watch_freezes(Group& group, const std::set<api::EventId>& selling,
                     moves::Holdings& holdings);
  std::string summary();

  Settings settings_;
  Scheduler scheduler_;
  Fabric fabric_;
  std::deque<Group> groups_;
  std::vector<api::Arrival> arrivals_;
  std::map<api::EventId, std::pair<const Group*, Stamp>>
      stopped_;  // Where and when each last sold.
  std::vector<api::Standstill> freezes_;
};

// Those that a state would sell if it were asked.
std::set<api::EventId> events_on_sale(moves::Custody& custody);

}  // namespace tessera::sim
