#include "tessera/base/heritage.h"

#include "tessera/base/codec.h"

namespace tessera {
namespace {

struct Restored {
  using RawEncoding = void;
  std::array<uint8_t, 32> key{};
  Heritage heritage;
};

}  // namespace

Bytes secret_with(const std::array<uint8_t, 32>& key, const Heritage& heritage) {
  return encode(Restored{key, heritage});
}

Heritage heritage_of(ByteView secret) {
  if (const auto restored = decode<Restored>(secret)) return restored->heritage;
  const auto derive = [&](std::string_view purpose) { return digest_of(encode(purpose, secret)); };
  return {derive("tessera hold IDs"), derive("contents of requests"),
          Checksum{derive("fingerprint of the service key").words[0]}};
}

}  // namespace tessera
