// The edges of waiting lists. list_model_test.cpp has the rules at large.
#include "tessera/tickets/inventory/waiting_list.h"

#include <numeric>
#include <random>
#include <set>

#include "tessera/compat/api/previous_commands.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct ListTest : testing::Test, Rig {
  // It opens in a second.
  void open_list(Manifest manifest, uint32_t max_offers = 0) {
    manifest.terms.opens_at = kStart + 1000;
    create(manifest);
    get<ListInfo>(SetList{max_offers});
  }
  ListEntry join(BuyerId buyer, uint16_t seats = 1) {
    return get<ListEntry>(JoinList{buyer, {{seats}}});
  }
  ListEntry entry(BuyerId buyer) { return get<ListEntry>(ReadListEntry{buyer}); }
  ListInfo info() { return get<ListInfo>(ReadList{}); }
  std::vector<Offer> offers(uint64_t after = 0) { return get<OfferPage>(ReadOffers{after}).offers; }
};

TEST(ListDraw, AShellGivesTheSameCommitmentAndLot) {
  DrawBytes secret{};
  std::iota(secret.begin(), secret.end(), 0);
  EXPECT_EQ(hex_of(secret), "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f");
  EXPECT_EQ(hex_of(commitment_to(secret)),
            "6c86c6aac5fb24bcf5d9939cb7d7d5645ce39418f449e03b262dd4fa14b4b92b");
  EXPECT_EQ(Draw(secret).lot_of(7), 0xcea26e54e4d2c5d);
  EXPECT_EQ(Draw(secret).lot_of(UINT64_MAX), 0xb8b9c6e0b038e1c);
}

TEST(ListDraw, EachEventAndEachKeyHasItsOwnSecret) {
  std::set<DrawBytes> secrets;
  for (const char* key : {"one", "two"}) {
    for (const EventId event : {1, 2}) {
      for (const UnixMs time : {kStart, kStart + 1})
        secrets.insert(HoldCipher(bytes_of(key)).secret_of(event, time));
    }
  }
  EXPECT_EQ(secrets.size(), 8);
}

TEST(ListQueueOrder, EqualLotsGoByBuyerWhateverIsTakenOut) {
  std::mt19937_64 random(1);
  Entries entries;
  ListQueue queue;
  std::set<std::pair<Rank, BuyerId>> expected;
  for (BuyerId buyer = 5000; buyer > 0; --buyer) {
    const Rank rank = random() % 1000;
    queue.add({rank, entries.enter(buyer)}, entries);
    expected.emplace(rank, buyer);
    if (buyer % 3 != 0) continue;
    const auto gone = std::next(expected.begin(), static_cast<int>(random() % expected.size()));
    queue.remove(entries[entries.find(gone->second).value()].place, entries);
    expected.erase(gone);
  }
  for (const auto& [rank, buyer] : expected) {
    ASSERT_EQ(entries[queue.at(0).entry].buyer, buyer);
    queue.remove(0, entries);
  }
  EXPECT_TRUE(queue.empty());
}

TEST_F(ListTest, RefusalsComeInTheManualsOrder) {
  Manifest manifest = one_row(4, 3, 5);
  manifest.tiers.push_back({"empty", 1});
  manifest.terms.closes_at = kStart + 10;
  create(manifest);
  const auto refusal = [&](Wanted wanted) { return status(JoinList{1, wanted}); };
  for (const Wanted wanted : {Wanted{}, Wanted{{63}}, Wanted{{}, {0, 257}}, Wanted{{1}, {0, 1}},
                              Wanted{{.allow_split = true}, {0, 1}}}) {
    EXPECT_EQ(refusal(wanted), Status::kInvalid);
  }
  for (const Command& command :
       {Command{JoinList{1, {{1}}}}, Command{LeaveList{}}, Command{ReadList{}},
        Command{ReadListEntry{}}, Command{ReadOffers{}}, Command{ExportList{}}}) {
    EXPECT_EQ(status(command), Status::kNoWaitingList) << name_of(command);
  }
  get<ListInfo>(SetList{});
  EXPECT_EQ(status(ReadListEntry{1}), Status::kNotJoined);
  EXPECT_EQ(status(ReadOffers{0, 0}), Status::kInvalid);
  EXPECT_EQ(status(ReadOffers{1}), Status::kCursorTooOld);
  for (const Wanted wanted : {Wanted{{1, 1}}, Wanted{{1, {}, 2}}, Wanted{{}, {1, 1}}})
    EXPECT_EQ(refusal(wanted), Status::kUnknownSeat);
  EXPECT_EQ(refusal({{1, {}, 1}}), Status::kNoSeats);
  EXPECT_EQ(refusal({{4}}), Status::kOverLimit);
  wait(10);
  EXPECT_EQ(refusal({{4}}), Status::kClosed);
  call(CancelEvent{});
  EXPECT_EQ(refusal({{4}}), Status::kCancelled);
  EXPECT_EQ(status(SetList{1}), Status::kCancelled);
  create(series_manifest({}), series_id(1, 0));
  EXPECT_EQ(status(SetList{}, series_id(1, 0)), Status::kInvalid);
}

