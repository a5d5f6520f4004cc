// Runs the real program on real clusters. The rates are low, and no test asserts a speed.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <boost/json.hpp>
#include <fstream>
#include <future>

#include "tessera/host/client/client.h"
#include "tessera/host/config/address.h"
#include "tessera/tools/bench/testbed.h"
#include "tessera/tools/cluster/ports.h"

namespace tessera::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSmall = WORKLOADS
    "/one-show.toml --rate 1500 --set clients=4 --set inventory.events=4 "
    "--set inventory.sections=2 --set inventory.rows=4 --set inventory.standing=20 "
    "--set after_hold.purchase=1 --set 'after_hold.think_ms=[1,200]' ";

struct Ran {
  int code = -1;
  std::string output;
};

Ran shell(const std::string& command) {
  FILE* pipe = popen((command + " 2>&1").c_str(), "r");
  Ran ran;
  for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) ran.output += static_cast<char>(letter);
  ran.code = WEXITSTATUS(pclose(pipe));
  return ran;
}

class Program : public testing::Test {
 protected:
  Program() { fs::create_directories(folder_ / "work"); }
  ~Program() override {
    testbed_.reset();
    fs::remove_all(folder_);
  }

  [[nodiscard]] std::string command(const std::string& arguments) const {
    return fmt::format("{} {} --dir {}/work --report {}/report.json", TESSERA_PROGRAM, arguments,
                       folder_.string(), folder_.string());
  }
  [[nodiscard]] Ran bench(const std::string& arguments) const {
    return shell(command(fmt::format("bench {} {}", kSmall, arguments)));
  }
  [[nodiscard]] boost::json::value report() const {
    std::ifstream file(folder_ / "report.json");
    return boost::json::parse(std::string(std::istreambuf_iterator<char>(file), {}));
  }
  [[nodiscard]] double number(std::string_view pointer) const {
    return report().at_pointer(pointer).to_number<double>();
  }
  // Starts a cluster that outlasts a run, and returns its cluster file.
  std::string start_cluster(size_t groups = 1) {
    cluster::LocalOptions options{
        .folder = folder_ / "cluster", .program = TESSERA_PROGRAM, .groups = groups};
    options.settings.log_bytes = 16 * kMiB;
    return testbed_.emplace(options).with(
        [](const cluster::LocalCluster& cluster) { return cluster.config_file(); });
  }
  [[nodiscard]] bool cleaned_up() const { return fs::is_empty(folder_ / "work"); }

  const fs::path folder_ = fs::absolute(fmt::format("bench-test-{:x}", config::random_uid().low));
  std::optional<Testbed> testbed_;
};

TEST_F(Program, RunsEveryTrafficKeyAndReportsEveryField) {
  const Ran ran = bench(
      "--groups 2 --setting log_bytes=16777216 --set duration_s=3.5 --set inventory.copies=2 "
      "--set inventory.replace_at_sold=0.3 --set traffic.payload_kind=json "
      "--set 'traffic.rerank_at_s=[1]' --set traffic.retry_after_ms=2 --set traffic.retry_max=1 "
      "--set traffic.repeat_share=0.1 --set traffic.repeat_altered_share=0.5 "
      "--set traffic.client_lifetime_s=0.5 --set traffic.client_zipf=1 --set network.loss_burst=3 "
      "--set network.shared_loss=0.01 --set network.duplicate=0.01 "
      "--set network.max_datagram_bytes=1472");
  ASSERT_EQ(ran.code, 0) << ran.output;
  EXPECT_TRUE(cleaned_up());
  EXPECT_NEAR(number("/offered"), 5250, 400);
  EXPECT_GT(number("/check/checked"), number("/answered"));
  EXPECT_EQ(number("/check/replicas_compared"), 10);
  EXPECT_EQ(number("/datagram_bytes"), 1472);
  for (const char* field :
       {"/answered_per_s", "/latency_ms/p50", "/outcomes/purchased", "/outcomes/id_reused",
        "/state_changing_share", "/events_replaced", "/retries", "/clients_replaced",
        "/payload_copies", "/leader_share/bytes_sent", "/check/orders_read_back",
        "/replicas/9/cpu_s", "/replicas/9/peak_memory_bytes", "/replicas/9/bytes_in",
        "/groups/1/series/1/offered"}) {
    EXPECT_GT(number(field), 0) << field;
  }
}

