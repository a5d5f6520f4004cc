#include "tessera/tools/backup/sources.h"

#include <algorithm>
#include <thread>

#include "tessera/host/net/poll.h"

namespace tessera::backup {

std::optional<admin::Target> Sources::next(Duration patience) {
  const Instant deadline = net::now() + patience;
  while (given_.size() < replicas_) {
    for (const admin::Target target : look_()) {
      if (std::ranges::count(given_, target.replica) > 0) continue;
      given_.push_back(target.replica);
      return target;
    }
    if (net::now() >= deadline) break;
    std::this_thread::sleep_for(20ms);
  }
  return std::nullopt;
}

}  // namespace tessera::backup
