#include "tessera/tools/check/replay.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "tessera/base/codec.h"
#include "tessera/tools/check/model.h"
#include "tessera/tools/check/show.h"
#include "tessera/tools/check/tag.h"

namespace tessera::check {
namespace {

using api::Status;

// A call under the key that it is being sorted by.
struct Keyed {
  uint64_t key = 0;
  Recorded* call = nullptr;
};

void sort_by_key(std::vector<Keyed>& calls) {
  boost::sort::pdqsort_branchless(calls.begin(), calls.end(),
                                  [](const Keyed& a, const Keyed& b) { return a.key < b.key; });
}

bool got(const Recorded& call, Status status) {
  return call.answered && is_status(call.result, status);
}

bool same_content(const Recorded& a, const Recorded& b) {
  return a.payload == b.payload && std::ranges::equal(a.command, b.command);
}

class EventCheck {
 public:
  EventCheck(uint64_t event, Standstills standstills, Arrivals arrivals, MarkWriter& marks,
             Verdict& verdict)
      : event_(event), itinerary_(event, arrivals, standstills), marks_(marks), verdict_(verdict) {}

  void run(const std::vector<Chunk>& chunks, const Exchange& exchange) {
    unpack(chunks, exchange);
    std::vector<Keyed> writes;
    writes.reserve(calls_.size());
    steps_.reserve(calls_.size());
    for (Recorded& call : calls_) {
      reads_feed_ |= holds<api::ReadChanges, api::Command>(call.command);
      if (call.write) writes.push_back({call.id, &call});
      if (call.answered && (!call.write || stands_alone(call))) add_step(call);
    }
    sort_by_key(writes);
    for (size_t first = 0, end = 0; first < writes.size(); first = end) {
      while (end < writes.size() && writes[end].key == writes[first].key) ++end;
      settle(std::span(writes).subspan(first, end - first));
    }
    writes = {};
    sort_by_key(steps_);
    replay();
  }

 private:
  // Times move to rank 0's clock, and each call's span widens by its clock's error.
  void unpack(const std::vector<Chunk>& chunks, const Exchange& exchange) {
    constexpr size_t kSmallCallBytes = 32;
    size_t bytes = 0;
    for (const Chunk& chunk : chunks) bytes += chunk.bytes.size();
    calls_.reserve(bytes / kSmallCallBytes);
    for (const Chunk& chunk : chunks) {
      const size_t first = calls_.size();
      unpack_calls(chunk.bytes, calls_);
      const ClockOffset clock =
          exchange.clocks().at(chunk.origin == Chunk::kHere ? exchange.rank() : chunk.origin);
      for (Recorded& call : std::span(calls_).subspan(first)) {
        call.sent_us += clock.least_us;
        call.ended_us += clock.most_us;
      }
    }
    verdict_.calls += std::ranges::count(calls_, false, &Recorded::not_sent);
  }

  // These answers are not stored. The catalogue gives event_archived too, but as an ordinary
  // result.
  [[nodiscard]] bool stands_alone(const Recorded& call) const {
    return (event_ != api::kCatalogue && got(call, Status::kEventArchived)) ||
           (!call.from_operator && got(call, Status::kForbidden));
  }

  void add_step(Recorded& call) { steps_.push_back({call.stamp.position, &call}); }

  static Mark mark_of(const Recorded& call) { return {call.stamp, call.sent_us, call.ended_us}; }

  void add_mark(const Recorded& call) { itinerary_.add(mark_of(call), marks_, verdict_); }

  void report(Flaw flaw, const Recorded& call, std::string_view problem) {
    const std::string place = call.answered ? " at " + describe(call.stamp.position) : "";
    verdict_.report(
        flaw, fmt::format("event {}{}: {} {}", event_, place, show_command(call.command), problem));
  }

  // Reduces the tries of one ID to the one request that took effect.
  void settle(std::span<const Keyed> tries) {
    Recorded* winner = nullptr;
    for (const auto& [id, call] : tries) {
      if (!call->answered || stands_alone(*call) || got(*call, Status::kIdReused)) continue;
      if (winner == nullptr || call->stamp < winner->stamp) winner = call;
    }
    if (winner == nullptr) return settle_without_result(tries);

    add_step(*winner);
    for (const auto& [id, call] : tries) {
      if (call == winner || call->not_sent) continue;
      // Any try with the winning content may be the one that was ordered first.
      if (same_content(*call, *winner)) winner->sent_us = std::min(winner->sent_us, call->sent_us);
      if (!call->answered || stands_alone(*call)) continue;
      winner->ended_us = std::min(winner->ended_us, call->ended_us);
      check_repeat(*call, *winner);
    }
    for (const auto& [id, call] : tries) {
      // A first try speaks only for itself, so one that began later may still take effect.
      if (!call->not_sent || !same_content(*call, *winner) || call->sent_us <= winner->sent_us)
        continue;
      report(
          Flaw::kNotOnce, *call,
          fmt::format("was called not done, but an earlier try was sent, and its ID got {} at {}",
                      show_result(winner->result), describe(winner->stamp.position)));
    }
  }

