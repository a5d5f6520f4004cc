// An event's changes, and its waiting list's offers, as server-sent events.
#pragma once

#include <map>

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

void serve_changes(const SharedCall& call);
void serve_offers(const SharedCall& call);

// What a stream follows, and how far it has come.
struct FeedPlace {
  enum class Kind : uint8_t { kChanges, kOffers };

  api::EventId event = 0;
  Kind kind = Kind::kChanges;
  api::Cursor cursor = 0;

  [[nodiscard]] api::Command read(uint32_t limit) const;
  auto operator<=>(const FeedPlace&) const = default;
};

// One thread's open streams. Viewers who are at the same place of a feed share one read, so
// those who keep up cost the cluster no more than one does. Nothing is queued for a slow viewer:
// it holds one page, and its cursor just falls behind.
class Feeds {
 public:
  static constexpr Duration kPollInterval = 100ms;
  // Keeps proxies from closing a quiet stream, and finds out that a viewer has gone.
  static constexpr Duration kHeartbeatInterval = 5s;

  Feeds(http::Loop& loop, Backend& backend, EventFinder& events, http::Room& room,
        const Tokens& tokens);

  void open(const SharedCall& call, FeedPlace place);

 private:
  struct Viewer {
    std::shared_ptr<http::Exchange> exchange;
    const Route* route;
    Instant last_write;
    size_t item_bytes = 1;  // The mean in its last page, if it has had one.
  };
  struct Audience {
    FeedPlace place;
    SharedEvent event;  // A viewer keeps none, or a stalled one would keep an old revision alive.
    Instant due = kNever;
    bool behind = false;  // One of them has taken a whole page, and there was more.
    std::vector<Viewer> viewers;
    http::Claim claim;  // For its page, from the read until the last viewer has it.
    size_t page_bytes = 0;
    uint32_t items_asked = 0;
    size_t most_items = api::kMaxItemsPerPage;
  };
  struct Delivery {
    std::string text;
    FeedPlace next;
    size_t item_bytes = 1;
    bool more = false;  // The page was full, or was cut short.
    bool last = false;
  };

  static Delivery render(const Audience& audience, const client::Reply& reply);
  Audience& wait(Viewer viewer, FeedPlace place, bool at_once);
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
  std::map<FeedPlace, Audience> waiting_;  // Bounded by connections.
};

}  // namespace tessera::gateway
