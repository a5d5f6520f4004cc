// What operators change while an event sells. The checker's random histories cover the rest.
#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "tessera/tickets/compare/difference.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct Corrections : testing::Test, Rig {
  Manifest manifest() {
    return unpack(get<PackedManifest>(ReadManifest{}).bytes).value_or(Manifest{});
  }
  AddSeats confirmed(const Manifest& places) {
    return {pack(places), Listing::kOnlyNew, confirmation_of(manifest(), places)};
  }
  SeatRuns best(uint16_t count, std::string channel = {}, std::optional<uint16_t> section = {}) {
    return get<Held>(HoldBest{.count = count, .section = section, .channel = std::move(channel)})
        .places.seats;
  }
};

TEST_F(Corrections, LiveHoldsKeepTheirPricesDeadlinesAndCaps) {
  create(one_row(10));
  const Held bought = hold(1, {0, 1});
  const Held waiting = hold(2, {1, 1});
  EXPECT_EQ(get<Amended>(Amend{.hold_ms = 100, .prices = {{0, 250}}}).revision, 1);
  const Held later = hold(3, {2, 1});
  EXPECT_EQ(later, (Held{later.hold, later.places, 250, 100, 1}));
  wait(100);
  EXPECT_EQ(status(ReadHold{later.hold}), Status::kExpired);
  restart();
  const Purchased order = buy(bought);
  EXPECT_EQ(order.total, 100);
  EXPECT_EQ(get<Refunded>(Refund{order.order}).amount, 100);
  EXPECT_EQ(get<Extended>(Extend{waiting.hold, 9999}).expires_in_ms, 1900);
  EXPECT_EQ(get<PackedManifest>(ReadManifest{}).past_prices, PastPrices{{100}});
  EXPECT_EQ(manifest().tiers[0].price, 250);
  EXPECT_EQ(status(CreateEvent{pack(one_row(10))}), Status::kOk);
}

TEST_F(Corrections, AddedSeatsJoinTheirSectionAndMoveNoOthers) {
  const Manifest first = grid_manifest(2, 1, 2, 5, 100);
  create(first);
  const OrderId order = buy(hold(1, {0, 3})).order;
  Manifest wanted = grid_manifest(2, 2, 2, 8, kPriceAsItIs);
  wanted.sections.back().rows.pop_back();
  const Difference found = compare::difference(SeatIndex(first), wanted);
  EXPECT_EQ(std::tuple(found.seats_present, found.unlisted.seats, found.seats_differing),
            std::tuple(4, 0, 0));
  EXPECT_EQ(get<Amended>(AddSeats{pack(wanted)}), (Amended{1, 2, 3}));
  EXPECT_EQ(get<Amended>(AddSeats{pack(wanted)}), (Amended{1, 0, 0}));
  restart();
  EXPECT_EQ(SeatIndex(manifest()).find({"S1", "2", "1"}), 4);
  EXPECT_EQ(best(2, "", 0), (SeatRuns{{4, 2}}));
  EXPECT_EQ(get<api::Order>(ReadOrder{order}).places.seats, (SeatRuns{{0, 3}}));
  EXPECT_EQ(total(), (Counts{9, 2, 3, 0}));

  Manifest more = grid_manifest(1, 1000, 250, 0, 100);
  more.sections[0].name = "S3";
  EXPECT_EQ(status(confirmed(more)), Status::kMismatch);
  more.sections[0] = {"s1", {{"1", 0, {"1"}}}};
  EXPECT_EQ(status(confirmed(more)), Status::kMismatch);
  more.sections[0] = {"S1", {{"1", 0, {"01"}}}};
  EXPECT_EQ(status(confirmed(more)), Status::kMismatch);
  EXPECT_EQ(call(AddSeats{pack(grid_manifest(2, 2, 2, 7, 100))}), Result(Status::kMismatch));
  EXPECT_EQ(call(AddSeats{pack(grid_manifest(3, 2, 2, 8, 99))}), Result(Status::kMismatch));
}

