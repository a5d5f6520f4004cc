#include "tessera/tools/bench/report.h"

#include <boost/json.hpp>

#include "tessera/host/config/settings.h"
#include "tessera/tools/bench/counting.h"
#include "tessera/tools/bench/moves.h"
#include "tessera/tools/bench/report_lists.h"

namespace tessera::bench {
namespace {

namespace json = boost::json;
using workload::seconds_of;

constexpr int kReportVersion = 1;

json::value millis(std::optional<Duration> time) {
  return time ? json::value(time->count() / 1e3) : json::value();
}

double share(uint64_t part, uint64_t whole) {
  return whole > 0 ? static_cast<double>(part) / whole : 0;
}

json::object quantiles(const FineHistogram& waits) {
  return {{"p50", millis(waits.quantile(0.5))},
          {"p90", millis(waits.quantile(0.9))},
          {"p99", millis(waits.quantile(0.99))},
          {"p999", millis(waits.quantile(0.999))},
          {"max", millis(waits.quantile(1))}};
}

json::object stages_between(const StageTally& tally, double from, double to) {
  const auto means = tally.means_ms(from, to);
  json::object stages;
  for (size_t stage = 0; stage < kStageNames.size(); ++stage)
    stages[kStageNames[stage]] = means[stage];
  stages["generator"] = means.back();
  return stages;
}

json::object check_of(const Results& results) {
  const check::Verdict& verdict = results.verdict;
  json::object flaws;
  for (size_t flaw = 0; flaw < check::kFlawKinds; ++flaw) {
    if (verdict.flaws[flaw] > 0)
      flaws[name_of(static_cast<check::Flaw>(flaw))] = verdict.flaws[flaw];
  }
  return {{"ok", results.problems.empty()},
          {"checked", verdict.checked},
          {"took_s", seconds_of(results.check_took)},
          {"settled", results.tally.settled},
          {"events", verdict.events},
          {"orders", verdict.orders},
          {"orders_read_back", verdict.orders_read_back},
          {"replicas_compared", results.replicas_compared},
          {"replicas_left_out",
           json::array(results.replicas_left_out.begin(), results.replicas_left_out.end())},
          {"clock_error_ms", verdict.clock_error_us / 1e3},
          {"flaws", flaws},
          {"problems", json::array(results.problems.begin(), results.problems.end())}};
}

json::object outcomes_of(const Tally& tally) {
  json::object outcomes;
  for (size_t number = 0; number < kOutcomeCount; ++number) {
    const uint64_t count = tally.outcomes[number];
    if (count > 0) outcomes[name_of(static_cast<Outcome>(number))] = count;
  }
  return outcomes;
}

json::array series_of(const std::vector<Second>& steps, std::string_view unit) {
  json::array series;
  for (const Second& step : steps) {
    const CoarseHistogram finite{step.waits.counts};
    series.push_back(
        json::object{{unit, series.size()},
                     {"offered", step.waits.total()},
                     {"answered", step.answered},
                     {"p50_ms", millis(step.waits.quantile(0.5))},
                     {"p99_ms", millis(step.waits.quantile(0.99))},
                     {"failed", step.waits.infinite},
                     {"answered_p99_ms", millis(finite.quantile(0.99))},
                     {"state_changing_share", share(step.changed, step.waits.total())}});
  }
  return series;
}

// Each second names the share that lagged most in it, to tell its pauses from the cluster's.
json::array seconds_with_lag(const Tally& tally, Duration duration) {
  json::array series = series_of(tally.series(duration, 1), "second");
  for (size_t at = 0; at < series.size() && !tally.generators.empty(); ++at) {
    const auto lag_us = [at](const Generator& generator) {
      return at < generator.most_lag_us.size() ? generator.most_lag_us[at] : 0;
    };
    const Generator& latest = *std::ranges::max_element(tally.generators, {}, lag_us);
    series[at].as_object()["most_lag_ms"] = lag_us(latest) / 1e3;
    series[at].as_object()["most_lag_share"] = latest.share;
  }
  return series;
}

// The thread that lagged most comes first.
json::object generator_of(const Tally& tally) {
  std::multimap<double, json::object, std::greater<>> by_lag;
  uint64_t cpu_us = 0;
  for (const Generator& one : tally.generators) {
    cpu_us += one.cpu_us;
    const auto lag_s = [&](double rank) { return seconds_of(one.lag.quantile(rank).value_or(0s)); };
    by_lag.emplace(std::max(lag_s(0.99) / seconds_of(kMaxUsualLag), lag_s(1) / seconds_of(kMaxLag)),
                   json::object{{"host", one.host},
                                {"share", one.share},
                                {"thread", one.thread},
                                {"offered", one.lag.total()},
                                {"cpu_s", one.cpu_us / 1e6},
                                {"lag_ms", quantiles(one.lag)},
                                {"worst_second", std::ranges::max_element(one.most_lag_us) -
                                                     one.most_lag_us.begin()}});
  }
  json::array threads;
  for (auto& [lag, thread] : by_lag) threads.push_back(std::move(thread));
  return {
      {"lag_ms", quantiles(tally.lag())}, {"cpu_s", cpu_us / 1e6}, {"threads", std::move(threads)}};
}

json::array new_terms_of(const Results& results) {
  json::array terms;
  for (const auto& [group, term, seen, leader] : results.elections) {
    terms.push_back(
        json::object{{"group", group},
                     {"term", static_cast<uint64_t>(term)},
                     {"seen_at_s", seconds_of(seen - results.start)},
                     {"leader", leader == kNoReplica ? json::value() : json::value(leader)}});
  }
  return terms;
}

json::array groups_of(const Tally& tally, size_t group_count, Duration duration) {
  json::array groups;
  for (size_t id = 0; id < group_count; ++id) {
    GroupTally group = id < tally.groups.size() ? tally.groups[id] : GroupTally{};
    group.seconds.resize(std::max<size_t>(group.seconds.size(), (duration + 1s - 1us) / 1s));
    uint64_t answered = 0;
    for (const Second& second : group.seconds) answered += second.answered;
    groups.push_back(json::object{{"group", id},
                                  {"answered", answered},
                                  {"longest_silence_ms", group.longest_silence() / 1ms},
                                  {"series", series_of(group.seconds, "second")}});
  }
  return groups;
}

json::object replica_of(const ReplicaUsage& usage) {
  json::object counters;
#define TESSERA_FIELD(name, help) counters[#name] = usage.counters.name;
  TESSERA_REPLICA_COUNTERS(TESSERA_FIELD)
#undef TESSERA_FIELD
  json::object replica{{"group", usage.target.group},
                       {"replica", usage.target.replica},
                       {"cpu_s", usage.host.cpu_us / 1e6},
                       {"restarts", usage.restarts}};
#define TESSERA_FIELD(name, help) replica[#name] = usage.host.name;
  TESSERA_HOST_COUNTERS(TESSERA_FIELD)
#undef TESSERA_FIELD
  replica["counters"] = std::move(counters);
  return replica;
}

json::object fault_of(const Strike& strike) {
  const workload::Fault& fault = strike.fault;
  json::object entry{{"action", workload::kActionNames[static_cast<size_t>(fault.action)]},
                     {"at_s", seconds_of(fault.at)},
                     {"struck", strike.at.has_value()}};
  if (strike.group) entry["group"] = *strike.group;
  if (strike.victim != kNoReplica) {
    entry["target"] = workload::kTargetNames[static_cast<size_t>(fault.target)];
    entry["replica"] = strike.victim;
  }
  if (strike.at) {
    entry["struck_at_s"] = seconds_of(*strike.at);
    entry["ended_at_s"] = seconds_of(strike.ended);
  }
  return entry;
}

void add_conditions(json::object& report, const Plan& plan, const Results& results) {
  const workload::Workload& workload = plan.workload;
  report["workload"] = workload.name;
  report["seed"] = workload.seed;
  report["rate"] = plan.rate_per_s;
  report["duration_s"] = seconds_of(workload.duration);
  report["started_at_ms"] = results.started_at;
  report["clients"] = workload.clients;
  report["shares"] = plan.share.count;
  report["datagram_bytes"] = results.datagram_bytes;
  report["payload_kind"] =
      workload::kPayloadKindNames[static_cast<size_t>(workload.traffic.payload_kind)];
  using workload::IdKind;
  const IdKind keys = plan.gateways.counted_keys ? IdKind::kCounted : IdKind::kRandom;
  const IdKind ids = plan.gateways.urls.empty() ? workload.traffic.request_ids : keys;
  report["request_ids"] = workload::kIdKindNames[static_cast<size_t>(ids)];
  report["loss"] = workload.network.loss;
  report["lossy_links"] = workload.network.every_link ? "all" : "clients";
  report["settings"] = json::value_from(config::changed_settings(plan.cluster.settings));
}

void add_clients_view(json::object& report, const Plan& plan, const Results& results) {
  const Tally& tally = results.tally;
  report["offered"] = tally.offered();
  report["answered"] = tally.answered();
  report["answered_per_s"] = tally.answered() / seconds_of(plan.workload.duration);
  report["latency_ms"] = quantiles(tally.waits);
  report["purchase_latency_ms"] = quantiles(tally.purchase_waits);
  report["shed_latency_ms"] = quantiles(tally.shed_waits);
  report["stages_ms"] = {{"median", stages_between(tally.stages, 0.45, 0.55)},
                         {"slowest", stages_between(tally.stages, 0.99, 1)}};
  report["outcomes"] = outcomes_of(tally);
  report["state_changing_share"] = share(tally.state_changing(), tally.offered());
  report["seats_sold"] = results.verdict.places_sold;
  report["events_replaced"] = results.events_replaced;
  report["retries"] = tally.retries;
  report["clients_replaced"] = tally.clients_replaced;
  Duration silence{};
  for (const GroupTally& group : tally.groups) silence = std::max(silence, group.longest_silence());
  report["longest_silence_ms"] = silence / 1ms;
  const channel::Traffic& traffic = tally.traffic;
  report["client_resend_share"] = share(traffic.bodies_resent, traffic.bodies);
  report["thinned_share"] = share(traffic.bodies_thinned, traffic.bodies);
  report["relayed_share"] = share(traffic.bodies_relayed, traffic.bodies);
  report["client_traffic"] = {{"bodies", traffic.bodies},
                              {"probes", traffic.probes},
                              {"nudges", traffic.nudges},
                              {"bytes", traffic.bytes},
                              {"extra_bytes", traffic.extra_bytes}};
  report["generator"] = generator_of(tally);
}

json::object mean_stages_of(const GatewayTally::Counts& counts) {
  json::object stages;
  double rest_ms = share(counts.waited_us, counts.requests) / 1e3;
  for (size_t stage = 0; stage < kStageNames.size(); ++stage) {
    const double ms = share(counts.stages_us[stage], counts.calls) / 1e3;
    stages[kStageNames[stage]] = ms;
    rest_ms -= ms;
  }
  stages["gateway"] = std::max(rest_ms, 0.0);
  return stages;
}

json::object gateways_of(const Plan& plan, const GatewayTally::Counts& counts) {
  const Gateways& gateways = plan.gateways;
  return {{"count", gateways.urls.size() * (gateways.shared ? 1 : plan.share.count)},
          {"tls", gateways.urls.front().starts_with("https")},
          {"by_group", gateways.by_group},
          {"measured", counts.measured},
          {"cpu_s", counts.cpu_us / 1e6},
          {"requests_per_cpu_s", 1e6 * share(counts.requests, counts.cpu_us)},
          {"held_up", counts.held_up},
          {"cut_off", counts.cut_off},
          {"bad_answers", counts.bad_answers}};
}

void add_replicas_view(json::object& report, const std::vector<ReplicaUsage>& replicas) {
  ReplicaUsage all;
  uint64_t stall_us = 0;
  std::map<GroupId, uint64_t> terms;
  for (const ReplicaUsage& replica : replicas) {
    add_fields(all.counters, replica.counters);
    add_fields(all.host, replica.host);
    stall_us = std::max(stall_us, replica.counters.longest_transfer_stall_us);
    terms[replica.target.group] = std::max(terms[replica.target.group], replica.terms);
  }
  for (const auto& [group, count] : terms) all.terms += count;
  report["longest_transfer_stall_ms"] = stall_us / 1e3;
  report["leader_share"] = {
      {"replies", share(all.counters.replies_as_leader, all.counters.replies)},
      {"repairs", share(all.counters.repairs_served_as_leader, all.counters.repairs_served)},
      {"bytes_sent", share(all.host.bytes_out_as_leader, all.host.bytes_out)}};
  const std::optional<double> copies = payload_copies(replicas);
  report["payload_copies"] = copies ? json::value(*copies) : json::value();
  report["elections"] = all.terms;
}

template <class T>
json::array list_of(const std::vector<T>& items, json::object (*describe)(const T&)) {
  json::array list;
  for (const T& item : items) list.push_back(describe(item));
  return list;
}

}  // namespace

json::object make_report(const Plan& plan, const Results& results) {
  json::object report{{"version", kReportVersion},
                      {"valid", results.tally.kept_up()},
                      {"check", check_of(results)}};
  add_conditions(report, plan, results);
  add_clients_view(report, plan, results);
  add_replicas_view(report, results.replicas);
  if (!plan.gateways.urls.empty()) {
    report["gateways"] = gateways_of(plan, results.tally.gateways.counts);
    // An HTTP answer does not say where its time went, so only the gateways' means are known.
    report["stages_ms"] = {{"mean", mean_stages_of(results.tally.gateways.counts)}};
  }
  report["faults"] = list_of(results.strikes, fault_of);
  report["new_terms"] = new_terms_of(results);
  report["minutes"] = series_of(results.tally.series(plan.workload.duration, 60), "minute");
  report["seconds"] = seconds_with_lag(results.tally, plan.workload.duration);
  report["replicas"] = list_of(results.replicas, replica_of);
  report["groups"] =
      groups_of(results.tally, std::max(plan.cluster.groups.size(), results.tally.groups.size()),
                plan.workload.duration);
  add_moves(report, plan, results);
  add_lists(report, plan, results);
  return report;
}

}  // namespace tessera::bench
