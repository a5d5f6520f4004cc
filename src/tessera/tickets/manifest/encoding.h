// From a file's bytes to text.
#pragma once

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

// Gives UTF-8 without a byte-order mark, or else notes a problem.
std::optional<std::string> decode_text(std::string_view bytes, const std::string& encoding,
                                       Import& import);

// What becomes of it if UTF-8 is taken for another usual encoding, or that for UTF-8: "SÃ¼d" and
// "S眉d" of "Süd", and the other way round.
std::vector<std::string> garblings_of(std::string_view label);

}  // namespace tessera::manifest
