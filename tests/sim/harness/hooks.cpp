#include "sim/harness/hooks.h"

#include "sim/harness/violation.h"
#include "tessera/base/check.h"
#include "tessera/base/hooks.h"

namespace tessera {
namespace {
thread_local sim::Marks marks;
thread_local std::string planted_bug;
}  // namespace

sim::Marks& sim::reached_marks() { return marks; }

sim::PlantedBug::PlantedBug(std::string name) { planted_bug = std::move(name); }
sim::PlantedBug::~PlantedBug() { planted_bug.clear(); }

void hooks::reach(std::string_view mark) {
  auto found = marks.find(mark);
  if (found == marks.end()) found = marks.emplace(mark, 0).first;
  ++found->second;
}

bool hooks::planted(std::string_view bug) { return bug == planted_bug; }

// Stands in for base's, which aborts, so that a broken invariant ends one seed and not the batch.
void check_failed(const char* condition, const char* file, int line) {
  throw sim::Violation(fmt::format("invariant: {} at {}:{}", condition, file, line));
}

}  // namespace tessera
