// tessera bench, demo and chaos.
#include <fmt/format.h>

#include <fstream>

#include "tessera/frontends/cli/bench_gateways.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/heap.h"
#include "tessera/host/client/embedded_client.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/config/settings.h"
#include "tessera/host/os/cores.h"
#include "tessera/host/os/memory.h"
#include "tessera/tools/bench/report.h"
#include "tessera/tools/bench/run.h"
#include "tessera/tools/workload/built_in.h"
#include "tessera/tools/workload/chaos.h"
#include "tessera/tools/workload/parse.h"

namespace tessera::cli {
namespace {

constexpr size_t kReplicasPerGroup = 5;
constexpr size_t kMaxLocalGroups = 200;
// Some 30 million requests. The rest of a record goes to disk.
constexpr uint64_t kMaxRecordMemoryBytes = 1024 * kMiB;
// The demo stays within a small laptop's means, whatever it runs on.
constexpr uint64_t kDemoDiskBytes = 1024 * kMiB;
constexpr uint64_t kDemoMemoryBytes = 2048 * kMiB;
constexpr double kDemoRatePerCore = 400;

struct BenchFlags {
  std::string file;
  std::vector<std::string> overrides;
  double rate = 0;
  std::string report;
  double timeout_s = workload::seconds_of(bench::Plan{}.timeout);
  uint32_t threads = 0;
  bool progress = false;
  // Unlike /tmp, it is on a real disk.
  std::string dir = "/var/tmp";
  std::vector<std::string> settings;
  BenchGateways gateways;

  size_t groups = 0;
  bool keep = false;
  uint64_t disk_bytes = UINT64_MAX;
  uint64_t memory_bytes = os::usable_memory_bytes();

