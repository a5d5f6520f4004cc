// Threads stand in for processes, over loopback.
#include <gtest/gtest.h>
#include <unistd.h>

#include "tessera/host/config/address.h"
#include "tessera/tools/check/link.h"
#include "tessera/tools/check/parallel.h"
#include "tessera/tools/cluster/ports.h"
#include "tools/check/random_history.h"

namespace tessera::check {
namespace {

constexpr uint32_t kCount = 4;

uint16_t free_ports() {
  static cluster::PortLeases ports;
  return config::parse_name(ports.lease_group(kCount).names.front()).port;
}

// As on machines that were started at different times.
Duration shift_of(size_t rank) { return std::array{5h, 0h, 9h, 1h}.at(rank); }

void on_each(const std::function<void(Exchange&)>& work) {
  const uint16_t port = free_ports();
  in_parallel(kCount, [&](size_t rank) {
    Exchange exchange({.rank = static_cast<uint32_t>(rank),
                       .count = kCount,
                       .port = port,
                       .clock_shift = shift_of(rank)});
    work(exchange);
  });
}

Verdict check_in_shares(const History& history) {
  std::array<Verdict, kCount> verdicts;
  on_each([&](Exchange& exchange) {
    exchange.measure_clocks();
    Spool spool({.memory_bytes = 20 * kKiB, .sort_bytes = 100 * kKiB});
    Recorder recorder(spool);
    for (size_t i = exchange.rank(); i < history.calls.size(); i += kCount) {
      Try call = history.calls[i];
      call.sent += shift_of(exchange.rank());
      call.ended += shift_of(exchange.rank());
      record(recorder, call);
    }
    recorder.flush();
    verdicts.at(exchange.rank()) = check(spool, exchange, 2, history.background);
  });
  for (const Verdict& verdict : verdicts) EXPECT_EQ(encode(verdict), encode(verdicts[0]));
  return verdicts[0];
}

TEST(Exchange, SharesBlobs) {
  on_each([](Exchange& exchange) {
    const Bytes mine(exchange.rank() * kMiB, exchange.rank());
    EXPECT_EQ(exchange.broadcast(Bytes{static_cast<uint8_t>(exchange.rank() + 9)}), Bytes{9});
    const std::vector<Bytes> all = exchange.gather(mine);
    EXPECT_EQ(all.size(), exchange.rank() == 0 ? kCount : 0);
    for (uint32_t rank = 0; rank < all.size(); ++rank)
      EXPECT_EQ(all.at(rank), Bytes(rank * kMiB, rank));
  });
}

TEST(Exchange, ClockBoundsHoldTheTrueOffsetAndOnlyWiden) {
  on_each([](Exchange& exchange) {
    const ClockOffset first = exchange.measure_clocks();
    const Duration truth = shift_of(0) - shift_of(exchange.rank());
    EXPECT_LE(first.least_us, truth.count());
    EXPECT_GE(first.most_us, truth.count());
    exchange.measure_clocks();
    EXPECT_LE(exchange.clocks().at(exchange.rank()).least_us, first.least_us);
    EXPECT_GE(exchange.clocks().at(exchange.rank()).most_us, first.most_us);
  });
}

TEST(Exchange, ShuffleGivesEachProcessWholeKeysAndNamesTheSenders) {
  on_each([](Exchange& exchange) {
    Spool spool;
    for (uint64_t key = 0; key < 2 * uint64_t{kCount}; ++key) {
      spool.add(key, {.bytes = Bytes(kMiB, exchange.rank())});
    }
    exchange.shuffle(spool);
    EXPECT_EQ(spool.sizes().size(), 2U);
    for (const auto& [key, size] : spool.sizes()) {
      EXPECT_EQ(size, kCount * kMiB);
      for (const Chunk& chunk : spool.take(key)) {
        EXPECT_EQ(spool.read(chunk)[0],
                  chunk.origin == Chunk::kHere ? exchange.rank() : chunk.origin);
      }
    }
  });
}

TEST(Exchange, SharesOfARightHistoryPass) {
  const History history = random_history(3, 20'000);
  const Verdict verdict = check_in_shares(history);
  EXPECT_TRUE(verdict.ok()) << examples_of(verdict);
  EXPECT_EQ(verdict.checked, history.calls.size());
  EXPECT_EQ(verdict.places_sold, history.check().places_sold);
}

TEST(Exchange, AStaleAnswerThatOnlyTwoSharesTogetherShowIsCaught) {
  History history;
  history.add(api::ReadSeatMap{}, api::Status::kUnknownEvent);
  history.time += 60'000;
  history.add(api::ReadSeatMap{}, api::Status::kUnknownEvent, kOtherShow);
  EXPECT_TRUE(check_in_shares(history).ok());
  std::swap(history.calls[0].stamp, history.calls[1].stamp);
  EXPECT_EQ(check_in_shares(history).count(Flaw::kRealTime), 1U);
}

TEST(Exchange, ALostProcessFailsTheOthers) {
  on_each([](Exchange& exchange) {
    if (exchange.rank() == 2) return;
    EXPECT_THROW(exchange.barrier(), std::runtime_error);
  });
}

TEST(Exchange, ProcessesWithDifferentPlansDoNotJoin) {
  const uint16_t port = free_ports();
  in_parallel(2, [port](size_t rank) {
    EXPECT_THROW(
        Exchange({.rank = static_cast<uint32_t>(rank), .count = 2, .port = port, .plan = rank}),
        std::runtime_error);
  });
}

TEST(Exchange, JoiningTimesOut) {
  EXPECT_THROW(Exchange({.count = 2, .port = free_ports(), .join_timeout = 50ms}),
               std::runtime_error);
}

}  // namespace
}  // namespace tessera::check
