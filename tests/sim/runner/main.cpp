// tessera-sim: runs a range of seeds, or replays one with a trace. See docs/simulator.md.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "sim/cluster/loss_seed.h"
#include "sim/cluster/move_seed.h"
#include "sim/harness/hooks.h"
#include "sim/recovery/recovery_seed.h"

namespace tessera::sim {
namespace {

struct Options {
  uint64_t first = 1;
  uint64_t count = 1;
  unsigned threads = 1;
  uint64_t most_failures = 20;
  int verbosity = 0;
  unsigned slow_syncs_ms = 0;
  bool narrow_links = false;
  unsigned slow_snapshots_ms = 0;
  bool relays = false;
  bool rollbacks = false;
  bool clocks = false;
  bool upgrade = false;
  uint8_t from_format = 0;
  bool host_changes = false;
  bool copies = false;
  bool spills = false;
  bool recordings = false;
  bool lulls = false;
  bool moves = false;
  bool lists = false;
  bool losses = false;
  std::optional<size_t> replicas;
  bool recoveries = false;
  Plot plot = Plot::kBustle;
  bool marks = false;
  std::string bug;
};

struct Totals {
  std::atomic<uint64_t> taken = 0;
  std::mutex mutex;
  uint64_t seeds = 0;
  uint64_t failures = 0;
  uint64_t calls = 0;
  Marks seeds_by_mark;
};

// Made ready beforehand, because a signal handler may not format.
thread_local std::string last_words;

void name_the_seed(int signal) {
  [[maybe_unused]] const ssize_t written = write(2, last_words.data(), last_words.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void work(const Options& options, Totals& totals) {
  const PlantedBug bug(options.bug);
  const Hardship hardship{options.slow_syncs_ms * 1ms,
                          options.narrow_links,
                          options.slow_snapshots_ms * 1ms,
                          options.relays,
                          options.rollbacks,
                          options.clocks,
                          options.upgrade,
                          options.host_changes,
                          options.spills,
                          options.recordings,
                          options.from_format,
                          options.copies,
                          options.lulls};
  for (uint64_t offset = totals.taken++; offset < options.count; offset = totals.taken++) {
    const uint64_t seed = options.first + offset;
    last_words = fmt::format("seed {}: crashed\n", seed);
    reached_marks().clear();
    const Outcome outcome =
        options.losses       ? run_loss_seed(seed, options.verbosity, options.replicas)
        : options.lists      ? run_list_seed(seed, options.verbosity)
        : options.recoveries ? run_recovery_seed(seed, options.verbosity)
        : options.moves ? run_move_seed(seed, options.verbosity, options.plot, options.from_format)
                        : run_seed(seed, options.verbosity, hardship);

    const std::lock_guard lock(totals.mutex);
    ++totals.seeds;
    totals.calls += outcome.calls;
    for (const auto& [mark, count] : reached_marks()) ++totals.seeds_by_mark[mark];
    if (outcome.violation) {
      ++totals.failures;
      fmt::print("seed {}: {}\n", seed, *outcome.violation);
      std::fflush(stdout);
    }
    if (totals.failures >= options.most_failures) return;
  }
}

int run(const Options& options) {
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal, name_the_seed);
  Totals totals;
  {
    std::vector<std::jthread> threads(options.threads);
    for (auto& thread : threads) thread = std::jthread([&] { work(options, totals); });
  }
  if (options.marks) {
    for (const auto& [mark, seeds] : totals.seeds_by_mark) fmt::print("{:8} {}\n", seeds, mark);
  }
  fmt::print("{} seeds, {} failed, {} calls checked\n", totals.seeds, totals.failures,
             totals.calls);
  return totals.failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tessera::sim

int main(int argc, char** argv) {
  tessera::sim::Options options;
  CLI::App app("Runs Tessera's protocol under seeded faults, and checks its promises");
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--count", options.count, "How many seeds");
  app.add_option("--threads", options.threads, "How many at once")->check(CLI::Range(1, 1024));
  app.add_option("--most-failures", options.most_failures, "Stop after this many");
  app.add_option("--trace", options.verbosity, "1: faults and roles, 2: calls and disks, 3: all");
  app.add_option("--slow-syncs", options.slow_syncs_ms, "Up to this many ms more for each sync");
  app.add_flag("--narrow-links", options.narrow_links, "Up to three replicas take in little");
  app.add_option("--slow-snapshots", options.slow_snapshots_ms, "Each takes this many ms");
  app.add_flag("--spills", options.spills, "Replicas keep entries on disk for absent peers");
  app.add_flag("--relays", options.relays, "Even a few clients send through relays");
  app.add_flag("--rollbacks", options.rollbacks, "Machines are rebooted, and rolled back");
  app.add_flag("--host-changes", options.host_changes, "Volumes return to hosts that they had left")
      ->needs("--rollbacks");
  app.add_flag("--copies", options.copies, "Files are copied to new hosts");
  app.add_flag("--upgrade", options.upgrade, "Two releases are mixed, and the format is switched");
  app.add_option("--from-format", options.from_format, "Every seed begins in this one")
      ->check(CLI::Range(unsigned{tessera::kOldestFormat}, unsigned{tessera::kPreviousFormat}))
      ->needs("--upgrade");
  app.add_flag("--recordings", options.recordings, "Recorded datagrams come again after restarts");
  app.add_flag("--lulls", options.lulls, "Faults strike a group that rests");
  app.add_flag("--clocks", options.clocks, "All clocks step, and whole groups are out for seconds");
  app.add_flag("--recoveries", options.recoveries, "Operators recover and move the group");
  app.add_flag("--moves", options.moves, "Several groups, with events moving between them");
  app.add_flag("--lists", options.lists, "As --moves, with waiting lists and frozen holds");
  app.add_flag("--losses", options.losses, "Groups lose the ends of their logs, and settle");
  app.add_option("--replicas", options.replicas, "Every group has this many")
      ->check(CLI::IsMember({1, 3, 5}))
      ->needs("--losses");
  using tessera::sim::Plot;
  const auto add_plot = [&](const char* flag, Plot plot, const char* help) {
    app.add_flag_callback(
           flag, [&options, plot] { options.plot = plot; }, help)
        ->needs("--moves");
  };
  add_plot("--tours", Plot::kTour, "Backups, retirements and called-off moves together");
  add_plot("--cancellations", Plot::kCancellations, "As --series, and events are cancelled");
  add_plot("--series", Plot::kSeries, "A series sells packages and changes its dates");
  add_plot("--feed", Plot::kFeed, "A consumer follows the feed of orders");
  add_plot("--newcomers", Plot::kNewcomers, "New groups enlist while they are written off");
  add_plot("--seasons", Plot::kSeasons, "Creations and archivings are cut short at any step");
  app.add_flag("--marks", options.marks, "Print how many seeds reached each mark");
  app.add_option("--plant", options.bug, "Plant this bug");
  CLI11_PARSE(app, argc, argv);
  if (options.clocks) options.plot = Plot::kClocks;
  if (options.upgrade) options.plot = Plot::kUpgrade;
  return tessera::sim::run(options);
}
