#pragma once

#include <memory>

#include "tessera/host/client/options.h"
#include "tessera/host/client/order_feed.h"
#include "tessera/host/client/request.h"

namespace tessera::client {

// A client with a thread of its own. Any threads may call it at once. Callbacks run on its thread,
// so they should be quick, and must neither throw nor use the blocking calls. The child of a fork
// may destroy an inherited client, and is aborted if it uses one.
class Client {
 public:
  // Throws as EmbeddedClient does.
  explicit Client(Options options);
  // Ends every open call with Cause::kClosed, as EmbeddedClient::close does.
  ~Client();

  // If kMaxWaitingCalls already wait for the client's thread, it blocks until they are taken.
  void submit(Request request, Callback done);

  // These block. They are as in EmbeddedClient.
  Reply call(Request request);
  Reply create_event(NewEvent event);
  Reply amend_event(Amendment amendment);
  Reply archive_event(api::EventId event, api::Archive archive, Duration timeout = kDefaultTimeout);
  Reply archive_event(api::EventId event, Duration timeout = kDefaultTimeout) {
    return archive_event(event, {}, timeout);
  }
  // These block too. They are as in order_feed.h.
  Reply read_feed(FeedRead read);
  Reply list_consumers(Duration timeout = kDefaultTimeout);
  Reply acknowledge(const api::FeedReceipt& receipt, Duration timeout = kDefaultTimeout);

  static constexpr size_t kMaxWaitingCalls = 65'536;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessera::client
