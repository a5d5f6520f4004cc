#include "tessera/tools/bench/flights.h"

#include "tessera/base/codec.h"
#include "tessera/base/prefetch.h"
#include "tessera/tools/bench/recording.h"
#include "tessera/tools/workload/payload.h"

namespace tessera::bench {
namespace {

// A burst of retries must not make the arrivals late.
constexpr size_t kMaxRetriesPerTurn = 1024;
// By the time that its timer is due, a flight has left the cache.
constexpr size_t kPrefetchAhead = 8;

// Only a purchase's payload is ever read back. Of the others the check needs to know just whether
// two are equal, and their seeds say that without another pass over the bytes.
Checksum payload_mark(const Request& request, ByteView payload) {
  if (payload.empty()) return {};
  return request.keeps_payload() ? checksum_of(payload) : Checksum{request.payload_seed};
}

}  // namespace

Flights::Flights(const Plan& plan, const std::vector<double>& client_shares, Links links,
                 workload::Random random)
    : plan_(plan),
      traffic_(plan.workload.traffic),
      links_(links),
      random_(random),
      web_tier_(plan.gateways.urls.empty()
                    ? make_library_tier(plan, client_shares, workload::Random(random_.next()))
                    : make_http_tier(plan, client_shares, workload::Random(random_.next()),
                                     links.tally.gateways)) {
  web_tier_->prepare();
  newest_.resize(web_tier_->size() * plan.cluster.groups.size());
  if (traffic_.client_max_in_flight) backlogs_.resize(web_tier_->size());
}

void Flights::fetch(FlightId id) const {
  prefetch(&flights_[id], sizeof(Flight) + kCacheLineBytes - 1);
}

Flights::FlightId Flights::open(const Request& request, Instant intended, bool settling) {
  if (free_.empty()) free_.push_back(flights_.add());
  const FlightId id = free_.back();
  free_.pop_back();
  if (!free_.empty()) fetch(free_.back());
  flights_[id] = {
      .request = request, .intended = intended, .last_ended = intended, .settling = settling};
  ++(settling ? settling_ : offered_open_);
  return id;
}

void Flights::offer(const Request& request, Instant intended, Instant now) {
  links_.ledger.open(request.event, request.slot);
  const FlightId id = open(request, intended, false);
  dispatch(id, request.repeat ? web_tier_->draw_other_than(request.client) : web_tier_->draw(),
           now);
  plan_retry(id, now);
}

void Flights::settle(const Request& request, Instant now) {
  const FlightId id = open(request, now, true);
  flights_[id].in_doubt = true;
  flights_[id].holders = 1;
  send(id, web_tier_->draw(), now, plan_.timeout);
}

void Flights::dispatch(FlightId id, uint16_t client, Instant now) {
  ++flights_[id].holders;
  flights_[id].request.client = client;
  if (backlogs_.empty()) {
    send(id, client, now, plan_.timeout);
  } else {
    backlogs_[client].push_back({id, now});
  }
}

// Its memory was last used a round trip ago, so it is fetched into the cache one request ahead.
Bytes Flights::make_payload(const Request& request) {
  Bytes payload = std::exchange(next_payload_, {});
  next_payload_.reserve(request.payload_bytes);
  prefetch(next_payload_.data(), request.payload_bytes);
  payload.resize(request.payload_bytes);
  workload::fill_payload(traffic_.payload_kind, request.payload_seed, payload);
  return payload;
}

void Flights::send(FlightId id, uint16_t client, Instant now, Duration timeout) {
  Flight& flight = flights_[id];
  Request& request = flight.request;
  client::Request call{.event = request.event,
                       .command = request.command(),
                       .payload = make_payload(request),
                       .timeout = timeout};
  flight.payload = payload_mark(request, call.payload);
  if (request.has_id()) {
    call.id = request.id;
  } else if (traffic_.request_ids == workload::IdKind::kRandom) {
    call.id = RequestId{.client = {random_.next(), random_.next()}};
  }
  flight.only_try = false;
  const size_t groups = plan_.cluster.groups.size();
  FlightId& newest = newest_[client * groups + api::group_of(request.event) % groups];
  flights_[std::exchange(newest, id)].successor = id;
  // Sixteen bytes of captures fit inside a std::function. Rounding the time down is safe.
  const auto after_us =
      static_cast<uint32_t>(std::min<int64_t>((now - flight.intended).count(), UINT32_MAX));
  const RequestId assigned =
      web_tier_->submit(client, std::move(call), [this, id, after_us](client::Reply&& reply) {
        on_reply(id, flights_[id].intended + Duration(after_us), reply);
      });
  if (request.writes() && !request.has_id()) {
    request.id = assigned;
    flight.only_try = !links_.buyers.sent(request, now - start_);
  }
}

void Flights::send_backlogs(Instant now) {
  const size_t limit = traffic_.client_max_in_flight.value_or(0);
  for (size_t client = 0; client < backlogs_.size(); ++client) {
    for (std::deque<Queued>& backlog = backlogs_[client]; !backlog.empty(); backlog.pop_front()) {
      const auto [id, since] = backlog.front();
      const Duration left = since + plan_.timeout - now;
      if (left <= 0s || flights_[id].answered) {
        flights_[id].last_ended = now;
        release(id);
      } else if (web_tier_->open_calls(client) < limit) {
        send(id, client, now, left);
      } else {
        break;
      }
    }
  }
}

void Flights::plan_retry(FlightId id, Instant now) {
  if (!traffic_.retry_after || flights_[id].retries >= traffic_.retry_max) return;
  ++flights_[id].holders;
  retry_timers_.push_back({id, now + *traffic_.retry_after});
}

void Flights::send_retries(Instant now) {
  for (size_t i = 0; i < kMaxRetriesPerTurn; ++i) {
    if (retry_timers_.empty() || retry_timers_.front().time > now) return;
    if (retry_timers_.size() > kPrefetchAhead) fetch(retry_timers_[kPrefetchAhead].flight);
    const FlightId id = retry_timers_.front().flight;
    retry_timers_.pop_front();
    if (Flight& flight = flights_[id]; !flight.answered) {
      ++flight.retries;
      ++links_.tally.retries;
      dispatch(id, web_tier_->draw_other_than(flight.request.client), now);
      plan_retry(id, now);
    }
    release(id);
  }
}

void Flights::replace_a_client(Instant now) {
  const auto client = static_cast<uint16_t>(random_.below(web_tier_->size()));
  web_tier_->replace(client);
  ++links_.tally.clients_replaced;
  for (const FlightId id : std::exchange(orphans_, {})) {
    // Without the second test, short lives would keep a request going for as long as an outage.
    if (!flights_[id].answered && now < flights_[id].intended + plan_.timeout) {
      dispatch(id, client, now);
    }
    release(id);
  }
}

void Flights::poll(Instant now) {
  send_retries(now);
  web_tier_->poll(now);
  send_backlogs(now);
}

void Flights::wait(Instant until) {
  web_tier_->wait(retry_timers_.empty() ? until : std::min(until, retry_timers_.front().time));
}

void Flights::on_reply(FlightId id, Instant sent, const client::Reply& reply) {
  Flight& flight = flights_[id];
  const Request& request = flight.request;
  fetch(flight.successor);
  flight.last_ended = now_or_later();
  Writer writer(command_);
  record_reply(links_.recorder,
               {.event = request.event,
                .write = request.writes(),
                .command = writer.view_of(request.command()),
                .payload = flight.payload,
                .sent = sent,
                .ended = flight.last_ended,
                .from_operator = false,
                .only_try = flight.only_try},
               reply);

  if (reply.cause != client::Cause::kRejected) flight.group = reply.group;
  if (reply.cause != client::Cause::kAnswered || !reply.result) {
    flight.in_doubt |= reply.outcome == client::Outcome::kUnknown;
    if (reply.cause == client::Cause::kShed) {
      flight.shed = true;
      links_.tally.shed_waits.add(flight.last_ended - sent);
    }
    if (reply.cause == client::Cause::kClosed) return orphans_.push_back(id);
  } else if (!std::exchange(flight.answered, true)) {
    if (flight.settling) {
      ++links_.tally.settled;
    } else {
      count(flight, outcome_of(request, *reply.result), reply.stages);
      total_wait_ += flight.last_ended - flight.intended;
      links_.buyers.answered(request, *reply.result, flight.last_ended - start_);
    }
  }
  release(id);
}

void Flights::count(const Flight& flight, Outcome outcome, const Stages& stages) {
  links_.tally.count({.group = flight.group.value_or(api::group_of(flight.request.event)),
                      .outcome = outcome,
                      .purchase = flight.request.op == Op::kPurchase,
                      .was_shed = flight.shed,
                      .intended = flight.intended - start_,
                      .ended = flight.last_ended - start_,
                      .stages = stages});
}

void Flights::release(FlightId id) {
  Flight& flight = flights_[id];
  if (--flight.holders > 0) return;
  if (!flight.answered && !flight.settling) {
    count(flight, flight.shed ? Outcome::kShed : Outcome::kUnanswered);
  }
  if (!flight.answered && flight.in_doubt && flight.request.writes()) {
    links_.ledger.park(flight.request);
  } else {
    links_.ledger.close(flight.request.event);
  }
  --(flight.settling ? settling_ : offered_open_);
  free_.push_back(id);
}

}  // namespace tessera::bench
