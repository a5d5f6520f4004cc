#pragma once

#include "tessera/host/storage/proof.h"

namespace tessera::storage {

// For tests and the simulator. A reboot clears `contents`.
struct FakeMemory final : Memory {
  Bytes read() override { return contents; }
  void write(ByteView bytes) override { contents = copy_of(bytes); }

  Bytes contents;
};

}  // namespace tessera::storage
