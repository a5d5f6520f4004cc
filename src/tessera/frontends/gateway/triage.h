// The calls that one thread has read and not yet begun, and the rule for those it has no time for.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "tessera/base/time.h"

namespace tessera::gateway {

// In the order in which they are served.
enum class Urgency : uint8_t { kPurchase, kOnHold, kUsual };

struct ThreadClocks {
  std::function<Instant()> now;
  std::function<Duration()> processor_time;
};

// Reading a request costs little beside serving it, so a thread reads all that has come before it
// serves any. Its queue is then here and not in the kernel, where nobody could see who waits.
template <class Call>
class Triage {
 public:
  using Action = std::function<void(const Call&)>;

  Triage(ThreadClocks clocks, Action serve, Action refuse)
      : clocks_(std::move(clocks)), serve_(std::move(serve)), refuse_(std::move(refuse)) {}

  // If not, refuse the call at once: while it is in the cache, that costs half as much. Calls on
  // holds always get in, since they thin out as holds are refused.
  [[nodiscard]] bool has_time_for(Urgency urgency) const {
    return !pressed_ || urgency != Urgency::kUsual || usual().size() < kCallsWhilePressed;
  }

  void add(Urgency urgency, Call call) {
    queues_[static_cast<size_t>(urgency)].push_back({clocks_.now(), std::move(call)});
    ++calls_while_behind_;
  }

  [[nodiscard]] bool empty() const { return std::ranges::all_of(queues_, &Queue::empty); }
  // From when a call is overdue after more than a burst, until no call waits.
  [[nodiscard]] bool is_pressed() const { return pressed_; }

  // Serves the most urgent calls, for a fraction of a millisecond.
  void work() {
    Instant now = clocks_.now();
    const Instant end = now + kSlice;
    for (Queue& queue : queues_) {
      for (; !queue.empty() && now < end; now = clocks_.now()) {
        const Call call = std::move(queue.front().call);
        queue.pop_front();
        serve_(call);
      }
    }
    if (empty()) {
      behind_since_.reset();
      calls_while_behind_ = 0;
      pressed_ = false;
    } else if (!behind_since_) {
      behind_since_ = clocks_.processor_time();
    } else if (!pressed_ && !usual().empty() && now > usual().front().arrived + kPatience) {
      pressed_ = calls_while_behind_ > kBurstCalls &&
                 clocks_.processor_time() > *behind_since_ + kBurstTime;
      for (Queue& queue = queues_.back(); pressed_ && queue.size() > kCallsWhilePressed;
           queue.pop_back())
        refuse_(queue.back().call);
    }
  }

 private:
  struct Waiting {
    Instant arrived;
    Call call;
  };
  using Queue = std::deque<Waiting>;

  static constexpr Duration kPatience = 20ms;
  // A burst is simply worked off. Its time is processor time, so that a thread which was only
  // paused turns nobody away. A few callers with costly requests keep a thread busy too, but they
  // bound its queue, so a burst may also have as many calls as two full batches.
  static constexpr Duration kBurstTime = 40ms;
  static constexpr size_t kBurstCalls = 2000;
  // Enough to keep the thread busy between two batches, and few enough to stay in its cache.
  static constexpr size_t kCallsWhilePressed = 256;
  // The thread reads for up to ten times as long, so that the excess hears promptly. With the rest
  // of their work, calls keep about a fifth of the thread, so that no flood stops the sale.
  static constexpr Duration kSlice = 400us;

  [[nodiscard]] const Queue& usual() const { return queues_.back(); }

  ThreadClocks clocks_;
  Action serve_;
  Action refuse_;                // For the calls that had joined before the thread was pressed.
  std::array<Queue, 3> queues_;  // Bounded by the connections, and by the room for calls.
  std::optional<Duration> behind_since_;  // In the thread's processor time.
  size_t calls_while_behind_ = 0;
  bool pressed_ = false;
};

}  // namespace tessera::gateway
