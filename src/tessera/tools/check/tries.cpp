#include "tessera/tools/check/tries.h"

#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/api/command.h"
#include "tessera/tools/check/show.h"
#include "tessera/tools/check/tag.h"

namespace tessera::check {
namespace {

using api::Status;

bool same_content(const Recorded& a, const Recorded& b) {
  return a.payload == b.payload && std::ranges::equal(a.command, b.command);
}

class Join {
 public:
  explicit Join(Inquiry& inquiry) : inquiry_(inquiry) {}

  Foresight run(std::vector<Chunk> chunks) {
    size_t bytes = 0;
    for (const Chunk& chunk : chunks) bytes += chunk.size();
    const SpoolOptions& options = inquiry_.spool.options();
    if (bytes <= options.sort_bytes) {
      join(std::move(chunks), inquiry_.spool);
    } else {
      Spool parts({.memory_bytes = 0, .folder = options.folder});
      const size_t count = bytes / options.sort_bytes + 1;
      deal_by_id(std::move(chunks), count, parts);
      for (size_t part = 0; part < count; ++part) join(parts.take(part), parts);
    }
    return foresight_;
  }

 private:
  // The origin of times that are on rank 0's clock already.
  static constexpr uint32_t kFirstRank = 0;

  void deal_by_id(std::vector<Chunk> chunks, size_t count, Spool& parts) {
    std::vector packers(count, Packer(Packer::kTries, kFirstRank));
    for (Chunk& chunk : chunks) {
      Unpacked one;
      one.add(std::move(chunk), inquiry_.spool, inquiry_.exchange);
      for (const Recorded& call : one.calls) {
        const size_t part = (call.write ? call.id : call.sent_us) % count;
        packers[part].add(call);
        if (packers[part].full()) parts.add(part, packers[part].take());
      }
    }
    for (size_t part = 0; part < count; ++part) parts.add(part, packers[part].take());
  }

  // The chunks have all the tries of their IDs.
  void join(std::vector<Chunk> chunks, Spool& from) {
    Unpacked all;
    for (Chunk& chunk : chunks) all.add(std::move(chunk), from, inquiry_.exchange);
    std::vector<Keyed> writes;
    writes.reserve(all.calls.size());
    steps_.clear();
    for (Recorded& call : all.calls) {
      foresight_.reads_feed |= holds<api::ReadChanges, api::Command>(call.command);
      if (discloses(call.result) && !call.result_is_digest)
        foresight_.disclosures[call.event].learn(call.result);
      if (call.write) writes.push_back({call.id, &call});
      if (call.answered && (!call.write || stands_alone(call))) add_step(call);
    }
    sort_by_key(writes);
    for (size_t first = 0, end = 0; first < writes.size(); first = end) {
      while (end < writes.size() && writes[end].key == writes[first].key) ++end;
      settle(std::span(writes).subspan(first, end - first));
    }
    // The replay counts the steps.
    inquiry_.verdict.calls +=
        std::ranges::count(all.calls, false, &Recorded::not_sent) - steps_.size();

    sort_by_key(steps_);
    Packer packer(Packer::kSteps, kFirstRank);
    for (const Keyed& step : steps_) {
      packer.add(*step.call);
      if (packer.full()) inquiry_.spool.add(inquiry_.event, packer.take());
    }
    inquiry_.spool.add(inquiry_.event, packer.take());
  }

  // These answers are not stored. The catalogue gives event_archived too, but as an ordinary
  // result.
  static bool stands_alone(const Recorded& call) {
    return (call.event != api::kCatalogue && call.got(Status::kEventArchived)) ||
           (!call.from_operator && call.got(Status::kForbidden));
  }

  void add_step(Recorded& call) { steps_.push_back({call.stamp.position, &call}); }

  // Reduces the tries of one ID to the one request that took effect.
  void settle(std::span<const Keyed> tries) {
    Recorded* winner = nullptr;
    for (const auto& [id, call] : tries) {
      if (!call->answered || stands_alone(*call) || call->got(Status::kIdReused)) continue;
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
      inquiry_.report(
          Flaw::kNotOnce, *call,
          fmt::format("was called not done, but an earlier try was sent, and its ID got {} at {}",
                      show_result(winner->result), describe(winner->stamp.position)));
    }
  }

  // An archive ends every try of an ID. A refusal of the key ends only those that are like it.
  static bool is_ended(const Recorded& call, std::span<const Keyed> tries) {
    return std::ranges::any_of(tries, [&](const Keyed& keyed) {
      const auto& [id, other] = keyed;
      return stands_alone(*other) && (other->got(Status::kEventArchived) ||
                                      (!call.from_operator && same_content(call, *other)));
    });
  }

  void settle_without_result(std::span<const Keyed> tries) {
    for (const auto& [id, call] : tries) {
      if (call->got(Status::kIdReused)) {
        return inquiry_.report(Flaw::kUnsettled, *call,
                               "got id_reused, but no try of its ID got a result");
      }
      if (!call->not_sent && holds<api::Archive, api::Command>(call->command)) {
        int64_t& first =
            foresight_.unanswered_archives_us.try_emplace(call->event, INT64_MAX).first->second;
        first = std::min(first, call->sent_us);
      }
    }
    for (const auto& [id, call] : tries) {
      if (!call->not_sent && !is_ended(*call, tries))
        return inquiry_.report(Flaw::kUnsettled, *call, "was never answered");
    }
  }

  void check_repeat(const Recorded& call, const Recorded& winner) {
    ++inquiry_.verdict.checked;
    const bool altered = !same_content(call, winner);
    if (altered && call.got(Status::kIdReused) && call.stamp.position > winner.stamp.position) {
      return inquiry_.add_mark(call);
    }
    if (!altered && call.stamp == winner.stamp && std::ranges::equal(call.result, winner.result))
      return;
    inquiry_.report(Flaw::kNotOnce, call,
                    fmt::format("got {}, but its ID, with {} content, got {} at {}",
                                show_result(call.result), altered ? "other" : "the same",
                                show_result(winner.result), describe(winner.stamp.position)));
  }

  Inquiry& inquiry_;
  Foresight foresight_;
  std::vector<Keyed> steps_;  // What the model is to replay.
};

}  // namespace

void Inquiry::report(Flaw flaw, const Recorded& call, std::string_view problem) {
  const std::string place = call.answered ? " at " + describe(call.stamp.position) : "";
  verdict.report(flaw, fmt::format("event {}{}: {} {}", call.event, place,
                                   show_command(call.command), problem));
}

Foresight join_tries(std::vector<Chunk> chunks, Inquiry& inquiry) {
  return Join(inquiry).run(std::move(chunks));
}

}  // namespace tessera::check
