// Moves whose faults come in a given order.
#include <gtest/gtest.h>

#include "sim/cluster/faults.h"
#include "sim/cluster/movers.h"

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
  api::Result ask(api::EventId scope, const api::Command& command) {
    std::optional<api::Result> result;
    chief_.insist(scope, command, [&](const std::optional<api::Result>& answer, Stamp) {
      result = answer.value();
    });
    cluster_.run_until(api::name_of(command), kLimit, [&] { return result.has_value(); });
    return result.value_or(api::Status::kInvalid);
  }
  void reserve(GroupId group) {
    const api::ReserveEvent command{.name = "gala", .group = group, .group_count = kGroups};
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
      return custody != nullptr && custody->holdings().residences.get(event_).stay == stay;
    });
  }
  api::Elsewhere place_known_to(GroupId group) {
    return std::get<api::Located>(ask(api::group_scope(group), api::Locate{{event_}})).places.at(0);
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
  Movers movers_{cluster_, chief_, {}, {}};
  Faults faults_{cluster_};
  api::EventId event_ = 0;
};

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

}  // namespace
}  // namespace tessera::sim
