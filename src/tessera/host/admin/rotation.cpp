#include "tessera/host/admin/rotation.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <set>
#include <utility>

#include "tessera/host/config/address.h"
#include "tessera/host/config/layout.h"

namespace tessera::admin {
namespace {

// The first log format whose releases all read a file with two keys.
constexpr uint8_t kRotationFormat = 6;

using Sentences = std::vector<std::string>;

// Null if it runs a release that rotates no keys.
const KeyStatus* key_in(const Status& status, KeyKind kind) {
  const size_t place = config::place_of(kind);
  return place < status.keys.size() ? &status.keys[place] : nullptr;
}

// Null also if it is silent.
const KeyStatus* key_in(const Answered<Status>& status, KeyKind kind) {
  return status.value ? key_in(*status.value, kind) : nullptr;
}

std::string about(Target replica, std::string_view text) {
  return fmt::format("{} {}", config::replica_name(replica.group, replica.replica), text);
}

Sentences those_behind(const Roll& roll, KeyKind kind,
                       absl::FunctionRef<bool(const KeyStatus&)> is_ready) {
  Sentences found;
  for (const auto& [replica, status] : roll) {
    const KeyStatus* key = key_in(status, kind);
    if (!status.value) {
      found.push_back(about(replica, "does not answer"));
    } else if (key == nullptr || !is_ready(*key)) {
      found.push_back(about(replica, "lacks the newest " + config::key_file({}, kind).string()));
    }
  }
  return found;
}

// The furthest of those with two keys, or null. One that was given a wrong file shares its keys
// with few others, so it is passed over.
const KeyStatus* furthest_in(const Roll& roll, KeyKind kind) {
  const KeyStatus* furthest = nullptr;
  std::pair<ptrdiff_t, bool> best;
  for (const auto& [replica, status] : roll) {
    const KeyStatus* key = key_in(status, kind);
    if (key == nullptr || key->second == 0) continue;
    const auto shares_one = [&](const auto& entry) {
      const KeyStatus* other = key_in(entry.second, kind);
      return other != nullptr && (other->in_use == key->in_use || other->in_use == key->second);
    };
    const std::pair rank{std::ranges::count_if(roll, shares_one), !key->second_is_next};
    if (rank > best) furthest = key;
    best = std::max(best, rank);
  }
  return furthest;
}

void add_rest(Sentences& rest, const Roll& roll, KeyKind kind) {
  const KeyStatus* ahead = furthest_in(roll, kind);
  if (ahead == nullptr) return;
  const auto add = [&](const Sentences& more) {
    for (const std::string& sentence : more) {
      if (std::ranges::count(rest, sentence) == 0) rest.push_back(sentence);
    }
  };
  const auto has_finished = [&](const KeyStatus& key) {
    return key.in_use == ahead->in_use && key.second == 0;
  };
  const config::Fingerprints file{ahead->in_use, ahead->second};
  const std::string name = config::key_file({}, kind).stem();
  if (ahead->second_is_next) {
    add(obstacles_to_switching(roll, kind, file));
    add({"the next step is: tessera keys switch " + name});
  } else if (const Sentences late = those_behind(roll, kind, has_finished);
             late.size() < roll.size()) {
    add(late);
  } else {
    add(obstacles_to_retiring(roll, kind, file));
    add(users_of_previous(roll, kind));
    add({"the last step is: tessera keys retire " + name});
  }
}

}  // namespace

// A silent replica is no obstacle yet, since this step cuts nobody off.
Sentences obstacles_to_adding(const Roll& roll, KeyKind kind, const config::Fingerprints& file) {
  Roll heard = roll;
  std::erase_if(heard, [](const auto& entry) { return !entry.second.value; });
  if (heard.empty()) return {"no replica answers"};
  for (const auto& [replica, status] : heard) {
    // Until then a replica may go back to a release that cannot read a file with two keys.
    if (status.value && status.value->report.ready && status.value->report.format < kRotationFormat)
      return {"the upgrade is not finished: see `tessera status`"};
  }
  return those_behind(heard, kind, [&](const KeyStatus& key) { return key.in_use == file.in_use; });
}

Sentences obstacles_to_switching(const Roll& roll, KeyKind kind, const config::Fingerprints& file) {
  return those_behind(roll, kind, [&](const KeyStatus& key) {
    return key.second == file.second || key.in_use == file.second;
  });
}

Sentences obstacles_to_retiring(const Roll& roll, KeyKind kind, const config::Fingerprints& file) {
  return those_behind(roll, kind, [&](const KeyStatus& key) { return key.in_use == file.in_use; });
}

Sentences users_of_previous(const Roll& roll, KeyKind kind) {
  const std::string file = config::key_file({}, kind);
  std::set<std::string> found;
  for (const auto& [replica, status] : roll) {
    const KeyStatus* key = key_in(status, kind);
    if (key == nullptr || key->second == 0 || key->second_is_next ||
        std::cmp_greater_equal(key->second_unused_ms, kQuietBeforeRetiring / 1ms))
      continue;
    found.insert(
        key->second_user == Address{}
            ? fmt::format("{} was switched under {} s ago", file, kQuietBeforeRetiring / 1s)
            : fmt::format("{} has just used the previous {}", config::to_string(key->second_user),
                          file));
  }
  return {found.begin(), found.end()};
}

bool has_replica_key_of(const Status& receiver, const Status& sender) {
  const KeyStatus* own = key_in(receiver, KeyKind::kReplica);
  const KeyStatus* theirs = key_in(sender, KeyKind::kReplica);
  return receiver.replica_key == sender.replica_key ||
         (own != nullptr && theirs != nullptr && own->second == theirs->in_use);
}

Sentences rest_of_rotation(const Roll& roll) {
  Sentences rest;
  for (const KeyKind kind : config::kSealingKeys) add_rest(rest, roll, kind);
  return rest;
}

}  // namespace tessera::admin
