#include "tessera/base/check.h"

#include <cstdlib>
#include <iostream>

namespace tessera {

void check_failed(const char* condition, const char* file, int line) {
  std::cerr << file << ':' << line << ": broken invariant: " << condition << '\n';
  std::abort();
}

}  // namespace tessera
