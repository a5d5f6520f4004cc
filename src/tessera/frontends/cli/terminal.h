#pragma once

#include <string>

namespace tessera::cli {

// Spells out control characters, as JSON does, so that someone else's text cannot steer a terminal.
// Those in `spared` stay.
std::string escape_controls(std::string_view text, std::string_view spared = "");

}  // namespace tessera::cli
