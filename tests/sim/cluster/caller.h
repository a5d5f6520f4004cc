// One run of a client process: the production router, over a channel to each group.
#pragma once

#include "sim/cluster/cluster.h"
#include "tessera/tickets/routing/router.h"

namespace tessera::sim {

// Destroying it is a kill: its open calls never end.
class Caller final : private routing::Channels {
 public:
  using Done = std::function<void(const channel::Completion&)>;

  // Its cluster file has the first `groups`. `poll` is other work of its thread.
  Caller(Cluster& cluster, Ip ip, KeyKind key, GroupId groups, std::function<Instant()> poll = {});

  RequestId next_id(api::EventId scope) { return {identity_.client, ++counters_[scope]}; }
  // It gives a write without an ID a new one.
  void call(const Operation& operation, Duration timeout, Done done);
  // Calls until it is answered. With an empty result if the scope is out of reach.
  void insist(api::EventId scope, const api::Command& command,
              std::function<void(const std::optional<api::Result>&, Stamp)> done = {});

  // Until then it has not heard that a group is retired.
  void reread_file();
  void learn(const api::GroupNames& names, bool /*current*/) override {
    known_.insert(names.group);
  }
  // It hears of each recovery this much later, and until then calls the old machines.
  void set_news_delay(Duration delay) { news_delay_ = delay; }
  // It runs on a machine of that generation, and so calls no other of that group.
  void keep_to(const Cluster::Group& own) { own_ = &own; }
  // As in channel::Identity. Call it before the first call.
  void set_windows(uint8_t windows) { identity_.windows = windows; }
  bool can_reach(api::EventId scope) { return router_.can_reach(scope); }
  Process& process() { return process_; }

 private:
  struct Route {
    Route(Caller& caller, const Cluster::Group& generation);
    const Cluster::Group& to;
    ClusterFile file;
    channel::Channel channel;
  };

  channel::Channel* find(GroupId group) override;
  size_t bound() override { return known_.empty() ? 0 : *known_.rbegin() + 1; }
  bool is_retired(GroupId group) override { return retired_.contains(group); }

  const Cluster::Group& as_heard(GroupId group) {
    if (own_ != nullptr && own_->id == group) return *own_;
    return cluster_.group_as_of(group, cluster_.now() - news_delay_);
  }
  // Sends the calls that are open with an earlier generation to the new one.
  void follow_recoveries();
  void receive(const Packet& packet);
  void insist(const Operation& operation,
              const std::function<void(const std::optional<api::Result>&, Stamp)>& done);
  void end(uint32_t ticket, const channel::Completion& completion);

  Cluster& cluster_;
  channel::Identity identity_;
  std::set<GroupId> known_;
  std::set<GroupId> retired_;
  std::map<api::EventId, uint64_t> counters_;
  std::vector<Done> open_;  // By ticket.
  Process process_;
  Socket socket_;
  Duration news_delay_{};
  const Cluster::Group* own_ = nullptr;
  std::deque<Route> all_routes_;  // The router may still poll one that has been replaced.
  std::map<GroupId, Route*> routes_;
  routing::Router router_;
};

Operation operation_on(api::EventId scope, const api::Command& command);

}  // namespace tessera::sim
