#pragma once

#include <CLI/CLI.hpp>

namespace tessera::cli {

// The subcommands of `event` that change it while it sells, but for add-seats.
void add_corrections(CLI::App& event);

}  // namespace tessera::cli
