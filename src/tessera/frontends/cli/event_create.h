#pragma once

#include <CLI/CLI.hpp>

namespace tessera::cli {

// Adds `create` and `add-seats` under `tessera event`.
void add_event_create(CLI::App& event);
// Adds `tessera series create`.
void add_series_commands(CLI::App& app);

}  // namespace tessera::cli
