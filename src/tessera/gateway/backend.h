#pragma once

#include "tessera/client/embedded_client.h"
#include "tessera/http/handler.h"

namespace tessera::gateway {

// A client that runs on an I/O thread's loop. Requests that arrive in one turn leave in one body.
class Backend {
 public:
  Backend(http::Loop& loop, client::Options options, Duration timeout);

  void submit(client::Request request, client::Callback done);
  void create_event(client::PackedEvent event, client::Callback done);
  void amend_event(client::Amendment amendment, client::Callback done);
  void archive_event(api::EventId event, api::Archive archive, client::Callback done);

 private:
  void poll_soon();
  void poll(bool readable);

  http::Loop& loop_;
  const Duration timeout_;
  std::unique_ptr<http::Alarm> alarm_;
  bool poll_posted_ = false;
  client::EmbeddedClient client_;  // Last, because its destructor runs callbacks.
};

}  // namespace tessera::gateway
