// HTTP/1.1: reads a request, hands it over, writes the answer, and repeats.
#include <fmt/core.h>

#include <deque>

#include "tessera/base/prefetch.h"
#include "tessera/host/http/connection.h"
#include "tessera/host/http/head.h"
#include "tessera/host/os/clock.h"

namespace tessera::http {
namespace {

using ParseError = boost::beast::http::error;

// Then the other connections get their turn.
constexpr int kReadsAtOnce = 8;

class Http1 final : public Protocol, public Exchange {
 public:
  Http1(Connection& connection, std::string input)
      : connection_(connection), site_(connection.site()), input_(std::move(input)) {}

  Request& request() override { return request_; }
  [[nodiscard]] bool is_open() const override { return connection_.is_open(); }
  [[nodiscard]] bool peer_has_closed() const override { return connection_.peer_has_closed(); }
  [[nodiscard]] bool take_place(Rank rank) override { return connection_.take_place(rank); }
  void prefetch_rest() const override { prefetch(&connection_, sizeof connection_); }

  void respond(Response response) override {
    if (!is_open()) return;
    if (parts_) return add_part(response.shared_rest, true);
    request_.drop_body();
    connection_.prepare(response, terms_);
    std::string& text = begin_answer(response, response.size());
    if (!head_only_) {
      text += response.body;
      shared_output_ = std::move(response.shared_rest);
    }
    write(State::kAnswering, text);
  }

  void respond_in_part(const Response& part) override {
    if (!is_open()) return;
    if (!parts_) {
      parts_ = std::make_unique<Parts>();
      Response head = part;
      keep_alive_ = keep_alive_ && version_ >= 11;
      if (version_ >= 11) head.headers.push_back({"Transfer-Encoding", "chunked"});
      parts_->framing = begin_answer(head, std::nullopt);
    }
    add_part(part.shared_rest, false);
  }

  void open_stream(const Response& head, Written&& written) override {
    if (!is_open()) return;
    keep_alive_ = false;
    std::string& text = begin_answer(head, std::nullopt);
    if (head_only_ || connection_.is_draining()) return write(State::kAnswering, text);
    written_ = std::move(written);
    write(State::kStreaming, text += head.body);
  }

  void write_stream(const SharedText& text, Written&& written) override {
    if (!is_open()) return;
    shared_output_ = text;
    written_ = std::move(written);
    site_.backlog.defer([self = shared()] {
      if (self->is_open()) self->write(State::kStreaming, {});
    });
  }

  void end_stream() override {
    if (is_open()) connection_.finish();
  }

 private:
  enum class State : uint8_t {
    kIdle,
    kReading,
    kInviting,  // Writing "100 Continue".
    kHandling,
    kAnswering,
    kStreaming,
    kPaused,  // A stream with nothing to write.
    kEnded,
  };
  // Of an answer that comes in parts.
  struct Parts {
    std::string framing;
    std::deque<std::pair<std::string, SharedText>> waiting;
    bool whole = false;
  };

  Stream& stream() { return connection_.stream(); }
  std::shared_ptr<Http1> shared() { return {connection_.shared_from_this(), this}; }

  void enter(State state, Instant deadline) {
    state_ = state;
    connection_.set_deadline(deadline);
  }

  void drain() override {
    if (state_ == State::kIdle || state_ == State::kPaused) {
      connection_.finish();
    } else if (state_ == State::kStreaming) {
      connection_.set_deadline(os::now() + Connection::kLingerTime);
    }
  }

  void on_end() override {
    state_ = State::kEnded;
    written_ = nullptr;
  }

  void on_deadline() override {
    if (state_ == State::kIdle) return connection_.finish();
    if (state_ != State::kReading) return connection_.close();
    refuse(site_.handler->describe(Fault::kTooSlow));
  }

