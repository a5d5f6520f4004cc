#include "tessera/frontends/cli/bench_gateways.h"

#include <fmt/format.h>

#include <algorithm>

#include "tessera/host/config/tokens.h"
#include "tessera/tools/bench/gateways.h"

namespace tessera::cli {
namespace {

std::string widest_sale_token(const std::filesystem::path& keys) {
  const auto width = [](const config::Token& token) {
    return token.scopes.none() ? token.scopes.size() : token.scopes.count();
  };
  return std::ranges::max(config::load_tokens(keys, config::Holder::kSale), {}, width).secret;
}

}  // namespace

void BenchGateways::add_to(CLI::App& command) {
  CLI::Option* start = command
                           .add_option("--gateways", local,
                                       "Start this many gateways, and send the load through them")
                           ->check(CLI::Range(1, 256));
  command.add_option("--gateway-threads", threads, "Their I/O threads")
      ->check(CLI::Range(1, 256))
      ->needs(start);
  command.add_flag("--by-group", by_group, "Give each gateway the calls of one group, or of a few");
  command.add_option("--connections", connections, "To each gateway, at most")
      ->check(CLI::Range(1, 999'000))
      ->capture_default_str();
  command.add_flag("--http2", http2, "Speak HTTP/2 to the gateways, rather than HTTP/1.1");
  command
      .add_option("--batch", batch_items,
                  "Send up to this many calls, or those of 1 ms, in each request")
      ->check(CLI::Range(1, 1000));
  command.add_flag("--counted-keys", counted_keys, "Send counted keys, rather than random ones");
  CLI::Option* trusted =
      command.add_option("--tls-cert", certificate, "The gateways' certificate, or its issuer's")
          ->check(CLI::ExistingFile);
  command.add_option("--tls-key", key, "Its key, for the gateways that are started")
      ->needs(trusted, start);
}

void BenchGateways::validate() const {
  const bool tuned = by_group || http2 || batch_items > 0 || counted_keys || !certificate.empty() ||
                     connections != BenchGateways{}.connections;
  if (tuned && local == 0 && urls.empty()) {
    throw std::runtime_error(
        "--by-group, --connections, --http2, --batch, --counted-keys and --tls-cert need "
        "--gateways or --gateway");
  }
  if (local > 0 && !certificate.empty() && key.empty()) {
    throw std::runtime_error("with --gateways, --tls-cert needs --tls-key");
  }
}

bench::Results BenchGateways::run(bench::Plan& plan, bench::Testbed* testbed,
                                  const Files& files) const {
  if (local == 0 && urls.empty()) return bench::run(plan, testbed);
  plan.gateways = {.urls = urls,
                   .shared = local == 0,
                   .token = widest_sale_token(files.keys),
                   .trusted_file = certificate,
                   .by_group = by_group,
                   .connections = connections,
                   .http2 = http2,
                   .batch_items = batch_items,
                   .counted_keys = counted_keys};
  if (local == 0) return bench::run(plan, testbed);

  const net::Loss loss = plan.loss();
  std::vector<std::string> flags{
      "--config", files.cluster, "--keys", files.keys, "--sale-only",
      // Reads may have 7/8 of them. Some are to spare for closed connections whose calls go on.
      fmt::format("--max-connections={}", std::min<size_t>(connections * 8 / 7 + 1'000, 1'000'000)),
      fmt::format("--inject-loss={},{},{},{}", loss.rate, loss.burst, loss.shared, loss.duplicate)};
  if (threads > 0) flags.push_back(fmt::format("--threads={}", threads));
  if (!key.empty()) flags.insert(flags.end(), {"--tls-cert", certificate, "--tls-key", key});
  const bench::LocalGateways gateways(
      local, flags,
      files.scratch / fmt::format("tessera-gateways-{:08x}", config::random_uid().low >> 32));
  plan.gateways.urls = gateways.urls();
  bench::Results results = bench::run(plan, testbed);
  std::ranges::move(gateways.problems(), std::back_inserter(results.problems));
  return results;
}

}  // namespace tessera::cli