Manifest one_seat(std::string section, std::string row, std::string seat) {
  return {{{"standard", 100}}, {{std::move(section), {{std::move(row), 0, {std::move(seat)}}}}}};
}

TEST_F(Corrections, ASeatThatIsSpeltAnotherWayIsNotAddedAgain) {
  create(one_seat("Parterre Süd", "Ñ", "A01"));
  ASSERT_EQ(get<Amended>(confirmed(one_seat("101.0", "1.0", "1.0"))).seats, 1);
  for (const Manifest& respelt :
       {one_seat("PARTERRE SÜD", "Ñ", "A01"), one_seat("Parterre\u00A0Su\u0308d", "Ñ", "A01"),
        one_seat("Parterre Süd", "ñ", "A02"), one_seat("Parterre Süd", "Ñ", "A1"),
        one_seat("101", "1", "1"), one_seat("101.0", "1", "2"), one_seat("101.0", "1.0", "1")}) {
    EXPECT_EQ(status(confirmed(respelt)), Status::kMismatch) << respelt.sections[0].name;
  }
  EXPECT_EQ(get<Amended>(confirmed(one_seat("Parterre Süd", "N", "A01"))).seats, 1);
  EXPECT_EQ(total().free, 3);
}

TEST_F(Corrections, ASpoiltLabelIsMissingFromTheWholeVenue) {
  Manifest venue{{{"standard", 100}}};
  for (const char* name : {"Stalls", "Süd", "3-4", "1.10", "Ł"})
    venue.sections.push_back({name, {{"A", 0, {"1", "2"}}}});
  venue.pools.push_back({"5-6", 0, 9});
  create(venue);
  SeatNumber first = 0;
  for (const char* name : {"StallsÂ", "SĂŒd", "3.IV", "1.1", "L"}) {
    Manifest spoilt = venue;
    spoilt.sections[first / 2].name = name;
    EXPECT_EQ(call(AddSeats{pack(spoilt)}), Result(Unlisted{2, {{first, 2}}})) << name;
    EXPECT_EQ(call(AddSeats{pack(spoilt), Listing::kUnstated}), Result(Status::kMismatch));
    first += 2;
  }
  venue.pools[0].name = "46178";
  EXPECT_EQ(call(AddSeats{pack(venue)}), Result(Unlisted{.pools = {0}}));
  EXPECT_EQ(total().free, 19);
}

TEST_F(Corrections, AConfirmationIsForOneLayoutAndOneFile) {
  create(one_seat("S", "A", "1"));
  const AddSeats second = confirmed(one_seat("S", "B", "1"));
  const AddSeats third = confirmed(one_seat("S", "C", "1"));
  EXPECT_EQ(status(AddSeats{second.packed_manifest, Listing::kOnlyNew}), Status::kMismatch);
  EXPECT_EQ(status(AddSeats{second.packed_manifest, Listing::kOnlyNew, third.confirmation}),
            Status::kMismatch);
  EXPECT_EQ(status(confirmed(one_seat("S", "A", "1"))), Status::kMismatch);
  get<Amended>(Amend{.max_per_buyer = 3});
  EXPECT_EQ(get<Amended>(second).seats, 1);
  EXPECT_EQ(status(third), Status::kMismatch);
}

TEST_F(Corrections, ALoggedAdditionKeepsItsEffect) {
  create(one_seat("Süd", "A", "1"));
  format = 2;
  EXPECT_EQ(get<Amended>(AddSeats{pack(one_seat("SÜD", "A", "1")), Listing::kUnstated}).seats, 1);
  EXPECT_EQ(get<Amended>(AddSeats{pack(one_seat("Süd", "a", "2")), Listing::kUnstated}).seats, 1);
  EXPECT_EQ(status(AddSeats{pack(one_seat("Süd", "a", "01")), Listing::kUnstated}),
            Status::kMismatch);
  format = 3;
  // Both spellings are the event's own by now.
  EXPECT_EQ(get<Amended>(AddSeats{pack(one_seat("SÜD", "A", "2")), Listing::kUnstated}).seats, 1);
  EXPECT_EQ(get<Amended>(AddSeats{pack(one_seat("Süd", "a", "3")), Listing::kUnstated}).seats, 1);
}

