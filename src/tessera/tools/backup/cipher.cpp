#include "tessera/tools/backup/cipher.h"

#include <sodium.h>

#include <fstream>

#include "tessera/base/check.h"

namespace tessera::backup {
namespace {

constexpr size_t kNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr size_t kSealBytes = kNonceBytes + crypto_aead_xchacha20poly1305_ietf_ABYTES;
// White space, and the mark with which some editors begin a file.
constexpr const char* kIgnoredInKey = " \t\r\n\xef\xbb\xbf";

}  // namespace

Cipher::Cipher(const Path& key_file) {
  TESSERA_CHECK(sodium_init() >= 0);
  std::ifstream file(key_file);
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + key_file.string());
  }
  std::array<char, kKiB> text{};
  file.read(text.data(), text.size());
  auto& key = key_.emplace();
  size_t size = 0;
  if (sodium_hex2bin(key.data(), key.size(), text.data(), file.gcount(), kIgnoredInKey, &size,
                     nullptr) != 0 ||
      size != key.size() || !file.eof()) {
    throw std::runtime_error(
        key_file.string() +
        " must hold 64 hexadecimal digits in ASCII, as from: openssl rand -hex 32");
  }
}

Bytes Cipher::seal(ByteView plain, ByteView place) const {
  if (!key_) return copy_of(plain);
  Bytes sealed(plain.size() + kSealBytes);
  randombytes_buf(sealed.data(), kNonceBytes);
  crypto_aead_xchacha20poly1305_ietf_encrypt(sealed.data() + kNonceBytes, nullptr, plain.data(),
                                             plain.size(), place.data(), place.size(), nullptr,
                                             sealed.data(), key_->data());
  return sealed;
}

std::optional<Bytes> Cipher::open(ByteView sealed, ByteView place) const {
  if (!key_) return copy_of(sealed);
  if (sealed.size() < kSealBytes) return std::nullopt;
  Bytes plain(sealed.size() - kSealBytes);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(
          plain.data(), nullptr, nullptr, sealed.data() + kNonceBytes, sealed.size() - kNonceBytes,
          place.data(), place.size(), sealed.data(), key_->data()) != 0) {
    return std::nullopt;
  }
  return plain;
}

}  // namespace tessera::backup