  void go_on() override {
    switch (state_) {
      case State::kIdle:
      case State::kReading:
        return read();
      case State::kInviting:
      case State::kAnswering:
      case State::kStreaming:
        flush(output_);
        return write_parts();
      case State::kPaused:
        return watch_viewer();
      // The peer may have closed only its own side, and still listen: TCP does not say which.
      case State::kHandling:
        return stream().look_for_reset();
      case State::kEnded:
        return;
    }
  }

  // Only a read shows that a TLS peer has closed its side.
  void watch_viewer() {
    const bool more = !connection_.receive(kSmallBytes).empty();
    if (stream().broken()) return connection_.close();
    if (stream().hung_up() || stream().ended()) return connection_.finish();
    if (more) connection_.go_on_soon();
  }

  void begin_request() {
    request_.arrived = os::now();
    enter(State::kReading, request_.arrived + site_.limits.request_timeout);
    head_only_ = false;
    head_bytes_ = 0;
    terms_ = {};
    parser_.emplace(request_, head_text_);
    parser_->header_limit(kMaxHeadBytes);
    // The real limit depends on the head.
    parser_->body_limit(std::numeric_limits<uint64_t>::max());
  }

  // What is read beyond a request's end has to be kept, and has no room.
  [[nodiscard]] size_t bytes_expected() const {
    if (state_ == State::kIdle || !parser_->is_header_done()) return 0;
    return parser_->content_length_remaining().value_or(request_.body.size());
  }

