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
  RequestId submit(Request request, Callback done);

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
  };

  RequestId send(Queue& queue, Request request, Callback done);
  void release(Queue& queue, bool all);

  Submitter below_;
  std::map<GroupId, Queue> queues_;
};

}  // namespace tessera::client