// The run's first holds are frozen, and their buyers wait for three times a hold's life.
TEST_F(Program, RunsADrawnSaleThroughAStopOfThePayments) {
  const Ran ran = shell(command(
      "bench " WORKLOADS
      "/drawn-onsale.toml --groups 1 --setting log_bytes=16777216 --rate 1000 --set duration_s=4 "
      "--set clients=2 --set users=500 --set traffic.bot_users=50 --set inventory.sections=1 "
      "--set inventory.rows=8 --set inventory.standing=20 --set inventory.hold_ttl_s=0.5 "
      "--set waiting_list.opens_at_s=1 --set waiting_list.max_offers=30 "
      "--set 'after_hold.think_ms=[1,100]' --set payment_stop.at_s=1 --set "
      "payment_stop.for_s=1.5"));
  ASSERT_EQ(ran.code, 0) << ran.output;
  for (const char* field : {"/outcomes/joined", "/outcomes/offers_read", "/waiting_list/offers",
                            "/waiting_list/bots_share_of_entries", "/payment_stop/holds_thawed"}) {
    EXPECT_GT(number(field), 0) << field;
  }
}

TEST_F(Program, RepeatsAndRetriesRandomKeys) {
  const Ran ran = bench(
      "--groups 1 --setting log_bytes=16777216 --set duration_s=1 --set traffic.request_ids=random "
      "--set traffic.retry_after_ms=2 --set traffic.repeat_share=0.1 "
      "--set traffic.repeat_altered_share=0.5");
  ASSERT_EQ(ran.code, 0) << ran.output;
  for (const char* field : {"/outcomes/repeated", "/outcomes/id_reused", "/outcomes/held"}) {
    EXPECT_GT(number(field), 0) << field;
  }
}

TEST_F(Program, StrikesWithEveryActionAndStillPasses) {
  const Ran ran =
      bench(R"(--groups 1 --setting log_bytes=16777216 --set duration_s=12 --set 'fault=[
      {at_s=0.5, for_s=0.5, action="slow_disk", target="leader", sync_delay_ms=30},
      {at_s=1, for_s=0.5, action="lossy", target="follower", group=0, loss=0.3},
      {at_s=2, for_s=0.8, action="kill", target="leader"},
      {at_s=4, for_s=0.5, action="pause", target="follower", group="all"},
      {at_s=5, for_s=0.8, action="isolate", target="leader"},
      {at_s=7, for_s=0.2, action="restart_group"},
      {at_s=9, action="wipe", target="follower"}]')");
  ASSERT_EQ(ran.code, 0) << ran.output;
  EXPECT_NE(ran.output.find("7 of 7 struck"), std::string::npos) << ran.output;
  EXPECT_GE(number("/elections"), 3);
  EXPECT_GT(number("/new_terms/1/seen_at_s"), 0);
  EXPECT_GE(number("/longest_silence_ms"), 200);
  EXPECT_EQ(number("/check/replicas_compared"), 5);
}

TEST_F(Program, LosesWhatReplicasSendAndStuttersAndStillPasses) {
  const Ran ran = bench(R"(--groups 1 --setting log_bytes=16777216 --set duration_s=1 \
      --set network.links=all --set network.loss=0.1 --set 'fault=[
      {at_s=0, action="stutter", target="leader", share=0.3}]')");
  ASSERT_EQ(ran.code, 0) << ran.output;
  EXPECT_NE(ran.output.find("1 of 1 struck"), std::string::npos) << ran.output;
  EXPECT_GT(number("/replicas/0/datagrams_faulted"), 0);
}

TEST_F(Program, ChecksShortHoldsAcrossMovesAndAnOutage) {
  const Ran ran = bench(R"(--groups 2 --setting log_bytes=16777216 --set duration_s=10 \
      --set moves_per_s=10 --set inventory.hold_ttl_s=0.5 --set 'fault=[
      {at_s=1.5, for_s=5.5, action="restart_group", group=1}]')");
  ASSERT_EQ(ran.code, 0) << ran.output;
  EXPECT_GT(number("/longest_silence_ms"), 5000);
  EXPECT_GT(number("/moves/2/bytes"), 0);
}

