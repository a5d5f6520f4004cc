#include "tessera/tools/bench/gateways.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <map>

#include "tessera/host/config/text_file.h"
#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/replicas.h"
#include "tessera/tools/workload/popularity.h"

namespace tessera::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 60s;
constexpr Duration kScrapeTimeout = 2s;
constexpr size_t kWarmingAtOnce = 4;
constexpr size_t kOtherDescriptors = 256;

// Each series, and under its bare name each metric's sum over its labels.
using Metrics = std::map<std::string, double, std::less<>>;

Metrics parse_metrics(std::string_view text) {
  Metrics sums;
  const absl::string_view all(text.data(), text.size());
  for (const absl::string_view line : absl::StrSplit(all, '\n', absl::SkipEmpty())) {
    double value = 0;
    if (line[0] == '#' || !absl::SimpleAtod(line.substr(line.rfind(' ') + 1), &value)) continue;
    // Its items are counted themselves.
    if (absl::StrContains(line, "POST /v1/batch")) continue;
    sums[std::string(line.substr(0, line.find_first_of("{ ")))] += value;
    sums[std::string(line.substr(0, line.rfind(' ')))] = value;
  }
  return sums;
}

void finish_calls(const Plan& plan, http::Client& http) {
  for (size_t gateway = 0; gateway < plan.gateways.urls.size(); ++gateway) {
    while (http.open_calls(gateway) > 0) http.turn(kNever);
  }
}

// By gateway. Empty for one that gave none, as an older release does.
std::vector<Metrics> scrape(const Plan& plan) {
  // Connections are new each time, since a gateway closes one that stays idle through a long run.
  http::Client http(client_options(plan, 1));
  std::vector<Metrics> all(plan.gateways.urls.size());
  for (size_t gateway = 0; gateway < all.size(); ++gateway) {
    http.send(gateway, {.target = "/metrics",
                        .deadline = net::now() + kScrapeTimeout,
                        .done = [&metrics = all[gateway]](const http::Answer& answer) {
                          if (answer.status == 200) metrics = parse_metrics(answer.body);
                        }});
  }
  finish_calls(plan, http);
  return all;
}

// The report gives the workload's loss as a condition of the run.
void check_loss(const Plan& plan) {
  std::vector<Metrics> all = scrape(plan);
  const net::Loss wanted = plan.loss();
  for (size_t gateway = 0; gateway < all.size(); ++gateway) {
    const double loss = all[gateway]["tessera_gateway_injected_loss"];
    if (loss == wanted.rate) continue;
    throw std::runtime_error(
        fmt::format("{} loses {} of what it sends, but network.loss is {}. Start it with "
                    "--inject-loss {}, or change the workload",
                    plan.gateways.urls[gateway], loss, wanted.rate, wanted.rate));
  }
}

}  // namespace

LocalGateways::LocalGateways(size_t count, const std::vector<std::string>& flags, fs::path folder)
    : folder_(std::move(folder)) {
  for (size_t i = 0; i < count; ++i) {
    std::vector<std::string> arguments{"gateway", "--port", "0", "--url-file", file_of(i, "url")};
    arguments.insert(arguments.end(), flags.begin(), flags.end());
    children_.emplace_back(cluster::Launch{.arguments = arguments, .log = file_of(i, "log")});
  }
  const Instant give_up = net::now() + kStartTimeout;
  for (size_t i = 0; i < count; ++i) {
    for (; !fs::exists(file_of(i, "url")); std::this_thread::sleep_for(10ms)) {
      if (children_[i].running() && net::now() < give_up) continue;
      const std::string log = cluster::end_of_log(file_of(i, "log"));
      fs::remove_all(folder_);
      throw std::runtime_error("a gateway did not start:\n" + log);
    }
    const std::string line = config::read_text(file_of(i, "url"));
    urls_.push_back(line.substr(0, line.find('\n')));
  }
}

