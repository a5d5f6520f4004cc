#include "tessera/tools/check/replay.h"

#include <fmt/core.h>

#include <algorithm>

#include "tessera/base/codec.h"
#include "tessera/tools/check/model.h"
#include "tessera/tools/check/show.h"
#include "tessera/tools/check/tag.h"
#include "tessera/tools/check/tries.h"

namespace tessera::check {
namespace {

using api::Status;

class Replay {
 public:
  Replay(Inquiry& inquiry, Foresight foresight)
      : inquiry_(inquiry), foresight_(std::move(foresight)) {}

  void run(Merge steps, const Background& background) {
    Verdict& verdict = inquiry_.verdict;
    Model model(background, foresight_.reads_feed, std::move(foresight_.disclosures));
    bool agrees = true;
    std::optional<Stamp> last;
    while (const Recorded* call = steps.next()) {
      ++verdict.calls;
      inquiry_.add_mark(*call);
      const bool rewound = last && pass_time(agrees ? &model : nullptr, *last, *call);
      inquiry_.itinerary.follow(Inquiry::mark_of(*call), rewound, verdict);
      agrees = agrees && check_answer(model, *call);
      last = call->stamp;
    }
    for (const Sale& sale : model.sales()) {
      ++verdict.events;
      verdict.places_sold += sale.places_sold();
      verdict.lists.merge(sale.list_totals(background.last_bot));
      verdict.holds_thawed += sale.holds_thawed();
      verdict.orders += sale.orders();
      verdict.orders_read_back += sale.orders_read_back();
    }
  }

 private:
  // Takes the model, if any, up to the call. Returns whether log time has stepped back on the way.
  bool pass_time(Model* model, Stamp last, const Recorded& call) {
    // As docs/inventory.md has it, no entry ages a hold by more.
    constexpr UnixMs kLongestGapMs = 5'000;
    const uint64_t entries =
        ((call.stamp.position | kAfterEntry) - last.position) / position_of(Index{1}, 0);
    UnixMs latest = last.time + entries * kLongestGapMs;
    bool rewound = false;
    for (const auto& [scope, from, to, number] :
         inquiry_.itinerary.standstills_between(last, call.stamp)) {
      if (model != nullptr) model->move_holds(from.time, to.time);
      latest += to.time - from.time;
      rewound |= to.time < from.time;
    }
    // A group lists a gap only if holds were live at the entry before it.
    if (call.stamp.time > latest && model != nullptr && !call.got(Status::kEventArchived) &&
        model->has_holds_at(latest - kLongestGapMs))
      inquiry_.report(Flaw::kLogTime, call,
                      "follows a gap in log time, and the holds did not stand still");
    return rewound;
  }

  // A repeat of an Archive gets event_archived, so the Archive's own position may be lost. Whether
  // such an Archive may have reached the call's event, or its series, before the call.
  [[nodiscard]] bool may_follow_archive(const Recorded& call) const {
    return std::ranges::any_of(foresight_.unanswered_archives_us, [&](const auto& archive) {
      return archive.second <= call.ended_us &&
             (archive.first == call.event || archive.first == api::tenant_of(call.event));
    });
  }

  // Such an Archive has also taken effect if its series' availability lacks the date.
  void archive_missing_dates(Model& model, const Recorded& call) const {
    if (!api::is_series(call.event) || !holds<api::Availability, api::Result>(call.result)) return;
    for (const auto& [event, sent_us] : foresight_.unanswered_archives_us) {
      if (sent_us > call.ended_us || !api::is_date(event) || !model.is_live(event)) continue;
      const std::optional<api::Result> got = decode<api::Result>(call.result);
      const auto* stock = got ? std::get_if<api::Availability>(&*got) : nullptr;
      if (stock != nullptr && std::ranges::count(stock->dates, event, &api::DateStock::event) == 0)
        model.archive(event);
    }
  }

  bool check_answer(Model& model, const Recorded& call) {
    ++inquiry_.verdict.checked;
    if (call.got(Status::kEventArchived) && may_follow_archive(call)) model.archive(call.event);
    archive_missing_dates(model, call);
    expected_.clear();
    Writer(expected_).put(model.apply(call));
    if (call.result_is_digest ? decode<Checksum>(call.result) == checksum_of(expected_)
                              : std::ranges::equal(call.result, expected_)) {
      return true;
    }
    const bool decodes = call.result_is_digest || decode<api::Result>(call.result);
    inquiry_.report(decodes ? Flaw::kWrongAnswer : Flaw::kMalformed, call,
                    fmt::format("got {}, but the model gives {}",
                                call.result_is_digest ? "a long result" : show_result(call.result),
                                show_result(expected_)));
    return false;
  }

  Inquiry& inquiry_;
  Foresight foresight_;
  Bytes expected_;
};

}  // namespace

void check_event(uint64_t event, Spool& spool, const Exchange& exchange,
                 const Background& background, MarkWriter& marks, Verdict& verdict) {
  Inquiry inquiry{event, spool,  exchange, {event, background.arrivals, background.standstills},
                  marks, verdict};
  std::vector<Chunk> steps;
  std::vector<Chunk> tries;
  for (Chunk& chunk : spool.take(event)) (chunk.first ? steps : tries).push_back(std::move(chunk));
  Foresight foresight = join_tries(std::move(tries), inquiry);
  std::ranges::move(spool.take(event), std::back_inserter(steps));
  Replay(inquiry, std::move(foresight)).run({std::move(steps), spool, exchange}, background);
}

}  // namespace tessera::check
