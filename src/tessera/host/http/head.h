// The heads of requests and of answers.
#pragma once

#include "tessera/host/http/message.h"
#include "tessera/host/http/parser.h"

namespace tessera::http {

class RequestParser final : public Parser<true> {
 public:
  // `kept` gets the text that the request's views will point to.
  RequestParser(Request& request, std::string& kept);

  // Once the head is done, fills in the request's views. False if the head breaks a rule that
  // Beast does not check.
  [[nodiscard]] bool finish_head();

  [[nodiscard]] unsigned version() const { return version_; }
  [[nodiscard]] bool wants_head_only() const { return head_only_; }
  [[nodiscard]] bool expects_invitation() const { return expects_invitation_; }

 private:
  // Where in `kept_` the first such field is, and how many there were.
  struct Place {
    uint16_t start = 0;
    uint16_t size = 0;
    uint16_t count = 0;
  };

  void on_request_impl(Verb verb, Text method, Text target, int version, Error& error) override;
  void on_field(Field field, Text name, Text value) override;
  void keep(Place& place, std::string_view text);
  [[nodiscard]] std::optional<std::string_view> text_at(Place place) const;

  Request& request_;
  std::string& kept_;
  Place method_;
  Place target_;
  Place authorization_;
  Place content_type_;
  Place idempotency_key_;
  Place last_event_id_;
  uint16_t encodings_ = 0;
  uint16_t hosts_ = 0;
  uint8_t version_ = 11;
  bool good_host_ = false;
  bool head_only_ = false;
  bool expects_invitation_ = false;
};

// Without a `length`, the body runs until the connection closes.
void append_head(std::string& out, const Response& response, std::optional<size_t> length,
                 bool keep_alive, unsigned version);

}  // namespace tessera::http
