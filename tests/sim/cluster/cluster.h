// Several groups of production replicas on one fake network, and who sells which event.
#pragma once

#include "sim/harness/node.h"
#include "sim/harness/tickets.h"
#include "tessera/tickets/moves/custody.h"

namespace tessera::sim {

class Cluster {
 public:
  struct Group {
    // Its machines are empty, and off.
    Group(Cluster& cluster, GroupId number, size_t replicas, Ip first_ip);

    // The running leader with the highest term, or null.
    Node* leader();
    // The state of a running replica that has applied all that any has, or null.
    moves::Custody* newest_state();

    GroupId id;
    Generation generation{};
    Instant founded = Instant::min();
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

  // A group's state at some moment.
  struct Remains {
    const Group* of = nullptr;
    std::shared_ptr<state::MemoryBackend> state;
  };
  // Sees the state of any generation of a group, as it is founded and after each entry.
  using Watcher = std::function<void(const Group&, moves::Custody&)>;

  // Founds the groups and starts them.
  Cluster(uint64_t seed, int verbosity, const Settings& settings, size_t groups, size_t replicas,
          uint8_t format = kLogFormat);

  // Each replica has a second IP for its mover, and all of a group's are in one block.
  static constexpr Ip kBlock = 10;
  static constexpr Ip kMoverOffset = 5;
  static constexpr Ip kFirstClientIp = 100;
  // Each recovery is to new machines, whose IPs are a multiple of this higher.
  static constexpr Ip kRecoveryOffset = 1000;
  static GroupId group_at(Ip ip) { return static_cast<GroupId>(ip % kRecoveryOffset / kBlock); }

  void run_for(Duration duration);
  // Throws Violation, naming `what`, if that takes over `limit`.
  void run_until(std::string_view what, Duration limit, const std::function<bool()>& done);
  // Runs `action` now, and again after each `gap` until it returns false.
  void repeat(Duration gap, std::function<bool()> action);

  // What `tessera upgrade finish` does for one group. Returns once it has committed the switch.
  void switch_format(GroupId id);
  // Marks it retired in the newest cluster file, and stops its machines for good.
  void switch_off(GroupId id);

  // Runs until the group has a checkpoint with all that it has applied so far.
  Remains save(GroupId id);
  // What `tessera recover --accept-loss` does, if that state is all that it finds. It fences
  // nothing: the old machines go on as they are, and only their sales no longer count.
  // The operator's cluster file has the first `listed` groups, or else all.
  void recover(const Remains& remains, std::optional<GroupId> listed = {});
  // Whether the recovery of another group would learn what this one knows.
  bool is_heard(GroupId id) {
    return group(id).leader() != nullptr && group(id).newest_state() != nullptr;
  }
  void watch_states(Watcher watcher) { watcher_ = std::move(watcher); }

  // The newest generation, and the one that was the newest at that time.
  Group& group(GroupId id) { return *groups_[id]; }
  Group& group_as_of(GroupId id, Instant when);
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
  void found(Group& group, uint8_t format, const std::shared_ptr<state::MemoryBackend>& state);
  void watch(Group& group, Index index, moves::Custody& custody);
  void watch_enrolment(GroupId id, const moves::Holdings& holdings);
  void watch_freezes(Group& group, const std::set<api::EventId>& selling,
                     moves::Holdings& holdings);
  std::string summary();

  Settings settings_;
  Scheduler scheduler_;
  Fabric fabric_;
  std::deque<Group> generations_;  // Of all groups, oldest first.
  std::vector<Group*> groups_;
  Watcher watcher_;
  std::vector<api::Arrival> arrivals_;
  std::map<api::EventId, std::pair<const Group*, Stamp>>
      stopped_;  // Where and when each last sold.
  std::vector<api::Standstill> freezes_;
};

// Those that a state would sell if it were asked.
std::set<api::EventId> events_on_sale(moves::Custody& custody);

}  // namespace tessera::sim