TEST_F(Corrections, AnOldFileGivesNoPlacesToAChannelThatHasChanged) {
  const auto floor = [](uint32_t general, uint32_t presale) {
    Manifest venue = one_row(1, 0, general + presale);
    venue.channels.push_back({"presale", {}, {{0, presale}}});
    return venue;
  };
  create(floor(800, 200));
  EXPECT_EQ(get<Amended>(AddSeats{pack(floor(850, 210))}).standing, 60);
  EXPECT_EQ(total(), (Counts{851, 0, 0, 210}));
  get<Covered>(SetAside{"presale", {}, {}, {{0, 10}}});
  EXPECT_EQ(status(AddSeats{pack(floor(900, 210))}), Status::kMismatch);
  get<Covered>(OpenChannel{"presale"});
  EXPECT_EQ(get<Amended>(AddSeats{pack(floor(850, 210))}).standing, 0);
  for (const uint32_t general : {900, 1060, 2000}) {
    EXPECT_EQ(status(AddSeats{pack(floor(general, 210))}), Status::kMismatch);
  }
  EXPECT_EQ(total(), (Counts{1061, 0, 0, 0}));
  format = 2;
  EXPECT_EQ(get<Amended>(AddSeats{pack(floor(900, 210)), Listing::kUnstated}).standing, 50);
  EXPECT_EQ(total(), (Counts{1061, 0, 0, 50}));
}

TEST_F(Corrections, AChannelHasItsOwnPlacesAndWindowUntilItIsOpened) {
  Manifest venue = one_row(10, 0, 10);
  venue.terms.opens_at = now() + 500;
  venue.channels.push_back({"accessible", {{0, 2}}});
  create(venue);
  EXPECT_EQ(get<Covered>(SetAside{"presale", {}, {{0}}, {{0, 4}}, now()}), (Covered{12, 0}));
  EXPECT_EQ(status(HoldBest{.count = 2}), Status::kNotOpen);
  EXPECT_EQ(status(Archive{}), Status::kSaleOpen);
  const Held early = get<Held>(HoldBest{.count = 2, .standing = {0, 3}, .channel = "presale"});
  EXPECT_EQ(early.places.seats, (SeatRuns{{2, 2}}));
  EXPECT_EQ(status(HoldStanding{1, {0, 2}, "presale"}), Status::kSoldOut);
  wait(500);
  restart();
  EXPECT_EQ(status(HoldBest{.count = 1}), Status::kSoldOut);
  EXPECT_EQ(status(HoldSeats{1, {{0, 1}}, {}, "presale"}), Status::kConflict);

  EXPECT_EQ(get<Covered>(OpenChannel{"presale"}), (Covered{12, 5}));
  EXPECT_EQ(status(HoldBest{.count = 1, .channel = "presale"}), Status::kUnknownChannel);
  status(Release{early.hold});
  EXPECT_EQ(total(), (Counts{18, 0, 0, 2}));
  EXPECT_EQ(best(2), (SeatRuns{{2, 2}}));
  EXPECT_EQ(best(2, "accessible"), (SeatRuns{{0, 2}}));
}

