// Tells whether a repeated ID comes with the same command and payload.
#pragma once

#include "tessera/replication/wire/strand.h"

namespace tessera::results {

// Stands in for a command's bytes. A repeat is the same request if it shares either digest, but
// two different files do not pass for one by a reading that is not their own.
struct Identity {
  enum Kind : uint8_t { kManifest, kFile, kFileThatIsReadOtherwise };
  Digest as_sent;
  Digest as_read;
  Kind kind = kManifest;
  Bytes as_sent_before;  // The command as an earlier format has it, if that differs.
};

// What is stored with an outcome is 64 bits, under a key that no caller has. So a caller can only
// guess at a collision, one request at a time. On a strand, half of the bits stand for the draw
// alone, and the others for the draw and the content.
class ContentKey {
 public:
  explicit ContentKey(ByteView secret);

  // What a new outcome of this request is stored with, unless ShortContents takes it.
  [[nodiscard]] Checksum content_of(const Request& request);
  // The same for one with an identity, whose kind and digests share the bits. A strand has room
  // only for the second digest.
  [[nodiscard]] Checksum content_of(const Request& request, const Identity& identity);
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

// Makes a content of a request's keyed hash.
inline Checksum with_draw(Checksum hash, const Request& request) {
  return wire::is_on_strand(request) ? Checksum{hash.value << 32 ^ wire::draw_of(request.id)}
                                     : hash;
}
// For two contents on a strand.
inline bool have_one_draw(Checksum a, Checksum b) { return (a.value ^ b.value) << 32 == 0; }
// For two contents with identities, off a strand.
bool have_one_identity(Checksum a, Checksum b);

}  // namespace tessera::results
