#include "tessera/host/server/settle.h"

#include <fmt/format.h>
#include <unistd.h>

#include "tessera/host/rocks/files.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/server/marks_folder.h"
#include "tessera/host/server/side_by_side.h"
#include "tessera/host/server/spill_folder.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::server {
namespace {

namespace fs = std::filesystem;

// Opening the state would delete files of the one that it did not choose.
void refuse_mixed_states(storage::Disk& disk, const fs::path& data) {
  const auto identity = storage::read_identity(disk, data);
  if (!identity || identity->stage != storage::Stage::kRestored) return;
  const fs::path state = storage::state_folder_of(data);
  const bool mixed = storage::has_log(disk, data) ? state::is_where_a_restore_puts_it(state)
                                                  : state::count_states(state) > 1;
  if (!mixed) return;
  throw storage::Refusal(
      fmt::format("a restored directory was copied over {}, and the two states are now mixed. Move "
                  "it away, and copy the restored one to an empty place",
                  data.string()));
}

// File by file, since syncfs would also wait for all that other programs have written.
void sync_files(const fs::path& data) {
  std::vector<fs::path> paths;
  for (const fs::path& part : storage::parts_of(data)) {
    if (!fs::exists(part)) continue;
    paths.push_back(part);
    if (!fs::is_directory(part)) continue;
    for (const auto& entry :
         fs::recursive_directory_iterator(part, fs::directory_options::skip_permission_denied)) {
      std::error_code broken_link;
      if (entry.is_regular_file(broken_link) || entry.is_directory(broken_link))
        paths.push_back(entry.path());
    }
  }
  const uint64_t device = volume_of(data).device;
  for (fs::path folder = fs::canonical(data); volume_of(folder).device == device;
       folder = folder.parent_path()) {
    paths.push_back(folder);
    if (!folder.has_relative_path()) break;
  }
  // What it cannot read, it cannot rely on either.
  std::erase_if(paths, [](const fs::path& path) { return access(path.c_str(), R_OK) != 0; });
  side_by_side(paths.size(), [&](size_t at) { state::sync_path(paths[at]); });
}

}  // namespace

void settle_files(const Options& options) {
  const fs::path& data = options.data_folder;
  storage::RealDisk disk;
  if (!disk.exists(data)) return;
  const auto lock = storage::take_lock(disk, data);
  storage::check_fit(disk, directory_options(options));
  refuse_mixed_states(disk, data);
  // Its key has died with its process, and it may have taken the room that a start needs.
  if (storage::read_identity(disk, data))
    disk.remove(SpillFolder::in(storage::state_folder_of(data)));
  state::reporting_disk_errors([&] { sync_files(data); });
}

}  // namespace tessera::server
