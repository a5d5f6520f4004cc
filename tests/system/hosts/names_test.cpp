// Names that vanish, move, or mean different things on different hosts.
#include <fmt/format.h>

#include "system/hosts/site.h"

namespace tessera::hosts {
namespace {

class Names : public Site {
 protected:
  bool logs(ReplicaId id, std::string_view part) {
    return eventually([&] {
      return mentions(config::read_text(cluster->log_file({0, id})), part);
    });
  }

  void give_address(ReplicaId id, const std::string& ip) {
    on(machine(id), "ip address flush dev eth; ip address add " + ip + "/24 dev eth");
  }

  void expect_it_to_carry_the_quorum(ReplicaId id) {
    ASSERT_TRUE(eventually([&] { return run_on(kWeb, {"status"}).code == 0; }));
    EXPECT_EQ(status(id).host.rejoins, 0);
    power_cut({b, c});
    buy_the_seats();
    expect_the_seats_sold();
  }
};

TEST_F(Names, OneThatIsGoneStopsNobodyAndIsReported) {
  start();
  power_cut({e});
  names.erase(machine(e));
  publish_names();
  cluster->stop({0, b});
  restart({b});
  await_ready({a, b, c, d});
  const std::string problem = machine(e) + ":7000 does not resolve";
  EXPECT_TRUE(logs(a, problem));
  EXPECT_TRUE(logs(b, problem));

  const Ran shown = run_on(kWeb, {"status"});
  EXPECT_EQ(shown.code, 2);
  EXPECT_TRUE(mentions(shown.output, "there, " + problem)) << shown.output;
  EXPECT_TRUE(mentions(run_on(kWeb, {"status", "--json"}).output, R"("names_unresolved":1)"));
  EXPECT_EQ(run_on(kWeb, {"hold", "show", "--buyer", "9", "--best", "1"}).code, 0);
  EXPECT_EQ(run_on(kWeb, {"backup", scratch / "backup"}).code, 0);

  restart({e});  // Before its own name is back.
  names[machine(e)] = ip_of(e);
  publish_names();
  EXPECT_TRUE(eventually([&] { return run_on(kWeb, {"status"}).code == 0; }));
  expect_a_flawless_load();
}

TEST_F(Names, AReplicaRestartsAtANewAddressBeforeItsNameFollows) {
  start();
  power_cut({a});
  give_address(a, "10.9.0.77");
  cluster->start({0, a});
  EXPECT_TRUE(logs(a, "not an address of this machine"));
  names[machine(a)] = "10.9.0.77";
  publish_names();
  expect_it_to_carry_the_quorum(a);
}

TEST_F(Names, ARunningReplicaFollowsItsName) {
  start();
  give_address(e, "10.9.0.77");
  names[machine(e)] = "10.9.0.77";
  publish_names();
  expect_it_to_carry_the_quorum(e);
  EXPECT_TRUE(logs(e, "now listens on 10.9.0.77:7000"));
}

TEST_F(Names, OneThatListensOnEveryAddressGoesOnSendingFromItsNewOne) {
  serve_flags = {"--listen", "0.0.0.0"};
  start();
  // A replica probes the paths of its large datagrams, and the echoes come to its old address.
  steer_to(e);
  call({.event = event, .command = api::Release{}, .payload = Bytes(4000)});
  steer_to(a);
  give_address(e, "10.9.0.77");
  names[machine(e)] = "10.9.0.77";
  publish_names();
  expect_it_to_carry_the_quorum(e);
}

TEST_F(Names, ARunningReplicaListensOnAnAddressThatItsNameGains) {
  start();
  on(machine(e), "ip address add 10.9.0.77/24 dev eth");
  names[machine(e)] = "10.9.0.77";  // Others use the first of the two.
  local_names[machine(e)] = fmt::format("10.9.0.77 {0}\n{1} {0}", machine(e), ip_of(e));
  publish_names();
  EXPECT_TRUE(logs(e, "now listens on 0.0.0.0:7000"));
  EXPECT_TRUE(eventually([&] { return run_on(kWeb, {"status"}).code == 0; }));
}

TEST_F(Names, ARunningReplicaStandsAsideWhileItsNameLeadsElsewhere) {
  start();
  local_names[machine(e)] = "10.9.0.77 " + machine(e);
  publish_names();
  EXPECT_TRUE(logs(e, "not an address of this machine"));
  EXPECT_TRUE(eventually([&] { return run_on(kWeb, {"status"}).code == 2; }));
  local_names.clear();
  publish_names();
  expect_it_to_carry_the_quorum(e);
}

TEST_F(Names, AChangedClusterFileIsTakenWithoutARestart) {
  start();
  power_cut({e});
  give_address(e, "10.9.0.77");
  config::Cluster changed = cluster->config();
  changed.groups[0].names[e] = "10.9.0.77:7000";
  config::replace_text(cluster->config_file(), "being edited");
  EXPECT_TRUE(eventually([&] { return !status(a).file_problem.empty(); }));
  config::save_cluster(changed, cluster->config_file());
  connect_admin();
  restart({e});
  expect_it_to_carry_the_quorum(e);
  // For the load, whose file is another.
  names[machine(e)] = "10.9.0.77";
  publish_names();
}

// Each replica then sees a client on the leader's machine at another address than the leader does.
TEST_F(Names, EachMachineKnowsItselfAsLoopbackAsDebianDoes) {
  for (const ReplicaId id : all) local_names[machine(id)] = "127.0.1.1 " + machine(id);
  publish_names();
  start();
  inject({a}, {.mute_to_clients = true});
  const Ran held = run_on(machine(a), {"hold", "show", "--buyer", "9", "--best", "1"});
  EXPECT_EQ(held.code, 0) << held.output;
  EXPECT_EQ(run_on(machine(a), {"status"}).code, 0);
}

}  // namespace
}  // namespace tessera::hosts
