#include "tessera/host/net/sealing.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <algorithm>
#include <cstring>

#include "tessera/base/check.h"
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

// In the version: a generation follows the message. Earlier releases see another version.
constexpr uint8_t kWithGeneration = 64;

constexpr size_t kTagBytes = Cipher::kTagBytes;
static_assert(sizeof(Header) + sizeof(uint64_t) + kTagBytes == kSealBytes);

// HKDF-SHA256, salted with the cluster's ID, of the header with the epoch in place of the counter.
Cipher derive_cipher(const Secrets& secrets, Which which, Header header) {
  static EVP_KDF* const hkdf = EVP_KDF_fetch(nullptr, "HKDF", nullptr);

  header.counter >>= kEpochBits;
  const std::optional<config::Secret>& held = secrets.of(header.kind, which);
  if (!held) check_failed("the keyring holds the secret", __FILE__, __LINE__);
  config::Secret secret = *held;
  Uid salt = secrets.cluster();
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
  return Cipher(key);
}

uint8_t* salt_in(std::span<uint8_t> sealed) { return &sealed[offsetof(Header, counter)]; }

uint8_t* counter_in(std::span<uint8_t> salted) {
  return salted.last(sizeof(Header::counter) + kTagBytes).data();
}

std::span<uint8_t> message_in(std::span<uint8_t> sealed, const Header& header) {
  return sealed.subspan(sizeof header, sealed.size() - Draft{.salted = header.salted}.size());
}

// The nonce is the salt and the counter's lower half, or with no salt the header's last 12 bytes.
Cipher::Parts parts_of(std::span<uint8_t> sealed, const Header& header) {
  std::array<uint8_t, 12> nonce{};
  std::ranges::copy(sealed.first(sizeof header).last(nonce.size()), nonce.begin());
  if (header.salted)
    std::copy_n(counter_in(sealed), 4, std::copy_n(salt_in(sealed), 8, nonce.begin()));
  return {nonce, sealed.first(sizeof header), message_in(sealed, header), sealed.last<kTagBytes>()};
}

}  // namespace

void Secrets::set(const config::Keys& keys) {
  for (const KeyKind kind : config::kSealingKeys) {
    auto& [in_use, second, retired] = secrets_[config::place_of(kind)];
    const std::array before{second, in_use};
    in_use = keys.in_use(kind);
    second = keys.second_of(kind);
    for (const auto& secret : before) {
      if (secret && secret != in_use && secret != second) retired = secret;
    }
  }
}

