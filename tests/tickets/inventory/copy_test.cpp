// A copy of an event that changes while it is being made.
#include "tessera/tickets/inventory/copy.h"

#include <thread>

#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct Copy : testing::Test, Rig {
  void send(CopyStage stage) {
    const CopyUpdate update = mark.advance(seats(), stage).value();
    for (const Bytes& suffix : update.gone) erase_in_copy(target.store(), kEvent, suffix);
    for (const KeyRange& range : update.ranges) {
      store().view()->scan(all, range.from, [&](ByteView suffix, ByteView value) {
        if (!range.until.empty() && text_of(suffix) >= text_of(range.until)) return false;
        target.store().put(state::Key(all).add(suffix), value);
        return true;
      });
    }
  }

  // Each key, with its value's checksum.
  std::map<Bytes, uint64_t> contents(Rig& rig) const {
    std::map<Bytes, uint64_t> found;
    rig.store().view()->scan(all, {}, [&](ByteView suffix, ByteView value) {
      found[copy_of(suffix)] = checksum_of(value).value;
      return true;
    });
    return found;
  }

  tenants::Chore prepare_load() {
    const Bytes image =
        get_stored(*store().view(), state::Key::of_event(kEvent, kImageTable), "an image");
    return target.receive(tenants::Pair{Bytes{kImageTable}, image});
  }

  void expect_a_true_copy() {
    EXPECT_TRUE(contents(target) == contents(*this));
    target.receive(tenants::Whole{});
    EXPECT_EQ(target.seats().digest(), seats().digest());
  }

  const state::Key all = state::Key::whole_event(kEvent);
  CopyMark mark;
  Rig target{1};
};

TEST_F(Copy, APayloadThatIsErasedMeanwhileIsShreddedThereToo) {
  create(one_row(4));
  const OrderId first = buy(hold(1, {0, 1}), "A", "first").order;
  buy(hold(2, {1, 1}), "B", "kept");
  send(CopyStage::kBulk);
  const OrderId third = buy(hold(3, {2, 1}), "C", "third").order;
  ASSERT_EQ(status(ErasePayload{first}), Status::kOk);
  send(CopyStage::kMore);
  ASSERT_EQ(status(ErasePayload{third}), Status::kOk);
  buy(hold(4, {3, 1}), "D", "late");
  send(CopyStage::kImage);
  EXPECT_EQ(target.store().shreddings(), 2);
  expect_a_true_copy();
}

TEST_F(Copy, AnotherThreadMayPrepareTheLoad) {
  create(one_row(4));
  send(CopyStage::kBulk);
  buy(hold(1, {0, 1}), "A", "first");
  send(CopyStage::kImage);
  const std::jthread other(prepare_load());
  expect_a_true_copy();
}

TEST_F(Copy, ALoadThatWasPreparedGoesWithItsCopy) {
  create(one_row(4));
  send(CopyStage::kBulk);
  send(CopyStage::kImage);
  const std::function<void()> late = prepare_load();
  target.tenant().settle({.stay = tenants::Stay::kArriving});
  target.tenant().settle({.stay = tenants::Stay::kAway});
  hold(1, {0, 1});
  send(CopyStage::kBulk);
  send(CopyStage::kImage);
  late();
  expect_a_true_copy();
}

TEST_F(Copy, AWaitingListFollowsAtEveryStage) {
  create(one_row(4));
  call(SetList{2});
  BuyerId buyer = 0;
  const auto go_on = [&] {
    for (int joins = 0; joins < 2000; ++joins) call(JoinList{++buyer, {{1}}});
    call(LeaveList{buyer - 5});
    wait(1000);
  };
  for (const CopyStage stage : {CopyStage::kBulk, CopyStage::kMore, CopyStage::kImage}) {
    go_on();
    send(stage);
  }
  expect_a_true_copy();
  go_on();
  const CopyUpdate update = mark.advance(seats(), CopyStage::kChanges).value();
  for (const KeyRange& range : update.ranges) {
    store().view()->scan(all, range.from, [&](ByteView suffix, ByteView value) {
      if (text_of(suffix) >= text_of(range.until)) return false;
      target.receive(tenants::Pair{suffix, value});
      return true;
    });
  }
  target.restart();
  EXPECT_EQ(target.seats().digest(), seats().digest());
  EXPECT_EQ(target.seats().state().live_offers(), 2);
}

TEST_F(Copy, TheFeedMayTurnOverBeforeTheImage) {
  create(one_row(4));
  hold(1, {0, 1});
  send(CopyStage::kBulk);
  Event& event = seats();
  for (uint64_t changes = 0; changes < kFeedRetention; ++changes)
    event.commit(now(), record::Paused{false});
  send(CopyStage::kImage);
  expect_a_true_copy();
}

}  // namespace
}  // namespace tessera::inventory
