#include "replication/protocol/bench_top.h"
#include "tessera/replication/bodies/parity.h"

namespace tessera {
namespace {

using Pool = BenchTop;
using Repair = BenchTop;

TEST_F(Pool, KeepsTwoBodiesOfOneIdApart) {
  const MadeBody one = make_body(1, "one");
  const MadeBody two = make_body(1, "two");
  deliver(one);
  EXPECT_FALSE(pool.name(two.ref, Index{1})->content.has_core());
  EXPECT_EQ(pool.next_to_order()->ref.key, one.ref.key);
}

TEST_F(Repair, BehindAShutDoorAsksAPeerThatSeemsDeafThoughNoLeaderIsKnownYet) {
  post.feedback().grant.open = only(1);
  // Each of these is asked for once. By the last, the peer has long answered nothing.
  for (uint64_t sequence = 1; sequence <= 12; ++sequence, context.now += 10ms) {
    hear(1);
    const bodies::BodyPtr body = pool.name(make_body(sequence).ref, Index{sequence});
    repair.lost(body);
    repair.poll(false);
    EXPECT_EQ(take_sent<wire::RepairAsk>().size(), 1) << sequence;
    pool.fill(body, 0, make_body(sequence).bytes);
  }
  EXPECT_EQ(sent_to_clients, 0);
}

// Cores of unequal length, as the leader holds them, and the entry that names them.
class Parity : public BenchTop {
 protected:
  Parity() {
    bodies::Pool leaders(context);
    std::vector<bodies::BodyPtr> held;
    for (uint64_t sequence = 1; sequence <= 60; ++sequence) {
      const MadeBody& body = made.emplace_back(make_body(sequence, std::string(sequence, 'x')));
      entry.bodies.push_back(body.ref);
      leaders.fill(held.emplace_back(leaders.name(body.ref, Index{1})), 0, body.bytes);
      named.push_back(pool.name(body.ref, Index{1}));
    }
    parity = bodies::parity_of(held, kKiB);
    EXPECT_TRUE(bodies::parity_of(held, parity.size() - 1).empty());
    EXPECT_TRUE(bodies::parity_of(std::span(held).first(2), kKiB).empty());
  }

  void arrive(size_t first, size_t end) {
    for (size_t i = first; i < end; ++i) pool.fill(named[i], 0, made[i].bytes);
    parities.poll();
  }

