#include "tessera/host/server/pinning.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <pthread.h>
#include <sched.h>
#include <sys/times.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "tessera/host/os/cores.h"

namespace tessera::server {
namespace {

// With fewer cores none is quiet, and with more the kernel finds an idle one by itself.
constexpr size_t kFewestCores = 4;
constexpr size_t kMostCores = 8;
// In cores. Another replica would choose the same two.
constexpr double kMostForOthers = 0.25;
// An idle machine does not show where its interrupts go. A choice outlasts a lull, for the next
// rush.
constexpr double kLeastOwn = 0.2;
// Interrupts a second that are not worth a move.
constexpr uint64_t kFewInterrupts = 500;

MachineUse read_use() {
  std::ostringstream table;
  table << std::ifstream("/proc/interrupts").rdbuf();
  std::string name;
  double user = 0;
  double nice = 0;
  std::ifstream("/proc/stat") >> name >> user >> nice;
  tms own{};
  times(&own);
  const auto tick = static_cast<double>(sysconf(_SC_CLK_TCK));
  return {device_interrupts(table.str()), (user + nice - own.tms_utime) / tick,
          own.tms_utime / tick};
}

void keep_to(pid_t thread, const std::vector<int>& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread, sizeof set, &set);
}

std::vector<int> usable_now() {
  cpu_set_t set;
  std::vector<int> cores;
  if (sched_getaffinity(0, sizeof set, &set) != 0) return cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

// All threads are placed each time, since a new one inherits its parent's core.
void place(std::array<pid_t, 2> hot, const std::vector<int>& cores) {
  const std::vector<int> usable = usable_now();
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; task != end;
       task.increment(error)) {
    pid_t thread = 0;
    if (!absl::SimpleAtoi(task->path().filename().string(), &thread)) continue;
    const size_t rank = std::ranges::find(hot, thread) - hot.begin();
    keep_to(thread, rank < cores.size() ? std::vector{cores[rank]} : usable);
  }
}

void watch(const std::stop_token& stop, std::array<pid_t, 2> hot) {
  pthread_setname_np(pthread_self(), "pinning");
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  std::vector<int> held;
  for (MachineUse before = read_use(); !stop.stop_requested();) {
    stopped.wait_for(lock, stop, std::chrono::seconds(1), [] { return false; });
    const MachineUse now = read_use();
    const bool was_pinned = !held.empty();
    held = choose_cores(now.since(before), usable_now(), held);
    if (was_pinned || !held.empty()) place(hot, held);
    before = now;
  }
  if (!held.empty()) place(hot, {});
}

}  // namespace

MachineUse MachineUse::since(const MachineUse& earlier) const {
  MachineUse use{interrupts, others_s - earlier.others_s, own_s - earlier.own_s};
  for (size_t core = 0; core < std::min(interrupts.size(), earlier.interrupts.size()); ++core) {
    use.interrupts[core] -= std::min(interrupts[core], earlier.interrupts[core]);
  }
  return use;
}

std::vector<uint64_t> device_interrupts(const std::string& table) {
  std::vector<int> cores;  // By column. Those that are offline have none.
  std::vector<uint64_t> counts;
  for (const absl::string_view line : absl::StrSplit(table, '\n')) {
    const std::vector<absl::string_view> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
    uint32_t number = 0;
    for (const absl::string_view word : words) {
      if (!absl::StartsWith(word, "CPU") || !absl::SimpleAtoi(word.substr(3), &number)) break;
      cores.push_back(static_cast<int>(number));
      counts.resize(std::max<size_t>(counts.size(), number + 1));
    }
    // A device's line starts with its number, and the kernel's own with a name.
    if (words.size() <= cores.size() || words[0].back() != ':' ||
        !absl::SimpleAtoi(words[0].substr(0, words[0].size() - 1), &number)) {
      continue;
    }
    for (size_t column = 0; column < cores.size(); ++column) {
      uint64_t count = 0;
      if (absl::SimpleAtoi(words[column + 1], &count)) counts[cores[column]] += count;
    }
  }
  return counts;
}

std::vector<int> choose_cores(const MachineUse& second, std::vector<int> usable,
                              const std::vector<int>& held) {
  if (usable.size() < kFewestCores || usable.size() > kMostCores ||
      static_cast<size_t>(usable.back()) >= second.interrupts.size() ||
      second.others_s > kMostForOthers || (held.empty() && second.own_s < kLeastOwn)) {
    return {};
  }
  std::ranges::stable_sort(usable, {}, [&](int core) {
    const uint64_t count = second.interrupts[core] + kFewInterrupts;
    return std::ranges::count(held, core) > 0 ? count / 2 : count;
  });
  usable.resize(2);
  return std::ranges::is_permutation(usable, held) ? held : usable;
}

Pinning::Pinning(pid_t replica_thread, pid_t apply_thread) {
  if (os::allowed_cores() > kMostCores) return;
  watcher_ = std::jthread(watch, std::array{replica_thread, apply_thread});
}

}  // namespace tessera::server
