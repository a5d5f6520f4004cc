#include "tessera/http/head.h"

#include <fmt/chrono.h>

#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/url/authority_view.hpp>
#include <boost/url/parse.hpp>

#include "tessera/os/clock.h"

namespace tessera::http {
namespace {

namespace beast = boost::beast;
using beast::http::field;

std::optional<std::string_view> find_field(const beast::http::fields& fields,
                                           std::string_view name) {
  const auto found = fields.find(name);
  if (found == fields.end()) return std::nullopt;
  return found->value();
}

// Whether a proxy in front could read this head differently than we do.
bool is_ambiguous(const Parser& parser) {
  const auto& head = parser.get();
  return head.count(field::transfer_encoding) != (parser.chunked() ? 1 : 0) ||
         head.count(field::authorization) > 1 || head.count("Idempotency-Key") > 1;
}

// RFC 9112, section 3.2.
bool has_good_host(const Parser::value_type& head) {
  const size_t hosts = head.count(field::host);
  if (hosts != 1) return hosts == 0 && head.version() < 11;
  const auto host = boost::urls::parse_authority(head[field::host]);
  return host && !host->has_userinfo();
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

const std::string& date_text() {
  thread_local std::time_t second = 0;
  thread_local std::string text;
  const auto now = static_cast<std::time_t>(os::wall_clock() / 1000);
  if (std::exchange(second, now) != now) {
    text = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now));
  }
  return text;
}

}  // namespace

bool read_head(const Parser& parser, Request& request) {
  const auto& head = parser.get();
  request.method = head.method() == beast::http::verb::head ? "GET" : head.method_string();
  request.target = without_host(head.target());
  request.authorization = head[field::authorization];
  request.content_type = head[field::content_type];
  request.idempotency_key = find_field(head, "Idempotency-Key");
  request.last_event_id = find_field(head, "Last-Event-ID");
  return !is_ambiguous(parser) && has_good_host(head);
}

void append_head(std::string& out, const Response& response, std::optional<size_t> length,
                 bool keep_alive, unsigned version) {
  beast::http::response<beast::http::empty_body> head;
  head.version(version);
  head.result(response.status);
  if (response.status >= 200) head.insert(field::date, date_text());
  if (!response.content_type.empty()) head.insert(field::content_type, response.content_type);
  if (length) head.content_length(*length);
  for (const Header& header : response.headers) head.insert(header.name, header.value);
  head.keep_alive(keep_alive);
  const beast::http::fields::writer writer(head, version, response.status);
  const auto parts = writer.get();
  for (const auto part : beast::buffers_range_ref(parts)) {
    out.append(static_cast<const char*>(part.data()), part.size());
  }
}

}  // namespace tessera::http
