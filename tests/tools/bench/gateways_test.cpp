#include "tessera/tools/bench/gateways.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tessera/host/http/server.h"
#include "tessera/host/net/poll.h"

namespace tessera::bench {
namespace {

// Reports seven more answers at each scrape.
class MetricsHandler : public http::Handler {
 public:
  std::variant<http::Admission, http::Response> admit(const http::Request& /*head*/) override {
    return http::Admission{.rank = http::Rank::kWriter};
  }
  void handle(std::shared_ptr<http::Exchange> exchange) override {
    answers_ += 7;
    exchange->respond({.content_type = "text/plain",
                       .body = fmt::format("tessera_gateway_answers_total {}\n", answers_)});
  }
  http::Response describe(http::Fault /*fault*/) override { return {.status = 400}; }

 private:
  int answers_ = 0;
};

TEST(Gateways, AreMeasuredOverARunThatOutlastsTheirIdleTimeout) {
  const http::Server gateway({.limits = {.request_timeout = 500ms, .idle_timeout = 100ms}},
                             [](http::Loop&) { return std::make_unique<MetricsHandler>(); });
  Plan plan;
  plan.gateways.urls = {gateway.url()};
  plan.workload.duration = 2s;

  const Tally tally = watch_gateways(plan, net::now(), {});

  EXPECT_EQ(tally.gateways.counts.measured, 1);
  EXPECT_EQ(tally.gateways.counts.requests, 7);
}

}  // namespace
}  // namespace tessera::bench
