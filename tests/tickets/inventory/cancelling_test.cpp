// Cancelling refunds in bulk. Callers must see just what a refund of each order would show them.
#include "tessera/tickets/inventory/order_feed.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

// A sale with orders of every kind: whole, partly or wholly refunded or passed on, at two prices,
// standing, from a channel, and on blocked seats. Some buyers have live holds too.
struct MixedSale : Rig {
  static constexpr api::BuyerId kBuyers = 50;

  MixedSale() {
    create(api::grid_manifest(4, 10, 100, 1000));
    EXPECT_EQ(status(api::AddConsumer{"books"}, api::kCatalogue), api::Status::kOk);
    EXPECT_EQ(status(api::SetAside{"club", {{3000, 1000}}, {}, {{0, 400}}}), api::Status::kOk);
    for (uint32_t turn = 0; turn < 1000; ++turn) {
      if (turn == 500) {
        EXPECT_EQ(status(api::Amend{.prices = {{0, 7000}}}), api::Status::kOk);
      }
      sell(turn, turn < 750 ? "" : "club");
    }
    EXPECT_EQ(status(api::Block{.seats = {{2901, 200}}, .reason = "rain", .even_taken = true}),
              api::Status::kOk);
  }

  void sell(uint32_t turn, const std::string& channel) {
    const api::BuyerId buyer = turn % kBuyers;
    const bool stands = turn % 5 == 0;
    const auto held = stands ? get<api::Held>(api::HoldStanding{buyer, {0, 4}, channel})
                             : get<api::Held>(api::HoldSeats{
                                   .buyer = buyer, .seats = {{4 * turn, 4}}, .channel = channel});
    if (turn % 7 == 0) return live.push_back(held.hold);
    const api::OrderId order = buy(held).order;
    const api::Places one = stands ? api::Places{{}, {0, 1}} : api::Places{{{4 * turn + 1, 1}}};
    if (turn % 7 == 1) get<api::Refunded>(api::Refund{order});
    if (turn % 7 == 2) get<api::Refunded>(api::Refund{order, one});
    if (turn % 7 == 3 || turn % 7 == 4) {
      get<api::OrderChanged>(api::ChangeOrder{
          .order = order, .pass = turn % 7 == 3 ? one : held.places, .to = (buyer + 1) % kBuyers});
    }
  }

  api::Refunded end_one_by_one() {
    EXPECT_EQ(status(api::Pause{}), api::Status::kOk);
    for (const api::HoldId hold : live) EXPECT_EQ(status(api::Release{hold}), api::Status::kOk);
    api::Refunded sum;
    for (api::OrderId order = 1; order <= seats().state().orders().count(); ++order) {
      const auto one = get<api::Refunded>(api::Refund{order});
      sum = {sum.places + one.places, sum.amount + one.amount};
    }
    return sum;
  }

  // Both feeds, the export, the seat maps, the totals and the buyers.
  std::vector<Bytes> all_that_callers_see() {
    std::vector<Bytes> seen{encode(total()), encode(get<api::SeatMap>(api::ReadSeatMap{})),
                            encode(get<api::SeatMap>(api::ReadSeatMap{"club"}))};
    for (api::Cursor after = 0; after < seats().journal().cursor(); after += 7)
      seen.push_back(encode(get<api::ChangePage>(api::ReadChanges{after, 7})));
    for (api::OrderId after = 0; after < seats().state().orders().count(); after += 100)
      seen.push_back(encode(get<api::OrderPage>(api::ExportOrders{.after = after, .limit = 100})));
    for (api::BuyerId buyer = 0; buyer < kBuyers; ++buyer)
      seen.push_back(encode(get<api::BuyerInfo>(api::ReadBuyer{buyer})));
    for (uint64_t count = 1; count <= OrderFeed(seats()).length(); ++count)
      seen.push_back(encode(OrderFeed(seats()).record(count)));
    return seen;
  }

  std::vector<api::HoldId> live;
};

TEST(Cancelling, ShowsWhatRefundingEachOrderWould) {
  MixedSale refunded;
  MixedSale cancelled;
  refunded.wait(5);
  cancelled.wait(5);
  EXPECT_EQ(cancelled.get<api::Refunded>(api::CancelEvent{}), refunded.end_one_by_one());
  const std::vector<Bytes> expected = refunded.all_that_callers_see();
  EXPECT_EQ(cancelled.all_that_callers_see(), expected);

  const Checksum digest = cancelled.seats().digest();
  for (const bool from_image : {false, true}) {
    if (from_image) cancelled.seats().save_image();
    cancelled.restart();
    EXPECT_EQ(cancelled.seats().digest(), digest) << from_image;
    EXPECT_EQ(cancelled.all_that_callers_see(), expected) << from_image;
  }
}

TEST(Cancelling, KeepsOnlyTheNumberOfAnOrderThatWasWhole) {
  constexpr uint32_t kOrders = 2000;
  Rig rig;
  rig.create(api::grid_manifest(2, 10, 100));
  for (uint32_t seat = 0; seat < kOrders; ++seat) rig.buy(rig.hold(seat, {seat, 1}));
  EXPECT_EQ(rig.get<api::Refunded>(api::CancelEvent{}).places, kOrders);
  EXPECT_EQ(OrderFeed(rig.seats()).length(), 2 * kOrders);
  const OrderEdits& edits = rig.seats().state().edits();
  EXPECT_EQ(edits.singles().size() + edits.cancellation().partly_gone.size(), 0);
}

}  // namespace
}  // namespace tessera::inventory
