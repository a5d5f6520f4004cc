#include "tessera/host/config/settings.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "tessera/host/config/error.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::config {
namespace {

struct Field {
  std::string_view key;
  std::string allowed;
  std::function<bool(Settings&, const std::string&)> parse;
  std::function<std::string(const Settings&)> print;
};

uint64_t to_number(uint64_t value) { return value; }
uint64_t to_number(Duration value) { return value.count(); }

// The key's value is in units of `scale`: 1000 for a Duration whose key ends in _ms.
template <class T>
Field number(std::string_view key, T Settings::*member, uint64_t low, uint64_t high,
             uint64_t scale = 1) {
  return {key, fmt::format("a whole number from {} to {}", low, high),
          [=](Settings& settings, const std::string& text) {
            uint64_t value = 0;
            if (!absl::SimpleAtoi(text, &value) || value < low || value > high) return false;
            settings.*member = static_cast<T>(value * scale);
            return true;
          },
          [=](const Settings& settings) {
            return std::to_string(to_number(settings.*member) / scale);
          }};
}

// `names` are in the order of T's values.
template <class T>
Field choice(std::string_view key, T Settings::*member, const std::vector<std::string>& names) {
  return {key, fmt::format("one of {}", fmt::join(names, ", ")),
          [=](Settings& settings, const std::string& text) {
            const auto found = std::ranges::find(names, text);
            if (found == names.end()) return false;
            settings.*member = static_cast<T>(found - names.begin());
            return true;
          },
          [=](const Settings& settings) { return names[static_cast<size_t>(settings.*member)]; }};
}

const std::vector<Field>& fields() {
  using S = Settings;
  constexpr uint64_t kTiB = kMiB * kMiB;
  constexpr uint64_t kMs = 1000;
  // Never destroyed, since a client may outlive the other statics.
  static const auto& all = *new std::vector<Field>{
      number("max_datagram_bytes", &S::max_datagram_bytes, kMinDatagramBytes, kMaxDatagramBytes),
      choice("copies", &S::copies, {"auto", "all", "majority"}),
      choice("spread", &S::spread, {"multicast", "leader"}),
      number("heartbeat_ms", &S::heartbeat, 1, 10'000, kMs),
      number("election_timeout_ms", &S::election_timeout, 10, 60'000, kMs),
      number("entry_gap_us", &S::entry_gap, 0, 100'000),
      number("reply_queue_bound", &S::reply_queue_bound, 1, 65'536),
      number("batch_percent_of_round_trip", &S::batch_percent_of_round_trip, 0, 1000),
      number("bodies_per_s", &S::bodies_per_s, 100, 100'000'000),
      number("thin_above_bytes_per_s", &S::thin_above_bytes_per_s, 0, kTiB),
      number("pool_bytes", &S::pool_bytes, 16 * kMiB, kTiB),
      number("retained_bytes", &S::retained_bytes, kMiB, kTiB),
      number("priority", &S::priority, 0, 20),
      number("warm_bytes", &S::warm_bytes, 0, kTiB),
      number("log_bytes", &S::log_bytes, 16 * kMiB, kTiB),
      number("receive_slots", &S::receive_slots, 1, 256),
      number("transfer_chunk_bytes", &S::transfer_chunk_bytes, 4 * kKiB, 4 * kMiB),
      number("catch_up_entries", &S::catch_up_entries, 1, 1'000'000),
      choice("trust_unproven_disks", &S::trust_unproven_disks, {"off", "on"}),
      choice("balance", &S::balance, {"off", "on"}),
      number("balance_above_per_s", &S::balance_above_per_s, 0, 1'000'000'000),
      number("move_bytes_per_s", &S::move_bytes_per_s, 64 * kKiB, kTiB),
  };
  return all;
}

}  // namespace

void set(Settings& settings, std::string_view key, std::string_view value) {
  const auto field = std::ranges::find(fields(), key, &Field::key);
  if (field == fields().end()) {
    std::vector<std::string_view> keys;
    for (const Field& known : fields()) keys.push_back(known.key);
    throw Error(fmt::format("unknown setting '{}'; there are: {}", key, fmt::join(keys, ", ")));
  }
  if (!field->parse(settings, std::string(value))) {
    throw Error(fmt::format("setting {} must be {}, not '{}'", key, field->allowed, value));
  }
}

void assign(Settings& settings, std::string_view assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) {
    throw Error(fmt::format("'{}' is not KEY=VALUE", assignment));
  }
  set(settings, assignment.substr(0, equals), assignment.substr(equals + 1));
}

std::map<std::string, std::string> changed_settings(const Settings& settings) {
  std::map<std::string, std::string> changed;
  for (const Field& field : fields()) {
    std::string value = field.print(settings);
    if (value != field.print(Settings{})) changed.emplace(field.key, std::move(value));
  }
  return changed;
}

}  // namespace tessera::config
