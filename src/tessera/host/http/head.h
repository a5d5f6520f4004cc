// The heads of requests and of answers.
#pragma once

#include "tessera/host/http/message.h"
#include "tessera/host/http/parser.h"

namespace tessera::http {

// Keeps the parts of a head that a Request has, for either version of HTTP.
class HeadFields {
 public:
  // `kept` gets the text that the request's views will point to.
  HeadFields(Request& request, std::string& kept);

  void set_method(std::string_view method);
  void set_target(std::string_view target) { keep(target_, target); }
  void add(std::string_view name, std::string_view value);
  // Fills in the request's views. False if a proxy in front could have read them differently.
  [[nodiscard]] bool finish();
  [[nodiscard]] bool wants_head_only() const { return head_only_; }

 private:
  // Where in `kept_` the first such field is, and how many there were.
  struct Place {
    uint16_t start = 0;
    uint16_t size = 0;
    uint16_t count = 0;
  };

  void keep(Place& place, std::string_view text);
  [[nodiscard]] std::optional<std::string_view> text_at(Place place) const;

  Request& request_;
  std::string& kept_;
  Place method_;
  Place target_;
  Place authorization_;
  Place idempotency_key_;
  Place last_event_id_;
  bool head_only_ = false;
};

class RequestParser final : public Parser<true> {
 public:
  RequestParser(Request& request, std::string& kept) : Parser(request.body), head_(request, kept) {}

  // Once the head is done, fills in the request's views. False if the head breaks a rule that
  // Beast does not check.
  [[nodiscard]] bool finish_head();

  [[nodiscard]] unsigned version() const { return version_; }
  [[nodiscard]] bool wants_head_only() const { return head_.wants_head_only(); }
  // HTTP/1.0 has no interim answers (RFC 9110, section 10.1.1).
  [[nodiscard]] bool expects_invitation() const { return expects_invitation_ && version_ >= 11; }

 private:
  void on_request_impl(Verb verb, Text method, Text target, int version, Error& error) override;
  void on_field(Field field, Text name, Text value) override;

  HeadFields head_;
  uint16_t encodings_ = 0;
  uint16_t hosts_ = 0;
  uint8_t version_ = 11;
  bool good_host_ = false;
  bool expects_invitation_ = false;
};

// For the header Date.
const std::string& date_text();
void append_field(std::string& out, std::string_view name, std::string_view value);
// Without a `length`, the body runs until the connection closes.
void append_head(std::string& out, const Response& response, std::optional<size_t> length,
                 bool keep_alive, unsigned version);

}  // namespace tessera::http