  // An archive ends every try of an ID. A refusal of the key ends only those that are like it.
  [[nodiscard]] bool is_ended(const Recorded& call, std::span<const Keyed> tries) const {
    return std::ranges::any_of(tries, [&](const Keyed& keyed) {
      const auto& [id, other] = keyed;
      return stands_alone(*other) && (got(*other, Status::kEventArchived) ||
                                      (!call.from_operator && same_content(call, *other)));
    });
  }

  void settle_without_result(std::span<const Keyed> tries) {
    for (const auto& [id, call] : tries) {
      if (got(*call, Status::kIdReused)) {
        return report(Flaw::kUnsettled, *call, "got id_reused, but no try of its ID got a result");
      }
      if (!call->not_sent && holds<api::Archive, api::Command>(call->command)) {
        unanswered_archive_us_ = std::min(unanswered_archive_us_, call->sent_us);
      }
    }
    for (const auto& [id, call] : tries) {
      if (!call->not_sent && !is_ended(*call, tries))
        return report(Flaw::kUnsettled, *call, "was never answered");
    }
  }

  void check_repeat(const Recorded& call, const Recorded& winner) {
    ++verdict_.checked;
    const bool altered = !same_content(call, winner);
    if (altered && got(call, Status::kIdReused) && call.stamp.position > winner.stamp.position) {
      return add_mark(call);
    }
    if (!altered && call.stamp == winner.stamp && std::ranges::equal(call.result, winner.result))
      return;
    report(Flaw::kNotOnce, call,
           fmt::format("got {}, but its ID, with {} content, got {} at {}",
                       show_result(call.result), altered ? "other" : "the same",
                       show_result(winner.result), describe(winner.stamp.position)));
  }

  void replay() {
    constexpr size_t kLookAhead = 16;
    Model model(event_, reads_feed_);
    bool agrees = true;
    for (size_t i = 0; i < steps_.size(); ++i) {
      // The calls lie in the order of their chunks, so nearly every step would miss the cache.
      if (i + kLookAhead < steps_.size()) {
        __builtin_prefetch(steps_[i + kLookAhead].call);
        __builtin_prefetch(&steps_[i + kLookAhead].call->result);
        __builtin_prefetch(steps_[i + kLookAhead / 2].call->command.data());
      }
      add_mark(*steps_[i].call);
      const bool rewound =
          i > 0 && pass_time(agrees ? &model : nullptr, steps_[i - 1].call->stamp, *steps_[i].call);
      itinerary_.follow(mark_of(*steps_[i].call), rewound, verdict_);
      agrees = agrees && check_answer(model, *steps_[i].call);
    }
    if (const Sale* sale = model.sale()) {
      ++verdict_.events;
      verdict_.places_sold += sale->places_sold();
      verdict_.orders += sale->orders();
      verdict_.orders_read_back += sale->orders_read_back();
    }
  }

  // Takes the model, if any, up to the call. Returns whether log time has stepped back on the way.
  bool pass_time(Model* model, Stamp last, const Recorded& call) {
    // As docs/inventory.md has it, no entry ages a hold by more.
    constexpr UnixMs kLongestGapMs = 5'000;
    const uint64_t entries =
        ((call.stamp.position | kAfterEntry) - last.position) / position_of(Index{1}, 0);
    UnixMs latest = last.time + entries * kLongestGapMs;
    bool rewound = false;
    for (const auto& [scope, from, to, number] : itinerary_.standstills_between(last, call.stamp)) {
      if (model != nullptr) model->move_holds(from.time, to.time);
      latest += to.time - from.time;
      rewound |= to.time < from.time;
    }
    // A group lists a gap only if holds were live at the entry before it.
    if (call.stamp.time > latest && model != nullptr && !got(call, Status::kEventArchived) &&
        model->has_holds_at(latest - kLongestGapMs))
      report(Flaw::kLogTime, call, "follows a gap in log time, and the holds did not stand still");
    return rewound;
  }

  bool check_answer(Model& model, const Recorded& call) {
    ++verdict_.checked;
    // A repeat of an Archive gets event_archived, so the Archive's own position may be lost.
    if (got(call, Status::kEventArchived) && unanswered_archive_us_ <= call.ended_us)
      model.archive();
    expected_.clear();
    Writer(expected_).put(model.apply(call));
    if (call.result_is_digest ? decode<Checksum>(call.result) == checksum_of(expected_)
                              : std::ranges::equal(call.result, expected_)) {
      return true;
    }
    const bool decodes = call.result_is_digest || decode<api::Result>(call.result);
    report(decodes ? Flaw::kWrongAnswer : Flaw::kMalformed, call,
           fmt::format("got {}, but the model gives {}",
                       call.result_is_digest ? "a long result" : show_result(call.result),
                       show_result(expected_)));
    return false;
  }

  const uint64_t event_;
  Itinerary itinerary_;
  MarkWriter& marks_;
  Verdict& verdict_;
  std::vector<Recorded> calls_;
  std::vector<Keyed> steps_;  // What the model replays.
  bool reads_feed_ = false;
  int64_t unanswered_archive_us_ = INT64_MAX;  // When the first such Archive was sent.
  Bytes expected_;
};

}  // namespace

void check_event(uint64_t event, const std::vector<Chunk>& chunks, const Exchange& exchange,
                 Standstills standstills, Arrivals arrivals, MarkWriter& marks, Verdict& verdict) {
  EventCheck(event, standstills, arrivals, marks, verdict).run(chunks, exchange);
}

}  // namespace tessera::check
