#include "tessera/tools/bench/usage.h"

#include <gtest/gtest.h>

#include "tessera/tools/bench/testbed.h"

namespace tessera::bench {
namespace {

admin::Status status(uint64_t run, uint64_t replies, uint64_t stall_us = 0) {
  admin::Status status{.run = {0, run}};
  status.report.term = Term{run};
  status.report.counters.replies = replies;
  status.report.counters.longest_transfer_stall_us = stall_us;
  status.host.peak_memory_bytes = replies;
  return status;
}

TEST(UsageBook, AddsUpGrowthOverRestartsInAnyOrder) {
  UsageBook book;
  book.set_baseline({}, status(1, 1000, 900));
  book.add({}, status(1, 1300, 900));
  book.add({}, status(3, 50, 40));
  book.add({}, status(1, 1200, 900));
  book.close();
  book.add({}, status(3, 9999));
  const ReplicaUsage usage = book.usage().at(0);
  EXPECT_EQ(usage.counters.replies, 350);
  EXPECT_EQ(usage.counters.longest_transfer_stall_us, 40);
  EXPECT_EQ(usage.host.peak_memory_bytes, 1300);
  EXPECT_EQ(usage.restarts, 1);
  EXPECT_EQ(usage.terms, 2);
}

TEST(PayloadCopies, WeighsGroupsByTheirPayloads) {
  std::vector<ReplicaUsage> replicas;
  EXPECT_FALSE(payload_copies(replicas));
  for (ReplicaId id = 0; id < 5; ++id) {
    replicas.push_back({{0, id}, {.payloads_ordered = 300, .payloads_logged = 180}});
    replicas.push_back({{1, id}, {.payloads_ordered = 100, .payloads_logged = 100}});
  }
  EXPECT_DOUBLE_EQ(payload_copies(replicas).value_or(0), 3.5);

  replicas[0].restarts = 1;
  replicas[0].counters.payloads_ordered += 200;  // It applied its log again.
  EXPECT_DOUBLE_EQ(payload_copies(replicas).value_or(0), 3.5);
}

constexpr uint64_t kGiB = 1024 * kMiB;

TEST(FitSettings, WarmsNoMoreThanTheRunCanUse) {
  const auto warm_bytes = [](double requests) {
    Settings settings;
    fit_settings(settings, 5, requests, 100 * kGiB, 128 * kGiB);
    return settings.warm_bytes;
  };
  EXPECT_EQ(warm_bytes(20'000), 0);
  EXPECT_EQ(warm_bytes(512 * 1024), kGiB);
  EXPECT_EQ(warm_bytes(1e12), Settings{}.warm_bytes);
}

TEST(FitSettings, KeepsTheDefaultsUntilTheMachineIsShort) {
  Settings settings;
  fit_settings(settings, 25, 1e7, 100 * kGiB, 64 * kGiB);
  EXPECT_EQ(settings.log_bytes, Settings{}.log_bytes);
  EXPECT_EQ(settings.retained_bytes, Settings{}.retained_bytes);
  fit_settings(settings, 200, 1e7, 20 * kGiB, 64 * kGiB);
  EXPECT_LE(settings.log_bytes * 200, 10 * kGiB);
  EXPECT_LE(settings.retained_bytes * 200, 8 * kGiB);
}

}  // namespace
}  // namespace tessera::bench
