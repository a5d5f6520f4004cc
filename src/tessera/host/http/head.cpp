#include "tessera/host/http/head.h"

#include <fmt/chrono.h>

#include <boost/beast/http/status.hpp>
#include <boost/url/authority_view.hpp>
#include <boost/url/parse.hpp>

#include "tessera/host/os/clock.h"

namespace tessera::http {
namespace {

namespace beast = boost::beast;

// RFC 9112, section 3.2.
bool is_good_host(std::string_view text) {
  thread_local std::string last_good;
  if (text == last_good) return true;
  const auto host = boost::urls::parse_authority(text);
  if (!host || host->has_userinfo()) return false;
  last_good = text;
  return true;
}

// The path and the query of "http://host/path?query". Any other form is left as it is.
std::string_view without_host(std::string_view target) {
  if (target.starts_with('/')) return target;
  const auto url = boost::urls::parse_absolute_uri(target);
  using boost::urls::scheme;
  if (!url || url->encoded_host().empty() ||
      (url->scheme_id() != scheme::http && url->scheme_id() != scheme::https)) {
    return target;
  }
  return url->encoded_path().empty() ? "/" : target.substr(url->encoded_origin().size());
}

}  // namespace

const std::string& date_text() {
  thread_local std::time_t second = 0;
  thread_local std::string text;
  const auto now = static_cast<std::time_t>(os::wall_clock() / 1000);
  if (std::exchange(second, now) != now) {
    text = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now));
  }
  return text;
}

void append_field(std::string& out, std::string_view name, std::string_view value) {
  out.append(name).append(": ").append(value).append("\r\n");
}

HeadFields::HeadFields(Request& request, std::string& kept) : request_(request), kept_(kept) {
  kept_.clear();
  request_.first_try = false;
}

void HeadFields::keep(Place& place, std::string_view text) {
  if (place.count++ > 0) return;
  place.start = kept_.size();
  place.size = text.size();
  kept_ += text;
}

std::optional<std::string_view> HeadFields::text_at(Place place) const {
  if (place.count == 0) return std::nullopt;
  return std::string_view(kept_).substr(place.start, place.size);
}

void HeadFields::set_method(std::string_view method) {
  head_only_ = method == "HEAD";
  keep(method_, head_only_ ? "GET" : method);
}

void HeadFields::add(std::string_view name, std::string_view value) {
  const auto is = [name](std::string_view known) {
    return name.size() == known.size() && beast::iequals(name, known);
  };
  if (is("authorization")) {
    keep(authorization_, value);
  } else if (is("idempotency-key")) {
    keep(idempotency_key_, value);
  } else if (is("last-event-id")) {
    keep(last_event_id_, value);
  } else if (is("tessera-first-try")) {
    request_.first_try = value == "true";
  }
}

bool HeadFields::finish() {
  request_.method = text_at(method_).value_or("");
  request_.target = text_at(target_).value_or("");
  request_.authorization = text_at(authorization_).value_or("");
  request_.idempotency_key = text_at(idempotency_key_);
  request_.last_event_id = text_at(last_event_id_);
  return authorization_.count <= 1 && idempotency_key_.count <= 1;
}

void RequestParser::on_request_impl(Verb /*verb*/, Text method, Text target, int version,
                                    Error& /*error*/) {
  version_ = version;
  head_.set_method(method);
  head_.set_target(without_host(target));
}

void RequestParser::on_field(Field field, Text name, Text value) {
  if (field == Field::host) {
    ++hosts_;
    good_host_ = is_good_host(value);
  } else if (field == Field::transfer_encoding) {
    ++encodings_;
  } else if (field == Field::expect) {
    expects_invitation_ |= beast::iequals(value, "100-continue");
  } else {
    head_.add(name, value);
  }
}

bool RequestParser::finish_head() {
  // A proxy in front could read any other head differently than we do.
  return head_.finish() && encodings_ == (chunked() && version_ >= 11 ? 1 : 0) &&
         (hosts_ == 1 ? good_host_ : hosts_ == 0 && version_ < 11);
}

void append_head(std::string& out, const Response& response, std::optional<size_t> length,
                 bool keep_alive, unsigned version) {
  out.append(version < 11 ? "HTTP/1.0 " : "HTTP/1.1 ").append(std::to_string(response.status));
  out.append(" ").append(obsolete_reason(beast::http::int_to_status(response.status)));
  out.append("\r\n");
  if (response.status >= 200) append_field(out, "Date", date_text());
  if (!response.content_type.empty()) append_field(out, "Content-Type", response.content_type);
  if (length) append_field(out, "Content-Length", std::to_string(*length));
  for (const Header& header : response.headers) append_field(out, header.name, header.value);
  if (keep_alive != (version >= 11)) {
    append_field(out, "Connection", keep_alive ? "keep-alive" : "close");
  }
  out.append("\r\n");
}

}  // namespace tessera::http
