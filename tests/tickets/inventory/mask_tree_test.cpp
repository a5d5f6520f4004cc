#include "tessera/tickets/inventory/mask_tree.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace tessera::inventory {
namespace {

RC_GTEST_PROP(MaskTree, FindsWhatAScanFinds, ()) {
  const auto below = [](uint32_t end) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint32_t>(0, end));
  };
  const uint32_t size = 1 + *rc::gen::inRange<uint32_t>(0, 1000);
  MaskTree tree(size);
  std::vector<uint64_t> masks(size);
  for (int step = 0; step < 100; ++step) {
    const uint32_t at = below(size);
    tree.set(at, masks[at] = below(8));
    const uint32_t end = below(size + 1);
    const uint32_t begin = step % 4 == 0 ? 0 : below(end + 1);
    const uint64_t wanted = below(8);
    uint32_t expected = begin;
    while (expected < end && (masks[expected] & wanted) == 0) ++expected;
    RC_ASSERT(tree.find(begin, end, wanted) == expected);
  }
}

}  // namespace
}  // namespace tessera::inventory
