#pragma once

#include <deque>
#include <map>

#include "tessera/host/client/submitter.h"

namespace tessera::client {

// Lets only a few large creations reach a group at once. A stadium's manifest packs into a
// datagram, so flow control lets hundreds pass. But each stops the group's sales while it is built.
class Pacing {
 public:
  // Of the manifests under way to one group, unpacked. Three stadiums fit.
  static constexpr uint64_t kWindowBytes = 2 * kMiB;

  explicit Pacing(Submitter below) : below_(std::move(below)) {}

  // A CreateEvent may wait, and then has no ID yet. Any other request goes at once.
  // While it waits, its timeout counts only from the group's last answer to a creation.
  RequestId submit(Request request, Callback done);

  // Ends the waiting creations whose timeouts have passed. They are never sent.
  void expire(Instant now);
  // No later than when `expire` has something to do.
  [[nodiscard]] Instant due() const { return due_; }

 private:
  struct Waiting {
    Request request;
    Callback done;
    Instant since;
  };
  struct Queue {
    uint64_t bytes = 0;  // Under way.
    Instant answered = Instant::min();
    std::deque<Waiting> waiting;

    [[nodiscard]] Duration time_left(const Waiting& one, Instant now) const;
  };

  RequestId send(Queue& queue, Request request, Callback done);
  void watch(Duration left, Instant now) { due_ = now + std::min(left, due_ - now); }
  void release(Queue& queue, bool all);

  Submitter below_;
  std::map<GroupId, Queue> queues_;
  Instant due_ = kNever;
};

}  // namespace tessera::client
