#include "tessera/tools/check/checker.h"

#include <algorithm>
#include <atomic>

#include "tessera/host/os/cores.h"
#include "tessera/tools/check/link.h"
#include "tessera/tools/check/parallel.h"
#include "tessera/tools/check/replay.h"

namespace tessera::check {
namespace {

// Hands a spool's keys to threads, largest first, so that the longest job starts at once.
class Keys {
 public:
  explicit Keys(Spool& spool) {
    for (const auto& [key, size] : spool.sizes()) by_size_.emplace_back(size, key);
    std::ranges::sort(by_size_, std::greater());
  }

  std::optional<uint64_t> next() {
    const size_t index = next_++;
    return index < by_size_.size() ? std::optional(by_size_[index].second) : std::nullopt;
  }

 private:
  std::vector<std::pair<uint64_t, uint64_t>> by_size_;
  std::atomic<size_t> next_ = 0;
};

// What one thread, or one process, found.
struct Findings {
  Verdict verdict;
  std::vector<BlockEdges> blocks;
};

Findings merged(const std::vector<Findings>& parts) {
  Findings all;
  for (const Findings& part : parts) {
    all.verdict.merge(part.verdict);
    all.blocks.insert(all.blocks.end(), part.blocks.begin(), part.blocks.end());
  }
  return all;
}

}  // namespace

Verdict check(Spool& spool, Exchange& exchange, unsigned threads, Background background) {
  std::vector<api::Standstill>& standstills = background.standstills;
  std::vector<api::Arrival>& arrivals = background.arrivals;
  std::ranges::sort(standstills, {}, key_of);
  std::ranges::sort(arrivals, {}, [](const api::Arrival& arrival) {
    return std::pair(arrival.event, arrival.first);
  });
  std::vector<Findings> findings(threads == 0 ? os::usable_cores() : threads);
  exchange.measure_clocks();

  Spool marks(spool.options());
  exchange.shuffle(spool);
  Keys events(spool);
  in_parallel(findings.size(), [&](size_t thread) {
    MarkWriter writer(marks);
    Verdict verdict;  // Local, so that threads don't count in one cache line.
    while (const auto event = events.next()) {
      check_event(*event, spool, exchange, background, writer, verdict);
    }
    writer.flush();
    findings[thread].verdict = verdict;
  });

  exchange.shuffle(marks);
  Keys blocks(marks);
  in_parallel(findings.size(), [&](size_t thread) {
    Findings& found = findings[thread];
    while (const auto block = blocks.next()) {
      found.blocks.push_back(check_block(*block, marks, standstills, found.verdict));
    }
  });

  std::vector<Findings> by_rank;
  for (const Bytes& blob : exchange.gather(encode(merged(findings)))) {
    by_rank.push_back(understand<Findings>(blob));
  }
  Findings all = merged(by_rank);
  check_between_blocks(std::move(all.blocks), standstills, all.verdict);
  for (const ClockOffset& clock : exchange.clocks()) {
    all.verdict.clock_error_us =
        std::max<uint64_t>(all.verdict.clock_error_us, clock.error().count());
  }
  return understand<Verdict>(exchange.broadcast(encode(all.verdict)));
}

Verdict check(Spool& spool, unsigned threads, Background background) {
  Exchange alone;
  return check(spool, alone, threads, std::move(background));
}

}  // namespace tessera::check
