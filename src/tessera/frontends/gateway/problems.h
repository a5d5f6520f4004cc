// Answers, and errors in the form of RFC 9457.
#pragma once

#include "tessera/host/client/request.h"
#include "tessera/host/http/message.h"
#include "tessera/tickets/json/results.h"

namespace tessera::gateway {

struct Problem {
  unsigned status = 0;
  std::string_view code;
  std::string_view title;
  std::string detail;
  // Whether the request may have taken effect, by this try or by another with the same key.
  bool unknown = false;
};

// A refusal of the request's content, which no try of it could have got past.
Problem problem_of(api::Status status, std::string detail = "");
Problem problem_of(http::Fault fault);
// For a reply that is not a success.
Problem problem_of(const client::Reply& reply);

Problem no_such_path();
Problem wrong_method();
Problem invalid_manifest(std::string detail);
Problem internal_error(std::string detail);

void write_problem(json::Writer& out, const Problem& problem);
// `extra` holds more members, such as a file's errors.
http::Response to_response(const Problem& problem, const json::Object& extra = {});
// For a body that has begun with write_problem.
http::Response problem_response(const Problem& problem, json::Writer& body);
http::Response json_response(unsigned status, const json::Object& body);
http::Response json_response(unsigned status, json::Writer& body);

}  // namespace tessera::gateway
