// The operator's commands, as a user types them.
#include <boost/json.hpp>

#include "host/net/sealed.h"
#include "host/server/http_get.h"
#include "host/server/rig.h"
#include "tessera/host/net/endpoint.h"
#include "tessera/tools/cluster/ports.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

TEST_F(Sale, StatusTellsHealthyFromDegradedFromDown) {
  EXPECT_TRUE(mentions(run({"status"}).output, "leader"));
  cluster_.kill(follower());
  const Ran degraded = run({"status", "--json"});
  EXPECT_EQ(degraded.code, 2);
  const boost::json::value json = boost::json::parse(degraded.output);
  EXPECT_TRUE(json.at("available").as_bool());
  EXPECT_EQ(json.at("replicas").at(leader().replica).at("role"), "leader");
  for (ReplicaId id = 0; id < 3; ++id) cluster_.kill({0, id});
  EXPECT_EQ(run({"status"}).code, 3);
}

TEST_F(Sale, ReadinessFollowsTheGroupAndLivenessDoesNot) {
  const Target target = follower();
  const Address address = cluster_.admin().address_of(target);
  EXPECT_TRUE(eventually([&] { return http_get(address, "/readyz").starts_with("HTTP/1.1 200"); }));
  EXPECT_TRUE(mentions(http_get(address, "/metrics"), "# TYPE tessera_replies_total counter"));
  EXPECT_TRUE(http_get(address, "/other").starts_with("HTTP/1.1 404"));
  inject(target, admin::kIsolated);
  EXPECT_TRUE(eventually([&] { return http_get(address, "/readyz").starts_with("HTTP/1.1 503"); }));
  EXPECT_TRUE(http_get(address, "/livez").starts_with("HTTP/1.1 200"));
}

TEST_F(Sale, StatusAndMetricsNameTheBuild) {
  const admin::Build build = status(leader()).build;
  const std::string name = build.version + " (" + build.commit + ")";
  EXPECT_FALSE(build.version.empty() || build.commit.empty());
  EXPECT_EQ(run_tessera({"--version"}).output, name + "\n");
  EXPECT_TRUE(mentions(run({"status"}).output, name));
  EXPECT_TRUE(mentions(http_get(cluster_.admin().address_of(leader()), "/metrics"),
                       "commit=\"" + build.commit + "\"} 1"));
}

TEST_F(Sale, StatusShowsAWrongClockAndALogThatIsAhead) {
  constexpr int64_t kDayMs = 86'400'000;
  const Target late = follower();
  inject(late, {.clock_offset_ms = -kDayMs});
  const Ran one = run({"status"});
  EXPECT_EQ(one.code, 2);
  EXPECT_TRUE(mentions(one.output, "its clock is 24h behind")) << one.output;

  for (const Target target : all()) inject(target, {.clock_offset_ms = kDayMs});
  EXPECT_TRUE(eventually([&] {
    web_.call({event_, api::ReadAvailability{}});
    return mentions(run({"status"}).output, "its log's time is 24h ahead");
  }));
  for (const Target target : all()) inject(target, {});
  EXPECT_TRUE(eventually([&] { return run({"status"}).code == 0; }));
}

TEST_F(Sale, ClocksThatAllStepForwardEndNoHold) {
  constexpr int64_t kDayMs = 86'400'000;
  const auto held =
      result_of<api::Held>(web_.call({event_, api::HoldBest{.buyer = 1, .count = 1}}));
  for (const Target target : all()) inject(target, {.clock_offset_ms = kDayMs});
  EXPECT_TRUE(eventually([&] {
    const client::Reply reply = web_.call({event_, api::ReadAvailability{}});
    return reply.stamp.time > net::wall_clock() + kDayMs / 2;
  }));
  EXPECT_EQ(web_.call({event_, api::Purchase{held.hold}}).outcome, client::Outcome::kDone);
}

