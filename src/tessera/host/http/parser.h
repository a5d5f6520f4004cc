// Beast's parser, without its containers: these keep only what a subclass asks for.
#pragma once

#include <boost/beast/http/basic_parser.hpp>

#include "tessera/host/http/message.h"

namespace tessera::http {

// For one message. The body is appended to a string, whose memory the next message can use again.
template <bool kIsRequest>
class Parser : public boost::beast::http::basic_parser<kIsRequest> {
 public:
  using Error = boost::system::error_code;

  // Drops what it has used from the front of `input`. Stops after the head, and after the end.
  Error take(std::string_view& input) {
    Error error = boost::beast::http::error::need_more;
    if (input.empty()) return error;
    error.clear();
    input.remove_prefix(this->put(boost::asio::const_buffer(input.data(), input.size()), error));
    return error;
  }

 protected:
  using Field = boost::beast::http::field;
  using Text = boost::beast::string_view;
  using Verb = boost::beast::http::verb;

  explicit Parser(std::string& body) : body_(body) { body_.clear(); }

  // Trailers don't come here.
  virtual void on_field(Field field, Text name, Text value) = 0;

 private:
  void on_request_impl(Verb, Text, Text, int, Error&) override {}
  void on_response_impl(int, Text, int, Error&) override {}
  void on_field_impl(Field field, Text name, Text value, Error&) final {
    if (in_head_) on_field(field, name, value);
  }
  void on_header_impl(Error&) final { in_head_ = false; }
  void on_body_init_impl(const boost::optional<uint64_t>& length, Error&) final {
    if (length) body_.reserve(*length + kBodyPadding);
  }
  size_t on_body_impl(Text part, Error&) final { return body_.append(part), part.size(); }
  void on_chunk_header_impl(uint64_t, Text, Error&) final {}
  size_t on_chunk_body_impl(uint64_t, Text part, Error& error) final {
    return on_body_impl(part, error);
  }
  void on_finish_impl(Error&) final {}

  std::string& body_;
  bool in_head_ = true;
};

}  // namespace tessera::http
