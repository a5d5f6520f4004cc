// HTTP/2: passes bytes between a connection and nghttp2, and its events to the streams.
#include <absl/container/flat_hash_map.h>

#include "tessera/host/http/http2_exchange.h"
#include "tessera/host/http/recycled.h"

namespace tessera::http {
namespace {

// Acknowledgements and resets that may wait for a peer that does not read.
constexpr size_t kMaxOwedFrames = 64;
// Checking deadlines visits every stream.
constexpr Duration kDeadlineGrain = 50ms;

class Http2 final : public Protocol, public Session {
 public:
  Http2(Connection& connection, std::string input)
      : Session(Side::kServer),
        connection_(connection),
        site_(connection.site()),
        carrier_{connection, *this, [this] { send_soon(); }, [this] { send_unless_blocked(); }},
        first_input_(std::move(input)) {}

 private:
  void go_on() override {
    const std::string first = std::exchange(first_input_, {});
    // A peer that has not taken its refusals gets no more.
    const bool reads = !is_blocked() || carrier_.roomless < Http2Exchange::Carrier::kMaxRoomless;
    std::string_view input = first;
    if (input.empty() && reads) input = connection_.receive(kBodyReadBytes);
    const bool had_input = !input.empty();
    do {
      if (!take_frames(input)) return connection_.close();
      send();
    } while (connection_.is_open() && std::exchange(paused_, false));
    if (!connection_.is_open()) return;
    if (connection_.stream().ended()) return connection_.finish();
    if ((had_input || (!reads && !is_blocked())) && connection_.stream().may_have_input())
      connection_.go_on_soon();
  }

  // The answers of one turn share a write.
  void send_soon() {
    if (std::exchange(will_send_, true)) return;
    site_.loop.post([this, kept = connection_.shared_from_this()] {
      will_send_ = false;
      send_unless_blocked();
    });
  }

  void send_unless_blocked() {
    if (connection_.is_open() && !is_blocked()) send();
  }

  void send() {
    const Output output = send_frames(connection_.stream(), site_.output);
    if (connection_.stream().broken()) return connection_.close();
    if (output == Output::kMore) return connection_.go_on_soon();
    if (output == Output::kSent) {
      if (nghttp2_session_want_read(get()) == 0) connection_.finish_and_linger(os::now());
    } else if (nghttp2_session_get_outbound_queue_size(get()) > streams_.size() + kMaxOwedFrames) {
      connection_.close();
    } else {
      connection_.set_deadline(std::min(connection_.deadline(), write_deadline()));
    }
  }

  [[nodiscard]] Instant write_deadline() const {
    return is_blocked() ? blocked_since() + site_.limits.request_timeout : kNever;
  }

  void on_deadline() override {
    const Instant now = os::now();
    if (write_deadline() <= now) return connection_.close();
    Instant next = (streams_.empty() ? idle_since_ : now) + site_.limits.idle_timeout;
    if (next <= now) drain();
    for (const auto& [id, stream] : streams_) next = std::min(next, stream->check_deadline(now));
    connection_.set_deadline(std::max(std::min(next, write_deadline()), now + kDeadlineGrain));
  }

  // The peer learns which of its requests will be answered, and may send the others elsewhere.
  void drain() override {
    if (std::exchange(going_away_, true)) return;
    nghttp2_submit_goaway(get(), 0, nghttp2_session_get_last_proc_stream_id(get()),
                          NGHTTP2_NO_ERROR, nullptr, 0);
    for (const auto& [id, stream] : streams_) stream->drain();
    send_soon();
  }

  void on_end() override {
    discard();
    for (const auto& [id, stream] : std::exchange(streams_, {})) stream->on_closed();
  }

  Http2Exchange* find(int32_t id) {
    const auto found = streams_.find(id);
    return found == streams_.end() ? nullptr : found->second.get();
  }

  void on_head_begin(int32_t id) override {
    // The library takes new streams until the GOAWAY has left, though that disowns them.
    if (going_away_) return;
    streams_.emplace(id, make_recycled<Http2Exchange>(carrier_, id));
    crowded_ = carrier_.roomless == Http2Exchange::Carrier::kMaxRoomless;
  }

  // A pause sends the answers that are ready, so that this stream can have one too.
  bool on_field(int32_t id, std::string_view name, std::string_view value) override {
    if (Http2Exchange* stream = find(id)) stream->on_field(name, value);
    paused_ = std::exchange(crowded_, false);
    return !paused_;
  }

  void on_head_end(int32_t id, bool has_body) override {
    Http2Exchange* stream = find(id);
    if (stream != nullptr && !stream->on_head_end(has_body, streams_.size() == 1))
      on_stream_closed(id, 0);
  }

  void on_data(int32_t id, std::string_view data) override {
    if (Http2Exchange* stream = find(id)) stream->on_data(data);
  }

  void on_message_end(int32_t id) override {
    if (Http2Exchange* stream = find(id)) stream->on_request_end();
  }

  // The rest of a refused body is not wanted (RFC 9113, section 8.1). But curl 7.88 drops an
  // answer that comes with a reset, so a lone stream gets some time to end by itself.
  void on_message_sent(int32_t id) override {
    if (nghttp2_session_get_stream_remote_close(get(), id) != 0) return;
    if (Http2Exchange* stream = find(id); stream != nullptr && streams_.size() == 1)
      return stream->linger();
    nghttp2_submit_rst_stream(get(), 0, id, NGHTTP2_NO_ERROR);
  }

  void on_stream_closed(int32_t id, uint32_t /*error*/) override {
    if (const auto node = streams_.extract(id)) node.mapped()->on_closed();
    if (streams_.empty()) idle_since_ = os::now();
  }

  Connection& connection_;
  Site& site_;
  Http2Exchange::Carrier carrier_;
  absl::flat_hash_map<int32_t, std::shared_ptr<Http2Exchange>> streams_;
  std::string first_input_;
  Instant idle_since_ = os::now();
  bool will_send_ = false;
  bool going_away_ = false;
  bool crowded_ = false;
  bool paused_ = false;
};

}  // namespace

std::unique_ptr<Protocol> make_http2(Connection& connection, std::string input) {
  return std::make_unique<Http2>(connection, std::move(input));
}

}  // namespace tessera::http
