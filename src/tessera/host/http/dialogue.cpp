#include "tessera/host/http/dialogue.h"

#include <charconv>
#include <unordered_map>

#include "tessera/host/http/head.h"
#include "tessera/host/http/server.h"
#include "tessera/host/http/session.h"

namespace tessera::http {
namespace {

// Calls `add(name, value)` for each of the call's headers. `length` keeps the text of one.
template <class Add>
void list_headers(const Addressee& server, const Client::Call& call, std::string& length, Add add) {
  if (!server.options.authorization.empty()) add("Authorization", server.options.authorization);
  for (const auto& [name, value] : call.headers) add(name, value);
  if (call.method == "GET") return;
  add("Content-Type", call.content_type);
  add("Content-Length", length = std::to_string(call.body.size()));
}

// An answer as it arrives.
struct Hearing {
  void begin(const Addressee& server) {
    headers.resize(server.options.kept_headers.size());
    for (std::string& value : headers) value.clear();
  }
  void add(const Addressee& server, std::string_view name, std::string_view value) {
    for (size_t i = 0; i < headers.size(); ++i) {
      if (boost::beast::iequals(name, server.options.kept_headers[i])) headers[i] = value;
    }
  }
  void tell_progress(Client::Call& call) {
    if (call.progress && status == 200) body.erase(0, call.progress(body));
  }
  [[nodiscard]] Answer answer() const {
    return {.status = status, .body = body, .headers = headers};
  }

  unsigned status = 0;
  std::string body;
  absl::InlinedVector<std::string, 2> headers;
};

class AnswerParser final : public Parser<false> {
 public:
  AnswerParser(const Addressee& server, Hearing& heard)
      : Parser(heard.body), server_(server), heard_(heard) {
    heard.begin(server);
  }

 private:
  void on_response_impl(int status, Text, int, Error&) override { heard_.status = status; }
  void on_field(Field /*field*/, Text name, Text value) override {
    heard_.add(server_, name, value);
  }

  const Addressee& server_;
  Hearing& heard_;
};

class Http1Dialogue final : public Dialogue {
 public:
  explicit Http1Dialogue(Addressee& server) : server_(server) {}

  [[nodiscard]] bool has_room() const override { return !call_.done && !spent_; }
  [[nodiscard]] bool is_spent() const override { return spent_; }

  void start(Client::Call call) override {
    call_ = std::move(call);
    output_.reserve(call_.body.size() + 512);
    output_.append(call_.method).append(" ").append(call_.target).append(" HTTP/1.1\r\n");
    append_field(output_, "Host", server_.host);
    std::string length;
    list_headers(server_, call_, length, [this](std::string_view name, std::string_view value) {
      append_field(output_, name, value);
    });
    unsent_ = output_.append("\r\n").append(std::exchange(call_.body, {}));
  }

  void write(Stream& stream) override {
    std::string_view none;
    stream.write(unsent_, none);
    if (unsent_.empty()) std::string().swap(output_);
  }

  std::string take(std::string_view rest) override {
    if (!call_.done) return "an answer to nothing";
    if (!parser_) parser_.emplace(server_, heard_);
    if (!input_.empty()) rest = input_ += rest;
    AnswerParser::Error error;
    while (!error && !parser_->is_done()) error = parser_->take(rest);
    std::string(rest).swap(input_);
    if (error == boost::beast::http::error::need_more) return heard_.tell_progress(call_), "";
    if (error || !input_.empty()) return error ? error.message() : "more than an answer";
    spent_ = !parser_->keep_alive() || !unsent_.empty();
    parser_.reset();
    server_.end(std::exchange(call_, {}), heard_.answer());
    return "";
  }

  std::vector<Client::Call> give_up(Choice is_over) override {
    std::vector<Client::Call> over;
    if (call_.done && is_over(call_)) over.push_back(std::exchange(call_, {}));
    spent_ = spent_ || !over.empty();
    return over;
  }

