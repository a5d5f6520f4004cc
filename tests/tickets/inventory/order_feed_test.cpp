// The feed of orders in one group. tests/sim follows it through moves and backups.
#include "tessera/compat/api/previous_commands.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using api::RecordKind;

class OrdersFeed : public testing::Test, public Rig {
 protected:
  using Records = std::vector<api::FeedRecord>;
  OrdersFeed() { create(one_row(100)); }

  Records unread(uint32_t limit = 1000) {
    return get<api::FeedPage>(api::ReadFeed{books, limit}, api::group_scope(0)).records;
  }
  // With a receipt from before any restore.
  api::Status acknowledge(const api::FeedRecord& record) {
    return status(api::Acknowledge{books, record.id}, record.event);
  }
  void refund(api::OrderId order, api::SeatNumber seat) {
    get<api::Refunded>(api::Refund{order, api::Places{{{seat, 1}}}});
  }
  std::vector<api::Consumer> consumers() {
    return get<api::ConsumerList>(api::ListConsumers{}, api::kCatalogue).consumers;
  }
  api::Consumer add(const std::string& name) {
    EXPECT_EQ(status(api::AddConsumer{name}, api::kCatalogue), api::Status::kOk);
    return consumers().back();
  }

  api::Consumer books = add("books");
};

TEST_F(OrdersFeed, EachRecordHasItsOrderAsItWasThen) {
  Records expected;
  const auto note = [&](RecordKind kind, api::OrderId id) {
    api::Order order = get<api::Order>(api::ReadOrder{id});
    order.payload.clear();
    expected.push_back({kEvent, expected.size() + 1, expected.size(), kind, now(), order});
  };
  buy(hold(1, {0, 4}), "cart", "secret");
  note(RecordKind::kPurchased, 1);
  wait(5);
  refund(1, 0);
  refund(1, 0);
  note(RecordKind::kRefunded, 1);
  const api::HoldId better = hold(1, {9, 1}).hold;
  get<api::OrderChanged>(api::ChangeOrder{
      .order = 1, .give_up = {{{3, 1}}}, .hold = better, .pass = {{{1, 1}}}, .to = 2});
  note(RecordKind::kExchanged, 1);
  note(RecordKind::kTaken, 2);
  note(RecordKind::kReceived, 3);
  buy(hold(1, {20, 4}));
  note(RecordKind::kPurchased, 4);
  get<api::OrderChanged>(
      api::ChangeOrder{.order = 4, .give_up = {{{20, 1}}}, .pass = {{{21, 1}}}, .to = 2});
  note(RecordKind::kTransferred, 4);
  note(RecordKind::kReceived, 5);
  get<api::OrderChanged>(api::ChangeOrder{.order = 4, .pass = {{{22, 1}}}, .to = 2});
  note(RecordKind::kTransferred, 4);
  note(RecordKind::kReceived, 6);
  seats().save_image();
  get<api::Refunded>(api::CancelEvent{});
  for (api::OrderId order = 1; order <= 6; ++order) note(RecordKind::kRefunded, order);
  ASSERT_EQ(status(api::ErasePayload{1}), api::Status::kOk);
  EXPECT_EQ(unread(), expected);

  EXPECT_EQ(acknowledge(expected[1]), api::Status::kOk);
  EXPECT_EQ(acknowledge(expected[0]), api::Status::kOk);
  EXPECT_EQ(status(api::Acknowledge{books, expected.back().id + 1}), api::Status::kInvalid);
  const Checksum before = group().digest();
  restart();
  EXPECT_EQ(group().digest(), before);
  EXPECT_EQ(unread(), Records(expected.begin() + 2, expected.end()));
}

