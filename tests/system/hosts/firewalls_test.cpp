// Stateful firewalls, several addresses on one machine, and forwarded ports.
#include <fmt/format.h>

#include "system/hosts/site.h"
#include "tessera/host/storage/mark.h"

namespace tessera::hosts {
namespace {

class Firewalls : public Site {
 protected:
  void expect_commands_to_work(const std::string& file) {
    const std::vector<std::vector<std::string>> commands{
        {"status"},
        {"hold", "show", "--buyer", "9", "--best", "1"},
        {"backup", scratch / "backup"},
        {"hand-over", "-g", "0"}};
    for (std::vector<std::string> command : commands) {
      command.insert(command.end(), {"-c", file});
      const Ran ran = run_on(kWeb, command);
      EXPECT_EQ(ran.code, 0) << command[0] << ": " << ran.output;
    }
  }

  void expect_refusal_on_e(const std::vector<std::string>& command, std::string_view reason) {
    const Ran refused = run_on(machine(e), command);
    EXPECT_TRUE(refused.code == 1 && mentions(refused.output, reason)) << refused.output;
  }
};

// The routes would choose each machine's first address, and the names lead to its second.
TEST_F(Firewalls, PassEverythingBetweenMachinesWithTwoAddresses) {
  serve_flags = {"--listen", "0.0.0.0"};
  raise_firewall(kWeb);
  for (const ReplicaId id : all) {
    names[machine(id)] = fmt::format("10.9.0.{}", 20 + id);
    on(machine(id), fmt::format("ip address add {}/24 dev eth", names[machine(id)]));
    raise_firewall(machine(id), "7000-7001 ip saddr { 10.9.0.20-10.9.0.24, 10.9.0.100 }");
  }
  publish_names();
  start();
  expect_commands_to_work(cluster->config_file());
  expect_a_flawless_load();
}

// The forwarder shows the web host to each replica at another port.
TEST_F(Firewalls, AClientBehindForwardedPortsOutlastsARebuiltReplica) {
  plug_in("nat", "10.9.0.200");
  std::string rules;
  for (const ReplicaId id : all) {
    for (const int port : {0, 1}) {
      rules +=
          fmt::format("udp dport {} dnat to {}:{};", 9000 + 10 * id + port, ip_of(id), 7000 + port);
    }
  }
  on("nat",
     "echo 1 > /proc/sys/net/ipv4/ip_forward; nft 'table ip nat {"
     "chain in { type nat hook prerouting priority -100;" +
         rules +
         "};"
         "chain out { type nat hook postrouting priority 100; masquerade fully-random; }; }'");
  start();
  config::Cluster outside = cluster->config();
  for (const ReplicaId id : all) {
    outside.groups[0].names[id] = fmt::format("10.9.0.200:{}", 9000 + 10 * id);
  }
  const std::filesystem::path file = setup.folder / "outside.toml";
  config::save_cluster(outside, file);
  client::Client web(client::load_options(file));
  const client::Request read{event, api::ReadAvailability{}};
  result_of<api::Availability>(web.call(read));

  cluster->wipe({0, e});
  restart({e});
  await_ready(all);
  EXPECT_NE(status(e).incarnation, Incarnation::kFounder);
  inject({a}, {.mute_to_clients = true});  // So the others must know where to answer.
  const Instant muted = net::now();
  for (int i = 0; i < 20; ++i) result_of<api::Availability>(web.call(read));
  EXPECT_LT((net::now() - muted) / 1s, 20) << "each read waited for its body to be given up";
  heal({a});
  expect_commands_to_work(file);
}

TEST_F(Firewalls, AReplicaAtAForwardedAddressSaysWhatItNeeds) {
  setup.named_groups[0].names[4] = "10.9.0.200:9000";
  plug_in("nat", "10.9.0.200");
  on("nat",
     "echo 1 > /proc/sys/net/ipv4/ip_forward; nft 'table ip nat {"
     "chain in { type nat hook prerouting priority -100;"
     "  udp dport 9000 dnat to 10.9.0.5:7000; udp dport 9001 dnat to 10.9.0.5:7001; };"
     "chain out { type nat hook postrouting priority 100; masquerade; }; }'");
  serve_flags = {"--listen", "0.0.0.0:7000"};
  start();
  steer_to(4);
  expect_commands_to_work(cluster->config_file());
  cluster->stop({0, 4});
  const Ran plain = run_on(machine(4), {"serve", "-g", "0", "-r", "4"});
  EXPECT_EQ(plain.code, 1);
  EXPECT_TRUE(mentions(plain.output, "--listen 0.0.0.0")) << plain.output;
  expect_a_flawless_load();
}

TEST_F(Firewalls, ACopyThatCannotHearTheGroupGetsNoVote) {
  start();
  cluster->stop({0, e});
  raise_firewall(machine(e));
  for (const char* verdict : {"drop", "reject"}) {
    for (const ReplicaId id : {a, b, c, d}) {
      on(machine(id),
         fmt::format("nft 'flush ruleset; table ip wall {{ chain in {{ type filter hook "
                     "input priority 0; ip saddr {} {}; }}; }}'",
                     ip_of(e), verdict));
    }
    std::filesystem::remove(
        storage::mark_file(setup.folder / "marks", {cluster->config().id, 0, e}));
    const std::filesystem::path log = cluster->log_file({0, e});
    const size_t before = config::read_text(log).size();
    cluster->start({0, e});
    until("its start", [&] { return mentions(config::read_text(log).substr(before), "serving"); });
    expect_refusal_on_e({"vouch", "-g0", "-r" + std::to_string(e), "--yes"}, "it has no vote");
    expect_refusal_on_e({"recover", "-g0", "--accept-loss"}, "new places answer");
    cluster->stop({0, e});
  }
  for (const ReplicaId id : all) on(machine(id), "nft flush ruleset");
}

TEST_F(Firewalls, RecoverBringsBackAGroupWhoseMarksAreAllLost) {
  start();
  buy_the_seats();
  without_a_majority([&] {
    power_cut(all);
    std::filesystem::remove_all(setup.folder / "marks");
    restart({c, d, e});
    expect_refusal_on_e({"recover", "-g0"}, "--accept-loss");
    const Ran recovered =
        run_on(machine(e), {"recover", "-g0", "--accept-loss", "--group-count=1"});
    EXPECT_EQ(recovered.code, 0) << recovered.output;
    await_leader_among({c, d, e});
  });
  for (const ReplicaId id : {a, b}) cluster->start({0, id});
  await_ready(all);
  expect_the_seats_sold();
}

}  // namespace
}  // namespace tessera::hosts
