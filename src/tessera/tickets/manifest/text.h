// From a file's bytes to text, and from text to what a message shows.
#pragma once

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

// Gives UTF-8 without a byte-order mark, or else notes a problem.
std::optional<std::string> decode_text(std::string_view bytes, const std::string& encoding,
                                       Import& import);

// Takes one line off the text, with its ending of LF, CR LF or CR.
std::string_view take_line(std::string_view& text);
std::string_view trim(std::string_view cell);

// For looking up our own words in any letter case or width, and with or without a final full stop.
std::string folded(std::string_view word);
// Whether no reader could tell them apart: they differ in how accents or spaces are encoded.
bool looks_the_same(std::string_view one, std::string_view other);

// A cell as a message shows it: in quotes, escaped and cut short.
std::string quoted(std::string_view cell);

}  // namespace tessera::manifest
