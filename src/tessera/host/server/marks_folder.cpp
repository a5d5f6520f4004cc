#include "tessera/host/server/marks_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "tessera/host/config/text_file.h"
#include "tessera/host/os/mounts.h"
#include "tessera/host/os/path.h"
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/host/storage/real_memory.h"

namespace tessera::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordFile = "marks-folder";
// For a machine with no other place. It is recorded in this form, so that it moves with the data.
constexpr const char* kBesideData = "../marks";
// The last resort of a user whose home is on the data's volume.
constexpr const char* kSharedFolder = "/var/tmp";

fs::path resolve(const fs::path& data, const fs::path& folder) {
  return (data / folder).lexically_normal();
}

std::optional<fs::path> recorded_folder(const fs::path& data) {
  if (!storage::RealDisk().exists(data / kRecordFile)) return std::nullopt;
  const std::string text = config::read_text(data / kRecordFile);
  const std::string folder = text.substr(0, text.rfind('\n'));
  // A damaged record counts as none, and the start writes it anew.
  if (folder.find('\0') != std::string::npos) return std::nullopt;
  if (!folder.starts_with('/') && folder != kBesideData && folder != storage::kMarksWithinData)
    return std::nullopt;
  return resolve(data, folder);
}

// Whether the directory has gone to another machine or user. If the mark cannot be reached for any
// other reason it may well be there, and opening it will name the error.
bool is_left_behind(fs::path mark) {
  if (access(mark.c_str(), R_OK | W_OK) == 0) return false;
  if (errno != EACCES) return errno == ENOENT || errno == ENOTDIR;
  struct stat status {};
  while (stat(mark.c_str(), &status) != 0) {
    if (errno != EACCES || !mark.has_relative_path()) return false;
    mark = mark.parent_path();
  }
  return status.st_uid != geteuid();
}

fs::path shared_candidate() {
  return fs::path(kSharedFolder) / ("tessera-marks-" + std::to_string(geteuid()));
}

// A mount there may be a service's private one, which is emptied when it stops.
bool shared_folder_lasts() {
  struct statx status {};
  return statx(AT_FDCWD, kSharedFolder, 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0;
}

// Anyone could have taken the name first.
bool claim(const fs::path& folder) {
  mkdir(folder.c_str(), S_IRWXU);
  struct stat status {};
  return lstat(folder.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == geteuid();
}

std::optional<fs::path> state_folder(const fs::path& data) {
  std::vector<fs::path> candidates;
  const auto add_under = [&](const char* variable, const char* rest) {
    const char* base = secure_getenv(variable);
    if (base != nullptr && base[0] == '/') candidates.push_back(resolve(base, rest));
  };
  add_under("XDG_STATE_HOME", "tessera/marks");
  candidates.emplace_back("/var/lib/tessera-marks");
  add_under("HOME", ".local/state/tessera/marks");
  if (shared_folder_lasts()) candidates.push_back(shared_candidate());
  std::optional<fs::path> best = best_marks_folder(data, candidates);
  if (best != shared_candidate() || claim(shared_candidate())) return best;
  candidates.pop_back();
  return best_marks_folder(data, candidates);
}

// What lies beside a container's only volume ends with the container. A mark on the data's volume
// leaves it to the proof to expose a rollback of that volume.
fs::path folder_near(const fs::path& data) {
  const Volume beside = volume_of(resolve(data, kBesideData));
  const bool lasts = beside.lasting || beside.device == volume_of(data).device;
  return resolve(data, beside.writable && lasts ? kBesideData : storage::kMarksWithinData);
}

}  // namespace

Volume volume_of(const fs::path& folder) {
  fs::path nearest = folder;
  struct stat status {};
  while (stat(nearest.c_str(), &status) != 0) {
    if (errno != ENOENT || !nearest.has_relative_path()) return {};
    nearest = nearest.parent_path();
  }
  struct statfs system {};
  if (statfs(nearest.c_str(), &system) != 0) return {};
  const auto type = static_cast<uint32_t>(system.f_type);
  return {.device = status.st_dev,
          .writable = S_ISDIR(status.st_mode) && access(nearest.c_str(), W_OK | X_OK) == 0,
          .lasting = type != TMPFS_MAGIC && type != RAMFS_MAGIC && type != OVERLAYFS_SUPER_MAGIC};
}

std::optional<fs::path> best_marks_folder(
    const fs::path& data, const std::vector<fs::path>& candidates,
    const std::function<Volume(const fs::path&)>& find_volume) {
  const uint64_t data_device = find_volume(data).device;
  const uint64_t system_device = find_volume("/").device;
  std::optional<fs::path> usable;
  for (const fs::path& folder : candidates) {
    const Volume volume = find_volume(folder);
    if (!volume.writable || !volume.lasting || os::is_within(folder, data)) continue;
    if (volume.device != data_device || volume.device == system_device) return folder;
    if (!usable) usable = folder;
  }
  return usable;
}

storage::DirectoryOptions directory_options(const Options& options) {
  const fs::path& data = options.data_folder;
  storage::DirectoryOptions chosen{.folder = data,
                                   .marks_folder = options.marks_folder,
                                   .owner = {options.cluster.id, options.group, options.replica},
                                   .log_bytes = options.cluster.settings.log_bytes,
                                   .random = [] { return config::random_uid().low; },
                                   .group_size = options.group_size()};
  std::optional<fs::path> in_use = recorded_folder(data);
  if (in_use && is_left_behind(storage::mark_file(*in_use, chosen.owner))) in_use.reset();
  if (!options.marks_folder.empty()) {
    chosen.move_mark_from = in_use;
  } else if (in_use) {
    chosen.marks_folder = *in_use;
  } else {
    // A group of one has no newer replica to catch up from, so its folder may as well be whole.
    const fs::path near = folder_near(data);
    chosen.marks_folder = options.group_size() == 1 ? near : state_folder(data).value_or(near);
  }
  return chosen;
}

std::shared_ptr<storage::Memory> memory_if_any(const Options& options) {
  if (options.group_size() == 1) return nullptr;
  try {
    return storage::open_memory({options.cluster.id, options.group, options.replica});
  } catch (const storage::Refusal& reason) {
    spdlog::warn("{}. So every start is like one after a reboot", reason.what());
    return nullptr;
  }
}

std::optional<std::string> why_the_proof_will_not_last(const Options& options) {
  const fs::path folder =
      storage::memory_file({options.cluster.id, options.group, options.replica}).parent_path();
  if (!os::ends_with_this_process(folder)) return std::nullopt;
  return fmt::format(
      "its /dev/shm ends with this container, so every start is like one after a reboot. Mount "
      "a folder of the host's /dev/shm at {}",
      folder.string());
}

void record_marks_folder(const fs::path& data, const fs::path& marks) {
  if (recorded_folder(data) == marks) return;
  std::string folder = marks;
  for (const char* relative : {kBesideData, storage::kMarksWithinData}) {
    if (marks == resolve(data, relative)) folder = relative;
  }
  config::replace_text(data / kRecordFile, folder + '\n');
}

}  // namespace tessera::server
