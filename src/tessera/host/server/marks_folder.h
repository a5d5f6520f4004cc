// Where a replica keeps its mark. A mark exposes only a rollback that it escapes, so by default it
// lives with the machine, and not with the data.
#pragma once

#include <functional>

#include "tessera/host/server/server.h"
#include "tessera/host/storage/data_directory.h"

namespace tessera::server {

// Its marks folder is the one that the options name; or else the one in use, so that a change of
// environment loses no mark; or else the best of the machine's state folders.
storage::DirectoryOptions directory_options(const Options& options);
// Where it keeps its proof. Null for a group of one, or with a warning if there is no such place.
std::shared_ptr<storage::Memory> memory_if_any(const Options& options);
// With the remedy. That place must exist.
std::optional<std::string> why_the_proof_will_not_last(const Options& options);
// Notes in the data directory which folder is in use.
void record_marks_folder(const std::filesystem::path& data, const std::filesystem::path& marks);

// What a folder is on, or would be on if it were made.
struct Volume {
  uint64_t device = 0;
  bool writable = false;
  bool lasting = false;  // Not memory, nor a container's own layer.
};
Volume volume_of(const std::filesystem::path& folder);

// The first usable candidate that only a rollback of the whole machine takes back along with the
// data. Failing that, the first usable one.
std::optional<std::filesystem::path> best_marks_folder(
    const std::filesystem::path& data, const std::vector<std::filesystem::path>& candidates,
    const std::function<Volume(const std::filesystem::path&)>& find_volume = volume_of);

}  // namespace tessera::server