TEST_F(Corrections, ARowOffSaleStaysWithItsBuyersAndDoesNotComeBack) {
  create(grid_manifest(1, 2, 4, 5));
  const Held held = get<Held>(HoldSeats{1, {{0, 1}}, {0, 2}});
  const OrderId order = buy(hold(2, {1, 2})).order;
  EXPECT_EQ(get<Covered>(Block{{}, "leak", {{0, "1"}}, {0}}), (Covered{9, 5}));
  EXPECT_EQ(total(), (Counts{4, 3, 2, 4}));
  restart();
  status(Refund{buy(held).order});
  status(Refund{order, Places{{{1, 1}}}});
  EXPECT_EQ(total(), (Counts{4, 0, 1, 8}));
  EXPECT_EQ(status(Unblock{{}, {{0}}, {0}}), Status::kOk);
  EXPECT_EQ(total(), (Counts{12, 0, 1, 0}));
  EXPECT_EQ(status(Block{{}, "", {{0, "9"}}}), Status::kUnknownSeat);
}

TEST_F(Corrections, AnErasedPayloadIsGoneAndTheSaleStays) {
  create(one_row(10));
  const OrderId order = buy(hold(1, {0, 1}), "web-1", "Ada").order;
  buy(hold(2, {1, 1}), "web-2", "Grace");
  EXPECT_EQ(status(ErasePayload{order}), Status::kOk);
  EXPECT_EQ(store().shreddings(), 1);
  restart();
  EXPECT_TRUE(group().tenants().has_erased());
  const auto orders = get<OrderPage>(ExportOrders{.with_payloads = true}).orders;
  EXPECT_TRUE(orders[0].payload.empty() && orders[0].payload_erased);
  EXPECT_EQ(text_of(orders[1].payload), "Grace");
  EXPECT_EQ(total().sold, 2);
}

TEST_F(Corrections, ANameIsFreeOnlyOnceItsEventIsRetired) {
  const auto ask = [&](const Command& command) { return get<EventEntry>(command, kCatalogue); };
  const EventId first = ask(ReserveEvent{"gala"}).event;
  const EventId other = ask(ReserveEvent{"ball"}).event;
  EXPECT_EQ(ask(AmendEntry{first, "premiere", 70}).expected_demand, 70);
  restart();
  EXPECT_EQ(ask(FindEvent{"gala"}), ask(FindEvent{"premiere"}));
  EXPECT_EQ(status(AmendEntry{other, "gala"}, kCatalogue), Status::kNameTaken);
  status(RetireEvent{first}, kCatalogue);
  EXPECT_GT(ask(ReserveEvent{"gala"}).event, other);
  EXPECT_EQ(ask(AmendEntry{other, "premiere"}).name, "premiere");
  restart();
  EXPECT_TRUE(ask(FindEvent{"gala"}).name_reused && ask(FindEvent{"premiere"}).name_reused);
  EXPECT_FALSE(ask(FindEvent{"ball"}).name_reused);
}

TEST_F(Corrections, ChannelsAndRevisionsAreBounded) {
  Manifest venue = one_row(100);
  while (venue.tiers.size() < kMaxTiers)
    venue.tiers.push_back({std::to_string(venue.tiers.size())});
  create(venue);
  for (SeatNumber seat = 0; seat <= kMaxChannels; ++seat) {
    EXPECT_EQ(status(SetAside{std::to_string(seat), {{seat, 1}}}),
              seat < kMaxChannels ? Status::kOk : Status::kTooMany);
  }
  Money price = 0;
  while (status(Amend{.prices = {{0, ++price}}}) == Status::kOk) ASSERT_LT(price, 1000);
  EXPECT_EQ(status(Amend{.hold_ms = 5}), Status::kTooMany);
  EXPECT_EQ(status(OpenChannel{"0"}), Status::kOk);
}

