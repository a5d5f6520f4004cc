#include "tessera/host/server/vouch.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "tessera/host/admin/client.h"
#include "tessera/host/net/socket.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/server/marks_folder.h"
#include "tessera/host/server/recover.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/host/storage/real_memory.h"
#include "tessera/host/storage/vacate.h"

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

// Returns the others that can elect a leader, if they are enough. Throws if anything else speaks
// against vouching.
std::vector<int> ask_the_others(admin::Client& admin, const Options& options, ReplicaSet stopped,
                                bool unused) {
  std::vector<admin::Target> others = admin.targets(options.group);
  others.erase(others.begin() + options.replica);
  const auto answers = admin.call_all(others, admin::GetStatus{});
  std::vector<int> voters;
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
      if (can_vote(id, *status)) voters.push_back(id);
    } else if (!contains(stopped, id) && !is_free_here(admin.address_of(others[i]))) {
      silent.push_back(id);
      silences += fmt::format("\n  replica {}: {}", id, answers[i].error);
    }
  }
  const size_t quorum = majority_of(options.group_size());
  if (voters.size() >= quorum) return voters;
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
    const std::vector<int> voters = ask_the_others(admin, options, stopped, unused);
    if (voters.empty()) return;
    if (!last_time) continue;
    throw std::runtime_error(fmt::format(
        "replicas {} can elect a leader, so this one needs no vouching", fmt::join(voters, ", ")));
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

Index vouch(const Options& options, ReplicaSet stopped, storage::ShortLog short_log) {
  refuse_root_for_another_user(options.data_folder, "vouch");
  storage::RealDisk disk;
  const auto identity = storage::read_identity(disk, options.data_folder);
  require_restored_state(options);
  check_the_others(options, stopped, identity && identity->unused());
  storage::DirectoryOptions wanted = directory_options(options);
  // The operator's word is kept where a snapshot cannot bring it back.
  wanted.memory = memory_if_any(options);
  const Index highest = storage::vouch(disk, wanted, voter_readers(options), short_log);
  record_marks_folder(options.data_folder, wanted.marks_folder);
  return highest;
}

std::string vacate(const Options& options, bool data_is_named) {
  refuse_root_for_another_user(options.data_folder, "vacate");
  storage::DirectoryOptions here = directory_options(options);
  const bool data_is_known =
      data_is_named || std::filesystem::exists(storage::identity_file(here.folder));
  if (!data_is_known) here.move_mark_from = noted_marks_folder(here.owner);
  const std::string proof = storage::memory_file(here.owner);
  const bool had_proof = storage::erase_memory(here.owner);
  storage::RealDisk disk;
  const std::vector<storage::Path> marks = storage::vacate(disk, here);
  if (marks.empty() && !data_is_known) {
    throw std::runtime_error(fmt::format(
        "found neither its data in {} nor its mark in {}. Name the directory that it ran on with "
        "--data, and any --marks that it had",
        here.folder.string(), here.marks_folder.string()));
  }
  std::string found = had_proof ? fmt::format("Deleted its proof, {}.", proof)
                                : fmt::format(
                                      "It has no proof at {}. If it ran as another user or in a "
                                      "container, run this there too.",
                                      proof);
  for (const storage::Path& mark : marks) {
    found +=
        fmt::format("\nIts mark {} is vacated, so it will not start here. Its data is unchanged.",
                    mark.string());
  }
  if (marks.empty()) {
    found += fmt::format(
        "\nIt has no mark in {}. If it ran with other --data or --marks, run this again with "
        "those.",
        here.marks_folder.string());
  }
  return found;
}

}  // namespace tessera::server
