#pragma once

#include <fmt/format.h>

#include <functional>
#include <vector>

#include "sim/harness/random.h"

namespace tessera::sim {

using Action = std::function<void()>;

constexpr Instant kStart{1h};
constexpr UnixMs kStartUnixMs = 1'800'000'000'000;

constexpr int64_t milliseconds(Duration duration) { return duration / 1ms; }
// What a perfect wall clock shows at `when`.
constexpr UnixMs true_time(Instant when) { return kStartUnixMs + milliseconds(when - kStart); }

// Simulated time, the run's one source of randomness, and the trace.
class Scheduler {
 public:
  Scheduler(uint64_t seed, int verbosity) : random_(seed), verbosity_(verbosity) {}

  [[nodiscard]] Instant now() const { return now_; }
  Random& random() { return random_; }

  // Actions for the same instant run in the order of the calls.
  void at(Instant when, Action action);
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }
  // Runs the next action. False, with the clock at `limit`, if none is due by then.
  bool step(Instant limit);

  // Verbosity 1 shows faults and role changes, 2 adds calls and the disk, 3 every datagram.
  [[nodiscard]] bool traces(int level) const { return level <= verbosity_; }
  template <class... Args>
  void trace(int level, fmt::format_string<Args...> format, Args&&... args) const {
    if (traces(level)) print(fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  struct Event {
    Instant when;
    uint64_t order = 0;
    Action action;
    bool operator>(const Event& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  void print(std::string_view line) const;

  Random random_;
  int verbosity_;
  Instant now_ = kStart;
  uint64_t scheduled_ = 0;
  std::vector<Event> heap_;
};

}  // namespace tessera::sim
