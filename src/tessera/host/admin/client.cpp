#include "tessera/host/admin/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "tessera/host/admin/exchange.h"
#include "tessera/host/config/address.h"
#include "tessera/host/config/error.h"
#include "tessera/host/config/key_watch.h"
#include "tessera/host/net/atlas.h"
#include "tessera/host/net/endpoint.h"
#include "tessera/host/os/random.h"

namespace tessera::admin {
namespace {

constexpr Duration kLeaderPollGap = 10ms;
constexpr Duration kNameMaxAge = 1s;

std::optional<ReplicaId> agreed_leader(const std::vector<std::optional<Status>>& statuses) {
  for (size_t id = 0; id < statuses.size(); ++id) {
    const std::optional<Status>& leader = statuses[id];
    if (!leader || leader->report.role != Role::kLeader) continue;
    const Term term = leader->report.term;
    const size_t supporters = std::ranges::count_if(statuses, [&](const auto& status) {
      return status && status->report.term == term && status->report.leader == id;
    });
    if (supporters > statuses.size() / 2) return id;
  }
  return std::nullopt;
}

std::vector<std::optional<Status>> statuses_in(const std::vector<Exchange>& exchanges) {
  std::vector<std::optional<Status>> statuses;
  for (const Exchange& exchange : exchanges) {
    const auto& answer = exchange.answer();
    statuses.push_back(answer && answer->value ? decode<Status>(*answer->value) : std::nullopt);
  }
  return statuses;
}

}  // namespace

struct Client::Parts {
  using Enough = absl::FunctionRef<bool(const std::vector<Exchange>&)>;

  Parts(config::Cluster file, const config::Keys& keys)
      : cluster(std::move(file)),
        atlas(cluster, {.max_age = kNameMaxAge}),
        key_watch(keys),
        endpoint({cluster.id, keys}, {.accepts = {KeyKind::kOperatorReply},
                                      .on_stranger = [this](const net::Stranger& met) {
                                        strangers[met.address] = met;
                                      }}) {
    atlas.await_names();
  }

  [[nodiscard]] const std::string& name_of(Target target) const {
    const std::string& listed = config::name_of(cluster, target.group, target.replica);
    const auto known = memberships.find(target.group);
    if (known == memberships.end() || target.replica >= known->second.size()) return listed;
    return known->second.members[target.replica].name_given(listed);
  }

  [[nodiscard]] const std::string& name_of(const Call& call) const {
    return call.name.empty() ? name_of(call.target) : call.name;
  }

  std::string explain_silence(const Call& call) {
    const std::string& name = name_of(call);
    const Address address = atlas.resolve(name);
    const auto stranger = strangers.find(control_of(address));
    if (stranger != strangers.end())
      return net::describe({address, stranger->second.version, stranger->second.retired});
    if (std::string problem = atlas.problem_with(name); !problem.empty()) return problem;
    const std::string there = config::to_string(address);
    return "no answer from " + (there == name ? name : fmt::format("{} at {}", name, there));
  }

  // Runs until all have answered, the answers are enough, or it is too late.
  std::vector<Exchange> run(const std::vector<Call>& wanted, Instant deadline, Enough enough) {
    // Not counted, or a copy of this process would get the answers to this one's calls.
    const uint64_t first = os::draw();
    std::vector<Exchange> calls;
    calls.reserve(wanted.size());
    for (const auto& [target, request, name] : wanted) {
      calls.emplace_back(first + calls.size(), target.replica, request);
    }
    const auto ask = [&](size_t i) {
      const Address address = calls[i].answer() ? Address{} : atlas.resolve(name_of(wanted[i]));
      const Address to = control_of(address);
      if (address == Address{}) return;
      endpoint.send(wanted[i].target.group, {&to, 1}, KeyKind::kOperator, calls[i].ask(), {});
    };
    const auto is_ours = [&](const auto& in) {
      return in && in->caller == endpoint.run() && in->call - first < calls.size();
    };
    const auto is_answered = [](const Exchange& call) { return call.answer().has_value(); };

    strangers.clear();
    Instant resend_at{};
    while (net::now() < deadline && !std::ranges::all_of(calls, is_answered) && !enough(calls)) {
      if (net::now() >= resend_at) {
        if (key_watch.refresh()) endpoint.set_keys(key_watch.keys());
        for (size_t i = 0; i < calls.size(); ++i) ask(i);
        resend_at = net::now() + kResendAfter;
      }
      endpoint.flush();
      net::wait_readable(endpoint.socket().fd(), std::min(resend_at, deadline));
      endpoint.receive(1, [&](GroupId /*group*/, const Datagram& datagram) {
        if (const auto part = unwrap<Part>(datagram.message); is_ours(part)) {
          // While an answer is arriving, asking for it again would only crowd its path.
          if (calls[part->call - first].on_part(*part)) resend_at = net::now() + kResendAfter;
        } else if (const auto challenge = unwrap<Challenge>(datagram.message); is_ours(challenge)) {
          calls[challenge->call - first].on_challenge(*challenge);
          ask(challenge->call - first);
        }
      });
    }
    endpoint.flush();
    return calls;
  }

