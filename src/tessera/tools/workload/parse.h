#pragma once

#include <filesystem>
#include <span>
#include <stdexcept>

#include "tessera/tools/workload/workload.h"

namespace tessera::workload {

// Its message names the key and what is wrong with it.
struct BadWorkload : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Each override is KEY=VALUE, such as "inventory.events=80" or "fault[0].at_s=2". The value is
// TOML, or else a bare word. Both throw BadWorkload.
Workload parse_workload(std::string_view text, std::span<const std::string> overrides = {});
Workload load_workload(const std::filesystem::path& file,
                       std::span<const std::string> overrides = {});

}  // namespace tessera::workload
