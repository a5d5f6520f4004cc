#pragma once

#include <memory>

#include "tessera/host/config/cluster.h"
#include "tessera/host/config/keys.h"
#include "tessera/host/net/loss.h"

namespace tessera::net {
class Gazetteer;
}

namespace tessera::client {

struct Options {
  config::Cluster cluster;
  config::Keys keys;
  KeyKind role = KeyKind::kSale;  // Or kOperator. `keys` needs only that secret.
  // If set, it is read again when it changes, for new names and groups.
  std::filesystem::path cluster_file;
  // If set, it assigns IDs with this `client` and a plain count, in place of random ones. Two
  // clients must never share one, so such a client must not be restored or cloned.
  std::optional<Uid> uid;
  net::Loss loss;  // Injected into all that it sends.
  // For a replica's own client: this group is still called once the file says that it has retired.
  std::optional<GroupId> own_group;
  // Where groups have moved to, for clients that are to share that. Otherwise each has its own,
  // which it keeps in the user's state directory if `cluster_file` is set.
  std::shared_ptr<net::Gazetteer> gazetteer;
  // For a replica's mover: its share of a full group, in other clients' shares.
  uint8_t windows = 1;
};

// Reads the cluster file and the role's key. `key_folder` defaults to `keys` beside the file.
// Throws config::Error.
Options load_options(const std::filesystem::path& cluster_file, KeyKind role = KeyKind::kSale,
                     const std::filesystem::path& key_folder = {});

}  // namespace tessera::client
