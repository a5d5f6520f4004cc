#include "tessera/tickets/service/ticket_service.h"

#include <gtest/gtest.h>

#include <ctime>
#include <random>
#include <thread>

#include "host/config/scratch.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/tickets/inventory/numbering.h"
#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/moves/seal.h"
#include "tessera/tickets/moves/settlement.h"
#include "tessera/tickets/moves/steps.h"
#include "tessera/tickets/service/key_check.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::service {
namespace {

using api::Status;

constexpr api::EventId kEvent = api::event_id(1, 0);
constexpr Uid kOperator{1, 1};
constexpr Uid kClient{2, 2};

struct Node {
  explicit Node(std::shared_ptr<state::Backend> disk = std::make_shared<state::MemoryBackend>())
      : backend(std::move(disk)) {
    restart();
  }

  void restart() { service = std::make_unique<TicketService>(backend, 0, bytes_of("secret")); }
  void checkpoint() const { service->freeze(encode(index))(); }

  // In an entry of its own.
  Answer send(const Call& call) {
    const Stamp stamp{position_of(++index, 0), time ? * time += 10 : 1000 + 10 * number(index)};
    service->begin_entry({.index = index, .time = stamp.time, .format = call.head.format});
    state::LastAnswer sink;
    if (call.head.kind == RequestKind::kRead) {
      service->read(call.request(), stamp, sink);
    } else {
      service->write(call.request(), stamp, sink);
    }
    return sink.get();
  }

  std::shared_ptr<state::Backend> backend;
  std::unique_ptr<TicketService> service;
  Index index{};
  std::optional<UnixMs> time;  // Otherwise it follows from the index.
};

api::Result result_of(const Answer& answer) {
  return decode<api::Result>(answer.result).value_or(Status::kInvalid);
}
Status status_of(const Answer& answer) { return api::status_of(result_of(answer)); }

Call creation(uint64_t counter) {
  api::Manifest manifest = api::grid_manifest(2, 20, 20);
  manifest.terms.hold_ms = 500;
  return {kEvent, {kOperator, counter}, api::CreateEvent{api::pack(manifest)}};
}

Call hold(uint64_t counter, api::SeatNumber seat) {
  return {kEvent, {kClient, counter}, api::HoldSeats{.buyer = counter, .seats = {{seat, 1}}}};
}

TEST(TicketService, ARefusalIsRepeatedAfterItsCauseHasGone) {
  Node node;
  const Answer early = node.send(hold(1, 0));
  ASSERT_EQ(status_of(early), Status::kUnknownEvent);
  ASSERT_EQ(status_of(node.send(creation(1))), Status::kOk);
  const auto held = std::get<api::Held>(result_of(node.send(hold(2, 0))));
  const Answer conflict = node.send(hold(3, 0));
  ASSERT_EQ(status_of(conflict), Status::kConflict);
  node.send({kEvent, {kClient, 4}, api::Release{held.hold}});
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(encode(node.send(hold(1, 0))), encode(early));
    EXPECT_EQ(encode(node.send(hold(3, 0))), encode(conflict));
    EXPECT_EQ(status_of(node.send(hold(3, 1))), Status::kIdReused);
    node.checkpoint();
    node.restart();
  }
  EXPECT_EQ(status_of(node.send(hold(5, 0))), Status::kOk);
}

TEST(TicketService, AStateOrASnapshotOfAnotherSecretIsRefused) {
  Node node;
  node.send(creation(1));
  node.checkpoint();
  EXPECT_THROW(TicketService(node.backend, 0, bytes_of("other")), WrongKey);

  const auto empty = std::make_shared<state::MemoryBackend>();
  TicketService other(empty, 0, bytes_of("other"));
  EXPECT_NE(other.sample_state(), Node().service->sample_state());
  const auto frozen = node.backend->export_newest();
  for (const SnapshotFile& file : frozen->snapshot().files) {
    empty->stage(file.name, 0, frozen->read(file.name, 0, file.size));
  }
  EXPECT_THROW((void)other.install(frozen->snapshot()), WrongKey);
}

