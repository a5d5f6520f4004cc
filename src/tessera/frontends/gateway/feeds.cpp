#include "tessera/frontends/gateway/feeds.h"

#include <fmt/core.h>

#include "tessera/frontends/gateway/seat_maps.h"
#include "tessera/host/os/clock.h"

namespace tessera::gateway {
namespace {

// A page ends with the change that takes it past this, or past kSmallBytes if there is no room.
constexpr size_t kPageBytes = 256 * kKiB;
// For viewers who are behind, while there is room to spare. Each page costs a round trip.
constexpr size_t kCatchUpPageBytes = 2 * kMiB;
// About as many changes of two seats as fill a small page.
constexpr uint32_t kSmallPageChanges = 16;

// A browser that reconnects repeats the first URL, so the header wins.
std::optional<api::Cursor> read_start(const Call& call) {
  std::optional<api::Cursor> after;
  json::Fields query = call.query_fields();
  if (query.has("after")) after = query.id("after");
  query.finish();
  const auto& last_id = call.exchange->request().last_event_id;
  return last_id ? json::parse_decimal(*last_id, "Last-Event-ID") : after;
}

// One read comes before the stream opens, so that a bad cursor gets an HTTP status.
void start_after(const SharedCall& call, api::Cursor after) {
  call->services.sale.submit({.event = call->event->id,
                              .command = api::ReadChanges{after, 1},
                              .abandoned = caller_has_left(*call)},
                             [call, after](client::Reply&& reply) {
                               if (reply.get<api::ChangePage>() != nullptr)
                                 return call->services.feeds.open(call, after);
                               answer(call, std::move(reply));
                             });
}

// Only a seat map tells the present cursor.
void start_now(const SharedCall& call) {
  call->services.seat_maps.read(*call, [call](const client::Reply& reply) {
    if (const auto* map = reply.get<api::SeatMap>()) {
      return call->services.feeds.open(call, map->cursor);
    }
    answer(call, client::Reply(reply));
  });
}

std::string problem_text(const Problem& problem) {
  json::Writer data;
  write_problem(data, problem);
  return fmt::format("event: problem\ndata: {}\n\n", data.finish());
}

}  // namespace

void serve_stream(const SharedCall& call) {
  with_event(call, [call] {
    auto after = std::make_shared<std::optional<api::Cursor>>();
    attempt(
        call, false, [call, after] { *after = read_start(*call); },
        [call, after] { *after ? start_after(call, **after) : start_now(call); });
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

void Feeds::open(const SharedCall& call, api::Cursor after) {
  http::Response head{.content_type = "text/event-stream",
                      .body = fmt::format("retry: 1000\nid: {}\n\n", after),
                      .headers = {{"Cache-Control", "no-store"},
                                  {"X-Content-Type-Options", "nosniff"},
                                  {"X-Accel-Buffering", "no"}}};
  call->add_origin(head);
  call->exchange->open_stream(head, [this, exchange = call->exchange, route = &call->route,
                                     event = call->event->id, after] {
    wait({exchange, route, os::now()}, event, after, true);
  });
}

Feeds::Audience& Feeds::wait(Viewer viewer, api::EventId event, api::Cursor cursor, bool at_once) {
  const Instant now = os::now();
  // On a common beat, so that audiences merge.
  const Instant beat = now + kPollInterval - now.time_since_epoch() % kPollInterval;
  Audience& audience = waiting_[{event, cursor}];
  audience.id = event;
  audience.cursor = cursor;
  audience.behind |= at_once && viewer.change_bytes > 1;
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
    const size_t fitting = 1 + wanted / audience->viewers.front().change_bytes;
    audience->changes_asked =
        std::min(has_room ? fitting : kSmallPageChanges, audience->most_changes);
    const auto all_have_left = [viewers = &audience->viewers] {
      return std::ranges::all_of(*viewers, &http::Exchange::peer_has_closed, &Viewer::exchange);
    };
    backend_.submit(
        {.event = audience->id,
         .command = api::ReadChanges{audience->cursor, audience->changes_asked},
         .abandoned = all_have_left},
        [this, audience](client::Reply&& reply) { on_reply(audience, std::move(reply)); });
  }
}

Feeds::Delivery Feeds::render(const Audience& audience, const client::Reply& reply) try {
  Delivery delivery{.next = audience.cursor};
  if (const auto* page = reply.get<api::ChangePage>()) {
    delivery.next = page->next - page->changes.size();
    for (const api::Change& change : page->changes) {
      json::Writer data;
      json::write_change(data, change, ++delivery.next, audience.event->index);
      delivery.text += fmt::format("id: {}\ndata: {}\n\n", delivery.next, data.finish());
      if (delivery.text.size() >= audience.page_bytes) break;
    }
    const size_t written = page->changes.size() - (page->next - delivery.next);
    delivery.more = written < page->changes.size() || written == audience.changes_asked;
    if (written > 0) delivery.change_bytes = delivery.text.size() / written;
  } else if (reply.result) {
    return {.text = problem_text(problem_of(reply)), .last = true};
  }  // Without an answer, the stream waits for the group to come back.
  return delivery;
} catch (const std::exception& error) {
  return {.text = problem_text(internal_error(error.what())), .last = true};
}

void Feeds::on_reply(const std::shared_ptr<Audience>& audience, client::Reply reply) {
  const api::Revision needed = reply.result ? api::revision_of(*reply.result) : 0;
  if (!audience->event) audience->event = events_.cached(audience->id);
  const auto* page = reply.get<api::ChangePage>();
  if (page != nullptr && (!audience->event || needed > audience->event->index.revision())) {
    // The page has no room in which to wait, so it is read again. It must not have grown by then,
    // or it could need a later revision every time.
    const size_t size = std::max<size_t>(page->changes.size(), 1);
    return events_.find(audience->id, needed,
                        [this, audience, size](const SharedEvent& event, const client::Reply& why) {
                          if (!event) return deliver(*audience, render(*audience, why));
                          for (const Viewer& viewer : audience->viewers) {
                            Audience& again = wait(viewer, event->id, audience->cursor, true);
                            again.event = event;
                            again.most_changes = size;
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
      wait(viewer, audience.id, delivery.next, false);
      continue;
    }
    viewer.exchange->write_stream(
        text,
        [this, viewer = Viewer{viewer.exchange, viewer.route, now, delivery.change_bytes},
         event = audience.id, next = delivery.next, more = delivery.more, last = delivery.last] {
          if (last) return viewer.exchange->end_stream();
          wait(viewer, event, next, more);
        });
  }
}

}  // namespace tessera::gateway