TEST_F(OrdersFeed, APackageTellsAnExchangeFromARefund) {
  constexpr api::EventId kTour = api::series_id(1, 0);
  constexpr api::EventId kNight = api::date_id(kTour, 1);
  create(api::series_manifest({.hold_ms = 500}), kTour);
  create(one_row(8), kNight);
  const auto held = get<api::Held>(api::HoldPackage{1, {{kNight}}, api::Best{2}}, kTour);
  get<api::Purchased>(api::Purchase{held.hold}, kTour);
  const api::SeatNumber seat = held.parts[0].places.seats[0].first;
  const api::HoldId other = get<api::Held>(api::HoldBest{1, 1}, kNight).hold;
  get<api::OrderChanged>(api::ChangeOrder{.order = 1, .give_up = {{{seat, 1}}}, .hold = other},
                         kNight);
  get<api::OrderChanged>(api::ChangeOrder{.order = 1, .give_up = {{{seat + 1, 1}}}}, kNight);
  get<api::Refunded>(api::Refund{1}, kTour);
  std::map<api::EventId, std::vector<RecordKind>> kinds;
  for (const api::FeedRecord& record : unread()) kinds[record.event].push_back(record.kind);
  using enum RecordKind;
  EXPECT_EQ(kinds[kTour], (std::vector{kPurchased, kExchanged, kRefunded, kRefunded}));
  EXPECT_EQ(kinds[kNight], (std::vector{kPurchased, kExchanged, kTaken, kRefunded, kRefunded}));
}

TEST_F(OrdersFeed, APurchaseShowsTheRefundsFromBeforeTheSwitch) {
  format = kPreviousFormat;
  buy(hold(1, {0, 4}));
  refund(1, 0);
  EXPECT_TRUE(api::previous::lacks(encode(api::Command(api::Acknowledge{books, 1})), format));
  format = kLogFormat;
  refund(1, 1);
  const Records records = unread();
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records[0].order.refunded_total, 100U);
  EXPECT_EQ(records[1].order.refunded_total, 200U);
}

TEST_F(OrdersFeed, ARestoreRepeatsWhatItKeptVoidsWhatItLostAndReusesNoId) {
  buy(hold(1, {0, 4}));
  refund(1, 0);
  const Records kept = unread();
  acknowledge(kept.back());
  checkpoint();
  refund(1, 1);
  const api::FeedRecord lost = unread().back();
  crash();
  group().note_restore(now(), kEvent);
  wait(10);
  refund(1, 2);
  EXPECT_EQ(acknowledge(lost), api::Status::kOk);
  EXPECT_EQ(acknowledge(kept.back()), api::Status::kOk);
  restart();

  const Records records = unread();
  ASSERT_EQ(records.size(), 5U);
  EXPECT_EQ(records[0], (api::FeedRecord{api::kCatalogue, now(), 0, RecordKind::kRestored}));
  EXPECT_EQ(Records(records.begin() + 1, records.begin() + 3), kept);
  EXPECT_EQ(records[3].kind, RecordKind::kRestored);
  EXPECT_EQ(records[3].previous, lost.previous);
  EXPECT_GT(records[3].id, lost.id);
  EXPECT_EQ(records[4].previous, records[3].id);
  EXPECT_EQ(records[4].order, get<api::Order>(api::ReadOrder{1}));
  const auto page = get<api::FeedPage>(api::ReadFeed{books}, api::group_scope(0));
  for (const auto& [event, record, era] : page.receipt.last)
    EXPECT_EQ(status(api::Acknowledge{books, record, era}, event), api::Status::kOk);
  EXPECT_EQ(unread(), Records{});
}

TEST_F(OrdersFeed, ARestoreThatLeapsTwiceHasOneRecord) {
  buy(hold(1, {0, 4}));
  group().note_restore(now(), kEvent);
  wait(10);
  const api::FeedRecord of_spare = unread().back();
  wait(5000);
  const Bytes first_write = encode(api::Command{api::Pause{}});
  group().note_write({.from_operator = true, .scope = kEvent, .command = first_write});
  ASSERT_EQ(seats().numbering().leaps().size(), 2U);
  refund(1, 0);

  const Records records = unread();
  ASSERT_EQ(records.size(), 4U);
  EXPECT_EQ(records[2].kind, RecordKind::kRestored);
  // So a consumer that has read the spare deletes that record too.
  EXPECT_EQ(records[2].previous, of_spare.previous);
  EXPECT_GT(records[2].id, of_spare.id);
  EXPECT_EQ(records[3].previous, records[2].id);
  EXPECT_EQ(records[3].order, get<api::Order>(api::ReadOrder{1}));
}

