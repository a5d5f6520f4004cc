#include "tessera/host/server/read_ahead_rule.h"

#include <utility>

namespace tessera::server {

void ReadAheadRule::Share::look(Instant now, Duration read_for, Duration every) {
  if (now < looked + every) return;
  value = 1.0 * (read_for - std::exchange(read_until_then, read_for)) /
          (now - std::exchange(looked, now));
}

bool ReadAheadRule::wanted(Instant now, Duration read_for) {
  brief_.look(now, read_for, 2ms);      // One read from the page cache does not fill that.
  lasting_.look(now, read_for, 100ms);  // Nor do the few new keys that an index takes for known.
  if (lasting_.value > 0.1 && now >= spell_ends_) {
    spell_ends_ = now + 2s;
    few_need_a_reader_ = true;
  }
  if (requests_ >= kRequestsPerTurn) {
    // A read costs about as much processor time as applying sixteen requests.
    if (16 * reads_ > requests_) few_need_a_reader_ = false;
    requests_ = reads_ = 0;
    return false;
  }
  return brief_.value > 0.5 || (few_need_a_reader_ && now < spell_ends_);
}

}  // namespace tessera::server