TEST_F(ListTest, BeforeTheSwitchItsCommandsAreUnknown) {
  for (const Command& command : {Command{SetList{}}, Command{JoinList{}}, Command{FreezeHolds{}}})
    EXPECT_EQ(previous::first_format_with(encode(command)), 6) << name_of(command);
}

TEST_F(ListTest, NothingGivesTheDrawAwayBeforeItsTime) {
  open_list(one_row(1));
  EXPECT_EQ(join(1).position, 0);
  wait(999);
  EXPECT_EQ(entry(1).position, 0);
  EXPECT_FALSE(info().secret);
  const DrawBytes commitment = info().commitment;
  wait(1);
  EXPECT_EQ(commitment_to(info().secret.value()), commitment);
}

TEST_F(ListTest, WhoeverMayKnowTheSecretGoesToTheBack) {
  open_list(one_row(1));
  set_forward(1000);
  ASSERT_TRUE(info().secret);
  set_back(500);
  EXPECT_FALSE(join(1).in_draw);
  get<Amended>(Amend{.opens_at = now() + 5000});
  restart();
  EXPECT_FALSE(join(2).in_draw);
}

TEST_F(ListTest, TheOpeningIsSpreadOverItsMilliseconds) {
  open_list(one_row(100));
  for (BuyerId buyer = 0; buyer < 200; ++buyer) join(buyer);
  wait(1002);
  const std::vector<Offer> made = offers();
  ASSERT_EQ(made.size(), 3 * kEntriesPerRound);
  EXPECT_EQ(made.front().deadline, kStart + 2000);
  EXPECT_EQ(made.back().deadline, kStart + 2002);
  const Draw draw(info().secret.value());
  EXPECT_TRUE(std::ranges::is_sorted(made, {},
                                     [&](const Offer& offer) { return draw.lot_of(offer.buyer); }));
  EXPECT_EQ(status(HoldSeats{999, {{99, 1}}}), Status::kOthersWaiting);
}

