// One API request on its way through the gateway.
#pragma once

#include "tessera/frontends/gateway/events.h"
#include "tessera/frontends/gateway/neighbours.h"
#include "tessera/frontends/gateway/problems.h"
#include "tessera/frontends/gateway/rooms.h"
#include "tessera/frontends/gateway/tokens.h"
#include "tessera/host/client/outcome.h"

namespace tessera::gateway {

// A sale's request: a whole payload in base64, or the labels of a whole hold.
constexpr size_t kMaxSaleBodyBytes = 128 * kKiB;
// A manifest, or a block, of 250,000 seats.
constexpr size_t kMaxOperatorBodyBytes = 64 * kMiB;
constexpr size_t kMaxKeyBytes = 255;

struct Call;
class ClusterView;
class DateNames;
class Feeds;
class Metrics;
class PublicMaps;
class SeatMaps;
using SharedCall = std::shared_ptr<Call>;

// What the calls of one I/O thread share.
struct Services {
  http::Loop& loop;
  http::Handler& handler;
  Backend& sale;
  Backend* operators;  // Null, like `cluster`, in a gateway without operator tokens.
  ClusterView* cluster;
  EventFinder& events;
  DateNames& date_names;
  Feeds& feeds;
  SeatMaps& seat_maps;
  PublicMaps& public_maps;
  Rooms& rooms;
  const Homes& homes;
  const Silences& silences;
  const Metrics& metrics;
  const std::string& cluster_id;  // As in the cluster file.
};

// What a command is built from.
struct Input {
  json::Fields& fields;  // A write's body, or a read's query.
  std::string_view item;
  api::EventId event = 0;
  const api::SeatIndex& index;
  json::Neighbours& neighbours;
  std::string_view reused_name;  // The path's, if an archived event has had it too.
};

// What a write's body does.
enum class Body : uint8_t {
  kNothing,  // It has at most a payload.
  kDecides,
  kNarrows,  // Without it the write would take everything, so an empty one may be a costly slip.
};

// What an operation takes and gives. Only kJson can be an item of a batch.
enum class Form : uint8_t { kJson, kText, kStream, kBatch };

struct Route {
  std::string_view method;
  std::string_view path;  // As in the OpenAPI file.
  Role role = Role::kOperator;
  void (*serve)(const SharedCall&) = nullptr;
  api::Command (*build)(Input) = nullptr;  // For serve_command. It throws json::Error.
  unsigned success = 200;
  Body body = Body::kDecides;
  Form form = Form::kJson;
};

struct Call {
  const Services& services;
  const Route& route;
  std::shared_ptr<http::Exchange> exchange;
  std::string reference;  // The path's {event}.
  std::string item;       // The path's other parameter.
  json::Value query;
  client::Operation operation;
  std::optional<RequestId> key;  // Set for a write with an Idempotency-Key.
  SharedEvent event;             // Set by with_event.
  bool name_is_reused = false;
  // The event that its name had when it was last looked up, if it has not been for this call.
  std::optional<api::EventId> recalled;
  bool has_newest = false;  // `event` was read after the call came.
  // The event's, for an answer that comes without `event`: it is new, or archived.
  std::optional<GroupId> group;
  http::Claim query_claim{nullptr};
  WaitingRoom::Place waiting;
  // It only remembers what has been looked up.
  mutable Neighbours neighbours{services.events};

  [[nodiscard]] bool is_write() const { return route.method != "GET"; }
  // From here on, a keyless write counts as one that an earlier try may have carried out.
  void take_for_retry() { operation = client::Operation(client::Operation::Tries::kKeyed); }
  // Adds the cluster's ID, and the hint for load balancers.
  void add_origin(http::Response& response) const;
  // For what the cluster has said. It adds the origin.
  void respond(http::Response response) const;
  [[nodiscard]] json::Fields query_fields() const {
    return json::Fields(query, json::Fields::Source::kQuery);
  }
};

// For a write without a query. It throws json::Error, also for a field that `read` leaves.
void read_body(const Call& call, const std::function<void(json::Fields&)>& read);

// Each step below either goes on to `then`, or answers the call with a problem.

// Runs `work`, in the background if it is `heavy`. It may throw json::Error.
void attempt(const SharedCall& call, bool heavy, std::function<void()> work,
             std::function<void()> then);
void with_event(const SharedCall& call, std::function<void()> then);
// Replaces the call's event with one of at least this revision.
void with_revision(const SharedCall& call, api::Revision least, std::function<void()> then);

// For client::Request::abandoned. The request's callback must keep the call.
std::function<bool()> caller_has_left(const Call& call);

// The reply's result, or what went wrong. The call's event must have the result's revision.
http::Response render(const Call& call, const client::Reply& reply);
// Answers with that.
void answer(const SharedCall& call, client::Reply&& reply);
client::Callback answering(const SharedCall& call);
// For a failed read that was to prepare the call, or to show its result.
void answer_look_up(const SharedCall& call, client::Reply reply);
// The call's name is ambiguous, and `event` has it now.
void refuse_name(const SharedCall& call, api::EventId event);

// Finds the event, builds the route's command, submits it and answers.
void serve_command(const SharedCall& call);
// All who wait for a manifest share one read.
void serve_manifest(const SharedCall& call);

}  // namespace tessera::gateway
