// The one rule for whether two labels could be the same label, spelt in two ways.
#pragma once

#include <string>

namespace tessera::compare {

// Equal for labels that differ only in:
// - letter case, letter width, the script of their digits, or how their accents are encoded;
// - the accents, strokes and ligatures in words, which capitals and foreign keyboards often lose.
//   Row Ñ is not row N, nor ÑÑ row NN;
// - spaces, invisible characters, the style of dashes and apostrophes, or a final full stop;
// - a dash, a stop or an underscore within them, unless it parts two numbers;
// - the leading zeros of a number, or a final ".0".
// It takes any bytes. Replicas decide by it, so a change needs a new format of requests.
std::string likeness(std::string_view label);

}  // namespace tessera::compare
