// Tells whether a repeated ID comes with the same command and payload.
#pragma once

#include "tessera/replication/wire/strand.h"

namespace tessera::results {

// What is stored with an outcome is 64 bits, under a key that no caller has. So a caller can only
// guess at a collision, one request at a time. On a strand, half of the bits stand for the draw
// alone, and the others for the draw and the content.
class ContentKey {
 public:
  explicit ContentKey(ByteView secret);

  // What a new outcome of this request is stored with.
  [[nodiscard]] Checksum content_of(const Request& request);
  // Places a free-form key in its bundle and its index, where no caller can make keys crowd. What
  // is stored depends on it, so it must never change.
  [[nodiscard]] uint64_t hash_of(const Uid& key) const {
    return checksum_of({reinterpret_cast<const uint8_t*>(&key), sizeof key}, key_.words[2]).value;
  }

 private:
  Checksum hash(const Request& request);

  Digest key_;   // Two words for contents, and one for keys.
  Bytes input_;  // Kept for its memory.
};

// For two contents on a strand.
inline bool have_one_draw(Checksum a, Checksum b) { return (a.value ^ b.value) << 32 == 0; }

}  // namespace tessera::results
