#include "tessera/host/server/vouch.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "tessera/compat/server/last_term.h"
#include "tessera/host/admin/client.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/net/socket.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/server/marks_folder.h"
#include "tessera/host/server/proof_folder.h"
#include "tessera/host/server/recover.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/host/storage/real_memory.h"

namespace tessera::server {
namespace {

// In election timeouts. By then the others have a leader, or say whom they wait for.
constexpr int kElectionPatience = 4;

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

bool can_vote(ReplicaId id, const admin::Status& status) {
  return !status.founding && status.report.diverged.empty() && status.report.awaited == 0 &&
         status.report.membership.votes(id, status.incarnation);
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

// Returns the others that take themselves for voters, if they are a majority. Throws if anything
// else speaks against vouching.
Voters ask_the_others(admin::Client& admin, const Options& options, ReplicaSet stopped,
                      bool unused) {
  std::vector<admin::Target> others = admin.targets(options.group);
  others.erase(others.begin() + options.replica);
  const auto answers = admin.call_all(others, admin::GetStatus{});
  Voters voters;
  std::vector<int> silent;
  std::string silences;
  for (size_t i = 0; i < others.size(); ++i) {
    const ReplicaId id = others[i].replica;
    if (const std::optional<admin::Status>& status = answers[i].value) {
      if (status->report.leader != kNoReplica && status->report.leader != options.replica) {
        throw std::runtime_error(
            "the group has a leader, so this replica needs no vouching: start it and it will catch "
            "up, on an empty directory if it has diverged");
      }
      if (unused) check_that_none_has_history(options, id, *status);
      if (can_vote(id, *status)) voters.emplace(id, *status);
    } else if (!contains(stopped, id) && !is_free_here(admin.address_of(others[i]))) {
      silent.push_back(id);
      silences += fmt::format("\n  replica {}: {}", id, answers[i].error);
    }
  }
  const size_t quorum = majority_of(options.group_size());
  if (voters.size() >= quorum && (silent.empty() || can_elect(voters))) return voters;
  if (voters.size() + silent.size() >= quorum) {
    throw std::runtime_error(fmt::format(
        "the group may have a leader that cannot be heard from here:{}\nMake those reachable. Or "
        "see on their own hosts that they are not running, and add --stopped {}",
        silences, fmt::join(silent, ",")));
  }
  return {};
}

// One that has just started passes for a voter, until it says that it waits for witnesses.
void check_the_others(const Options& options, ReplicaSet stopped, bool unused) {
  admin::Client admin(options.cluster, options.keys);
  const Instant end = os::now() + kElectionPatience * options.cluster.settings.election_timeout;
  for (;; std::this_thread::sleep_for(options.cluster.settings.heartbeat)) {
    const bool last_time = os::now() >= end;
    const Voters voters = ask_the_others(admin, options, stopped, unused);
    if (voters.empty()) return;
    if (!last_time) continue;
    if (!can_elect(voters)) return;
    std::vector<int> ids;
    ids.reserve(voters.size());
    for (const auto& [id, status] : voters) ids.push_back(id);
    throw std::runtime_error(fmt::format(
        "replicas {} can elect a leader, so this one needs no vouching", fmt::join(ids, ", ")));
  }
}

// Its user could open neither the new mark nor the proof.
void refuse_root_for_another_user(const std::filesystem::path& data, const char* command) {
  struct stat status {};
  if (geteuid() != 0 || stat(storage::identity_file(data).c_str(), &status) != 0) return;
  if (status.st_uid == 0) return;
  throw std::runtime_error(
      fmt::format("{} belongs to user {}, and {} must run as the replica's user: use sudo -u '#{}'",
                  data.string(), status.st_uid, command, status.st_uid));
}

}  // namespace

bool can_elect(const Voters& voters) {
  for (const auto& [place, candidate] : voters) {
    const Membership& members = candidate.report.membership;
    const Reach at_most(latest_last_term(candidate.report), candidate.report.last);
    ReplicaSet votes = 0;
    for (const auto& [id, voter] : voters) {
      const Reach at_least(voter.report.last_term, voter.report.last);
      if (members.votes(id, voter.incarnation) && at_least <= at_most) votes |= only(id);
    }
    if (members.is_quorum(votes)) return true;
  }
  return false;
}

std::string vouch(const Options& options, ReplicaSet stopped, storage::ShortLog short_log) {
  refuse_root_for_another_user(options.data_folder, "vouch");
  storage::RealDisk disk;
  const auto identity = storage::read_identity(disk, options.data_folder);
  require_restored_state(options);
  check_the_others(options, stopped, identity && identity->unused());
  storage::DirectoryOptions wanted = directory_options(options);
  // The operator's word is kept where a snapshot cannot bring it back.
  const ProofPlace proof = open_proof_place(options);
  wanted.memory = proof.memory;
  const Index highest = storage::vouch(disk, wanted, voter_readers(options), short_log);
  record_marks_folder(options.data_folder, wanted.marks_folder);
  const std::string name = config::replica_name(options.group, options.replica);
  if (proof.problem.empty() || options.cluster.settings.trust_unproven_disks) {
    return fmt::format("{} will vote from its next start. Its log reaches index {}.", name,
                       number(highest));
  }
  std::string half =
      fmt::format("{} has a new mark, but will vote only once it has heard most of the others: {}",
                  name, proof.problem);
  // On a machine with no shared memory at all, that is the most that can be done.
  if (!proof.memory && options.proofs_folder.empty()) return half;
  throw std::runtime_error(half);
}

std::string vacate(const Options& options) {
  refuse_root_for_another_user(options.data_folder, "vacate");
  const storage::Owner owner{options.cluster.id, options.group, options.replica};
  const std::string file = storage::memory_file(owner, proofs_folder(options));
  if (storage::erase_memory(owner, proofs_folder(options)))
    return fmt::format("Deleted its proof, {}.", file);
  return fmt::format(
      "It has no proof at {}. If it ran as another user or in a container, run this there too.",
      file);
}

}  // namespace tessera::server
