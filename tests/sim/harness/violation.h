#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace tessera::sim {

// A broken promise or invariant. It ends the run. The message starts with the check's name.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <class... Args>
void require(bool holds, fmt::format_string<Args...> message, Args&&... args) {
  if (!holds) throw Violation(fmt::format(message, std::forward<Args>(args)...));
}

}  // namespace tessera::sim
