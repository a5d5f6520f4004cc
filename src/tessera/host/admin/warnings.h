// What one replica's status shows to be wrong with it, for `tessera status` and the gateway's page.
#pragma once

#include "tessera/host/admin/messages.h"

namespace tessera::admin {

// By this machine's clock, the replica was asked at `from` and had answered by `to`.
struct Asked {
  UnixMs from = 0;
  UnixMs to = 0;

  // The least by which a time that the replica gave can differ from this machine's clock.
  [[nodiscard]] int64_t offset_ms(UnixMs time) const {
    return static_cast<int64_t>(time - std::clamp(time, from, std::max(from, to)));
  }
};

// A sentence for each thing.
std::vector<std::string> warnings_of(const Status& status, Asked asked);
// How far a catch-up has come.
std::string progress_of(const Headway& headway);

}  // namespace tessera::admin