// Long enough for images to be saved with all of it in them.
TEST_F(Corrections, AnAmendmentChangesNoEarlierChange) {
  create(one_row(10, 0, 10));
  get<Amended>(Amend{.prices = {{0, 200}}});
  EXPECT_EQ(status(Block{{{0, 2}}}), Status::kOk);
  EXPECT_EQ(status(Unblock{{{0, 1}}}), Status::kOk);
  get<Covered>(SetAside{"presale", {{5, 2}}, {}, {{0, 4}}});
  get<Held>(HoldStanding{1, {0, 2}, "presale"});
  wait(1000);
  std::vector<Change> before = get<ChangePage>(ReadChanges{}).changes;
  ASSERT_EQ(before.back().kind, ChangeKind::kBlocked);
  get<Amended>(Amend{.prices = {{0, 300}}});
  restart();
  for (Cursor after = 0; after < before.size(); ++after) {
    EXPECT_EQ(get<ChangePage>(ReadChanges{after, 1}).changes.at(0), before[after]) << after;
  }
}

TEST_F(Corrections, LoggedRequestsKeepTheirChangesAndTheirEmptyChannels) {
  create(one_row(1, 0, 10));
  const SetAside nothing{"presale", {}, {}, {{0, 0}}};
  EXPECT_EQ(status(nothing), Status::kUnknownChannel);
  format = 2;
  EXPECT_EQ(status(nothing), Status::kOk);
  get<Covered>(SetAside{"presale", {}, {}, {{0, 4}}});
  const Cursor cursor = get<SeatMap>(ReadSeatMap{}).cursor;
  get<Held>(HoldStanding{1, {0, 2}, "presale"});
  EXPECT_EQ(get<SeatMap>(ReadSeatMap{}).cursor, cursor + 1);
}

