#pragma once

#include <CLI/CLI.hpp>

#include "tessera/tools/bench/run.h"

namespace tessera::cli {

// The flags that send a benchmark's load through gateways.
struct BenchGateways {
  struct Files {
    std::filesystem::path cluster;
    std::filesystem::path keys;
    std::filesystem::path scratch;
  };

  std::vector<std::string> urls;  // Of running ones. Only `bench` has a flag for it.
  size_t local = 0;
  size_t threads = 0;
  bool by_group = false;
  size_t connections = bench::Gateways{}.connections;
  bool http2 = false;
  size_t batch_items = 0;
  bool counted_keys = false;
  std::string certificate;
  std::string key;

  void add_to(CLI::App& command);
  // Throws std::runtime_error for flags that would have no effect.
  void validate() const;
  // As bench::run, with the gateways if there are any.
  bench::Results run(bench::Plan& plan, bench::Testbed* testbed, const Files& files) const;
};

}  // namespace tessera::cli
