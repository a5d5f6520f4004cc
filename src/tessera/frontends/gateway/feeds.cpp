#include "tessera/frontends/gateway/feeds.h"

#include <fmt/core.h>

#include "tessera/frontends/gateway/seat_maps.h"
#include "tessera/host/os/clock.h"
#include "tessera/tickets/json/waiting_list.h"

namespace tessera::gateway {
namespace {

// A page ends with the item that takes it past this, or past kSmallBytes if there is no room.
constexpr size_t kPageBytes = 256 * kKiB;
// For viewers who are behind, while there is room to spare. Each page costs a round trip.
constexpr size_t kCatchUpPageBytes = 2 * kMiB;
// About as many changes of two seats as fill a small page.
constexpr uint32_t kSmallPageItems = 16;

// A browser that reconnects repeats the first URL, so the header wins.
std::optional<api::Cursor> read_start(const Call& call) {
  std::optional<api::Cursor> after;
  json::Fields query = call.query_fields();
  if (query.has("after")) after = query.id("after");
  query.finish();
  const auto& last_id = call.exchange->request().last_event_id;
  return last_id ? json::parse_decimal(*last_id, "Last-Event-ID") : after;
}

// Empty unless the reply is a page of changes or of offers.
std::optional<size_t> items_of(const client::Reply& reply) {
  if (const auto* page = reply.get<api::ChangePage>()) return page->changes.size();
  if (const auto* page = reply.get<api::OfferPage>()) return page->offers.size();
  return std::nullopt;
}

// Returns the cursor that follows that item of the page.
api::Cursor write_item(json::Writer& out, const client::Reply& page, size_t item,
                       const api::SeatIndex& index) {
  if (const auto* offers = page.get<api::OfferPage>()) {
    json::write_offer(out, offers->offers[item], index);
    return offers->offers[item].hold_number;
  }
  const auto& [changes, next] = page.as<api::ChangePage>();
  const api::Cursor cursor = next - changes.size() + item + 1;
  json::write_change(out, changes[item], cursor, index);
  return cursor;
}

// One read comes before the stream opens, so that a bad cursor gets an HTTP status.
void start_after(const SharedCall& call, FeedPlace::Kind kind, api::Cursor after) {
  const FeedPlace place{call->event->id, kind, after};
  call->services.sale.submit(
      {.event = place.event, .command = place.read(1), .abandoned = caller_has_left(*call)},
      [call, place](client::Reply&& reply) {
        if (items_of(reply)) return call->services.feeds.open(call, place);
        answer(call, std::move(reply));
      });
}

// Only a seat map tells the present cursor.
void start_now(const SharedCall& call) {
  call->services.seat_maps.read(*call, [call](const client::Reply& reply) {
    if (const auto* map = reply.get<api::SeatMap>()) {
      return call->services.feeds.open(call, {.event = call->event->id, .cursor = map->cursor});
    }
    answer(call, client::Reply(reply));
  });
}

std::string problem_text(const Problem& problem) {
  json::Writer data;
  write_problem(data, problem);
  return fmt::format("event: problem\ndata: {}\n\n", data.finish());
}

void with_start(const SharedCall& call, std::function<void(std::optional<api::Cursor>)> then) {
  with_event(call, [call, then = std::move(then)] {
    auto after = std::make_shared<std::optional<api::Cursor>>();
    attempt(
        call, false, [call, after] { *after = read_start(*call); },
        [then, after] { then(*after); });
  });
}

}  // namespace

api::Command FeedPlace::read(uint32_t limit) const {
  if (kind == Kind::kOffers) return api::ReadOffers{cursor, limit};
  return api::ReadChanges{cursor, limit};
}

void serve_changes(const SharedCall& call) {
  with_start(call, [call](std::optional<api::Cursor> after) {
    after ? start_after(call, FeedPlace::Kind::kChanges, *after) : start_now(call);
  });
}

// Without a cursor it begins at the first offer, since a shop that began at the present would miss
// those that are live.
void serve_offers(const SharedCall& call) {
  with_start(call, [call](std::optional<api::Cursor> after) {
    start_after(call, FeedPlace::Kind::kOffers, after.value_or(0));
  });
}

Feeds::Feeds(http::Loop& loop, Backend& backend, EventFinder& events, http::Room& room,
             const Tokens& tokens)
    : loop_(loop),
      backend_(backend),
      events_(events),
      room_(room),
      tokens_(tokens),
      alarm_(loop.make_alarm([this] { read_due(); })) {}

void Feeds::open(const SharedCall& call, FeedPlace place) {
  http::Response head{.content_type = "text/event-stream",
                      .body = fmt::format("retry: 1000\nid: {}\n\n", place.cursor),
                      .headers = {{"Cache-Control", "no-store"},
                                  {"X-Content-Type-Options", "nosniff"},
                                  {"X-Accel-Buffering", "no"}}};
  call->add_origin(head);
  call->exchange->open_stream(head, [this, exchange = call->exchange, route = &call->route, place] {
    wait({exchange, route, os::now()}, place, true);
  });
}

Feeds::Audience& Feeds::wait(Viewer viewer, FeedPlace place, bool at_once) {
  const Instant now = os::now();
  // On a common beat, so that audiences merge.
  const Instant beat = now + kPollInterval - now.time_since_epoch() % kPollInterval;
  Audience& audience = waiting_[place];
  audience.place = place;
  audience.behind |= at_once && viewer.item_bytes > 1;
  audience.due = std::min(audience.due, at_once ? now : beat);
  audience.viewers.push_back(std::move(viewer));
  alarm_->ring_by(audience.due);
  return audience;
}

void Feeds::read_due() {
  const Instant now = os::now();
  for (auto place = waiting_.begin(); place != waiting_.end();) {
    if (place->second.due > now) {
      alarm_->ring_by((place++)->second.due);
      continue;
    }
    auto audience = std::make_shared<Audience>(std::move(place->second));
    place = waiting_.erase(place);
    std::erase_if(audience->viewers, [](const Viewer& one) { return !one.exchange->is_open(); });
    if (audience->viewers.empty()) continue;
    audience->claim = http::Claim(&room_);
    const bool hurry = audience->behind && room_.is_half_free();
    const size_t wanted = hurry ? kCatchUpPageBytes : kPageBytes;
    const bool has_room = audience->claim.grow_to(wanted);
    audience->page_bytes = has_room ? wanted : http::kSmallBytes;
    const size_t fitting = 1 + wanted / audience->viewers.front().item_bytes;
    audience->items_asked = std::min(has_room ? fitting : kSmallPageItems, audience->most_items);
    const auto all_have_left = [viewers = &audience->viewers] {
      return std::ranges::all_of(*viewers, &http::Exchange::peer_has_closed, &Viewer::exchange);
    };
    backend_.submit(
        {.event = audience->place.event,
         .command = audience->place.read(audience->items_asked),
         .abandoned = all_have_left},
        [this, audience](client::Reply&& reply) { on_reply(audience, std::move(reply)); });
  }
}

Feeds::Delivery Feeds::render(const Audience& audience, const client::Reply& reply) try {
  Delivery delivery{.next = audience.place};
  if (const std::optional<size_t> items = items_of(reply)) {
    size_t written = 0;
    for (; written < *items && delivery.text.size() < audience.page_bytes; ++written) {
      json::Writer data;
      delivery.next.cursor = write_item(data, reply, written, audience.event->index);
      delivery.text += fmt::format("id: {}\ndata: {}\n\n", delivery.next.cursor, data.finish());
    }
    delivery.more = written < *items || written == audience.items_asked;
    if (written > 0) delivery.item_bytes = delivery.text.size() / written;
  } else if (reply.result) {
    return {.text = problem_text(problem_of(reply)), .last = true};
  }  // Without an answer, the stream waits for the group to come back.
  return delivery;
} catch (const std::exception& error) {
  return {.text = problem_text(internal_error(error.what())), .last = true};
}

void Feeds::on_reply(const std::shared_ptr<Audience>& audience, client::Reply reply) {
  const api::Revision needed = reply.result ? api::revision_of(*reply.result) : 0;
  if (!audience->event) audience->event = events_.cached(audience->place.event);
  const std::optional<size_t> items = items_of(reply);
  if (items && (!audience->event || needed > audience->event->index.revision())) {
    // The page has no room in which to wait, so it is read again. It must not have grown by then,
    // or it could need a later revision every time.
    const size_t size = std::max<size_t>(*items, 1);
    return events_.find(audience->place.event, needed,
                        [this, audience, size](const SharedEvent& event, const client::Reply& why) {
                          if (!event) return deliver(*audience, render(*audience, why));
                          for (const Viewer& viewer : audience->viewers) {
                            Audience& again = wait(viewer, audience->place, true);
                            again.event = event;
                            again.most_items = size;
                          }
                        });
  }
  // A small page is quickly written, and has no room in which to wait.
  if (!reply.result || audience->page_bytes < kPageBytes || !json::is_large(*reply.result)) {
    return deliver(*audience, render(*audience, reply));
  }
  auto delivery = std::make_shared<Delivery>();
  loop_.offload(
      [audience, delivery, reply = std::move(reply)] { *delivery = render(*audience, reply); },
      [this, audience, delivery] { deliver(*audience, std::move(*delivery)); });
}

bool Feeds::turns_out(const Viewer& viewer) const {
  if (!viewer.exchange->is_open()) return true;
  const Bearer bearer = tokens_.bearer_of(viewer.exchange->request().authorization);
  if (bearer.may_call(*viewer.route)) return false;
  viewer.exchange->write_stream(http::share(problem_text(bearer.refusal_of(*viewer.route))),
                                [exchange = viewer.exchange] { exchange->end_stream(); });
  return true;
}

void Feeds::deliver(Audience& audience, Delivery delivery) {
  const Instant now = os::now();
  const bool quiet = delivery.text.empty();
  const http::SharedText text =
      share(quiet ? ":\n\n" : std::move(delivery.text), std::move(audience.claim));
  for (const Viewer& viewer : audience.viewers) {
    if (turns_out(viewer)) continue;
    if (quiet && now < viewer.last_write + kHeartbeatInterval) {
      wait(viewer, delivery.next, false);
      continue;
    }
    viewer.exchange->write_stream(
        text, [this, viewer = Viewer{viewer.exchange, viewer.route, now, delivery.item_bytes},
               next = delivery.next, more = delivery.more, last = delivery.last] {
          if (last) return viewer.exchange->end_stream();
          wait(viewer, next, more);
        });
  }
}

}  // namespace tessera::gateway
