// The heads of requests and of answers.
#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "tessera/http/message.h"

namespace tessera::http {

using Parser = boost::beast::http::request_parser<boost::beast::http::string_body>;

// Fills in all but the body. False if the head breaks a rule that the parser does not check.
[[nodiscard]] bool read_head(const Parser& parser, Request& request);

// Without a `length`, the body runs until the connection closes.
void append_head(std::string& out, const Response& response, std::optional<size_t> length,
                 bool keep_alive, unsigned version);

}  // namespace tessera::http
