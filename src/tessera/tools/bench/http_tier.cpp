#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/host/http/server.h"
#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/batches.h"
#include "tessera/tools/bench/gateways.h"
#include "tessera/tools/bench/http_forms.h"
#include "tessera/tools/bench/web_tier.h"

namespace tessera::bench {
namespace {

// It starts with the connections that its rate needs if an answer takes this long.
constexpr double kExpectedWaitS = 0.04;

// As a load balancer would, it keeps one pool of connections for all its clients.
class HttpTier final : public WebTier {
 public:
  HttpTier(const Plan& plan, const std::vector<double>& shares, workload::Random random,
           GatewayTally& tally)
      : WebTier(shares, random),
        plan_(plan),
        tally_(tally),
        share_(std::accumulate(shares.begin(), shares.end(), 0.0)),
        venue_(manifest_of(plan.workload.inventory)),
        open_calls_(size()),
        http_(client_options(plan, connections_for(plan, share_))) {
    if (plan.gateways.batch_items > 0)
      batches_.emplace(http_, gateway_count(), plan.gateways.batch_items, tally);
  }

  [[nodiscard]] size_t open_calls(uint16_t client) const override { return open_calls_[client]; }

  void prepare() override {
    const double calls = plan_.peak_rate_per_s() * share_ / gateway_count() * kExpectedWaitS;
    const size_t each = std::max<size_t>(1, plan_.gateways.batch_items) *
                        (plan_.gateways.http2 ? http::kMaxStreams : 1);
    for (size_t gateway = 0; gateway < gateway_count(); ++gateway) {
      http_.connect(gateway, 2 + calls / each, net::now() + plan_.patience);
    }
  }

  RequestId submit(uint16_t client, client::Request&& request, client::Callback&& done) override {
    const bool write = api::kind_of(request.command) != RequestKind::kRead;
    const bool fresh = write && !request.id;
    if (fresh) request.id = {uid_, ++last_counters_[request.event]};
    request.id_is_new = fresh;
    const Asked asked{request.event, request.id.value_or(RequestId{}), client, fresh};
    const size_t gateway = choose_gateway(request.event);
    ++open_calls_[client];
    http::Client::Call call = write_request(request, venue_, plan_.gateways.counted_keys);
    call.deadline = net::now() + request.timeout;
    call.owner = client;
    call.done = [this, asked, done = std::move(done)](const http::Answer& answer) {
      --open_calls_[asked.client];
      done(reply_in(answer, asked));
    };
    batches_ ? batches_->send(gateway, std::move(call)) : http_.send(gateway, std::move(call));
    return asked.id;
  }

  void poll(Instant /*now*/) override {}
  void wait(Instant until) override {
    http_.turn(batches_ ? std::min(until, batches_->send_due(net::now())) : until);
  }
  void replace(uint16_t client) override {
    batches_ ? batches_->abandon(client) : http_.abandon(client);
  }
  void report(Tally& tally) const override {
    tally.gateways.counts.held_up += http_.calls_held_up();
  }

 private:
  struct Asked {
    api::EventId event = 0;
    RequestId id;
    uint16_t client = 0;
    bool fresh = false;
  };

  [[nodiscard]] size_t gateway_count() const { return plan_.gateways.urls.size(); }

  [[nodiscard]] GroupId home_of(api::EventId event) const {
    const auto found = moved_.find(event);
    return found != moved_.end() ? found->second : api::group_of(event);
  }

  // The less busy of two that serve its group. If those are down, any will do.
  size_t choose_gateway(api::EventId event) {
    const Serving serving = gateways_for(plan_, home_of(event));
    // Or each gateway would get a sliver of each millisecond's calls.
    for (size_t i = 0; batches_ && i < serving.count; ++i) {
      if (batches_->is_filling(serving.at(i))) return serving.at(i);
    }
    const auto draw = [&] { return serving.at(random().below(serving.count)); };
    size_t chosen = std::min(draw(), draw(), [&](size_t one, size_t other) {
      return http_.open_calls(one) < http_.open_calls(other);
    });
    for (size_t tries = 0; tries < 2 * gateway_count() && http_.is_down(chosen); ++tries) {
      chosen = tries < serving.count ? draw() : random().below(gateway_count());
    }
    return chosen;
  }

  client::Reply reply_in(const http::Answer& answer, const Asked& asked) {
    using End = http::Answer::End;
    client::Reply reply{.id = asked.id, .group = home_of(asked.event)};
    if (answer.end != End::kAnswered) {
      if (answer.end == End::kAbandoned) reply.cause = client::Cause::kClosed;
      if (answer.end == End::kFailed) ++tally_.counts.cut_off;
      if (asked.fresh && !answer.sent) reply.outcome = client::Outcome::kNotDone;
      return reply;
    }
    try {
      reader_.read(asked.event, asked.fresh, answer.status, answer.body, reply);
      follow_hint(answer, asked.event, reply);
    } catch (const std::exception& error) {
      tally_.add_bad_answer(fmt::format("a gateway's answer is wrong ({}): {} {:.300}",
                                        error.what(), answer.status, answer.body));
      return {.id = asked.id};
    }
    if (reply.result) {
      encoded_.clear();
      Writer(encoded_).put(*reply.result);
      reply.encoded = encoded_;
    }
    return reply;
  }

  void follow_hint(const http::Answer& answer, api::EventId event, client::Reply& reply) {
    if (answer.status == 429 && answer.headers[kRetryAfter].empty()) {
      throw std::runtime_error("it has no Retry-After");
    }
    if (answer.headers[kGroupHeader].empty()) return;
    const auto group = static_cast<GroupId>(std::stoul(answer.headers[kGroupHeader]));
    reply.group = group;
    if (group != home_of(event)) moved_[event] = group;
  }

  const Plan& plan_;
  GatewayTally& tally_;
  const double share_;  // Of the whole rate.
  const api::SeatIndex venue_;
  AnswerReader reader_{venue_};
  const Uid uid_ = config::random_uid();
  absl::flat_hash_map<api::EventId, uint64_t> last_counters_;
  std::vector<size_t> open_calls_;  // By client.
  absl::flat_hash_map<api::EventId, GroupId> moved_;
  Bytes encoded_;
  http::Client http_;
  std::optional<Batches> batches_;
};

}  // namespace

std::unique_ptr<WebTier> make_http_tier(const Plan& plan, const std::vector<double>& shares,
                                        workload::Random random, GatewayTally& tally) {
  return std::make_unique<HttpTier>(plan, shares, random, tally);
}

}  // namespace tessera::bench
