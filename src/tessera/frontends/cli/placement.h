#pragma once

#include <CLI/CLI.hpp>

namespace tessera::cli {

// Adds move, where, pin and unpin to `tessera event`.
void add_event_placement(CLI::App& event);

}  // namespace tessera::cli