TEST_F(Program, SharesMergeAndOneClusterTakesSeveralRuns) {
  const std::string config = start_cluster();
  cluster::PortLeases ports;
  const uint16_t port = config::parse_name(ports.lease_group(3).names.front()).port;
  const auto share = [&](int rank) {
    return bench(fmt::format(
        "--config {} --share {}/2 --port {} --set duration_s=2 --set inventory.replace_at_sold=0.3",
        config, rank, port));
  };
  for (int run = 0; run < 2; ++run) {
    std::future<Ran> second = std::async(std::launch::async, share, 1);
    const Ran first = share(0);
    ASSERT_EQ(first.code, 0) << first.output;
    ASSERT_EQ(second.get().code, 0);
    EXPECT_NEAR(number("/offered"), 3000, 300);
    EXPECT_GT(number("/check/checked"), number("/answered"));
    EXPECT_GT(number("/events_replaced"), 0);
  }
}

TEST_F(Program, SharesFollowEventsThatMoveAndAreReplaced) {
  const std::string config = start_cluster(2);
  cluster::PortLeases ports;
  const uint16_t port = config::parse_name(ports.lease_group(3).names.front()).port;
  const auto share = [&](int rank) {
    return bench(
        fmt::format("--config {} --share {}/2 --port {} --set duration_s=5 --set moves_per_s=10 "
                    "--set inventory.replace_at_sold=0.6",
                    config, rank, port));
  };
  std::future<Ran> second = std::async(std::launch::async, share, 1);
  const Ran first = share(0);
  ASSERT_EQ(first.code, 0) << first.output;
  ASSERT_EQ(second.get().code, 0);
  EXPECT_GT(number("/moves/2/bytes"), 0);
  EXPECT_GT(number("/events_replaced"), 0);
}

TEST_F(Program, TheBalancerMovesAnEventOffTheBusierGroup) {
  // Without a forecast each group gets two events, and one of them has over half of the load.
  const Ran ran = shell(
      command("bench " WORKLOADS
              "/moving-demand.toml --rate 1500 --groups 2 --setting log_bytes=16777216 "
              "--setting balance_above_per_s=100 --set duration_s=10 --set clients=4 "
              "--set inventory.events=4 --set inventory.sections=2 --set traffic.event_zipf=1.5"));
  ASSERT_EQ(ran.code, 0) << ran.output;
  EXPECT_GT(number("/moves/0/bytes"), 0);
}

TEST_F(Program, ChecksEveryAnswerThroughGatewaysWhileLeadersFail) {
  const Ran ran = bench(
      "--groups 2 --gateways 2 --gateway-threads 3 --by-group --setting log_bytes=16777216 "
      "--set duration_s=5 --set inventory.replace_at_sold=0.3 --set traffic.retry_after_ms=200 "
      "--set traffic.repeat_share=0.1 --set traffic.repeat_altered_share=0.5 "
      "--set traffic.client_lifetime_s=0.5 --set after_hold.refund_share=0.2 "
      "--set mix.read_order=0.1 --set mix.hold_standing=0.1 --set moves_per_s=3 "
      R"(--set 'fault=[{at_s=1, for_s=1, action="kill", target="leader", group="all"}]')");
  ASSERT_EQ(ran.code, 0) << ran.output;
  EXPECT_TRUE(cleaned_up());
  EXPECT_GT(number("/check/checked"), number("/answered"));
  EXPECT_EQ(number("/gateways/measured"), 2);
  EXPECT_EQ(number("/gateways/bad_answers"), 0);
  for (const char* field :
       {"/outcomes/purchased", "/outcomes/refunded", "/outcomes/order_read", "/outcomes/repeated",
        "/outcomes/availability_read", "/outcomes/id_reused", "/elections", "/gateways/cpu_s",
        "/stages_ms/mean/log", "/client_traffic/bodies"}) {
    EXPECT_GT(number(field), 0) << field;
  }
}

TEST_F(Program, ChecksEveryAnswerOverHttp2AndInBatchesWhileALeaderFails) {
  for (const std::string way : {"--http2", "--batch 8 --counted-keys", "--http2 --batch 8"}) {
    const Ran ran =
        bench(way +
              " --groups 2 --gateways 1 --gateway-threads 2 --setting log_bytes=16777216 "
              "--set duration_s=3 --set traffic.retry_after_ms=200 --set traffic.repeat_share=0.1 "
              "--set traffic.repeat_altered_share=0.5 --set traffic.client_lifetime_s=0.5 "
              "--set mix.read_order=0.1 --set moves_per_s=3 "
              R"(--set 'fault=[{at_s=1, for_s=1, action="kill", target="leader", group=1}]')");
    ASSERT_EQ(ran.code, 0) << ran.output;
    EXPECT_GT(number("/check/checked"), number("/answered"));
    EXPECT_EQ(number("/gateways/bad_answers") + number("/gateways/cut_off"), 0) << way;
    for (const char* field : {"/outcomes/purchased", "/outcomes/order_read", "/outcomes/repeated",
                              "/outcomes/id_reused", "/elections"}) {
      EXPECT_GT(number(field), 0) << way << field;
    }
  }
}

