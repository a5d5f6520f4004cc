#pragma once

#include <stdexcept>

namespace tessera::config {

// Bad input from the operator. The text names the file or value, and what is wrong with it.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace tessera::config
