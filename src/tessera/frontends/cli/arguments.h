// The rules that every command's arguments follow.
#pragma once

#include <CLI/CLI.hpp>

namespace tessera::cli {

// Parses the command line and runs its command. Left to itself, the parser takes an empty word for
// 0 or for an absent option, and 010 for eight. Here an empty word is refused wherever it stands,
// and whole numbers are decimal. Throws CLI::ParseError.
void parse_strictly(CLI::App& app, int argc, const char* const* argv);

}  // namespace tessera::cli
