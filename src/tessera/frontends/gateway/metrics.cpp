#include "tessera/frontends/gateway/metrics.h"

#include <fmt/core.h>

#include <ctime>
#include <map>

#include "tessera/frontends/gateway/routes.h"
#include "tessera/host/admin/names.h"
#include "tessera/host/os/clock.h"

namespace tessera::gateway {
namespace {

std::string heading(std::string_view name, std::string_view type, std::string_view help) {
  return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

std::string single(std::string_view name, std::string_view help, double value) {
  return heading(name, name.ends_with("_total") ? "counter" : "gauge", help) +
         fmt::format("{} {}\n", name, value);
}

// A caller's own text never becomes a label, so their number is bounded.
std::string label_of(size_t operation) {
  if (operation == 0) return R"(operation="other")";
  const Route& route = route_of(operation);
  return fmt::format(R"(operation="{} {}")", route.method, route.path);
}

std::string traffic_text(const channel::Traffic& sent) {
  return single("tessera_gateway_bodies_total", "Batches sent to groups", sent.bodies) +
         single("tessera_gateway_bodies_resent_total", "Those sent again", sent.bodies_resent) +
         single("tessera_gateway_bodies_thinned_total",
                "Those whose payloads went to fewer than all", sent.bodies_thinned) +
         single("tessera_gateway_bodies_relayed_total", "Those sent through a follower",
                sent.bodies_relayed) +
         single("tessera_gateway_probes_total", "Questions about late answers",
                sent.probes + sent.nudges) +
         single("tessera_gateway_sent_bytes_total", "Bytes sent to all replicas", sent.bytes) +
         single("tessera_gateway_extra_bytes_total", "Those in probes and in batches sent again",
                sent.extra_bytes);
}

void add(WaitHistogram& sum, const WaitHistogram& more) {
  std::ranges::transform(sum.counts, more.counts, sum.counts.begin(), std::plus());
  sum.sum_us += more.sum_us;
}

}  // namespace

void serve_metrics(const SharedCall& call) {
  call->exchange->respond(
      {200, "text/plain; version=0.0.4; charset=utf-8", call->services.metrics.text()});
}

Metrics::Metrics(size_t threads, std::vector<const Senders*> senders, double injected_loss)
    : sheets_(threads),
      senders_(std::move(senders)),
      injected_loss_(injected_loss),
      started_(os::wall_clock()) {}

void Metrics::count(size_t thread, size_t operation, const http::Response& answer, Duration wait) {
  Sheet& sheet = sheets_[thread];
  const std::lock_guard lock(sheet.mutex);
  Counts& counts = sheet.counts;
  ++counts.answers[{operation, answer.status, answer.outcome}];
  if (operation >= counts.waits.size()) counts.waits.resize(operation + 1);
  counts.waits[operation].add(wait / 1us);
}

void Metrics::count(size_t thread, const Stages& stages) {
  Sheet& sheet = sheets_[thread];
  const std::lock_guard lock(sheet.mutex);
  for (size_t i = 0; i < stages.us.size(); ++i) sheet.counts.stages[i].add(stages.us[i]);
}

Metrics::Counts Metrics::sum() const {
  Counts all;
  for (const Sheet& sheet : sheets_) {
    const std::lock_guard lock(sheet.mutex);
    const Counts& counts = sheet.counts;
    for (const auto& [ending, count] : counts.answers) all.answers[ending] += count;
    all.waits.resize(std::max(all.waits.size(), counts.waits.size()));
    for (size_t i = 0; i < counts.waits.size(); ++i) add(all.waits[i], counts.waits[i]);
    for (size_t i = 0; i < counts.stages.size(); ++i) add(all.stages[i], counts.stages[i]);
  }
  return all;
}

std::string Metrics::text() const {
  const Counts counts = sum();
  constexpr std::string_view kAnswers = "tessera_gateway_answers_total";
  std::string text = heading(kAnswers, "counter", "Answers, by operation and outcome");
  for (const auto& [ending, count] : std::map(counts.answers.begin(), counts.answers.end())) {
    const auto& [operation, status, outcome] = ending;
    text += fmt::format("{}{{{},status=\"{}\",code=\"{}\"}} {}\n", kAnswers, label_of(operation),
                        status, outcome, count);
  }
  constexpr std::string_view kWaits = "tessera_gateway_wait_seconds";
  text += heading(kWaits, "histogram", "From a request's first byte to its answer's");
  for (size_t operation = 0; operation < counts.waits.size(); ++operation) {
    const WaitHistogram& waits = counts.waits[operation];
    if (waits.counts == WaitHistogram().counts) continue;
    text += admin::metric_lines(kWaits, label_of(operation), waits);
  }
  constexpr std::string_view kStages = "tessera_gateway_stage_seconds";
  text += heading(kStages, "histogram", "Where the calls that a group answered have waited");
  for (size_t i = 0; i < counts.stages.size(); ++i) {
    text += admin::metric_lines(kStages, fmt::format(R"(stage="{}")", kStageNames[i]),
                                counts.stages[i]);
  }
  if (const UnixMs end = certificate_end_; end != 0) {
    text += single("tessera_gateway_certificate_end_timestamp_seconds",
                   "When the first certificate of its chain expires", end / 1e3);
  }
  channel::Traffic sent;
  for (const Senders* senders : senders_) {
    for (const Sender& sender : *senders) sent += sender.traffic();
  }
  return text + traffic_text(sent) +
         single("tessera_gateway_injected_loss", "The share set by --inject-loss", injected_loss_) +
         single("process_cpu_seconds_total", "Processor time",
                1.0 * std::clock() / CLOCKS_PER_SEC) +
         single("process_start_time_seconds", "When it started", started_ / 1e3);
}

}  // namespace tessera::gateway
