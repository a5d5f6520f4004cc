#include "tessera/host/server/other_replicas.h"

#include <fmt/ranges.h>

#include <thread>

#include "tessera/host/admin/client.h"
#include "tessera/host/net/socket.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/server/recover.h"

namespace tessera::server {
namespace {

// In election timeouts. By then the others have a leader, or say whom they wait for.
constexpr int kElectionPatience = 4;
// A peer that is down delays the start of an empty replica by this much.
constexpr Duration kStartPatience = 300ms;

// A refusal by ICMP would prove nothing, since firewalls send those too.
bool is_free_here(Address address) {
  if (address == Address{} || !net::is_local(address.ip)) return false;
  try {
    const net::Socket probe(address, 0);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

using LogReach = std::pair<Term, Index>;

// Release 0.3.0 reports no last term, so only its current term bounds that.
LogReach least_reach(const replica::Report& report) { return {report.last_term, report.last}; }
LogReach most_reach(const replica::Report& report) {
  return {report.readiness ? report.last_term : report.term, report.last};
}

// One that has just started passes for a voter, until it says that it waits for witnesses.
bool may_come_to_vote(ReplicaId id, const admin::Status& status, const Membership& committed) {
  const replica::Report& report = status.report;
  const Membership& members =
      committed.since > report.membership.since ? committed : report.membership;
  return !status.founding && report.diverged.empty() && report.awaited == 0 &&
         members.votes(id, status.incarnation);
}

Membership newest_committed(const Statuses& statuses) {
  Membership newest;
  for (const auto& [id, status] : statuses) {
    const Membership& members = status.report.membership;
    const bool committed = status.report.diverged.empty() && status.report.commit >= members.since;
    if (committed && members.since > newest.since) newest = members;
  }
  return newest;
}

void check_that_none_has_history(const Options& options, ReplicaId id,
                                 const admin::Status& status) {
  if (status.report.term <= founding_term(options) && status.set_aside == admin::SetAside::kNone) {
    return;
  }
  throw std::runtime_error(fmt::format(
      "this directory is unused, but the group is not: replica {} has files of earlier use. Vouch "
      "for the others, and this replica will rejoin them",
      id));
}

std::vector<admin::Target> others_of(const admin::Client& admin, const Options& options) {
  std::vector<admin::Target> others = admin.targets(options.group);
  others.erase(others.begin() + options.replica);
  return others;
}

struct Answers {
  Statuses statuses;
  std::vector<int> silent;
  std::string silences;  // A line for each.
};

Answers ask_the_others(admin::Client& admin, const Options& options, ReplicaSet stopped) {
  const std::vector<admin::Target> others = others_of(admin, options);
  const auto replies = admin.call_all(others, admin::GetStatus{});
  Answers answers;
  for (size_t i = 0; i < others.size(); ++i) {
    const ReplicaId id = others[i].replica;
    if (const std::optional<admin::Status>& status = replies[i].value) {
      answers.statuses.emplace(id, *status);
    } else if (!contains(stopped, id) && !is_free_here(admin.address_of(others[i]))) {
      answers.silent.push_back(id);
      answers.silences += fmt::format("\n  replica {}: {}", id, replies[i].error);
    }
  }
  return answers;
}

// Returns what speaks against vouching but may yet pass, or nothing. Throws what will not pass.
std::string find_objection(const Options& options, const Answers& answers, bool unused) {
  const Membership committed = newest_committed(answers.statuses);
  Statuses voters;
  std::vector<int> voter_ids;
  bool this_place_leads = false;
  for (const auto& [id, status] : answers.statuses) {
    if (status.report.leader == options.replica) {
      this_place_leads = true;  // It may have only just stopped.
    } else if (status.report.leader != kNoReplica) {
      throw OthersLead(
          "the group has a leader, so this replica needs no vouching: start it and it will catch "
          "up, on an empty directory if it has diverged");
    }
    if (unused) check_that_none_has_history(options, id, status);
    if (!may_come_to_vote(id, status, committed)) continue;
    voters.emplace(id, status);
    voter_ids.push_back(id);
  }
  if (this_place_leads) {
    return "the group has a leader, and it is this very replica, running elsewhere. So these files "
           "are not its newest";
  }
  const size_t quorum = majority_of(options.group_size());
  if (can_elect(voters)) {
    return fmt::format("replicas {} can elect a leader, so this one needs no vouching",
                       fmt::join(voter_ids, ", "));
  }
  if (!answers.silent.empty() && voters.size() + answers.silent.size() >= quorum) {
    throw std::runtime_error(fmt::format(
        "the group may have a leader that cannot be heard from here:{}\nMake those reachable. Or "
        "see on their own hosts that they are not running, and add --stopped {}",
        answers.silences, fmt::join(answers.silent, ",")));
  }
  return {};
}

}  // namespace

Membership newest_members(const Statuses& statuses) {
  const Membership committed = newest_committed(statuses);
  const replica::Report* best = nullptr;
  for (const auto& [id, status] : statuses) {
    if (!status.report.diverged.empty()) continue;
    if (best == nullptr || least_reach(status.report) > least_reach(*best)) best = &status.report;
  }
  return best != nullptr && best->membership.since > committed.since ? best->membership : committed;
}

bool can_elect(const Statuses& voters) {
  for (const auto& [place, candidate] : voters) {
    const Membership& members = candidate.report.membership;
    ReplicaSet votes = 0;
    for (const auto& [id, voter] : voters) {
      const bool grants = least_reach(voter.report) <= most_reach(candidate.report);
      if (grants && members.votes(id, voter.incarnation)) votes |= only(id);
    }
    if (members.is_quorum(votes)) return true;
  }
  return false;
}

Membership check_the_others(const Options& options, ReplicaSet stopped, bool unused) {
  admin::Client admin(options.cluster, options.keys);
  const Instant end = os::now() + kElectionPatience * options.cluster.settings.election_timeout;
  for (;; std::this_thread::sleep_for(options.cluster.settings.heartbeat)) {
    const bool last_time = os::now() >= end;
    const Answers answers = ask_the_others(admin, options, stopped);
    const std::string objection = find_objection(options, answers, unused);
    if (objection.empty()) return newest_members(answers.statuses);
    if (last_time) throw std::runtime_error(objection);
  }
}

bool check_size_with_the_others(const Options& options) {
  admin::Client admin(options.cluster, options.keys);
  bool answered = false;
  for (const auto& reply :
       admin.call_all(others_of(admin, options), admin::GetStatus{}, kStartPatience)) {
    if (!reply.value || !reply.value->report.ready) continue;
    storage::check_group_size(reply.value->report.membership.size(), options.group_size());
    answered = true;
  }
  return answered;
}

}  // namespace tessera::server
