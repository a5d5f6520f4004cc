#include "tessera/frontends/gateway/gateway.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/host/config/key_watch.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/config/tokens.h"
#include "tessera/host/net/atlas.h"
#include "tessera/host/os/clock.h"
#include "tessera/host/os/cores.h"
#include "tessera/host/os/signals.h"
#include "tessera/host/server/logging.h"
#include "tessera/tickets/json/scalars.h"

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
  std::string public_file;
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

// IDs only, since a name may pass to an event that is not meant to be public.
std::vector<api::EventId> read_public_events(const std::string& file) {
  std::vector<api::EventId> events;
  const std::string text = config::read_text(file);
  if (text.find('\0') != std::string::npos)
    throw std::runtime_error(fmt::format("{}: save it as UTF-8", file));
  for (absl::string_view line :
       absl::StrSplit(absl::StripPrefix(text, config::kByteOrderMark), absl::ByAnyChar("\r\n"))) {
    const std::string word(absl::StripAsciiWhitespace(line.substr(0, line.find('#'))));
    if (word.empty()) continue;
    if (events.emplace_back(json::parse_event(word).value_or(api::kCatalogue)) != api::kCatalogue)
      continue;
    throw std::runtime_error(
        fmt::format("{}: {} is not an event's ID, such as evt_65536", file, json::quote(word)));
  }
  return events;
}

class TokenFiles {
 public:
  explicit TokenFiles(const GatewayFlags& flags) {
    files_.emplace_back(flags.cluster.key_folder(), config::Holder::kSale);
    if (!flags.sale_only)
      files_.emplace_back(flags.cluster.key_folder(), config::Holder::kOperator);
  }

  // A broken file does not hold up the other.
  void refresh(http::Server& server) {
    for (config::TokenWatch& file : files_) {
      if (!file.refresh()) continue;
      gateway::set_tokens(server, tokens());
      std::vector<std::string> names;
      for (const config::Token& token : file.tokens()) names.push_back(token.name);
      if (file.problem().empty()) {
        spdlog::info("it has read a file with these tokens: {}", fmt::join(names, ", "));
      } else {
        spdlog::warn("it keeps its earlier tokens: {}", file.problem());
      }
    }
  }

  [[nodiscard]] gateway::Tokens tokens() const {
    gateway::Tokens tokens{.sale = files_[0].tokens()};
    if (files_.size() > 1) tokens.operators = files_[1].tokens();
    return tokens;
  }

 private:
  std::vector<config::TokenWatch> files_;
};

gateway::Access read_access(const GatewayFlags& flags, const TokenFiles& files) {
  gateway::Access access{files.tokens()};
  if (!flags.public_file.empty()) access.public_events = read_public_events(flags.public_file);
  return access;
}

void reload_gateway(http::Server& server, const GatewayFlags& flags, TokenFiles& files) try {
  // The signal says that the files are whole, so their second reading need not wait.
  files.refresh(server);
  gateway::reload(server, read_access(flags, files));
  spdlog::info("SIGHUP: it has read its certificate and public events again");
} catch (const std::exception& error) {
  spdlog::warn("SIGHUP: it keeps its earlier certificate and public events: {}", error.what());
}

// It is served all the same, since a load balancer in front may not check it.
std::string certificate_problem(const http::Server& server) {
  const http::Validity validity = server.validity().value_or(http::Validity{});
  const UnixMs now = os::wall_clock();
  if (now > validity.until) return "expired at " + json::time_text(validity.until);
  if (now < validity.from) return "is not valid before " + json::time_text(validity.from);
  return "";
}

void refresh_and_log(config::KeyWatch& keys) {
  const std::string before = keys.problem();
  if (keys.refresh()) spdlog::info("it has taken its changed key files");
  if (!keys.problem().empty() && keys.problem() != before)
    spdlog::warn("it keeps its earlier key: {}", keys.problem());
}

// Its clients refuse a file by the same rule, but as part of a library they print nothing.
void watch_file_until(const sigset_t& stops, const client::Options& options,
                      const std::function<void(bool hung_up)>& on_turn) {
  constexpr timespec kGap{.tv_sec = 1};
  net::Atlas atlas(options.cluster, {.file = options.cluster_file});
  config::KeyWatch keys(options.keys);
  for (std::string told;;) {
    const int signal = sigtimedwait(&stops, nullptr, &kGap);
    if (signal >= 0 && signal != SIGHUP) return;
    on_turn(signal == SIGHUP);
    refresh_and_log(keys);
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
  sigset_t stops = os::block_stop_signals();
  sigaddset(&stops, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  const server::Logging logging("gateway");

  const std::filesystem::path keys = flags.cluster.key_folder();
  gateway::Options& options = flags.options;
  options.client = client::load_options(flags.cluster.file, KeyKind::kSale, keys);
  net::Loss& loss = options.client.loss;
  const std::array parts{&loss.rate, &loss.burst, &loss.shared, &loss.duplicate};
  for (size_t i = 0; i < flags.loss.size(); ++i) *parts.at(i) = flags.loss[i];
  loss.seed = config::random_uid().low;
  TokenFiles tokens(flags);
  options.access = read_access(flags, tokens);
  if (!flags.sale_only) config::load_key(options.client.keys, KeyKind::kOperator);

  const auto server = gateway::start(options);
  if (server->max_connections() < options.server.limits.max_connections) {
    fmt::print(stderr, "the limits on open files and memory allow only {} connections\n",
               server->max_connections());
  }
  fmt::print("gateway listening on {}\n", server->url());
  std::fflush(stdout);
  if (!flags.url_file.empty()) config::replace_text(flags.url_file, server->url() + "\n");
  std::string told;
  const auto watch_certificate = [&] {
    const std::string problem = certificate_problem(*server);
    if (std::exchange(told, problem) != problem && !problem.empty())
      spdlog::error("its certificate {}, so callers will refuse it: renew it, and send SIGHUP",
                    problem);
  };
  watch_certificate();
  watch_file_until(stops, options.client, [&](bool hung_up) {
    tokens.refresh(*server);
    if (hung_up) reload_gateway(*server, flags, tokens);
    watch_certificate();
  });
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
  command.add_option("--public-events", flags->public_file,
                     "A file of event IDs, whose seats' states need no token");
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
