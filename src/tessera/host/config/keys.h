// A cluster's secrets: one file each, so that a host gets only those that it needs.
#pragma once

#include <array>
#include <filesystem>
#include <optional>

#include "tessera/base/heritage.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::config {

using Secret = std::array<uint8_t, 32>;

enum class Holder : uint8_t {
  kSale,      // A web host: sale.key.
  kOperator,  // operator.key.
  kReplica,   // Both of those, replica.key and service.key.
};

// The secrets that seal datagrams, which can be rotated.
constexpr std::array kSealingKeys{KeyKind::kSale, KeyKind::kOperator, KeyKind::kReplica};

// In that list. A reply has its call's secret.
constexpr size_t place_of(KeyKind kind) { return static_cast<size_t>(kind) % kSealingKeys.size(); }
static_assert(place_of(KeyKind::kSaleReply) == 0 && place_of(KeyKind::kOperatorReply) == 1);

// During a rotation it is accepted beside the one in use.
struct SecondKey {
  Secret secret{};
  bool is_next = true;  // Or else the previous one.
  bool operator==(const SecondKey&) const = default;
};

// They name secrets without giving them away. Zero stands for none.
struct Fingerprints {
  uint64_t in_use = 0;
  uint64_t second = 0;
  bool second_is_next = false;
  bool operator==(const Fingerprints&) const = default;
};

struct Keys {
  std::optional<Secret> sale;
  std::optional<Secret> operators;
  std::optional<Secret> replica;
  std::optional<Secret> service;  // Makes hold IDs unguessable.
  // In a restored cluster this does so in its place. It follows that key in the same file.
  std::optional<Heritage> inherited;
  std::array<std::optional<SecondKey>, kSealingKeys.size()> second;
  // If set, whoever seals with these keys follows their files there.
  std::filesystem::path folder;

  bool operator==(const Keys&) const = default;

  [[nodiscard]] const std::optional<Secret>& in_use(KeyKind kind) const;
  [[nodiscard]] std::optional<Secret> second_of(KeyKind kind) const;
  [[nodiscard]] Fingerprints fingerprints(KeyKind kind) const;
  // For the service: those two. Empty without them.
  [[nodiscard]] Bytes service_secret() const;
};

// Tells two keys apart, and gives neither away. It is 0 only for none.
uint16_t tag_of(const std::optional<Secret>& key);

Uid random_uid();
Keys generate_keys();

// The folder `keys` beside the cluster file.
std::filesystem::path default_key_folder(const std::filesystem::path& cluster_file);
// Reads the holder's secrets and no others. Throws Error if one is missing or malformed, or if
// other users may read it.
Keys load_keys(const std::filesystem::path& folder, Holder holder);
// Reads one sealing key again, from `keys.folder`. Throws likewise, and then changes nothing.
void load_key(Keys& keys, KeyKind kind);
std::filesystem::path key_file(const std::filesystem::path& folder, KeyKind kind);
// What such a file holds.
std::string key_text(const Secret& in_use, const std::optional<SecondKey>& second);
// Writes files of mode 0600. Throws Error rather than overwrite one.
void save_keys(const Keys& keys, const std::filesystem::path& folder);

}  // namespace tessera::config
