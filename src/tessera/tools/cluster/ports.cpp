#include "tessera/tools/cluster/ports.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <fstream>

#include "tessera/host/config/address.h"
#include "tessera/host/config/error.h"
#include "tessera/host/config/keys.h"
#include "tessera/host/net/socket.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::cluster {
namespace {

namespace fs = std::filesystem;

constexpr uint16_t kBlockPorts = kMaxReplicas * config::kPortsPerReplica;

template <class Name>
std::optional<net::Descriptor> try_bind(int family, int type, const Name& name) {
  net::Descriptor handle(socket(family, type | SOCK_CLOEXEC, 0), "socket");
  if (bind(handle.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return {};
  return handle;
}

// It names the cluster file that was last given the block. Empty if there is no safe place for it,
// and then the block is leased only while the process runs.
fs::path owner_file(uint16_t first) {
  const fs::path folder = fmt::format("/dev/shm/tessera.ports.{}", geteuid());
  mkdir(folder.c_str(), S_IRWXU);
  struct stat status {};
  const bool own =
      lstat(folder.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid();
  return own ? folder / std::to_string(first) : fs::path();
}

bool has_owner(uint16_t first) {
  std::string cluster_file;
  std::getline(std::ifstream(owner_file(first)), cluster_file, '\0');
  std::string listed;
  std::getline(std::ifstream(cluster_file), listed, '\0');
  for (uint16_t port = first; port < first + kBlockPorts; port += config::kPortsPerReplica) {
    if (listed.find(config::to_string({config::kLoopback, port})) != std::string::npos) return true;
  }
  return false;
}

// The lease is a name in the abstract socket namespace, which the kernel frees with its process.
std::optional<net::Descriptor> try_lease(uint16_t first) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "tessera-ports-{}", first);
  std::optional<net::Descriptor> lease = try_bind(AF_UNIX, SOCK_DGRAM, name);
  // Before the trial below, which would itself take the ports from an owner that is starting.
  if (lease && has_owner(first)) return {};
  for (uint16_t port = first; lease && port < first + kBlockPorts; ++port) {
    const sockaddr_in address = net::to_sockaddr({config::kLoopback, port});
    if (!try_bind(AF_INET, SOCK_DGRAM, address) || !try_bind(AF_INET, SOCK_STREAM, address)) {
      lease.reset();
    }
  }
  return lease;
}

}  // namespace

config::Group PortLeases::lease_group(size_t replicas) {
  if (replicas > kMaxReplicas) {
    throw config::Error(fmt::format("a group has at most {} replicas", kMaxReplicas));
  }
  const size_t blocks = std::max(0, range_.second + 1 - range_.first) / kBlockPorts;
  const size_t start = config::random_uid().low >> 1;
  for (size_t tried = 0; tried < blocks; ++tried) {
    const uint16_t first = range_.first + (start + tried) % blocks * kBlockPorts;
    std::optional<net::Descriptor> lease = try_lease(first);
    if (!lease) continue;
    leases_.push_back(std::move(*lease));
    if (!cluster_file_.empty()) std::ofstream(owner_file(first)) << cluster_file_.string();
    std::vector<std::string> names;
    for (size_t id = 0; id < replicas; ++id) {
      const uint16_t port = first + id * config::kPortsPerReplica;
      names.push_back(config::to_string({config::kLoopback, port}));
    }
    return {std::move(names)};
  }
  throw std::runtime_error(fmt::format("no free ports from {} to {}: each group takes {} in a row",
                                       range_.first, range_.second, kBlockPorts));
}

std::vector<config::Group> PortLeases::lease_groups(size_t groups, size_t replicas) {
  std::vector<config::Group> leased;
  while (leased.size() < groups) leased.push_back(lease_group(replicas));
  return leased;
}

}  // namespace tessera::cluster
