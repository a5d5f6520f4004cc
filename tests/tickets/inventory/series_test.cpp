// What the random sales of tests/tools/check and tests/sim leave out of series and changed orders.
#include "tessera/compat/api/previous_commands.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

constexpr api::EventId kTour = api::series_id(1, 0);
constexpr api::EventId night(api::DateNumber number) { return api::date_id(kTour, number); }

class Tour : public testing::Test, public Rig {
 protected:
  Tour() { create(api::series_manifest({.max_per_buyer = 400, .hold_ms = 500}), kTour); }

  static api::HoldPackage same_two(api::BuyerId buyer, api::DateNumber first,
                                   api::DateNumber last) {
    api::HoldPackage package{buyer, {}, api::Best{2}};
    for (; first <= last; ++first) package.parts.push_back({night(first)});
    return package;
  }

  static api::Result keyed(Rig& rig, const api::Command& command, api::EventId event,
                           uint64_t key) {
    const Bytes bytes = encode(command);
    return rig.run({.kind = kind_of(command),
                    .from_operator = true,
                    .scope = event,
                    .id = {{7, key}},
                    .command = bytes});
  }
  // Always under the same key.
  static api::Status hold_once(Rig& rig, api::EventId date) {
    return status_of(keyed(rig, api::HoldBest{1, 1}, date, 1));
  }
  // Long enough for the refusals of dates that do not exist to leave memory.
  static void idle(Rig& rig) {
    for (int sweeps = 0; sweeps < 4; ++sweeps) {
      rig.checkpoint();
      rig.wait(1);
    }
  }
  static api::ReserveEvent reservation(const std::string& name, const api::Manifest& manifest) {
    return {.name = name,
            .manifest = manifest_checksum(manifest),
            .digest = manifest_digest(manifest),
            .is_series = manifest.sections.empty()};
  }
  api::EventId reserve_series(const std::string& name) {
    return get<api::EventEntry>(reservation(name, api::series_manifest({})), api::kCatalogue).event;
  }

  static tenants::Tenant& tour_in(Rig& rig) { return rig.group().tenants().of(kTour); }

  // The target restarts after each crate. Returns whether its copy is complete.
  bool ship(CopyStage stage) {
    tenants::Round round = tour_in(*this).ship(stage, {}).value();
    for (Bytes crate = round.pack(100); !crate.empty(); crate = round.pack(100)) {
      api::EventId event = kTour;
      tenants::Item item;
      for (Reader reader(crate); !reader.done() && reader.get(item);) {
        if (const auto* last = std::get_if<tenants::Complete>(&item))
          return tour_in(target).is_complete(*last);
        tour_in(target).receive(item, event);
      }
      target.restart();
    }
    return false;
  }

  Rig target{1};
};

TEST_F(Tour, HoldsAHundredDatesAndSixMillionPlaces) {
  const api::CreateEvent stadium{pack(api::grid_manifest(60, 40, 25))};
  for (api::DateNumber date = 1; date <= 100; ++date)
    ASSERT_EQ(status(stadium, night(date)), api::Status::kOk);
  get<api::Held>(api::HoldSeats{9, {{1, 1}}}, night(77));
  const auto held = get<api::Held>(same_two(1, 1, 100), kTour);
  EXPECT_EQ(held.parts.at(99).places.seats, (api::SeatRuns{{2, 2}}));
  restart();
  EXPECT_EQ(get<api::Purchased>(api::Purchase{held.hold}, kTour).total, 200 * 5000);
  get<api::Held>(same_two(1, 1, 100), kTour);
  EXPECT_EQ(status(api::HoldBest{1, 1}, night(5)), api::Status::kOverSeriesLimit);
  wait(500);
  EXPECT_EQ(status(api::HoldBest{1, 1}, night(5)), api::Status::kOk);
}

