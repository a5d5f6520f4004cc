// The change feed as server-sent events.
#pragma once

#include <map>

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

void serve_stream(const SharedCall& call);

// One thread's open streams. Viewers of an event who are at the same cursor share one read, so
// those who keep up cost the cluster no more than one does. Nothing is queued for a slow viewer:
// it holds one page, and its cursor just falls behind.
class Feeds {
 public:
  static constexpr Duration kPollInterval = 100ms;
  // Keeps proxies from closing a quiet stream, and finds out that a viewer has gone.
  static constexpr Duration kHeartbeatInterval = 5s;

  Feeds(http::Loop& loop, Backend& backend, EventFinder& events, http::Room& room,
        const Tokens& tokens);

  void open(const SharedCall& call, api::Cursor after);

 private:
  struct Viewer {
    std::shared_ptr<http::Exchange> exchange;
    const Route* route;
    Instant last_write;
    size_t change_bytes = 1;  // The mean in its last page, if it has had one.
  };
  struct Audience {
    api::EventId id = 0;
    SharedEvent event;  // A viewer keeps none, or a stalled one would keep an old revision alive.
    api::Cursor cursor = 0;
    Instant due = kNever;
    bool behind = false;  // One of them has taken a whole page, and there was more.
    std::vector<Viewer> viewers;
    http::Claim claim;  // For its page, from the read until the last viewer has it.
    size_t page_bytes = 0;
    uint32_t changes_asked = 0;
    size_t most_changes = api::kMaxItemsPerPage;
  };
  struct Delivery {
    std::string text;
    api::Cursor next = 0;
    size_t change_bytes = 1;
    bool more = false;  // The page was full, or was cut short.
    bool last = false;
  };

  static Delivery render(const Audience& audience, const client::Reply& reply);
  Audience& wait(Viewer viewer, api::EventId event, api::Cursor cursor, bool at_once);
  void read_due();
  // Ends its stream if its token no longer allows it.
  [[nodiscard]] bool turns_out(const Viewer& viewer) const;
  void on_reply(const std::shared_ptr<Audience>& audience, client::Reply reply);
  void deliver(Audience& audience, Delivery delivery);

  http::Loop& loop_;
  Backend& backend_;
  EventFinder& events_;
  http::Room& room_;
  const Tokens& tokens_;
  std::unique_ptr<http::Alarm> alarm_;
  std::map<std::pair<api::EventId, api::Cursor>, Audience> waiting_;  // Bounded by connections.
};

}  // namespace tessera::gateway
