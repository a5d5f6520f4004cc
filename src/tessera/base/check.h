#pragma once

namespace tessera {
[[noreturn]] void check_failed(const char* condition, const char* file, int line);
}  // namespace tessera

// An invariant, kept in release builds. Outside input is filtered before it can reach one.
#define TESSERA_CHECK(condition) \
  ((condition) ? void() : ::tessera::check_failed(#condition, __FILE__, __LINE__))
