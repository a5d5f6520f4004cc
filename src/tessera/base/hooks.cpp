#include "tessera/base/hooks.h"

#ifdef TESSERA_TEST_HOOKS

// For a build in which every program has the hooks. The simulator links its own in place of these.
namespace tessera::hooks {
[[gnu::weak]] void reach(std::string_view /*mark*/) {}
[[gnu::weak]] bool planted(std::string_view /*bug*/) { return false; }
[[gnu::weak]] bool simulated() { return false; }
}  // namespace tessera::hooks

#endif
