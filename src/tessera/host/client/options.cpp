#include "tessera/host/client/options.h"

namespace tessera::client {

Options load_options(const std::filesystem::path& cluster_file, KeyKind role,
                     const std::filesystem::path& key_folder) {
  const auto holder = role == KeyKind::kSale ? config::Holder::kSale : config::Holder::kOperator;
  const auto folder = key_folder.empty() ? config::default_key_folder(cluster_file) : key_folder;
  return {.cluster = config::load_cluster(cluster_file),
          .keys = config::load_keys(folder, holder),
          .role = role,
          .cluster_file = std::filesystem::absolute(cluster_file)};
}

}  // namespace tessera::client
