#pragma once

#include <CLI/CLI.hpp>

#include "tessera/host/config/cluster.h"
#include "tessera/host/config/keys.h"
#include "tessera/host/config/layout.h"

namespace tessera::cli {

constexpr const char* kDefaultFolder = "tessera-cluster";

// The flags by which a subcommand finds its cluster: --config and --keys.
struct ClusterFlags {
  std::string file = config::cluster_file_in(kDefaultFolder);
  std::string keys;

  void add_to(CLI::App& command) {
    command.add_option("-c,--config", file, "The cluster file")
        ->envname("TESSERA_CONFIG")
        ->capture_default_str();
    command.add_option("--keys", keys, "The key folder (default: keys, beside the cluster file)")
        ->envname("TESSERA_KEYS");
  }

  [[nodiscard]] std::filesystem::path key_folder() const {
    return keys.empty() ? config::default_key_folder(file) : std::filesystem::path(keys);
  }
};

}  // namespace tessera::cli
