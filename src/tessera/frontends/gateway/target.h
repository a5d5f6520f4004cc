// A request's target, taken apart and decoded.
#pragma once

#include "tessera/tickets/json/fields.h"

namespace tessera::gateway {

struct Target {
  absl::InlinedVector<std::string_view, 6> segments;  // In the text, or in `decoded`.
  std::unique_ptr<std::vector<std::string>> decoded;
  json::Object query;  // Its values are strings.
};

// Throws json::Error.
Target parse_target(std::string_view text);

}  // namespace tessera::gateway
