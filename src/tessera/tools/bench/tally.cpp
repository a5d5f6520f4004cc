#include "tessera/tools/bench/tally.h"

#include "tessera/tools/bench/counting.h"

namespace tessera::bench {
namespace {

template <class T>
T& grown_to(std::vector<T>& items, size_t index) {
  if (index >= items.size()) items.resize(index + 1);
  return items[index];
}

}  // namespace

Outcome outcome_of(const Request& request, const api::Result& result) {
  const api::Status status = api::status_of(result);
  if (request.repeat && status != api::Status::kIdReused) return Outcome::kRepeated;
  if (status != api::Status::kOk) {
    // A status from outside the enum is the checker's to report.
    const size_t number = std::min(static_cast<size_t>(status), api::kStatusCount - 1);
    return static_cast<Outcome>(static_cast<size_t>(Outcome::kRefused) + number);
  }
  constexpr std::array kByOp = {
      Outcome::kHeld,        Outcome::kHeld,        Outcome::kHeld,     Outcome::kAvailabilityRead,
      Outcome::kOrderRead,   Outcome::kPurchased,   Outcome::kReleased, Outcome::kRefunded,
      Outcome::kPackageHeld, Outcome::kPackageHeld, Outcome::kHeld,     Outcome::kExchanged,
      Outcome::kTransferred, Outcome::kJoined,      Outcome::kJoined,   Outcome::kLeft,
      Outcome::kEntryRead,   Outcome::kOffersRead};
  return kByOp[static_cast<size_t>(request.op)];
}

std::string_view name_of(Outcome outcome) {
  constexpr std::array<std::string_view, static_cast<size_t>(Outcome::kRefused)> kNames = {
      "held",        "purchased", "hold_released", "package_held",      "exchanged",  "transferred",
      "joined",      "left",      "refunded",      "availability_read", "order_read", "entry_read",
      "offers_read", "repeated",  "shed",          "unanswered"};
  const auto number = static_cast<size_t>(outcome);
  if (number < kNames.size()) return kNames[number];
  return api::name_of(static_cast<api::Status>(number - kNames.size()));
}

void Marks::set(Duration from, Duration through) {
  const size_t first = from / 1ms;
  const size_t last = through / 1ms;
  grown_to(words, last / 64);
  for (size_t word = first / 64; word <= last / 64; ++word) {
    uint64_t bits = ~uint64_t{0};
    if (word == last / 64) bits >>= 63 - last % 64;
    if (word == first / 64) bits &= ~uint64_t{0} << first % 64;
    words[word] |= bits;
  }
}

bool Marks::at(size_t ms) const {
  return ms / 64 < words.size() && (words[ms / 64] >> ms % 64 & 1) != 0;
}

void Marks::merge(const Marks& other) {
  for (size_t i = 0; i < other.words.size(); ++i) grown_to(words, i) |= other.words[i];
}

void Second::merge(const Second& other) {
  answered += other.answered;
  waits.merge(other.waits);
  changed += other.changed;
}

void Generator::count(Duration intended, Duration late) {
  lag.add(late);
  uint64_t& most_us = grown_to(most_lag_us, intended / 1s);
  most_us = std::max<uint64_t>(most_us, late.count());
}

Duration GroupTally::longest_silence(Duration from, Duration until) const {
  Duration longest{};
  Duration current{};
  for (size_t ms = 0; ms < waiting.words.size() * 64; ++ms) {
    current = waiting.at(ms) && !answering.at(ms) ? current + 1ms : 0ms;
    const Duration end = 1ms * static_cast<int64_t>(ms + 1);
    if (end >= from && end - current <= until) longest = std::max(longest, current);
  }
  return longest;
}

void Tally::count(const Ending& ending) {
  ++outcomes[static_cast<size_t>(ending.outcome)];
  GroupTally& group = grown_to(groups, ending.group);
  group.waiting.set(ending.intended, ending.ended);
  std::optional<Duration> wait;
  if (ending.outcome != Outcome::kShed && ending.outcome != Outcome::kUnanswered) {
    group.answering.set(ending.ended, ending.ended);
    ++grown_to(group.seconds, ending.ended / 1s).answered;
    if (!ending.was_shed) wait = ending.ended - ending.intended;
  }
  if (wait) stages.add(*wait, ending.stages);
  waits.add(wait);
  Second& offered_in = grown_to(group.seconds, ending.intended / 1s);
  offered_in.waits.add(wait);
  offered_in.changed += ending.outcome < Outcome::kAvailabilityRead ? 1 : 0;
  if (ending.purchase) purchase_waits.add(wait);
}

void Tally::merge(const Tally& other) {
  add_fields(outcomes, other.outcomes);
  waits.merge(other.waits);
  purchase_waits.merge(other.purchase_waits);
  shed_waits.merge(other.shed_waits);
  stages.merge(other.stages);
  generators.insert(generators.end(), other.generators.begin(), other.generators.end());
  for (size_t id = 0; id < other.groups.size(); ++id) {
    GroupTally& group = grown_to(groups, id);
    const GroupTally& more = other.groups[id];
    group.waiting.merge(more.waiting);
    group.answering.merge(more.answering);
    for (size_t at = 0; at < more.seconds.size(); ++at) {
      grown_to(group.seconds, at).merge(more.seconds[at]);
    }
  }
  retries += other.retries;
  clients_replaced += other.clients_replaced;
  settled += other.settled;
  add_fields(traffic, other.traffic);
  gateways.merge(other.gateways);
}

uint64_t Tally::answered() const {
  return offered() - of(Outcome::kShed) - of(Outcome::kUnanswered);
}

uint64_t Tally::state_changing() const {
  return std::accumulate(outcomes.begin(),
                         outcomes.begin() + static_cast<size_t>(Outcome::kAvailabilityRead),
                         uint64_t{0});
}

std::vector<Second> Tally::series(Duration duration, size_t seconds) const {
  const size_t length = (duration + 1s - 1us) / 1s;
  std::vector<Second> all((length + seconds - 1) / seconds);
  for (const GroupTally& group : groups) {
    for (size_t at = 0; at < std::min(length, group.seconds.size()); ++at) {
      all[at / seconds].merge(group.seconds[at]);
    }
  }
  return all;
}

FineHistogram Tally::lag() const {
  FineHistogram all;
  for (const Generator& generator : generators) all.merge(generator.lag);
  return all;
}

bool Tally::kept_up() const {
  const FineHistogram all = lag();
  return all.quantile(0.99).value_or(0s) <= kMaxUsualLag && all.quantile(1).value_or(0s) <= kMaxLag;
}

}  // namespace tessera::bench
