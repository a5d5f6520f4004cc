// nghttp2's state of one HTTP/2 connection, for either side.
#pragma once

#include <nghttp2/nghttp2.h>

#include "tessera/host/http/stream.h"

namespace tessera::http {

class Session {
 public:
  enum class Side : uint8_t { kClient, kServer };
  enum class Output : uint8_t { kSent, kBlocked, kMore };

  Session(const Session&) = delete;
  virtual ~Session() = default;

  [[nodiscard]] nghttp2_session* get() const { return session_.get(); }
  // A header. The library copies it, and lowers the name's case.
  static nghttp2_nv field(std::string_view name, std::string_view value);

 protected:
  explicit Session(Side side);

  // Runs the functions below, and drops what it has used from `input`. False if the peer has broken
  // the protocol so badly that it is owed no explanation.
  [[nodiscard]] bool take_frames(std::string_view& input);
  // Writes a bounded amount. `scratch` is any buffer.
  Output send_frames(Stream& stream, std::string& scratch);
  [[nodiscard]] bool is_blocked() const { return !unsent_.empty(); }
  // Of the write that is blocked.
  [[nodiscard]] Instant blocked_since() const { return blocked_since_; }
  // Frees its memory. Nothing else may be called afterwards.
  void discard();

  virtual void on_head_begin(int32_t /*stream*/) {}
  // With false, `take_frames` returns early. Trailers don't come here.
  virtual bool on_field(int32_t stream, std::string_view name, std::string_view value) = 0;
  virtual void on_head_end(int32_t /*stream*/, bool /*has_body*/) {}
  virtual void on_data(int32_t stream, std::string_view data) = 0;
  virtual void on_message_end(int32_t stream) = 0;
  virtual void on_message_sent(int32_t /*stream*/) {}
  virtual void on_stream_closed(int32_t stream, uint32_t error) = 0;

 private:
  struct Callbacks;

  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_{nullptr,
                                                                        nghttp2_session_del};
  std::string unsent_;
  Instant blocked_since_;
};

}  // namespace tessera::http
