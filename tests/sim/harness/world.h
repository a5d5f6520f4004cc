// One group, its clients and its network. Any call that lets time pass may throw Violation.
#pragma once

#include "sim/harness/clients.h"
#include "sim/harness/replacing.h"

namespace tessera::sim {

struct Setup {
  uint64_t seed = 1;
  size_t replicas = 5;
  size_t clients = 3;
  Settings settings;
  int verbosity = 0;
  Duration snapshot_time{};     // The least that one takes to fetch, as if the state were large.
  uint8_t format = kLogFormat;  // In which the group is founded.
};

class World {
 public:
  using Places = std::vector<ReplicaId>;

  // Founds the group and starts it.
  World(const Setup& setup, std::unique_ptr<Workload> workload);

  void run_for(Duration duration);
  // Returns how long it took. Throws Violation, naming `what`, if that is over `limit`.
  Duration run_until(std::string_view what, Duration limit, const std::function<bool()>& done);

  // Links stay as they are within each side, and for machines on no side.
  void partition(const Places& one, const Places& other);
  // From replicas and clients alike.
  void isolate(ReplicaId id);
  void cut_from_clients(ReplicaId id);
  void cut_to_clients(ReplicaId id);
  // Starts a new, empty machine, which node(id) is from now on. An operator then runs `tessera
  // replace` until it has succeeded. The old machine is left as it is. With `starts_late`, the
  // operator empties the place first, and only then starts the new machine.
  void replace(ReplicaId id, bool starts_late = false);
  // Interrupts that operator's command. The next one starts soon after.
  void interrupt_replacement() { operators_.clear(); }
  // Another operator runs the same command at the same time.
  void repeat_replacement();
  // The steps of those, for scripts. A spare is an empty machine that has not been started.
  Node& add_spare(ReplicaId id);
  std::unique_ptr<Replacing> run_replace(const std::vector<Node*>& successors,
                                         bool may_be_absent = false);
  // Makes it node(id), and returns the one that was.
  Node& adopt(Node& spare);
  // The machines that have no place: those that were replaced, and spares.
  [[nodiscard]] const std::vector<std::unique_ptr<Node>>& unplaced() const { return replaced_; }
  // What `tessera upgrade finish` does. Returns once a leader has committed the switch.
  void switch_format();

  // Gives a node back its disk, its speed and its process.
  void revive(ReplicaId id);
  // Revives all and mends every link. The weather and the clocks stay.
  void heal();
  // Promise 4: a new call from each client is answered within 3 s.
  void expect_progress();
  // Stops the load and heals. Every call must then end, all replicas must come to one state, and
  // the whole history must pass the model.
  void settle();

  // The running leader with the highest term.
  [[nodiscard]] std::optional<ReplicaId> leader() const;
  [[nodiscard]] Places all() const;
  [[nodiscard]] Places all_but(const Places& left_out) const;
  [[nodiscard]] bool replacing() const { return moving_.has_value(); }
  // One line for each replica.
  [[nodiscard]] std::string summary() const;

  Node& node(ReplicaId id) { return *nodes_[id]; }
  Clients& clients() { return clients_; }
  Oracle& oracle() { return oracle_; }
  Fabric& fabric() { return fabric_; }
  Scheduler& scheduler() { return scheduler_; }
  Random& random() { return scheduler_.random(); }
  [[nodiscard]] Instant now() const { return scheduler_.now(); }
  [[nodiscard]] const Settings& settings() const { return settings_; }

 private:
  Surroundings surroundings();
  void patrol();
  void push_replacement();
  [[nodiscard]] bool converged();

  Settings settings_;
  Duration snapshot_time_;
  std::unique_ptr<Workload> workload_;
  Scheduler scheduler_;
  Fabric fabric_;
  Oracle oracle_;
  std::vector<Address> addresses_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<Node>> replaced_;
  std::optional<ReplicaId> moving_;
  bool starts_late_ = false;
  std::vector<Address> listed_;  // The operators' cluster file.
  // By receiver and source: how long it has run with a slot held for a source that is down.
  std::map<std::pair<ReplicaId, ReplicaId>, Duration> stalls_;
  Clients clients_;
  std::vector<std::unique_ptr<Replacing>> operators_;
};

}  // namespace tessera::sim
