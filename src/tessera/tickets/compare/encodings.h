// "ü" may be one character, or a letter and a combining mark. Both look the same, and a file's
// labels stay as it wrote them, so a look-up that misses tries the other encoding.
#pragma once

#include <string>
#include <vector>

namespace tessera::compare {

// The label itself, and then its composed and decomposed forms (NFC and NFD) if those differ.
std::vector<std::string> encodings_of(std::string_view label);

}  // namespace tessera::compare
