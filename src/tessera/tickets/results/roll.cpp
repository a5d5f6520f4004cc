#include "tessera/tickets/results/roll.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "tessera/tickets/results/tables.h"

namespace tessera::results {
namespace {

// About a minute of a busy sale.
constexpr size_t kMaxRolls = 64;
// A start fills this many tables of clients side by side.
constexpr size_t kParts = 4;

struct Roll {
  // What this roll and the older ones say of these events is void.
  std::vector<uint64_t> forgotten;
  uint64_t clients = 0;
  std::array<ByteView, kParts> parts;  // Lines, of the events that fall to each.
};

struct Line {
  uint64_t event = 0;
  Uid client;
  uint64_t highest = 0;
  bool has_gaps = false;
};

size_t part_of(uint64_t event) { return (event * 0x9e3779b97f4a7c15 >> 32) % kParts; }

state::Key key_of(uint64_t number) { return state::Key::global(kRolls).add(number); }

[[noreturn]] void fail() { throw state::Damaged("a roll of clients is malformed"); }

// A client's newest line is the true one, since no newer roll is ever missing.
void read_part(const std::vector<Roll>& newest_first, size_t part,
               const absl::flat_hash_set<uint64_t>& wanted, CallersByEvent& events) {
  absl::flat_hash_set<uint64_t> forgotten;
  for (const Roll& roll : newest_first) {
    forgotten.insert(roll.forgotten.begin(), roll.forgotten.end());
    Line line;
    for (Reader reader(roll.parts[part]); !reader.done();) {
      if (!reader.get(line)) fail();
      if (!wanted.contains(line.event) || forgotten.contains(line.event)) continue;
      ClientTable& clients = events[line.event].clients;
      if (clients.find(line.client) != nullptr) continue;
      clients.add(
          {.name = line.client, .seen = Seen(line.highest, {}), .gaps_unread = line.has_gaps});
    }
  }
}

}  // namespace

CallersByEvent Rolls::load(const state::View& view, std::span<const uint64_t> events,
                           ForEach for_each) {
  std::deque<Bytes> stored;
  std::vector<Roll> rolls;
  view.scan(state::Key::global(kRolls), {}, [&](ByteView number, ByteView bytes) {
    if (!Reader(stored.emplace_back(copy_of(bytes))).get(rolls.emplace_back())) fail();
    saved_.push_back({state::number_in(number), rolls.back().clients});
    clients_ += rolls.back().clients;
    return true;
  });
  std::ranges::reverse(rolls);
  const absl::flat_hash_set<uint64_t> wanted(events.begin(), events.end());
  std::array<CallersByEvent, kParts> parts;
  for_each(kParts, [&](size_t part) { read_part(rolls, part, wanted, parts[part]); });
  CallersByEvent all;
  for (CallersByEvent& part : parts) all.merge(part);
  return all;
}

void Rolls::save(const Period& period, std::vector<uint64_t> forgotten, state::Batch& batch) {
  Roll roll{std::move(forgotten), period.series_count()};
  if (roll.clients == 0 && roll.forgotten.empty()) return;
  std::array<Bytes, kParts> parts;
  for (size_t number = 0; number < period.series_count(); ++number) {
    const Period::Series& series = period.series(number);
    const uint64_t highest = std::max(series.highest_before, series.records.back().counter);
    const bool has_gaps =
        series.had_gaps || highest - series.highest_before != series.records.size();
    Writer(parts[part_of(series.caller.event)])
        .put(Line{series.caller.event, series.caller.client, highest, has_gaps});
  }
  std::ranges::copy(parts, roll.parts.begin());
  saved_.push_back({saved_.empty() ? 0 : saved_.back().number + 1, roll.clients});
  clients_ += roll.clients;
  batch.put(key_of(saved_.back().number), encode(roll));
  for (; saved_.size() > kMaxRolls || clients_ > max_clients_; saved_.pop_front()) {
    batch.erase(key_of(saved_.front().number));
    clients_ -= saved_.front().clients;
  }
}

}  // namespace tessera::results
