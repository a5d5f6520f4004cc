// Authenticated encryption of datagrams. See docs/sealing.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "tessera/host/config/keys.h"
#include "tessera/host/net/cipher.h"
#include "tessera/replication/ports/network.h"
#include "tessera/replication/wire/generation.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::net {

// One key seals 2^22 datagrams, which is at most 2^34 AES blocks: within the 2^34.5 that TLS 1.3
// allows a GCM key.
constexpr unsigned kEpochBits = 22;

// What every key of a cluster is derived from.
struct Keyring {
  Uid cluster;
  config::Keys keys;
};

constexpr bool is_callers(KeyKind key) {
  return key == KeyKind::kSale || key == KeyKind::kOperator;
}

// Of a kind's secrets. The one that was retired last serves only to tell its users so.
enum class Which : uint8_t { kInUse, kSecond, kRetired };

// A keyring as rotations change it.
class Secrets {
 public:
  static constexpr std::array kAll{Which::kInUse, Which::kSecond, Which::kRetired};

  explicit Secrets(const Keyring& keyring) : cluster_(keyring.cluster) { set(keyring.keys); }

  void set(const config::Keys& keys);
  [[nodiscard]] const std::optional<config::Secret>& of(KeyKind kind, Which which) const {
    return secrets_[config::place_of(kind)][static_cast<size_t>(which)];
  }
  [[nodiscard]] Uid cluster() const { return cluster_; }

 private:
  Uid cluster_;
  std::array<std::array<std::optional<config::Secret>, kAll.size()>, config::kSealingKeys.size()>
      secrets_;
};

// A datagram that has its message, and is still to be sealed.
struct Draft {
  GroupId group = 0;
  KeyKind kind = KeyKind::kSale;
  bool salted = true;
  uint32_t message_bytes = 0;
  Which secret = Which::kInUse;
  Generation generation{};  // Above 0, it is sealed behind the message.

  [[nodiscard]] size_t generation_bytes() const {
    return generation == Generation{} ? 0 : sizeof generation;
  }
  [[nodiscard]] size_t size() const {
    return message_bytes + generation_bytes() + kSealBytes - (salted ? 0 : sizeof(uint64_t));
  }
  // Puts the message's two parts in their place in the datagram.
  static void write(ByteView head, ByteView tail, std::span<uint8_t> datagram);
};

// Has a run of its own, and so its own keys. Only a copy of its process shares them.
class Sealer {
 public:
  // Tests raise `first_counter` to reach the end of an epoch, and play other versions.
  explicit Sealer(const Keyring& keyring, uint64_t first_counter = 0,
                  uint8_t version = kWireVersion);

  // Seals them in place. They lie end to end in `datagrams`, and the keyring must hold their
  // secrets. The salt is drawn only now, so copies that share it also share these messages.
  void seal(std::span<const Draft> drafts, std::span<uint8_t> datagrams);
  void start_new_run();
  // Its run and its counters go on.
  void set_keys(const config::Keys& keys);

  [[nodiscard]] Run run() const { return run_; }

 private:
  struct Stream {
    uint64_t counter = 0;
    uint64_t leapt_by = 0;  // The draw of its last leap.
    uint64_t epoch = 0;     // Of the ciphers.
    std::array<std::optional<Cipher>, Secrets::kAll.size()> ciphers;
  };

  void seal_one(const Draft& draft, uint64_t draw, std::span<uint8_t> datagram);

  Secrets secrets_;
  Run run_;
  uint64_t first_counter_;
  uint8_t version_;
  absl::flat_hash_map<std::tuple<GroupId, KeyKind, bool, uint8_t>, Stream> streams_;
};

struct Opened {
  GroupId group = 0;
  Datagram datagram;
  uint8_t version = 0;  // The seal is the same in all, so that a mismatch can be named.
  std::optional<uint64_t> salt;
  bool from_retired_caller = false;  // A program of release 0.2.0.
  Which secret = Which::kInUse;
  Generation generation{};
};

class Opener {
 public:
  // Twice this many senders' keys are kept ready, at about 1 KiB each.
  static constexpr size_t kCachedKeys = 8192;

  // Accepts only the listed kinds, whose secrets the keyring must hold, and only `group` if set.
  Opener(const Keyring& keyring, std::vector<KeyKind> kinds, std::optional<GroupId> group);

  // Decrypts in place. Empty if the datagram is not authentic, or not meant for this opener.
  std::optional<Opened> open(Address from, std::span<uint8_t> sealed);
  // Forgets every sender's key, so that none outlasts its secret.
  void set_keys(const config::Keys& keys);

  [[nodiscard]] size_t cached_keys() const { return recent_.size() + older_.size(); }

 private:
  using KeyName = std::tuple<uint64_t, uint64_t, uint64_t, uint64_t>;
  struct Known {
    Cipher cipher;
    Which secret;
  };

  bool open_into(Opened& opened, std::span<uint8_t> sealed);

  Secrets secrets_;
  std::vector<KeyKind> kinds_;
  std::optional<GroupId> group_;
  // When `recent_` is full it becomes `older_`. A key in use moves back.
  absl::flat_hash_map<KeyName, Known> recent_;
  absl::flat_hash_map<KeyName, Known> older_;
  // In `recent_`. Most datagrams have the same sender as the one before.
  KeyName latest_name_{};
  Known* latest_ = nullptr;
};

}  // namespace tessera::net
