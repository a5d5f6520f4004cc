// One stream of an HTTP/2 connection: a request and its answer.
#pragma once

#include "tessera/host/http/connection.h"
#include "tessera/host/http/head.h"
#include "tessera/host/http/session.h"

namespace tessera::http {

class Http2Exchange final : public Exchange, public std::enable_shared_from_this<Http2Exchange> {
 public:
  // What a connection's streams share.
  struct Carrier {
    // Streams that are refused or need no token take no room, so a connection may have only a few.
    static constexpr size_t kMaxRoomless = 16;

    Connection& connection;
    Session& session;
    std::function<void()> send_soon;
    std::function<void()> send_now;  // Not from within the library.
    size_t roomless = 0;
  };

  Http2Exchange(Carrier& carrier, int32_t id);

  void on_field(std::string_view name, std::string_view value);
  // False if it has been reset, and need not be kept. It is `alone` if no other stream is open.
  [[nodiscard]] bool on_head_end(bool has_body, bool alone);
  void on_data(std::string_view data);
  void on_request_end();
  void on_closed();
  void drain();
  // Its answer has left before the end of its request. It is reset unless that comes soon.
  void linger();
  // Acts if its deadline has passed, and returns the next.
  Instant check_deadline(Instant now);

  Request& request() override { return request_; }
  void respond(Response response) override;
  [[nodiscard]] bool is_open() const override { return state_ < State::kAnswered; }
  [[nodiscard]] bool peer_has_closed() const override { return closed_; }
  [[nodiscard]] bool take_place(Rank rank) override { return connection_->take_place(rank); }
  void respond_in_part(const Response& part) override;
  void open_stream(const Response& head, Written&& written) override;
  void write_stream(const SharedText& text, Written&& written) override;
  void end_stream() override;

 private:
  enum class State : uint8_t {
    kHead,
    kBody,
    kHandling,
    kInParts,
    kStreaming,
    kAnswered,
    kLingering,
    kReset
  };

  static ssize_t provide(nghttp2_session*, int32_t, uint8_t* into, size_t size, uint32_t* flags,
                         nghttp2_data_source* source, void*);
  size_t copy_output(std::span<uint8_t> into);
  void begin_answer(const Response& head, std::optional<size_t> length);
  void add_output(SharedText text);
  void set_deadline(Instant deadline);
  void refuse(Fault fault) { respond(site_.handler->describe(fault)); }
  void reset(uint32_t error);

  Carrier& carrier_;
  Site& site_;
  const std::shared_ptr<Connection> connection_;
  const int32_t id_;
  State state_ = State::kHead;
  bool expects_invitation_ = false;
  bool roomless_ = false;
  bool deferred_ = false;  // The library has asked for output, and must be told when there is some.
  std::atomic<bool> closed_ = false;
  size_t head_bytes_ = 0;
  Instant deadline_ = kNever;
  Framing framing_;
  Admission terms_;
  Claim claim_;  // It lasts while the handler works, even if the peer resets the stream.
  Request request_;
  std::string head_text_;
  HeadFields head_{request_, head_text_};
  // `unsent_` is the rest of `text_` or of `sending_`. Then comes `waiting_`.
  std::string text_;
  SharedText sending_;
  std::string_view unsent_;
  std::vector<SharedText> waiting_;
  Written written_;
};

}  // namespace tessera::http