Sealer::Sealer(const Keyring& keyring, uint64_t first_counter, uint8_t version)
    : secrets_(keyring),
      run_(config::random_uid()),
      first_counter_(first_counter),
      version_(version) {
  // OpenSSL takes its locks for milliseconds at an algorithm's first use. That must not be left to
  // a client's thread, or a fork meanwhile would give the child locks that nobody frees.
  [[maybe_unused]] static const bool loaded = [] {
    Keyring any;
    any.keys.sale.emplace();
    derive_cipher(Secrets(any), Which::kInUse, {.kind = KeyKind::kSale});
    return true;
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

void Sealer::set_keys(const config::Keys& keys) {
  secrets_.set(keys);
  for (auto& [name, stream] : streams_) stream.ciphers = {};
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
  const uint8_t version = version_ | (draft.generation_bytes() > 0 ? kWithGeneration : 0);
  const auto [place, is_new] =
      streams_.try_emplace({draft.group, draft.kind, draft.salted, version});
  Stream& stream = place->second;
  if (is_new) stream.counter = leaps ? unsalted::kCallersFirstCounter : first_counter_;
  if (leaps && std::exchange(stream.leapt_by, draw) != draw) [[unlikely]] {
    stream.counter = unsalted::leap(stream.counter, draw);
  }
  const Header header{version,   draft.salted, draft.kind,      draft.group,
                      run_.high, run_.low,     stream.counter++};
  const uint64_t epoch = header.counter >> kEpochBits;
  if (std::exchange(stream.epoch, epoch) != epoch) stream.ciphers = {};
  std::optional<Cipher>& cipher = stream.ciphers[static_cast<size_t>(draft.secret)];
  if (!cipher) cipher = derive_cipher(secrets_, draft.secret, header);
  std::memcpy(datagram.data(), &header, sizeof header);
  if (draft.generation_bytes() > 0) {
    std::memcpy(&datagram[sizeof header + draft.message_bytes], &draft.generation,
                sizeof draft.generation);
  }
  if (draft.salted) {
    std::copy_n(salt_in(datagram), sizeof header.counter, counter_in(datagram));
    std::memcpy(salt_in(datagram), &draw, sizeof draw);
  }
  cipher->encrypt(parts_of(datagram, header));
}

Opener::Opener(const Keyring& keyring, std::vector<KeyKind> kinds, std::optional<GroupId> group)
    : secrets_(keyring), kinds_(std::move(kinds)), group_(group) {}

void Opener::set_keys(const config::Keys& keys) {
  secrets_.set(keys);
  recent_.clear();
  older_.clear();
  latest_ = nullptr;
}

bool Opener::open_into(Opened& opened, std::span<uint8_t> sealed) {
  Header header{};
  if (sealed.size() < sizeof header) return false;
  std::memcpy(&header, sealed.data(), sizeof header);
  if (sealed.size() < Draft{.salted = header.salted}.size()) return false;
  if (header.salted) {
    uint64_t counter = 0;
    std::memcpy(&counter, counter_in(sealed), sizeof counter);
    opened.salt = uint64_t{header.counter};
    header.counter = counter;
  }
  const GroupId group = header.group;
  const KeyKind kind = header.kind;
  if (std::ranges::find(kinds_, kind) == kinds_.end() || group_.value_or(group) != group) {
    return false;
  }

  const Run run{header.run_high, header.run_low};
  const KeyName name{run.high, run.low, header.counter >> kEpochBits,
                     uint64_t{header.salted} << 32 | uint64_t{header.version} << 24 |
                         uint64_t{group} << 8 | static_cast<uint8_t>(kind)};
  const Cipher::Parts parts = parts_of(sealed, header);
  if (name != latest_name_ || latest_ == nullptr) {
    const auto known = recent_.find(name);
    latest_name_ = name;
    latest_ = known == recent_.end() ? nullptr : &known->second;
  }
  const auto opens = [&parts](Cipher& cipher) {
    if (cipher.decrypt(parts)) [[likely]]
      return true;
    std::ignore = cipher.decrypt(parts);  // Puts the message back, for the next secret.
    return false;
  };
  if (latest_ == nullptr || !opens(latest_->cipher)) [[unlikely]] {
    // The sender is new, has long been silent, or has changed its secret.
    std::optional<Known> found;
    if (auto older = older_.find(name); older != older_.end() && opens(older->second.cipher))
      found = std::move(older_.extract(older).mapped());
    for (const Which which : Secrets::kAll) {
      if (found || !secrets_.of(kind, which) || (latest_ != nullptr && latest_->secret == which))
        continue;
      Cipher cipher = derive_cipher(secrets_, which, header);
      if (opens(cipher)) found = {std::move(cipher), which};
    }
    if (!found) return false;
    if (recent_.size() >= kCachedKeys) older_ = std::exchange(recent_, {});
    latest_ = &recent_.insert_or_assign(name, std::move(*found)).first->second;
  }
  opened.secret = latest_->secret;
  opened.group = group;
  opened.datagram.key = kind;
  opened.datagram.run = run;
  opened.datagram.message = parts.message;
  opened.version = header.version;
  if (header.version == (kWireVersion | kWithGeneration)) {
    if (parts.message.size() < sizeof(Generation)) return false;
    opened.version = kWireVersion;
    opened.datagram.message = parts.message.first(parts.message.size() - sizeof(Generation));
    std::memcpy(&opened.generation, parts.message.last<sizeof(Generation)>().data(),
                sizeof(Generation));
  }
  opened.from_retired_caller =
      is_callers(kind) && !header.salted && header.counter < unsalted::kCallersFirstCounter;
  return true;
}

// Filled in place: to copy fields that have just been written one by one stalls the processor.
std::optional<Opened> Opener::open(Address from, std::span<uint8_t> sealed) {
  std::optional<Opened> opened(std::in_place);
  opened->datagram.from = from;
  if (!open_into(*opened, sealed)) opened.reset();
  return opened;
}

}  // namespace tessera::net
