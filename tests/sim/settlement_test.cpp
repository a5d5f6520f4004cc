// Groups that are recovered with a loss: scripts, seeds, and proof that those catch a broken
// settlement.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/cluster/box_office.h"
#include "sim/cluster/faults.h"
#include "sim/cluster/loss_seed.h"
#include "sim/cluster/movers.h"
#include "sim/harness/hooks.h"
#include "tessera/tickets/service/ticket_service.h"

namespace tessera::sim {
namespace {

using api::Fate;
using api::Status;
using Findings = std::vector<api::Finding>;

Settings with_a_small_log() {
  Settings settings;
  settings.log_bytes = 512 * kKiB;
  return settings;
}

class Settlements : public testing::Test {
 protected:
  static constexpr GroupId kCount = 4;
  static constexpr Duration kPatience = 30s;

  api::Result ask(api::EventId scope, const api::Command& command) {
    std::optional<api::Result> result;
    chief_.insist(scope, command, [&](const std::optional<api::Result>& answer, Stamp stamp) {
      result = answer.value();
      stamp_ = stamp;
    });
    cluster_.run_until(api::name_of(command), kPatience, [&] { return result.has_value(); });
    return result.value_or(Status::kInvalid);
  }
  static api::Command creation() {
    return decode<api::Command>(Tickets::creation(1h).command).value_or(api::Pause{});
  }
  static api::ReserveEvent reservation(const std::string& name, GroupId group) {
    const api::Manifest manifest =
        api::unpack(std::get<api::CreateEvent>(creation()).packed_manifest)
            .value_or(api::Manifest{});
    return {name, manifest_checksum(manifest), 0, group, kCount, manifest_digest(manifest)};
  }
  api::EventId reserve(const api::ReserveEvent& command) {
    return std::get<api::EventEntry>(ask(api::kCatalogue, command)).event;
  }
  api::EventId create_in(GroupId group, const std::string& name = "gala") {
    const api::EventId event = reserve(reservation(name, group));
    EXPECT_EQ(ask(event, creation()), api::Result{Status::kOk});
    return event;
  }
  api::OrderId buy(api::EventId event, api::SeatNumber seat) {
    const auto held = std::get<api::Held>(ask(event, api::HoldSeats{seat, {{seat, 1}}}));
    return std::get<api::Purchased>(ask(event, api::Purchase{held.hold})).order;
  }
  bool is_sold(api::EventId event, api::SeatNumber seat) {
    const auto map = std::get<api::SeatMap>(ask(event, api::ReadSeatMap{}));
    return state_of(map, seat) == api::SeatState::kSold;
  }
  void archive(api::EventId event) {
    ledger_.expect_archiving(event);
    EXPECT_EQ(ask(event, api::Archive{.force = true}), api::Result{Status::kOk});
    ask(api::kCatalogue, api::RetireEvent{event});
  }
  void await_seller(api::EventId event, GroupId group) {
    cluster_.run_until("its sale", kPatience, [&] { return cluster_.seller_of(event) == group; });
  }
  // Until its source and the catalogue know it too.
  void move(api::EventId event, GroupId to) {
    ask(event, api::MoveEvent{to});
    await_seller(event, to);
    cluster_.run_for(1s);
  }
  void keep_copies(GroupId group) { ask(api::group_scope(group), api::KeepForBackup{1, 600'000}); }
  moves::Holdings& state_of_group(GroupId group) {
    cluster_.run_until("its state", kPatience,
                       [&] { return cluster_.group(group).newest_state() != nullptr; });
    return cluster_.group(group).newest_state()->holdings();
  }
  // Starts a move, whose last piece is lost.
  void freeze(api::EventId event, GroupId from, GroupId to) {
    movers_.hold_back(
        [frozen = false](const moves::Step& step) mutable {
          frozen |= std::holds_alternative<moves::Freeze>(step);
          return frozen && std::holds_alternative<moves::Piece>(step);
        },
        10ms);
    ask(event, api::MoveEvent{to});
    cluster_.run_until("the freeze", kPatience, [&] {
      return state_of_group(from).tenants.residence_of(event).stay == moves::Stay::kFrozen;
    });
  }

  void lose(const Cluster::Remains& remains) {
    faults_.black_out(remains.of->id);
    cluster_.recover(remains);
  }
  api::Settlement settlement_of(GroupId group) {
    return std::get<api::GroupInfo>(
               ask(api::group_scope(group), api::ReadGroup{.with_settlement = true}))
        .settlement;
  }
  Findings await_settlement(GroupId group) {
    api::Settlement settlement;
    cluster_.run_until("the settlement", kPatience,
                       [&] { return (settlement = settlement_of(group)).settled; });
    EXPECT_EQ(settlement.generation, cluster_.group(group).generation);
    return settlement.findings;
  }
  Findings recover(const Cluster::Remains& remains) {
    lose(remains);
    return await_settlement(remains.of->id);
  }
  std::vector<api::FeedRecord> feed_of(GroupId group, const api::Consumer& consumer) {
    return std::get<api::FeedPage>(ask(api::group_scope(group), api::ReadFeed{consumer})).records;
  }

  Cluster cluster_{1, 0, with_a_small_log(), kCount, 3};
  Caller chief_{cluster_, Cluster::kFirstClientIp, KeyKind::kOperator, kCount};
  Ledger ledger_{cluster_};
  Movers movers_{cluster_, chief_, {}, {}};
  Faults faults_{cluster_};
  Stamp stamp_;  // Of the last answer.
};

TEST_F(Settlements, ALossThatTouchedNoMoveOnlyMakesTheNumbersLeap) {
  const api::EventId event = create_in(1);
  const api::OrderId kept = buy(event, 0);
  const auto held = std::get<api::Held>(ask(event, api::HoldSeats{7, {{7, 1}}}));
  const Cluster::Remains remains = cluster_.save(1);
  const api::OrderId lost = buy(event, 1);
  const Position position = stamp_.position;
  faults_.black_out(1);
  cluster_.run_for(2s);

  const Instant began = cluster_.now();
  EXPECT_EQ(recover(remains), Findings());
  EXPECT_LT(cluster_.now() - began, 2s);
  EXPECT_GT(buy(event, 1), lost);
  EXPECT_GT(stamp_.position, position);
  EXPECT_EQ(std::get<api::Order>(ask(event, api::ReadOrder{kept})).id, kept);
  EXPECT_EQ(ask(event, api::ReadOrder{lost}), api::Result{Status::kUnknownOrder});
  EXPECT_EQ(status_of(ask(event, api::Purchase{held.hold})), Status::kOk);
}

TEST_F(Settlements, AnEventThatLeftInTheLostPartStaysAwayWithAllItsSales) {
  const api::EventId event = create_in(1);
  const Cluster::Remains remains = cluster_.save(1);
  buy(event, 0);
  move(event, 2);
  EXPECT_EQ(recover(remains), (Findings{{event, Fate::kMovedOn, 2}}));
  EXPECT_FALSE(state_of_group(1).tenants.is_live(event));
  EXPECT_TRUE(is_sold(event, 0));
  move(event, 1);
}

TEST_F(Settlements, AnEventThatArrivedInTheLostPartAndWasErasedAtItsSourceIsLost) {
  const api::EventId event = create_in(2);
  const Cluster::Remains remains = cluster_.save(1);
  move(event, 1);
  EXPECT_EQ(recover(remains), (Findings{{event, Fate::kLost, 1}}));
  EXPECT_EQ(ask(event, api::ReadSeatMap{}), api::Result{Status::kEventArchived});
  EXPECT_TRUE(std::get<api::EventEntry>(ask(api::kCatalogue, api::FindEvent{"gala"})).retired);
}

TEST_F(Settlements, AThawInAnotherGroupMakesRevisionsAndPositionsLeapToo) {
  const api::EventId event = create_in(2);
  buy(event, 0);
  keep_copies(2);
  const Cluster::Remains remains = cluster_.save(1);
  move(event, 1);
  const api::OrderId lost = buy(event, 1);
  // Its positions get ahead of those of group 2, which is idle.
  for (int reads = 0; reads < 100; ++reads) ask(event, api::Pause{}), ask(event, api::Resume{});
  const auto amended = std::get<api::Amended>(ask(event, api::Amend{.max_per_buyer = 5}));
  const Position position = stamp_.position;

  EXPECT_EQ(recover(remains), (Findings{{event, Fate::kOlderCopy, 2}}));
  EXPECT_GT(std::get<api::Amended>(ask(event, api::Amend{.max_per_buyer = 6})).revision,
            amended.revision);
  EXPECT_GT(stamp_.position, position);
  EXPECT_TRUE(is_sold(event, 0));
  EXPECT_GT(buy(event, 1), lost);
  EXPECT_EQ(cluster_.seller_of(event), 2);
}

TEST_F(Settlements, ARulingDoesNotTellAFrozenEventsGroupThatItHasArrived) {
  const api::EventId event = create_in(1);
  const Cluster::Remains remains = cluster_.save(1);
  move(event, 2);
  buy(event, 0);
  freeze(event, 2, 3);
  size_t inquiries = 0;
  movers_.hold_back(
      [](const moves::Step& step) {
        return std::holds_alternative<moves::Piece>(step) ||
               std::holds_alternative<moves::Cancel>(step) ||
               std::holds_alternative<moves::CancelIfIdle>(step);
      },
      10ms);
  recover(remains);
  movers_.watch([&](const moves::Step& step, GroupId /*from*/, GroupId to) {
    inquiries += to == 1 && std::holds_alternative<moves::Inquire>(step) ? 1 : 0;
  });
  cluster_.run_until("the inquiries", kPatience, [&] { return inquiries > 3; });
  movers_.watch({});
  movers_.hold_back({});
  EXPECT_TRUE(is_sold(event, 0));
}

TEST_F(Settlements, TwoGroupsThatBothLostAMoveKeepTheLastCopy) {
  const api::EventId event = create_in(1);
  buy(event, 0);
  const Cluster::Remains source = cluster_.save(1);
  const Cluster::Remains target = cluster_.save(2);
  move(event, 2);
  lose(source);
  lose(target);
  await_settlement(1);
  await_settlement(2);
  EXPECT_EQ(cluster_.seller_of(event), 1);
  EXPECT_TRUE(is_sold(event, 0));
  cluster_.run_for(1s);
  EXPECT_EQ(std::get<api::EventEntry>(ask(api::kCatalogue, api::FindEvent{"gala"})).group(), 1);
}

TEST_F(Settlements, ACallerThatRemembersAMoveWhichNoGroupDoesStillGetsAnswers) {
  create_in(1, "play");
  const std::array remains = {cluster_.save(0), cluster_.save(1), cluster_.save(2)};
  const api::EventId event = create_in(1);
  move(event, 2);
  buy(event, 0);
  for (const Cluster::Remains& left : remains) lose(left);
  EXPECT_EQ(ask(event, api::ReadSeatMap{}), api::Result{Status::kUnknownEvent});
}

// The caller asks group 0, which sends it back to the birthplace with a lower epoch.
TEST_F(Settlements, ACallerThatRemembersALostMoveToGroup0StillGetsAnswers) {
  create_in(3, "play");
  const std::array remains = {cluster_.save(0), cluster_.save(3)};
  const api::EventId event = create_in(3);
  move(event, 0);
  buy(event, 0);
  for (const Cluster::Remains& left : remains) lose(left);
  EXPECT_EQ(ask(event, api::HoldSeats{1, {{1, 1}}}), api::Result{Status::kUnknownEvent});
}

TEST_F(Settlements, MachinesThatNobodyFencedCanNeitherGiveAnEventNorTakeOne) {
  movers_.set_news_delay(1h);
  const api::EventId leaving = create_in(1);
  const api::EventId coming = create_in(2, "play");
  const Cluster::Remains remains = cluster_.save(1);
  freeze(leaving, 1, 2);
  cluster_.recover(remains);
  await_settlement(1);
  ask(coming, api::MoveEvent{1});
  movers_.hold_back({});
  cluster_.run_for(15s);
  EXPECT_EQ(cluster_.seller_of(leaving), 1);
  EXPECT_EQ(cluster_.seller_of(coming), 2);
}

TEST_F(Settlements, TheOthersSellAndMoveEventsWhileASettlementWaitsForAGroup) {
  const api::EventId waiting = create_in(1);
  const api::EventId other = create_in(2, "play");
  ask(waiting, api::Amend{.hold_ms = 2000});
  const auto held = std::get<api::Held>(ask(waiting, api::HoldSeats{7, {{7, 1}}}));
  const Cluster::Remains remains = cluster_.save(1);
  faults_.black_out(3);
  lose(remains);
  for (api::SeatNumber seat = 0; seat < 10; ++seat) {
    const Instant began = cluster_.now();
    buy(other, seat);
    EXPECT_LT(cluster_.now() - began, 100ms);
    move(other, seat % 2 == 0 ? 0 : 2);
  }
  EXPECT_FALSE(settlement_of(1).settled);
  EXPECT_EQ(cluster_.seller_of(waiting), std::nullopt);
  const auto stalls =
      cluster_.group(1).leader()->machine().state().custody()->load(cluster_.now(), {}).stalls;
  EXPECT_NE(stalls.at(0).find("until group 3 answers"), std::string::npos);
  EXPECT_NE(stalls.at(0).find("the present cluster file"), std::string::npos);

  faults_.crash_leader(1);
  faults_.heal();
  EXPECT_EQ(status_of(ask(waiting, api::Purchase{held.hold})), Status::kOk);
}

TEST_F(Settlements, TheFeedTellsOfNoRestoreForACopyThatIsOutOfDate) {
  ask(api::kCatalogue, api::AddConsumer{"books"});
  const api::Consumer books =
      std::get<api::ConsumerList>(ask(api::kCatalogue, api::ListConsumers{})).consumers.at(0);
  const api::EventId event = create_in(1);
  const Cluster::Remains remains = cluster_.save(1);
  move(event, 2);
  buy(event, 0);
  faults_.black_out(3);
  lose(remains);
  cluster_.scheduler().after(3s, [this] { faults_.heal(); });
  EXPECT_EQ(feed_of(1, books), std::vector<api::FeedRecord>());
  EXPECT_TRUE(settlement_of(1).settled);
  // Whole events may be lost.
  const std::vector<api::FeedRecord> news = feed_of(0, books);
  ASSERT_EQ(news.size(), 1);
  EXPECT_TRUE(news[0].event == 0 && news[0].kind == api::RecordKind::kRestored);
  ask(api::kCatalogue, api::Acknowledge{books, news[0].id});
  EXPECT_EQ(feed_of(0, books), std::vector<api::FeedRecord>());
}

TEST_F(Settlements, AnEventWhoseCreationWasLostIsReportedAndGetsNewNumbers) {
  create_in(1, "play");
  const Cluster::Remains remains = cluster_.save(1);
  const api::EventId event = create_in(1);
  const api::OrderId lost = buy(event, 0);
  EXPECT_EQ(recover(remains), (Findings{{event, Fate::kNotCreated, 1}}));
  EXPECT_EQ(create_in(1), event);
  EXPECT_GT(buy(event, 0), lost);
}

TEST_F(Settlements, AnEventWhoseArchivingWasLostComesBackPaused) {
  const api::EventId event = create_in(1);
  const Cluster::Remains remains = cluster_.save(1);
  archive(event);
  EXPECT_EQ(recover(remains), (Findings{{event, Fate::kPaused, 1}}));
  EXPECT_EQ(ask(event, api::HoldSeats{1, {{1, 1}}}), api::Result{Status::kPaused});
  archive(event);
}

TEST_F(Settlements, TheCatalogueListsAgainWhatItLostAndNoRetryDoublesIt) {
  const api::EventId archived = create_in(2, "fair");
  const api::EventId moved = create_in(2, "play");
  const Cluster::Remains remains = cluster_.save(0);
  archive(archived);
  move(moved, 3);
  const api::EventId event = create_in(1);
  const api::EventId late = reserve(reservation("ball", 1));
  EXPECT_EQ(recover(remains), (Findings{{event, Fate::kUnnamed, 1}}));

  EXPECT_TRUE(std::get<api::EventEntry>(ask(api::kCatalogue, api::FindEvent{"fair"})).retired);
  EXPECT_EQ(std::get<api::EventEntry>(ask(api::kCatalogue, api::FindEvent{"play"})).group(), 3);
  EXPECT_EQ(ask(late, creation()), api::Result{Status::kUnknownEvent});
  EXPECT_EQ(ask(api::kCatalogue, reservation("gala", 1)), api::Result{Status::kPlacedOtherwise});
  ask(api::kCatalogue, api::AmendEntry{event, "gala"});
  EXPECT_EQ(create_in(1), event);
  EXPECT_GT(create_in(1, "ball"), late);
}

TEST_F(Settlements, ACreationThatOutlastsTwoLossesOfTheCatalogueIsRefused) {
  create_in(1, "play");
  const Cluster::Remains remains = cluster_.save(0);
  const api::EventId late = reserve(reservation("ball", 1));
  recover(remains);
  ASSERT_EQ(ask(late, creation()), api::Result{Status::kUnknownEvent});
  create_in(1, "fair");
  const api::EventId between = reserve(reservation("gala", 1));
  recover(cluster_.save(0));
  EXPECT_EQ(ask(late, creation()), api::Result{Status::kUnknownEvent});
  EXPECT_EQ(ask(between, creation()), api::Result{Status::kOk});
}

TEST_F(Settlements, ALogThatTurnsUpLaterAndPointsToAGroupWhichLostTheEventReportsItLost) {
  const api::EventId event = create_in(1);
  const std::array remains = {cluster_.save(0), cluster_.save(1), cluster_.save(2)};
  move(event, 2);
  const Cluster::Remains later = cluster_.save(1);
  for (const Cluster::Remains& left : remains) lose(left);
  for (const GroupId group : {0, 1, 2}) await_settlement(group);
  ASSERT_EQ(cluster_.seller_of(event), 1);
  EXPECT_EQ(recover(later), (Findings{{event, Fate::kLost, 1}}));
  EXPECT_EQ(ask(event, api::ReadSeatMap{}), api::Result{Status::kEventArchived});
}

TEST_F(Settlements, ALogThatTurnsUpLaterTellsABirthplaceWhichHasLostTheEvent) {
  create_in(1, "play");
  const std::array remains = {cluster_.save(0), cluster_.save(1), cluster_.save(2)};
  const api::EventId event = create_in(1);
  move(event, 2);
  buy(event, 0);
  const Cluster::Remains later = cluster_.save(2);
  for (const Cluster::Remains& left : remains) lose(left);
  for (const GroupId group : {0, 1, 2}) await_settlement(group);
  recover(later);
  EXPECT_EQ(
      std::get<api::Located>(ask(api::group_scope(1), api::Locate{{event}})).places.at(0).group, 2);
  EXPECT_TRUE(is_sold(event, 0));
  move(event, 1);
}

TEST_F(Settlements, AnArchivedEventThatTheCatalogueLostComesBackListed) {
  create_in(1, "play");
  const Cluster::Remains catalogue = cluster_.save(0);
  const api::EventId event = create_in(1);
  const Cluster::Remains remains = cluster_.save(1);
  archive(event);
  recover(catalogue);
  EXPECT_EQ(recover(remains), (Findings{{event, Fate::kUnnamed, 1}}));
  ASSERT_EQ(cluster_.seller_of(event), 1);
  const bool listed = std::ranges::count(state_of_group(0).catalogue.listings(), event,
                                         &inventory::Catalogue::Listing::event) > 0;
  EXPECT_TRUE(listed);
}

class SeriesSettlements : public Settlements {
 protected:
  SeriesSettlements() {
    series_ = reserve({.name = "tour", .group = 1, .group_count = kCount, .is_series = true});
    ask(series_, api::CreateEvent{pack(api::series_manifest({.hold_ms = 1000}))});
  }
  api::EventId reserve_date(const std::string& name) {
    return reserve({.name = name, .series = series_});
  }
  api::EventId add_date(const std::string& name) {
    const api::EventId date = reserve_date(name);
    EXPECT_EQ(ask(date, creation()), api::Result{Status::kOk});
    return date;
  }
  size_t listings_of(api::EventId event) {
    return std::ranges::count(state_of_group(0).catalogue.listings(), event,
                              &inventory::Catalogue::Listing::event);
  }

  api::EventId series_ = 0;
};

TEST_F(SeriesSettlements, DatesFollowTheCopyThatIsLeft) {
  const api::EventId kept = add_date("monday");
  const api::EventId archived = add_date("tuesday");
  keep_copies(1);
  const Cluster::Remains remains = cluster_.save(2);
  move(series_, 2);
  archive(archived);
  const api::EventId added = add_date("friday");
  const api::OrderId lost = std::max(buy(kept, 0), buy(added, 0));
  EXPECT_EQ(recover(remains), (Findings{{series_, Fate::kOlderCopy, 1},
                                        {archived, Fate::kPaused, 1},
                                        {added, Fate::kNotCreated, 1}}));
  EXPECT_EQ(add_date("friday"), added);
  EXPECT_GT(std::min(buy(kept, 0), buy(added, 0)), lost);
}

TEST_F(SeriesSettlements, TheCatalogueListsLostDatesAgain) {
  const Cluster::Remains remains = cluster_.save(0);
  const api::EventId date = add_date("monday");
  EXPECT_EQ(recover(remains), (Findings{{date, Fate::kUnnamed, 1}}));
  EXPECT_EQ(listings_of(date), 1);
  EXPECT_NE(add_date("tuesday"), date);
}

// It should be refused, as an event's is.
TEST_F(SeriesSettlements, KnownIssue85ADateWhoseCreationOutlastsTheCataloguesLossIsNotListed) {
  const Cluster::Remains remains = cluster_.save(0);
  const api::EventId date = reserve_date("monday");
  recover(remains);
  const bool created = ask(date, creation()) == api::Result{Status::kOk};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(listings_of(date), created ? 1 : 0), "listings_of");
}

TEST_F(Settlements, KnownIssue76SeriesThatOutranTheClockBetweenTwoLossesGetTheirIdsAgain) {
  const auto reserve_ten = [this](const std::string& name) {
    std::set<api::EventId> ids;
    while (ids.size() < 10)
      ids.insert(reserve({.name = name + std::to_string(ids.size()), .is_series = true}));
    return ids;
  };
  create_in(1);
  const Cluster::Remains remains = cluster_.save(0);
  recover(remains);
  const std::set<api::EventId> lost = reserve_ten("tour ");
  recover(remains);
  const api::EventId next = *reserve_ten("season ").begin();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lost.contains(next)), "contains");
}

TEST_F(Settlements, TheHeirAnswersAgainForARetiredGroupThatItForgot) {
  const api::EventId event = create_in(3);
  const api::EventId reserved = reserve(reservation("play", 3));
  const Cluster::Remains remains = cluster_.save(0);
  move(event, 1);
  ask(api::group_scope(3), api::SetGroupState{api::GroupState::kRetiring});
  cluster_.run_until("the retirement", kPatience,
                     [&] { return cluster_.group(3).state == api::GroupState::kRetired; });
  cluster_.switch_off(3);
  chief_.reread_file();
  recover(remains);

  EXPECT_TRUE(state_of_group(0).catalogue.roster().is_gone(3));
  EXPECT_EQ(std::get<api::Located>(ask(api::kCatalogue, api::Locate{{event}})).places.at(0).group,
            1);
  EXPECT_EQ(ask(reserved, creation()), api::Result{Status::kOk});
  EXPECT_EQ(cluster_.seller_of(reserved), 0);
}

class NewcomerSettlements : public Settlements {
 protected:
  NewcomerSettlements() {
    movers_.hold_back(
        [](const moves::Step& step) {
          const auto* enlist = std::get_if<moves::Enlist>(&step);
          return enlist != nullptr && enlist->group == 3;
        },
        10ms);
    create_in(1, "play");
    event_ = reserve(reservation("gala", 3));
  }
  void write_off_and_create() {
    ASSERT_EQ(ask(api::kCatalogue, api::WriteOffGroup{3}), api::Result{Status::kOk});
    chief_.insist(event_, creation());
    await_seller(event_, 0);
  }
  void expect_the_newcomer_to_retire() {
    movers_.hold_back({});
    cluster_.run_until("its retirement", kPatience,
                       [&] { return cluster_.group(3).state == api::GroupState::kRetired; });
    EXPECT_FALSE(cluster_.group(3).enrolled);
  }

