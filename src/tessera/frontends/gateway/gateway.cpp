#include "tessera/frontends/gateway/gateway.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "tessera/frontends/gateway/assets.h"
#include "tessera/frontends/gateway/batch.h"
#include "tessera/frontends/gateway/cluster_view.h"
#include "tessera/frontends/gateway/date_names.h"
#include "tessera/frontends/gateway/feeds.h"
#include "tessera/frontends/gateway/lookahead.h"
#include "tessera/frontends/gateway/lookout.h"
#include "tessera/frontends/gateway/metrics.h"
#include "tessera/frontends/gateway/overload.h"
#include "tessera/frontends/gateway/public_maps.h"
#include "tessera/frontends/gateway/routes.h"
#include "tessera/frontends/gateway/seat_maps.h"
#include "tessera/frontends/gateway/target.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/os/memory.h"

namespace tessera::gateway {
namespace {

// Labels, which can be read again, get at most a quarter of the memory that there is.
size_t bytes_to_cache() { return std::min(EventCache::kMaxBytes, os::usable_memory_bytes() / 4); }

Senders make_senders(client::Options options, KeyKind role, size_t count) {
  options.role = role;
  Senders senders;
  for (; senders.size() < count; ++options.loss.seed) senders.emplace_back(options);
  return senders;
}

struct Shared {
  explicit Shared(Options given) : options(std::move(given)) {
    if (options.access.tokens.operators.empty()) return;
    operators = make_senders(options.client, KeyKind::kOperator, 1);
    cluster = std::make_unique<ClusterView>(options.client);
  }