  void read() {
    prefetch(head_text_.data(), std::min(head_text_.size(), kExchangeBytes));
    if (std::exchange(unparsed_, false) && !input_.empty()) take({});
    for (int reads = 0; state_ == State::kIdle || state_ == State::kReading; ++reads) {
      if (reads == kReadsAtOnce || unparsed_) return connection_.go_on_soon();
      // Beast puts no limit on trailers or on a chunk's header, but this does.
      const std::string_view got =
          connection_.receive(std::clamp(bytes_expected(), kSmallBytes, kBodyReadBytes));
      if (!got.empty()) {
        take(got);
      } else if (stream().ended()) {
        const bool in_order = state_ == State::kIdle && !stream().broken();
        return in_order ? connection_.finish() : connection_.close();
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
      if (rest.empty()) return std::string().swap(input_);
      begin_request();
    }
    const bool whole = parse(rest);
    if (!input_.empty() || !rest.empty()) std::string(rest).swap(input_);
    if (!whole) return;
    unparsed_ = !input_.empty();
    enter(State::kHandling, kNever);
    site_.handler->handle(shared());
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
    if (parser_->chunked() && !request_.make_room(2 * request_.body.size())) return Fault::kNoRoom;
    return std::nullopt;
  }

  // Returns the refusal, if there is one.
  std::optional<Response> accept_head(std::string_view rest) {
    version_ = parser_->version();
    keep_alive_ = parser_->keep_alive();
    head_only_ = parser_->wants_head_only();
    if (!parser_->finish_head()) return site_.handler->describe(Fault::kMalformed);
    Framing framing{.open_ended = parser_->chunked()};
    if (const auto length = parser_->content_length()) framing.length = *length;
    if (auto refusal = connection_.admit(request_, framing, /*alone=*/true, terms_)) return refusal;
    // No request begins so. It is a body that its head denies.
    const size_t next = rest.find_first_not_of(" \t\r\n");
    if (parser_->is_done() && next < rest.size() && rest[next] == '{')
      return site_.handler->describe(Fault::kMalformed);
    parser_->body_limit(terms_.max_body_bytes);
    if (framing.length) request_.reserve_body(*framing.length);
    connection_.set_deadline(request_.arrived + site_.time_for(framing.most_bytes(terms_)));
    return std::nullopt;
  }

  void invite() {
    append_head(output_, {.status = 100}, std::nullopt, true, version_);
    state_ = State::kInviting;
    connection_.go_on_soon();
  }

  // The rest of the request stays unread, so no other can follow it.
  void refuse(Response response) {
    keep_alive_ = false;
    terms_.room = nullptr;
    respond(std::move(response));
  }

  [[nodiscard]] bool stays_open() const { return keep_alive_ && !connection_.is_draining(); }

  std::string& begin_answer(const Response& response, std::optional<size_t> length) {
    site_.handler->count(terms_.operation, response, os::now() - request_.arrived);
    site_.output.clear();
    append_head(site_.output, response, length, stays_open(), version_);
    return site_.output;
  }

  // `text`, and then `shared_output_`.
  void write(State state, std::string_view text) {
    shared_rest_ = shared_output_ ? std::string_view(*shared_output_) : std::string_view();
    const Duration limit = site_.time_for(shared_rest_.size());
    state_ = state;
    if (!flush(text)) enter(state, os::now() + limit);
  }

  // Returns false if it has to wait.
  bool flush(std::string_view text) {
    // The line break that ends a chunk follows it at once.
    stream().write(text, shared_rest_, /*more=*/parts_ && shared_output_ && version_ >= 11);
    if (!text.empty() || !output_.empty()) std::string(text).swap(output_);
    if (stream().broken()) return connection_.close(), true;
    if (!output_.empty() || !shared_rest_.empty()) return false;
    shared_output_ = nullptr;
    on_written();
    return true;
  }

  void add_part(const SharedText& text, bool last) {
    const bool chunked = version_ >= 11;
    std::string& framing = parts_->framing;
    if (!text->empty()) {
      if (chunked) framing += fmt::format("{:x}\r\n", text->size());
      // A small end leaves in one write.
      if (last && text->size() <= kSmallBytes) {
        framing += *text;
      } else {
        parts_->waiting.emplace_back(std::exchange(framing, {}), text);
      }
      if (chunked) framing += "\r\n";
    }
    if (last && chunked) framing += "0\r\n\r\n";
    parts_->waiting.emplace_back(std::exchange(framing, {}), nullptr);
    parts_->whole = last;
    write_parts();
  }

  void write_parts() {
    while (state_ == State::kHandling && parts_ && !parts_->waiting.empty()) {
      auto [framing, text] = std::move(parts_->waiting.front());
      parts_->waiting.pop_front();
      if (parts_->whole && parts_->waiting.empty()) parts_.reset();
      shared_output_ = std::move(text);
      write(State::kAnswering, framing);
    }
  }

  void on_written() {
    if (parts_) {
      enter(State::kHandling, kNever);
    } else if (state_ == State::kInviting) {
      state_ = State::kReading;
      unparsed_ = true;
      connection_.go_on_soon();
    } else if (state_ == State::kStreaming) {
      if (connection_.is_draining() || stream().hung_up()) return connection_.finish();
      enter(State::kPaused, kNever);
      if (stream().may_have_input()) connection_.go_on_soon();
      site_.loop.post([self = shared()] {
        if (self->is_open()) std::exchange(self->written_, nullptr)();
      });
    } else if (stays_open()) {
      enter(State::kIdle, os::now() + site_.limits.idle_timeout);
      if (!input_.empty() || stream().may_have_input()) connection_.go_on_soon();
    } else {
      connection_.finish_and_linger(request_.arrived);
    }
  }

  // What every request touches comes first.
  Connection& connection_;
  Site& site_;
  State state_ = State::kIdle;
  bool unparsed_ = true;  // The parser has not seen `input_` in its present state.
  bool keep_alive_ = false;
  bool head_only_ = false;
  unsigned version_ = 11;
  size_t head_bytes_ = 0;
  Admission terms_;
  std::string input_;
  std::string output_;  // What is unsent of a head and a small body.
  SharedText shared_output_;
  std::string_view shared_rest_;
  std::unique_ptr<Parts> parts_;
  Request request_;
  std::string head_text_;
  std::optional<RequestParser> parser_;
  Written written_;
};

}  // namespace

std::unique_ptr<Protocol> make_http1(Connection& connection, std::string input) {
  return std::make_unique<Http1>(connection, std::move(input));
}

}  // namespace tessera::http
