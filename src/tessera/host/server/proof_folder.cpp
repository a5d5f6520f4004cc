#include "tessera/host/server/proof_folder.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

#include "tessera/host/storage/real_memory.h"

namespace tessera::server {
namespace {

namespace fs = std::filesystem;

bool has_mount(const fs::path& process, const std::string& fields) {
  std::ifstream mounts(process / "mountinfo");
  for (std::string mount; getline(mounts, mount);) {
    if (mount.find(fields) != std::string::npos) return true;
  }
  return false;
}

// True of a container's own /dev/shm: a whole file system, which no other process has mounted.
bool ends_with_this_process(const fs::path& folder) {
  struct stat status {};
  // If the first process is hidden, so are others.
  if (stat(folder.c_str(), &status) != 0 || !has_mount("/proc/1", "")) return false;
  const std::string device = fmt::format(" {}:{} ", major(status.st_dev), minor(status.st_dev));
  if (!has_mount("/proc/self", device + "/ ")) return false;
  const fs::path self = fs::read_symlink("/proc/self");
  return std::ranges::none_of(fs::directory_iterator("/proc"), [&](const fs::path& process) {
    const std::string name = process.filename();
    return std::isdigit(name[0]) != 0 && name != self && has_mount(process, device);
  });
}

}  // namespace

fs::path proofs_folder(const Options& options) {
  return options.proofs_folder.empty() ? storage::kSharedMemory : options.proofs_folder;
}

ProofPlace open_proof_place(const Options& options) {
  if (options.group_size() == 1) return {};
  ProofPlace place;
  const fs::path folder = proofs_folder(options);
  try {
    place.memory =
        storage::open_memory({options.cluster.id, options.group, options.replica}, folder);
    // From inside a container the host's whole /dev/shm looks the same, so the flag is believed.
    if (!options.proofs_folder.empty() || !ends_with_this_process(folder)) return place;
    place.problem = "its proof is in a /dev/shm that ends with this container";
  } catch (const storage::Refusal& reason) {
    place.problem = reason.what();
  }
  place.problem +=
      ". So every start is like one after a reboot, and no vouch ends its wait. Mount a folder of "
      "the host's memory, and name it with --proofs";
  return place;
}

}  // namespace tessera::server