 private:
  Addressee& server_;
  Client::Call call_;
  bool spent_ = false;
  std::string output_;
  std::string_view unsent_;
  std::string input_;
  Hearing heard_;
  std::optional<AnswerParser> parser_;  // Once the answer has begun.
};

class Http2Dialogue final : public Dialogue, public Session {
 public:
  explicit Http2Dialogue(Addressee& server) : Session(Side::kClient), server_(server) {}

  [[nodiscard]] bool has_room() const override { return open_.size() < kMaxStreams && may_ask(); }
  [[nodiscard]] bool is_spent() const override { return open_.empty() && !may_ask(); }

  void start(Client::Call call) override {
    Open& open = open_[static_cast<int32_t>(nghttp2_session_get_next_stream_id(get()))];
    open.call = std::move(call);
    open.unsent = open.call.body;
    open.heard.begin(server_);
    absl::InlinedVector<nghttp2_nv, 10> fields{
        field(":method", open.call.method), field(":scheme", server_.scheme),
        field(":authority", server_.host), field(":path", open.call.target)};
    std::string length;
    list_headers(server_, open.call, length, [&](std::string_view name, std::string_view value) {
      fields.push_back(field(name, value));
    });
    const nghttp2_data_provider body{{.ptr = &open.unsent}, provide};
    nghttp2_submit_request(get(), nullptr, fields.data(), fields.size(),
                           open.unsent.empty() ? nullptr : &body, nullptr);
  }

  void write(Stream& stream) override {
    while (send_frames(stream, scratch_) == Output::kMore) {
    }
  }

  std::string take(std::string_view input) override {
    return take_frames(input) ? "" : "it does not speak HTTP/2";
  }

  // The streams stay, since a server takes many resets for an attack.
  std::vector<Client::Call> give_up(Choice is_over) override {
    std::vector<Client::Call> over;
    for (auto& [id, open] : open_) {
      if (open.call.done && is_over(open.call)) over.push_back(open.take_callback());
    }
    return over;
  }

 private:
  struct Open {
    // The body stays, since the library may not have sent it all.
    Client::Call take_callback() {
      call.progress = nullptr;
      return {.done = std::exchange(call.done, nullptr)};
    }

    Client::Call call;
    std::string_view unsent;
    Hearing heard;
  };

  static ssize_t provide(nghttp2_session*, int32_t, uint8_t* into, size_t size, uint32_t* flags,
                         nghttp2_data_source* source, void*) {
    auto& unsent = *static_cast<std::string_view*>(source->ptr);
    const size_t copied = unsent.copy(reinterpret_cast<char*>(into), size);
    unsent.remove_prefix(copied);
    if (unsent.empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(copied);
  }

  [[nodiscard]] bool may_ask() const { return nghttp2_session_check_request_allowed(get()) != 0; }

  bool on_field(int32_t id, std::string_view name, std::string_view value) override {
    Hearing& heard = open_.at(id).heard;
    if (name == ":status") std::from_chars(value.begin(), value.end(), heard.status);
    heard.add(server_, name, value);
    return true;
  }

  void on_data(int32_t id, std::string_view data) override {
    Open& open = open_.at(id);
    open.heard.body += data;
    open.heard.tell_progress(open.call);
  }

  void on_message_end(int32_t id) override {
    Open& open = open_.at(id);
    if (open.call.done) server_.end(open.take_callback(), open.heard.answer());
  }

  void on_stream_closed(int32_t id, uint32_t error) override {
    const auto node = open_.extract(id);
    if (!node || !node.mapped().call.done) return;
    server_.end(node.mapped().take_callback(), {.end = Answer::End::kFailed,
                                                .sent = error != NGHTTP2_REFUSED_STREAM,
                                                .body = nghttp2_http2_strerror(error)});
  }

  Addressee& server_;
  std::unordered_map<int32_t, Open> open_;
  std::string scratch_;
};

}  // namespace

std::unique_ptr<Dialogue> make_dialogue(Addressee& server) {
  if (server.options.http2) return std::make_unique<Http2Dialogue>(server);
  return std::make_unique<Http1Dialogue>(server);
}

}  // namespace tessera::http
