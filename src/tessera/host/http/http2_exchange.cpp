#include "tessera/host/http/http2_exchange.h"

#include <fmt/format.h>

#include <charconv>

namespace tessera::http {

Http2Exchange::Http2Exchange(Carrier& carrier, int32_t id)
    : carrier_(carrier),
      site_(carrier.connection.site()),
      connection_(carrier.connection.shared_from_this()),
      id_(id) {
  request_.arrived = os::now();
  request_.shares_connection = true;
  head_text_.reserve(255);
  set_deadline(request_.arrived + site_.limits.request_timeout);
}

void Http2Exchange::on_field(std::string_view name, std::string_view value) {
  head_bytes_ += name.size() + value.size() + std::string_view(": \r\n").size();
  if (head_bytes_ > kMaxHeadBytes) return;
  if (name == ":method") {
    head_.set_method(value);
  } else if (name == ":path") {
    head_.set_target(value);
  } else if (name == "content-length") {  // The library checks it, and holds the body to it.
    std::from_chars(value.begin(), value.end(), framing_.length.emplace());
  } else if (name == "expect") {
    expects_invitation_ = boost::beast::iequals(value, "100-continue");
  } else {
    head_.add(name, value);
  }
}

bool Http2Exchange::on_head_end(bool has_body, bool alone) {
  if (state_ != State::kHead) return false;
  state_ = State::kBody;
  framing_.open_ended = has_body && !framing_.length;
  std::optional<Response> refusal =
      head_bytes_ > kMaxHeadBytes ? site_.handler->describe(Fault::kHeadTooLarge)
      : !head_.finish()           ? site_.handler->describe(Fault::kMalformed)
                                  : connection_->admit(request_, framing_, alone, terms_);
  if (!refusal && !terms_.make_room_for_call(claim_, head_text_.capacity()))
    refusal = site_.handler->describe(Fault::kNoRoom);
  roomless_ = refusal || terms_.calls == nullptr;
  if (roomless_ && ++carrier_.roomless > Carrier::kMaxRoomless)
    return reset(NGHTTP2_REFUSED_STREAM), false;
  if (refusal) return respond(std::move(*refusal)), true;
  set_deadline(request_.arrived + site_.time_for(framing_.most_bytes(terms_)));
  if (expects_invitation_ && has_body) {
    const nghttp2_nv status = Session::field(":status", "100");
    nghttp2_submit_headers(carrier_.session.get(), 0, id_, nullptr, &status, 1, nullptr);
  }
  // It has no room in which to wait for a body that it can't have.
  if (roomless_ && terms_.max_body_bytes == 0) on_request_end();
  return true;
}

void Http2Exchange::on_data(std::string_view data) {
  if (state_ != State::kBody) return;
  const size_t size = request_.body.size() + data.size();
  if (size > terms_.max_body_bytes) return refuse(Fault::kBodyTooLarge);
  // A body of unknown length grows by doubling.
  if (framing_.open_ended && !request_.make_room(2 * size)) return refuse(Fault::kNoRoom);
  // Not at the head, since a caller who is behind sends hundreds of heads before their bodies.
  if (framing_.length && request_.body.empty()) request_.reserve_body(*framing_.length);
  request_.body += data;
}

void Http2Exchange::on_request_end() {
  if (state_ != State::kBody) return;
  state_ = State::kHandling;
  deadline_ = kNever;
  site_.handler->handle(shared_from_this());
}

void Http2Exchange::on_closed() {
  state_ = State::kReset;
  closed_.store(true, std::memory_order_relaxed);
  if (roomless_) --carrier_.roomless;
  sending_ = nullptr;
  waiting_.clear();
  written_ = nullptr;
}

void Http2Exchange::drain() {
  if (state_ != State::kStreaming) return;
  end_stream();
  set_deadline(os::now() + Connection::kLingerTime);
}

void Http2Exchange::linger() {
  state_ = State::kLingering;
  set_deadline(os::now() + Connection::kLingerTime);
}

void Http2Exchange::set_deadline(Instant deadline) {
  deadline_ = deadline;
  if (deadline < connection_->deadline()) connection_->set_deadline(deadline);
}

Instant Http2Exchange::check_deadline(Instant now) {
  if (deadline_ > now) return deadline_;
  deadline_ = kNever;
  const uint32_t error = state_ == State::kLingering ? NGHTTP2_NO_ERROR : NGHTTP2_CANCEL;
  state_ == State::kBody ? refuse(Fault::kTooSlow) : reset(error);
  return deadline_;
}

void Http2Exchange::reset(uint32_t error) {
  state_ = State::kReset;
  nghttp2_submit_rst_stream(carrier_.session.get(), 0, id_, error);
  carrier_.send_soon();
}

void Http2Exchange::respond(Response response) {
  if (!is_open()) return;
  if (state_ != State::kInParts) {
    connection_->prepare(response, terms_);
    begin_answer(response, response.size());
    unsent_ = text_ = std::move(response.body);
  }
  state_ = State::kAnswered;
  request_.drop_body();
  if (roomless_) std::string().swap(head_text_);
  add_output(std::move(response.shared_rest));
}

void Http2Exchange::respond_in_part(const Response& part) {
  if (!is_open()) return;
  if (std::exchange(state_, State::kInParts) != State::kInParts) begin_answer(part, std::nullopt);
  add_output(part.shared_rest);
}

void Http2Exchange::open_stream(const Response& head, Written&& written) {
  if (!is_open()) return;
  state_ = State::kStreaming;
  begin_answer(head, std::nullopt);
  if (head_.wants_head_only() || connection_->is_draining()) return end_stream();
  unsent_ = text_ = head.body;
  written_ = std::move(written);
  add_output(nullptr);
}

void Http2Exchange::write_stream(const SharedText& text, Written&& written) {
  if (!is_open()) return;
  site_.backlog.defer([self = shared_from_this(), text, written = std::move(written)] {
    if (!self->is_open()) return;
    self->written_ = written;
    self->add_output(text);
    self->carrier_.send_now();
  });
}

void Http2Exchange::end_stream() {
  if (!is_open()) return;
  state_ = State::kAnswered;
  add_output(nullptr);
}

void Http2Exchange::begin_answer(const Response& head, std::optional<size_t> length) {
  const Instant now = os::now();
  site_.handler->count(terms_.operation, head, now - request_.arrived);
  set_deadline(now + site_.limits.request_timeout);
  const fmt::format_int status(head.status);
  const fmt::format_int bytes(length.value_or(0));
  absl::InlinedVector<nghttp2_nv, 10> fields{
      Session::field(":status", {status.data(), status.size()}),
      Session::field("date", date_text())};
  if (!head.content_type.empty())
    fields.push_back(Session::field("content-type", head.content_type));
  if (length) fields.push_back(Session::field("content-length", {bytes.data(), bytes.size()}));
  for (const auto& [name, value] : head.headers) fields.push_back(Session::field(name, value));
  const nghttp2_data_provider body{{.ptr = this}, provide};
  nghttp2_submit_response(carrier_.session.get(), id_, fields.data(), fields.size(),
                          head_.wants_head_only() ? nullptr : &body);
}

void Http2Exchange::add_output(SharedText text) {
  if (deadline_ == kNever) set_deadline(os::now() + site_.limits.request_timeout);
  if (text) {
    deadline_ += 1s * (text->size() / kBodyBytesPerExtraSecond);
    waiting_.push_back(std::move(text));
  }
  if (std::exchange(deferred_, false)) nghttp2_session_resume_data(carrier_.session.get(), id_);
  carrier_.send_soon();
}

size_t Http2Exchange::copy_output(std::span<uint8_t> into) {
  for (size_t copied = 0;;) {
    const size_t size = std::min(unsent_.size(), into.size() - copied);
    std::copy_n(bytes_of(unsent_).data(), size, into.data() + copied);
    unsent_.remove_prefix(size);
    copied += size;
    if (!unsent_.empty() || waiting_.empty()) return copied;
    sending_ = std::move(waiting_.front());
    waiting_.erase(waiting_.begin());
    unsent_ = *sending_;
  }
}

ssize_t Http2Exchange::provide(nghttp2_session*, int32_t, uint8_t* into, size_t size,
                               uint32_t* flags, nghttp2_data_source* source, void*) {
  auto& self = *static_cast<Http2Exchange*>(source->ptr);
  const auto copied = static_cast<ssize_t>(self.copy_output({into, size}));
  if (!self.unsent_.empty()) return copied;
  self.sending_ = nullptr;
  if (self.state_ == State::kAnswered) return *flags |= NGHTTP2_DATA_FLAG_EOF, copied;
  self.deadline_ = kNever;
  if (self.written_) {
    self.site_.loop.post(
        [kept = self.shared_from_this(), written = std::exchange(self.written_, nullptr)] {
          if (kept->is_open()) written();
        });
  }
  self.deferred_ = copied == 0;
  return self.deferred_ ? ssize_t{NGHTTP2_ERR_DEFERRED} : copied;
}

}  // namespace tessera::http
