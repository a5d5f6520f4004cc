// Test hooks. They compile to nothing unless TESSERA_TEST_HOOKS is defined.
#pragma once

#ifdef TESSERA_TEST_HOOKS

#include <string_view>

namespace tessera::hooks {
void reach(std::string_view mark);
bool planted(std::string_view bug);
bool simulated();
}  // namespace tessera::hooks

// Records that a rare branch ran, so that a test can prove it got there.
#define TESSERA_MARK(name) ::tessera::hooks::reach(name)
// True while a test has planted the named bug, to show that the checks catch it.
#define TESSERA_PLANTED(name) ::tessera::hooks::planted(name)
// True in the simulator, whose small states would never reach some limits.
#define TESSERA_SIMULATED ::tessera::hooks::simulated()

#else

#define TESSERA_MARK(name) void()
#define TESSERA_PLANTED(name) false
#define TESSERA_SIMULATED false

#endif
