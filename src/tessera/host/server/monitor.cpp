#include "tessera/host/server/monitor.h"

#include <fmt/format.h>

#include "tessera/host/admin/names.h"
#include "tessera/host/config/address.h"
#include "tessera/host/net/poll.h"

namespace tessera::server {
namespace {

// The replica's thread posts several times a second, and never blocks.
constexpr Duration kStuckAfter = 10s;
constexpr size_t kMaxConnections = 64;
// Each is a time series for whoever collects them.
constexpr size_t kEventsInMetrics = 10;

http::Response plain(unsigned status, std::string text) {
  return {status, "text/plain; charset=utf-8", std::move(text)};
}

class Monitor final : public http::Handler {
 public:
  Monitor(const Options& options, const StatusBoard& board)
      : labels_(fmt::format(R"(group="{}",replica="{}")", options.group, options.replica)),
        build_labels_(fmt::format(R"(,version="{}",commit="{}")", options.build.version,
                                  options.build.commit)),
        board_(board) {}

  std::variant<http::Admission, http::Response> admit(const http::Request& head) override {
    if (head.method == "GET") return http::Admission{};
    http::Response refusal = plain(405, "only GET is allowed\n");
    refusal.headers.push_back({"Allow", "GET, HEAD"});
    return refusal;
  }

  void handle(std::shared_ptr<http::Exchange> exchange) override {
    const std::string_view target = exchange->request().target;
    exchange->respond(answer(target.substr(0, target.find('?'))));
  }

  http::Response describe(http::Fault /*fault*/) override { return plain(400, "bad request\n"); }

 private:
  [[nodiscard]] http::Response answer(std::string_view path) const {
    const std::optional<StatusBoard::Posting> posting = board_.read();
    const bool stuck = posting && net::now() - posting->at > kStuckAfter;
    const bool ready = posting && !stuck && posting->status.report.ready;
    if (path == "/livez") return stuck ? plain(503, "stuck\n") : plain(200, "live\n");
    if (path == "/readyz" && posting && !posting->status.report.diverged.empty()) {
      return plain(503, fmt::format("diverged: {}\n", posting->status.report.diverged));
    }
    if (path == "/readyz") return ready ? plain(200, "ready\n") : plain(503, "not ready\n");
    if (path != "/metrics") return plain(404, "try /metrics, /livez or /readyz\n");

    std::string text = metric({"ready", "It votes, is caught up, and hears a leader", ready});
    text += metric({"build_info", "Its labels name the build", 1}, build_labels_);
    if (posting) {
      const bool leads = posting->status.report.role == Role::kLeader;
      text += metric({"is_leader", "It leads its group", leads});
      for (const admin::Figure& figure : admin::figures_of(posting->status)) text += metric(figure);
      text += hottest(posting->status.load);
      text += stage_metrics(posting->status.report.waits);
    }
    return {200, "text/plain; version=0.0.4; charset=utf-8", std::move(text)};
  }

  [[nodiscard]] std::string metric(const admin::Figure& figure,
                                   std::string_view more_labels = {}) const {
    return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n{0}{{{3}{4}}} {5}\n",
                       fmt::format("tessera_{}{}", figure.name, figure.cumulative ? "_total" : ""),
                       figure.help, figure.cumulative ? "counter" : "gauge", labels_, more_labels,
                       figure.value);
  }

  [[nodiscard]] std::string hottest(const api::GroupLoad& load) const {
    std::string text =
        "# HELP tessera_event_requests_per_s What its group's busiest events have lately been "
        "asked\n"
        "# TYPE tessera_event_requests_per_s gauge\n";
    const size_t shown = std::min(load.hottest.size(), kEventsInMetrics);
    for (const api::EventLoad& event : std::span(load.hottest).first(shown)) {
      text += fmt::format("tessera_event_requests_per_s{{{},event=\"evt_{}\"}} {}\n", labels_,
                          event.event, event.rate.requests_per_s);
    }
    return text;
  }

  [[nodiscard]] std::string stage_metrics(const StageWaits& waits) const {
    std::string text =
        "# HELP tessera_stage_seconds Where the bodies that it answered have waited\n"
        "# TYPE tessera_stage_seconds histogram\n";
    for (auto stage = static_cast<size_t>(Stage::kEntry); stage < waits.size(); ++stage) {
      text += admin::metric_lines("tessera_stage_seconds",
                                  fmt::format(R"({},stage="{}")", labels_, kStageNames[stage]),
                                  waits[stage]);
    }
    return text;
  }

  std::string labels_;
  std::string build_labels_;
  const StatusBoard& board_;
};

}  // namespace

void StatusBoard::publish(admin::Status status) {
  const std::lock_guard lock(mutex_);
  posting_ = {std::move(status), net::now()};
}

void StatusBoard::clear() {
  const std::lock_guard lock(mutex_);
  posting_.reset();
}

std::optional<StatusBoard::Posting> StatusBoard::read() const {
  const std::lock_guard lock(mutex_);
  return posting_;
}

std::unique_ptr<http::Server> start_monitor(const Options& options, const StatusBoard& board) {
  if (!options.http) return nullptr;
  return std::make_unique<http::Server>(
      http::ServerOptions{.address = config::ip_to_string(options.http->ip),
                          .port = options.http->port,
                          .allow_plain_http = true,  // It holds no secret, and changes nothing.
                          .limits = {.max_connections = kMaxConnections}},
      [&](http::Loop& /*loop*/) { return std::make_unique<Monitor>(options, board); });
}

}  // namespace tessera::server
