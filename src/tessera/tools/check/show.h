// Encoded commands and results as short text, for a verdict's examples.
#pragma once

#include <string>

#include "tessera/base/bytes.h"

namespace tessera::check {

// The type's name, then its fields in order: "Purchased{7, 10000}".
std::string show_command(ByteView command);
std::string show_result(ByteView result);

}  // namespace tessera::check
