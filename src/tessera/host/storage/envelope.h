// The checksummed, versioned wrapper around everything that storage writes. Its layout is fixed for
// all versions, so that a newer format can be told from damage.
#pragma once

#include <optional>

#include "tessera/base/aligned_buffer.h"
#include "tessera/base/checksum.h"
#include "tessera/host/storage/disk.h"
#include "tessera/replication/wire/request.h"

namespace tessera::storage {

// An identity and a backup carry the newest log format that their files may hold, so that an
// earlier release refuses them. All else carries the version in which its layout last changed.
constexpr uint8_t kFormatVersion = kLogFormat;
constexpr uint8_t kLayoutVersion = 3;

// In a file they read TIDN, TMRK, TFRM, TBAK, TDIV, TEND, TLCK, TCKP and TFNC.
enum class Magic : uint32_t {
  kIdentity = 0x4e444954,
  kMark = 0x4b524d54,
  kFrame = 0x4d524654,
  kBackup = 0x4b414254,
  kDivergence = 0x56494454,
  kEnd = 0x444e4554,
  kLack = 0x4b434c54,
  kCheckpoint = 0x504b4354,
  kFence = 0x434e4654
};

struct Envelope {
  using RawEncoding = void;
  Checksum checksum;  // Of the rest of this header and the contents.
  Magic magic{};
  uint32_t version = 0;
  uint64_t size = 0;  // With this header, without padding.
};

struct Wrapped {
  Checksum checksum;
  std::span<uint8_t> blocks;
};

struct Unwrapped {
  Checksum checksum;
  uint64_t size = 0;
  ByteView contents;
  uint8_t version = 0;
};

// Fills in the header at the start of the buffer's first `size` bytes, and pads them with zeros.
Wrapped wrap_in_place(Magic magic, std::span<uint8_t> buffer, size_t size, size_t block_bytes,
                      uint8_t version = kLayoutVersion);
// Empty unless `bytes` start with an intact envelope. Throws Refusal for a newer format.
std::optional<Unwrapped> unwrap(Magic magic, ByteView bytes);

void write_wrapped(File& file, uint64_t offset, Magic magic, ByteView contents, size_t block_bytes,
                   uint8_t version = kLayoutVersion);
// The contents of the envelope at `offset`, if it is intact.
std::optional<Bytes> read_wrapped(File& file, uint64_t offset, Magic magic, size_t block_bytes,
                                  uint8_t* version = nullptr);

}  // namespace tessera::storage
