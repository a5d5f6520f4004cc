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
  // Before a call is served, this hears of each of the next few, and how far ahead it is.
  struct Notice {
    size_t calls = 0;
    void (*give)(const Call&, size_t ahead) = nullptr;
  };

  Triage(ThreadClocks clocks, Action serve, Action refuse, Notice notice = {})
      : clocks_(std::move(clocks)),
        notice_(notice),
        serve_(std::move(serve)),
        refuse_(std::move(refuse)) {}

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
  // From when a call is overdue after more than a burst, until no call waits here or unread.
  [[nodiscard]] bool is_pressed() const { return pressed_; }

  // Serves the most urgent calls, as a rule for a fraction of a millisecond. `unread` connections
  // have input that the thread has not got round to.
  void work(size_t unread) {
    Instant now = clocks_.now();
    if (!pressed_ || unread <= kCallsWhilePressed) kept_up_ = now;
    const bool swamped = now > kept_up_ + kSwampedAfter;
    const Instant end = now + (swamped ? kSwampedSlice : kSlice);
    for (Queue& queue : queues_) {
      for (; !queue.empty() && now < end; now = clocks_.now()) {
        const Call call = std::move(queue.front().call);
        queue.pop_front();
        for (size_t i = 0; i < std::min(queue.size(), notice_.calls); ++i)
          notice_.give(queue[i].call, i + 1);
        serve_(call);
      }
    }
    if (swamped) return;  // An empty queue does not mean that it has caught up.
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
  // Refusing a call that has a connection to itself costs half as much as serving it, mostly in the
  // kernel. If hundreds of connections have waited to be read for this long in spite of refusals,
  // then every caller waits anyway, and the thread is swamped. It then empties its queue at every
  // turn, which gives calls four fifths of the thread.
  static constexpr Duration kSwampedAfter = 250ms;
  static constexpr Duration kSwampedSlice = 10ms;

  [[nodiscard]] const Queue& usual() const { return queues_.back(); }

  ThreadClocks clocks_;
  Notice notice_;
  Action serve_;
  Action refuse_;                // For the calls that had joined before the thread was pressed.
  std::array<Queue, 3> queues_;  // Bounded by the connections, and by the room for calls.
  Instant kept_up_;  // When it was last not pressed, or had few connections left to read.
  std::optional<Duration> behind_since_;  // In the thread's processor time.
  size_t calls_while_behind_ = 0;
  bool pressed_ = false;
};

}  // namespace tessera::gateway
