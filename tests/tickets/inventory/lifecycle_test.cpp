// Creating, saving and archiving events.
#include "tessera/tickets/inventory/tables.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct Lifecycle : testing::Test, Rig {
  EventId reserve(const std::string& name, uint64_t demand, std::optional<GroupId> group = {}) {
    return get<EventEntry>(ReserveEvent{name, {7}, demand, group, 3}, kCatalogue).event;
  }

  size_t stored_bytes(const state::Key& prefix) {
    size_t bytes = 0;
    store().view()->scan(prefix, {}, [&](ByteView key, ByteView value) {
      bytes += key.size() + value.size();
      return true;
    });
    return bytes;
  }

  // Makes two changes for each of `runs` alternate seats.
  void churn(uint32_t runs) {
    SeatRuns seats;
    for (uint32_t i = 0; i < runs; ++i) seats.push_back({2 * i, 1});
    ASSERT_EQ(status(Block{seats}), Status::kOk);
    ASSERT_EQ(status(Unblock{seats}), Status::kOk);
  }
};

TEST_F(Lifecycle, EventsGoWhereDemandIsLeast) {
  const EventId hot = reserve("hot", 100);
  EXPECT_EQ(group_of(hot), 0);
  EXPECT_EQ(group_of(reserve("warm", 60)), 1);
  EXPECT_EQ(group_of(reserve("mild", 30)), 2);
  restart();
  EXPECT_EQ(group_of(reserve("cool", 20)), 2);
  EXPECT_EQ(group_of(reserve("no forecast", 0)), 1);
  EXPECT_EQ(group_of(reserve("pinned", 1, 0)), 0);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(status(RetireEvent{hot}, kCatalogue), Status::kOk);
  }
  EXPECT_EQ(group_of(reserve("next", 40)), 0);
  restart();
  EXPECT_EQ(group_of(reserve("last", 5)), 0);
}

TEST_F(Lifecycle, ANameIsReservedOnce) {
  const EventId first = reserve("show", 5);
  const EventId second = reserve("other", 5);
  restart();
  EXPECT_EQ(reserve("show", 5), first);
  EXPECT_EQ(status(ReserveEvent{"show", {8}}, kCatalogue), Status::kNameTaken);
  EXPECT_EQ(status(ReserveEvent{"new", {8}, 0, 3, 3}, kCatalogue), Status::kInvalid);
  EXPECT_EQ(status(ReserveEvent{""}, kCatalogue), Status::kInvalid);
  EXPECT_EQ(status(FindEvent{"new"}, kCatalogue), Status::kUnknownEvent);
  EXPECT_EQ(status(RetireEvent{first + 1}, kCatalogue), Status::kUnknownEvent);
  EXPECT_EQ(get<EventEntry>(FindEvent{"other"}, kCatalogue).event, second);
  EXPECT_EQ(get<EventPage>(ListEvents{0, 1}, kCatalogue).events.size(), 1);
  EXPECT_EQ(get<EventPage>(ListEvents{first}, kCatalogue).events.at(0).name, "other");
  EXPECT_TRUE(get<EventPage>(ListEvents{second}, kCatalogue).events.empty());
  EXPECT_EQ(Rig(1).status(FindEvent{"show"}, kCatalogue), Status::kInvalid);
}

TEST_F(Lifecycle, AnEventAppearsWholeAndOnceOrNotAtAll) {
  Manifest broken = one_row(3);
  broken.sections[0].rows[0].seats[2] = "1";
  EXPECT_EQ(status(CreateEvent{pack(broken)}), Status::kInvalid);
  EXPECT_EQ(status(CreateEvent{{1, 2, 3}}), Status::kInvalid);
  EXPECT_EQ(status(CreateEvent{pack(one_row(3))}, event_id(1, 1)), Status::kInvalid);
  EXPECT_EQ(status(ReadAvailability{}), Status::kUnknownEvent);

  create(one_row(3));
  hold(1, {0, 1});
  create(one_row(3));
  EXPECT_EQ(status(CreateEvent{pack(one_row(4))}), Status::kEventExists);
  EXPECT_EQ(total(), (Counts{.free = 2, .held = 1}));
}

