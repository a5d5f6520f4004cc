#include "tessera/frontends/gateway/gateway.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "tessera/frontends/gateway/assets.h"
#include "tessera/frontends/gateway/catalogue.h"
#include "tessera/frontends/gateway/cluster_view.h"
#include "tessera/frontends/gateway/feeds.h"
#include "tessera/frontends/gateway/metrics.h"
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
    if (options.tokens.operators.empty()) return;
    operators = make_senders(options.client, KeyKind::kOperator, 1);
    cluster = std::make_unique<ClusterView>(options.client);
  }

  const Options options;
  const std::string cluster_id =
      config::to_hex(std::bit_cast<std::array<uint8_t, sizeof(Uid)>>(options.client.cluster.id));
  Rooms rooms;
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
RequestId read_key(std::string key) {
  if (key.size() >= 2 && key.starts_with('"') && key.ends_with('"')) {
    key =
        absl::StrReplaceAll(key.substr(1, key.size() - 2), {{R"(\\)", R"(\)"}, {R"(\")", R"(")"}});
  }
  if (key.empty() || key.size() > kMaxKeyBytes) {
    throw json::Error(fmt::format("Idempotency-Key must have 1 to {} bytes", kMaxKeyBytes));
  }
  return client::id_from_key(key);
}

client::Operation operation_of(const http::Request& head) {
  using enum client::Operation::Tries;
  return client::Operation(head.method != "GET" && head.idempotency_key ? kKeyed : kFirst);
}

// A creation or an archiving is repeated without a key, so any call may be a retry.
Problem refuse_token(const Route& route, const http::Request& head) {
  const bool repeats =
      route.serve == serve_create || route.serve == serve_import || route.serve == serve_archive;
  const client::Operation operation =
      repeats ? client::Operation(client::Operation::Tries::kKeyed) : operation_of(head);
  return problem_of(operation.after_look_up(client::rejection(api::Status::kForbidden)));
}

// What needs no token.
std::optional<http::Response> find_public(const Target& target) {
  if (target.segments.size() > 1) return std::nullopt;
  const std::string name = target.segments.empty() ? "" : target.segments.front();
  if (name == "healthz") return json_response(200, {{"status", "ok"}});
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

http::Admission terms_for(const Match& found, const http::Request& head, Rooms& rooms) {
  const Route& route = *found.route;
  if (route.serve == serve_stream) {
    // An EventSource gives up for good at any status but 200, and comes back after an end.
    static const http::Response come_back{.content_type = "text/event-stream",
                                          .body = "retry: 1000\n",
                                          .headers = {{"Cache-Control", "no-store"}}};
    return {0,
            http::Rank::kViewer,
            &rooms.reads,
            found.operation,
            false,
            head.last_event_id ? &come_back : nullptr};
  }
  if (route.method == "GET") return {0, http::Rank::kReader, &rooms.reads, found.operation};
  const bool sells = route.role != Role::kOperator;
  return {sells ? kMaxSaleBodyBytes : kMaxOperatorBodyBytes, http::Rank::kWriter,
          sells ? &rooms.sales : &rooms.uploads, found.operation, route.body != Body::kNothing};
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
        feeds_(loop, sale_, events_, shared_->rooms.feeds),
        seat_maps_(station_, shared_->seat_maps),
        services_{loop,
                  sale_,
                  shared_->cluster ? &operators_ : nullptr,
                  shared_->cluster.get(),
                  events_,
                  feeds_,
                  seat_maps_,
                  shared_->rooms,
                  station_.homes,
                  station_.silences,
                  shared_->metrics,
                  shared_->cluster_id} {}

  // Only a caller with the right token gets to send a body.
  std::variant<http::Admission, http::Response> admit(const http::Request& head) override {
    if (head.method == "OPTIONS" && head.target == "*") return refuse_path("GET, POST");
    try {
      const Target target = parse_target(head.target);
      const Match found = match(head.method, target.segments);
      if (found.route == nullptr) {
        if (!find_public(target)) return refuse_path(found.allowed);
        if (head.method != "GET") return refuse_path("GET");
        return http::Admission{};
      }
      const Role role = shared_->options.tokens.role_of(head.authorization);
      if (role == Role::kAnyone || role < found.route->role) {
        const Problem forbidden = refuse_token(*found.route, head);
        return to_response(role == Role::kAnyone ? unauthorized(forbidden) : forbidden);
      }
      return terms_for(found, head, shared_->rooms);
    } catch (const json::Error& error) {
      return to_response(problem_of(error.status(), error.what()));
    }
  }

  void handle(std::shared_ptr<http::Exchange> exchange) override {
    const http::Request& request = exchange->request();
    Target target = parse_target(request.target);
    Match found = match(request.method, target.segments);
    if (found.route == nullptr) return exchange->respond(*find_public(target));

    auto call = std::make_shared<Call>(Call{services_, *found.route, std::move(exchange),
                                            std::move(found.reference), std::move(found.item),
                                            std::move(target.query), operation_of(request)});
    bool has_room = false;
    attempt(
        call, false,
        [&] {
          has_room = make_room_for_query(*call);
          if (call->is_write() && request.idempotency_key) {
            call->key = read_key(std::string(*request.idempotency_key));
          }
        },
        [&] {
          has_room ? call->route.serve(call)
                   : call->exchange->respond(describe(http::Fault::kNoRoom));
        });
  }

  http::Response describe(http::Fault fault) override { return to_response(problem_of(fault)); }

  void count(size_t operation, const http::Response& answer, Duration wait) override {
    shared_->metrics.count(station_.thread, operation, answer, wait);
  }

 private:
  std::shared_ptr<Shared> shared_;
  Station station_;
  Backend sale_;
  Backend operators_;
  EventFinder events_;
  Feeds feeds_;
  SeatMaps seat_maps_;
  Services services_;
};

}  // namespace

std::unique_ptr<http::Server> start(Options options) {
  const auto shared = std::make_shared<Shared>(std::move(options));
  auto server = std::make_unique<http::Server>(shared->options.server, [shared](http::Loop& loop) {
    return std::make_unique<Handler>(shared, loop);
  });
  shared->rooms.connection_share = Rooms::kSalesBytes / server->max_connections();
  return server;
}

}  // namespace tessera::gateway
