// From a file's bytes to text.
#pragma once

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

// Gives UTF-8 without a byte-order mark, or else notes a problem.
std::optional<std::string> decode_text(std::string_view bytes, const std::string& encoding,
                                       Import& import);

}  // namespace tessera::manifest