LocalGateways::~LocalGateways() {
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

fs::path LocalGateways::file_of(size_t gateway, std::string_view kind) const {
  return folder_ / fmt::format("{}.{}", gateway, kind);
}

std::vector<std::string> LocalGateways::problems() const {
  std::vector<std::string> found;
  for (size_t i = 0; i < children_.size(); ++i) {
    if (children_[i].running()) continue;
    found.push_back(
        fmt::format("gateway {} exited:\n{}", i, cluster::end_of_log(file_of(i, "log"))));
  }
  return found;
}

Serving gateways_for(const Plan& plan, GroupId group) {
  const size_t all = plan.gateways.urls.size();
  const size_t step = plan.gateways.by_group ? std::min(all, plan.cluster.groups.size()) : 1;
  const size_t first = group % step;
  return {first, step, (all - first + step - 1) / step};
}

http::ClientOptions client_options(const Plan& plan, size_t connections_each) {
  return {plan.gateways.urls,
          plan.gateways.trusted_file,
          connections_each,
          {"Tessera-Group", "Retry-After"},
          "Bearer " + plan.gateways.token,
          plan.gateways.http2};
}

size_t connections_for(const Plan& plan, double share) {
  const std::vector<double> shares =
      workload::zipf_shares(plan.workload.clients, plan.workload.traffic.client_zipf);
  double own = 0;
  for (size_t i = plan.share.rank; i < shares.size(); i += plan.share.count) own += shares[i];
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  const double by_files =
      (files.rlim_cur - std::min<size_t>(files.rlim_cur / 2, kOtherDescriptors)) * share / own /
      plan.gateways.urls.size();
  const double by_plan = plan.gateways.connections * (plan.gateways.shared ? share : share / own);
  return std::max(1.0, std::min(by_files, by_plan));
}

void warm_gateways(const Plan& plan, const std::vector<api::EventId>& events) {
  http::Client http(client_options(plan, kWarmingAtOnce));
  std::string failure;
  std::function<void(size_t, api::EventId)> visit = [&, give_up = net::now() + plan.patience](
                                                        size_t gateway, api::EventId event) {
    http.send(gateway, {.target = fmt::format("/v1/events/evt_{}", event),
                        .deadline = give_up,
                        .done = [&, gateway, event](const http::Answer& answer) {
                          if (answer.status == 200) return;
                          if (answer.status == 429 || answer.status == 504)
                            return visit(gateway, event);
                          failure = fmt::format("the gateway {} cannot be used: {}",
                                                plan.gateways.urls[gateway],
                                                answer.body.empty() ? "no answer" : answer.body);
                        }});
  };
  for (const api::EventId event : events) {
    const Serving serving = gateways_for(plan, api::group_of(event));
    for (size_t i = 0; i < serving.count; ++i) visit(serving.at(i), event);
  }
  finish_calls(plan, http);
  if (!failure.empty()) throw std::runtime_error(failure);
  if (plan.gateways.shared && plan.share.rank == 0) check_loss(plan);
}

Tally watch_gateways(const Plan& plan, Instant start, const std::stop_token& stop) {
  Tally tally;
  if (plan.gateways.urls.empty() || (plan.gateways.shared && plan.share.rank > 0)) return tally;
  std::vector<Metrics> before = scrape(plan);
  if (!sleep_until(start + plan.workload.duration, stop)) return tally;
  std::vector<Metrics> after = scrape(plan);
  for (size_t i = 0; i < before.size(); ++i) {
    const auto growth = [&](const std::string& name) { return after[i][name] - before[i][name]; };
    const std::string started = "process_start_time_seconds";
    if (before[i].empty() || after[i].empty() || growth(started) != 0) continue;
    ++tally.gateways.counts.measured;
    tally.gateways.counts.requests += growth("tessera_gateway_answers_total");
    tally.gateways.counts.cpu_us += growth("process_cpu_seconds_total") * 1e6;
    tally.gateways.counts.waited_us += growth("tessera_gateway_wait_seconds_sum") * 1e6;
    tally.gateways.counts.calls += growth(R"(tessera_gateway_stage_seconds_count{stage="body"})");
    for (size_t stage = 0; stage < kStageNames.size(); ++stage) {
      tally.gateways.counts.stages_us[stage] +=
          1e6 * growth(fmt::format(R"(tessera_gateway_stage_seconds_sum{{stage="{}"}})",
                                   kStageNames[stage]));
    }
    tally.traffic.bodies += growth("tessera_gateway_bodies_total");
    tally.traffic.bodies_resent += growth("tessera_gateway_bodies_resent_total");
    tally.traffic.bodies_thinned += growth("tessera_gateway_bodies_thinned_total");
    tally.traffic.bodies_relayed += growth("tessera_gateway_bodies_relayed_total");
    tally.traffic.probes += growth("tessera_gateway_probes_total");
    tally.traffic.bytes += growth("tessera_gateway_sent_bytes_total");
    tally.traffic.extra_bytes += growth("tessera_gateway_extra_bytes_total");
  }
  return tally;
}

}  // namespace tessera::bench
