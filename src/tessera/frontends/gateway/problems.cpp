#include "tessera/frontends/gateway/problems.h"

#include "tessera/host/client/outcome.h"

namespace tessera::gateway {
namespace {

unsigned http_status_of(api::Status status) {
  using enum api::Status;
  switch (status) {
    case kInvalid:
    case kUnknownSeat:
      return 400;
    case kForbidden:
      return 403;
    case kUnknownEvent:
    case kUnknownHold:
    case kUnknownOrder:
    case kUnknownChannel:
    case kUnknownConsumer:
    case kNoWaitingList:
    case kNotJoined:
      return 404;
    case kEventArchived:
    case kExpired:
    case kReleased:
    case kOrderRefunded:
    case kCursorTooOld:
      return 410;
    case kIdReused:
      return 422;
    default:
      return 409;
  }
}

void write_members(json::Writer& out, const json::Object& members) {
  for (const auto& member : members) out.named(member.key()) = member.value();
}

}  // namespace

Problem problem_of(api::Status status, std::string detail) {
  return {http_status_of(status), api::name_of(status), api::meaning_of(status), std::move(detail)};
}

Problem problem_of(http::Fault fault) {
  // Where a retry of the same bytes could pass, so could an earlier try, and its key is unread.
  switch (fault) {
    case http::Fault::kLengthRequired:
      return {411, "length_required", "This operation needs Content-Length, or a chunked body",
              "without a body, send Content-Length: 0, as curl does with --data ''"};
    case http::Fault::kHeadTooLarge:
      return {431, "head_too_large", "The request's line and headers are too large"};
    case http::Fault::kBodyTooLarge:
      return {413, "body_too_large", "The body is too large for this operation"};
    case http::Fault::kTooSlow:
      return {408, "too_slow", "The request did not arrive in time", "", true};
    case http::Fault::kTooManyConnections:
      return {429, "too_many_connections", "The gateway has no room for a connection", "", true};
    case http::Fault::kNoRoom:
      return {429, "overloaded", "The gateway has no room for the request or its answer", "", true};
    case http::Fault::kMalformed:
      break;
  }
  return {400, "malformed_http", "The request is not well-formed HTTP"};
}

Problem problem_of(const client::Reply& reply) {
  const bool unknown = reply.outcome == client::Outcome::kUnknown;
  if (reply.result) {
    Problem problem = problem_of(api::status_of(*reply.result), reply.detail);
    problem.unknown = unknown;
    return problem;
  }
  if (reply.cause == client::Cause::kAnswered) {
    Problem problem = internal_error("an answer of the event's group cannot be read");
    problem.unknown = unknown;
    return problem;
  }
  if (reply.cause == client::Cause::kShed) {
    const auto [code, title] = client::shedding_of(reply);
    // Waiting mends no damage, so that must not look like overload to a caller that retries.
    if (code == "payload_damaged") return {500, code, title, "", unknown};
    return {429, code, title, reply.detail, unknown};
  }
  return {504, "timed_out", "The event's group did not answer in time", reply.detail, unknown};
}

Problem no_such_path() {
  return {404, "no_such_path", "There is no such path", "/openapi.yaml lists the paths"};
}

Problem wrong_method() { return {405, "wrong_method", "The path does not take this method"}; }

Problem invalid_manifest(std::string detail) {
  return {400, "invalid_manifest", "The manifest has errors", std::move(detail)};
}

Problem internal_error(std::string detail) {
  return {500, "internal_error", "The gateway failed", std::move(detail), true};
}

void write_problem(json::Writer& out, const Problem& problem) {
  out["type"] = "urn:tessera:" + std::string(problem.code);
  out["title"] = problem.title;
  out["status"] = problem.status;
  if (!problem.detail.empty()) out["detail"] = problem.detail;
  out["code"] = problem.code;
  out["outcome"] = problem.unknown ? "unknown" : "not_done";
}

http::Response to_response(const Problem& problem, const json::Object& extra) {
  json::Writer body;
  write_problem(body, problem);
  write_members(body, extra);
  return problem_response(problem, body);
}

http::Response problem_response(const Problem& problem, json::Writer& body) {
  http::Response response = json_response(problem.status, body);
  response.content_type = "application/problem+json";
  response.outcome = problem.code;
  if (problem.status == 401) response.headers.push_back({"WWW-Authenticate", "Bearer"});
  if (problem.status == 429 || problem.status == 504) {
    response.headers.push_back({"Retry-After", "1"});
  }
  return response;
}

http::Response json_response(unsigned status, const json::Object& body) {
  json::Writer text;
  write_members(text, body);
  return json_response(status, text);
}

http::Response json_response(unsigned status, json::Writer& body) {
  http::Response response{status, "application/json", std::string(body.finish("\n"))};
  response.headers.push_back({"Cache-Control", "no-store"});
  response.headers.push_back({"X-Content-Type-Options", "nosniff"});
  return response;
}

}  // namespace tessera::gateway