TEST_F(ListTest, LatePositionsAreExactInALongLine) {
  open_list(one_row(1));
  join(0, 2);
  wait(1000);
  for (BuyerId buyer = 1; buyer < 10'000; ++buyer) ASSERT_EQ(join(buyer, 2).position, buyer + 1);
  for (BuyerId buyer = 1; buyer < 10'000; buyer += 2) call(LeaveList{buyer});
  restart();
  for (BuyerId buyer = 0; buyer < 10'000; buyer += 2)
    ASSERT_EQ(entry(buyer).position, buyer / 2 + 1);
}

TEST_F(ListTest, AFullListRefusesOnlyNewBuyers) {
  open_list(one_row(1));
  join(0);
  // As if they had joined and left. That spares the test most of the time and memory.
  auto& entries = const_cast<Entries&>(seats().list()->line().entries());
  for (BuyerId buyer = 1; buyer < 9'999'999; ++buyer) {
    entries.prefetch_find(buyer + 16);
    entries.enter(buyer);
  }
  EXPECT_EQ(join(20'000'000).state, EntryState::kWaiting);
  EXPECT_EQ(status(JoinList{20'000'001, {{1}}}), Status::kListFull);
  EXPECT_EQ(join(5).state, EntryState::kWaiting);
  EXPECT_EQ(info().entries, 10'000'000);
}

TEST_F(ListTest, AnEntryThatCannotFitLocksNothingAndLetsTheGroupSleep) {
  open_list(one_row(3));
  join(1, 4);
  EXPECT_EQ(group().tenants().rounds_due_by(), kStart + 1020);
  EXPECT_TRUE(group().ages_holds());
  wait(1000);
  EXPECT_FALSE(group().ages_holds());
  restart();
  EXPECT_FALSE(group().ages_holds());
  buy(hold(2, {0, 3}));
  join(3);
  EXPECT_FALSE(group().ages_holds());
  call(Refund{1});
  EXPECT_TRUE(group().ages_holds());
}

TEST_F(ListTest, AddedSeatsAndAnOpenedChannelAreOffered) {
  open_list(one_row(2));
  call(SetAside{"press", {{0, 2}}});
  wait(1000);
  join(1);
  join(2, 2);
  join(3, 2);
  get<Held>(HoldSeats{.buyer = 4, .seats = {{0, 1}}, .channel = "press"});
  wait(1);
  EXPECT_TRUE(offers().empty());
  call(OpenChannel{"press"});
  wait(1);
  EXPECT_EQ(offers().size(), 1);
  get<Amended>(AddSeats{pack(grid_manifest(1, 2, 2, 0, 100))});
  wait(1);
  EXPECT_EQ(entry(2).hold.value().places, (Places{{{2, 2}}}));
  EXPECT_EQ(entry(3).position, 1);
}

TEST_F(ListTest, AnExchangeCannotPassTheLine) {
  create(one_row(2));
  const OrderId order = buy(hold(1, {0, 1})).order;
  get<ListInfo>(SetList{});
  join(2);
  EXPECT_EQ(status(HoldBest{.buyer = 1, .count = 1, .replaces = {0, order}}),
            Status::kOthersWaiting);
}

TEST_F(ListTest, ARetryOfAJoinDoesNotUndoLeaving) {
  open_list(one_row(1));
  const Bytes command = encode(Command{JoinList{1, {{1}}}});
  const Request request{
      .kind = RequestKind::kWrite, .scope = kEvent, .id = {{7, 7}, 0}, .command = command};
  const Result first = run(request);
  call(LeaveList{1});
  restart();
  EXPECT_EQ(run(request), first);
  EXPECT_EQ(entry(1).state, EntryState::kLeft);
}

TEST_F(ListTest, AStandbyOffersNothingAndARestoreKnowsLostCursors) {
  group().raise_format(format);
  open_list(one_row(3), 1);
  for (const BuyerId buyer : {1, 2, 3}) join(buyer);
  wait(1000);
  buy({offers().at(0).hold});
  checkpoint();
  wait(1);
  const Offer lost = offers().at(1);
  set_back(1);
  crash();
  group().note_restore(now(), kEvent);
  wait(5000);
  EXPECT_EQ(info().offers, 1);
  EXPECT_EQ(status(ReadOffers{lost.hold_number}), Status::kCursorTooOld);

  const Bytes command = encode(Command{LeaveList{9}});
  group().note_write({.kind = RequestKind::kWrite, .scope = kEvent, .command = command});
  wait(1);
  const Offer again = offers(1).at(0);
  EXPECT_EQ(again.buyer, lost.buyer);
  EXPECT_NE(again.hold, lost.hold);
  EXPECT_EQ(status(ReadOffers{lost.hold_number}), Status::kCursorTooOld);
  EXPECT_EQ(info().cursor, again.hold_number);
}

TEST_F(ListTest, ABotCannotKeepAPairByTakingItsSeatsInTurn) {
  create(one_row(2));
  get<ListInfo>(SetList{});
  const std::array holds{hold(666, {0, 1}).hold, hold(666, {1, 1}).hold};
  join(1, 2);
  ASSERT_EQ(status(Release{holds[0]}), Status::kOk);
  wait(300);
  EXPECT_EQ(status(HoldSeats{666, {{0, 1}}}), Status::kOthersWaiting);
  EXPECT_EQ(status(HoldBest{667, 1}), Status::kOthersWaiting);
  wait(700);
  EXPECT_EQ(entry(1).hold.value().places, (Places{{{0, 2}}}));
}

TEST_F(ListTest, NorByJoiningForOneSeatAgainAndAgain) {
  create(one_row(2));
  get<ListInfo>(SetList{});
  join(666);
  join(667);
  wait(1);
  join(1, 2);
  get<ListEntry>(LeaveList{666});
  join(666);
  get<ListEntry>(LeaveList{666});  // That does not make it a newcomer.
  join(666);
  restart();
  wait(300);
  EXPECT_EQ(entry(666).state, EntryState::kWaiting);
  wait(700);
  EXPECT_EQ(entry(1).state, EntryState::kOffered);
  EXPECT_EQ(entry(666).state, EntryState::kWaiting);
}

TEST_F(ListTest, NorCanItKeepStandingPlacesOrSeatsThatAreApart) {
  create(one_row(3, 0, 2));
  get<ListInfo>(SetList{});
  buy(hold(2, {1, 1}));
  const HoldId kept = get<Held>(HoldSeats{666, {{0, 1}, {2, 1}}, {0, 2}}).hold;
  get<ListEntry>(JoinList{3, {{}, {0, 2}}});
  get<ListEntry>(JoinList{4, {{.count = 2, .allow_split = true}}});
  ASSERT_EQ(status(Release{kept, Places{{{0, 1}}, {0, 1}}}), Status::kOk);
  EXPECT_EQ(status(HoldSeats{666, {{0, 1}}}), Status::kOthersWaiting);
  EXPECT_EQ(status(HoldStanding{666, {0, 1}}), Status::kOthersWaiting);
  wait(1000);
  EXPECT_EQ(info().live_offers, 2);
}

TEST_F(ListTest, ASeatThatNoEntryCanUseAnyMoreGoesToAnybody) {
  create(one_row(5));
  get<ListInfo>(SetList{});
  const Held middle = hold(2, {1, 3});
  join(3);
  wait(1);
  get<ListEntry>(LeaveList{3});
  join(1, 2);
  join(3);
  wait(1);
  EXPECT_EQ(entry(3).state, EntryState::kWaiting);
  EXPECT_EQ(status(HoldSeats{4, {{4, 1}}}), Status::kOthersWaiting);
  buy(middle);
  wait(1);
  EXPECT_EQ(entry(3).hold.value().places, (Places{{{0, 1}}}));
  EXPECT_EQ(status(HoldSeats{4, {{4, 1}}}), Status::kOk);
}

TEST_F(ListTest, AnEntryThatAwaitsASeatHoldsUpNobodysFirstTurn) {
  create(one_row(2));
  get<ListInfo>(SetList{});
  const HoldId first = hold(2, {0, 1}).hold;
  join(3);
  wait(1);
  get<ListEntry>(LeaveList{3});
  for (const auto& [buyer, seats] : {std::pair(1, 2), {3, 1}, {4, 1}}) join(buyer, seats);
  wait(1);
  EXPECT_EQ(entry(4).state, EntryState::kOffered);
  EXPECT_EQ(status(Release{first}), Status::kOk);
  get<ListEntry>(LeaveList{1});
  wait(1);
  EXPECT_EQ(entry(3).state, EntryState::kOffered);
}

TEST_F(ListTest, ARoomReachesAcrossTheStripsOfALongRow) {
  create(one_row(200));
  get<ListInfo>(SetList{});
  buy(hold(2, {0, 40}));
  const Held middle = hold(3, {41, 60});
  buy(hold(4, {102, 98}));
  join(1, kMaxParty);
  for (const SeatNumber end : {40, 101})
    EXPECT_EQ(status(HoldSeats{5, {{end, 1}}}), Status::kOthersWaiting);
  ASSERT_EQ(status(Release{middle.hold, Places{{{41, 1}}}}), Status::kOk);
  ASSERT_EQ(status_of(call(Block{{{40, 1}}, "house"})), Status::kOk);
  EXPECT_EQ(status(HoldSeats{5, {{101, 1}}}), Status::kOk);
}

TEST_F(ListTest, KnownIssue102ARestoreIsExpectedToReopenADrawWhoseSecretIsKnown) {
  group().raise_format(format);
  open_list(one_row(1));
  checkpoint();
  get<Amended>(Amend{.opens_at = now()});
  wait(1);
  const DrawBytes known = info().secret.value();
  crash();
  group().note_restore(now(), kEvent);
  EXPECT_EQ(info().commitment, commitment_to(known));
  EXPECT_TRUE(join(666).in_draw);
}

TEST_F(ListTest, KnownIssue103ListsThatOpenTogetherAreExpectedToAddUpTheirRounds) {
  constexpr uint32_t kLists = 100;
  Manifest manifest = one_row(kEntriesPerRound);
  manifest.terms.opens_at = kStart + 1000;
  for (uint32_t number = 1; number <= kLists; ++number) {
    create(manifest, event_id(number, 0));
    get<ListInfo>(SetList{}, event_id(number, 0));
    for (BuyerId buyer = 0; buyer < kEntriesPerRound; ++buyer)
      get<ListEntry>(JoinList{buyer, {{1}}}, event_id(number, 0));
  }
  wait(1000);
  uint64_t made = 0;
  for (uint32_t number = 1; number <= kLists; ++number)
    made += get<ListInfo>(ReadList{}, event_id(number, 0)).offers;
  EXPECT_EQ(made, kLists * kEntriesPerRound);
}

TEST_F(ListTest, TheDatesOfASeriesTakeAHundredEntriesAMillisecondInAll) {
  constexpr DateNumber kDates = 30;
  constexpr BuyerId kFans = 15;
  const std::array tours{series_id(1, 0), series_id(2, 0)};
  Manifest manifest = one_row(kFans);
  manifest.terms.opens_at = kStart + 1000;
  for (const EventId tour : tours) {
    create(series_manifest({}), tour);
    for (DateNumber date = 1; date <= kDates; ++date) {
      create(manifest, date_id(tour, date));
      get<ListInfo>(SetList{}, date_id(tour, date));
      for (BuyerId buyer = 0; buyer < kFans; ++buyer)
        get<ListEntry>(JoinList{buyer, {{1}}}, date_id(tour, date));
    }
  }
  const auto expect_in_each_tour = [&](uint64_t offers) {
    for (const EventId tour : tours) {
      uint64_t made = 0;
      for (DateNumber date = 1; date <= kDates; ++date)
        made += get<ListInfo>(ReadList{}, date_id(tour, date)).offers;
      EXPECT_EQ(made, offers);
    }
  };
  wait(1000);
  expect_in_each_tour(100);
  restart();
  wait(3);
  expect_in_each_tour(400);
  wait(2);
  expect_in_each_tour(kDates * kFans);
}

TEST_F(ListTest, ReplicasThatDifferOnlyInTheirListsFindOut) {
  open_list(one_row(1));
  const Checksum before = seats().digest_of_seats();
  join(1);
  const Checksum after = seats().digest_of_seats();
  EXPECT_NE(before, after);
  restart();
  EXPECT_EQ(seats().digest_of_seats(), after);
}

TEST_F(ListTest, ACheckpointWritesOnlyTheNewRecordsAndArchivingDeletesAll) {
  const auto stored_bytes = [&] {
    size_t bytes = 0;
    store().view()->scan(state::Key::of_event(kEvent, kListTable), {},
                         [&](ByteView, ByteView page) {
                           bytes += page.size();
                           return true;
                         });
    return bytes;
  };
  open_list(one_row(1));
  for (BuyerId buyer = 0; buyer < 3000; ++buyer) join(buyer);
  checkpoint();
  const size_t before = stored_bytes();
  EXPECT_LT(before, 3000 * 24);
  join(3000);
  checkpoint();
  EXPECT_LT(stored_bytes() - before, 32);
  ASSERT_EQ(status(Archive{.force = true}), Status::kOk);
  wait(2000);
  EXPECT_EQ(stored_bytes(), 0);
  EXPECT_FALSE(group().ages_holds());
}

}  // namespace
}  // namespace tessera::inventory