TEST(TicketService, ANewFieldIsStoredAsInvalidUntilTheSwitch) {
  Node node;
  node.send(creation(1));
  const auto addition = [](uint64_t counter, size_t sections, api::Listing listing,
                           uint8_t format) {
    Call call{kEvent,
              {kOperator, counter},
              api::AddSeats{api::pack(api::grid_manifest(sections, 20, 20)), listing}};
    call.head.format = format;
    return call;
  };
  using enum api::Listing;
  const Answer early = node.send(addition(2, 3, kWholeVenue, kOldestFormat));
  EXPECT_EQ(status_of(early), Status::kInvalid);
  EXPECT_EQ(status_of(node.send(addition(3, 3, kUnstated, kOldestFormat))), Status::kOk);
  EXPECT_EQ(encode(node.send(addition(2, 3, kWholeVenue, kLogFormat))), encode(early));
  EXPECT_EQ(status_of(node.send(addition(2, 4, kWholeVenue, kLogFormat))), Status::kIdReused);
  EXPECT_EQ(status_of(node.send(addition(4, 4, kWholeVenue, kLogFormat))), Status::kOk);
}

// A creation's key belongs to its name, but the release of format 5 cannot read this one's.
TEST(TicketService, ASeriesThatComesBeforeTheSwitchUsesUpItsKeyForEveryName) {
  Node node;
  const auto reserve = [&](const char* name, bool is_series, uint8_t format) {
    Call call{api::kCatalogue,
              {{7, 7}, 0},
              api::ReserveEvent{.name = name, .digest = digest_of({}), .is_series = is_series}};
    call.head.format = format;
    return node.send(call);
  };
  const Answer early = reserve("tour", true, 5);
  EXPECT_EQ(status_of(early), Status::kInvalid);
  EXPECT_EQ(status_of(reserve("gala", false, 5)), Status::kIdReused);
  EXPECT_EQ(status_of(reserve("tour", false, 5)), Status::kIdReused);
  EXPECT_EQ(encode(reserve("tour", true, kLogFormat)), encode(early));
}

TEST(TicketService, AnOlderProgramsRetryOfAnAdditionGetsItsAnswer) {
  Node node;
  node.send(creation(1));
  const auto add = [&](RequestId id, size_t sections, api::Listing listing) {
    return node.send(
        {kEvent, id, api::AddSeats{api::pack(api::grid_manifest(sections, 20, 20)), listing}});
  };
  using enum api::Listing;
  const RequestId counted{kOperator, 2};
  const RequestId refused{kOperator, 3};
  const RequestId key{{9, 9}};
  const Answer first = add(counted, 3, kWholeVenue);
  const Answer second = add(key, 4, kWholeVenue);
  ASSERT_EQ(status_of(first), Status::kOk);
  ASSERT_TRUE(std::holds_alternative<api::Unlisted>(result_of(add(refused, 1, kWholeVenue))));
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(encode(add(counted, 3, kUnstated)), encode(first));
    EXPECT_EQ(encode(add(key, 4, kUnstated)), encode(second));
    EXPECT_EQ(encode(add(refused, 1, kUnstated)), encode(add(refused, 1, kWholeVenue)));
    EXPECT_EQ(status_of(add(counted, 5, kUnstated)), Status::kIdReused);
    EXPECT_EQ(status_of(add(key, 5, kUnstated)), Status::kIdReused);
    EXPECT_EQ(status_of(add(key, 4, kOnlyNew)), Status::kIdReused);
    node.checkpoint();
    node.restart();
  }
  EXPECT_EQ(std::get<api::Amended>(result_of(add({kOperator, 4}, 5, kUnstated))).seats, 400);
}

TEST(TicketService, Format1KnowsNoLaterCommand) {
  Node node;
  node.send(creation(1));
  Call later{kEvent, {kOperator, 2}, api::Archive{.force = true}};
  later.head.format = 1;
  EXPECT_EQ(status_of(node.send(later)), Status::kInvalid);
}

TEST(TicketService, AnArchivedEventRefusesEveryIdAndKeepsNothing) {
  Node node;
  const Call archive{kEvent, {kOperator, 2}, api::Archive{.force = true}};
  node.send(creation(1));
  node.send(hold(1, 0));
  node.checkpoint();
  node.send(hold(0, 1));
  ASSERT_EQ(status_of(node.send(archive)), Status::kOk);
  for (int pass = 0; pass < 2; ++pass) {
    for (const Call& call :
         {archive, creation(1), creation(3), hold(0, 1), hold(1, 0), hold(2, 0)}) {
      EXPECT_EQ(status_of(node.send(call)), Status::kEventArchived);
    }
    node.checkpoint();
    node.restart();
  }
  node.backend->view()->scan(state::Key::whole_event(kEvent), {}, [](ByteView, ByteView) {
    ADD_FAILURE() << "a key is left";
    return false;
  });
}