  const Options options;
  const std::string cluster_id =
      config::to_hex(std::bit_cast<std::array<uint8_t, sizeof(Uid)>>(options.client.cluster.id));
  Lookout lookout{options.client};
  Rooms rooms;
  PublicMaps public_maps{options.access.public_events};
  EventCache events{bytes_to_cache()};
  Senders sale = make_senders(options.client, KeyKind::kSale, options.server.threads);
  // A body's answers travel together, and a hold would wait for every datagram of a map.
  Senders seat_maps = make_senders(options.client, KeyKind::kSale, 1);
  Senders operators;
  std::unique_ptr<ClusterView> cluster;
  Metrics metrics{
      options.server.threads, {&sale, &seat_maps, &operators}, options.client.loss.rate};
  size_t handlers = 0;
};

// The IETF draft puts the key in quotes, with escapes, and most callers don't. Both mean the same
// key.
RequestId read_key(std::string_view key) {
  std::string unquoted;
  if (key.size() >= 2 && key.starts_with('"') && key.ends_with('"')) {
    key = unquoted =
        absl::StrReplaceAll({&key[1], key.size() - 2}, {{R"(\\)", R"(\)"}, {R"(\")", R"(")"}});
  }
  if (key.empty() || key.size() > kMaxKeyBytes) {
    throw json::Error(fmt::format("Idempotency-Key must have 1 to {} bytes", kMaxKeyBytes));
  }
  return client::id_from_key(key);
}

client::Operation operation_of(const http::Request& head) {
  using enum client::Operation::Tries;
  return client::Operation(head.may_be_retry() ? kKeyed : kFirst);
}

// What needs no token.
std::optional<http::Response> find_public(const Target& target, const Lookout& lookout) {
  if (target.segments.size() > 1) return std::nullopt;
  const std::string name(target.segments.empty() ? "" : target.segments.front());
  if (name == "healthz") return json_response(200, {{"status", "ok"}});
  if (name == "readyz") {
    const json::Value* all = target.query.if_contains("all");
    return lookout.readiness(all != nullptr && *all != "false");
  }
  return find_asset(name);
}

// `allowed` are the methods that the path does take.
http::Response refuse_path(std::string allowed) {
  if (allowed.empty()) return to_response(no_such_path());
  if (allowed.find("GET") != std::string::npos) allowed += ", HEAD";
  http::Response response = to_response(wrong_method());
  response.headers.push_back({"Allow", std::move(allowed)});
  return response;
}

http::Response refuse_bearer(const Bearer& bearer, const Route& route, const http::Request& head) {
  const client::Operation operation = is_repeated_without_key(route)
                                          ? client::Operation(client::Operation::Tries::kKeyed)
                                          : operation_of(head);
  Problem problem = bearer.refusal_of(route);
  problem.unknown =
      problem_of(operation.after_look_up(client::rejection(api::Status::kForbidden))).unknown;
  return to_response(problem);
}

// Before it is sent on, so that one whose answer never comes is there too.
void log_write(const config::Token& token, const http::Request& request) {
  spdlog::info(
      "{} calls {} {:?}{}", token.name, request.method, request.target,
      request.idempotency_key ? fmt::format(" with key {:?}", *request.idempotency_key) : "");
}

http::Admission terms_of(const Match& found, const http::Request& head, Rooms& rooms) {
  // An EventSource gives up for good at any status but 200, and comes back after an end.
  static const http::Response come_back{.content_type = "text/event-stream",
                                        .body = "retry: 1000\n",
                                        .headers = {{"Cache-Control", "no-store"}}};
  const Route& route = *found.route;
  http::Admission terms{.operation = found.operation};
  terms.calls = &rooms.calls;
  if (route.role == Role::kAnyone) {
    terms.room = &rooms.crowd;
    return terms;
  }
  if (route.method == "GET") {
    const bool only_watches = route.form == Form::kStream && !is_urgent(route);
    terms.rank = only_watches ? http::Rank::kViewer : http::Rank::kReader;
    terms.room = &rooms.reads;
    if (route.form == Form::kStream && head.last_event_id) terms.try_later = &come_back;
    return terms;
  }
  const bool uploads = route.role == Role::kOperator;
  terms.rank = http::Rank::kWriter;
  terms.is_batch = route.form == Form::kBatch;
  terms.room = uploads ? &rooms.uploads : &rooms.sales;
  terms.needs_length = route.body != Body::kNothing;
  terms.max_body_bytes = uploads                      ? kMaxOperatorBodyBytes
                         : route.form == Form::kBatch ? kMaxBatchBytes
                                                      : kMaxSaleBodyBytes;
  return terms;
}

// A call keeps its query while it waits. Only an import has many parameters, one for each tier.
bool make_room_for_query(Call& call) {
  constexpr size_t kFewParameters = 16;
  constexpr size_t kParameterBytes = 128;
  const size_t count = call.query.get_object().size();
  if (count <= kFewParameters) return true;
  if (!call.route.path.ends_with("/imports"))
    throw json::Error("the query has too many parameters");
  call.query_claim = http::Claim(&call.services.rooms.uploads);
  return call.query_claim.grow_to(count * kParameterBytes);
}

// Takes what the call needs from its head, while that is in the cache. False if it has been
// refused.
bool take_head(Call& call) try {
  const http::Request& request = call.exchange->request();
  if (!make_room_for_query(call))
    return call.exchange->respond(to_response(problem_of(http::Fault::kNoRoom))), false;
  if (call.is_write() && request.idempotency_key) call.key = read_key(*request.idempotency_key);
  return true;
} catch (const json::Error& error) {
  return call.exchange->respond(to_response(problem_of(error.status(), error.what()))), false;
}

void begin_call(const SharedCall& call) { call->route.serve(call); }

void refuse_call(const SharedCall& call) {
  call->exchange->respond(no_time_for(call->exchange->request()));
}

class Handler final : public http::Handler {
 public:
  Handler(std::shared_ptr<Shared> shared, http::Loop& loop)
      : shared_(std::move(shared)),
        station_{loop, shared_->handlers++, shared_->options.server.threads,
                 shared_->options.call_timeout,
                 [this](const Stages& stages) { shared_->metrics.count(station_.thread, stages); }},
        sale_(station_, shared_->sale),
        operators_(station_, shared_->operators),
        events_(shared_->events, sale_, loop),
        feeds_(loop, sale_, events_, shared_->rooms.feeds, tokens_),
        seat_maps_(station_, shared_->seat_maps),
        services_{loop,
                  *this,
                  sale_,
                  shared_->cluster ? &operators_ : nullptr,
                  shared_->cluster.get(),
                  events_,
                  date_names_,
                  feeds_,
                  seat_maps_,
                  shared_->public_maps,
                  shared_->rooms,
                  station_.homes,
                  station_.silences,
                  shared_->metrics,
                  shared_->cluster_id} {}

  // Only a caller with the right token gets to send a body.
  std::variant<http::Admission, http::Response> admit(const http::Request& head) override {
    if (head.method == "OPTIONS" && head.target == "*") return refuse_path("GET, POST");
    try {
      admitted_ = nullptr;
      const Target& target = target_ = parse_target(head.target);
      const Match& found = found_ = match(head.method, target.segments);
      admitted_ = &head;
      if (found.route == nullptr) {
        if (!find_public(target, shared_->lookout)) return refuse_path(found.allowed);
        if (head.method != "GET") return refuse_path("GET");
        return http::Admission{};
      }
      bearer_ = tokens_.bearer_of(head.authorization);
      if (!bearer_.may_call(*found.route)) return refuse_bearer(bearer_, *found.route, head);
      return terms_of(found, head, shared_->rooms);
    } catch (const json::Error& error) {
      return to_response(problem_of(error.status(), error.what()));
    }
  }

  void handle(std::shared_ptr<http::Exchange> exchange) override {
    const http::Request& request = exchange->request();
    if (std::exchange(admitted_, nullptr) != &request) {
      target_ = parse_target(request.target);
      found_ = match(request.method, target_.segments);
      // The token may have been revoked while the body came.
      bearer_ = tokens_.bearer_of(request.authorization);
      if (found_.route != nullptr && !bearer_.may_call(*found_.route))
        return exchange->respond(refuse_bearer(bearer_, *found_.route, request));
    }
    Target& target = target_;
    Match& found = found_;
    if (found.route == nullptr) return exchange->respond(*find_public(target, shared_->lookout));
    const std::optional<Urgency> urgency = urgency_of(*found.route);
    if (urgency ? !triage_.has_time_for(*urgency)
                : triage_.is_pressed() && is_new_viewer(*found.route, request))
      return exchange->respond(no_time_for(request));
    if (bearer_.role == Role::kOperator && found.route->method != "GET" &&
        scope_of(*found.route) != config::Scope::kSell)
      log_write(*bearer_.token, request);

    auto call = http::make_recycled<Call>(Call{services_, *found.route, std::move(exchange),
                                               std::move(found.reference), std::move(found.item),
                                               std::move(target.query), operation_of(request)});
    if (!take_head(*call)) return;
    urgency ? triage_.add(*urgency, std::move(call)) : begin_call(call);
  }

  [[nodiscard]] bool has_work() const override { return !triage_.empty(); }
  [[nodiscard]] bool is_pressed() const override { return triage_.is_pressed(); }
  void work(size_t unread) override { triage_.work(unread); }

  http::Response describe(http::Fault fault) override { return to_response(problem_of(fault)); }

  void count(size_t operation, const http::Response& answer, Duration wait) override {
    shared_->metrics.count(station_.thread, operation, answer, wait);
  }

  void give(const Tokens& tokens) {
    tokens_ = tokens;
    admitted_ = nullptr;
  }

  void give(http::Validity validity) { shared_->metrics.set_certificate_end(validity.until); }

  void give(const Access& access) {
    give(access.tokens);
    if (station_.thread == 0) shared_->public_maps.publish(access.public_events);
  }

 private:
  std::shared_ptr<Shared> shared_;
  Tokens tokens_ = shared_->options.access.tokens;
  Station station_;
  Backend sale_;
  Backend operators_;
  EventFinder events_;
  DateNames date_names_{sale_, station_.silences};
  Feeds feeds_;
  SeatMaps seat_maps_;
  Services services_;
  Triage<SharedCall> triage_{
      real_clocks(), begin_call, refuse_call, {kCallsAhead, look_ahead_to_serve}};
  // The request that was admitted last, which is nearly always the one that is handled next.
  const http::Request* admitted_ = nullptr;
  Target target_;
  Match found_;
  Bearer bearer_;
};

}  // namespace

std::unique_ptr<http::Server> start(Options options) {
  options.client.gazetteer = std::make_shared<net::Gazetteer>(
      net::Gazetteer::file_for(options.client.cluster.id, KeyKind::kSale));
  const auto shared = std::make_shared<Shared>(std::move(options));
  auto server = std::make_unique<http::Server>(shared->options.server, [shared](http::Loop& loop) {
    return std::make_unique<Handler>(shared, loop);
  });
  shared->rooms.connection_share = Rooms::kSalesBytes / server->max_connections();
  if (const auto validity = server->validity())
    shared->metrics.set_certificate_end(validity->until);
  return server;
}

void set_tokens(http::Server& server, const Tokens& tokens) {
  server.update([tokens](http::Handler& own) { static_cast<Handler&>(own).give(tokens); });
}

void reload(http::Server& server, const Access& access) {
  server.reload([access](http::Handler& own) { static_cast<Handler&>(own).give(access); });
  if (const std::optional<http::Validity> validity = server.validity())
    server.update([validity](http::Handler& own) { static_cast<Handler&>(own).give(*validity); });
}

}  // namespace tessera::gateway
