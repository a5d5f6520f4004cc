// What the first share asks of the replicas themselves.
#pragma once

#include <stop_token>

#include "tessera/tools/bench/plan.h"
#include "tessera/tools/bench/usage.h"

namespace tessera::bench {

// Returns false at once if a stop is requested.
bool sleep_until(Instant until, const std::stop_token& stop);

// Samples every replica's counters from `start` to the end of the load, then closes the book.
void watch_usage(const Plan& plan, Instant start, UsageBook& book, const std::stop_token& stop);

struct Comparison {
  uint64_t compared = 0;
  std::vector<std::string> left_out;  // Each replica that was not compared, and why.
  std::vector<std::string> problems;
  bool differ = false;
};

// One answer for each of a group's replicas. At least `needed` must be digests at `at`, and all
// such must be equal.
Comparison judge_digests(GroupId group, Index at, size_t needed,
                         const std::vector<admin::Answered<admin::StateDigest>>& answers);

// Compares the state digests of each group's replicas at one index. Unless `all_must_answer`, it
// does without a minority that is down, or that does not get there within the plan's patience.
Comparison compare_replicas(const Plan& plan, bool all_must_answer);

}  // namespace tessera::bench
