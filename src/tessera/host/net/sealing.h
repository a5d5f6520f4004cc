// Authenticated encryption of datagrams. See docs/sealing.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "tessera/host/config/keys.h"
#include "tessera/host/os/forks.h"
#include "tessera/replication/ports/network.h"
#include "tessera/replication/wire/limits.h"

struct evp_cipher_ctx_st;

namespace tessera::net {

// One key seals 2^22 datagrams, which is at most 2^34 AES blocks: within the 2^34.5 that TLS 1.3
// allows a GCM key.
constexpr unsigned kEpochBits = 22;

// What every key of a cluster is derived from.
struct Keyring {
  Uid cluster;
  config::Keys keys;
};

struct FreeCipher {
  void operator()(evp_cipher_ctx_st* context) const;
};
using Cipher = std::unique_ptr<evp_cipher_ctx_st, FreeCipher>;

// Draws a run of its own, so that no two sealers can ever share a key and a nonce.
class Sealer {
 public:
  // Tests raise `first_counter` to reach the end of an epoch, and play other versions.
  explicit Sealer(const Keyring& keyring, uint64_t first_counter = 0,
                  uint8_t version = kWireVersion);

  // `out` is kSealBytes longer than the two parts. The keyring must hold the kind's secret. In the
  // child of a fork, an inherited sealer ends the process, since it would repeat nonces.
  void seal(GroupId group, KeyKind kind, ByteView head, ByteView tail, std::span<uint8_t> out);

  [[nodiscard]] Run run() const { return run_; }

 private:
  struct Stream {
    uint64_t counter = 0;
    Cipher cipher;
  };

  Keyring keyring_;
  Run run_;
  os::Birthplace birthplace_;
  uint64_t first_counter_;
  uint8_t version_;
  absl::flat_hash_map<std::pair<GroupId, KeyKind>, Stream> streams_;
};

struct Opened {
  GroupId group = 0;
  Datagram datagram;
  uint8_t version = 0;  // The seal is the same in all, so that a mismatch can be named.
};

class Opener {
 public:
  // Twice this many senders' keys are kept ready, at about 1 KiB each.
  static constexpr size_t kCachedKeys = 8192;

  // Accepts only the listed kinds, whose secrets the keyring must hold, and only `group` if set.
  Opener(const Keyring& keyring, std::vector<KeyKind> kinds, std::optional<GroupId> group);

  // Decrypts in place. Empty if the datagram is not authentic, or not meant for this opener.
  std::optional<Opened> open(Address from, std::span<uint8_t> sealed);

  [[nodiscard]] size_t cached_keys() const { return recent_.size() + older_.size(); }

 private:
  using KeyName = std::array<uint64_t, 4>;

  Keyring keyring_;
  std::vector<KeyKind> kinds_;
  std::optional<GroupId> group_;
  // When `recent_` is full it becomes `older_`. A key in use moves back.
  absl::flat_hash_map<KeyName, Cipher> recent_;
  absl::flat_hash_map<KeyName, Cipher> older_;
};

}  // namespace tessera::net
