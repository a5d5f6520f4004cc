#include "tessera/tools/bench/report_lists.h"

#include <fmt/format.h>

#include <boost/json.hpp>

namespace tessera::bench {
namespace {

// A silence counts for the opening if it reaches into this time after it, or a little before.
constexpr workload::Span kAroundOpening{-100ms, 1s};

double bots_share(check::Split split) {
  return split.all > 0 ? static_cast<double>(split.bots) / split.all : 0;
}

double field(const boost::json::value& object, std::string_view name) {
  return object.at(name).to_number<double>();
}

}  // namespace

void add_lists(boost::json::object& report, const Plan& plan, const Results& results) {
  if (plan.workload.waiting_list) {
    Duration silence{};
    for (const GroupTally& group : results.tally.groups) {
      silence = std::max(silence, group.longest_silence(results.opening + kAroundOpening.low,
                                                        results.opening + kAroundOpening.high));
    }
    const check::ListTotals& totals = results.verdict.lists;
    report["waiting_list"] = {{"entries", totals.entries.all},
                              {"offers", totals.offers},
                              {"seats_sold", totals.places_sold.all},
                              {"seats_sold_directly", totals.places_sold_directly},
                              {"bots_share_of_entries", bots_share(totals.entries)},
                              {"bots_share_of_draw", bots_share(totals.drawn)},
                              {"bots_share_of_seats", bots_share(totals.places_sold)},
                              {"opened_at_s", workload::seconds_of(results.opening)},
                              {"silence_at_opening_ms", silence / 1ms}};
  }
  if (const auto& stop = plan.workload.payment_stop) {
    const auto expired = static_cast<Outcome>(static_cast<size_t>(Outcome::kRefused) +
                                              static_cast<size_t>(api::Status::kExpired));
    report["payment_stop"] = {{"for_s", workload::seconds_of(stop->until - stop->from)},
                              {"holds_thawed", results.verdict.holds_thawed},
                              {"found_expired", results.tally.of(expired)}};
  }
}

std::string list_line(const boost::json::value& list) {
  return fmt::format(
      "{:.0f} entries, {:.0f} offers; opened at {:.1f} s, with a silence of at most {:.0f} ms",
      field(list, "entries"), field(list, "offers"), field(list, "opened_at_s"),
      field(list, "silence_at_opening_ms"));
}

std::string bots_line(const boost::json::value& list) {
  return fmt::format(
      "{:.2f}% of the entries, {:.2f}% of the draw, {:.2f}% of the seats; "
      "direct holds bought {:.0f} seats",
      100 * field(list, "bots_share_of_entries"), 100 * field(list, "bots_share_of_draw"),
      100 * field(list, "bots_share_of_seats"), field(list, "seats_sold_directly"));
}

std::string payments_line(const boost::json::value& stop) {
  return fmt::format(
      "stopped for {:g} s; {:.0f} frozen holds thawed; {:.0f} buyers found their hold expired",
      field(stop, "for_s"), field(stop, "holds_thawed"), field(stop, "found_expired"));
}

}  // namespace tessera::bench