TEST_F(Tour, ItsAvailabilityHasTheTotalsOfItsLiveDates) {
  for (const api::DateNumber date : {3, 1, 2}) create(one_row(8), night(date));
  get<api::Purchased>(api::Purchase{get<api::Held>(same_two(1, 1, 2), kTour).hold}, kTour);
  get<api::Held>(api::HoldBest{2, 1}, night(3));
  ASSERT_EQ(status(api::Pause{}, night(3)), api::Status::kOk);
  ASSERT_EQ(status(api::Archive{.force = true}, night(2)), api::Status::kOk);
  for (int restarts = 0; restarts < 2; ++restarts, restart()) {
    const auto all = get<api::Availability>(api::ReadAvailability{}, kTour);
    EXPECT_EQ(all.total, (api::Counts{13, 1, 2}));
    EXPECT_EQ(all.dates,
              (std::vector<api::DateStock>{{night(1), api::SaleState::kOpen, {6, 0, 2}},
                                           {night(3), api::SaleState::kPaused, {7, 1}}}));
  }
}

TEST_F(Tour, ADatesOrderHasItsPackagesReference) {
  create(one_row(8), night(1));
  get<api::Purchased>(api::Purchase{get<api::Held>(same_two(1, 1, 1), kTour).hold, "cart"}, kTour);
  const api::HoldId more = get<api::Held>(api::HoldBest{1, 1}, night(1)).hold;
  get<api::OrderChanged>(
      api::ChangeOrder{.order = 1, .hold = more, .pass = {{{0, 1}}}, .to = 2, .reference = "more"},
      night(1));
  restart();
  std::vector<std::string> references;
  for (const api::Order& order : get<api::OrderPage>(api::ExportOrders{}, night(1)).orders)
    references.push_back(order.lineage.package_reference);
  EXPECT_EQ(references, (std::vector<std::string>{"cart", "cart", ""}));
}

TEST_F(Tour, AnArrivingDatesOrderCanBeDescribedBeforeItsSeriesIsLoaded) {
  create(one_row(8), night(1));
  get<api::Purchased>(api::Purchase{get<api::Held>(same_two(1, 1, 1), kTour).hold, "cart"}, kTour);
  tour_in(target).settle({.stay = tenants::Stay::kArriving});
  for (const CopyStage stage : {CopyStage::kBulk, CopyStage::kImage}) ship(stage);
  api::EventId date = night(1);
  tour_in(target).receive(tenants::Whole{}, date);
  EXPECT_EQ(target.get<api::Order>(api::ReadOrder{1}, night(1)).lineage.package, 1);
}

TEST_F(Tour, StandingCountsAreRunningTotalsInRefundsAndChanges) {
  create(one_row(1, 0, 10));
  buy(get<api::Held>(api::HoldStanding{1, {0, 6}}));
  const auto floor = [](uint16_t total) { return api::Places{.standing = {0, total}}; };
  get<api::Refunded>(api::Refund{1, floor(1)});
  const api::ChangeOrder first{.order = 1, .give_up = floor(2), .pass = floor(1), .to = 2};
  EXPECT_EQ(get<api::OrderChanged>(first).repaid, 100);
  EXPECT_EQ(status(first), api::Status::kNotInOrder);
  EXPECT_EQ(status(api::ChangeOrder{.order = 1, .pass = floor(5), .to = 3}),
            api::Status::kNotInOrder);
  const auto second =
      get<api::OrderChanged>(api::ChangeOrder{.order = 1, .pass = floor(3), .to = 3});
  EXPECT_EQ(get<api::Order>(api::ReadOrder{second.passed}).places, floor(2));
  EXPECT_EQ(get<api::Refunded>(api::Refund{1, floor(3)}).places, 1);
}

TEST_F(Tour, ADateMustStateTheDecimalsOfItsSeries) {
  api::Manifest in_yen = one_row(8);
  in_yen.decimals = 0;
  EXPECT_EQ(status(api::CreateEvent{pack(in_yen)}, night(1)), api::Status::kInvalid);
  api::Manifest unstated = one_row(8);
  unstated.decimals_assumed = true;
  EXPECT_EQ(status(api::CreateEvent{pack(unstated)}, night(1)), api::Status::kInvalid);
  EXPECT_EQ(status(api::CreateEvent{pack(one_row(8))}, night(1)), api::Status::kOk);

  const api::EventId japan = api::series_id(2, 0);
  create(api::series_manifest({}, 0), japan);
  EXPECT_EQ(status(api::CreateEvent{pack(in_yen)}, api::date_id(japan, 1)), api::Status::kOk);
}

