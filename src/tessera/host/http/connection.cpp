#include "tessera/host/http/connection.h"

#include "tessera/host/os/clock.h"

namespace tessera::http {
namespace {

// A refused body may go on arriving for as long as an accepted one of this size could.
constexpr size_t kMaxDiscardedBytes = 64 * kMiB;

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
  if (state_ == State::kGreeting) finish(Linger::kNo);
  if (state_ == State::kServing) protocol_->drain();
}

void Connection::close() {
  if (state_ == State::kClosed) return;
  // Its caller may go on using it.
  site_.loop.post([self = shared_from_this()] {});
  if (state_ == State::kStarting) site_.handshakes.leave(place_.ticket);
  if (std::exchange(state_, State::kClosed) == State::kServing) protocol_->on_end();
  deadline_ = kNever;
  stream_.reset();
  peer_has_closed_ = true;
  leave();
  site_.open.erase(place_.ticket);
}

void Connection::leave() {
  site_.places.leave(place_);
  if (session_) site_.sessions.leave(*session_);
  site_.on_closed();
}

void Connection::set_deadline(Instant deadline) { alarm_->ring_by(deadline_ = deadline); }

void Connection::enter(State state, Duration limit) {
  state_ = state;
  set_deadline(os::now() + limit);
}

void Connection::on_alarm() {
  if (os::now() < deadline_) return alarm_->ring_by(deadline_);
  deadline_ = kNever;
  if (state_ == State::kServing) return protocol_->on_deadline();
  state_ == State::kGreeting ? finish(Linger::kNo) : close();
}

void Connection::on_ready(Readiness readiness) {
  stream_->note(readiness);
  go_on_soon();
}

void Connection::take_turn() {
  // Callers who wait open more connections, whose handshakes would make them wait longer.
  if (state_ == State::kStarting && site_.backlog.is_pressed()) {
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

void Connection::shake_hands() {
  if (site_.tls) {
    // A peer that has sent nothing needs no turn.
    spoke_ = spoke_ || stream_->may_have_input();
    if (!spoke_ || !site_.handshakes.enter(place_.ticket, *this)) return;
    if (!stream_->start()) return stream_->ended() ? close() : void();
    site_.handshakes.leave(place_.ticket);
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
    return stream_->ended() ? finish(Linger::kNo) : void();
  }
  state_ = State::kServing;
  protocol_ = (session_ ? make_http2 : make_http1)(*this, std::move(greeting_));
}

std::string_view Connection::receive(size_t bytes) {
  const size_t size = stream_->read({site_.input.data(), bytes});
  site_.backlog.on_read(size);
  return {site_.input.data(), size};
}

bool Connection::find_place(Standing standing) {
  if (standing == Standing::kStranger) return true;
  // A stream keeps its connection, even if a write has got that its place.
  const bool takes_place = standing == Standing::kViewer || !place_.known;
  if (takes_place && standing != Standing::kWriter &&
      (site_.places.is_nearly_full(place_) ||
       (session_ && site_.sessions.is_nearly_full(*session_))))
    return false;
  return (!session_ || site_.sessions.make_known(*session_)) && site_.places.make_known(place_);
}

std::optional<Response> Connection::admit(Request& head, const Framing& framing, Admission& terms) {
  Handler& handler = *site_.handler;
  auto verdict = handler.admit(head);
  if (auto* refusal = std::get_if<Response>(&verdict)) return std::move(*refusal);
  terms = std::get<Admission>(verdict);
  if (terms.needs_length && !framing.length && !framing.open_ended)
    return handler.describe(Fault::kLengthRequired);
  const uint64_t declared = framing.length.value_or(0);
  if (declared > terms.max_body_bytes) return handler.describe(Fault::kBodyTooLarge);
  if (!find_place(terms.standing)) return handler.describe(Fault::kTooManyConnections);
  head.body_claim = Claim(terms.room);
  if (!head.make_room(declared)) return handler.describe(Fault::kNoRoom);
  return std::nullopt;
}

void Connection::finish(Linger linger) {
  if (linger == Linger::kYes) linger_end_ = os::now() + site_.time_for(kMaxDiscardedBytes);
  const bool served = is_open();
  enter(State::kFinishing, kLingerTime);
  if (served) protocol_->on_end();
  end_output();
}

void Connection::end_output() {
  const bool finished = stream_->finish();
  if (stream_->broken() || (finished && linger_end_ == Instant())) return close();
  if (!finished) return;
  enter(State::kLingering, kLingerTime);
  go_on_soon();
}

void Connection::discard() {
  if (receive(kBodyReadBytes).empty()) return stream_->ended() ? close() : void();
  if (!draining_) set_deadline(std::min(linger_end_, os::now() + kLingerTime));
  go_on_soon();
}

}  // namespace tessera::http