TEST(TicketService, APayloadThatComesAgainAfterItsErasureAsksForAnotherWipe) {
  Node node;
  node.send(creation(1));
  const auto purchase = [&](uint64_t counter, api::HoldId bought) {
    return Call{kEvent, {kClient, counter}, api::Purchase{bought}, bytes_of("Ada Lovelace")};
  };
  const auto wipes_after = [&](const Call& call) {
    node.send(call);
    return node.service->take_erasures();
  };
  const api::HoldId first = std::get<api::Held>(result_of(node.send(hold(1, 0)))).hold;
  const api::HoldId second = std::get<api::Held>(result_of(node.send(hold(2, 1)))).hold;
  EXPECT_FALSE(wipes_after(purchase(3, first)));
  EXPECT_FALSE(wipes_after(purchase(4, first)));
  EXPECT_TRUE(wipes_after({kEvent, {kOperator, 2}, api::ErasePayload{1}}));
  EXPECT_TRUE(wipes_after(purchase(3, first))) << "a retry";
  EXPECT_TRUE(wipes_after(purchase(5, first))) << "under a new ID";
  EXPECT_TRUE(wipes_after(purchase(6, {}))) << "refused";
  EXPECT_FALSE(wipes_after(purchase(7, second))) << "a new order keeps its payload";
}

TEST(TicketService, TheCatalogueWipesARenamesPayloadOnceAnEventIsArchived) {
  Node node;
  uint64_t counter = 0;
  const auto send = [&](const api::Command& command, ByteView payload = {}) {
    return result_of(node.send({api::kCatalogue, {kOperator, ++counter}, command, payload}));
  };
  const auto wipes_after_archiving = [&](const std::string& name, ByteView payload) {
    const api::ReserveEvent elsewhere{.name = name, .group = 1, .group_count = 2};
    const api::EventId event = std::get<api::EventEntry>(send(elsewhere)).event;
    send(api::AmendEntry{event, name + " 2"}, payload);
    EXPECT_FALSE(node.service->take_erasures());
    send(api::RetireEvent{event});
    return node.service->take_erasures();
  };
  EXPECT_TRUE(wipes_after_archiving("first", {})) << "the log may have one from before the start";
  EXPECT_FALSE(wipes_after_archiving("second", {}));
  EXPECT_TRUE(wipes_after_archiving("third", bytes_of("Ada Lovelace")));
  node.checkpoint();
  node.restart();
  EXPECT_TRUE(node.service->take_erasures()) << "that wipe may have been cut short";
}

TEST(TicketService, APieceOfAMoveThatIsLoggedToNoEffectAsksForAWipe) {
  Node node;
  const moves::Attempt attempt{api::event_id(1, 1), 2, 1};
  const auto wipes_after = [&](const moves::Step& step) {
    node.send({api::group_scope(0), {kOperator, 1}, letter_with(step)});
    return node.service->take_erasures();
  };
  const moves::Piece piece{attempt, 1, false, bytes_of("Ada Lovelace")};
  EXPECT_FALSE(wipes_after(moves::Open{attempt, {}, 1000}));
  EXPECT_FALSE(wipes_after(piece));
  EXPECT_TRUE(wipes_after(piece)) << "a repeat, which may follow its payload's erasure";
  EXPECT_TRUE(wipes_after(moves::Cancel{attempt}));
  EXPECT_TRUE(wipes_after(piece)) << "after the copy was dropped";
  EXPECT_FALSE(wipes_after(moves::Cancel{attempt}));
}

TEST(TicketService, AnEventThatHasMovedSellsAfterLogTimeWasNearZero) {
  constexpr UnixMs kToday = 1'800'000'000'000;
  Node node;
  node.time = kToday;
  node.send(creation(1));
  node.service->custody().holdings().settle(kEvent, {.floor = kToday - 8000, .epoch = 3});
  node.time = 1000;
  node.send({kEvent, {}, api::ReadAvailability{}});
  node.time = kToday + 5000;
  Call earlier = hold(1, 0);
  earlier.head.format = 2;
  EXPECT_GT(node.send(earlier).stamp.time, UINT64_MAX / 2) << "as an earlier release applied it";
  node.checkpoint();
  node.restart();

  const Answer held = node.send(hold(2, 1));
  EXPECT_EQ(held.stamp.time, node.time);
  const api::Purchase purchase{std::get<api::Held>(result_of(held)).hold};
  EXPECT_EQ(status_of(node.send({kEvent, {kClient, 3}, purchase})), Status::kOk);
  EXPECT_EQ(status_of(node.send(hold(4, 2))), Status::kOk);
  node.time = kToday + 10'000;
  EXPECT_EQ(status_of(node.send(hold(5, 2))), Status::kOk) << "holds expire";
  node.checkpoint();
  const Checksum digest = node.service->state_digest();
  node.restart();
  EXPECT_EQ(node.service->state_digest(), digest);
}

