#include "tessera/replication/pace/rhythm.h"

#include "replication/protocol/bench_top.h"

namespace tessera::pace {
namespace {

class Rhythms : public BenchTop {
 protected:
  // When that replica begins its checkpoints in a rush of ten seconds, which follows its start by
  // `lull`.
  std::vector<Duration> checkpoints(ReplicaId id, Duration lull, uint64_t mib_per_s) {
    constexpr Duration kTurn = 10ms;
    context.id = id;
    Rhythm rhythm(context);
    std::vector<Duration> times;
    uint64_t used = 0;
    for (Duration at = -lull; at < 10s; at += kTurn) {
      context.now += kTurn;
      if (at >= 0s) used += mib_per_s * kMiB / (1s / kTurn);
      if (!rhythm.is_due(used)) continue;
      rhythm.on_began();
      rhythm.on_trimmed(used = 0);
      if (at >= 0s) times.push_back(at);
    }
    return times;
  }
};

TEST_F(Rhythms, TheFirstCheckpointsOfARushAreApartHoweverLongTheLullWas) {
  for (const uint64_t mib_per_s : {80, 160, 330}) {
    for (Duration lull = 0s; lull < 7s; lull += 500ms) {
      Duration last{};
      for (const ReplicaId id : {4, 3, 2, 1, 0}) {
        const Duration first = checkpoints(id, lull, mib_per_s).front();
        EXPECT_GE(first - std::exchange(last, first), 250ms)
            << "replica " << int{id} << " at " << mib_per_s << " MiB/s, after " << lull / 1ms
            << " ms";
      }
    }
  }
}

TEST_F(Rhythms, LaterOnesKeepTheLeastGapUnlessHalfOfTheLogIsUsed) {
  const std::vector<Duration> moderate = checkpoints(0, 2s, 100);
  EXPECT_EQ(moderate.at(2) - moderate.at(1), 3s);
  const std::vector<Duration> heavy = checkpoints(0, 2s, 400);
  EXPECT_EQ(heavy.at(2) - heavy.at(1), 1280ms);
}

}  // namespace
}  // namespace tessera::pace