TEST_F(Tour, ADateThatIsCancelledOnTheWayArrivesCancelled) {
  for (const api::DateNumber date : {1, 2}) create(one_row(8), night(date));
  const auto bought =
      get<api::Purchased>(api::Purchase{get<api::Held>(same_two(1, 1, 2), kTour).hold}, kTour);
  get<api::OrderChanged>(api::ChangeOrder{.order = 1, .pass = {{{0, 1}}}, .to = 2}, night(1));
  const auto package = get<api::Held>(same_two(1, 1, 2), kTour);
  const auto single = get<api::Held>(api::HoldBest{1, 1}, night(1));
  tour_in(target).settle({.stay = tenants::Stay::kArriving});
  for (const CopyStage stage : {CopyStage::kBulk, CopyStage::kImage, CopyStage::kLoad}) ship(stage);
  EXPECT_EQ(status(api::CancelEvent{}, kTour), api::Status::kInvalid);
  EXPECT_EQ(get<api::Refunded>(api::CancelEvent{}, night(1)), (api::Refunded{2, bought.total / 2}));
  tour_in(*this).settle({.stay = tenants::Stay::kFrozen});
  ASSERT_TRUE(ship(CopyStage::kChanges));
  tour_in(target).resume({}, {now(), now()});
  target.restart();

  EXPECT_EQ(target.get<api::Refunded>(api::CancelEvent{}, night(1)), api::Refunded{});
  EXPECT_EQ(target.status(api::Resume{}, night(1)), api::Status::kCancelled);
  EXPECT_EQ(target.status(same_two(3, 1, 2), kTour), api::Status::kCancelled);
  EXPECT_EQ(target.status(api::Purchase{package.hold}, kTour), api::Status::kReleased);
  EXPECT_EQ(target.status(api::Purchase{single.hold}, night(1)), api::Status::kReleased);
  EXPECT_EQ(target.get<api::BuyerInfo>(api::ReadBuyer{1}, kTour).places, 2);
  EXPECT_EQ(target.get<api::BuyerInfo>(api::ReadBuyer{2}, kTour).places, 0);
  EXPECT_EQ(target.get<api::Order>(api::ReadOrder{1}, kTour).refunded_total, bought.total / 4);
}

TEST_F(Tour, ArrivesWholeThoughItsDatesChangeOnTheWay) {
  for (const api::DateNumber date : {1, 2}) create(one_row(8), night(date));
  get<api::Purchased>(api::Purchase{get<api::Held>(same_two(1, 1, 2), kTour).hold}, kTour, "Ada");
  const auto doomed = get<api::Held>(same_two(1, 1, 2), kTour);
  tour_in(target).settle({.stay = tenants::Stay::kArriving});
  for (const CopyStage stage : {CopyStage::kBulk, CopyStage::kImage, CopyStage::kLoad}) ship(stage);
  ASSERT_EQ(status(api::Archive{.force = true}, night(1)), api::Status::kOk);
  create(one_row(8), night(3));
  const auto held = get<api::Held>(same_two(1, 2, 3), kTour);
  tour_in(*this).settle({.stay = tenants::Stay::kFrozen});
  ASSERT_TRUE(ship(CopyStage::kChanges));
  tour_in(target).resume({}, {now(), now()});

  EXPECT_EQ(target.status(api::ReadSeatMap{}, night(1)), api::Status::kEventArchived);
  EXPECT_EQ(
      target.get<api::PackedManifest>(api::ReadManifest{.even_archived = true}, night(1)).bytes,
      pack(one_row(8)));
  EXPECT_EQ(target.status(api::Purchase{doomed.hold}, kTour), api::Status::kReleased);
  EXPECT_EQ(target.status(api::Purchase{held.hold}, kTour), api::Status::kOk);
  EXPECT_EQ(target.get<api::BuyerInfo>(api::ReadBuyer{1}, kTour).places, 6);
  EXPECT_EQ(target.get<api::Order>(api::ReadOrder{1}, kTour).total, 400);
  EXPECT_EQ(target.get<api::Refunded>(api::Refund{1}, kTour).amount, 200);
}

