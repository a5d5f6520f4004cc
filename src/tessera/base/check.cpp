#include "tessera/base/check.h"

#include <cstdlib>
#include <iostream>

#include "tessera/base/last_words.h"

namespace tessera {

void check_failed(const char* condition, const char* file, int line) {
  end_soon(Exit::kAbort);
  std::cerr << file << ':' << line << ": broken invariant: " << condition << '\n';
  std::abort();
}

}  // namespace tessera
