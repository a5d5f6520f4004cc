#include "tessera/net/sealing.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <algorithm>
#include <cstring>

#include "tessera/base/check.h"
#include "tessera/wire/limits.h"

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

static_assert(sizeof(Header) + Cipher::kTagBytes == kSealBytes);

config::Secret secret_for(const config::Keys& keys, KeyKind kind) {
  const bool sale = kind == KeyKind::kSale || kind == KeyKind::kSaleReply;
  const auto& secret = kind == KeyKind::kReplica ? keys.replica : sale ? keys.sale : keys.operators;
  if (!secret) check_failed("the keyring holds the secret", __FILE__, __LINE__);
  return *secret;
}

// HKDF-SHA256, salted with the cluster's ID, of the header with the epoch in place of the counter.
std::unique_ptr<Cipher> derive_cipher(const Keyring& keyring, Header header) {
  static EVP_KDF* const hkdf = EVP_KDF_fetch(nullptr, "HKDF", nullptr);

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
  Cipher::Key key{};
  TESSERA_CHECK(EVP_KDF_derive(kdf.get(), key.data(), key.size(), parameters.data()) == 1);
  if (auto cipher = make_vector_cipher(key)) return cipher;
  return make_openssl_cipher(key);
}

// The nonce is the header's last 12 bytes, which end with the counter.
bool decrypt(Cipher& cipher, std::span<uint8_t> sealed) {
  return cipher.decrypt(sealed.first(sizeof(Header)), sealed.subspan(sizeof(Header)));
}

}  // namespace

Sealer::Sealer(const Keyring& keyring, uint64_t first_counter)
    : keyring_(keyring), run_(config::random_uid()), first_counter_(first_counter) {}

void Sealer::seal(GroupId group, KeyKind kind, ByteView head, ByteView tail,
                  std::span<uint8_t> out) {
  TESSERA_CHECK(out.size() == head.size() + tail.size() + kSealBytes);
  Stream& stream = streams_[{group, kind}];
  const Header header{kWireVersion, kind,     group,
                      run_.high,    run_.low, first_counter_ + stream.counter++};
  if (!stream.cipher || header.counter % (uint64_t{1} << kEpochBits) == 0) {
    stream.cipher = derive_cipher(keyring_, header);
  }
  std::memcpy(out.data(), &header, sizeof header);
  stream.cipher->encrypt(out.first(sizeof header), head, tail, out.subspan(sizeof header));
}

Opener::Opener(const Keyring& keyring, std::vector<KeyKind> kinds, std::optional<GroupId> group)
    : keyring_(keyring), kinds_(std::move(kinds)), group_(group) {}

std::optional<Opened> Opener::open(Address from, std::span<uint8_t> sealed) {
  if (sealed.size() < kSealBytes) return std::nullopt;
  Header header{};
  std::memcpy(&header, sealed.data(), sizeof header);
  const GroupId group = header.group;
  const KeyKind kind = header.kind;
  if (header.version != kWireVersion || std::ranges::find(kinds_, kind) == kinds_.end() ||
      group_.value_or(group) != group) {
    return std::nullopt;
  }

  const Run run{header.run_high, header.run_low};
  const KeyName name{run.high, run.low, header.counter >> kEpochBits,
                     uint64_t{group} << 8 | static_cast<uint8_t>(kind)};
  if (const auto known = recent_.find(name); known != recent_.end()) {
    if (!decrypt(*known->second, sealed)) return std::nullopt;
  } else {
    auto older = older_.extract(name);
    auto cipher = older ? std::move(older.mapped()) : derive_cipher(keyring_, header);
    if (!decrypt(*cipher, sealed)) return std::nullopt;
    if (recent_.size() >= kCachedKeys) older_ = std::exchange(recent_, {});
    recent_.emplace(name, std::move(cipher));
  }
  return Opened{group,
                {from, kind, run, sealed.subspan(sizeof header, sealed.size() - kSealBytes)}};
}

}  // namespace tessera::net
