#include "tessera/host/http/connection.h"

#include "tessera/base/prefetch.h"
#include "tessera/host/os/clock.h"

namespace tessera::http {
namespace {

// Some callers read nothing until they have sent the whole body, so one that was refused gets as
// long as it would have had. This is more than any body that is taken.
constexpr size_t kMostDiscardedBytes = 128 * kMiB;
// What OpenSSL sets aside when a hello announces the greatest length.
constexpr size_t kLongestHelloBytes = 176 * kKiB;

}  // namespace

void Site::serve(os::Descriptor socket, Places::Ticket ticket) {
  try {
    std::make_shared<Connection>(*this, std::move(socket), ticket)->start();
  } catch (const std::system_error&) {
    // The kernel has no room to watch it, so the peer finds it closed.
  }
}

void Site::evict(Places::Ticket ticket) {
  loop.post([this, ticket] {
    if (const auto found = open.find(ticket); found != open.end()) found->second->close();
  });
}

Connection::Connection(Site& site, os::Descriptor socket, Places::Ticket ticket)
    : site_(site),
      stream_(std::in_place, std::move(socket), site.tls ? &*site.tls : nullptr),
      alarm_(site.loop.make_alarm([this] { on_alarm(); })),
      hello_claim_(&site.split_hellos),
      place_{ticket} {}

Connection::~Connection() {
  if (state_ != State::kClosed) leave();
  site_.on_gone();
}

void Connection::start() {
  stream_->watch(site_.loop, *this);
  site_.open.emplace(place_.ticket, shared_from_this());
  enter(State::kStarting, site_.limits.request_timeout);
  shake_hands();
}

void Connection::drain() {
  draining_ = true;
  if (state_ == State::kStarting) close();
  if (state_ == State::kGreeting) finish();
  if (state_ == State::kServing) protocol_->drain();
  if (state_ == State::kLingering) enter(state_, kLingerTime);
}

void Connection::close() {
  if (state_ == State::kClosed) return;
  // Its caller may go on using it.
  site_.loop.post([self = shared_from_this()] {});
  if (std::exchange(state_, State::kClosed) == State::kServing) protocol_->on_end();
  deadline_ = kNever;
  stream_.reset();
  hello_claim_.set(0);
  peer_has_closed_ = true;
  leave();
  site_.open.erase(place_.ticket);
}

void Connection::leave() {
  site_.places.leave(place_);
  if (session_) site_.sessions.leave(*session_);
  site_.on_closed();
}

void Connection::set_deadline(Instant deadline) {
  deadline_ = deadline;
  if (deadline < alarm_rings_) alarm_->ring_by(alarm_rings_ = deadline);
}

void Connection::enter(State state, Duration limit) {
  state_ = state;
  set_deadline(os::now() + limit);
}

void Connection::on_alarm() {
  alarm_rings_ = kNever;
  if (os::now() < deadline_) return set_deadline(deadline_);
  deadline_ = kNever;
  if (state_ == State::kServing) return protocol_->on_deadline();
  state_ == State::kGreeting ? finish() : close();
}

void Connection::on_ready(Readiness readiness) {
  stream_->note(readiness);
  go_on_soon();
}

void Connection::prefetch_rest() const { prefetch(protocol_.get(), kExchangeBytes); }

void Connection::take_turn() {
  // Callers who wait open more connections, whose handshakes would make them wait longer.
  if (state_ == State::kStarting && site_.tls && site_.handler->is_pressed()) {
    if (std::exchange(put_off_, true)) return;
    return site_.backlog.defer([self = shared_from_this()] {
      self->put_off_ = false;
      if (self->state_ == State::kStarting) self->shake_hands();
    });
  }
  if (state_ == State::kStarting) shake_hands();
  if (state_ == State::kGreeting) choose_protocol();
  if (state_ == State::kServing) {
    protocol_->go_on();
  } else if (state_ == State::kFinishing) {
    end_output();
  } else if (state_ == State::kLingering) {
    discard();
  }
  if (stream_ && stream_->hung_up()) peer_has_closed_ = true;
}

// No handshake waits for another, since a slow peer cannot be told from one that has stalled. Each
// fits its connection's memory, unless it stops within a hello.
void Connection::shake_hands() {
  if (site_.tls) {
    hello_claim_.set(0);
    if (!stream_->start()) {
      if (stream_->ended() ||
          (stream_->within_hello() && !hello_claim_.grow_to(kLongestHelloBytes)))
        close();
      return;
    }
    go_on_soon();
  }
  enter(State::kGreeting, site_.limits.idle_timeout);
}

// HTTP/2 begins with a method that HTTP/1.1 does not have, with TLS and without.
void Connection::choose_protocol() {
  constexpr std::string_view kPreface = "PRI ";
  const std::string_view more = receive(kSmallBytes);
  greeting_ += more;
  if (greeting_.starts_with(kPreface)) {
    session_ = {site_.sessions.enter(
        [&site = site_, ticket = place_.ticket](Places::Ticket) { site.evict(ticket); })};
  } else if (kPreface.starts_with(greeting_)) {
    if (!more.empty()) return go_on_soon();
    return stream_->ended() ? finish() : void();
  }
  state_ = State::kServing;
  protocol_ = (session_ ? make_http2 : make_http1)(*this, std::move(greeting_));
}

std::string_view Connection::receive(size_t bytes) {
  const size_t size = stream_->read({site_.input.data(), bytes});
  return {site_.input.data(), size};
}

bool Connection::set_rank(Rank rank) {
  return (!session_ || site_.sessions.promote(*session_, rank)) &&
         site_.places.promote(place_, rank);
}

bool Connection::take_place(Rank rank) { return rank <= place_.rank || set_rank(rank); }

std::optional<Response> Connection::admit(Request& head, const Framing& framing, bool alone,
                                          Admission& terms) {
  Handler& handler = *site_.handler;
  auto verdict = handler.admit(head);
  if (auto* refusal = std::get_if<Response>(&verdict)) return std::move(*refusal);
  terms = std::get<Admission>(verdict);
  if (terms.needs_length && !framing.length && !framing.open_ended)
    return handler.describe(Fault::kLengthRequired);
  const uint64_t declared = framing.length.value_or(0);
  if (declared > terms.max_body_bytes) return handler.describe(Fault::kBodyTooLarge);
  // A stream can last for hours, so it gives up the rank that earlier requests have earned, unless
  // one of those is still in hand.
  const bool has_place = terms.rank == Rank::kViewer && alone
                             ? set_rank(Rank::kViewer)
                             : terms.is_batch || take_place(terms.rank);
  if (!has_place) return handler.describe(Fault::kTooManyConnections);
  head.body_claim = Claim(terms.room);
  if (!head.make_room(declared)) return handler.describe(Fault::kNoRoom);
  return std::nullopt;
}

void Connection::prepare(Response& answer, const Admission& terms) const {
  if (!put_in(terms.room, answer)) answer = site_.handler->describe(Fault::kNoRoom);
  if (terms.try_later != nullptr && (answer.status == 429 || answer.status == 504)) {
    const std::string_view outcome = answer.outcome;
    answer = *terms.try_later;
    answer.outcome = outcome;
  }
}

void Connection::finish_and_linger(Instant arrived) {
  lingers_for_ = arrived;
  finish();
}

void Connection::finish() {
  const bool served = is_open();
  enter(State::kFinishing, kLingerTime);
  if (served) protocol_->on_end();
  end_output();
}

void Connection::end_output() {
  const bool finished = stream_->finish();
  if (stream_->broken() || (finished && !lingers_for_)) return close();
  if (!finished) return;
  enter(State::kLingering, kLingerTime);
  go_on_soon();
}

void Connection::discard() {
  const size_t got = receive(kBodyReadBytes).size();
  if (got == 0) return stream_->ended() ? close() : void();
  discarded_bytes_ = std::min(discarded_bytes_ + got, kMostDiscardedBytes);
  if (!draining_)
    set_deadline(std::max(deadline_, *lingers_for_ + site_.time_for(discarded_bytes_)));
  go_on_soon();
}

}  // namespace tessera::http
