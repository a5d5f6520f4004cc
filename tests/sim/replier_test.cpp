// A replier fails with a full queue.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Replier : public Scenario {
 protected:
  static constexpr size_t kOwed = 16;

  // Notes the entries that the leader gives to B, until the filter is removed.
  void watch_b() {
    world->fabric().set_filter([this](const Packet& packet, Address /*to*/) {
      if (!is<wire::Append>(packet)) return false;
      const auto append = std::get<wire::Append>(*peer_message(packet));
      for (size_t i = 0; i < append.entries.size(); ++i) {
        if (append.entries[i].replier == b) given_.insert(append.previous + i + 1);
      }
      return false;
    });
  }
  size_t owed_by_b() { return std::distance(given_.upper_bound(report(b).applied), given_.end()); }
  bool b_is_full() { return owed_by_b() == kOwed; }

  // Holds up apply on all five, until B owes 16 committed entries.
  void await_full_queue() {
    watch_b();
    wait(200ms);
    for (const ReplicaId id : world->all()) node(id).paces().apply.hung = true;
    until("a full queue", [&] { return b_is_full() && report(a).commit >= *given_.rbegin(); });
    for (const ReplicaId id : world->all()) node(id).paces().apply.hung = false;
    world->fabric().set_filter({});
  }

  // Strikes B once it owes 16 replies, and watches the second that follows.
  void strike(const Action& fault) {
    setup.settings.reply_queue_bound = kOwed;
    start();
    load(5000);
    await_full_queue();

    const Instant struck = world->now();
    const channel::Traffic before = world->clients().traffic();
    fault();
    wait(struck + 1s - world->now());

    const channel::Traffic after = world->clients().traffic();
    EXPECT_LE(waits_since(struck - 200ms).back(), 250ms);
    EXPECT_LT((after.extra_bytes - before.extra_bytes) * 100, after.bytes - before.bytes);
  }

 private:
  std::set<Index> given_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Replier, script_seeds(3, {123}));

TEST_P(Replier, IsKilled) {
  strike([&] { node(b).kill(); });
  EXPECT_GT(total(&Counters::standby_replies), 0);
}

TEST_P(Replier, IsPausedAndLaterWakes) {
  strike([&] {
    node(b).pause();
    wait(500ms);
    node(b).resume();
  });
  EXPECT_GT(total(&Counters::standby_replies), 0);
}

TEST_P(Replier, ReachesItsPeersButNoClient) {
  strike([&] { world->cut_to_clients(b); });
  EXPECT_GT(total(&Counters::probe_replies), 0);
  EXPECT_TRUE(reached("replier benched"));
}

// Probes and statuses pile up in a stall, and are then read in any order.
TEST_P(Replier, IsNotBenchedForAStallOfTheWholeMachine) {
  setup.settings.copies = Copies::kMajority;
  start();
  world->fabric().weather().loss = 0.01;
  load(5000);
  Random& random = world->random();
  for (int stall = 0; stall < 6; ++stall) {
    wait(300ms);
    const Duration length = random.between(40ms, 120ms);
    for (const ReplicaId id : world->all()) {
      world->scheduler().after(random.between(0ms, 10ms), [this, id] { node(id).pause(); });
      world->scheduler().after(length + random.between(0ms, 60ms),
                               [this, id] { node(id).resume(); });
    }
  }
  wait(400ms);
  ASSERT_GT(total(&Counters::probe_replies), 0);
  EXPECT_FALSE(reached("replier benched"));
}

// The stall that fills the queues stretches each client's idea of a round trip. That must not delay
// a second probe, when the first was lost or went to B. It takes bad luck, so more seeds are run.
using ReplierAfterAStall = Replier;
INSTANTIATE_TEST_SUITE_P(Seeds, ReplierAfterAStall, script_seeds(30, {578}));

TEST_P(ReplierAfterAStall, ReachesNoClientUnderLoss) {
  setup.settings.reply_queue_bound = kOwed;
  start();
  world->fabric().weather().loss = 0.01;
  load(2000);
  watch_b();
  wait(200ms);
  for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = true;
  // A leader orders for only 0.8 s without a commit, and in a few runs that leaves B just short.
  const Instant stops = world->now() + 850ms;
  until("a full queue",
        [&] { return b_is_full() || (world->now() > stops && owed_by_b() >= kOwed * 3 / 4); });
  wait(20ms);
  world->cut_to_clients(b);
  for (const ReplicaId id : {c, d, e}) node(id).paces().log.hung = false;
  const Instant released = world->now();
  wait(1s);
  Duration longest{};
  for (const Attempt& attempt : world->clients().history()) {
    const Instant ended = attempt.answered() ? attempt.ended : world->now();
    longest = std::max(longest, ended - std::max(attempt.started, released));
  }
  EXPECT_LE(longest, 250ms);
}

using ProbedReplier = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, ProbedReplier, kScriptSeeds);

// Each further debt would be a further copy of the answer, and slow the asking for all extras.
TEST_P(ProbedReplier, OwesAnAnswerOnceHoweverOftenItIsAsked) {
  setup.settings.copies = Copies::kMajority;
  start();
  buy_the_seats();
  Clients& clients = world->clients();
  Operation hold = clients.make(1, RequestKind::kWrite);
  hold.payload = world->random().bytes(8 * kKiB);
  hold.payload_digest = digest_of(hold.payload);
  // Each replica gets the core, and no more than the extra's first piece.
  std::set<Ip> served;
  world->fabric().set_filter([&](const Packet& packet, Address to) {
    if (packet.key != KeyKind::kSale) return false;
    return !served.insert(to.ip).second && packet.message.size() > 200;
  });
  const Attempt& call = clients.call(1, std::move(hold));
  size_t most = 0;
  for (const Instant end = world->now() + 450ms; world->now() < end; wait(5ms)) {
    for (const ReplicaId id : world->all()) most = std::max(most, report(id).replies_owed);
  }
  EXPECT_FALSE(call.answered());
  EXPECT_EQ(most, 1);
  world->fabric().set_filter({});
}

}  // namespace
}  // namespace tessera::sim