TEST_F(Tour, AMoveThatFailsLeavesNoDateAtItsTarget) {
  create(one_row(8), night(1));
  get<api::Held>(same_two(1, 1, 1), kTour);
  const auto has_date = [this] {
    bool any = false;
    target.store().view()->scan(state::Key::whole_event(night(1)), {},
                                [&](ByteView, ByteView) { return !(any = true); });
    return any;
  };
  tour_in(target).settle({.stay = tenants::Stay::kArriving});
  ship(CopyStage::kBulk);
  ASSERT_TRUE(has_date());
  tour_in(target).settle({.stay = tenants::Stay::kAway});
  EXPECT_FALSE(has_date());
}

TEST_F(Tour, ADateWhoseCreationWasCutShortCanBeArchived) {
  create(one_row(8), night(1));
  get<api::Held>(same_two(1, 1, 1), kTour);
  EXPECT_EQ(status(api::Archive{.listed = true}, night(2)), api::Status::kOk);
  restart();
  EXPECT_EQ(status(api::CreateEvent{pack(one_row(8))}, night(2)), api::Status::kEventArchived);
  EXPECT_EQ(status(api::HoldBest{2, 1}, night(1)), api::Status::kOk);
}

// Its group could retire before the series exists, and its heir would archive the whole series.
TEST_F(Tour, ADateIsNotArchivedBeforeItsSeriesExists) {
  const api::EventId date = api::date_id(api::series_id(2, 0), 1);
  EXPECT_EQ(status(api::Archive{.listed = true}, date), api::Status::kUnknownEvent);
  EXPECT_EQ(status(api::Archive{.listed = true}, api::tenant_of(date)), api::Status::kOk);
  EXPECT_EQ(status(api::Archive{.listed = true}, date), api::Status::kEventArchived);
}

TEST_F(Tour, AKeyThatReservedADateIsNoRetryForAnotherSeries) {
  api::ReserveEvent date = reservation("oslo", one_row(8));
  date.series = reserve_series("spring");
  const api::Result first = keyed(*this, date, api::kCatalogue, 1);
  ASSERT_EQ(status_of(first), api::Status::kOk);
  EXPECT_EQ(keyed(*this, date, api::kCatalogue, 1), first);
  for (const api::EventId other : {reserve_series("autumn"), api::EventId{0}}) {
    date.series = other;
    EXPECT_EQ(status_of(keyed(*this, date, api::kCatalogue, 1)), api::Status::kIdReused);
  }
}

TEST_F(Tour, ACreationWithoutAKeyCanBeRepeated) {
  ASSERT_EQ(reserve_series("tour"), kTour);
  EXPECT_EQ(reserve_series("tour"), kTour);
  create(api::series_manifest({.max_per_buyer = 400, .hold_ms = 500}), kTour);
  api::ReserveEvent date = reservation("oslo", one_row(8));
  date.series = kTour;
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_EQ(get<api::EventEntry>(date, api::kCatalogue).event, night(1));
    create(one_row(8), night(1));
    group().catalogue().note_home(kTour, 1, 1);
  }
  for (const api::EventId other : {reserve_series("autumn"), api::EventId{0}}) {
    date.series = other;
    EXPECT_EQ(status(date, api::kCatalogue), api::Status::kNameTaken);
  }
}

TEST_F(Tour, AHoldThatCameBeforeItsDateStaysRefused) {
  ASSERT_EQ(hold_once(*this, night(1)), api::Status::kUnknownEvent);
  restart();
  create(one_row(8), night(1));
  EXPECT_EQ(hold_once(*this, night(1)), api::Status::kUnknownEvent);
  ASSERT_EQ(hold_once(*this, night(2)), api::Status::kUnknownEvent);
  idle(*this);
  create(one_row(8), night(2));
  EXPECT_EQ(hold_once(*this, night(2)), api::Status::kUnknownEvent);
}

