// Moves whose faults come in a given order.
#include <gtest/gtest.h>

#include "sim/cluster/backups.h"
#include "sim/cluster/faults.h"
#include "sim/cluster/movers.h"
#include "sim/harness/hooks.h"

namespace tessera::sim {
namespace {

using api::GroupState;
using moves::Stay;

constexpr GroupId kGroups = 4;
constexpr Duration kLimit = 30s;

Settings small_settings() {
  Settings settings;
  settings.log_bytes = 512 * kKiB;
  return settings;
}

class MoveScripts : public testing::Test {
 protected:
  explicit MoveScripts(moves::MoveLimits limits = {}) : movers_(cluster_, chief_, limits, {}) {}

  api::Result ask(api::EventId scope, const api::Command& command) {
    std::optional<api::Result> result;
    chief_.insist(scope, command, [&](const std::optional<api::Result>& answer, Stamp) {
      result = answer.value();
    });
    cluster_.run_until(api::name_of(command), kLimit, [&] { return result.has_value(); });
    return result.value_or(api::Status::kInvalid);
  }
  void reserve(GroupId group, const std::string& name = "gala") {
    const api::ReserveEvent command{.name = name, .group = group, .group_count = kGroups};
    event_ = std::get<api::EventEntry>(ask(api::kCatalogue, command)).event;
  }
  api::Result create() {
    return ask(event_, decode<api::Command>(Tickets::creation(1h).command).value_or(api::Pause{}));
  }
  void create_in(GroupId group) {
    reserve(group);
    ASSERT_EQ(create(), api::Result{api::Status::kOk});
  }
  void move(GroupId to) {
    ask(event_, api::MoveEvent{to});
    cluster_.run_until("the move", kLimit, [&] { return cluster_.seller_of(event_) == to; });
  }
  void keep_copies(GroupId group, bool keep = true) {
    ask(api::group_scope(group), api::KeepForBackup{1, keep ? 600'000U : 0U});
  }
  void retire(GroupId group) {
    ask(api::group_scope(group), api::SetGroupState{GroupState::kRetiring});
    cluster_.run_until("the retirement", kLimit,
                       [&] { return cluster_.group(group).state == GroupState::kRetired; });
    cluster_.switch_off(group);
    chief_.reread_file();
  }
  void await_stay(GroupId group, Stay stay) {
    cluster_.run_until("the event's stay", kLimit, [&] {
      moves::Custody* custody = cluster_.group(group).newest_state();
      return custody != nullptr && custody->holdings().tenants.residence_of(event_).stay == stay;
    });
  }
  api::Elsewhere place_known_to(GroupId group) {
    return std::get<api::Located>(ask(api::group_scope(group), api::Locate{{event_}})).places.at(0);
  }

  void await_sale(Duration limit) {
    cluster_.run_until("the event's sale", limit,
                       [&] { return cluster_.seller_of(event_).has_value(); });
  }
  api::Placement await_rest() {
    api::Placement placement;
    cluster_.run_until("the move's end", 4 * kLimit, [&] {
      placement = std::get<api::Placement>(ask(event_, api::ReadPlacement{}));
      return !placement.bound_for;
    });
    return placement;
  }
  // Starts a move, whose last piece is lost.
  void freeze(GroupId from, GroupId to) {
    movers_.hold_back([frozen = false](const moves::Step& step) mutable {
      frozen |= std::holds_alternative<moves::Freeze>(step);
      return frozen && std::holds_alternative<moves::Piece>(step);
    });
    ask(event_, api::MoveEvent{to});
    await_stay(from, Stay::kFrozen);
  }
  void cut_leader(GroupId of, GroupId from) {
    const Ip mover = cluster_.group(of).leader()->ip() + Cluster::kMoverOffset;
    for (const Node& node : cluster_.group(from).nodes) cluster_.fabric().cut(mover, node.ip());
  }
  void restart(GroupId group) {
    faults_.black_out(group);
    for (Node& node : cluster_.group(group).nodes) node.start();
  }
  std::vector<std::string> stalls_of(GroupId group) {
    Node* leader = cluster_.group(group).leader();
    return leader->machine().state().custody()->load(cluster_.now(), {}).stalls;
  }

  // Groups 0 and 1 still have their frozen copies, group 1 is down, and its target has retired.
  void tour_and_retire() {
    create_in(0);
    for (const GroupId group : {0, 1, 2}) keep_copies(group);
    for (const GroupId to : {1, 2, 3}) move(to);
    faults_.black_out(1);
    keep_copies(2, false);
    retire(2);
  }
  void expect_group_1_to_give_up_its_copy() {
    faults_.heal();
    cluster_.run_for(5s);
    keep_copies(1, false);
    await_stay(1, Stay::kAway);
    EXPECT_EQ(cluster_.seller_of(event_), 3);
  }

  Cluster cluster_{1, 0, small_settings(), kGroups, 3};
  Caller chief_{cluster_, Cluster::kFirstClientIp, KeyKind::kOperator, kGroups};
  Movers movers_;
  Faults faults_{cluster_};
  api::EventId event_ = 0;
};

// Or the target's apply thread would wait for the load, and its other events with it.
TEST_F(MoveScripts, ALargeEventsSourceWaitsUntilTheTargetHasLoadedIt) {
  reserve(0);
  ASSERT_EQ(ask(event_, api::CreateEvent{api::pack(api::grid_manifest(1, 50, 50))}),
            api::Result{api::Status::kOk});
  for (api::BuyerId buyer = 1; buyer <= 2500; ++buyer) {
    const auto held = std::get<api::Held>(ask(event_, api::HoldBest{.buyer = buyer, .count = 1}));
    ask(event_, api::Purchase{held.hold, std::to_string(buyer) + std::string(120, 'r')});
  }
  // Their threads for the disk get nothing done.
  for (Node& node : cluster_.group(1).nodes) node.paces().state.hung = true;
  ask(event_, api::MoveEvent{1});
  await_stay(1, Stay::kArriving);
  cluster_.run_for(5s);
  EXPECT_EQ(cluster_.seller_of(event_), 0);
  for (Node& node : cluster_.group(1).nodes) node.paces().state.hung = false;
  EXPECT_EQ(await_rest().group, 1);
}

TEST_F(MoveScripts, TheHeirsOwnDepartureLeavesWhatItInherited) {
  tour_and_retire();
  keep_copies(0, false);
  await_stay(0, Stay::kAway);
  EXPECT_EQ(place_known_to(0).group, 3);
  expect_group_1_to_give_up_its_copy();
}

TEST_F(MoveScripts, AMoveToTheHeirThatIsCalledOffLeavesWhatItInherited) {
  tour_and_retire();
  // No step that would let its old copy leave is to come before the new attempt's.
  movers_.hold_back([](const moves::Step& step) {
    return std::holds_alternative<moves::Leave>(step) || std::holds_alternative<moves::Piece>(step);
  });
  keep_copies(0, false);
  ask(event_, api::MoveEvent{0});
  await_stay(0, Stay::kArriving);
  ask(event_, api::MoveEvent{3});
  await_stay(0, Stay::kAway);
  movers_.hold_back({});
  expect_group_1_to_give_up_its_copy();
}

TEST_F(MoveScripts, FollowersThawAnEventWhoseLeaderCannotReachTheTarget) {
  create_in(1);
  freeze(1, 2);
  cut_leader(1, 2);
  await_sale(3s);
}

TEST_F(MoveScripts, FollowersSendTheBequestOfALeaderThatCannotReachTheHeir) {
  create_in(1);
  move(2);
  cut_leader(1, 0);
  retire(1);
}

TEST_F(MoveScripts, FollowersEnlistAGroupWhoseLeaderCannotReachTheHeir) {
  cluster_.run_until("a leader", kLimit, [&] { return cluster_.group(1).leader() != nullptr; });
  cut_leader(1, 0);
  cluster_.run_for(1s);
  ASSERT_FALSE(cluster_.group(1).enrolled);
  create_in(1);
}

TEST_F(MoveScripts, AGroupWhoseFileLacksTheTargetSettlesAFrozenEvent) {
  create_in(1);
  freeze(1, 2);
  movers_.shorten_file(1, 2);
  restart(1);
  await_sale(3s);
}

TEST_F(MoveScripts, AGroupWhoseFileIsFromBeforeTheTargetAndItsRetirementGivesUpItsCopy) {
  tour_and_retire();
  movers_.shorten_file(1, 2);
  expect_group_1_to_give_up_its_copy();
}

TEST_F(MoveScripts, AFrozenCopyGoesWhileItsTargetIsDownIfTheEventHasMovedOn) {
  create_in(1);
  keep_copies(1);
  for (const GroupId to : {2, 3}) move(to);
  faults_.black_out(2);
  restart(1);
  keep_copies(1, false);
  await_stay(1, Stay::kAway);
}

TEST_F(MoveScripts, ARefusalFromBeforeTheCreationOutlastsItsGroup) {
  const auto reached = [](std::string_view mark) { return reached_marks().contains(mark); };
  reserve(1);
  const auto hold = [&] {
    Operation operation = operation_on(event_, api::HoldBest{1, 1});
    operation.id = {{7, 7}};
    std::optional<std::pair<Stamp, Bytes>> answer;
    chief_.call(operation, kLimit, [&](const channel::Completion& end) {
      answer = {end.stamp, copy_of(end.result)};
    });
    cluster_.run_until("the hold", kLimit, [&] { return answer.has_value(); });
    return answer.value_or(std::pair<Stamp, Bytes>());
  };
  const auto first = hold();
  ASSERT_EQ(first.second, encode(api::Result{api::Status::kUnknownEvent}));
  retire(1);
  EXPECT_TRUE(reached("refusals bequeathed"));
  ASSERT_EQ(create(), api::Result{api::Status::kOk});
  EXPECT_EQ(hold(), first);
}

TEST_F(MoveScripts, TheHeirRefusesNothingForAGroupThatOnlyTheFileCallsRetired) {
  create_in(1);
  keep_copies(1);
  move(2);
  cluster_.switch_off(2);
  restart(1);
  cluster_.run_for(10s);
  EXPECT_TRUE(place_known_to(1).underway);
}

TEST_F(MoveScripts, AnEventThatStaysFrozenIsReportedUntilItSells) {
  create_in(1);
  freeze(1, 2);
  faults_.black_out(2);
  cluster_.run_for(4s);
  ASSERT_EQ(stalls_of(1).size(), 1);
  EXPECT_TRUE(stalls_of(1)[0].starts_with("evt_65537 is frozen on its way to group 2"));
  movers_.hold_back({});
  faults_.heal();
  await_sale(kLimit);
  cluster_.run_for(1s);
  EXPECT_TRUE(stalls_of(1).empty());
}

TEST_F(MoveScripts, ManyKeptCopiesTakeFewStepsAndOneWarning) {
  keep_copies(1);
  for (int event = 0; event < 20; ++event) {
    reserve(1, std::to_string(event));
    create();
    move(2);
  }
  cluster_.run_for(3s);
  size_t steps = 0;
  movers_.watch([&](const moves::Step& /*step*/, GroupId /*from*/, GroupId /*to*/) { ++steps; });
  cluster_.run_for(2s);
  movers_.watch({});
  EXPECT_LE(steps, 5 * cluster_.group(1).nodes.size());

  // Nobody can tell a new leader that they have arrived.
  for (const GroupId group : {0, 2}) faults_.black_out(group);
  restart(1);
  cluster_.run_for(8s);
  ASSERT_EQ(stalls_of(1).size(), 1);
  EXPECT_TRUE(
      stalls_of(1)[0].starts_with("evt_65537 and 19 more are frozen on their way to group 2"));
}

TEST_F(MoveScripts, ARefusedMoveLeavesATrailForACallerThatKnowsOnlyTheFirstGroup) {
  const auto is_found = [&](Ip ip) {
    Caller caller(cluster_, ip, KeyKind::kSale, 1);
    bool found = false;
    caller.call(operation_on(event_, api::ReadAvailability{}), 5s,
                [&](const auto& end) { found = end.ending == channel::Ending::kAnswered; });
    cluster_.run_for(6s);
    return found;
  };
  create_in(0);
  for (const GroupId to : {1, 2}) move(to);
  // Group 0 is to hear of the event's group from the refused step alone.
  movers_.hold_back(
      [](const auto& step) { return std::holds_alternative<moves::NoteHomes>(step); });
  move(3);
  ask(api::group_scope(0), api::SetGroupState{GroupState::kDraining});
  ask(event_, api::MoveEvent{0});
  EXPECT_EQ(await_rest().problem, api::MoveProblem::kNotOpen);
  EXPECT_TRUE(is_found(Cluster::kFirstClientIp + 1));
}

TEST_F(MoveScripts, AnEventThatWasReservedInAGroupThatHasRetiredIsCreatedInTheHeir) {
  reserve(1);
  retire(1);
  const Audience nobody(cluster_, {});
  Backups backups(cluster_, chief_, nobody);
  backups.start();
  cluster_.run_until("a backup", kLimit, [&] { return !backups.under_way(); });
  ASSERT_EQ(create(), api::Result{api::Status::kOk});
  EXPECT_EQ(cluster_.seller_of(event_), 0);
  const auto entry = std::get<api::EventEntry>(ask(api::kCatalogue, api::FindEvent{"gala"}));
  EXPECT_EQ(entry.group(), 0);
  EXPECT_FALSE(entry.retired);
  move(2);
  event_ = api::event_id(99, 1);
  EXPECT_EQ(create(), api::Result{api::Status::kInvalid}) << "one that was never reserved";
}

TEST_F(MoveScripts, AMovePinsItsEventOnlyIfItArrives) {
  create_in(1);
  ask(api::group_scope(2), api::SetGroupState{GroupState::kDraining});
  ask(event_, api::MoveEvent{.to = 2, .pin = true});
  EXPECT_EQ(await_rest(), (api::Placement{1, false, {}, api::MoveProblem::kNotOpen}));
  ask(event_, api::MoveEvent{0});
  EXPECT_EQ(await_rest(), (api::Placement{0, false}));
  ask(event_, api::MoveEvent{.to = 3, .pin = true});
  EXPECT_EQ(await_rest(), (api::Placement{3, true}));
  ask(event_, api::PinEvent{false});
  EXPECT_EQ(ask(event_, api::MoveEvent{.to = 3, .pin = true}),
            (api::Result{api::Placement{3, true}}));
}

TEST_F(MoveScripts, ALateStepIsNotTakenForAWrongClock) {
  create_in(1);
  movers_.hold_back([this, until = cluster_.now() + 5500ms](const moves::Step& step) {
    return std::holds_alternative<moves::Open>(step) && cluster_.now() < until;
  });
  ask(event_, api::MoveEvent{2});
  EXPECT_EQ(await_rest(), api::Placement{2});
}

TEST_F(MoveScripts, AWrongClockUndoesAMove) {
  create_in(1);
  for (Node& node : cluster_.group(2).nodes) node.set_clock_error(-3s);
  cluster_.run_for(5s);
  ask(event_, api::MoveEvent{2});
  EXPECT_EQ(await_rest().problem, api::MoveProblem::kClocks);
}

class FrozenHolds : public MoveScripts {
 protected:
  FrozenHolds() {
    create_in(1);
    hold_ = std::get<api::Held>(ask(event_, api::HoldSeats{1, {{0, 1}}})).hold;
    first_deadline_ = deadline();
    freeze(1, 2);
    frozen_ = cluster_.now();
  }
  UnixMs deadline() { return std::get<api::HoldInfo>(ask(event_, api::ReadHold{hold_})).deadline; }
  // Lets the move go on. The hold must gain the time in which no group sold it, and `step`.
  void expect_it_to_gain_the_freeze(Duration step = {}) {
    movers_.hold_back([](const moves::Step&) { return false; });
    await_sale(kLimit);
    const Duration frozen_for = cluster_.now() - frozen_;
    EXPECT_EQ(await_rest(), api::Placement{2});
    EXPECT_NEAR(deadline(), first_deadline_ + (frozen_for + step) / 1ms, 100);
  }

 private:
  api::HoldId hold_{};
  UnixMs first_deadline_ = 0;
  Instant frozen_;
};

TEST_F(FrozenHolds, DoNotAgeOnTheirWay) {
  cluster_.run_for(500ms);
  expect_it_to_gain_the_freeze();
}

TEST_F(FrozenHolds, DoNotAgeWhileTheTargetIsDown) {
  faults_.black_out(2);
  cluster_.run_for(20s);
  restart(2);
  expect_it_to_gain_the_freeze();
}

TEST_F(FrozenHolds, OutliveAStepOfTheClocks) {
  for (GroupId group = 0; group < kGroups; ++group) {
    cluster_.group(group).oracle.expect_clocks_off(2h);
    for (Node& node : cluster_.group(group).nodes) node.set_clock_error(2h);
  }
  cluster_.run_for(1s);
  expect_it_to_gain_the_freeze(2h);
}

class ThinMoveScripts : public MoveScripts {
 protected:
  ThinMoveScripts() : MoveScripts({.piece_bytes = 4}) {}
};

TEST_F(ThinMoveScripts, FollowersLeaveASlowLastRoundAlone) {
  create_in(1);
  Instant frozen = kNever;
  Instant next_piece{};
  movers_.hold_back(
      [&](const moves::Step& step) {
        if (std::holds_alternative<moves::Freeze>(step)) frozen = std::min(frozen, cluster_.now());
        if (frozen == kNever || !std::holds_alternative<moves::Piece>(step)) return false;
        if (cluster_.now() < next_piece) return true;
        next_piece = cluster_.now() + 600ms;
        return false;
      },
      20ms);
  ask(event_, api::MoveEvent{2});
  await_stay(1, Stay::kFrozen);
  await_sale(5s);
  EXPECT_GT(cluster_.now(), frozen + 2s);
  EXPECT_EQ(cluster_.seller_of(event_), 2);
  movers_.hold_back({});
}

class SlowMoveScripts : public MoveScripts {
 protected:
  // The least pace that can be set. Pieces and patience are an eighth, so that events can be small.
  SlowMoveScripts()
      : MoveScripts({.bytes_per_s = 64 * kKiB, .piece_bytes = 6 * kKiB, .patience = 1s}) {}
};

TEST_F(SlowMoveScripts, EachOfManyMovesGetsItsTurns) {
  std::vector<api::EventId> events;
  for (int number = 0; number < 8; ++number) {
    reserve(1, std::to_string(number));
    create();
    events.push_back(event_);
    for (uint64_t buyer = 1; buyer <= 12; ++buyer) {
      const auto held = std::get<api::Held>(ask(event_, api::HoldBest{buyer, 1}));
      Operation purchase = operation_on(event_, api::Purchase{held.hold});
      purchase.payload = cluster_.random().bytes(8 * kKiB);
      chief_.call(purchase, kLimit, [](const channel::Completion&) {});
    }
  }
  size_t claims = 0;
  movers_.watch([&](const moves::Step& step, GroupId, GroupId) {
    claims += std::holds_alternative<moves::Claim>(step) ? 1 : 0;
  });
  for (const api::EventId event : events) ask(event, api::MoveEvent{2});
  for (const api::EventId event : events) {
    event_ = event;
    EXPECT_EQ(await_rest(), api::Placement{2});
  }
  EXPECT_EQ(claims, events.size());
}

TEST_F(SlowMoveScripts, ALongRoundThatGainsNothingEndsTheMove) {
  create_in(1);
  uint64_t buyer = 0;
  const auto buy = [&] {
    const auto held = std::get<api::Held>(ask(event_, api::HoldBest{++buyer, 1}));
    Operation purchase = operation_on(event_, api::Purchase{held.hold});
    purchase.payload = cluster_.random().bytes(16'000);
    chief_.call(purchase, kLimit, [](const channel::Completion&) {});
  };
  while (buyer < 52) buy();
  cluster_.run_for(1s);
  ask(event_, api::MoveEvent{2});
  // Purchases come at the move's pace, so each round takes about 13 s.
  const Instant began = cluster_.now();
  api::Placement placement{.bound_for = 2};
  for (Instant due = began; placement.bound_for && due < began + 30s; due += 250ms) {
    cluster_.run_for(std::max<Duration>(due - cluster_.now(), 0us));
    buy();
    placement = std::get<api::Placement>(ask(event_, api::ReadPlacement{}));
  }
  EXPECT_EQ(placement.problem, api::MoveProblem::kTooFast);
  EXPECT_GT(cluster_.now() - began, 20s);
}

}  // namespace
}  // namespace tessera::sim
