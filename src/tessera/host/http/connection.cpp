#include "tessera/host/http/connection.h"

#include <atomic>

#include "tessera/host/http/head.h"
#include "tessera/host/os/clock.h"

namespace tessera::http {
namespace {

using ParseError = boost::beast::http::error;

constexpr size_t kReadBytes = 4 * kKiB;
// Beast puts no limit on trailers or on a chunk's header, so it never gets much more than a head.
constexpr size_t kBodyReadBytes = 48 * kKiB;
// Then the other connections get their turn.
constexpr int kReadsAtOnce = 8;
// Closing with input unread resets the connection, which can destroy a refusal on its way.
constexpr Duration kLingerTime = 1s;
// Some callers read nothing until they have sent the whole body, so one that was refused gets as
// long as it would have had. This is more than any body that is taken.
constexpr size_t kMostDiscardedBytes = 128 * kMiB;
// What OpenSSL sets aside when a hello announces the greatest length.
constexpr size_t kLongestHelloBytes = 176 * kKiB;

void release(std::string& text) { std::string().swap(text); }

class Connection final : public Watcher,
                         public Exchange,
                         public Closable,
                         public std::enable_shared_from_this<Connection> {
 public:
  Connection(Site& site, os::Descriptor socket, Places::Ticket ticket)
      : site_(site),
        stream_(std::in_place, std::move(socket), site.tls),
        alarm_(site.loop.make_alarm([this] { on_alarm(); })),
        hello_claim_(&site.split_hellos),
        ticket_(ticket) {}

  ~Connection() override {
    if (state_ != State::kClosed) leave();
    site_.on_gone();
  }

  void start() {
    site_.loop.add(stream_->fd(), *this);
    site_.open.emplace(ticket_, shared_from_this());
    enter(State::kStarting, site_.limits.request_timeout);
    go_on();
  }

  Request& request() override { return request_; }
  [[nodiscard]] bool is_open() const override { return state_ < State::kFinishing; }
  [[nodiscard]] bool peer_has_closed() const override { return peer_has_closed_; }

  void respond(Response response) override {
    if (!is_open()) return;
    drop_body();
    if (!put_in(room_, response)) response = site_.handler->describe(Fault::kNoRoom);
    if (try_later_ != nullptr && (response.status == 429 || response.status == 504)) {
      const std::string_view outcome = response.outcome;
      response = *try_later_;
      response.outcome = outcome;
    }
    std::string& text = begin_answer(response, response.size(), keep_alive_ && !draining_);
    if (!head_only_) {
      text += response.body;
      shared_output_ = std::move(response.shared_rest);
    }
    write(State::kAnswering, text);
  }

  void open_stream(Response head, std::function<void()> written) override {
    if (!is_open()) return;
    keep_alive_ = false;
    std::string& text = begin_answer(head, std::nullopt, false);
    if (head_only_ || draining_) return write(State::kAnswering, text);
    written_ = std::move(written);
    write(State::kStreaming, text += head.body);
  }

  void write_stream(SharedText text, std::function<void()> written) override {
    if (!is_open()) return;
    shared_output_ = std::move(text);
    written_ = std::move(written);
    write(State::kStreaming, {});
  }

  void end_stream() override {
    if (is_open()) finish(Linger::kNo);
  }

  void drain() override {
    draining_ = true;
    if (state_ == State::kStarting) return close();
    if (state_ == State::kIdle || state_ == State::kPaused) {
      finish(Linger::kNo);
    } else if (state_ == State::kStreaming || state_ == State::kLingering) {
      enter(state_, kLingerTime);
    }
  }

  void close() override {
    if (state_ == State::kClosed) return;
    enter(State::kClosed, std::nullopt);
    stream_.reset();
    hello_claim_.set(0);
    peer_has_closed_ = true;
    leave();
    // This turn may still have an event for it.
    site_.loop.post([self = shared_from_this()] {});
    site_.open.erase(ticket_);
    written_ = nullptr;
  }

 private:
  enum class Linger : uint8_t { kNo, kYes };
  enum class State : uint8_t {
    kStarting,
    kIdle,
    kReading,
    kInviting,  // Writing "100 Continue".
    kHandling,
    kAnswering,
    kStreaming,
    kPaused,  // A stream with nothing to write.
    kFinishing,
    kLingering,
    kClosed,
  };

  void enter(State state, std::optional<Duration> limit, Instant now = os::now()) {
    state_ = state;
    deadline_ = limit ? now + *limit : kNever;
    if (deadline_ < alarm_due_) alarm_->ring_by(alarm_due_ = deadline_);
  }

  void on_alarm() {
    alarm_due_ = deadline_;
    if (os::now() < deadline_) return alarm_->ring_by(deadline_);
    alarm_due_ = kNever;
    if (state_ == State::kIdle) return finish(Linger::kNo);
    if (state_ != State::kReading) return close();
    refuse(Fault::kTooSlow);
  }

  void leave() {
    site_.places.leave(ticket_, rank_);
    site_.on_closed();
  }

  void on_ready(uint32_t events) override {
    if (state_ == State::kClosed) return;
    stream_->note(events);
    if (stream_->hung_up()) peer_has_closed_ = true;
    go_on();
  }

  // Does what its state was waiting for, if the socket allows it now.
  void go_on() {
    switch (state_) {
      case State::kStarting:
        return shake_hands();
      case State::kIdle:
      case State::kReading:
        return read();
      case State::kInviting:
      case State::kAnswering:
      case State::kStreaming:
        flush(output_);
        return;
      case State::kFinishing:
        return end_output();
      case State::kLingering:
        return discard();
      case State::kPaused:
        return watch_viewer();
      // The peer may have closed only its own side, and still listen: TCP does not say which.
      case State::kHandling:
      case State::kClosed:
        return;
    }
  }

  // Only a read shows that a TLS peer has closed its side.
  void watch_viewer() {
    const bool more = !receive(kReadBytes).empty();
    if (stream_->broken()) return close();
    if (stream_->hung_up() || stream_->ended()) return finish(Linger::kNo);
    if (more) go_on_soon();
  }

  // No handshake waits for another, since a slow peer cannot be told from one that has stalled.
  // Each fits its connection's memory, unless it stops within a hello.
  void shake_hands() {
    if (site_.tls == nullptr) return await_request();
    // A peer that has sent nothing needs no memory for TLS.
    if (stream_->may_have_input()) spoke_ = true;
    if (!spoke_) return;
    hello_claim_.set(0);
    if (stream_->start()) return await_request();
    if (stream_->ended() || (stream_->within_hello() && !hello_claim_.grow_to(kLongestHelloBytes)))
      close();
  }

  // For input that has had its event already. Not at once, since a handler may be on the stack.
  void go_on_soon() {
    if (std::exchange(going_on_, true)) return;
    site_.loop.post([self = shared_from_this()] {
      self->going_on_ = false;
      self->go_on();
    });
  }

  void await_request() {
    enter(State::kIdle, site_.limits.idle_timeout);
    if (!input_.empty() || stream_->may_have_input()) go_on_soon();
  }

  void begin_request() {
    request_.arrived = os::now();
    enter(State::kReading, site_.limits.request_timeout, request_.arrived);
    head_only_ = false;
    head_bytes_ = 0;
    operation_ = 0;
    try_later_ = nullptr;
    parser_.emplace(request_, head_text_);
    parser_->header_limit(kMaxHeadBytes);
    // The real limit depends on the head.
    parser_->body_limit(std::numeric_limits<uint64_t>::max());
  }

  std::string_view receive(size_t bytes) {
    site_.input.resize(kBodyReadBytes);
    return {site_.input.data(), stream_->read({site_.input.data(), bytes})};
  }

  // What is read beyond a request's end has to be kept, and has no room.
  [[nodiscard]] size_t bytes_expected() const {
    if (state_ == State::kIdle || !parser_->is_header_done()) return 0;
    return parser_->content_length_remaining().value_or(request_.body.size());
  }

  void read() {
    if (std::exchange(unparsed_, false) && !input_.empty()) take({});
    for (int reads = 0; state_ == State::kIdle || state_ == State::kReading; ++reads) {
      if (reads == kReadsAtOnce || unparsed_) return go_on_soon();
      const std::string_view got =
          receive(std::clamp(bytes_expected(), kReadBytes, kBodyReadBytes));
      if (!got.empty()) {
        take(got);
      } else if (stream_->ended()) {
        return state_ == State::kIdle && !stream_->broken() ? finish(Linger::kNo) : close();
      } else {
        return;
      }
    }
  }

  // Parses what was left over and then `more`, and keeps what is left over after that.
  void take(std::string_view more) {
    std::string_view rest = input_.empty() ? more : std::string_view(input_ += more);
    if (state_ == State::kIdle) {
      // Some clients end a body with a line break (RFC 9112, section 2.2).
      rest.remove_prefix(std::min(rest.find_first_not_of("\r\n"), rest.size()));
      if (rest.empty()) return release(input_);
      begin_request();
    }
    const bool whole = parse(rest);
    if (!input_.empty() || !rest.empty()) std::string(rest).swap(input_);
    if (!whole) return;
    unparsed_ = !input_.empty();
    enter(State::kHandling, std::nullopt, request_.arrived);
    site_.handler->handle(shared_from_this());
  }

  // Returns whether the request is whole. If it has been refused, no input is left.
  bool parse(std::string_view& input) {
    while (!parser_->is_done()) {
      const bool had_head = parser_->is_header_done();
      const size_t before = input.size();
      const auto error = parser_->take(input);
      if (!had_head) head_bytes_ += before - input.size();
      std::optional<Response> refusal;
      if (const std::optional<Fault> fault = fault_in(error, input.size())) {
        refusal = site_.handler->describe(*fault);
      } else if (error) {
        return false;
      } else if (!had_head && parser_->is_header_done()) {
        refusal = accept_head(input);
      }
      if (refusal) return input = {}, refuse(std::move(*refusal)), false;
      if (!had_head && !parser_->is_done() && parser_->is_header_done() &&
          parser_->expects_invitation()) {
        return invite(), false;
      }
    }
    return true;
  }

  std::optional<Fault> fault_in(RequestParser::Error error, size_t unused_bytes) {
    // Beast's own limit covers one call to it, and neither a chunk's header nor trailers.
    if (head_bytes_ > kMaxHeadBytes) return Fault::kHeadTooLarge;
    if (!error) return std::nullopt;
    if (error == ParseError::header_limit) return Fault::kHeadTooLarge;
    if (error == ParseError::body_limit) return Fault::kBodyTooLarge;
    if (error != ParseError::need_more) return Fault::kMalformed;
    if (unused_bytes + (parser_->is_header_done() ? 0 : head_bytes_) > kMaxHeadBytes)
      return Fault::kHeadTooLarge;
    // A body of unknown length grows by doubling.
    if (parser_->chunked() && !make_room(2 * request_.body.size())) return Fault::kNoRoom;
    return std::nullopt;
  }

  // For a body of this size, and for the reads that bring it.
  bool make_room(size_t bytes) {
    return bytes <= kSmallBytes || body_claim_.grow_to(bytes + std::min(bytes, kBodyReadBytes));
  }

  void drop_body() {
    request_.body.clear();
    if (request_.body.capacity() > kSmallBytes) release(request_.body);
    body_claim_.set(0);
  }

  std::optional<Fault> take_terms(const Admission& terms, std::string_view rest) {
    operation_ = terms.operation;
    try_later_ = terms.try_later;
    if (terms.needs_length && !parser_->content_length() && !parser_->chunked())
      return Fault::kLengthRequired;
    // No request begins so. It is a body that its head denies.
    const size_t next = rest.find_first_not_of(" \t\r\n");
    if (parser_->is_done() && next < rest.size() && rest[next] == '{') return Fault::kMalformed;
    const uint64_t declared = parser_->content_length().value_or(0);
    if (declared > terms.max_body_bytes) return Fault::kBodyTooLarge;
    if (terms.rank > rank_ || terms.rank == Rank::kViewer) {
      if (!site_.places.promote(ticket_, rank_, terms.rank)) return Fault::kTooManyConnections;
      rank_ = terms.rank;
    }
    room_ = terms.room;
    body_claim_ = Claim(room_);
    if (!make_room(declared)) return Fault::kNoRoom;
    parser_->body_limit(terms.max_body_bytes);
    deadline_ +=
        1s * ((parser_->chunked() ? terms.max_body_bytes : declared) / kBodyBytesPerExtraSecond);
    return std::nullopt;
  }

  // Returns the refusal, if there is one.
  std::optional<Response> accept_head(std::string_view rest) {
    version_ = parser_->version();
    keep_alive_ = parser_->keep_alive();
    head_only_ = parser_->wants_head_only();
    if (!parser_->finish_head()) return site_.handler->describe(Fault::kMalformed);
    auto verdict = site_.handler->admit(request_);
    if (auto* refusal = std::get_if<Response>(&verdict)) return std::move(*refusal);
    const auto fault = take_terms(std::get<Admission>(verdict), rest);
    return fault ? std::optional(site_.handler->describe(*fault)) : std::nullopt;
  }

  void invite() {
    append_head(output_, {.status = 100}, std::nullopt, true, version_);
    state_ = State::kInviting;
    go_on_soon();
  }

  void refuse(Fault fault) { refuse(site_.handler->describe(fault)); }

  // The rest of the request stays unread, so no other can follow it.
  void refuse(Response response) {
    keep_alive_ = false;
    room_ = nullptr;
    respond(std::move(response));
  }

  std::string& begin_answer(const Response& response, std::optional<size_t> length,
                            bool keep_alive) {
    site_.handler->count(operation_, response, os::now() - request_.arrived);
    site_.output.clear();
    append_head(site_.output, response, length, keep_alive, version_);
    return site_.output;
  }

  // `text`, and then `shared_output_`.
  void write(State state, std::string_view text) {
    shared_rest_ = shared_output_ ? std::string_view(*shared_output_) : std::string_view();
    const Duration limit =
        site_.limits.request_timeout + 1s * (shared_rest_.size() / kBodyBytesPerExtraSecond);
    state_ = state;
    if (!flush(text)) enter(state, limit);
  }

  // Returns false if it has to wait.
  bool flush(std::string_view text) {
    stream_->write(text, shared_rest_);
    if (!text.empty() || !output_.empty()) std::string(text).swap(output_);
    if (stream_->broken()) return close(), true;
    if (!output_.empty() || !shared_rest_.empty()) return false;
    shared_output_ = nullptr;
    on_written();
    return true;
  }

  void on_written() {
    if (state_ == State::kInviting) {
      state_ = State::kReading;
      unparsed_ = true;
      go_on_soon();
    } else if (state_ == State::kStreaming) {
      if (draining_ || stream_->hung_up()) return finish(Linger::kNo);
      enter(State::kPaused, std::nullopt);
      if (stream_->may_have_input()) go_on_soon();
      site_.loop.post([self = shared_from_this()] {
        if (self->is_open()) std::exchange(self->written_, nullptr)();
      });
    } else if (keep_alive_ && !draining_) {
      await_request();
    } else {
      finish(Linger::kYes);
    }
  }

  void finish(Linger linger) {
    linger_ = linger;
    enter(State::kFinishing, kLingerTime);
    end_output();
  }

  void end_output() {
    const bool finished = stream_->finish();
    if (stream_->broken() || (finished && linger_ == Linger::kNo)) return close();
    if (!finished) return;
    enter(State::kLingering, kLingerTime);
    go_on_soon();
  }

  void discard() {
    const size_t got = receive(kBodyReadBytes).size();
    if (got == 0) {
      if (stream_->ended()) close();
      return;
    }
    discarded_bytes_ = std::min(discarded_bytes_ + got, kMostDiscardedBytes);
    if (!draining_) {
      deadline_ = std::max(deadline_,
                           request_.arrived + site_.limits.request_timeout +
                               1s * static_cast<int>(discarded_bytes_ / kBodyBytesPerExtraSecond));
    }
    go_on_soon();
  }

  // What every request touches comes first.
  Site& site_;
  State state_ = State::kStarting;
  Linger linger_ = Linger::kNo;
  bool spoke_ = false;
  Rank rank_ = Rank::kStranger;
  bool draining_ = false;
  bool going_on_ = false;
  bool unparsed_ = false;  // The parser has not seen `input_` in its present state.
  bool keep_alive_ = false;
  bool head_only_ = false;
  std::atomic<bool> peer_has_closed_ = false;
  unsigned version_ = 11;
  size_t operation_ = 0;
  size_t head_bytes_ = 0;
  Instant deadline_ = kNever;
  Instant alarm_due_ = kNever;
  std::optional<Stream> stream_;
  Room* room_ = nullptr;
  const Response* try_later_ = nullptr;
  Claim body_claim_;
  std::string input_;
  std::string output_;  // What is unsent of a head and a small body.
  SharedText shared_output_;
  std::string_view shared_rest_;
  Request request_;
  std::string head_text_;
  std::optional<RequestParser> parser_;

  size_t discarded_bytes_ = 0;
  std::function<void()> written_;
  std::unique_ptr<Alarm> alarm_;
  Claim hello_claim_;
  const Places::Ticket ticket_;
};

}  // namespace

void serve_connection(Site& site, os::Descriptor socket, Places::Ticket ticket) {
  try {
    std::make_shared<Connection>(site, std::move(socket), ticket)->start();
  } catch (const std::system_error&) {
    // The kernel has no room to watch it, so the peer finds it closed.
  }
}

}  // namespace tessera::http
