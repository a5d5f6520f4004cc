#include "tessera/tools/bench/moves.h"

#include <fmt/core.h>

#include "tessera/host/client/client.h"
#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/replicas.h"
#include "tessera/tools/workload/random.h"

namespace tessera::bench {
namespace {

namespace json = boost::json;

// What the balancer is given after each change of demand.
constexpr Duration kSettling = 5s;

bool is_settled(const workload::Workload& workload, Duration second) {
  return second >= kSettling && std::ranges::none_of(workload.traffic.rerank_at, [&](Duration at) {
           return second + 1s > at && second < at + kSettling;
         });
}

json::object balance_of(const Plan& plan, const Tally& tally) {
  const size_t groups = std::max<size_t>(
      tally.groups.size(), std::ranges::count(plan.cluster.groups, false, &config::Group::retired));
  json::array series;
  double worst = 0;
  CoarseHistogram settled_waits;
  for (size_t second = 0; second < static_cast<size_t>(plan.workload.duration / 1s); ++second) {
    const bool settled = is_settled(plan.workload, second * 1s);
    json::array offered;
    uint64_t sum = 0;
    uint64_t most = 0;
    for (const GroupTally& group : tally.groups) {
      const CoarseHistogram waits =
          second < group.seconds.size() ? group.seconds[second].waits : CoarseHistogram();
      offered.push_back(waits.total());
      sum += waits.total();
      most = std::max(most, waits.total());
      if (settled) settled_waits.merge(waits);
    }
    const double ratio = sum > 0 ? 1.0 * most * groups / sum : 0;
    if (settled) worst = std::max(worst, ratio);
    series.push_back(json::object{{"second", second},
                                  {"settled", settled},
                                  {"busiest_over_mean", ratio},
                                  {"offered", std::move(offered)}});
  }
  const std::optional<Duration> p99 = settled_waits.quantile(0.99);
  return {{"settled_busiest_over_mean", worst},
          {"settled_p99_ms", p99 ? json::value(static_cast<double>(*p99 / 1.0ms)) : json::value()},
          {"series", std::move(series)}};
}

}  // namespace

void stir_events(const Plan& plan, Instant start, const std::function<Lineup()>& lineup,
                 const std::stop_token& stop) {
  const workload::Workload& workload = plan.workload;
  if (workload.moves_per_s == 0 || plan.cluster.groups.size() == 1) return;
  client::Client client(plan.client_options(KeyKind::kOperator));
  workload::Random random(~workload.seed);
  const Duration gap = workload::from_seconds(1 / workload.moves_per_s);
  for (Instant next = start; (next += random.within({0s, 2 * gap})) < start + workload.duration;) {
    if (!sleep_until(next, stop) || plan.end_load.stop_requested()) return;
    const Lineup events = lineup();
    const auto to = static_cast<GroupId>(random.below(plan.cluster.groups.size()));
    client.submit({.event = events[random.below(events.size())], .command = api::MoveEvent{to}},
                  [](client::Reply&& /*reply*/) {});
  }
}

void add_moves(json::object& report, const Plan& plan, const Results& results) {
  const auto since = [](UnixMs time, UnixMs start) { return static_cast<int64_t>(time - start); };
  json::array& moves = report["moves"].emplace_array();
  for (const api::Arrival& arrival : results.moves) {
    if (arrival.bytes == 0) continue;
    moves.push_back(json::object{{"event", arrival.event},
                                 {"from", arrival.from},
                                 {"to", arrival.to},
                                 {"began_s", since(arrival.began, results.started_at) / 1e3},
                                 {"ended_s", since(arrival.ended, results.started_at) / 1e3},
                                 {"frozen_ms", since(arrival.ended, arrival.floor)},
                                 {"bytes", arrival.bytes}});
  }
  report["balance"] = balance_of(plan, results.tally);
}

std::string moves_line(const json::object& report) {
  const json::array& moves = report.at("moves").as_array();
  double bytes = 0;
  double frozen_ms = 0;
  for (const json::value& move : moves) {
    bytes += move.at("bytes").to_number<double>();
    frozen_ms = std::max(frozen_ms, move.at("frozen_ms").to_number<double>());
  }
  const json::value& balance = report.at("balance");
  const json::value& p99 = balance.at("settled_p99_ms");
  std::string line = fmt::format("{}, of {:.0f} MB in all, frozen for at most {:.0f} ms",
                                 moves.size(), bytes / 1e6, frozen_ms);
  const auto worst = balance.at("settled_busiest_over_mean").to_number<double>();
  if (worst == 0) return line;
  return line +
         fmt::format(
             "; once settled, the busiest group had {:.2f} of the mean, and the p99 was {:.2f} ms",
             worst, p99.is_null() ? INFINITY : p99.to_number<double>());
}

}  // namespace tessera::bench
