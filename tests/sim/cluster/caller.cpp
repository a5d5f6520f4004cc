#include "sim/cluster/caller.h"

#include "sim/harness/violation.h"

namespace tessera::sim {

Operation operation_on(api::EventId scope, const api::Command& command) {
  Operation operation = Tickets::operation(command);
  operation.scope = scope;
  return operation;
}

Caller::Route::Route(Caller& caller, const Cluster::Group& generation)
    : to(generation),
      file(to.addresses),
      channel(caller.identity_, caller.cluster_.settings(), to.addresses.size(), file,
              caller.socket_) {}

Caller::Caller(Cluster& cluster, Ip ip, KeyKind key, GroupId groups, std::function<Instant()> poll)
    : cluster_(cluster),
      identity_{cluster.random().uid(), cluster.random().uid(), key},
      process_(
          cluster.scheduler(), [this] { follow_recoveries(); },
          [this, poll = std::move(poll)] {
            const Instant due = poll ? poll() : kNever;
            return std::min(due, router_.poll(cluster_.now()));
          }),
      socket_(
          cluster.fabric(), {ip, 9000}, identity_.run,
          [this](const PacketPtr& packet) { process_.post([this, packet] { receive(*packet); }); }),
      router_(*this, [this](uint32_t ticket, const channel::Completion& completion, GroupId) {
        end(ticket, completion);
      }) {
  for (GroupId group = 0; group < groups; ++group) known_.insert(group);
  reread_file();
}

void Caller::reread_file() {
  for (GroupId group = 0; group < cluster_.size(); ++group) {
    if (cluster_.group(group).retired) retired_.insert(group);
  }
}

channel::Channel* Caller::find(GroupId group) {
  if (!known_.contains(group) || is_retired(group)) return nullptr;
  Route*& route = routes_[group];
  if (route == nullptr) route = &all_routes_.emplace_back(*this, as_heard(group));
  return &route->channel;
}

void Caller::follow_recoveries() {
  for (auto& [group, route] : routes_) {
    const Cluster::Group& newest = as_heard(group);
    if (&route->to == &newest) continue;
    channel::Channel& old = std::exchange(route, &all_routes_.emplace_back(*this, newest))->channel;
    old.expire([](uint64_t /*scope*/) { return true; });
    old.poll(cluster_.now());
  }
}

void Caller::receive(const Packet& packet) {
  const auto route = routes_.find(Cluster::group_at(packet.from.ip));
  if (route == routes_.end() ||
      std::ranges::count(route->second->to.addresses, packet.from.ip, &Address::ip) == 0)
    return;
  router_.on_datagram(route->first, packet.datagram(), cluster_.now());
}

void Caller::call(const Operation& operation, Duration timeout, Done done) {
  const bool needs_id = operation.writes() && operation.id == RequestId{};
  channel::Call call{.kind = operation.kind,
                     .scope = operation.scope,
                     .id = needs_id ? next_id(operation.scope) : operation.id,
                     .command = operation.command,
                     .payload = operation.payload,
                     .urgent = api::is_urgent(decode<api::Command>(operation.command).value()),
                     .deadline = cluster_.now() + timeout};
  process_.post([this, call = std::move(call), done = std::move(done)]() mutable {
    if (!router_.can_reach(call.scope)) return done({.ending = channel::Ending::kClosed});
    const size_t ticket = std::find(open_.begin(), open_.end(), nullptr) - open_.begin();
    open_.resize(std::max(open_.size(), ticket + 1));
    open_[ticket] = std::move(done);
    router_.submit(ticket, std::move(call), cluster_.now());
  });
}

void Caller::end(uint32_t ticket, const channel::Completion& completion) {
  const Done done = std::exchange(open_[ticket], nullptr);
  require(done != nullptr, "port: a call ended twice");
  process_.post([] {});  // So that the other work sees it.
  done(completion);
}

void Caller::insist(api::EventId scope, const api::Command& command,
                    std::function<void(const std::optional<api::Result>&, Stamp)> done) {
  Operation operation = operation_on(scope, command);
  if (operation.writes()) operation.id = next_id(scope);
  insist(
      operation, done ? std::move(done) : [](const std::optional<api::Result>&, Stamp) {});
}

void Caller::insist(const Operation& operation,
                    const std::function<void(const std::optional<api::Result>&, Stamp)>& done) {
  call(operation, 1s, [this, operation, done](const channel::Completion& completion) {
    if (completion.ending == channel::Ending::kShed ||
        completion.ending == channel::Ending::kTimedOut) {
      return process_.after(10ms, [this, operation, done] { insist(operation, done); });
    }
    done(decode<api::Result>(completion.result), completion.stamp);
  });
}

}  // namespace tessera::sim
