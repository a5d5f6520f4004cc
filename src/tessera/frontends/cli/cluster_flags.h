#pragma once

#include <CLI/CLI.hpp>

#include "tessera/host/config/cluster.h"
#include "tessera/host/config/keys.h"
#include "tessera/host/config/layout.h"

namespace tessera::cli {

constexpr const char* kDefaultFolder = "tessera-cluster";

inline std::string variable_or(const char* name, std::string unset) {
  const char* value = secure_getenv(name);
  return value != nullptr && *value != '\0' ? value : std::move(unset);
}

// The flags by which a subcommand finds its cluster: --config and --keys. The environment gives
// only their defaults. The parser would apply it once more for each subcommand that was not given.
struct ClusterFlags {
  std::string file = variable_or("TESSERA_CONFIG", config::cluster_file_in(kDefaultFolder));
  std::string keys = variable_or("TESSERA_KEYS", "");

  void add_to(CLI::App& command) {
    command.add_option("-c,--config", file, "The cluster file (default: TESSERA_CONFIG, if set)")
        ->capture_default_str();
    command.add_option("--keys", keys,
                       "The key folder (default: TESSERA_KEYS, or keys beside the cluster file)");
  }

  [[nodiscard]] std::filesystem::path key_folder() const {
    return keys.empty() ? config::default_key_folder(file) : std::filesystem::path(keys);
  }
};

}  // namespace tessera::cli
