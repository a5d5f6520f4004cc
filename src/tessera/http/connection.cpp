#include "tessera/http/connection.h"

#include <boost/beast/core/flat_buffer.hpp>

#include "tessera/http/head.h"
#include "tessera/os/clock.h"

namespace tessera::http {
namespace {

namespace beast = boost::beast;
using beast::http::field;
using boost::system::error_code;

constexpr size_t kReadBytes = 4 * kKiB;
// Beast throws on a field of 64 KiB, and puts no limit on trailers, so it never gets that much.
constexpr size_t kBodyReadBytes = 48 * kKiB;
static_assert(kMaxHeadBytes + kBodyReadBytes < UINT16_MAX - 2);
// Closing with input unread resets the connection, which can destroy a refusal on its way.
constexpr Duration kLingerTime = 1s;

class Connection final : public Exchange,
                         public TransportListener,
                         public Closable,
                         public std::enable_shared_from_this<Connection> {
 public:
  Connection(Site& site, std::unique_ptr<Transport> transport, Places::Ticket ticket)
      : site_(site),
        transport_(std::move(transport)),
        alarm_(site.loop.make_alarm([this] { on_alarm(); })),
        ticket_(ticket) {
    site_.connections.emplace(ticket_, this);
  }

  ~Connection() override {
    site_.connections.erase(ticket_);
    site_.places.leave(ticket_, known_);
    site_.on_closed();
  }

  void start() {
    enter(State::kStarting, site_.limits.request_timeout);
    transport_->start(shared_from_this());
  }

  Request& request() override { return request_; }
  [[nodiscard]] bool is_open() const override { return state_ < State::kFinishing; }

  void respond(Response response) override {
    if (!is_open()) return;
    drop_body();
    if (!put_in(room_, response)) response = site_.handler->describe(Fault::kNoRoom);
    const size_t rest = response.shared_rest ? response.shared_rest->size() : 0;
    append_head(output_, response, response.body.size() + rest, keep_alive_ && !draining_, version_);
    if (!head_only_) {
      output_ += response.body;
      shared_output_ = std::move(response.shared_rest);
    }
    write(State::kAnswering);
  }

  void open_stream(Response head, std::function<void()> written) override {
    if (!is_open()) return;
    keep_alive_ = false;
    append_head(output_, head, std::nullopt, false, version_);
    if (head_only_ || draining_) return write(State::kAnswering);
    write_stream(share(std::move(head.body)), std::move(written));
  }

  void write_stream(SharedText text, std::function<void()> written) override {
    if (!is_open()) return;
    shared_output_ = std::move(text);
    written_ = std::move(written);
    write(State::kStreaming);
  }

  void end_stream() override {
    if (is_open()) finish(Linger::kNo);
  }

  void drain() override {
    draining_ = true;
    if (state_ == State::kStarting) return close();
    if (state_ == State::kIdle || (state_ == State::kStreaming && !written_)) {
      finish(Linger::kNo);
    } else if (state_ == State::kStreaming) {
      enter(State::kStreaming, kLingerTime);
    }
  }

  void close() override {
    const auto self = shared_from_this();  // `written_` may hold the last other reference.
    enter(State::kClosed, std::nullopt);
    error_code ignored;
    transport_->socket().close(ignored);
    written_ = nullptr;
  }

 private:
  enum class Linger { kNo, kYes };
  enum class State {
    kStarting,
    kIdle,
    kReading,
    kInviting,  // Writing "100 Continue".
    kHandling,
    kAnswering,
    kStreaming,
    kFinishing,
    kLingering,
    kClosed,
  };

  void enter(State state, std::optional<Duration> limit) {
    state_ = state;
    deadline_ = limit ? os::now() + *limit : kNever;
    alarm_->ring_by(deadline_);
  }

  void on_alarm() {
    if (os::now() < deadline_) return alarm_->ring_by(deadline_);
    if (state_ == State::kIdle) return finish(Linger::kNo);
    if (state_ != State::kReading) return close();
    refuse(Fault::kTooSlow);
  }

  void on_started(bool ok) override {
    if (!ok || !is_open()) return close();
    await_request();
  }

  void await_request() {
    request_ = {};
    head_only_ = false;
    parser_.emplace();
    parser_->header_limit(kMaxHeadBytes);
    // The real limit depends on the head.
    parser_->body_limit(std::numeric_limits<uint64_t>::max());
    head_bytes_ = 0;
    if (input_.size() > 0) return begin_request();
    enter(State::kIdle, site_.limits.idle_timeout);
    read(kReadBytes);
  }

  void begin_request() {
    enter(State::kReading, site_.limits.request_timeout);
    parse();
  }

  void read(size_t bytes) {
    if (std::exchange(reading_, true)) return;
    transport_->read_some(input_.prepare(bytes), shared_from_this());
  }

  void discard() {
    thread_local std::array<char, kBodyReadBytes> nowhere;
    if (std::exchange(reading_, true)) return;
    transport_->read_some(boost::asio::buffer(nowhere), shared_from_this());
  }

  void on_read(bool ok, size_t bytes) override {
    reading_ = false;
    if (state_ == State::kFinishing) return;
    if (!ok) return state_ == State::kIdle ? finish(Linger::kNo) : close();
    if (state_ == State::kLingering) return discard();
    input_.commit(bytes);
    if (state_ == State::kIdle) return begin_request();
    if (state_ == State::kReading) parse();
  }

  void parse() {
    while (!parser_->is_done()) {
      const bool had_head = parser_->is_header_done();
      error_code error = beast::http::error::need_more;
      const size_t used = input_.size() > 0 ? parser_->put(input_.data(), error) : 0;
      input_.consume(used);
      if (!had_head) head_bytes_ += used;
      // Beast's own limit covers one call to put, and neither a chunk's header nor trailers.
      if (error == beast::http::error::header_limit || head_bytes_ > kMaxHeadBytes) {
        return refuse(Fault::kHeadTooLarge);
      }
      if (error == beast::http::error::need_more) {
        if (input_.size() > kMaxHeadBytes) return refuse(Fault::kHeadTooLarge);
        const size_t so_far = parser_->get().body().size();
        // A body of unknown length grows by doubling.
        if (parser_->chunked() && !make_room(2 * so_far)) return refuse(Fault::kNoRoom);
        return read(std::clamp(so_far, kReadBytes, kBodyReadBytes));
      }
      if (error == beast::http::error::body_limit) return refuse(Fault::kBodyTooLarge);
      if (error) return refuse(Fault::kMalformed);
      if (!had_head && parser_->is_header_done() && !accept_head()) return;
    }
    request_.body = std::move(parser_->get().body());
    if (input_.capacity() > kMaxHeadBytes) input_.shrink_to_fit();
    enter(State::kHandling, std::nullopt);
    site_.handler->handle(shared_from_this());
  }

  // For a body of this size, and for the reads that bring it.
  bool make_room(size_t bytes) {
    return bytes <= kSmallBytes || body_claim_.grow_to(bytes + std::min(bytes, kBodyReadBytes));
  }

  void drop_body() {
    std::string().swap(request_.body);
    std::string().swap(parser_->get().body());
    body_claim_.set(0);
    if (!reading_ && input_.capacity() > kMaxHeadBytes) input_.shrink_to_fit();
  }

  std::optional<Fault> take_terms(const Admission& terms, uint64_t declared) {
    if (declared > terms.max_body_bytes) return Fault::kBodyTooLarge;
    if (terms.known && !known_) {
      known_ = site_.places.make_known(ticket_);
      if (!known_) return Fault::kTooManyConnections;
    }
    room_ = terms.room;
    body_claim_ = Claim(room_);
    if (!make_room(declared)) return Fault::kNoRoom;
    return std::nullopt;
  }

  // Returns whether to go straight on to the body.
  bool accept_head() {
    version_ = parser_->get().version();
    keep_alive_ = parser_->keep_alive();
    head_only_ = parser_->get().method() == beast::http::verb::head;
    auto verdict = read_head(*parser_, request_) ? site_.handler->admit(request_)
                                                 : site_.handler->describe(Fault::kMalformed);
    const uint64_t declared = parser_->content_length().value_or(0);
    if (const auto* terms = std::get_if<Admission>(&verdict)) {
      if (const auto fault = take_terms(*terms, declared)) verdict = site_.handler->describe(*fault);
    }
    if (auto* refusal = std::get_if<Response>(&verdict)) {
      refuse(std::move(*refusal));
      return false;
    }
    const size_t limit = std::get<Admission>(verdict).max_body_bytes;
    parser_->body_limit(limit);
    deadline_ += 1s * ((parser_->chunked() ? limit : declared) / kBodyBytesPerExtraSecond);
    if (parser_->is_done() || !beast::iequals(parser_->get()[field::expect], "100-continue")) {
      return true;
    }
    append_head(output_, {.status = 100}, std::nullopt, true, version_);
    state_ = State::kInviting;
    transport_->write_all({boost::asio::buffer(output_)}, shared_from_this());
    return false;
  }

  void refuse(Fault fault) { refuse(site_.handler->describe(fault)); }

  // The rest of the request stays unread, so no other can follow it.
  void refuse(Response response) {
    keep_alive_ = false;
    room_ = nullptr;
    respond(std::move(response));
  }

  void write(State state) {
    const std::string_view rest = shared_output_ ? std::string_view(*shared_output_) : "";
    enter(state, site_.limits.request_timeout + 1s * (rest.size() / kBodyBytesPerExtraSecond));
    transport_->write_all({boost::asio::buffer(output_), boost::asio::buffer(rest)},
                          shared_from_this());
  }

  void on_written(bool ok) override {
    output_.clear();
    shared_output_ = nullptr;
    if (!ok || !is_open()) return close();
    if (state_ == State::kInviting) {
      state_ = State::kReading;
      parse();
    } else if (state_ == State::kStreaming) {
      deadline_ = kNever;
      const auto written = std::exchange(written_, nullptr);
      draining_ ? finish(Linger::kNo) : written();
    } else if (keep_alive_ && !draining_) {
      await_request();
    } else {
      finish(Linger::kYes);
    }
  }

  void finish(Linger linger) {
    linger_ = linger;
    enter(State::kFinishing, kLingerTime);
    transport_->finish(shared_from_this());
  }

  void on_finished() override {
    if (linger_ == Linger::kNo || state_ == State::kClosed) return close();
    enter(State::kLingering, kLingerTime);
    discard();
  }

  Site& site_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<Alarm> alarm_;
  State state_ = State::kStarting;
  Instant deadline_ = kNever;
  const Places::Ticket ticket_;
  bool known_ = false;
  Linger linger_ = Linger::kNo;
  bool draining_ = false;
  bool reading_ = false;

  beast::flat_buffer input_;
  std::optional<Parser> parser_;
  size_t head_bytes_ = 0;
  Request request_;
  Room* room_ = nullptr;
  Claim body_claim_;
  unsigned version_ = 11;
  bool keep_alive_ = false;
  bool head_only_ = false;

  std::string output_;  // A head, and a small body.
  SharedText shared_output_;
  std::function<void()> written_;
};

}  // namespace

void serve_connection(Site& site, std::unique_ptr<Transport> transport, Places::Ticket ticket) {
  std::make_shared<Connection>(site, std::move(transport), ticket)->start();
}

}  // namespace tessera::http
