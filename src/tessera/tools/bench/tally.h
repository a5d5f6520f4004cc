// What clients saw. Each thread keeps a tally, and those of all threads and machines add up.
#pragma once

#include "tessera/replication/channel/channel.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tools/bench/gateway_tally.h"
#include "tessera/tools/bench/histogram.h"
#include "tessera/tools/bench/request.h"
#include "tessera/tools/bench/stage_tally.h"

namespace tessera::bench {

// How an offered request ended. Refusals follow these, as kRefused plus their api::Status.
enum class Outcome : uint8_t {
  // Those up to kRefunded changed the state.
  kHeld,
  kPurchased,
  kReleased,
  kPackageHeld,
  kExchanged,
  kTransferred,
  kJoined,  // Also for a buyer who was waiting already.
  kLeft,
  kRefunded,
  kAvailabilityRead,
  kOrderRead,
  kEntryRead,
  kOffersRead,
  kRepeated,  // A repeat that got the original result, whatever that was.
  kShed,
  kUnanswered,
  kRefused,
};
constexpr size_t kOutcomeCount = static_cast<size_t>(Outcome::kRefused) + api::kStatusCount;
Outcome outcome_of(const Request& request, const api::Result& result);
std::string_view name_of(Outcome outcome);

// One bit for each millisecond of the run.
struct Marks {
  std::vector<uint64_t> words;

  void set(Duration from, Duration through);
  [[nodiscard]] bool at(size_t ms) const;
  void merge(const Marks& other);
};

struct Second {
  uint64_t answered = 0;  // Answers that arrived in it.
  CoarseHistogram waits;  // Of the requests offered in it.
  uint64_t changed = 0;   // Those of them that changed the state.

  void merge(const Second& other);
};

struct GroupTally {
  std::vector<Second> seconds;
  Marks waiting;
  Marks answering;

  // Of those that reach in between these times.
  [[nodiscard]] Duration longest_silence(Duration from = {},
                                         Duration until = Duration::max()) const;
};

// A thread that makes load.
struct Generator {
  std::string host;
  uint32_t share = 0;
  uint32_t thread = 0;
  uint64_t cpu_us = 0;
  FineHistogram lag;  // How long after its intended time the thread got to each request.
  std::vector<uint64_t> most_lag_us;  // By the second of that intended time.

  void count(Duration intended, Duration late);
};

// Times count from the start of the run.
struct Ending {
  GroupId group = 0;
  Outcome outcome = Outcome::kUnanswered;
  bool purchase = false;
  bool was_shed = false;  // Even if a retry was then answered, it counts as infinitely late.
  Duration intended{};
  Duration ended{};
  Stages stages;
};

struct Tally {
  std::array<uint64_t, kOutcomeCount> outcomes{};
  FineHistogram waits;
  FineHistogram purchase_waits;
  FineHistogram shed_waits;  // From a call to its being shed.
  StageTally stages;
  std::vector<Generator> generators;
  std::vector<GroupTally> groups;
  uint64_t retries = 0;
  uint64_t clients_replaced = 0;
  uint64_t settled = 0;  // Unknown outcomes that were learned afterwards.
  channel::Traffic traffic;
  GatewayTally gateways;

  // Takes each offered request once.
  void count(const Ending& ending);
  void merge(const Tally& other);

  [[nodiscard]] uint64_t of(Outcome outcome) const {
    return outcomes[static_cast<size_t>(outcome)];
  }
  [[nodiscard]] uint64_t offered() const { return waits.total(); }
  [[nodiscard]] uint64_t answered() const;
  [[nodiscard]] uint64_t state_changing() const;
  // Over all groups, in steps of this many seconds.
  [[nodiscard]] std::vector<Second> series(Duration duration, size_t seconds) const;
  // Over all generators.
  [[nodiscard]] FineHistogram lag() const;
  [[nodiscard]] bool kept_up() const;
};

// A run is void if the generator was later than this with 1% of its requests,
constexpr Duration kMaxUsualLag = 10ms;
// or later than this with any.
constexpr Duration kMaxLag = 1s;

}  // namespace tessera::bench