  std::string config;
  std::string keys;
  std::pair<uint32_t, uint32_t> share{0, 1};
  check::ExchangeOptions exchange;
  double start_at_s = 0;
};

// Written so that it also turns away NaN, which CLI::Range lets through.
CLI::Validator between(double least, double most) {
  const std::string range = fmt::format("from {} to {}", least, most);
  return {[=](const std::string& text) {
            const double value = std::strtod(text.c_str(), nullptr);
            return value >= least && value <= most ? "" : "must be " + range;
          },
          ""};
}

void add_common_flags(CLI::App& command, BenchFlags& flags) {
  command.add_option("--rate", flags.rate, "Requests a second, over all clients")
      ->check(between(0.001, 1e9))
      ->capture_default_str();
  command.add_option("--groups", flags.groups, "Start a local cluster of this many groups of five")
      ->check(between(1, kMaxLocalGroups));
  command.add_option("--set", flags.overrides, "Change a key of the workload")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--setting", flags.settings, "Change a setting of the cluster")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--report", flags.report, "Write the report to this JSON file");
  command.add_option("--dir", flags.dir, "Where the local cluster and a long record go")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command.add_flag("--keep", flags.keep, "Keep the local cluster's files and logs");
  command.add_option("--threads", flags.threads, "Threads that make load (default: by the rate)")
      ->check(between(1, 1024));
  command.add_option("--timeout", flags.timeout_s, "Seconds until a request counts as unanswered")
      ->check(between(0.001, 600))
      ->capture_default_str();
  flags.gateways.add_to(command);
}

bench::Plan plan_of(const BenchFlags& flags, workload::Workload workload) {
  flags.gateways.validate();
  bench::Plan plan{.workload = std::move(workload), .rate_per_s = flags.rate};
  plan.share = flags.exchange;
  std::tie(plan.share.rank, plan.share.count) = flags.share;
  if (plan.share.rank >= plan.share.count) {
    throw std::runtime_error("--share I/N counts from 0, so I must be below N");
  }
  if (flags.start_at_s > 0) plan.start_at = static_cast<UnixMs>(flags.start_at_s * 1000);
  plan.threads = flags.threads;
  plan.timeout = workload::from_seconds(flags.timeout_s);
  plan.spool = {.memory_bytes = std::min(flags.memory_bytes / 8, kMaxRecordMemoryBytes),
                .folder = flags.dir};
  plan.show_progress = flags.progress;
  return plan;
}

void apply_settings(const BenchFlags& flags, const workload::Workload& workload,
                    Settings& settings) {
  for (const std::string& assignment : flags.settings) config::assign(settings, assignment);
  settings.max_datagram_bytes = std::min<size_t>(
      settings.max_datagram_bytes, workload.network.max_datagram_bytes.value_or(UINT32_MAX));
}

cluster::LocalOptions local_options(const BenchFlags& flags, const bench::Plan& plan) {
  const workload::Workload& workload = plan.workload;
  cluster::LocalOptions options{.groups = flags.groups, .replicas = kReplicasPerGroup};
  options.folder = std::filesystem::path(flags.dir) /
                   fmt::format("tessera-bench-{:08x}", config::random_uid().low >> 32);
  options.keep_files = flags.keep;
  options.power_cuts = std::ranges::count(workload.faults, workload::Action::kRestartGroup,
                                          &workload::Fault::action) > 0;
  bench::fit_settings(
      options.settings, flags.groups * kReplicasPerGroup,
      plan.peak_rate_per_s() * workload::seconds_of(workload.duration) / flags.groups,
      std::min<uint64_t>(flags.disk_bytes, std::filesystem::space(flags.dir).available),
      flags.memory_bytes);
  apply_settings(flags, workload, options.settings);
  return options;
}

bench::Results run_on_fresh_cluster(const BenchFlags& flags, bench::Plan& plan) {
  bench::validate(plan, flags.groups);
  const cluster::LocalOptions options = local_options(flags, plan);
  fmt::print(stderr, "Starting {} replicas in {}\n", flags.groups * kReplicasPerGroup,
             options.folder.string());
  bench::Testbed testbed(options);
  testbed.with([&](const cluster::LocalCluster& cluster) {
    plan.cluster = cluster.config();
    plan.keys = cluster.keys();
  });
  const std::filesystem::path config = config::cluster_file_in(options.folder);
  return flags.gateways.run(plan, &testbed,
                            {config, config::default_key_folder(config), options.folder});
}

bench::Results run_on_running_cluster(const BenchFlags& flags, bench::Plan& plan) {
  const client::Options options =
      client::load_options(flags.config, KeyKind::kOperator, flags.keys);
  plan.cluster = options.cluster;
  plan.cluster_file = options.cluster_file;
  plan.keys = options.keys;
  plan.keys.sale = client::load_options(flags.config, KeyKind::kSale, flags.keys).keys.sale;
  const size_t datagram_bytes = client::EmbeddedClient(options).datagram_bytes(0);
  if (datagram_bytes > plan.workload.network.max_datagram_bytes.value_or(UINT32_MAX)) {
    throw std::runtime_error(fmt::format(
        "the cluster sends datagrams of {} bytes, which is over network.max_datagram_bytes. Set "
        "max_datagram_bytes in {} and restart the replicas",
        datagram_bytes, flags.config));
  }
  apply_settings(flags, plan.workload, plan.cluster.settings);
  if (plan.workload.network.every_link)
    throw std::runtime_error("network.links = \"all\" takes --groups");
  if (!plan.workload.faults.empty()) {
    fmt::print(stderr, "The workload's faults are not injected: that takes --groups\n");
  }
  const workload::Workload& workload = plan.workload;
  plan.share.plan =
      checksum_of(encode(plan.cluster.id, workload.name, workload.seed, flags.overrides,
                         flags.settings, std::bit_cast<uint64_t>(flags.rate)))
          .value;
  const std::filesystem::path keys = flags.keys.empty() ? config::default_key_folder(flags.config)
                                                        : std::filesystem::path(flags.keys);
  return flags.gateways.run(plan, nullptr, {flags.config, keys, flags.dir});
}

void write_report(const std::string& file, std::string_view text, std::ios::openmode mode) {
  if (file.empty()) return;
  if (!(std::ofstream(file, mode) << text << std::flush)) {
    throw std::runtime_error(fmt::format("cannot write the report to {}", file));
  }
}

// What this share's queues and record will take, roughly.
size_t generator_bytes(const BenchFlags& flags, const bench::Plan& plan) {
  constexpr double kRecordedBytes = 40;
  constexpr double kQueuedBytes = 100;
  constexpr double kQueueSeconds = 30;
  const double seconds = workload::seconds_of(plan.workload.duration);
  const double rate = flags.rate / plan.share.count;
  const double largest_payload =
      std::ranges::max(plan.workload.traffic.payload_bytes, {}, &workload::Pair::first).first;
  // This is mostly room for each thread to start a segment of the heap of its own.
  const double in_flight = std::min(rate * largest_payload, 1024.0 * kMiB);
  const double record = std::min<double>(rate * seconds * kRecordedBytes, plan.spool.memory_bytes);
  return static_cast<size_t>(record + rate * kQueueSeconds * kQueuedBytes + in_flight);
}

void run_and_report(const BenchFlags& flags, bench::Plan plan, bool show_reply_shares = false) {
  const bool first = plan.share.rank == 0;
  if (first) write_report(flags.report, "", std::ios::app);  // Fail before the run, not after.
  warm_heap(generator_bytes(flags, plan)).join();
  const bench::Results results =
      flags.groups > 0 ? run_on_fresh_cluster(flags, plan) : run_on_running_cluster(flags, plan);
  const bool passed = results.problems.empty();
  if (first) {
    const boost::json::object report = bench::make_report(plan, results);
    if (show_reply_shares) fmt::print("\n{}\n", bench::reply_shares_of(report));
    fmt::print("{}", bench::summary_of(report));
    write_report(flags.report, bench::to_text(report), std::ios::trunc);
  } else {
    fmt::print("share {}: {} of {} answered, {}; check {}\n", plan.share.rank,
               results.tally.answered(), results.tally.offered(),
               results.tally.kept_up() ? "kept up" : "FELL BEHIND", passed ? "PASSED" : "FAILED");
  }
  if (!passed) throw CLI::RuntimeError(1);
}

void add_bench(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("bench", "Run a workload file, and check every answer");
  const auto flags = std::make_shared<BenchFlags>();
  command.add_option("file", flags->file, "The workload")->required();
  add_common_flags(command, *flags);
  command.get_option("--rate")->required()->default_str("");
  command.add_flag("--progress", flags->progress, "Print a line each second");
  CLI::Option* config =
      command.add_option("-c,--config", flags->config, "Load this running cluster")
          ->excludes("--groups", "--keep");
  command
      .add_option("--keys", flags->keys, "The key folder (default: keys, beside the cluster file)")
      ->needs(config);
  command.add_option("--share", flags->share, "Be process I, from 0, of N that make the load")
      ->type_name("I/N")
      ->delimiter('/')
      ->needs(config);
  command
      .add_option("--gateway", flags->gateways.urls, "Send the load through these running gateways")
      ->type_name("URL,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(config)
      ->excludes("--gateways", "--gateway-threads", "--tls-key", "--setting");
  command.add_option("--first-host", flags->exchange.first_host, "Where share 0 runs")
      ->capture_default_str();
  command.add_option("--port", flags->exchange.port, "Share I listens on this TCP port plus I")
      ->capture_default_str();
  command.add_option("--start-at", flags->start_at_s, "Unix time (default: when all are ready)")
      ->check(between(1, 1e11));
  command.callback([flags] {
    workload::Workload workload = workload::load_workload(flags->file, flags->overrides);
    if (flags->groups == 0 && flags->config.empty()) {
      throw std::runtime_error(
          "give --groups G for a local cluster, or --config for a running one");
    }
    if (flags->gateways.local > 0 && !flags->config.empty() && !flags->settings.empty()) {
      throw std::runtime_error(
          "gateways take their settings from the cluster file, not from --setting");
    }
    run_and_report(*flags, plan_of(*flags, std::move(workload)));
  });
}

void add_demo(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("demo", "Run a flash sale on 25 local replicas, and kill a leader");
  const auto flags = std::make_shared<BenchFlags>(BenchFlags{.progress = true, .groups = 5});
  flags->rate = kDemoRatePerCore * std::min(os::usable_cores(), 20U);
  flags->disk_bytes = kDemoDiskBytes;
  flags->memory_bytes = std::min(flags->memory_bytes, kDemoMemoryBytes);
  add_common_flags(command, *flags);
  command.callback([flags] {
    run_and_report(*flags, plan_of(*flags, workload::demo_workload(flags->overrides)), true);
  });
}

void add_chaos(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "chaos", "Throw a seeded random mix of faults at a loaded local cluster, and check it");
  const auto flags =
      std::make_shared<BenchFlags>(BenchFlags{.rate = 10'000, .progress = true, .groups = 2});
  const auto seed = std::make_shared<uint64_t>(config::random_uid().low >> 32);
  command.add_option("file", flags->file, "A workload to use in place of the built-in one");
  command.add_option("--seed", *seed, "Decides the faults and the load (default: random)");
  add_common_flags(command, *flags);
  command.callback([flags, seed] {
    workload::Workload workload = flags->file.empty()
                                      ? workload::chaos_workload(flags->overrides)
                                      : workload::load_workload(flags->file, flags->overrides);
    workload.seed = *seed;
    workload.faults = workload::random_faults(*seed, workload.duration, flags->groups);
    fmt::print("Seed {} gives {} faults\n", *seed, workload.faults.size());
    bench::Plan plan = plan_of(*flags, std::move(workload));
    plan.spare_a_majority = true;
    run_and_report(*flags, std::move(plan));
  });
}

}  // namespace

void add_bench_commands(CLI::App& app) {
  add_bench(app);
  add_demo(app);
  add_chaos(app);
}

}  // namespace tessera::cli
