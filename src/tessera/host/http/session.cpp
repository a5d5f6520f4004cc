#include "tessera/host/http/session.h"

#include <array>

#include "tessera/host/http/server.h"

namespace tessera::http {
namespace {

// What arrives goes at once to memory that has been set aside for it, or is thrown away. So windows
// bound nothing here, and are wide enough for a long path.
constexpr int32_t kWindowBytes = 16 * kMiB;
// Frames are gathered until they fill a TLS record.
constexpr size_t kWriteBytes = 15 * kKiB;
constexpr int kWritesAtOnce = 32;

}  // namespace

struct Session::Callbacks {
  static Session& of(void* self) { return *static_cast<Session*>(self); }

  static bool is_head(const nghttp2_frame* frame) {
    return frame->hd.type == NGHTTP2_HEADERS && frame->headers.cat != NGHTTP2_HCAT_HEADERS;
  }

  static bool is_last(const nghttp2_frame* frame) {
    return (frame->hd.type == NGHTTP2_HEADERS || frame->hd.type == NGHTTP2_DATA) &&
           (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  }

  static int begin(nghttp2_session*, const nghttp2_frame* frame, void* self) {
    if (is_head(frame)) of(self).on_head_begin(frame->hd.stream_id);
    return 0;
  }

  static int field(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                   size_t name_size, const uint8_t* value, size_t value_size, uint8_t, void* self) {
    const bool go_on =
        !is_head(frame) || of(self).on_field(frame->hd.stream_id, text_of({name, name_size}),
                                             text_of({value, value_size}));
    return go_on ? 0 : NGHTTP2_ERR_PAUSE;
  }

  static int data(nghttp2_session*, uint8_t, int32_t stream, const uint8_t* bytes, size_t size,
                  void* self) {
    return of(self).on_data(stream, text_of({bytes, size})), 0;
  }

  static int received(nghttp2_session*, const nghttp2_frame* frame, void* self) {
    if (is_head(frame)) of(self).on_head_end(frame->hd.stream_id, !is_last(frame));
    if (is_last(frame)) of(self).on_message_end(frame->hd.stream_id);
    return 0;
  }

  static int sent(nghttp2_session*, const nghttp2_frame* frame, void* self) {
    if (is_last(frame)) of(self).on_message_sent(frame->hd.stream_id);
    return 0;
  }

  static int closed(nghttp2_session*, int32_t stream, uint32_t error, void* self) {
    return of(self).on_stream_closed(stream, error), 0;
  }
};

Session::Session(Side side) {
  nghttp2_session_callbacks* callbacks = nullptr;
  nghttp2_option* options = nullptr;
  TESSERA_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0 &&
                nghttp2_option_new(&options) == 0);
  nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, Callbacks::begin);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::field);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::data);
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, Callbacks::received);
  nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, Callbacks::sent);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::closed);
  nghttp2_session* made = nullptr;
  const auto make =
      side == Side::kServer ? nghttp2_session_server_new2 : nghttp2_session_client_new2;
  nghttp2_option_set_no_closed_streams(options, 1);
  TESSERA_CHECK(make(&made, callbacks, this, options) == 0);
  session_.reset(made);
  nghttp2_option_del(options);
  nghttp2_session_callbacks_del(callbacks);

  // The old scheme of priorities would let a peer build a tree in our memory.
  const std::array<nghttp2_settings_entry, 4> settings{{
      {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxStreams},
      {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes},
      {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1},
      {NGHTTP2_SETTINGS_ENABLE_PUSH, 0},  // Only for a client to say.
  }};
  nghttp2_submit_settings(made, 0, settings.data(), side == Side::kServer ? 3 : 4);
  nghttp2_session_set_local_window_size(made, 0, 0, kWindowBytes);
}

nghttp2_nv Session::field(std::string_view name, std::string_view value) {
  return {const_cast<uint8_t*>(bytes_of(name).data()), const_cast<uint8_t*>(bytes_of(value).data()),
          name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

bool Session::take_frames(std::string_view& input) {
  const ssize_t used =
      nghttp2_session_mem_recv(session_.get(), bytes_of(input).data(), input.size());
  if (used >= 0) input.remove_prefix(used);
  return used >= 0;
}

Session::Output Session::send_frames(Stream& stream, std::string& scratch) {
  for (int writes = 0; writes < kWritesAtOnce; ++writes) {
    const bool resumed = is_blocked();
    for (scratch.clear(); !resumed && scratch.size() < kWriteBytes;) {
      const uint8_t* frame = nullptr;
      const ssize_t size = nghttp2_session_mem_send(get(), &frame);
      if (size <= 0) break;
      scratch += text_of({frame, static_cast<size_t>(size)});
    }
    std::string_view rest = resumed ? unsent_ : scratch;
    std::string_view none;
    if (rest.empty()) return Output::kSent;
    stream.write(rest, none);
    std::string(rest).swap(unsent_);
    if (!is_blocked()) continue;
    if (!resumed) blocked_since_ = os::now();
    return Output::kBlocked;
  }
  return Output::kMore;
}

void Session::discard() {
  session_.reset();
  std::string().swap(unsent_);
}

}  // namespace tessera::http
