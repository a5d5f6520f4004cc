// The operator's commands, as a user types them.
#include <sys/socket.h>

#include <boost/json.hpp>

#include "server/rig.h"
#include "tessera/cluster/ports.h"
#include "tessera/config/address.h"
#include "tessera/net/socket.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

// The whole response, head included. Empty if nothing listens.
std::string http_get(Address replica, const std::string& path) {
  const net::Descriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  const sockaddr_in to = net::to_sockaddr({replica.ip, config::http_port_of(replica)});
  if (connect(connection.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) return {};
  const std::string request = "GET " + path + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
  send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL);
  std::string response(64 * kKiB, '\0');
  const ssize_t size = recv(connection.get(), response.data(), response.size(), MSG_WAITALL);
  return response.substr(0, std::max<ssize_t>(size, 0));
}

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