  config::Cluster cluster;
  std::map<GroupId, Membership> memberships;
  net::Atlas atlas;
  std::map<Address, net::Stranger> strangers;  // Met in the last run.
  config::KeyWatch key_watch;
  net::Endpoint endpoint;
};

Client::Client(config::Cluster cluster, const config::Keys& keys) {
  if (!keys.operators) throw config::Error("this needs the operator's key");
  parts_ = std::make_unique<Parts>(std::move(cluster), keys);
}

Client::~Client() = default;

std::vector<Client::Call> Client::to_all(const std::vector<Target>& targets,
                                         const Request& request) {
  std::vector<Call> calls;
  calls.reserve(targets.size());
  for (const Target target : targets) calls.push_back({target, request});
  return calls;
}

std::vector<Answered<Bytes>> Client::exchange(const std::vector<Call>& calls, Duration timeout) {
  std::vector<Answered<Bytes>> answers;
  const auto never = [](const std::vector<Exchange>& /*calls*/) { return false; };
  for (const Exchange& call : parts_->run(calls, net::now() + timeout, never)) {
    if (const auto& answer = call.answer()) {
      answers.push_back(*answer);
    } else {
      answers.push_back(
          {.error = parts_->explain_silence(calls[answers.size()]), .timed_out = true});
    }
  }
  return answers;
}

std::optional<Whereabouts> Client::ask_around(GroupId group, Duration timeout) {
  std::optional<Whereabouts> newest;
  for (const auto& answer : call_all(all_targets(), GetWhereabouts{group}, timeout)) {
    const std::optional<Whereabouts> heard = answer.value.value_or(std::nullopt);
    if (heard && (!newest || heard->version() > newest->version())) newest = heard;
  }
  return newest;
}

std::optional<Target> Client::find_leader(GroupId group, Duration timeout) {
  const Instant deadline = net::now() + timeout;
  const auto agreed = [](const std::vector<Exchange>& calls) {
    return agreed_leader(statuses_in(calls)).has_value();
  };
  // Each round takes longer than the last, until one covers the round trip.
  for (Duration round = kResendAfter; net::now() < deadline; round += kResendAfter) {
    const Instant end = std::min(deadline, net::now() + round);
    const auto calls = parts_->run(to_all(targets(group), GetStatus{}), end, agreed);
    const std::vector<std::optional<Status>> statuses = statuses_in(calls);
    if (const auto leader = agreed_leader(statuses)) return Target{group, *leader};
    bool any_ready = false;
    for (const std::optional<Status>& status : statuses) {
      if (status && status->report.ready) follow(group, status->report.membership);
      any_ready |= status && status->report.ready;
    }
    // All its machines may have been replaced. Not in every round, since that delays the next.
    if (!any_ready && round % (4 * kResendAfter) == 2 * kResendAfter) {
      const auto heard = ask_around(group, std::min(round, deadline - net::now()));
      if (heard) follow(group, heard->members);
    }
    std::this_thread::sleep_for(kLeaderPollGap);
  }
  return std::nullopt;
}

void Client::follow(GroupId group, const Membership& membership) {
  parts_->memberships[group] = membership;
}

std::vector<Target> Client::targets(GroupId group) const {
  if (group >= cluster().groups.size()) {
    throw config::Error(fmt::format("there is no group {}", group));
  }
  std::vector<Target> found;
  for (size_t id = 0; id < cluster().groups[group].names.size(); ++id) {
    found.push_back({group, static_cast<ReplicaId>(id)});
  }
  return found;
}

std::vector<Target> Client::all_targets() const {
  std::vector<Target> found;
  for (size_t group = 0; group < cluster().groups.size(); ++group) {
    std::ranges::copy(targets(group), std::back_inserter(found));
  }
  return found;
}

const config::Cluster& Client::cluster() const { return parts_->cluster; }

Address Client::address_of(Target target) const {
  return parts_->atlas.resolve(parts_->name_of(target));
}

}  // namespace tessera::admin
