// Virtual machines on busy hosts: each stops for milliseconds now and then, and links are nearly
// full.
#include <cmath>

#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Stalls : public Scenario {
 protected:
  // A sixteenth of an on-sale's bytes, in as many bodies. An even share takes 70% of a link.
  static constexpr double kCallsPerSecond = 12'000;
  static constexpr size_t kPayloadBytes = 2000;
  static constexpr size_t kLinkBytesPerSecond = 21'000'000;
  static constexpr Duration kRoundTrip = 3ms;

  void start_the_sale() {
    setup.clients = 48;
    setup.settings = {.copies = Copies::kMajority, .log_bytes = 256 * kMiB};
    setup.settings.thin_above_bytes_per_s = kLinkBytesPerSecond / 4;
    start();
    world->fabric().weather().loss = 0.01;
    world->fabric().weather().only_multicast_is_lost = true;
    for (const ReplicaId id : world->all())
      world->fabric().narrow(node(id).ip(), kLinkBytesPerSecond, 100ms);
    offer(kCallsPerSecond);
    wait(300ms);
  }

  void offer(double calls_per_s) {
    world->clients().set_load({.calls_per_s = calls_per_s,
                               .least_payload_bytes = kPayloadBytes,
                               .most_payload_bytes = kPayloadBytes,
                               .gives_up = true,
                               .most_open = 1'000'000});
  }

  // Until `end`, it stops about ten times a second, for 1 to 30 ms. That is 8% of the time.
  void keep_stalling(ReplicaId id, Instant end) {
    world->scheduler().after(world->random().between(0ms, 200ms), [=, this] {
      if (world->now() >= end) return;
      node(id).pause();
      const double part = world->random().between(0us, 1ms) / 1.0ms;
      world->scheduler().after(Duration(std::lround(1000 * std::pow(30, part))), [=, this] {
        node(id).resume();
        keep_stalling(id, end);
      });
    });
  }

  // It stops for 1 to 9 ms at a time, and loses half of its time. No queue ever stands.
  void keep_stalling_briefly(ReplicaId id, Instant end) {
    world->scheduler().after(world->random().between(0ms, 10ms), [=, this] {
      if (world->now() >= end) return;
      node(id).pause();
      world->scheduler().after(world->random().between(1ms, 9ms), [=, this] {
        node(id).resume();
        keep_stalling_briefly(id, end);
      });
    });
  }

  // Of the calls that begin in the next `time`.
  std::vector<Duration> waits_for(Duration time) {
    const Instant began = world->now();
    wait(time);
    return waits_since(began);
  }

  // The leader's part of all the copies that are made in the next second.
  double leaders_part() {
    const uint64_t own = report(a).counters.payloads_logged;
    const uint64_t all = total(&Counters::payloads_logged);
    wait(1s);
    return 1.0 * (report(a).counters.payloads_logged - own) /
           (total(&Counters::payloads_logged) - all);
  }

  int64_t shed() {
    return std::ranges::count(world->clients().history(), channel::Ending::kShed, &Attempt::ending);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Stalls, script_seeds(2));

TEST_P(Stalls, OfAFollowerCostAFewRoundTrips) {
  start_the_sale();
  const Duration usual = percentile(waits_for(500ms), 99);
  keep_stalling(b, world->now() + 2s);
  const std::vector<Duration> waits = waits_for(2s);
  EXPECT_LT(percentile(waits, 99), usual + 3 * kRoundTrip);
}

TEST_P(Stalls, OfAllLeaveTheBytesEvenAndTheLeaderInPlace) {
  start_the_sale();
  const Term term = report(a).term;
  for (const ReplicaId id : world->all()) keep_stalling(id, world->now() + 3s);
  const Instant began = world->now();
  for (int second = 0; second < 3; ++second) {
    std::map<Ip, size_t> bytes;
    world->fabric().set_filter([&](const Packet& packet, Address to) {
      bytes[to.ip] += packet.message.size();
      return false;
    });
    wait(1s);
    world->fabric().set_filter({});
    const auto [least, most] = std::minmax(
        {bytes[node(b).ip()], bytes[node(c).ip()], bytes[node(d).ip()], bytes[node(e).ip()]});
    EXPECT_LT(most, least * 3 / 2);
  }
  const auto waits = waits_since(began);
  EXPECT_EQ(shed(), 0);
  EXPECT_EQ(report(b).term, term);
}

TEST_P(Stalls, OfTheLeaderMoveTheLeadToASoundMachineOnce) {
  start_the_sale();
  const Term term = report(a).term;
  for (const ReplicaId id : {a, b}) keep_stalling_briefly(id, world->now() + 4s);
  wait(4s);
  EXPECT_FALSE(contains(only(a) | only(b), leader_among(world->all())));
  EXPECT_EQ(report(d).term, Term{static_cast<uint64_t>(term) + 1});
  EXPECT_EQ(shed(), 0);
}

TEST_P(Stalls, OfItsFollowersMakeASoundLeaderKeepMoreOnceTheGroupIsFull) {
  start_the_sale();
  world->fabric().narrow(node(a).ip(), 4 * kLinkBytesPerSecond, 100ms);
  offer(kCallsPerSecond / 2);
  for (const ReplicaId id : {b, c, d, e}) keep_stalling_briefly(id, world->now() + 4s);
  wait(1s);
  EXPECT_LT(leaders_part(), 0.2);
  offer(2 * kCallsPerSecond);
  wait(1s);
  EXPECT_GT(leaders_part(), 0.25);
}

}  // namespace
}  // namespace tessera::sim
