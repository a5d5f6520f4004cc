#include "tessera/tickets/results/content.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include "tessera/base/codec.h"
#include "tessera/base/heritage.h"
#include "tessera/compat/results/unkeyed.h"

namespace tessera::results {
namespace {

// An identity's content has its kind, the first digest, and in the lower half the second.
constexpr int kKindShift = 62;

uint32_t as_sent_in(Checksum content) {
  return content.value << (64 - kKindShift) >> (96 - kKindShift);
}

}  // namespace

bool have_one_identity(Checksum a, Checksum b) {
  if (as_sent_in(a) == as_sent_in(b)) return true;
  const uint64_t one = a.value >> kKindShift;
  const uint64_t other = b.value >> kKindShift;
  return (a.value ^ b.value) << 32 == 0 &&
         (one == Identity::kManifest || other == Identity::kManifest ||
          (one == Identity::kFile && other == Identity::kFile));
}

ContentKey::ContentKey(ByteView secret) : key_(heritage_of(secret).contents) {
  static_assert(sizeof key_ >= crypto_shorthash_siphash24_KEYBYTES);
}

Checksum ContentKey::content_of(const Request& request) {
  return with_draw(hash(request), request);
}

Checksum ContentKey::content_of(const Request& request, const Identity& identity) {
  const auto part = [&](uint8_t half, const Digest& digest) {
    const Bytes bytes = encode(uint8_t{UINT8_MAX}, half, digest);  // No command has that tag.
    Request known = request;
    known.command = bytes;
    return content_of(known);
  };
  const Checksum as_read = part(0, identity.as_read);
  if (wire::is_on_strand(request)) return as_read;
  return {uint64_t{identity.kind} << kKindShift |
          uint64_t{as_sent_in(part(1, identity.as_sent))} << 32 | (as_read.value & UINT32_MAX)};
}

[[gnu::flatten]] Checksum ContentKey::hash(const Request& request) {
  if (quirk::is_unkeyed(request)) [[unlikely]]
    return quirk::unkeyed_content_of(request);
  Writer writer(input_);
  const ByteView input = request.payload_size > 0
                             ? writer.view_of(request.command, request.payload_digest)
                             : writer.view_of(request.command);
  Checksum content;
  crypto_shorthash_siphash24(reinterpret_cast<uint8_t*>(&content.value), input.data(), input.size(),
                             reinterpret_cast<const uint8_t*>(&key_));
  return content;
}

}  // namespace tessera::results
