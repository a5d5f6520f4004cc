#include "tessera/replication/transfers/slots.h"

#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

class Slots : public BenchTop {
 protected:
  Slots() {
    hear(1, {}, kFirstRun);
    while (slots.has_free()) slots.fetch(1, wire::EntriesChunk{Index{1}, 1});
    asks = take_sent<wire::ChunkAsk>();
  }
  void complete(size_t slot, tessera::Run run) {
    slots.on_piece(1, run, {asks.at(slot).second.transfer, 1, 0, 1}, bytes_of("x"));
  }

  static constexpr tessera::Run kFirstRun{1, 1};
  transfers::Slots slots{context, roster, post};
  std::vector<std::pair<ReplicaId, wire::ChunkAsk>> asks;
};

TEST_F(Slots, GiveChunksInTheOrderAsked) {
  complete(1, kFirstRun);
  EXPECT_FALSE(slots.take());
  complete(0, kFirstRun);
  EXPECT_TRUE(slots.take() && slots.take());
  EXPECT_EQ(slots.used(), 6);
}

TEST_F(Slots, AskForHugeChunksAPartAtATime) {
  const auto bytes_in = [](const auto& sent) {
    size_t bytes = 0;
    for (const auto& [to, ask] : sent) bytes += ask.ranges.at(0).size();
    return bytes;
  };
  EXPECT_EQ(bytes_in(asks), 256 * kKiB);
  for (const auto& [to, ask] : asks) {
    slots.on_piece(1, kFirstRun, {ask.transfer, kMiB, 0, 1}, bytes_of("x"));
  }
  EXPECT_NEAR(bytes_in(take_sent<wire::ChunkAsk>()), 128 * kKiB, 100);
}

TEST_F(Slots, AreFreedAtOnceByANewTerm) {
  context.term = next(context.term);
  EXPECT_TRUE(slots.poll());
  complete(0, kFirstRun);
  EXPECT_FALSE(slots.take());
  EXPECT_EQ(context.counters.slots_fenced, 8);
}

TEST_F(Slots, AreFreedAtOnceByARestartedSender) {
  hear(1, {}, {2, 2});
  EXPECT_TRUE(slots.poll());
  EXPECT_EQ(slots.used(), 0);
}

TEST_F(Slots, AreFreedBySilence) {
  const Instant start = context.now;
  while (!slots.poll()) context.now += 10ms;
  EXPECT_EQ(context.now - start, 400ms);
}

TEST_F(Slots, TakeWhatRepairsLeaveOfTheWindowButAtLeastAQuarter) {
  const size_t alone = slots.chunk_bytes();
  context.pulls.set_repairs_awaited(64 * kKiB);
  EXPECT_EQ(slots.chunk_bytes(), alone / 2);
  context.pulls.set_repairs_awaited(kMiB);
  EXPECT_EQ(slots.chunk_bytes(), alone / 4);
}

TEST_F(Slots, CountAWaitBehindStalePiecesAsAStall) {
  for (int i = 0; i < 100; ++i) {
    context.now += 10ms;
    slots.on_piece(1, kFirstRun, {asks.front().second.transfer - 1, 1, 0, 1}, bytes_of("x"));
    ASSERT_FALSE(slots.poll());
  }
  EXPECT_EQ(context.counters.longest_transfer_stall_us, 1'000'000);
}

}  // namespace
}  // namespace tessera
