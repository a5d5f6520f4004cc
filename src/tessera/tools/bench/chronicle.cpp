#include "tessera/tools/bench/chronicle.h"

#include <fmt/core.h>

#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/replicas.h"
#include "tessera/tools/bench/unlisted_gaps.h"

namespace tessera::bench {

std::vector<GroupId> Chronicle::live_groups() {
  client::Options options = plan_.client_options(KeyKind::kOperator);
  if (!plan_.cluster_file.empty()) options.cluster = config::load_cluster(plan_.cluster_file);
  const size_t count = options.cluster.groups.size();
  std::vector<GroupId> live;
  for (size_t group = 0; group < count; ++group) {
    if (!options.cluster.groups[group].retired) live.push_back(group);
  }
  if (std::exchange(clients_groups_, count) != count) client_.emplace(std::move(options));
  return live;
}

bool Chronicle::read(GroupId group, Duration timeout) {
  api::ReadGroup& next = next_.try_emplace(group, api::ReadGroup{0, 0}).first->second;
  const auto ask = [&](const api::ReadGroup& command) {
    return client_.value().call(
        {.event = api::group_scope(group), .command = command, .timeout = timeout});
  };
  for (;;) {
    client::Reply reply = ask(next);
    // Before format 4, a group may refuse to be asked for standstills.
    if (reply.get<api::Status>() != nullptr) {
      met_format_3_ = true;
      reply = ask({next.arrivals_after});
    }
    const auto* info = reply.get<api::GroupInfo>();
    if (info == nullptr) return false;
    if (info->page.empty() && info->standstills.empty()) return true;
    for (const api::Arrival& arrival : info->page) {
      next.arrivals_after = arrival.number;
      if (arrival.event >= first_) found_.arrivals.push_back(arrival);
    }
    for (const api::Standstill& standstill : info->standstills) {
      next.standstills_after = standstill.number;
      found_.standstills.push_back(standstill);
    }
  }
}

void Chronicle::watch(const std::stop_token& stop) {
  // Less than it takes to move a group's last event away, retire the group and stop it.
  constexpr Duration kGap = 200ms;
  while (sleep_until(net::now() + kGap, stop)) {
    for (const GroupId group : live_groups()) read(group, kGap);
  }
}

check::Background Chronicle::finish(std::span<const api::EventId> events) {
  clients_groups_ = 0;  // Their addresses may have changed too.
  for (const GroupId group : live_groups()) {
    if (!read(group, plan_.patience))
      throw std::runtime_error(fmt::format("group {} did not list its moves", group));
    const client::Reply reply =
        client_.value().call({.event = api::group_scope(group),
                              .command = api::ReadGroup{.with_settlement = true},
                              .timeout = plan_.patience});
    // A group whose format has no settlements refuses the question.
    if (const auto* info = reply.get<api::GroupInfo>())
      found_.loss_accepted |= info->settlement.generation != Generation{};
  }
  if (met_format_3_ || found_.loss_accepted)
    add_unlisted_gaps(client_.value(), events, plan_.patience, found_.standstills);
  std::ranges::stable_sort(found_.arrivals, {}, &api::Arrival::ended);
  return std::move(found_);
}

}  // namespace tessera::bench
