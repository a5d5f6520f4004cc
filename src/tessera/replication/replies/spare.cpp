#include "tessera/replication/replies/spare.h"

namespace tessera::replies {

void Spare::poll() {
  if (context_.now < due_) return;
  due_ = context_.now + context_.settings.heartbeat;
  if (roster_.failing() == 0 || !context_.votes() || context_.catching_up) return;
  for (Index index = context_.commit + 1; index <= log_.last(); ++index) {
    const consensus::EntryPtr& entry = log_.at(index);
    const uint64_t bodies = entry->live ? keeping_.orphans(*entry) : 0;
    if (bodies != 0) keeping_.on_wanted(entry, bodies);
  }
}

}  // namespace tessera::replies
