// Paths that carry less than their routes say, which is 9000.
#include <fmt/format.h>
#include <netinet/in.h>

#include "system/hosts/site.h"
#include "tessera/host/client/embedded_client.h"

namespace tessera::hosts {
namespace {

class NarrowPaths : public Site {
 protected:
  NarrowPaths() {
    setup.settings.max_datagram_bytes = kMaxDatagramBytes;
    traffic.changes = {"network.max_datagram_bytes=65507",
                       "traffic.payload_bytes=[[1000, 0.9], [12000, 0.1]]"};
  }

  // Before fragments are joined, and with no ICMP.
  void drop_large_packets_into(const std::string& host, int mtu) {
    on(host, fmt::format("nft 'table ip hole {{ set senders {{ type ipv4_addr; flags dynamic; }}; "
                         "chain in {{ type filter hook prerouting priority -500; "
                         "ip length > {} add @senders {{ ip saddr }} drop; }}; }}'",
                         mtu));
  }

  // A path is checked only once it has been given a large datagram.
  void await_a_large_datagram_from_the_leader() {
    until("a follower to drop a packet from the leader", [&] {
      cast();
      const std::string list = scratch / "senders";
      on(machine(b), "nft list set ip hole senders | tr , ' ' > " + list);
      return mentions(config::read_text(list), ip_of(a) + " ");
    });
  }

  // Only A gets the body of this retry of the purchase, so the others must have it from A.
  void make_a_repair_a_large_body(client::EmbeddedClient& client) {
    sockaddr_in local{};
    socklen_t size = sizeof local;
    ASSERT_EQ(getsockname(client.fd(), reinterpret_cast<sockaddr*>(&local), &size), 0);
    for (const ReplicaId id : {b, c, d, e}) {
      on(machine(id), fmt::format("nft add rule ip hole in udp sport {} ip length gt 600 drop",
                                  ntohs(local.sin_port)));
    }
    std::optional<client::Outcome> outcome;
    purchase.timeout = 30s;
    client.submit(purchase, [&](client::Reply&& reply) { outcome = reply.outcome; });
    until("the retry's answer", [&] {
      client.poll();
      return outcome.has_value();
    });
    EXPECT_EQ(outcome, client::Outcome::kDone);
  }

  // By all, since whoever leads sends the entries.
  uint64_t sliced() {
    uint64_t sum = 0;
    for (const ReplicaId id : all) sum += status(id).host.datagrams_sliced;
    return sum;
  }

  // A new client each time, so each meets the path afresh.
  void expect_large_requests_and_answers() {
    const Instant began = net::now();
    buy_the_seats();
    expect_the_seats_sold();
    print_figure("a purchase of 16 KB, read back and repeated", net::now() - began);
  }
};

TEST_F(NarrowPaths, IntoTheReplicas) {
  for (const ReplicaId id : all) drop_large_packets_into(machine(id), 1500);
  start();
  expect_large_requests_and_answers();
  // A path is checked once it carries a large datagram, as the leader's do only for a repair.
  const Instant began = net::now();
  cast();
  client::EmbeddedClient client(client_options());  // It keeps the filtered port from others.
  make_a_repair_a_large_body(client);
  until("the leader's check", [&] { return status(a).datagram_bytes != 8972; });
  EXPECT_LE((net::now() - began) / 1ms, 10'000);
  EXPECT_EQ(status(a).datagram_bytes, 1472);
  EXPECT_EQ(run_on(kWeb, {"status"}).code, 0);
  expect_a_flawless_load();
}

TEST_F(NarrowPaths, IntoTheReplicasAreFoundAtOnceByALeaderWithLargeEntries) {
  traffic.changes.emplace_back("clients=100");
  setup.settings.entry_gap = 20ms;
  for (const ReplicaId id : all) drop_large_packets_into(machine(id), 1500);
  start();
  await_a_large_datagram_from_the_leader();
  expect_large_requests_and_answers();
  EXPECT_EQ(status(a).datagram_bytes, 1472);
}

TEST_F(NarrowPaths, OnlyOnTheWayBackAndBelowTheSmallestDatagram) {
  drop_large_packets_into(kWeb, 1000);
  start();
  expect_large_requests_and_answers();
  EXPECT_EQ(run_on(kWeb, {"backup", scratch / "backup"}).code, 0);
  EXPECT_EQ(status(a).datagram_bytes, 8972);
  expect_a_flawless_load();
}

TEST_F(NarrowPaths, ThroughARouterThatSendsIcmpToHostsThatDropFragments) {
  plug_in("router", "10.9.0.200");
  on("router",
     "cd /proc/sys/net/ipv4; echo 1 > ip_forward;"
     "echo 0 | tee conf/all/send_redirects conf/eth/send_redirects;"
     "ip route change 10.9.0.0/24 dev eth mtu lock 1400");
  const std::string no_fragments =
      "nft 'table ip hole { chain in { type filter hook prerouting "
      "priority -500; ip frag-off & 0x3fff != 0 drop; }; }';";
  on(kWeb, no_fragments + "ip route add 10.9.0.0/29 via 10.9.0.200");
  for (const ReplicaId id : all) {
    on(machine(id), no_fragments + "ip route add 10.9.0.100 via 10.9.0.200");
  }
  start();
  expect_large_requests_and_answers();
  expect_a_flawless_load();
}

TEST_F(NarrowPaths, ThatNarrowUnderLoadCarryEntriesFromBeforeAndWidenAgain) {
  traffic.changes.emplace_back("clients=100");  // Entries then name many bodies each.
  setup.settings.entry_gap = 20ms;
  start();
  inject({e}, admin::kIsolated);
  wait(500ms);
  for (const ReplicaId id : all) drop_large_packets_into(machine(id), 1300);
  until("smaller datagrams", [&] { return status(a).datagram_bytes == 1252; });
  const Index missed = report(a).commit;
  const uint64_t sliced_before = sliced();
  const Instant healed = net::now();
  heal({e});
  // A replica so few entries behind calls itself ready before it has been sent any of them.
  until("the missed entries", [&] { return report(e).applied >= missed; });
  print_figure("the missed entries applied", net::now() - healed);
  await_ready(all);
  EXPECT_GT(sliced(), sliced_before);
  expect_large_requests_and_answers();
  for (const ReplicaId id : all) on(machine(id), "nft flush ruleset");
  until("larger datagrams", [&] { return status(a).datagram_bytes == 8972; });
}

}  // namespace
}  // namespace tessera::hosts