TEST_F(Tour, RefusalsForTheDatesOfNoSeriesLeaveMemoryAndStayInForce) {
  const api::EventId date = api::date_id(api::series_id(2, 0), 1);
  ASSERT_EQ(hold_once(*this, date), api::Status::kUnknownEvent);
  idle(*this);
  EXPECT_EQ(group().tenants().find(date), nullptr);
  create(api::series_manifest({}), api::tenant_of(date));
  create(one_row(8), date);
  EXPECT_EQ(hold_once(*this, date), api::Status::kUnknownEvent);
}

TEST_F(Tour, ADatesRefusalsMoveWithItsSeriesAndLeaveNothingBehind) {
  ASSERT_EQ(hold_once(*this, night(1)), api::Status::kUnknownEvent);
  restart();
  tour_in(*this).settle({.bound_for = 1});
  tour_in(target).settle({.stay = tenants::Stay::kArriving});
  for (const CopyStage stage : {CopyStage::kBulk, CopyStage::kImage, CopyStage::kLoad}) {
    ship(stage);
    ASSERT_EQ(hold_once(*this, night(2)), api::Status::kUnknownEvent);
    idle(*this);
  }
  tour_in(*this).settle({.stay = tenants::Stay::kFrozen, .bound_for = 1});
  ASSERT_TRUE(ship(CopyStage::kChanges));
  tour_in(target).resume({}, {now(), now()});
  idle(target);
  restart();
  tour_in(*this).settle({.stay = tenants::Stay::kAway});
  checkpoint();
  for (const api::EventId date : {night(1), night(2)}) {
    target.create(one_row(8), date);
    EXPECT_EQ(hold_once(target, date), api::Status::kUnknownEvent);
    store().view()->scan(state::Key::whole_event(date), {}, [](ByteView, ByteView) {
      ADD_FAILURE() << "the source has kept a row";
      return false;
    });
  }
}

TEST_F(Tour, AnHeirKeepsEachDatesRefusalsWithThatDate) {
  const api::EventId date = api::date_id(api::series_id(2, 1), 1);
  ASSERT_EQ(hold_once(target, date), api::Status::kUnknownEvent);
  results::Remains remains = target.group().tenants().remains();
  for (const auto& [event, streak] : remains.take(kMiB))
    group().tenants().of(event).inherit(event, streak);
  group().tenants().of(date).settle({.epoch = 1});
  restart();
  EXPECT_EQ(status_of(keyed(*this, api::Pause{}, date, 1)), api::Status::kIdReused);
}

TEST_F(Tour, ATargetAwaitsTheLoadOfALargeDate) {
  create(api::grid_manifest(60, 40, 25), night(1));
  for (api::BuyerId buyer = 1; buyer <= 60'000; ++buyer) {
    const auto held = get<api::Held>(api::HoldBest{buyer, 1}, night(1));
    get<api::Purchased>(api::Purchase{held.hold, std::to_string(buyer)}, night(1));
  }
  tour_in(target).settle({.stay = tenants::Stay::kArriving});
  tour_in(*this).ship(CopyStage::kBulk, {});
  tenants::Round round = tour_in(*this).ship(CopyStage::kImage, {}).value();
  api::EventId event = kTour;
  const Bytes crate = round.pack(64 * kMiB);
  tenants::Item item;
  for (Reader reader(crate); !reader.done() && reader.get(item);)
    tour_in(target).receive(item, event);
  EXPECT_NE(tour_in(target).long_load(), nullptr);
}

