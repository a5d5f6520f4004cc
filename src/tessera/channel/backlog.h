#pragma once

#include <deque>
#include <utility>

#include "tessera/channel/call.h"

namespace tessera::channel {

struct OpenCall : Call {
  Instant queued;
  bool sent = false;

  [[nodiscard]] bool open() const { return static_cast<bool>(done); }
  [[nodiscard]] size_t bytes() const { return command.size() + payload.size() + kOverheadBytes; }
  void end(Ending ending, Stamp stamp = {}, ByteView result = {}) {
    std::exchange(done, nullptr)({ending, sent, stamp, result, this});
  }

  static constexpr size_t kOverheadBytes = 24;
};

// The calls that wait for room in the window, urgent ones first. Past capacity it sheds new calls
// at once. It doesn't take a failover for overload.
class Backlog {
 public:
  void push(OpenCall call, Instant now);
  // For a call whose body will get no answer. It goes first.
  void put_back(OpenCall call);
  // The call to send next, or null. While calls time out, it is the newest if the oldest has used
  // half of its time. Otherwise a slow group would be sent only calls that are about to be given
  // up.
  [[nodiscard]] const OpenCall* next(Instant now) const;
  OpenCall pop(Instant now);
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] size_t size() const { return urgent_.size() + ordinary_.size(); }

  // The group has answered, after leaving this channel waiting for `silence`.
  void on_answer(Duration silence, Instant now);
  // Until then calls wait only for their body to fill, which shows no overload.
  void gather_until(Instant time) { gathers_until_ = time; }
  void on_timeout(Instant now) { timed_out_ = now; }
  // Sheds calls that have queued long and have less than `needed` left. Sent now, they would take
  // the group's time and then time out. Past capacity it also sheds those that have queued a
  // second.
  void shed_hopeless(Instant now, Duration needed);
  // Ends the calls that were shed. Returns whether there were any.
  bool end_shed();
  template <class Visit>
  void for_each(Visit visit) {
    for (OpenCall& call : urgent_) visit(call);
    for (OpenCall& call : ordinary_) visit(call);
  }
  // Ends the calls that are due by `now` with `ending`, and returns the earliest deadline left.
  Instant end_due(Instant now, Ending ending);

 private:
  [[nodiscard]] bool should_shed(const OpenCall& call, Instant now) const;

  std::deque<OpenCall> urgent_;
  std::deque<OpenCall> ordinary_;
  std::vector<OpenCall> shed_;
  size_t bytes_ = 0;

  Instant answered_ = Instant::min();
  Instant gathers_until_ = Instant::min();
  Instant timed_out_ = Instant::min();
  Instant overloaded_until_ = Instant::min();
  // After an outage the queue may be as old as the outage was long, while it drains.
  Duration outage_{};
  Instant outage_forgotten_ = Instant::min();
};

}  // namespace tessera::channel
