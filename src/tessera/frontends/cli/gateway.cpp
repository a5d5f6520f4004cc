#include "tessera/frontends/gateway/gateway.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/config/tokens.h"
#include "tessera/host/net/atlas.h"
#include "tessera/host/os/cores.h"
#include "tessera/host/os/signals.h"
#include "tessera/host/server/logging.h"

namespace tessera::cli {
namespace {

// As many as one group can keep busy.
constexpr size_t kMaxDefaultThreads = 8;

size_t default_threads() { return std::min<size_t>(os::usable_cores(), kMaxDefaultThreads); }

struct GatewayFlags {
  ClusterFlags cluster;
  gateway::Options options{.server = {.port = gateway::kDefaultPort, .threads = default_threads()}};
  bool sale_only = false;
  std::string url_file;
  std::vector<double> loss;
};

void add_milliseconds(CLI::App& command, const std::string& name, Duration& value,
                      const std::string& help) {
  command
      .add_option_function<uint32_t>(
          name, [&value](uint32_t given_ms) { value = 1ms * given_ms; }, help)
      ->check(CLI::Range(1, 3'600'000))
      ->default_str(std::to_string(value / 1ms));
}

// Its clients refuse a file by the same rule, but as part of a library they print nothing.
void watch_file_until(const sigset_t& stops, const client::Options& options) {
  constexpr timespec kGap{.tv_sec = 1};
  net::Atlas atlas(options.cluster, {.file = options.cluster_file});
  for (std::string told; sigtimedwait(&stops, nullptr, &kGap) < 0;) {
    atlas.refresh();
    const std::string problem = atlas.file_problem();
    if (std::exchange(told, problem) == problem) continue;
    if (problem.empty()) {
      spdlog::info("its cluster file is sound again");
    } else {
      spdlog::warn("it keeps to its earlier cluster file: {}", problem);
    }
  }
}

void run(GatewayFlags& flags) {
  // A gateway has nothing to reload, and a closed terminal is no reason to drop the calls in hand.
  std::signal(SIGHUP, SIG_IGN);
  const sigset_t stops = os::block_stop_signals();
  const server::Logging logging("gateway");

  const std::filesystem::path keys = flags.cluster.key_folder();
  gateway::Options& options = flags.options;
  options.client = client::load_options(flags.cluster.file, KeyKind::kSale, keys);
  net::Loss& loss = options.client.loss;
  const std::array parts{&loss.rate, &loss.burst, &loss.shared, &loss.duplicate};
  for (size_t i = 0; i < flags.loss.size(); ++i) *parts.at(i) = flags.loss[i];
  loss.seed = config::random_uid().low;
  options.tokens.sale = config::load_tokens(keys, config::Holder::kSale);
  if (!flags.sale_only) {
    options.tokens.operators = config::load_tokens(keys, config::Holder::kOperator);
    options.client.keys.operators = config::load_keys(keys, config::Holder::kOperator).operators;
  }

  const auto server = gateway::start(options);
  if (server->max_connections() < options.server.limits.max_connections) {
    fmt::print(stderr, "the limits on open files and memory allow only {} connections\n",
               server->max_connections());
  }
  fmt::print("gateway listening on {}\n", server->url());
  std::fflush(stdout);
  if (!flags.url_file.empty()) config::replace_text(flags.url_file, server->url() + "\n");
  watch_file_until(stops, options.client);
}

}  // namespace

void add_gateway_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  CLI::App& command = *app.add_subcommand("gateway", "Serve the HTTP API and the seat map page");
  flags->cluster.add_to(command);
  http::ServerOptions& server = flags->options.server;
  command.add_option("--address", server.address, "The IP address to listen on")
      ->capture_default_str();
  command.add_option("--port", server.port, "The TCP port, or 0 for any that is free")
      ->capture_default_str();
  command.add_option("--url-file", flags->url_file, "Write the URL here once it is listening");
  auto* certificate =
      command.add_option("--tls-cert", server.certificate_file, "A certificate chain, in PEM");
  auto* key = command.add_option("--tls-key", server.key_file, "Its private key, in PEM");
  certificate->needs(key);
  key->needs(certificate);
  command.add_flag("--allow-plain-http", server.allow_plain_http,
                   "Listen beyond loopback without TLS, as behind a proxy");
  command.add_flag("--sale-only", flags->sale_only, "Run without the operator's key and tokens");
  command.add_option("--threads", server.threads, "I/O threads")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command
      .add_option("--max-connections", server.limits.max_connections,
                  "With a token; past this, 429")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  add_milliseconds(command, "--request-timeout-ms", server.limits.request_timeout,
                   "For a request to arrive whole");
  add_milliseconds(command, "--idle-timeout-ms", server.limits.idle_timeout, "Between requests");
  add_milliseconds(command, "--call-timeout-ms", flags->options.call_timeout,
                   "For the cluster to answer");
  command
      .add_option("--inject-loss", flags->loss, "For benchmarks: as a workload's `network` keys")
      ->type_name("LOSS[,BURST,SHARED,DUPLICATE]")
      ->delimiter(',')
      ->expected(1, 4)
      ->check(CLI::NonNegativeNumber);
  command.callback([flags] { run(*flags); });
}

}  // namespace tessera::cli
