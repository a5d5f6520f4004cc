#pragma once

#include <memory>

#include "tessera/host/client/options.h"
#include "tessera/host/client/request.h"
#include "tessera/replication/channel/traffic.h"
#include "tessera/tickets/api/placement.h"

namespace tessera::client {

// A client that runs in the caller's loop, with one socket and no thread or lock:
//
//   for (;;) {
//     submit(...), any number of times;
//     Instant next = poll();
//     wait until fd() is readable, `next` has come, or there is more to submit;
//   }
//
// Waiting for fd() must be level-triggered, and timeouts should be finer than a millisecond.
// net/poll.h has the clock and such a wait.
class EmbeddedClient {
 public:
  // Throws config::Error if the role's key is missing, and std::system_error without a socket.
  explicit EmbeddedClient(Options options);
  ~EmbeddedClient();  // Closes.

  // Queues the request for the next poll, and returns its ID.
  RequestId submit(Request request, Callback done);
  // Gives a write that has no ID its own, ahead of `submit`. Only this may be called by any thread.
  void name(Request& request);
  void name(Amendment& amendment);
  // Reserves the name and a group, then creates the event there. Gives EventEntry.
  void create_event(NewEvent event, Callback done);
  void create_event(PackedEvent event, Callback done);
  // Amends the event, then its expected demand or name if given. Gives Amended, or with a name
  // EventEntry.
  void amend_event(Amendment amendment, Callback done);
  // Archives the event, then retires it from the catalogue. Safe to repeat. Gives Status::kOk.
  void archive_event(api::EventId event, api::Archive archive, Callback done,
                     Duration timeout = kDefaultTimeout);
  // For an event with no orders.
  void archive_event(api::EventId event, Callback done, Duration timeout = kDefaultTimeout) {
    archive_event(event, {}, std::move(done), timeout);
  }

  // Takes what has arrived, runs callbacks, and sends what is due. Returns when to poll again if
  // nothing happens: an idle client asks every few seconds whether a group has moved. Pass false to
  // save a system call if fd() is known not to be readable. A callback must not poll.
  Instant poll(bool readable = true);
  [[nodiscard]] int fd() const;
  // Ends every open call, and every later one, with Cause::kClosed. Not from a callback. If
  // callbacks still submit after 100 rounds, or have multiplied the calls by then, it returns, and
  // leaves their calls to a later poll. The destructor drops those.
  void close();

  // Says where a group is. It counts only while the cluster file lacks that group.
  void learn(const api::GroupNames& names);

  // `listener` runs within a poll, whenever the client learns that an event has moved or is under
  // way. It must not call the client.
  void on_move(std::function<void(api::EventId, api::Elsewhere)> listener);

  [[nodiscard]] size_t open_calls() const;
  // Over all groups.
  [[nodiscard]] channel::Traffic traffic() const;
  // The size that it uses towards a group of the cluster, after the path's MTU.
  [[nodiscard]] size_t datagram_bytes(GroupId group) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessera::client