TEST_F(Corrections, TheLargestManifestCanBeReadAfterTheLargestCorrections) {
  // Its labels fill both limits: they are long, and partly random.
  std::mt19937 random(1);
  Manifest venue = grid_manifest(1, 1, 247'000, 0, kMaxPrice);
  std::vector<Row>& rows = venue.sections[0].rows;
  for (std::string& label : rows[0].seats) {
    for (int i = 0; i < 11; ++i) label += static_cast<char>(random());
    label.resize(kMaxLabelBytes, 'x');
  }
  // A row's own label takes as much again.
  for (size_t room = kMaxManifestBytes - encode(venue).size(); room > 100; room -= 67) {
    rows.push_back({std::string(kMaxLabelBytes, 'r'), 0, {rows[0].seats.back()}});
    rows[0].seats.pop_back();
  }
  ASSERT_EQ(validate_content(venue), std::vector<std::string>{});
  ASSERT_LE(pack(venue).size(), kMaxPackedManifestBytes);
  ASSERT_LT(encode(venue).size(), kMaxManifestBytes);
  create(venue);
  std::vector<SetAside> channels(kMaxChannels);
  for (SeatNumber seat = 0; seat < 247'000; ++seat)
    channels[random() % kMaxChannels].seats.push_back({seat, 1});
  for (size_t i = 0; i < channels.size(); ++i) {
    channels[i].channel = std::to_string(i);
    ASSERT_EQ(status(channels[i]), Status::kOk);
  }
  for (Money price = kMaxPrice - 1; status(Amend{.prices = {{0, price}}}) == Status::kOk;) --price;
  const SeatIndex index = index_of(get<PackedManifest>(ReadManifest{}));
  EXPECT_EQ(index.manifest().channels.size(), kMaxChannels);
  EXPECT_TRUE(index.manifest().sections == venue.sections);
}

// Work is compared with work, since the machine may be slow.
template <class Work>
std::clock_t cost_of(Work work) {
  const std::clock_t start = std::clock();
  work();
  return std::clock() - start;
}

TEST_F(Corrections, ManyRowsCostLittleMoreThanOne) {
  create(grid_manifest(1, kMaxSeats, 1));
  std::vector<Area> rows;
  while (rows.size() < kMaxSections) rows.push_back({0, std::to_string(1 + rows.size() * 50)});
  const auto one = cost_of([&] { get<Covered>(Block{{}, "", {{0, "2"}}}); });
  EXPECT_LT(cost_of([&] {
              EXPECT_EQ(get<Covered>(Block{{}, "", rows}).places, rows.size());
            }),
            100 * one);
  rows.back().row = "none";
  EXPECT_EQ(status(Unblock{{}, rows}), Status::kUnknownSeat);
}

TEST_F(Corrections, AStartTakesTimeInProportionToTheAmendments) {
  create(one_row(1));
  Money price = 100;
  const auto start_after = [&](int amendments) {
    for (int i = 0; i < amendments; ++i) get<Amended>(Amend{.prices = {{0, ++price}}});
    checkpoint();
    return cost_of([&] {
      for (int i = 0; i < 10; ++i) crash();
    });
  };
  const std::clock_t few = start_after(500);
  EXPECT_LT(start_after(19'000), 39 * 8 * few);
}

TEST_F(Corrections, AMapAndTheFeedStayTheWholeTruth) {
  Manifest venue = grid_manifest(2, 3, 10, 40);
  venue.terms.hold_ms = 60;
  create(venue);
  std::mt19937 random(1);
  const auto below = [&](uint32_t bound) { return static_cast<uint16_t>(random() % bound); };
  SeatMap map = get<SeatMap>(ReadSeatMap{});
  Held last;
  OrderId order = 0;
  for (int step = 0; step < 30'000; ++step) {
    const std::string channel(below(3), 'c');
    const std::vector<Area> row{{below(2), std::to_string(1 + below(3))}};
    const std::vector<uint16_t> pools(below(3) / 2);
    const std::array<Command, 6> corrections{
        Block{{}, "", row, pools}, Unblock{{}, row, {0}},
        Unblock{{}, {{below(2)}}}, SetAside{channel, {}, row, {{0, below(20)}}},
        OpenChannel{channel},      Amend{.hold_ms = 1 + below(99)}};
    const std::array<Command, 5> sales{HoldBest{1, 2, {}, {}, true, {0, below(3)}, channel},
                                       HoldStanding{2, {0, 1}, channel}, Release{last.hold},
                                       Purchase{last.hold}, Refund{order - below(2)}};
    const Result result = call(below(10) == 0 ? corrections[below(6)] : sales[below(5)]);
    if (const auto* held = std::get_if<Held>(&result)) last = *held;
    if (const auto* bought = std::get_if<Purchased>(&result)) order = bought->order;
    wait(below(3));
    if (below(500) == 0) {
      const Checksum before = group().digest();
      restart();
      ASSERT_EQ(group().digest(), before);
    }

    // The changes of places, in the order of their kinds.
    constexpr std::array kAfter{1, 1, 0, 0, 2, 0, 3, 0};
    const auto page = get<ChangePage>(ReadChanges{map.cursor});
    constexpr std::array kBefore{0, 1, 1, 1, 1, 2, 0, 3};
    constexpr std::array kCounts{&Counts::free, &Counts::held, &Counts::sold, &Counts::blocked};
    for (const Change& change : page.changes) {
      if (const auto [pool, count] = change.places.standing; count > 0) {
        uint32_t& from = map.pools[pool].*kCounts.at(kBefore.at(static_cast<size_t>(change.kind)));
        ASSERT_GE(from, count) << step;
        from -= count;
        map.pools[pool].*kCounts.at(kAfter.at(static_cast<size_t>(change.kind))) += count;
      }
      for (const SeatNumber seat : numbers_of(change.places.seats)) {
        const int state = kAfter.at(static_cast<size_t>(change.kind));
        map.states[seat / 4] ^= (static_cast<int>(state_of(map, seat)) ^ state) << (seat % 4 * 2);
      }
    }
    const SeatMap fresh = get<SeatMap>(ReadSeatMap{});
    ASSERT_EQ(map.cursor = page.next, fresh.cursor);
    ASSERT_EQ(map.states, fresh.states) << step;
    ASSERT_EQ(map.pools, fresh.pools) << step;
  }
}

}  // namespace
}  // namespace tessera::inventory
