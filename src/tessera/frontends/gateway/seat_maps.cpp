#include "tessera/frontends/gateway/seat_maps.h"

#include "tessera/host/os/clock.h"
#include "tessera/tickets/json/commands.h"

namespace tessera::gateway {

namespace {

void answer_all(const std::vector<SharedCall>& calls, const client::Reply& reply) {
  const auto* map = reply.get<api::SeatMap>();
  if (map == nullptr) {
    for (const SharedCall& call : calls) answer(call, client::Reply(reply));
    return;
  }
  Call& first = *calls.front();
  first.services.events.find(first.event->id, map->revision,
                             [calls, reply](SharedEvent event, const client::Reply& why) {
                               if (!event) return answer_all(calls, why);
                               calls.front()->event = std::move(event);
                               const http::Response response = render(*calls.front(), reply);
                               for (const SharedCall& call : calls) call->respond(response);
                             });
}

}  // namespace

void serve_seat_map(const SharedCall& call) {
  with_event(call, [call] {
    std::string channel;
    const auto read = [&] {
      json::Fields query = call->query_fields();
      channel = json::read_channel(query);
      query.finish();
    };
    attempt(call, false, read, [&] { call->services.seat_maps.serve(call, std::move(channel)); });
  });
}

SeatMaps::SeatMaps(Station& station, Senders& senders)
    : alarm_(station.loop.make_alarm([this] { read_due(); })), backend_(station, senders) {}

SeatMaps::Waiting& SeatMaps::wait_for(const Call& call, std::string channel) {
  const auto [place, is_new] = waiting_.try_emplace({call.event->id, std::move(channel)});
  if (is_new) turns_.push_back(place->first);
  place->second.seats = call.event->index.seat_count();
  place->second.callers.push_back(call.exchange.get());
  return place->second;
}

void SeatMaps::serve(const SharedCall& call, std::string channel) {
  wait_for(*call, std::move(channel)).calls.push_back(call);
  read_due();
}

void SeatMaps::read(const Call& call, Reader reader) {
  wait_for(call, {}).readers.push_back(std::move(reader));
  read_due();
}

void SeatMaps::read_due() {
  const Instant now = os::now();
  for (; !turns_.empty() && next_read_ <= now; turns_.pop_front()) {
    Waiting waiting = std::move(waiting_.extract(turns_.front()).mapped());
    next_read_ = now + duration_cast<Duration>(kPausePerSeat * waiting.seats);
    auto all_have_left = [callers = std::move(waiting.callers)] {
      return std::ranges::all_of(callers, &http::Exchange::peer_has_closed);
    };
    backend_.submit({.event = turns_.front().first,
                     .command = api::ReadSeatMap{turns_.front().second},
                     .abandoned = std::move(all_have_left)},
                    [waiting = std::move(waiting)](client::Reply&& reply) {
                      for (const Reader& reader : waiting.readers) reader(reply);
                      if (!waiting.calls.empty()) answer_all(waiting.calls, reply);
                    });
  }
  if (!turns_.empty()) alarm_->ring_by(next_read_);
}

}  // namespace tessera::gateway