  api::EventId event_ = 0;
};

TEST_F(NewcomerSettlements, AWaitingGroupDoesNotOpenItself) {
  const Cluster::Remains remains = cluster_.save(3);
  write_off_and_create();
  recover(remains);
  expect_the_newcomer_to_retire();
  EXPECT_EQ(cluster_.seller_of(event_), 0);
}

TEST_F(NewcomerSettlements, AWriteOffThatWasLostIsMadeAgain) {
  const Cluster::Remains remains = cluster_.save(0);
  write_off_and_create();
  const api::OrderId lost = buy(event_, 0);
  recover(remains);
  expect_the_newcomer_to_retire();
  EXPECT_EQ(ask(event_, creation()), api::Result{Status::kOk});
  EXPECT_GT(buy(event_, 0), lost);
}

// Otherwise the machines that the loss left out could move an event to it.
TEST_F(NewcomerSettlements, ItHasTheBarsOfEarlierLossesBeforeItSells) {
  recover(cluster_.save(1));
  ASSERT_EQ(state_of_group(3).losses.generation_of(1), Generation{});
  movers_.hold_back({});
  cluster_.run_until("its enrolment", kPatience, [&] { return cluster_.group(3).enrolled; });
  EXPECT_EQ(state_of_group(3).losses.generation_of(1), cluster_.group(1).generation);
}

TEST_F(NewcomerSettlements, AGroupThatNeverStartedHoldsNoOtherUp) {
  faults_.black_out(3);
  EXPECT_EQ(recover(cluster_.save(1)), Findings());
}

// Group 0 is left with a state from before group 3 joined, and its hosts' cluster files are as old.
class ForgottenGroupSettlements : public Settlements {
 protected:
  ForgottenGroupSettlements() {
    movers_.hold_back(
        [](const moves::Step& step) {
          const auto* enlist = std::get_if<moves::Enlist>(&step);
          const auto* homes = std::get_if<moves::NoteHomes>(&step);  // It brings the group's names.
          return (enlist != nullptr && enlist->group == 3) ||
                 (homes != nullptr && homes->group == 3);
        },
        10ms);
    event_ = create_in(0);
    remains_ = cluster_.save(0);
    witness_ = cluster_.save(1);
    // As `add-group` does.
    for (const GroupId witness : {1, 2}) {
      EXPECT_EQ(ask(api::group_scope(witness), api::ClaimGroup{{3}, kLogFormat}),
                api::Result{Status::kOk});
    }
    movers_.hold_back({});
    cluster_.run_until("its enrolment", kPatience, [&] { return cluster_.group(3).enrolled; });
    move(event_, 3);
    buy(event_, 0);
    movers_.shorten_file(0, 3);
    faults_.black_out(0);
  }

