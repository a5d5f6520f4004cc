#include <gtest/gtest.h>

#include "config/scratch.h"
#include "store/helpers.h"
#include "tessera/rocks/rocks_backend.h"

namespace tessera::store {
namespace {

uint64_t live_file_bytes(Backend& backend) {
  const auto frozen = backend.export_newest();
  uint64_t bytes = 0;
  for (const SnapshotFile& file : frozen->snapshot().files) bytes += file.size;
  return bytes;
}

TEST(Space, DroppedEventsLeaveTheDiskThoughAnotherSharesTheirFiles) {
  constexpr uint64_t kLasting = 0;
  constexpr uint64_t kMaxRounds = 200;
  const Scratch temp;
  const auto backend = open_rocks_backend(temp / "state");
  Store store(backend);
  const Bytes small(kLargeValueBytes, 1);
  const Bytes large(4 * kMiB, 2);
  uint64_t round = 0;
  do {
    ASSERT_LT(++round, kMaxRounds);
    store.put(Key::of_event(kLasting, 0).add(round), small);
    store.put(Key::of_event(round + 1, 0), large);
    store.drop_event(round);
    store.freeze({})();
  } while (live_file_bytes(*backend) > round * large.size() * 3 / 4);
  EXPECT_EQ(contents_of(*store.view(), Key::of_event(kLasting, 0)).size(), round);
}

}  // namespace
}  // namespace tessera::store
