#pragma once

#include <list>
#include <stop_token>
#include <thread>

#include "tessera/tools/bench/plan.h"
#include "tessera/tools/bench/testbed.h"
#include "tessera/tools/bench/usage.h"

namespace tessera::bench {

// What became of one fault in one group. Times count from the start of the run.
struct Strike {
  workload::Fault fault;
  std::optional<GroupId> group;   // Absent if the fault's time never came.
  std::optional<Duration> at;     // Absent if no victim was found before the load ended.
  ReplicaId victim = kNoReplica;  // kNoReplica for a whole group.
  Duration ended{};
};

// Throws the workload's faults at a local cluster.
class Injector {
 public:
  using Busiest = std::function<GroupId(Duration at)>;
  Injector(const Plan& plan, Testbed& testbed, UsageBook& book, Busiest busiest);

  // Blocks until the load is over and every fault has been undone.
  std::vector<Strike> run(Instant start, const std::stop_token& stop);

 private:
  struct Active {
    Strike strike;
    std::vector<admin::Target> victims;
    Duration until{};
    std::vector<std::jthread> stutters;
  };
  // What a group's replicas say of themselves, by number. Absent for those that don't answer.
  using Reports = std::vector<std::optional<replica::Report>>;

  [[nodiscard]] Duration elapsed() const;
  void enqueue(const workload::Fault& fault);
  bool try_to_strike(Strike strike, GroupId group);
  Reports survey(GroupId group);
  [[nodiscard]] std::vector<admin::Target> choose_victims(const workload::Fault& fault,
                                                          GroupId group, const Reports& reports);
  void begin(Active& active);
  void wipe(admin::Target victim);
  void end(Active active);
  [[nodiscard]] bool suffers(admin::Target target,
                             std::initializer_list<workload::Action> actions) const;
  [[nodiscard]] bool is_stopped(admin::Target target) const;
  [[nodiscard]] admin::Faults faults_on(admin::Target target) const;
  void send_faults(admin::Target target);
  // Gives every replica the workload's loss, if that is for all links.
  void make_links_lossy();
  void tell(std::string_view what, const Strike& strike) const;

  const Plan& plan_;
  Testbed& testbed_;
  UsageBook& book_;
  Busiest busiest_;
  admin::Client admin_;
  Instant start_;
  size_t followers_chosen_ = 0;
  std::list<Strike> pending_;  // Due, and waiting for a victim.
  std::list<Active> active_;
  std::vector<Strike> done_;
  std::vector<std::jthread> deleters_;  // One for each wipe.
};

}  // namespace tessera::bench
