#include "tessera/host/rocks/manifest.h"

#include <isa-l/crc.h>

#include <bit>
#include <cstring>

namespace tessera::state {

// A record is a masked CRC-32C of its type and contents, their length in two bytes, the type in
// one, and the contents. At a block's end, any room too short for one is padding.
bool are_intact_records(ByteView bytes) {
  constexpr size_t kHeadBytes = 7;
  constexpr uint32_t kMask = 0xa282ead8;
  for (size_t at = 0; at < bytes.size();) {
    if (const size_t room = kManifestBlockBytes - at % kManifestBlockBytes; room < kHeadBytes)
      at += room;
    if (at + kHeadBytes > bytes.size()) return false;
    uint32_t stored = 0;
    std::memcpy(&stored, &bytes[at], sizeof stored);
    const int length = bytes[at + 4] | bytes[at + 5] << 8;
    auto* const type = const_cast<uint8_t*>(&bytes[at + kHeadBytes - 1]);
    at += kHeadBytes + length;
    if (at > bytes.size() || std::rotr(~crc32_iscsi(type, length + 1, ~0U), 15) + kMask != stored)
      return false;
  }
  return true;
}

}  // namespace tessera::state