TEST_F(OrdersFeed, EachConsumersLagIsWhatItHasNotAcknowledged) {
  add("mail");
  const auto lags = [this] {
    return get<api::ConsumerList>(api::ReadLags{consumers()}, api::group_scope(0)).lags;
  };
  EXPECT_EQ(lags(), std::vector<api::Lag>(2));
  constexpr api::EventId kOther = kEvent + api::event_id(1, 0);
  create(one_row(1), kOther);
  buy(hold(1, {0, 4}));
  acknowledge(unread().back());
  wait(10);
  get<api::Purchased>(api::Purchase{get<api::Held>(api::HoldBest{1, 1}, kOther).hold}, kOther);
  wait(10);
  refund(1, 0);
  EXPECT_EQ(lags(), (std::vector<api::Lag>{{2, kStart + 10}, {3, kStart}}));
  for (const api::FeedRecord& record : unread()) acknowledge(record);
  EXPECT_EQ(lags().front(), api::Lag{});

  group().note_restore(now(), kOther);
  wait(10);
  EXPECT_EQ(lags().front(), (api::Lag{unread().size(), kStart}));
  const api::ReadLags too_many{std::vector<api::Consumer>(api::kMaxConsumers + 1)};
  EXPECT_EQ(status(too_many, api::group_scope(0)), api::Status::kInvalid);
}

TEST_F(OrdersFeed, AConsumerThatARestoreLostHearsOfItOnceItIsAddedAgain) {
  checkpoint();
  add("mail");
  crash();
  group().note_restore(now(), kEvent);
  wait(10);
  books = add("mail");
  EXPECT_EQ(unread().at(0), (api::FeedRecord{api::kCatalogue, now(), 0, RecordKind::kRestored}));
}

TEST_F(OrdersFeed, ABusyEventStarvesNoOther) {
  constexpr api::EventId kQuiet = kEvent + api::event_id(1, 0);
  create(one_row(1), kQuiet);
  get<api::Purchased>(api::Purchase{get<api::Held>(api::HoldSeats{1, {{0, 1}}}, kQuiet).hold},
                      kQuiet);
  buy(hold(1, {0, 1}));
  std::set<api::EventId> first;
  for (int page = 0; page < 20; ++page) first.insert(unread(1).at(0).event);
  EXPECT_EQ(first.size(), 2U);
}

TEST_F(OrdersFeed, ArchivingWaitsForEachConsumerEvenWithForce) {
  buy(hold(1, {0, 4}));
  acknowledge(unread().back());
  add("mail");
  EXPECT_EQ(get<api::FeedUnread>(api::Archive{.force = true, .consumers = consumers()}).consumer,
            "mail");
  ASSERT_EQ(status(api::DropConsumer{"mail"}, api::kCatalogue), api::Status::kOk);
  refund(1, 0);
  EXPECT_EQ(get<api::FeedUnread>(api::Archive{.force = true}).consumer, "books");
  acknowledge(unread().back());
  EXPECT_EQ(status(api::Archive{.force = true, .consumers = consumers()}), api::Status::kOk);
}

TEST_F(OrdersFeed, BookmarksOfDroppedConsumersDoNotPileUp) {
  buy(hold(1, {0, 4}));
  for (uint64_t number = 1; number <= 100; ++number)
    ASSERT_EQ(status(api::Acknowledge{{std::to_string(number), number}, 1}), api::Status::kOk);
  EXPECT_EQ(seats().bookmarks().size(), 2 * api::kMaxConsumers);
  EXPECT_EQ(seats().bookmarks().back().consumer.number, 100U);
}

TEST_F(OrdersFeed, OnlyADroppedConsumerStartsAgain) {
  buy(hold(1, {0, 4}));
  acknowledge(unread().back());
  EXPECT_EQ(add("books"), books);
  ASSERT_EQ(status(api::DropConsumer{"books"}, api::kCatalogue), api::Status::kOk);
  EXPECT_EQ(status(api::DropConsumer{"books"}, api::kCatalogue), api::Status::kUnknownConsumer);
  const api::Consumer dropped = std::exchange(books, add("books"));
  ASSERT_EQ(unread().size(), 1U);
  acknowledge(unread().back());
  EXPECT_EQ(status(api::Acknowledge{dropped, 1}), api::Status::kOk);
  EXPECT_EQ(unread(), Records{});
  for (size_t count = 1; count < api::kMaxConsumers; ++count) add(std::to_string(count));
  EXPECT_EQ(status(api::AddConsumer{"more"}, api::kCatalogue), api::Status::kTooMany);
}

}  // namespace
}  // namespace tessera::inventory
