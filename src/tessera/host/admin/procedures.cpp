#include "tessera/host/admin/procedures.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "tessera/host/admin/names.h"
#include "tessera/host/net/poll.h"

namespace tessera::admin {
namespace {

constexpr Duration kPause = 100ms;

// Calls `step` with the current leader until it returns true. `step` notes what stands in its way.
template <class Step>
Target with_leader(Client& client, GroupId group, Duration timeout, Step step) {
  const Instant deadline = net::now() + timeout;
  std::string obstacle;
  for (; net::now() < deadline; std::this_thread::sleep_for(kPause)) {
    const std::optional<Target> leader = client.find_leader(group, deadline - net::now());
    if (leader && step(*leader, obstacle)) return *leader;
  }
  if (obstacle.empty()) {
    obstacle = "it has no leader";
    for (const auto& status : client.call_all(client.targets(group), GetStatus{})) {
      if (!status.value) obstacle += "; " + status.error;
    }
  }
  throw std::runtime_error(fmt::format("gave up on group {}: {}", group, obstacle));
}

template <class R>
std::string ask(Client& client, Target leader, const R& request) {
  const Answered<Done> answer = client.call(leader, request);
  return answer.value ? "the change has begun, but has not finished"
                      : fmt::format("replica {}: {}", leader.replica, answer.error);
}

const char* explain(VouchAnswer refusal) {
  switch (refusal) {
    case VouchAnswer::kNoVote:
      return "it has no vote: its files were lost, copied or replaced. It rejoins once the others "
             "have a leader. If they cannot have one, use `tessera recover`";
    case VouchAnswer::kShort:
      return "a peer has shown that its disk is an old one, so its machine did more than reboot. "
             "Start the replicas that it waits for. If they are gone for good, `tessera recover "
             "--accept-loss` gives up what only they had";
    case VouchAnswer::kDiverged:
      return "it has diverged. Start it on an empty directory, or choose a history with `tessera "
             "recover`";
    default:
      return "it waits for no witness. `tessera status` says what it lacks";
  }
}

}  // namespace

Target hand_over(Client& client, GroupId group, ReplicaId to, Duration timeout) {
  std::optional<Target> first;
  return with_leader(client, group, timeout, [&](Target leader, std::string& obstacle) {
    if (!first) first = leader;
    if (to == kNoReplica ? leader != first : leader.replica == to) return true;
    obstacle = ask(client, leader, HandOver{to});
    return false;
  });
}

bool vouch(Client& client, Target target) {
  // By then a replica says whom it waits for.
  constexpr int kElectionTimeouts = 8;
  constexpr uint8_t kFirstFormatWithVouch = 6;
  const auto refusal = [target](std::string_view why) {
    return std::runtime_error(
        fmt::format("replica {} of group {}: {}", target.replica, target.group, why));
  };
  const Answered<Status> status = client.call(target, GetStatus{}, 5 * Client::kDefaultTimeout);
  if (!status.value) throw refusal(status.error + ". It must run while you vouch for it");
  if (status.value->report.newest_format < kFirstFormatWithVouch)
    throw refusal("it runs an earlier release. Upgrade it, or use that release's `vouch`");
  const Instant deadline =
      net::now() + kElectionTimeouts * client.cluster().settings.election_timeout;
  for (;; std::this_thread::sleep_for(kPause)) {
    const bool last_time = net::now() >= deadline;
    const auto answer = client.call(target, Vouch{status.value->run}, 5 * Client::kDefaultTimeout);
    if (!answer.value) throw refusal(answer.error);
    if (*answer.value == VouchAnswer::kTaken) return true;
    if (*answer.value == VouchAnswer::kNeedless) return false;
    if (last_time || *answer.value != VouchAnswer::kNotWaiting)
      throw refusal(explain(*answer.value));
  }
}

uint8_t format_of(Client& client, GroupId group, Duration timeout) {
  uint8_t format = 0;
  with_leader(client, group, timeout, [&](Target leader, std::string& /*obstacle*/) {
    const std::optional<Status> status = client.call(leader, GetStatus{}).value;
    if (status && status->report.ready) format = status->report.format;
    return format != 0;
  });
  return format;
}

std::vector<std::string> obstacles_to_switch(GroupId group,
                                             std::span<const Answered<Status>> statuses) {
  Membership newest = founding_membership(statuses.size());
  for (const auto& status : statuses) {
    if (status.value && status.value->report.membership.since > newest.since) {
      newest = status.value->report.membership;
    }
  }
  std::vector<std::string> obstacles;
  for (size_t id = 0; id < statuses.size(); ++id) {
    const std::optional<Status>& status = statuses[id].value;
    if (status && status->report.newest_format < kLogFormat) {
      obstacles.push_back(
          fmt::format("replica {} of group {} still runs {}", id, group, name_of(status->build)));
    } else if (!status && newest.members.at(id).incarnation != Incarnation::kNone) {
      obstacles.push_back(fmt::format("replica {} of group {} does not answer", id, group));
    }
  }
  return obstacles;
}

bool have_all_switched(std::span<const Answered<Status>> statuses) {
  return obstacles_to_switch(0, statuses).empty() &&
         std::ranges::all_of(statuses, [](const Answered<Status>& status) {
           return !status.value || status.value->report.format == kLogFormat;
         });
}

void switch_format(Client& client, GroupId group, Duration timeout) {
  with_leader(client, group, timeout, [&](Target leader, std::string& obstacle) {
    const auto statuses = client.call_all(client.targets(group), GetStatus{});
    if (have_all_switched(statuses)) return true;
    obstacle = fmt::to_string(fmt::join(obstacles_to_switch(group, statuses), "; "));
    if (obstacle.empty()) obstacle = ask(client, leader, Pledge{kLogFormat});
    return false;
  });
}

}  // namespace tessera::admin
