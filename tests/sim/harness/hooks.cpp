#include "sim/harness/hooks.h"

#include "sim/harness/violation.h"
#include "tessera/base/check.h"
#include "tessera/base/hooks.h"

namespace tessera {

struct sim::Hooks {
  Marks marks;
  std::string planted_bug;
};

namespace {
thread_local sim::Hooks own_hooks;
thread_local sim::Hooks* shared_hooks = nullptr;
}  // namespace

sim::Hooks& sim::hooks_of_this_thread() {
  return shared_hooks != nullptr ? *shared_hooks : own_hooks;
}
void sim::share_hooks(Hooks& hooks) { shared_hooks = &hooks; }

sim::Marks& sim::reached_marks() { return hooks_of_this_thread().marks; }

sim::PlantedBug::PlantedBug(std::string name) {
  hooks_of_this_thread().planted_bug = std::move(name);
}
sim::PlantedBug::~PlantedBug() { hooks_of_this_thread().planted_bug.clear(); }

void hooks::reach(std::string_view mark) {
  sim::Marks& marks = sim::reached_marks();
  auto found = marks.find(mark);
  if (found == marks.end()) found = marks.emplace(mark, 0).first;
  ++found->second;
}

bool hooks::planted(std::string_view bug) { return bug == sim::hooks_of_this_thread().planted_bug; }

bool hooks::simulated() { return true; }

// Stands in for base's, which aborts, so that a broken invariant ends one seed and not the batch.
void check_failed(const char* condition, const char* file, int line) {
  throw sim::Violation(fmt::format("invariant: {} at {}:{}", condition, file, line));
}

}  // namespace tessera
