// Runs the tests as the root of namespaces of their own, where they can neither see nor change this
// machine's network and names. That takes no privilege, where the kernel allows it.
#include <sys/mount.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "system/hosts/site.h"

// NOLINTBEGIN(concurrency-mt-unsafe): no thread has been started.
int main(int argc, char** argv) {
  constexpr const char* kInside = "TESSERA_HOSTS_TEST_INSIDE";
  tessera::hosts::in_own_namespaces = std::getenv(kInside) != nullptr;
  if (!tessera::hosts::in_own_namespaces) {
    const char* path = std::getenv("PATH");
    setenv("PATH", (std::string(path == nullptr ? "" : path) + ":/usr/sbin:/sbin").c_str(), 1);
    if (std::system("unshare --map-root-user --net --mount sh -c '"
                    "mount -t tmpfs tmpfs /run && ip link add type veth && nft add table ip t"
                    "' 2>/dev/null") == 0) {
      setenv(kInside, "1", 1);
      setenv("LD_PRELOAD", SMALL_BUFFERS, 1);
      std::vector<const char*> command{"unshare", "--map-root-user", "--net", "--mount"};
      command.insert(command.end(), argv, argv + argc + 1);
      execvp(command[0], const_cast<char**>(command.data()));
      return 1;
    }
  }
  // Its replicas run as user 0, whose folder there may belong to the machine's real root.
  if (tessera::hosts::in_own_namespaces && mount("tmpfs", "/dev/shm", "tmpfs", 0, nullptr) != 0) {
    std::perror("/dev/shm");
    return 1;
  }
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
// NOLINTEND(concurrency-mt-unsafe)
