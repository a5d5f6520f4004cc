#pragma once

#include <cstdlib>
#include <string_view>

namespace tessera {

// Whether TESSERA_TRIAL names this alternative design, for a comparison.
inline bool on_trial(std::string_view design) {
  static const char* const chosen = std::getenv("TESSERA_TRIAL");
  return chosen != nullptr && design == chosen;
}

}  // namespace tessera