TEST_F(Program, ChecksATourThatMovesWhileLeadersFail) {
  for (const std::string way : {"", "--gateways 1 --gateway-threads 2"}) {
    const Ran ran =
        bench(way +
              " --groups 2 --setting log_bytes=16777216 --set duration_s=3 --set moves_per_s=3 "
              "--set traffic.retry_after_ms=200 --set traffic.repeat_share=0.1 "
              "--set mix.read_order=0.1 --set inventory.rows=40 --set 'tour={max_per_buyer=9, "
              "package_share=0.3, package_dates=[[3,1]], same_seats_share=0.5, exchange_share=0.3, "
              "transfer_share=0.3}' "
              R"(--set 'fault=[{at_s=1, for_s=1, action="kill", target="leader", group="all"}]')");
    ASSERT_EQ(ran.code, 0) << ran.output;
    for (const char* field : {"/outcomes/package_held", "/outcomes/exchanged",
                              "/outcomes/transferred", "/outcomes/over_series_limit"})
      EXPECT_GT(number(field), 0) << way << field;
  }
}

TEST_F(Program, EachShareStartsItsOwnGateway) {
  const std::string config = start_cluster();
  cluster::PortLeases ports;
  const uint16_t port = config::parse_name(ports.lease_group(3).names.front()).port;
  const auto share = [&](int rank) {
    return bench(fmt::format(
        "--config {} --share {}/2 --port {} --set duration_s=2 --gateways 1 --gateway-threads 2",
        config, rank, port));
  };
  std::future<Ran> second = std::async(std::launch::async, share, 1);
  const Ran first = share(0);
  ASSERT_EQ(first.code, 0) << first.output;
  ASSERT_EQ(second.get().code, 0);
  EXPECT_NEAR(number("/offered"), 3000, 300);
  EXPECT_GT(number("/check/checked"), number("/answered"));
  EXPECT_EQ(number("/gateways/measured"), 2);
  EXPECT_TRUE(cleaned_up());
}

TEST_F(Program, AnswersThatTheRecordCannotExplainFailTheRun) {
  const std::string config = start_cluster();
  std::future<Ran> running = std::async(
      std::launch::async, [&] { return bench("--set duration_s=2 --config " + config); });
  client::Client stranger(client::load_options(config));
  for (api::BuyerId buyer = 1; running.wait_for(10ms) != std::future_status::ready; ++buyer) {
    stranger.call({.event = api::event_id(1, 0), .command = api::HoldBest{buyer, 1}});
  }
  const Ran ran = running.get();
  EXPECT_EQ(ran.code, 1);
  EXPECT_NE(ran.output.find("FAILED"), std::string::npos) << ran.output;
  EXPECT_EQ(report().at_pointer("/check/ok"), false);
}

TEST_F(Program, AnInterruptLeavesNothingBehind) {
  const Ran ran = shell("timeout --preserve-status -s INT 3 " + command("demo --groups 1"));
  EXPECT_EQ(ran.code, 128 + SIGINT) << ran.output;
  EXPECT_TRUE(cleaned_up());
}

TEST_F(Program, RejectsBadInputBeforeStartingAnything) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"--groups 1 --set traffic.speed=1", "traffic.speed is an unknown key"},
      {"--groups 1 --setting warp=9", "warp"},
      {"--groups 0", "--groups"},
      {"--groups 1 --by-group", "need --gateways"},
      {"", "give --groups"},
      {"--config none.toml --share 2/2", "below N"},
      {R"(--groups 1 --set 'fault=[{at_s=1, action="restart_group", group=1}]')", "names group 1"},
  };
  for (const auto& [arguments, expected] : cases) {
    const Ran ran = bench(arguments);
    EXPECT_NE(ran.code, 0);
    EXPECT_NE(ran.output.find(expected), std::string::npos) << ran.output;
  }
  EXPECT_TRUE(cleaned_up());
}

}  // namespace
}  // namespace tessera::bench
