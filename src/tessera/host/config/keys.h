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

struct Keys {
  std::optional<Secret> sale;
  std::optional<Secret> operators;
  std::optional<Secret> replica;
  std::optional<Secret> service;  // Makes hold IDs unguessable.
  // In a restored cluster this does so in its place. It follows that key in the same file.
  std::optional<Heritage> inherited;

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
// Writes files of mode 0600. Throws Error rather than overwrite one.
void save_keys(const Keys& keys, const std::filesystem::path& folder);

}  // namespace tessera::config
