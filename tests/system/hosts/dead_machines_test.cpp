// Machines that are off, so that nothing answers for their link addresses.
#include "system/hosts/site.h"
#include "tessera/host/config/address.h"
#include "tessera/host/net/endpoint.h"

namespace tessera::hosts {
namespace {

using DeadMachines = Site;

TEST_F(DeadMachines, CostALiveOneNoDatagram) {
  const net::Keyring keyring{config::random_uid(), config::generate_keys()};
  net::Endpoint sender(keyring, {.accepts = {KeyKind::kSaleReply}});
  net::Endpoint live(keyring, {.local = {config::kLoopback, 0}, .accepts = {KeyKind::kSale}});
  std::vector<Address> receivers;
  for (int dead = 50; dead < 60; ++dead) {
    receivers.push_back(config::parse_address("10.9.0." + std::to_string(dead) + ":7000"));
  }
  receivers.push_back(live.socket().address());

  constexpr int kRounds = 500;
  int answers = 0;
  for (int round = 0; round < kRounds; ++round) {
    sender.send(0, receivers, KeyKind::kSale, Bytes(8000), {});
    sender.flush();
    live.receive(1, [&](GroupId /*group*/, const Datagram& in) {
      EXPECT_EQ(in.from.port, sender.socket().address().port);
      live.send(0, {&in.from, 1}, KeyKind::kSaleReply, Bytes(1), {});
    });
    // Some answers come while a twin shares the port.
    const auto twin = round % 2 == 0 ? sender.socket().open_twin() : std::nullopt;
    live.flush();
    sender.receive(1, [&](GroupId /*group*/, const Datagram& /*in*/) { ++answers; });
  }
  EXPECT_EQ(answers, kRounds);
  EXPECT_GT(sender.sent().detours, 0);
  EXPECT_EQ(sender.sent().unsent, 0);
  EXPECT_THROW(net::Socket(sender.socket().address(), kMiB), std::system_error);
}

TEST_F(DeadMachines, TwoOfFiveCauseNoElectionAndFailNoRequest) {
  start();
  const Term term = report(a).term;
  // Two queues of the default size fill the buffer only if the datagrams' size divides it evenly.
  on(machine(a), "echo 220000 > /proc/sys/net/ipv4/neigh/eth/unres_qlen_bytes");
  switch_off(d);
  switch_off(e);
  wait(3s);
  buy_the_seats();
  EXPECT_EQ(report(a).term, term);
  EXPECT_GT(status(a).host.send_buffer_fills, 0);
  for (const ReplicaId id : {a, b, c}) EXPECT_EQ(status(id).host.datagrams_unsent, 0);
  switch_on(d);
  switch_on(e);
  expect_a_flawless_load();
}

}  // namespace
}  // namespace tessera::hosts