TEST_F(Lifecycle, ArchivingDeletesEverythingForGood) {
  create(one_row(3));
  buy(hold(1, {0, 1}), "A", "payload");
  checkpoint();
  hold(1, {1, 1});
  EXPECT_EQ(status(Archive{.force = true}), Status::kOk);
  wait(5000);
  const Checksum archived = group().digest();
  restart();
  EXPECT_EQ(group().digest(), archived);
  EXPECT_EQ(stored_bytes(state::Key::whole_event(kEvent)), 0);
  EXPECT_EQ(status(ReadOrder{1}), Status::kEventArchived);
  EXPECT_EQ(status(CreateEvent{pack(one_row(3))}), Status::kEventArchived);
}

TEST_F(Lifecycle, ReplayAfterACrashGivesTheSameAnswersAndState) {
  create(one_row(2000));
  checkpoint();
  const Checksum saved = group().digest();
  const auto work = [&] {
    churn(1000);
    return hold(1, {0, 1});
  };
  const Held held = work();
  const Checksum lost = group().digest();
  EXPECT_NE(lost, saved);
  crash();
  EXPECT_EQ(group().digest(), saved);
  EXPECT_EQ(work(), held);
  EXPECT_EQ(group().digest(), lost);
}

TEST_F(Lifecycle, ALateAnswerShowsTheMomentOfItsRead) {
  create(one_row(3));
  const std::string payload(kMaxPayloadBytes, '\0');
  const OrderId id = buy(hold(1, {0, 1}), "A", payload).order;
  restart();  // Until then the payload is in memory.
  const Capture read = start({.scope = kEvent, .command = encode(Command{ReadOrder{id}})});
  EXPECT_TRUE(read.deferred);
  EXPECT_EQ(status(Refund{id}), Status::kOk);
  EXPECT_EQ(status(Archive{.force = true}), Status::kOk);
  restart();
  const auto order = std::get<api::Order>(result_from(read.fetch().result));
  EXPECT_EQ(text_of(order.payload), payload);
  EXPECT_EQ(order.refunded_total, 0);
}

TEST_F(Lifecycle, TheFeedKeepsExactlyWhatItPromisesInBoundedSpace) {
  constexpr uint32_t kRuns = 100;
  const state::Key pages = state::Key::of_event(kEvent, kJournalTable);
  create(one_row(2 * kRuns));
  for (uint64_t changes = 0; changes < kFeedRetention; changes += 2 * kRuns) churn(kRuns);
  EXPECT_EQ(status(ReadChanges{0}), Status::kOk);
  const size_t full = stored_bytes(pages);
  restart();

  const Cursor oldest = kFeedRetention / 10;
  for (uint64_t changes = 0; changes < oldest; changes += 2 * kRuns) churn(kRuns);
  restart();
  EXPECT_LT(stored_bytes(pages), full + full / 50);
  EXPECT_EQ(status(ReadChanges{oldest - 1}), Status::kCursorTooOld);
  const auto page = get<ChangePage>(ReadChanges{oldest});
  EXPECT_EQ(page.next, oldest + kMaxItemsPerPage);
  EXPECT_EQ(page.changes.at(0), (Change{ChangeKind::kBlocked, kStart, {{{0, 1}}}}));
}

TEST_F(Lifecycle, ALostImageOrAnotherFormatIsReported) {
  create(one_row(3));
  store().erase(state::Key::of_event(kEvent, kImageTable));
  EXPECT_THROW(restart(), state::Damaged);
  store().put(state::Key::global(kFormatTable), Bytes{kFormatVersion + 1});
  EXPECT_THROW(tenants::Group(store(), 0, {}), state::DiskError);
}

}  // namespace
}  // namespace tessera::inventory
