// Calls are shed in the clients, so only those can tell the group what it was really offered.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace tessera::wire {

// Before this format a replica may read both fields of a Shed as one count, so its tag stays 0.
constexpr uint8_t kShedTagFormat = 6;

// A number of calls that were given up unsent, and the scope of one of them that was drawn at
// random. Over many bodies, each scope is so charged with about as many calls as it lost.
struct Shed {
  using RawEncoding = void;
  uint32_t calls = 0;
  uint32_t tag = 0;  // 0 names no scope.

  static constexpr uint32_t tag_of(uint64_t scope) { return mix(scope) | 1; }

  // `salt` differs from one call to the next.
  void add(Shed more, uint64_t salt) {
    calls += std::min(more.calls, UINT32_MAX - calls);
    if ((uint64_t{mix(salt)} * calls) >> 32 < more.calls) tag = more.tag;
  }

  static constexpr uint32_t mix(uint64_t number) {
    for (int round = 0; round < 2; ++round) number = (number ^ (number >> 32)) * 0x9e3779b97f4a7c15;
    return static_cast<uint32_t>(number >> 32);
  }
};

using ShedByTag = std::map<uint32_t, uint64_t>;

}  // namespace tessera::wire