TEST_F(Tour, ARestoreGivesOutNoLostIdAgain) {
  const auto reserve = [this](const std::string& name, api::EventId series) {
    return get<api::EventEntry>(
               api::ReserveEvent{.name = name, .is_series = series == 0, .series = series},
               api::kCatalogue)
        .event;
  };
  ASSERT_EQ(reserve("tour", 0), kTour);
  checkpoint();
  std::set given{reserve("oslo", kTour), reserve("other", 0)};
  for (int restores = 0; restores < 3; ++restores) {
    wait(60'000);
    crash();
    group().note_restore(now(), 0);
    EXPECT_TRUE(given.insert(reserve("rome", kTour)).second);
    EXPECT_TRUE(given.insert(reserve("another", 0)).second);
  }
}

// A known issue: two restores of one backup can draw the same number for a date.
TEST_F(Tour, LaterRestoresAreExpectedToReuseADatesId) {
  get<api::EventEntry>(api::ReserveEvent{.name = "tour", .is_series = true}, api::kCatalogue);
  checkpoint();
  constexpr size_t kRestores = 1000;
  std::set<api::EventId> given;
  for (size_t restores = 0; restores < kRestores; ++restores) {
    wait(60'000);
    crash();
    group().note_restore(now(), 0);
    const api::ReserveEvent date{.name = std::to_string(restores), .series = kTour};
    given.insert(get<api::EventEntry>(date, api::kCatalogue).event);
  }
  EXPECT_LT(given.size(), kRestores);
  // By chance, 8 of their 499,500 pairs are alike.
  EXPECT_GT(given.size(), kRestores - 20);
}

TEST_F(Tour, ADateThatARestoreLostGetsNewOrderNumbers) {
  group().note_restore(now(), 0);
  create(one_row(8), night(1));
  const auto held = get<api::Held>(api::HoldBest{1, 1}, night(1));
  EXPECT_GT(get<api::Purchased>(api::Purchase{held.hold}, night(1)).order, UINT32_MAX);
}

TEST_F(Tour, AnExportFromBeforeAChangeArchivesNothing) {
  create(one_row(8), night(1));
  get<api::Purchased>(api::Purchase{get<api::Held>(same_two(1, 1, 1), kTour).hold}, kTour);
  const uint64_t packages = get<api::OrderPage>(api::ExportOrders{}, kTour).seen;
  uint64_t seen = get<api::OrderPage>(api::ExportOrders{}, night(1)).seen;
  get<api::OrderChanged>(api::ChangeOrder{.order = 1, .pass = {{{0, 1}}}, .to = 2}, night(1));
  seen = get<api::OrderPage>(api::ExportOrders{.after = 1, .seen = seen}, night(1)).seen;
  EXPECT_EQ(status(api::Archive{.force = true, .seen = seen}, night(1)),
            api::Status::kOrdersUnseen);
  get<api::Refunded>(api::Refund{1}, night(1));
  EXPECT_EQ(status(api::Archive{.force = true}, night(1)), api::Status::kOk);
  EXPECT_EQ(status(api::Archive{.force = true, .seen = packages}, kTour),
            api::Status::kOrdersUnseen);
}

TEST_F(Tour, EveryNewCommandWaitsForTheSwitch) {
  for (const api::Command& command : std::vector<api::Command>{
           api::ReserveEvent{.is_series = true}, api::ReserveEvent{.series = kTour},
           same_two(1, 1, 2), api::ChangeOrder{}, api::HoldBest{.replaces = {0, 1}},
           api::Refund{1, {}, "list"}, api::SetAside{.allow_empty = true},
           api::HoldSeats{.replaces = {0, 1}}, api::HoldStanding{.replaces = {0, 1}},
           api::ReadManifest{.even_archived = true},
           api::Archive{.consumers = std::vector<api::Consumer>{}}, api::CancelEvent{},
           api::AddConsumer{}, api::DropConsumer{}, api::ListConsumers{}, api::ReadFeed{},
           api::Acknowledge{}, api::ReadLags{}}) {
    EXPECT_TRUE(api::previous::lacks(encode(command), kPreviousFormat)) << name_of(command);
  }
  format = kPreviousFormat;
  EXPECT_EQ(status(api::CreateEvent{pack(api::series_manifest({}))}, api::series_id(2, 0)),
            api::Status::kInvalid);
}

}  // namespace
}  // namespace tessera::inventory
