// A workload file, parsed and checked. docs/benchmarking.md says what each key means.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tessera/base/time.h"

namespace tessera::workload {

// A value and its weight, or a second and its share of the rate.
struct Pair {
  double first = 0;
  double second = 0;
};

struct Span {
  Duration low{};
  Duration high{};
};

struct Inventory {
  uint32_t events = 0;
  uint32_t sections = 0;
  uint32_t rows = 0;
  uint32_t seats_per_row = 0;
  uint32_t standing = 0;
  uint32_t max_per_buyer = 0;
  Duration hold_ttl{};
  std::optional<double> forecast_error;
  uint32_t copies = 1;
  std::optional<double> replace_at_sold;

  [[nodiscard]] uint32_t all_events() const { return events * copies; }
  [[nodiscard]] uint64_t seats() const { return uint64_t{sections} * rows * seats_per_row; }
  [[nodiscard]] uint64_t capacity() const { return seats() + standing; }
};

enum class PayloadKind : uint8_t { kRandom, kJson };
// Those that the client assigns, or free-form idempotency keys.
enum class IdKind : uint8_t { kCounted, kRandom };

struct Traffic {
  std::vector<Pair> shape;
  double event_zipf = 0;
  double section_zipf = 0;
  std::vector<Pair> party_size;
  std::vector<Pair> payload_bytes;
  PayloadKind payload_kind = PayloadKind::kRandom;
  IdKind request_ids = IdKind::kCounted;
  uint64_t bot_users = 0;
  double bot_share = 0;
  double repeat_share = 0;
  Span repeat_after;
  double repeat_altered_share = 0;
  std::vector<Duration> rerank_at;  // In order.
  std::optional<Duration> retry_after;
  uint32_t retry_max = 0;
  std::optional<Duration> client_lifetime;
  double client_zipf = 0;
  std::optional<uint32_t> client_max_in_flight;
};

struct Mix {
  double hold_best = 0;
  double hold_seats = 0;
  double hold_standing = 0;
  double read_availability = 0;
  double read_order = 0;
  double join = 0;
  double read_entry = 0;
};

struct AfterHold {
  double purchase = 0;
  double release = 0;
  double abandon = 0;
  Span think;
  double refund_share = 0;
};

// The events are the dates of one series.
struct Tour {
  uint32_t max_per_buyer = 0;
  double package_share = 0;  // Of best-available holds.
  std::vector<Pair> package_dates;
  double same_seats_share = 0;  // Of packages.
  double exchange_share = 0;    // Of purchases of seats on one date, as is the next.
  double transfer_share = 0;
};

// Each event has one, and opens during the run. Only bots then ask for holds.
struct WaitingList {
  Duration opens_at{};
  uint32_t max_offers = 0;  // 0: no cap.
};

// The payment provider is down for a while, so no buyer can purchase.
struct PaymentStop {
  Duration from{};
  Duration until{};
  bool freezes = true;  // The operator freezes all holds meanwhile.
};

struct Network {
  double loss = 0;
  double loss_burst = 1;
  double shared_loss = 0;
  double duplicate = 0;
  bool every_link = false;  // What replicas send has `loss` and `loss_burst` too.
  std::optional<uint32_t> max_datagram_bytes;
};

enum class Action : uint8_t {
  kKill,
  kPause,
  kIsolate,
  kWipe,
  kRestartGroup,
  kSlowDisk,
  kLossy,
  kStutter
};
enum class Target : uint8_t { kLeader, kFollower, kAll };
enum class GroupChoice : uint8_t { kBusiest, kAll, kNumbered };

struct Fault {
  Duration at{};
  std::optional<Duration> lasts;  // Absent: until the load ends.
  Action action = Action::kKill;
  Target target = Target::kLeader;  // Means nothing for kRestartGroup.
  GroupChoice groups = GroupChoice::kBusiest;
  uint32_t group = 0;     // For kNumbered.
  Duration sync_delay{};  // For kSlowDisk.
  double loss = 0;        // For kLossy.
  double share = 0;       // For kStutter: the part of the time that it is stopped,
  Span stops;             // and how long each stop lasts.
};

struct Workload {
  std::string name;
  uint64_t seed = 0;
  Duration duration{};
  uint64_t users = 0;
  uint32_t clients = 0;
  Inventory inventory;
  Traffic traffic;
  Mix mix;
  AfterHold after_hold;
  Network network;
  std::vector<Fault> faults;  // In order of time.
  double moves_per_s = 0;     // Of random events, beside the balancer's.
  std::optional<Tour> tour;
  std::optional<WaitingList> waiting_list;
  std::optional<PaymentStop> payment_stop;

  // A tour's series follows the events.
  [[nodiscard]] uint32_t slots() const { return inventory.all_events() + (tour ? 1 : 0); }
};

// The words that a file uses, in the order of each enum.
inline const std::vector<std::string_view> kPayloadKindNames = {"random", "json"};
inline const std::vector<std::string_view> kIdKindNames = {"counted", "random"};
inline const std::vector<std::string_view> kTargetNames = {"leader", "follower", "all"};
inline const std::vector<std::string_view> kActionNames = {
    "kill", "pause", "isolate", "wipe", "restart_group", "slow_disk", "lossy", "stutter"};

inline double seconds_of(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace tessera::workload