  api::EventId event_ = 0;
  Cluster::Remains remains_;
  Cluster::Remains witness_;
};

TEST_F(ForgottenGroupSettlements, TheOperatorsFileBindsEverySettler) {
  cluster_.recover(remains_, kCount);
  cluster_.run_for(5s);
  EXPECT_FALSE(settlement_of(0).settled);
  movers_.shorten_file(0, kCount);
  faults_.crash_leader(0);
  EXPECT_EQ(await_settlement(0), (Findings{{event_, Fate::kMovedOn, 3}}));
  EXPECT_TRUE(is_sold(event_, 0));
}

TEST_F(ForgottenGroupSettlements, SoDoTheOtherGroupsIfThatFileIsAsOld) {
  cluster_.recover(remains_, 3);
  cluster_.run_for(5s);
  EXPECT_FALSE(settlement_of(0).settled);
  movers_.shorten_file(0, kCount);
  faults_.crash_leader(0);
  EXPECT_EQ(await_settlement(0), (Findings{{event_, Fate::kMovedOn, 3}}));
  EXPECT_TRUE(is_sold(event_, 0));
}

TEST_F(ForgottenGroupSettlements, AWitnessThatHasLostTheCountLearnsItAgainAsItSettles) {
  cluster_.recover(remains_, kCount);
  movers_.shorten_file(0, kCount);
  await_settlement(0);
  recover(witness_);
  EXPECT_EQ(state_of_group(1).catalogue.noted_groups(), kCount);
}

TEST_F(Settlements, ALossEndsTheLeaseOfABackup) {
  create_in(1);
  keep_copies(1);
  recover(cluster_.save(1));
  EXPECT_EQ(ask(api::group_scope(1), api::RenewForBackup{1, 1000}), api::Result{Status::kExpired});
}

TEST_F(Settlements, ARestoreForgetsTheBarsAndLeavesNoGroupUnsettled) {
  create_in(1);
  const Cluster::Remains remains = cluster_.save(1);
  faults_.black_out(3);
  lose(remains);
  cluster_.run_for(2s);
  for (const GroupId group : {1, 2}) {
    service::TicketService copy(cluster_.save(group).state, group, bytes_of(Tickets::kSecret));
    ASSERT_EQ(copy.custody().agenda().losses.size(), 1);
    copy.note_restore(true_time(cluster_.now()), 0);
    EXPECT_TRUE(copy.custody().agenda().losses.empty());
    EXPECT_FALSE(copy.custody().agenda().unsettled);
  }
}

TEST(LossSeeds, ASeedAlwaysGivesTheSameRun) {
  for (uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_EQ(run_loss_seed(seed).fingerprint, run_loss_seed(seed).fingerprint) << "seed " << seed;
}

// In parts of twenty seeds, which can run side by side.
class LossSeedsFrom : public testing::TestWithParam<uint64_t> {};

TEST_P(LossSeedsFrom, TheFixedSetPasses) {
  for (uint64_t seed = GetParam(); seed < GetParam() + 20; ++seed)
    EXPECT_EQ(run_loss_seed(seed).violation, std::nullopt) << seed;
}

INSTANTIATE_TEST_SUITE_P(Twenty, LossSeedsFrom, testing::Values(1, 21, 41, 61, 81));

TEST(LossSeeds, GroupsOfOnePass) {
  for (uint64_t seed = 1; seed <= 30; ++seed)
    EXPECT_EQ(run_loss_seed(seed, 0, /*replicas=*/1).violation, std::nullopt) << seed;
}

// Both should pass. In each, an event is archived, and several losses follow.
TEST(LossSeeds, KnownIssue112AnArchivedEventSellsAgainOrIsHiddenAfterSeveralLosses) {
  for (const uint64_t seed : {4011, 19310})
    EXPECT_TRUE(run_loss_seed(seed).violation.value_or("").starts_with("no seller")) << seed;
}

// The bug, and the check that must notice it. Without rulings, any of several does first.
class PlantedSettlementBug : public testing::TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(PlantedSettlementBug, IsCaught) {
  const auto [name, check] = GetParam();
  const PlantedBug bug(name);
  for (uint64_t seed = 1; seed <= 2000; ++seed) {
    const std::optional<std::string> violation = run_loss_seed(seed).violation;
    if (violation && violation->starts_with(check)) return;
  }
  ADD_FAILURE() << name << " passes the check on " << check;
}

INSTANTIATE_TEST_SUITE_P(Settlement, PlantedSettlementBug,
                         testing::Values(std::pair("no_bar", "one seller"),
                                         std::pair("no_rule", ""),
                                         std::pair("no_leap", "number twice")),
                         [](const auto& test) { return test.param.first; });

}  // namespace
}  // namespace tessera::sim
