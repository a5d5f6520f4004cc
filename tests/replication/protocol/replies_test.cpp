#include "replication/protocol/bench_top.h"
#include "tessera/replication/replies/keeping.h"
#include "tessera/replication/replies/kept_parcels.h"
#include "tessera/replication/replies/replier_choice.h"

namespace tessera {
namespace {

using Replies = BenchTop;

TEST(KeptParcels, OnlyAnOperatorGetsAnOperators) {
  replies::KeptParcels kept;
  const wire::BodyKey orders{{{1, 1}, 1}};
  const wire::BodyKey seats{{{1, 1}, 2}};
  kept.add(orders, /*for_operator=*/true, bytes_of("orders"));
  kept.add(seats, /*for_operator=*/false, bytes_of("seats"));
  EXPECT_TRUE(kept.pull(orders, /*by_operator=*/false, 1, {}).empty());
  EXPECT_EQ(text_of(kept.pull(orders, /*by_operator=*/true, 1, {})), "orders");
  EXPECT_EQ(text_of(kept.pull(seats, /*by_operator=*/false, 1, {})), "seats");
}

TEST_F(Replies, FullAndSilentRepliersGetNoEntries) {
  context.settings.reply_queue_bound = 16;
  for (const ReplicaId id : {1, 2, 3}) hear(id);
  replies::ReplierChoice choice(context, roster);
  std::array<int, 5> given{};
  Index index{};
  for (ReplicaId id = choice.choose(); id != kNoReplica; id = choice.choose()) {
    choice.assign(id, ++index, 1);
    ++given.at(id);
  }
  EXPECT_EQ(given, (std::array{0, 16, 16, 16, 0}));
  hear(2, {.replied = index});
  EXPECT_EQ(choice.choose(), 2);
}

TEST_F(Replies, AnExtraIsSafeWithThreeSyncedCopiesOfThatVeryEntry) {
  replies::Keeping keeping(context, roster, repair, log, *this);
  const MadeBody body = make_body(1, "payload", 0b00111);
  deliver(body);
  context.term = Term{2};
  const consensus::EntryPtr entry = log.hold({Term{2}, 0, 0, {body.ref}}, Index{1}, true);
  log.append(entry);
  keeping.on_named(entry);
  keeping.poll();
  keeping.on_logged(1, {Index{1}, Term{2}, 1});
  keeping.on_logged(2, {Index{1}, Term{2}, 1});
  keeping.on_logged(3, {Index{1}, Term{1}, 1});
  EXPECT_EQ(keeping.safe(*entry), 0);
  keeping.on_synced(writes);
  EXPECT_EQ(keeping.safe(*entry), 1);
}

TEST_F(Replies, AnExtraIsNoCopyIfAFootholdSkippedItsEntry) {
  replies::Keeping keeping(context, roster, repair, log, *this);
  const MadeBody body = make_body(1);
  deliver(body);
  const consensus::EntryPtr entry = log.hold({Term{2}, 0, 0, {body.ref}}, Index{1}, true);
  keeping.on_named(entry);
  log.skip_to({Index{1}, Term{2}, 0, founding().membership});
  keeping.poll();
  keeping.on_synced(writes);
  EXPECT_FALSE(keeping.has_news());
}

}  // namespace
}  // namespace tessera
