#include "tessera/host/net/sealing.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <algorithm>
#include <cstring>

#include "tessera/base/check.h"

namespace tessera::net {
namespace {

struct [[gnu::packed]] Header {
  uint8_t version;
  KeyKind kind;
  GroupId group;
  uint64_t run_high;
  uint64_t run_low;
  uint64_t counter;
};

constexpr size_t kTagBytes = 16;
static_assert(sizeof(Header) + kTagBytes == kSealBytes);

enum Direction { kDecrypt = 0, kEncrypt = 1 };

config::Secret secret_for(const config::Keys& keys, KeyKind kind) {
  const bool sale = kind == KeyKind::kSale || kind == KeyKind::kSaleReply;
  const auto& secret = kind == KeyKind::kReplica ? keys.replica : sale ? keys.sale : keys.operators;
  if (!secret) check_failed("the keyring holds the secret", __FILE__, __LINE__);
  return *secret;
}

// HKDF-SHA256, salted with the cluster's ID, of the header with the epoch in place of the counter.
Cipher derive_cipher(const Keyring& keyring, Header header, Direction direction) {
  static EVP_KDF* const hkdf = EVP_KDF_fetch(nullptr, "HKDF", nullptr);
  static EVP_CIPHER* const aes = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);

  header.counter >>= kEpochBits;
  config::Secret secret = secret_for(keyring.keys, header.kind);
  Uid salt = keyring.cluster;
  std::string digest = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SALT, &salt, sizeof salt),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, &header, sizeof header),
      OSSL_PARAM_construct_end()};
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> kdf(EVP_KDF_CTX_new(hkdf),
                                                                      EVP_KDF_CTX_free);
  std::array<uint8_t, 16> key{};
  TESSERA_CHECK(EVP_KDF_derive(kdf.get(), key.data(), key.size(), parameters.data()) == 1);

  Cipher cipher(EVP_CIPHER_CTX_new());
  TESSERA_CHECK(EVP_CipherInit_ex2(cipher.get(), aes, key.data(), nullptr, direction, nullptr) ==
                1);
  return cipher;
}

// With `out` null, the bytes are only authenticated.
void update(EVP_CIPHER_CTX* cipher, ByteView in, uint8_t* out) {
  int size = 0;
  if (in.empty()) return;
  TESSERA_CHECK(EVP_CipherUpdate(cipher, out, &size, in.data(), static_cast<int>(in.size())) == 1);
}

// The nonce is the header's last 12 bytes, which end with the counter.
void begin(EVP_CIPHER_CTX* cipher, ByteView datagram) {
  constexpr int kSameDirection = -1;
  const ByteView header = datagram.first(sizeof(Header));
  const uint8_t* nonce = header.last(12).data();
  TESSERA_CHECK(EVP_CipherInit_ex2(cipher, nullptr, nullptr, nonce, kSameDirection, nullptr) == 1);
  update(cipher, header, nullptr);
}

std::span<uint8_t> message_in(std::span<uint8_t> sealed) {
  return sealed.subspan(sizeof(Header), sealed.size() - kSealBytes);
}

bool decrypt(EVP_CIPHER_CTX* cipher, std::span<uint8_t> sealed) {
  uint8_t* tag = sealed.last(kTagBytes).data();
  int size = 0;
  begin(cipher, sealed);
  update(cipher, message_in(sealed), message_in(sealed).data());
  return EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(cipher, tag, &size) == 1;
}

}  // namespace

void FreeCipher::operator()(evp_cipher_ctx_st* context) const { EVP_CIPHER_CTX_free(context); }

Sealer::Sealer(const Keyring& keyring, uint64_t first_counter, uint8_t version)
    : keyring_(keyring),
      run_(config::random_uid()),
      first_counter_(first_counter),
      version_(version) {}

void Sealer::seal(GroupId group, KeyKind kind, ByteView head, ByteView tail,
                  std::span<uint8_t> out) {
  TESSERA_CHECK(out.size() == head.size() + tail.size() + kSealBytes);
  const bool client_was_made_in_this_process = birthplace_.is_this_process();
  TESSERA_CHECK(client_was_made_in_this_process);
  Stream& stream = streams_[{group, kind}];
  const Header header{version_,  kind,     group,
                      run_.high, run_.low, first_counter_ + stream.counter++};
  if (!stream.cipher || header.counter % (uint64_t{1} << kEpochBits) == 0) {
    stream.cipher = derive_cipher(keyring_, header, kEncrypt);
  }
  EVP_CIPHER_CTX* cipher = stream.cipher.get();
  uint8_t* tag = out.last(kTagBytes).data();
  int size = 0;
  std::memcpy(out.data(), &header, sizeof header);
  begin(cipher, out);
  update(cipher, head, message_in(out).data());
  update(cipher, tail, message_in(out).data() + head.size());
  TESSERA_CHECK(EVP_CipherFinal_ex(cipher, tag, &size) == 1);
  TESSERA_CHECK(EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

Opener::Opener(const Keyring& keyring, std::vector<KeyKind> kinds, std::optional<GroupId> group)
    : keyring_(keyring), kinds_(std::move(kinds)), group_(group) {}

std::optional<Opened> Opener::open(Address from, std::span<uint8_t> sealed) {
  if (sealed.size() < kSealBytes) return std::nullopt;
  Header header{};
  std::memcpy(&header, sealed.data(), sizeof header);
  const GroupId group = header.group;
  const KeyKind kind = header.kind;
  if (std::ranges::find(kinds_, kind) == kinds_.end() || group_.value_or(group) != group) {
    return std::nullopt;
  }

  const Run run{header.run_high, header.run_low};
  const KeyName name{
      run.high, run.low, header.counter >> kEpochBits,
      uint64_t{header.version} << 24 | uint64_t{group} << 8 | static_cast<uint8_t>(kind)};
  if (const auto known = recent_.find(name); known != recent_.end()) {
    if (!decrypt(known->second.get(), sealed)) return std::nullopt;
  } else {
    auto older = older_.extract(name);
    Cipher cipher = older ? std::move(older.mapped()) : derive_cipher(keyring_, header, kDecrypt);
    if (!decrypt(cipher.get(), sealed)) return std::nullopt;
    if (recent_.size() >= kCachedKeys) older_ = std::exchange(recent_, {});
    recent_.emplace(name, std::move(cipher));
  }
  return Opened{group, {from, kind, run, message_in(sealed)}, header.version};
}

}  // namespace tessera::net
