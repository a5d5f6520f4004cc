// Runs the production mover beside each replica, and the balancer, as `tessera serve` does.
#pragma once

#include "sim/cluster/caller.h"
#include "tessera/tickets/balance/balancer.h"
#include "tessera/tickets/moves/mover.h"

namespace tessera::sim {

class Movers {
 public:
  // Hears of each step as a mover of one group sends it to another, or to its own.
  using Watcher = std::function<void(const moves::Step&, GroupId from, GroupId to)>;

  // `chief` sends the balancer's orders, and late copies of steps.
  Movers(Cluster& cluster, Caller& chief, moves::MoveLimits limits, balance::Policy policy);
  ~Movers();

  // With this chance an old step comes again beside a new one. Others come only after their
  // timeout.
  void set_lateness(double chance) { lateness_ = chance; }
  // A leader that has been deposed keeps its mover for up to this long.
  void set_linger(Duration linger) { linger_ = linger; }
  // Later movers hear of a recovery up to this long after it.
  void set_news_delay(Duration most) { news_delay_ = most; }
  // The steps that it picks are lost. Their senders know at their timeout, or `after` if sooner.
  void hold_back(std::function<bool(const moves::Step&)> picks, Duration after = Duration::max()) {
    held_back_ = std::move(picks);
    loss_known_after_ = after;
  }
  // The cluster file of that group's later movers has only the first `groups`.
  void shorten_file(GroupId group, GroupId groups) { files_[group] = groups; }
  void watch(Watcher watcher) { watcher_ = std::move(watcher); }
  // What the balancer was last told.
  [[nodiscard]] const balance::Loads& loads() const { return loads_; }

 private:
  class Host;

  void send_late(const Operation& step, Duration delay);
  void patrol();
  void balance();

  Cluster& cluster_;
  Caller& chief_;
  moves::MoveLimits limits_;
  balance::Policy policy_;
  double lateness_ = 0;
  Duration linger_{};
  Duration news_delay_{};
  Watcher watcher_;
  std::function<bool(const moves::Step&)> held_back_;
  Duration loss_known_after_{};
  std::map<GroupId, GroupId> files_;
  std::vector<Operation> sent_;
  std::map<Ip, std::unique_ptr<Host>> hosts_;
  balance::Loads loads_;
  const Node* balancing_ = nullptr;
  std::optional<balance::Balancer> balancer_;
};

}  // namespace tessera::sim