// What a later release would send, and how it would answer.
TEST_F(Sale, AnotherWireVersionIsNamedOnBothSides) {
  const net::Keyring keyring{cluster_.config().id, cluster_.keys()};
  net::Sealer later(keyring, 0, kWireVersion + 1);
  const auto send = [&](const net::Socket& from, Address to, KeyKind key) {
    const Bytes sealed = net::sealed_by(later, {.kind = key}, Bytes{255});
    const sockaddr_in name = net::to_sockaddr(to);
    sendto(from.fd(), sealed.data(), sealed.size(), 0, reinterpret_cast<const sockaddr*>(&name),
           sizeof name);
  };
  const std::string mismatch = "speaks wire version " + std::to_string(kWireVersion + 1);
  const Target target = follower();
  net::Endpoint caller(keyring, {.accepts = {KeyKind::kSaleReply}});
  for (int i = 0; i < 20; ++i) {
    send(caller.socket(), cluster_.admin().address_of(target), KeyKind::kSale);
  }
  ASSERT_TRUE(eventually([&] { return status(target).host.datagrams_of_other_versions == 20; }));
  caller.receive(1, [](GroupId /*group*/, const Datagram& /*datagram*/) {});
  EXPECT_GT(caller.received().datagrams, 0) << "the caller was not told";
  cluster_.stop(target);  // So that all its lines are written.
  const std::string log = config::read_text(cluster_.log_file(target));
  EXPECT_TRUE(mentions(log, mismatch));
  EXPECT_EQ(log.find(mismatch), log.rfind(mismatch));

  for (const Target replica : all()) cluster_.kill(replica);
  const Address address = cluster_.admin().address_of(target);
  std::array<net::Socket, 2> ports{{{address, kMiB}, {control_of(address), kMiB}}};
  const std::jthread upgraded([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
      ports[0].receive(1,
                       [&](Address from, ByteView) { send(ports[0], from, KeyKind::kSaleReply); });
      ports[1].receive(
          1, [&](Address from, ByteView) { send(ports[1], from, KeyKind::kOperatorReply); });
    }
  });
  EXPECT_TRUE(mentions(run({"status"}).output, mismatch));
  EXPECT_TRUE(mentions(web_.call({event_, api::ReadAvailability{}, {}, {}, 1s}).detail, mismatch));
  EXPECT_TRUE(
      mentions(run({"order", "show", "--reference", "x", "--timeout", "1s"}).output, mismatch));
}

TEST_F(Sale, ReplaceRefusesANameThatTheGroupCannotRecord) {
  const std::string before = config::read_text(cluster_.config_file());
  const Ran refused = run({"replace", "-g", "0", "-r", "1", std::string(96, 'a') + ":7000"});
  EXPECT_EQ(refused.code, 1);
  EXPECT_TRUE(mentions(refused.output, "has 101 bytes")) << refused.output;
  EXPECT_EQ(config::read_text(cluster_.config_file()), before);
}

TEST_F(Sale, HandOverGoesToTheNamedReplica) {
  const Target next = follower();
  EXPECT_EQ(run({"hand-over", "-g", "0", "--to", std::to_string(next.replica)}).code, 0);
  EXPECT_EQ(leader(), next);
  EXPECT_EQ(run({"hand-over", "-g", "0"}).code, 0);
  EXPECT_NE(leader(), next);
  EXPECT_TRUE(mentions(run({"hand-over", "-g", "0", "--to", "9"}).output, "no replica 9"));
}

TEST_F(Sale, AReplacedMachineJoinsAndCarriesTheQuorum) {
  buy(10);
  const Target place = leader();
  const std::string id = std::to_string(place.replica);
  cluster::PortLeases ports;
  const Ran replaced = run({"replace", "-g", "0", "-r", id, ports.lease_group(1).names[0]});
  ASSERT_EQ(replaced.code, 0) << replaced.output;
  cluster_.wipe(place);
  cluster_.start(place);
  ASSERT_TRUE(eventually([&] { return run({"status"}).code == 0; }));
  for (const int step : {1, 2})
    cluster_.kill({0, static_cast<ReplicaId>((place.replica + step) % 5)});
  buy(10);  // Through a client that was made before the change.
  expect_nothing_lost();
}

