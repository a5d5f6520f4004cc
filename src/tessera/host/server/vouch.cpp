#include "tessera/host/server/vouch.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "tessera/host/server/marks_folder.h"
#include "tessera/host/server/other_groups.h"
#include "tessera/host/server/other_replicas.h"
#include "tessera/host/server/recover.h"
#include "tessera/host/server/settle.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/host/storage/real_memory.h"
#include "tessera/host/storage/vacate.h"

namespace tessera::server {
namespace {

// Its user could open neither the new mark nor the proof.
void refuse_root_for_another_user(const std::filesystem::path& data, const char* command) {
  struct stat status {};
  if (geteuid() != 0 || stat(storage::identity_file(data).c_str(), &status) != 0) return;
  if (status.st_uid == 0) return;
  throw std::runtime_error(
      fmt::format("{} belongs to user {}, and {} must run as the replica's user: use sudo -u '#{}'",
                  data.string(), status.st_uid, command, status.st_uid));
}

// Leaves moved files as a reboot leaves any others, so they catch up once they have heard
// witnesses. Returns false if they were not moved.
bool end_move(storage::Disk& disk, const Options& options, Incarnation incarnation) {
  const storage::DirectoryOptions here = directory_options(options);
  if (!storage::has_move_record(disk, here, incarnation)) return false;
  const auto lock = storage::take_lock(disk, here.folder);
  storage::erase_memory(here.owner);  // First, since only the record lets a repeat get this far.
  storage::remove_move_record(disk, here, incarnation);
  return true;
}

}  // namespace

std::optional<Index> vouch(const Options& options, const Stopped& stopped,
                           storage::ShortLog short_log) {
  refuse_root_for_another_user(options.data_folder, "vouch");
  storage::RealDisk disk;
  settle_files(options);
  const auto identity = storage::read_newest_identity(disk, options.data_folder);
  require_restored_state(options);
  Membership members;
  try {
    members = check_the_others(options, stopped.replicas, identity && identity->unused());
  } catch (const OthersLead&) {
    try {
      storage::refuse_if_vacated(disk, directory_options(options));
    } catch (const storage::Refusal& refusal) {
      throw OthersLead(fmt::format("the group has a leader, and {}", refusal.what()));
    }
    if (options.original_vacated && identity && end_move(disk, options, identity->incarnation))
      return std::nullopt;
    throw;
  }
  storage::VoterReaders readers = voter_readers(options, [&](UnixMs log_time) {
    if (short_log == storage::ShortLog::kAccept)
      check_no_event_has_left(options, log_time, stopped.groups);
  });
  if (options.replica < members.size()) {
    readers.by_peers = {members.since, members.members[options.replica].incarnation};
  }
  storage::DirectoryOptions wanted = directory_options(options);
  // The operator's word is kept where a snapshot cannot bring it back.
  wanted.memory = memory_if_any(options);
  if (wanted.memory && !options.cluster.settings.trust_unproven_disks) {
    if (const auto problem = why_the_proof_will_not_last(options))
      throw std::runtime_error(*problem);
  }
  const Index highest = storage::vouch(disk, wanted, readers, short_log);
  record_marks_folder(options.data_folder, wanted.marks_folder);
  return highest;
}

std::string vacate(const Options& options, bool data_is_named) {
  refuse_root_for_another_user(options.data_folder, "vacate");
  storage::DirectoryOptions here = directory_options(options);
  const bool data_is_known =
      data_is_named || std::filesystem::exists(storage::identity_file(here.folder));
  const NotedFolders noted = data_is_known ? NotedFolders{} : noted_folders(here.owner);
  if (!data_is_known) here.move_mark_from = noted.marks;
  const std::string proof = storage::memory_file(here.owner);
  const bool had_proof = storage::erase_memory(here.owner);
  storage::RealDisk disk;
  const std::vector<storage::Path> marks = storage::vacate(disk, here, noted.data);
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