TEST(TicketService, ASaleKeyNeitherTakesNorReadsAnOperatorsResult) {
  Node node;
  node.send(creation(1));
  const Call pause{kEvent, {kOperator, 0}, api::Pause{}};
  Call from_buyer = pause;
  from_buyer.head.from_operator = false;
  EXPECT_EQ(status_of(node.send(from_buyer)), Status::kForbidden);
  EXPECT_EQ(status_of(node.send(pause)), Status::kOk);
  EXPECT_EQ(status_of(node.send(from_buyer)), Status::kForbidden);

  Call resume{kEvent, {kClient, 0}, api::Resume{}};
  from_buyer = resume;
  from_buyer.head.from_operator = false;
  from_buyer.head.format = 2;
  node.send(from_buyer);
  EXPECT_EQ(status_of(node.send(resume)), Status::kForbidden) << "as an earlier release stored it";
}

TEST(TicketService, ASpareThatIdledGivesOutNothingThatAnotherRestoreDid) {
  constexpr UnixMs kRestoredAt = 1'900'000'000'000;
  const auto restore = [](Node& node, UnixMs at) {
    node.send(creation(1));
    node.index = Index{inventory::leap_from(node.service->note_restore(at, kEvent), at,
                                            inventory::kSlowLeapPerMs)};
    node.checkpoint();
    node.restart();
  };
  const auto sell = [](Node& node, uint64_t counter) {
    const auto held = std::get<api::Held>(result_of(node.send(hold(counter, counter))));
    return node.send({kEvent, {kOperator, 1 + counter}, api::Purchase{held.hold}});
  };
  const auto order_of = [](const Answer& answer) {
    return std::get<api::Purchased>(result_of(answer)).order;
  };
  Node main;
  Node spare;
  restore(main, kRestoredAt + 1);
  restore(spare, kRestoredAt);
  spare.time = kRestoredAt;
  const Call read{kEvent, {}, api::ReadAvailability{}};
  spare.send(read);
  main.time = kRestoredAt + 5000;
  const Answer lost = sell(main, 1);

  spare.time = kRestoredAt + 5100;
  EXPECT_GT(spare.send(read).stamp.position, lost.stamp.position);
  const Answer kept = sell(spare, 1);
  EXPECT_GT(kept.stamp.position, lost.stamp.position);
  EXPECT_GT(order_of(kept), order_of(lost));
  spare.checkpoint();
  spare.restart();
  spare.time = kRestoredAt + 10'000;
  const Answer next = sell(spare, 2);
  EXPECT_EQ(next.stamp.position, kept.stamp.position + position_of(Index{2}, 0));
  EXPECT_EQ(order_of(next), order_of(kept) + 1);
}

