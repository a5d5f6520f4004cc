#include "tessera/host/rocks/pacer.h"

#include <gtest/gtest.h>

namespace tessera::state {
namespace {

// On a disk that takes no time. Returns how long it took.
Duration write_checkpoint(Pacer& pacer, uint64_t bytes, Instant& now) {
  const Instant began = now;
  pacer.plan(bytes, now);
  for (uint64_t done = 0; done < bytes; done += Pacer::kPieceBytes)
    now = std::max(now, pacer.admit(Pacer::kPieceBytes, rocksdb::Env::IO_HIGH, now));
  return now - began;
}

TEST(Pacer, SpreadsACheckpointOverAThirdOfItsPeriodOrOfThreeSeconds) {
  Pacer pacer;
  Instant now(1h);
  constexpr double kWaitedFor = 179.0 / 180;  // A pause has earned the first piece.
  const Duration after_a_lull = write_checkpoint(pacer, 180 * kMiB, now);
  EXPECT_NEAR(after_a_lull / 1.0ms, 1000 * kWaitedFor, 3);
  now += 1800ms - after_a_lull;
  EXPECT_NEAR(write_checkpoint(pacer, 180 * kMiB, now) / 1.0ms, 600 * kWaitedFor, 3);
  now += 1h;
  EXPECT_LT(write_checkpoint(pacer, 2 * Pacer::kPieceBytes, now), 8ms);
}

TEST(Pacer, GetsOutOfTheWayOfCheckpointsThatFollowAtOnce) {
  Pacer pacer;
  Instant now(1h);
  Duration last = write_checkpoint(pacer, 60 * kMiB, now);
  for (int i = 0; i < 5; ++i) {
    const Duration next = write_checkpoint(pacer, 60 * kMiB, now);
    EXPECT_LE(next, std::exchange(last, next) / 3 + 1ms);
  }
  EXPECT_LT(last, 5ms);
  EXPECT_EQ(pacer.GetSingleBurstBytes(), Pacer::kPieceBytes);
}

TEST(Pacer, ACompactionHoldsUpNoCheckpoint) {
  Pacer pacer;
  const Instant now(1h);
  EXPECT_GT(pacer.admit(4 * Pacer::kPieceBytes, rocksdb::Env::IO_LOW, now), now);
  EXPECT_LE(pacer.admit(Pacer::kPieceBytes, rocksdb::Env::IO_HIGH, now), now);
}

}  // namespace
}  // namespace tessera::state
