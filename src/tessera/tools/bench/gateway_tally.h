#pragma once

#include <string>
#include <vector>

#include "tessera/replication/wire/stages.h"
#include "tessera/tools/bench/counting.h"

namespace tessera::bench {

// What a load through gateways adds to a tally.
struct GatewayTally {
  static constexpr size_t kMaxExamples = 5;

  struct Counts {
    uint64_t held_up = 0;      // Tries that found all their connections in use.
    uint64_t cut_off = 0;      // Tries whose connection failed.
    uint64_t bad_answers = 0;  // Those that the API does not allow.
    // From the metrics of the gateways that gave them, at the start and the end of the load.
    uint64_t measured = 0;
    uint64_t requests = 0;
    uint64_t cpu_us = 0;
    uint64_t waited_us = 0;  // By those requests, inside the gateways.
    uint64_t calls = 0;      // That groups answered.
    std::array<uint64_t, kStageNames.size()> stages_us{};  // Of those calls.
  };

  Counts counts;
  std::vector<std::string> examples;  // Of bad answers.

  void add_bad_answer(std::string example) {
    ++counts.bad_answers;
    if (examples.size() < kMaxExamples) examples.push_back(std::move(example));
  }

  void merge(const GatewayTally& other) {
    add_fields(counts, other.counts);
    examples.insert(examples.end(), other.examples.begin(), other.examples.end());
    examples.resize(std::min(examples.size(), kMaxExamples));
  }
};

}  // namespace tessera::bench
