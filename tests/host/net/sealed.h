#pragma once

#include "tessera/host/net/sealing.h"

namespace tessera::net {

// One datagram, in a batch of its own.
inline Bytes sealed_by(Sealer& sealer, Draft draft, ByteView head, ByteView tail = {}) {
  draft.message_bytes = head.size() + tail.size();
  Bytes datagram(draft.size());
  Draft::write(head, tail, datagram);
  sealer.seal({&draft, 1}, datagram);
  return datagram;
}

}  // namespace tessera::net
