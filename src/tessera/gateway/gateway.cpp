#include "tessera/gateway/gateway.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "tessera/gateway/assets.h"
#include "tessera/gateway/cluster_view.h"
#include "tessera/gateway/feeds.h"
#include "tessera/gateway/routes.h"
#include "tessera/gateway/seat_maps.h"
#include "tessera/gateway/target.h"
#include "tessera/os/memory.h"

namespace tessera::gateway {
namespace {

// Labels, which can be read again, get at most a quarter of the memory that there is.
size_t seats_to_cache() {
  constexpr size_t kBytesPerSeat = 64;
  return std::min(EventCache::kMaxSeats, os::usable_memory_bytes() / 4 / kBytesPerSeat);
}

struct Shared {
  explicit Shared(Options given) : options(std::move(given)) {
    if (!options.tokens.operators.empty()) cluster = std::make_unique<ClusterView>(options.client);
  }

  const Options options;
  Rooms rooms;
  EventCache events{seats_to_cache()};
  std::unique_ptr<ClusterView> cluster;
};

client::Options options_for(const Options& options, KeyKind role) {
  client::Options client = options.client;
  client.role = role;
  return client;
}

std::unique_ptr<Backend> make_backend(http::Loop& loop, const Options& options, KeyKind role) {
  if (role == KeyKind::kOperator && options.tokens.operators.empty()) return nullptr;
  return std::make_unique<Backend>(loop, options_for(options, role), options.call_timeout);
}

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

class Handler final : public http::Handler {
 public:
  Handler(std::shared_ptr<Shared> shared, http::Loop& loop)
      : shared_(std::move(shared)),
        sale_(make_backend(loop, shared_->options, KeyKind::kSale)),
        operators_(make_backend(loop, shared_->options, KeyKind::kOperator)),
        events_(shared_->events, *sale_, loop),
        feeds_(loop, *sale_, events_, shared_->rooms.feeds),
        seat_maps_(loop, options_for(shared_->options, KeyKind::kSale),
                   shared_->options.call_timeout),
        services_{loop,    *sale_, operators_.get(), shared_->cluster.get(),
                  events_, feeds_, seat_maps_,       shared_->rooms} {}

  // The clients' last callbacks use the other members.
  ~Handler() override {
    operators_.reset();
    sale_.reset();
  }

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
      const bool is_write = head.method != "GET";
      const bool keyed = is_write && head.idempotency_key;
      if (role == Role::kAnyone) return to_response(unauthorized(keyed));
      if (role < found.route->role) return to_response(forbidden(keyed));
      Rooms& rooms = shared_->rooms;
      if (!is_write) return http::Admission{0, true, &rooms.reads};
      return found.route->role == Role::kOperator
                 ? http::Admission{kMaxOperatorBodyBytes, true, &rooms.uploads}
                 : http::Admission{kMaxSaleBodyBytes, true, &rooms.sales};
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
                                            std::move(target.query)});
    attempt(
        call, false,
        [&] {
          if (call->is_write() && request.idempotency_key) {
            call->key = read_key(std::string(*request.idempotency_key));
          }
        },
        [&] { call->route.serve(call); });
  }

  http::Response describe(http::Fault fault) override { return to_response(problem_of(fault)); }

 private:
  std::shared_ptr<Shared> shared_;
  std::unique_ptr<Backend> sale_;
  std::unique_ptr<Backend> operators_;
  EventFinder events_;
  Feeds feeds_;
  SeatMaps seat_maps_;
  Services services_;
};

}  // namespace

std::unique_ptr<http::Server> start(Options options) {
  const auto shared = std::make_shared<Shared>(std::move(options));
  return std::make_unique<http::Server>(shared->options.server, [shared](http::Loop& loop) {
    return std::make_unique<Handler>(shared, loop);
  });
}

}  // namespace tessera::gateway