TEST_F(Sale, ARunningClientFindsAnAddedGroup) {
  buy(1);
  const GroupId added = cluster_.add_group();
  cluster_.wait_ready();
  bought_.clear();
  event_ = create("second show", added);
  EXPECT_EQ(api::group_of(event_), added);
  buy(5);
  expect_nothing_lost();
}

TEST_F(Sale, ServeRefusesAPortInUseAndAnotherReplicasDirectory) {
  const Ran twice = run({"serve", "-g", "0", "-r", "0"});
  EXPECT_EQ(twice.code, 1);
  EXPECT_TRUE(mentions(twice.output, "already in use")) << twice.output;
  cluster_.stop({0, 0});
  cluster_.stop({0, 1});
  const Ran mixed_up = run({"serve", "-g", "0", "-r", "0", "--data", cluster_.data_folder({0, 1})});
  EXPECT_EQ(mixed_up.code, 1);
  EXPECT_TRUE(mentions(mixed_up.output, "replica 1")) << mixed_up.output;
}

TEST(Init, FoundsForRealHostsAndNeverOverwrites) {
  const Scratch scratch;
  const std::vector<std::string> init{"init",    scratch / "c",
                                      "--group", "127.0.0.2:7000,127.0.0.3:7000,127.0.0.4:7000",
                                      "--set",   "copies=all"};
  ASSERT_EQ(run_tessera(init).code, 0);
  const std::string key = config::read_text(scratch / "c/keys/sale.key");
  EXPECT_EQ(config::load_cluster(scratch / "c/cluster.toml").settings.copies, Copies::kAll);
  EXPECT_TRUE(fs::exists(scratch / "c/g0-r2"));
  EXPECT_EQ(run_tessera(init).code, 1);
  EXPECT_EQ(config::read_text(scratch / "c/keys/sale.key"), key);
  EXPECT_EQ(run_tessera({"init", scratch / "d", "--set", "copies=none"}).code, 1);
  EXPECT_FALSE(fs::exists(scratch / "d"));
}

TEST(ClusterUp, StartsGrowsStopsAndRefusesFaults) {
  const Scratch scratch;
  const fs::path folder = scratch / "c";
  const fs::path file = folder / "cluster.toml";
  // No early return, so that `down` always runs.
  EXPECT_EQ(
      run_tessera({"cluster", "up", folder, "--replicas", "3", "--set", "log_bytes=16777216"}).code,
      0);
  EXPECT_EQ(run_tessera({"add-group", "-c", file}).code, 0);
  EXPECT_EQ(run_tessera({"status", "-c", file}).code, 3);
  EXPECT_EQ(run_tessera({"cluster", "up", folder}).code, 0);
  EXPECT_EQ(run_tessera({"status", "-c", file}).code, 0);
  admin::Client admin(config::load_cluster(file),
                      config::load_keys(folder / "keys", config::Holder::kOperator));
  EXPECT_TRUE(mentions(admin.call({0, 0}, admin::kIsolated, 30s).error, "--allow-faults"));
  EXPECT_EQ(run_tessera({"cluster", "down", folder}).code, 0);
  for (const auto& status : admin.call_all(admin.all_targets(), admin::GetStatus{}, 200ms)) {
    EXPECT_FALSE(status.value);
  }
}

TEST(PortLeases, NeverOverlapEvenWhileNothingListens) {
  cluster::PortLeases first;
  cluster::PortLeases second;
  config::Cluster both{.groups = first.lease_groups(100, 5)};
  std::ranges::copy(second.lease_groups(100, 5), std::back_inserter(both.groups));
  EXPECT_NO_THROW(config::validate(both));
}

}  // namespace
}  // namespace tessera
