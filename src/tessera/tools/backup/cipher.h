#pragma once

#include "tessera/tools/backup/contents.h"

namespace tessera::backup {

// XChaCha20-Poly1305 with random nonces. Without a key it leaves bytes as they are.
class Cipher {
 public:
  Cipher() = default;
  // Throws std::runtime_error unless the file holds 64 hexadecimal digits.
  explicit Cipher(const Path& key_file);

  [[nodiscard]] bool has_key() const { return key_.has_value(); }
  // What is sealed for one `place` opens in no other.
  [[nodiscard]] Bytes seal(ByteView plain, ByteView place) const;
  [[nodiscard]] std::optional<Bytes> open(ByteView sealed, ByteView place) const;

 private:
  std::optional<std::array<uint8_t, 32>> key_;
};

}  // namespace tessera::backup