  std::vector<MadeBody> made;
  std::vector<bodies::BodyPtr> named;
  wire::Entry entry;
  Bytes parity;
  bodies::Parities parities{pool};
};

TEST_F(Parity, RebuildsACoreOnceItIsTheOnlyOneMissing) {
  parities.add(bodies::keys_of({&entry, 1}), parity);
  arrive(2, made.size());
  EXPECT_FALSE(named[0]->content.has_core());
  arrive(1, 2);
  ASSERT_TRUE(named[0]->content.has_core());
  EXPECT_EQ(digest_of(named[0]->content.core()), made[0].ref.key.digest);
}

TEST_F(Parity, AWrongOneGivesNoCore) {
  parity.at(5) ^= 1;
  parities.add(bodies::keys_of({&entry, 1}), parity);
  arrive(1, made.size());
  EXPECT_FALSE(named[0]->content.has_core());
  EXPECT_EQ(context.counters.malformed, 1);
}

TEST_F(Pool, DropsBytesThatDoNotMatchTheirDigest) {
  MadeBody body = make_body(1);
  body.bytes[3] ^= 1;
  deliver(body);
  EXPECT_EQ(pool.next_to_order(), nullptr);
  EXPECT_EQ(context.counters.malformed, 1);
}

TEST_F(Pool, ShedsWhenFullAndForgetsOnlyUnnamedBodies) {
  context.settings.pool_bytes = 4 * kKiB;
  for (uint64_t sequence = 1; sequence <= 50; ++sequence) deliver(make_body(sequence));
  EXPECT_GT(context.counters.bodies_shed, 30);
  const bodies::BodyPtr named = pool.name(make_body(1).ref, Index{1});
  context.now += 1min;
  pool.poll();
  EXPECT_EQ(pool.unordered_bytes(), 0);
  EXPECT_EQ(pool.find(named->ref.key), named);
  pool.unname(named);
  EXPECT_EQ(pool.next_to_order(), named);
}

TEST_F(Pool, TakesNoLateCopyOfAForgottenBody) {
  const MadeBody body = make_body(1);
  deliver(body);
  context.now += 1min;
  pool.poll();
  deliver(body);
  const auto& [key, origin, shape] = body.ref;
  repair.on_piece(1,
                  {.run = key.id.run,
                   .kind = wire::RepairPiece::Kind::kLast,
                   .piece = {key.id.sequence, key.digest, shape.core_size, shape.extra_size}},
                  body.bytes);
  EXPECT_EQ(pool.unordered_bytes(), 0);

  pool.expect(key.id, origin);
  deliver(body);
  EXPECT_NE(pool.next_to_order(), nullptr);
}

TEST_F(Pool, WhenFillingDropsAPartThatCameAfterAWholeBody) {
  context.settings.pool_bytes = 4 * kKiB;
  const MadeBody whole = make_body(1);
  MadeBody part = make_body(2, std::string(kKiB, 'x'));
  part.bytes.resize(1);
  deliver(whole);
  deliver(part);
  ASSERT_NE(pool.find(part.ref.key), nullptr);
  context.now += 1s;
  pool.poll();
  EXPECT_EQ(pool.find(part.ref.key), nullptr);
  EXPECT_NE(pool.find(whole.ref.key), nullptr);
}

TEST_F(Pool, OrdersNoBodyThatItsCallersHaveGivenUp) {
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    deliver(make_body(sequence), {.awaited_ms = sequence == 2 ? uint16_t{5000} : uint16_t{1000}});
  }
  context.now += 2s;
  deliver(make_body(4), {.awaited_ms = 1000});
  std::vector<uint64_t> order;
  while (const auto body = pool.take_to_order()) order.push_back(body->ref.key.id.sequence);
  EXPECT_EQ(order, (std::vector<uint64_t>{2, 4}));
  EXPECT_EQ(context.counters.bodies_abandoned, 2);
}

TEST_F(Repair, AsksEachPeerOnceBeforeTheClient) {
  context.leader = 2;
  hear_everyone();
  deliver(make_body(1));
  deliver(make_body(3));
  std::vector<ReplicaId> asked;
  for (repair.poll(true); sent_to_clients == 0; repair.poll(true)) {
    const auto asks = take_sent<wire::RepairAsk>();
    ASSERT_EQ(asks.size(), 1);
    const auto& [peer, ask] = asks[0];
    EXPECT_EQ(ask.wants.at(0).key.id.sequence, 2);
    asked.push_back(peer);
    repair.on_lack(peer, {{ask.wants[0].key}});
  }
  std::ranges::sort(asked);
  EXPECT_EQ(asked, (std::vector<ReplicaId>{1, 2, 3, 4}));
}

TEST_F(Repair, AFullWindowHoldsOnlyCoresUntilTheTermCommits) {
  constexpr uint32_t kCoreBytes = kKiB;
  hear_everyone();
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    wire::BodyRef ref = make_body(sequence).ref;
    ref.shape = {kCoreBytes, 31 * kKiB, context.everyone()};
    const bodies::BodyPtr body = pool.name(ref, Index{sequence});
    body->extra_wanted_until = context.now + 1s;
    repair.lost(body);
  }
  const auto asked_ends = [&] {
    std::vector<uint32_t> ends;
    for (const auto& [peer, ask] : take_sent<wire::RepairAsk>()) {
      for (const wire::RepairWant& want : ask.wants) ends.push_back(want.ranges.back().end);
    }
    return ends;
  };
  repair.poll(false);
  EXPECT_EQ(asked_ends(), std::vector<uint32_t>(4, 32 * kKiB));
  EXPECT_TRUE(repair.starved());

  context.now += 30ms;
  for (ReplicaId id = 1; id < 5; ++id) hear(id, {.clock = 1030});
  repair.poll(false);
  EXPECT_EQ(asked_ends(), std::vector<uint32_t>(100, kCoreBytes));
}

TEST_F(Repair, WaitsForABodyThatMayStillBeOnItsWay) {
  hear_everyone();
  intake.on_named(pool.name(make_body(1).ref, Index{1}));
  repair.poll(true);
  EXPECT_TRUE(take_sent<wire::RepairAsk>().empty());
  context.now = context.next_turn;
  repair.poll(true);
  EXPECT_EQ(take_sent<wire::RepairAsk>().size(), 1);
}

}  // namespace
}  // namespace tessera
