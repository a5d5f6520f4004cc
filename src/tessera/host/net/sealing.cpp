#include "tessera/host/net/sealing.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <algorithm>
#include <cstring>

#include "tessera/base/check.h"
#include "tessera/base/digest.h"
#include "tessera/compat/net/unsalted.h"
#include "tessera/host/os/random.h"

namespace tessera::net {
namespace {

struct [[gnu::packed]] Header {
  uint8_t version : 7;
  bool salted : 1;
  KeyKind kind;
  GroupId group;
  uint64_t run_high;
  uint64_t run_low;
  uint64_t counter;  // A salted datagram has the salt here, and the counter after the message.
};

constexpr size_t kTagBytes = 16;
static_assert(sizeof(Header) + sizeof(uint64_t) + kTagBytes == kSealBytes);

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

uint8_t* salt_in(std::span<uint8_t> sealed) { return &sealed[offsetof(Header, counter)]; }

uint8_t* counter_in(std::span<uint8_t> salted) {
  return salted.last(sizeof(Header::counter) + kTagBytes).data();
}

std::span<uint8_t> message_in(std::span<uint8_t> sealed, const Header& header) {
  return sealed.subspan(sizeof header, sealed.size() - Draft{.salted = header.salted}.size());
}

// Encrypts or decrypts the message in place. The nonce is the salt and the counter's lower half, or
// with no salt the header's last 12 bytes.
void transform(EVP_CIPHER_CTX* cipher, std::span<uint8_t> sealed, const Header& header) {
  constexpr int kSameDirection = -1;
  std::array<uint8_t, 12> nonce{};
  std::ranges::copy(sealed.first(sizeof header).last(nonce.size()), nonce.begin());
  if (header.salted)
    std::copy_n(counter_in(sealed), 4, std::copy_n(salt_in(sealed), 8, nonce.begin()));
  TESSERA_CHECK(
      EVP_CipherInit_ex2(cipher, nullptr, nullptr, nonce.data(), kSameDirection, nullptr) == 1);
  update(cipher, sealed.first(sizeof header), nullptr);
  const std::span message = message_in(sealed, header);
  update(cipher, message, message.data());
}

bool decrypt(EVP_CIPHER_CTX* cipher, std::span<uint8_t> sealed, const Header& header) {
  uint8_t* tag = sealed.last(kTagBytes).data();
  int size = 0;
  transform(cipher, sealed, header);
  return EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(cipher, tag, &size) == 1;
}

}  // namespace

void FreeCipher::operator()(evp_cipher_ctx_st* context) const { EVP_CIPHER_CTX_free(context); }

Sealer::Sealer(const Keyring& keyring, uint64_t first_counter, uint8_t version)
    : keyring_(keyring),
      run_(config::random_uid()),
      first_counter_(first_counter),
      version_(version) {
  // OpenSSL takes its locks for milliseconds at an algorithm's first use. That must not be left to
  // a client's thread, or a fork meanwhile would give the child locks that nobody frees.
  [[maybe_unused]] static const bool loaded = [] {
    Keyring any;
    any.keys.sale.emplace();
    digest_of({});
    return derive_cipher(any, {.kind = KeyKind::kSale}, kEncrypt) != nullptr;
  }();
}

void Draft::write(ByteView head, ByteView tail, std::span<uint8_t> datagram) {
  std::copy_n(tail.data(), tail.size(),
              std::copy_n(head.data(), head.size(), datagram.data() + sizeof(Header)));
}

void Sealer::start_new_run() {
  run_ = config::random_uid();
  streams_.clear();
}

void Sealer::seal(std::span<const Draft> drafts, std::span<uint8_t> datagrams) {
  if (drafts.empty()) return;
  const uint64_t draw = os::draw();
  for (const Draft& draft : drafts) {
    seal_one(draft, draw, datagrams.first(draft.size()));
    datagrams = datagrams.subspan(draft.size());
  }
}

void Sealer::seal_one(const Draft& draft, uint64_t draw, std::span<uint8_t> datagram) {
  const bool leaps = !draft.salted && is_callers(draft.kind);
  Stream& stream = streams_[{draft.group, draft.kind, draft.salted}];
  if (!stream.cipher) stream.counter = leaps ? unsalted::kCallersFirstCounter : first_counter_;
  if (leaps && std::exchange(stream.leapt_by, draw) != draw) [[unlikely]] {
    stream.counter = unsalted::leap(stream.counter, draw);
  }
  const Header header{version_,  draft.salted, draft.kind,      draft.group,
                      run_.high, run_.low,     stream.counter++};
  const uint64_t epoch = header.counter >> kEpochBits;
  if (std::exchange(stream.epoch, epoch) != epoch || !stream.cipher) {
    stream.cipher = derive_cipher(keyring_, header, kEncrypt);
  }
  EVP_CIPHER_CTX* cipher = stream.cipher.get();
  uint8_t* tag = datagram.last(kTagBytes).data();
  int size = 0;
  std::memcpy(datagram.data(), &header, sizeof header);
  if (draft.salted) {
    std::copy_n(salt_in(datagram), sizeof header.counter, counter_in(datagram));
    std::memcpy(salt_in(datagram), &draw, sizeof draw);
  }
  transform(cipher, datagram, header);
  TESSERA_CHECK(EVP_CipherFinal_ex(cipher, tag, &size) == 1);
  TESSERA_CHECK(EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

Opener::Opener(const Keyring& keyring, std::vector<KeyKind> kinds, std::optional<GroupId> group)
    : keyring_(keyring), kinds_(std::move(kinds)), group_(group) {}

std::optional<Opened> Opener::open(Address from, std::span<uint8_t> sealed) {
  Header header{};
  if (sealed.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, sealed.data(), sizeof header);
  if (sealed.size() < Draft{.salted = header.salted}.size()) return std::nullopt;
  std::optional<uint64_t> salt;
  if (header.salted) {
    uint64_t counter = 0;
    std::memcpy(&counter, counter_in(sealed), sizeof counter);
    salt = uint64_t{header.counter};
    header.counter = counter;
  }
  const GroupId group = header.group;
  const KeyKind kind = header.kind;
  if (std::ranges::find(kinds_, kind) == kinds_.end() || group_.value_or(group) != group) {
    return std::nullopt;
  }

  const Run run{header.run_high, header.run_low};
  const KeyName name{run.high, run.low, header.counter >> kEpochBits,
                     uint64_t{header.salted} << 32 | uint64_t{header.version} << 24 |
                         uint64_t{group} << 8 | static_cast<uint8_t>(kind)};
  if (const auto known = recent_.find(name); known != recent_.end()) {
    if (!decrypt(known->second.get(), sealed, header)) return std::nullopt;
  } else {
    auto older = older_.extract(name);
    Cipher cipher = older ? std::move(older.mapped()) : derive_cipher(keyring_, header, kDecrypt);
    if (!decrypt(cipher.get(), sealed, header)) return std::nullopt;
    if (recent_.size() >= kCachedKeys) older_ = std::exchange(recent_, {});
    recent_.emplace(name, std::move(cipher));
  }
  return Opened{
      group,
      {from, kind, run, message_in(sealed, header)},
      header.version,
      salt,
      is_callers(kind) && !header.salted && header.counter < unsalted::kCallersFirstCounter};
}

}  // namespace tessera::net