TEST(TicketService, ABackupThatThawsAnEventUsesNoCursorThatItsTargetGaveOut) {
  constexpr UnixMs kFrozenAt = 1'900'000'000'000;
  // The hold falls due, or the clocks step either way.
  for (const auto& [copied_at, skipped_ms] : std::vector<std::pair<UnixMs, uint64_t>>{
           {kFrozenAt + 1000, 0}, {kFrozenAt + 60'000, 60'000}, {kFrozenAt - 60'000, 0}}) {
    SCOPED_TRACE(copied_at);
    Node source;
    source.time = kFrozenAt - 20;
    source.send(creation(1));
    const Stamp frozen_at = source.send(hold(1, 0)).stamp;
    moves::Holdings& holdings = source.service->custody().holdings();
    holdings.settle(
        kEvent, {.stay = moves::Stay::kFrozen, .frozen_at = frozen_at, .skipped_ms = skipped_ms});
    source.service->begin_entry(++source.index, copied_at);
    moves::settle(holdings, {{kEvent, 0, 1}});
    source.checkpoint();

    source.restart();
    source.time = kFrozenAt + 100'000;
    source.service->note_restore(*source.time, kEvent);
    EXPECT_EQ(status_of(source.send({kEvent, {}, api::ReadChanges{1}})), Status::kOk);
    EXPECT_EQ(status_of(source.send({kEvent, {}, api::ReadChanges{2}})), Status::kCursorTooOld);
  }
}

// Two copies of one backup, which start together.
class Spare : public testing::Test {
 protected:
  static constexpr UnixMs kRestoredAt = 1'900'000'000'000;

  Spare() {
    for (Node* node : {&main_, &spare_}) {
      node->send(creation(1));
      node->service->note_restore(kRestoredAt, kEvent);
      node->time = kRestoredAt;
      node->send({kEvent, {}, api::ReadAvailability{}});
    }
  }

  api::Result ask(Node& node, uint64_t after_ms, api::EventId scope, const api::Command& command) {
    node.time = kRestoredAt + after_ms;
    return result_of(node.send({scope, {kOperator, ++counter_}, command}));
  }
  api::Cursor sell(Node& node, uint64_t after_ms) {
    EXPECT_TRUE(
        std::holds_alternative<api::Held>(ask(node, after_ms, kEvent, api::HoldBest{1, 1})));
    return std::get<api::SeatMap>(ask(node, after_ms + 10, kEvent, api::ReadSeatMap{})).cursor;
  }

  Node main_;
  Node spare_;
  uint64_t counter_ = 1;
};

TEST_F(Spare, WhatAClusterDoesByItselfIsNoFirstWrite) {
  EXPECT_FALSE(std::get<api::Placement>(ask(spare_, 2000, kEvent, api::MoveEvent{1, 0})).bound_for);
  ask(spare_, 2100, kEvent, api::PinEvent{});
  for (const api::Command& command : {api::Command{api::KeepForBackup{1, 1000}},
                                      {api::RenewForBackup{1, 0}},
                                      {api::AvoidGroups{}},
                                      {api::NoteGroups{0, 2}},
                                      {api::SetGroupState{}}}) {
    EXPECT_EQ(api::status_of(ask(spare_, 2200, api::kCatalogue, command)), Status::kOk);
  }
  const api::Cursor lost = sell(main_, 5000);
  EXPECT_GT(sell(spare_, 6000), lost);
}

TEST_F(Spare, AReservationIsAFirstWrite) {
  const auto reserve = [&](Node& node, uint64_t after_ms) {
    return std::get<api::EventEntry>(ask(node, after_ms, api::kCatalogue, api::ReserveEvent{"new"}))
        .event;
  };
  const api::EventId lost = reserve(main_, 5000);
  EXPECT_GT(reserve(spare_, 6000), lost);
}

TEST_F(Spare, ItLeapsEvenIfItTakesOverAtOnce) {
  const api::Cursor lost = sell(main_, 100);
  const api::Cursor kept = sell(spare_, 200);
  EXPECT_GT(kept, lost);
  EXPECT_LT(kept, inventory::count_by_clock(kRestoredAt + 300, inventory::kEventLeapPerMs));
}

TEST_F(Spare, ALostCursorIsTooOldBeforeAndAfterItsFirstWrite) {
  const api::ReadChanges lost{sell(main_, 5000)};
  EXPECT_EQ(api::status_of(ask(spare_, 6000, kEvent, lost)), Status::kCursorTooOld);
  const api::ReadChanges ahead{sell(spare_, 7000) + 1};
  EXPECT_EQ(api::status_of(ask(spare_, 7100, kEvent, lost)), Status::kCursorTooOld);
  EXPECT_EQ(api::status_of(ask(spare_, 7200, kEvent, ahead)), Status::kInvalid);
}

TEST_F(Spare, AnEarlierReleasesEntriesKeepTheirEffect) {
  Call move{kEvent, {kOperator, 9}, api::MoveEvent{1, 0}};
  move.head.format = 2;
  EXPECT_EQ(std::get<api::Placement>(result_of(spare_.send(move))).bound_for, 1);
  Call note{api::kCatalogue, {kOperator, 9}, api::NoteGroups{0, 2}};
  note.head.format = 2;
  EXPECT_EQ(status_of(spare_.send(note)), Status::kInvalid);
}

TEST(TicketService, ABackupsLeaseIsNotRenewedOnceTheClocksHaveSteppedPastIt) {
  Node node;
  uint64_t counter = 0;
  const auto ask = [&](UnixMs time, const api::Command& command) {
    node.time = time;
    return status_of(node.send({api::kCatalogue, {kOperator, ++counter}, command}));
  };
  const api::RenewForBackup renewal{7, 60'000};
  EXPECT_EQ(ask(100'000, renewal), Status::kExpired);
  ASSERT_EQ(ask(100'000, api::KeepForBackup{7, 60'000}), Status::kOk);
  EXPECT_EQ(ask(150'000, renewal), Status::kOk);
  EXPECT_EQ(ask(200'000, renewal), Status::kOk);
  // The step is taken back before the backup asks again.
  ask(300'000, api::AvoidGroups{});
  EXPECT_EQ(ask(201'000, renewal), Status::kExpired);
  EXPECT_EQ(ask(202'000, api::RenewForBackup{7, 0}), Status::kExpired);
}

TEST(TicketService, ACatalogueThatKeptNoCountKnowsTheGroupsOfItsEvents) {
  Node node;
  uint64_t counter = 0;
  const auto ask = [&](const api::Command& command) {
    return status_of(node.send({api::kCatalogue, {kOperator, ++counter}, command}));
  };
  ASSERT_EQ(ask(api::ReserveEvent{.name = "gala", .group = 2, .group_count = 3}), Status::kOk);
  EXPECT_EQ(ask(api::ClaimGroup{{2, {"a:1"}}, kLogFormat}), Status::kNameTaken);
  EXPECT_EQ(ask(api::ClaimGroup{{3, {"a:1"}}, kLogFormat}), Status::kOk);
  node.checkpoint();
  node.restart();
  EXPECT_EQ(ask(api::ClaimGroup{{3, {"b:1"}}, kLogFormat}), Status::kNameTaken);
  EXPECT_EQ(ask(api::ClaimGroup{{3, {"a:1"}}, kLogFormat}), Status::kOk);
  ASSERT_EQ(ask(api::NoteGroups{3, 4}), Status::kOk);
  EXPECT_EQ(ask(api::ClaimGroup{{3, {"a:1"}}, kLogFormat}), Status::kNameTaken) << "it has begun";
}

// Group 0, and what it believes of group 2.
class Heir : public testing::Test {
 protected:
  api::Result ask(const api::Command& command, uint8_t format = 3) {
    Call call{api::kCatalogue, {kOperator, ++counter_}, command};
    call.head.format = format;
    return result_of(node_.send(call));
  }
  api::StepTaken take(const moves::Step& step, uint8_t format = 3) {
    return std::get<api::StepTaken>(ask(letter_with(step, format), format));
  }
  void bequeath(uint8_t format) { take(moves::Bequest{.from = 2, .last = true}, format); }
  // Whether it lets group 1 thaw an event that was on its way to group 2.
  bool thaws(bool retired_in_file) {
    return take(moves::Inquire{{api::event_id(9, 1), 2, 1}, 2, retired_in_file}) !=
           api::StepTaken{};
  }
  api::Roster roster() {
    node_.checkpoint();
    node_.restart();
    return std::get<api::GroupInfo>(ask(api::ReadGroup{})).roster;
  }

  Node node_;
  uint64_t counter_ = 0;
};

TEST_F(Heir, AGroupThatAnEarlierReleaseClosedMayStillSell) {
  bequeath(2);
  EXPECT_FALSE(roster().is_gone(2));
  EXPECT_FALSE(thaws(false));
  EXPECT_TRUE(thaws(true));
  ask(api::NoteGroups{2, 3, false});
  EXPECT_EQ(roster().closed, std::vector<GroupId>{2});
  ask(api::NoteGroups{2, 3, true});
  EXPECT_TRUE(roster().closed.empty());
}

TEST_F(Heir, ALateNoteDoesNotReopenAGroupThatHasRetired) {
  bequeath(2);
  bequeath(3);
  ask(api::NoteGroups{2, 3, true});
  EXPECT_TRUE(roster().is_gone(2));
  EXPECT_TRUE(thaws(false));
}

TEST_F(Heir, ItNeverRefusesForAGroupThatWasWrittenOff) {
  ask(api::NoteGroups{1, 2, true});
  EXPECT_EQ(api::status_of(ask(api::WriteOffGroup{1})), Status::kNameTaken);
  EXPECT_EQ(api::status_of(ask(api::WriteOffGroup{0})), Status::kInvalid);
  ASSERT_EQ(api::status_of(ask(api::WriteOffGroup{2})), Status::kOk);
  EXPECT_TRUE(roster().is_gone(2));
  EXPECT_FALSE(thaws(true));
  EXPECT_EQ(api::status_of(ask(api::ClaimGroup{{2, {"a:1"}}})), Status::kNameTaken);
  EXPECT_EQ(api::status_of(ask(api::NoteGroups{2, 3, true})), Status::kGroupClosed);
  EXPECT_TRUE(roster().is_gone(2));
}

TEST_F(Heir, AHostWithAnOlderFileDoesNotClearAGroupThatIsDown) {
  const auto reserve = [&] {
    return api::status_of(ask(api::ReserveEvent{.name = "gala", .group = 2, .group_count = 3}));
  };
  ask(api::AvoidGroups{{2}, 3});
  ask(api::AvoidGroups{{}, 2});
  EXPECT_EQ(reserve(), Status::kGroupClosed);
  ask(api::AvoidGroups{{}, 3});
  EXPECT_EQ(reserve(), Status::kOk);
}

TEST_F(Heir, AGroupSaysWhileABackupKeepsItsEvents) {
  const auto problem = [&] { return std::get<api::GroupInfo>(ask(api::ReadGroup{})).problem; };
  ask(api::KeepForBackup{1, 1000});
  EXPECT_EQ(problem(), api::MoveProblem::kBackup);
  node_.time = 5000;
  EXPECT_EQ(problem(), api::MoveProblem::kNone);
}

TEST_F(Heir, ABequestOfArchivesDoesNotGoThroughTheKeysForEach) {
  uint64_t serial = 1;
  const auto processor_time_for = [&](size_t events) {
    moves::Bequest bequest{.from = 2};
    while (bequest.events.size() < events)
      bequest.events.push_back({api::event_id(++serial, 2), 1});
    const std::clock_t began = std::clock();
    take(bequest);
    return std::clock() - began;
  };
  // One event may cost a pass through the keys. Each also has a cost that no key adds to.
  const std::clock_t without_keys = processor_time_for(1000);
  for (uint64_t key = 1; key <= 100'000; ++key) node_.send({kEvent, {{key, 7}, 0}, api::Pause{}});
  const std::clock_t one = processor_time_for(1);
  EXPECT_LT(processor_time_for(1000), 2 * without_keys + 200 * one);
}

TEST(TicketService, TwoRestoresAtTheBackupsTimeShareNoNumber) {
  static constexpr UnixMs kBackedUpAt = 1'800'000'000'000;
  constexpr api::EventId kLater = api::event_id(2, 0);
  const auto numbers_after = [](UnixMs restored_at) {
    Node node;
    const auto send = [&](const Call& call) {
      node.time = kBackedUpAt;
      return result_of(node.send(call));
    };
    const auto revise = [&](api::EventId event) {
      return std::get<api::Amended>(send({event, {kOperator, 2}, api::Amend{.max_per_buyer = 3}}))
          .revision;
    };
    send(creation(1));
    node.service->note_restore(restored_at, kLater);
    const uint64_t revision = revise(kEvent);
    Call later = creation(1);
    later.head.scope = kLater;
    send(later);
    const auto held = std::get<api::Held>(send({kLater, {kClient, 1}, api::HoldBest{1, 1}}));
    const auto bought =
        std::get<api::Purchased>(send({kLater, {kClient, 2}, api::Purchase{held.hold}}));
    return std::array<uint64_t, 3>{revision, revise(kLater), bought.order};
  };
  const auto first = numbers_after(kBackedUpAt + 60'000);
  const auto second = numbers_after(kBackedUpAt + 120'000);
  for (size_t i = 0; i < first.size(); ++i) EXPECT_GT(second[i], first[i]) << i;
}

TEST(TicketService, AnArrivalThatLogTimeHasSteppedBackPastIsNotRecent) {
  constexpr UnixMs kArrivedAt = 1'900'000'000'000;
  Node node;
  node.time = kArrivedAt;
  node.send(creation(1));
  moves::Custody& custody = node.service->custody();
  moves::Residence arrived = custody.holdings().tenants.residence_of(kEvent);
  arrived.arrival = 1;
  arrived.since = kArrivedAt;
  arrived.bound_for = 1;  // So that it is listed without any load.
  custody.holdings().settle(kEvent, arrived);
  const auto age_at = [&](UnixMs time) {
    node.service->begin_entry({++node.index, time});
    return custody.load({}, {}).hottest.at(0).arrived_ms_ago;
  };
  EXPECT_EQ(age_at(kArrivedAt + 3000), 3000);
  EXPECT_EQ(age_at(kArrivedAt - 3'600'000), std::nullopt);
}

TEST(TicketService, AFailedInstallKeepsWhatNoCheckpointHas) {
  Node node;
  node.send(creation(1));
  const Checksum before = node.service->state_digest();
  EXPECT_FALSE(node.service->install({}));
  EXPECT_EQ(node.service->state_digest(), before);
}

// Mostly holds, some purchases of them, repeats and reads of orders.
Call next_call(std::mt19937_64& random, const std::vector<Call>& log, const Answer& last) {
  static const Bytes payload(1000, 'p');
  const RequestId id =
      random() % 4 == 0 ? RequestId{{random(), 0}, 0} : RequestId{{3, random() % 3}, log.size()};
  const api::Result result = result_of(last);
  if (const auto* held = std::get_if<api::Held>(&result); held != nullptr && random() % 3 == 0) {
    return {kEvent, id, api::Purchase{held->hold, std::to_string(log.size())}, payload};
  }
  if (random() % 4 == 0) return log[random() % log.size()];
  if (random() % 8 == 0) return {kEvent, {}, api::ReadOrder{static_cast<uint32_t>(random() % 99)}};
  return {kEvent, id, api::HoldBest{.buyer = random() % 500, .count = 2}};
}

TEST(TicketService, CheckpointsRestartsAndInstallsChangeNoAnswerAndNoDigest) {
  const Scratch temp;
  Node plain;
  Node restarting(state::open_rocks_backend(temp / "a"));
  Node installing(state::open_rocks_backend(temp / "b"));
  std::mt19937_64 random(1);
  std::vector<Call> log{creation(1)};
  int orders_read = 0;
  while (log.size() < 3000) {
    const Answer answer = plain.send(log.back());
    orders_read += std::holds_alternative<api::Order>(result_of(answer)) ? 1 : 0;
    ASSERT_EQ(encode(restarting.send(log.back())), encode(answer)) << log.size();
    ASSERT_EQ(encode(installing.send(log.back())), encode(answer)) << log.size();
    if (log.size() % 70 == 0) restarting.checkpoint();
    if (log.size() % 700 == 0) {
      ASSERT_TRUE(
          installing.service->install(stage_copy(*restarting.backend, *installing.backend)));
    }
    if (log.size() % 190 == 0) {
      restarting.service = nullptr;
      restarting.backend = nullptr;
      restarting = Node(state::open_rocks_backend(temp / "a"));
      restarting.index =
          decode<Index>(restarting.backend->meta().value_or(Bytes())).value_or(Index{});
      while (number(restarting.index) < log.size()) restarting.send(log[number(restarting.index)]);
    }
    if (log.size() % 10 == 0) {
      ASSERT_EQ(restarting.service->state_digest(), plain.service->state_digest());
      ASSERT_EQ(installing.service->state_digest(), plain.service->state_digest());
    }
    log.push_back(next_call(random, log, answer));
  }
  EXPECT_GT(orders_read, 50);
}

void on_a_thread_each(size_t count, const std::function<void(size_t)>& task) {
  std::vector<std::jthread> threads;
  while (threads.size() < count) threads.emplace_back(task, threads.size());
}

TEST(TicketService, EventsThatWereLoadedAtOnceHaveTheirStateAndExpireTheirHolds) {
  constexpr uint64_t kEvents = 40;
  constexpr UnixMs kHoldMs = 500;
  const Scratch temp;
  const auto backend = state::open_rocks_backend(temp / "state");
  TicketService saved(backend, 0, bytes_of("secret"));
  Position position = 0;
  const auto send = [&](const Call& call) {
    state::LastAnswer sink;
    saved.write(call.request(), {++position, 1000}, sink);
    return status_of(sink.get());
  };
  api::Manifest manifest = api::grid_manifest(2, 20, 20);
  manifest.terms.hold_ms = kHoldMs;
  saved.begin_entry(Index{1}, 1000);
  for (uint64_t number = 1; number <= kEvents; ++number) {
    const api::EventId event = api::event_id(number, 0);
    ASSERT_EQ(send({event, {kOperator, 1}, api::CreateEvent{api::pack(manifest)}}), Status::kOk);
    for (uint64_t buyer = 1; buyer <= 15 * number; ++buyer) {
      ASSERT_EQ(send({event, {kClient, buyer}, api::HoldBest{buyer, 1}}), Status::kOk);
    }
  }
  saved.freeze({1})();

  TicketService loaded(backend, 0, bytes_of("secret"), on_a_thread_each);
  const Checksum with_holds = saved.state_digest();
  EXPECT_EQ(loaded.state_digest(), with_holds);
  for (TicketService* service : {&saved, &loaded}) service->begin_entry(Index{2}, 1000 + kHoldMs);
  EXPECT_NE(saved.state_digest(), with_holds);
  EXPECT_EQ(loaded.state_digest(), saved.state_digest());
}

// XXH3 multiplies the second word of a short input by the first, less its secret.
TEST(TicketService, TellsApartPayloadsWhoseChecksumsCollide) {
  Bytes one{0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe};
  one.resize(32);
  Bytes other = one;
  other[8] = 1;
  ASSERT_EQ(checksum_of(one), checksum_of(other));

  Node node;
  node.send({kEvent, {kOperator, 1}, api::CreateEvent{api::pack(api::grid_manifest(1, 2, 10))}});
  EXPECT_EQ(status_of(node.send({kEvent, {kClient}, api::HoldBest{1, 2}, one})), Status::kOk);
  EXPECT_EQ(status_of(node.send({kEvent, {kClient}, api::HoldBest{1, 2}, other})),
            Status::kIdReused);
}

}  // namespace
}  // namespace tessera::service
