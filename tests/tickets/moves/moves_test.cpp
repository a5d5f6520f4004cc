// Moving events and retiring groups, through the program and against real replicas.
#include <fmt/format.h>

#include <atomic>

#include "host/server/leased_ports.h"
#include "host/server/rig.h"
#include "tessera/base/codec.h"
#include "tessera/host/config/layout.h"
#include "tessera/tickets/moves/seal.h"
#include "tessera/tickets/moves/steps.h"

namespace tessera {
namespace {

testing::AssertionResult says(const Ran& ran, int code, std::string_view part) {
  if (ran.code == code && mentions(ran.output, part)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "exit code " << ran.code << ":\n" << ran.output;
}

// Three groups, with the show in group 1.
class Moves : public Sale {
 protected:
  Moves() {
    cluster_.add_group();
    cluster_.add_group();
    cluster_.wait_ready();
    event_ = create("gala", 1);
  }
  ~Moves() override { cluster_down(restored_); }

  api::Placement placement(api::EventId event) {
    return result_of<api::Placement>(
        staff_.call({.event = event, .command = api::ReadPlacement{}, .timeout = 30s}));
  }
  void start_move(GroupId to) {
    result_of<api::Placement>(
        staff_.call({.event = event_, .command = api::MoveEvent{to}, .timeout = 30s}));
  }
  void await_rest() {
    ASSERT_TRUE(eventually([&] { return !placement(event_).bound_for; }));
  }
  void move(GroupId to) {
    ASSERT_TRUE(says(run({"event", "move", "gala", "--to", std::to_string(to), "--json"}), 0,
                     fmt::format("\"group\":{}", to)));
  }
  void kill_group(GroupId group) { cluster_.power_cut(cluster_.admin().targets(group)); }

  // Buys until it is stopped. Each purchase is tried until it is answered.
  std::jthread keep_buying() {
    return std::jthread([this](const std::stop_token& stop) {
      const auto insist = [this](const client::Request& request) {
        for (;;) {
          client::Reply reply = web_.call(request);
          if (reply.result) return reply;
        }
      };
      for (uint64_t buyer = 1000; !stop.stop_requested() && buyer < 9000; ++buyer) {
        const std::string name = std::to_string(buyer);
        const auto held = result_of<api::Held>(
            insist({event_, api::HoldBest{buyer, 1}, {}, client::id_from_key("hold " + name)}));
        const client::Request request{event_, api::Purchase{held.hold, name}, Bytes(1000, buyer),
                                      client::id_from_key(name)};
        bought_.push_back({request, insist(request)});
        ++orders_;
      }
    });
  }

  std::filesystem::path back_up_and_restore(const std::function<void()>& after_backup = [] {}) {
    EXPECT_TRUE(says(run({"backup", saved_}), 0, "Wrote and verified"));
    after_backup();
    EXPECT_TRUE(says(run_tessera({"verify-backup", saved_}), 0, "is intact"));
    EXPECT_TRUE(says(run_tessera({"restore", saved_, restored_, "--replicas", "3", "--set",
                                  "log_bytes=16777216"}),
                     0, "Restored"));
    move_to_leased_ports(restored_, restored_ports_);
    EXPECT_TRUE(says(run_tessera({"cluster", "up", restored_}), 0, "ready"));
    return config::cluster_file_in(restored_);
  }

  client::Client staff_{client::load_options(cluster_.config_file(), KeyKind::kOperator)};
  std::filesystem::path saved_ = scratch_ / "saved";
  std::filesystem::path restored_ = scratch_ / "restored";
  cluster::PortLeases restored_ports_;
  std::atomic<size_t> orders_ = 0;
};

TEST_F(Moves, AnEventTakesItsOrdersHoldsAnswersAndFeedAlong) {
  buy(100, 10'000);
  const client::Reply held = web_.call({event_, api::HoldBest{.buyer = 5000, .count = 2}});
  const auto feed = result_of<api::ChangePage>(web_.call({event_, api::ReadChanges{50}}));
  for (const GroupId to : {2, 0, 1, 2}) {
    move(to);
    expect_nothing_lost();
    auto grown = result_of<api::ChangePage>(web_.call({event_, api::ReadChanges{50}})).changes;
    UnixMs deadline = feed.changes.back().deadline;
    for (; grown.back().kind == api::ChangeKind::kReturned; grown.pop_back())
      deadline += grown.back().rewound_ms;
    EXPECT_EQ(grown, feed.changes);
    const client::Reply read = web_.call({event_, api::ReadHold{result_of<api::Held>(held).hold}});
    EXPECT_EQ(result_of<api::HoldInfo>(read).deadline, deadline);
  }
  const client::Reply sold = web_.call({event_, api::Purchase{result_of<api::Held>(held).hold}});
  EXPECT_EQ(result_of<api::Purchased>(sold).order, 101);
  EXPECT_EQ(sold.group, 2);
  EXPECT_GT(sold.stamp.position, held.stamp.position);
  EXPECT_GE(sold.stamp.time, held.stamp.time);
  EXPECT_TRUE(eventually([&] {
    return result_of<api::EventEntry>(web_.call({.command = api::FindEvent{"gala"}})).group() == 2;
  }));
}

TEST_F(Moves, NoEventIsNamedLikeAnothersId) {
  const api::EventId other = create("ball", 2);
  const client::Reply reply =
      staff_.amend_event({.event = other, .timeout = 30s, .name = fmt::format("evt_{}", event_)});
  EXPECT_TRUE(reply.is(api::Status::kInvalid));
  EXPECT_EQ(reply.outcome, client::Outcome::kNotDone);
}

TEST_F(Moves, ANewCallerFindsItWithoutItsBirthplaceOrTheCatalogue) {
  buy(5);
  move(2);
  kill_group(0);
  kill_group(1);
  expect_nothing_lost();
  buy(1);
}

TEST_F(Moves, PowerCutsInMidMoveLoseNothing) {
  buy(100, 16'000);
  std::jthread load = keep_buying();
  for (int round = 0; round < 6; ++round) {
    const GroupId from = placement(event_).group;
    const GroupId to = from == 1 ? 2 : 1;
    start_move(to);
    std::this_thread::sleep_for(round * 40ms);
    const GroupId victim = round % 2 == 0 ? from : to;
    kill_group(victim);
    for (const Target target : cluster_.admin().targets(victim)) cluster_.start(target);
    cluster_.wait_ready();
    await_rest();
  }
  const size_t before = orders_;
  EXPECT_TRUE(eventually([&] { return orders_ > before; }));
  load = {};
  expect_nothing_lost();
  const auto last = result_of<api::Purchased>(bought_.back().reply).order;
  EXPECT_EQ(last, bought_.size());
}

TEST_F(Moves, ABackupAmidMovesRestoresTheEventOnce) {
  buy(100, 10'000);
  std::atomic<size_t> moves = 0;
  std::jthread stirrer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++moves) {
      start_move(moves % 3);
      await_rest();
    }
  });
  ASSERT_TRUE(eventually([&] { return moves > 2; }));
  const auto file = back_up_and_restore([&] { stirrer = {}; });
  expect_nothing_lost(file);
  client::Client staff(client::load_options(file, KeyKind::kOperator));
  uint64_t events = 0;
  for (const GroupId group : {0, 1, 2}) {
    events +=
        result_of<api::GroupInfo>(staff.call({api::group_scope(group), api::ReadGroup{}})).events;
  }
  EXPECT_EQ(events, 2);
  const client::Reply next = staff.call({event_, api::HoldBest{5000, 1}});
  EXPECT_GT(next.stamp.position, bought_.back().reply.stamp.position);

  const GroupId to = (next.group + 1) % 3;
  EXPECT_TRUE(says(
      run_tessera({"event", "move", "gala", "--to", std::to_string(to), "--config", file}), 0, ""));
  const client::Reply sold = staff.call({event_, api::Purchase{result_of<api::Held>(next).hold}});
  EXPECT_GT(result_of<api::Purchased>(sold).order, 101);
  EXPECT_EQ(sold.group, to);
}

TEST_F(Moves, AGroupRetiresWhileItSells) {
  const api::EventId archived = create("over", 1);
  ASSERT_TRUE(says(run({"event", "archive", "over", "--yes", "--force"}), 0, ""));
  std::jthread load = keep_buying();
  ASSERT_TRUE(eventually([&] { return orders_ > 10; }));
  const Ran retired = run({"group", "retire", "1"});
  ASSERT_TRUE(says(retired, 0, "Group 1 is retired"));
  EXPECT_TRUE(says(retired, 0, "deletes its log and its state"));
  kill_group(1);
  const size_t before = orders_;
  EXPECT_TRUE(eventually([&] { return orders_ > before + 10; }));
  load = {};

  EXPECT_TRUE(says(run({"status"}), 0, "REQUESTS/S"));
  EXPECT_TRUE(web_.call({archived, api::ReadAvailability{}}).is(api::Status::kEventArchived));
  for (const char* name : {"a", "b", "c"}) EXPECT_NE(api::group_of(create(name)), 1);
  EXPECT_TRUE(says(run({"event", "move", "gala", "--to", "1"}), 2, "retired"));
  EXPECT_TRUE(says(run({"group", "retire", "0"}), 1, "catalogue"));
  expect_nothing_lost();
  expect_nothing_lost(back_up_and_restore());
}

TEST_F(Moves, ADrainLeavesAPinnedEventAndTakesNoNewOnes) {
  const api::EventId other = create("other", 1);
  EXPECT_TRUE(says(run({"event", "pin", "gala"}), 0, ""));
  EXPECT_TRUE(says(run({"group", "drain", "1"}), 1, "1 pinned"));
  EXPECT_EQ(placement(event_).group, 1);
  EXPECT_NE(placement(other).group, 1);
  EXPECT_TRUE(says(run({"event", "move", "other", "--to", "1"}), 2, "being drained"));

  EXPECT_TRUE(says(run({"event", "unpin", "gala"}), 0, ""));
  EXPECT_TRUE(says(run({"group", "drain", "1"}), 0, "has no events"));
  EXPECT_NE(api::group_of(create("new")), 1);
  EXPECT_TRUE(says(run({"group", "open", "1"}), 0, "takes events"));
  move(1);
}

TEST_F(Moves, AGroupThatIsDownGetsNoEvent) {
  buy(1);
  kill_group(2);
  EXPECT_NE(api::group_of(create("new")), 2);
  start_move(2);
  buy(5);
  await_rest();
  EXPECT_EQ(placement(event_), (api::Placement{1, false, {}, api::MoveProblem::kUnreachable}));
  expect_nothing_lost();
}

TEST_F(Moves, ALeaderThatWakesAfterItsTermLeavesTheMoveToItsSuccessor) {
  // Each attempt adds to the epoch.
  const auto epoch = [&] {
    const client::Request where{
        .event = api::group_scope(1), .command = api::Locate{{event_}}, .timeout = 30s};
    return result_of<api::Located>(staff_.call(where)).places.at(0).epoch;
  };
  kill_group(2);
  start_move(2);
  ASSERT_TRUE(eventually([&] { return epoch() > 0; }));
  const Target old = value_of(cluster_.admin().find_leader(1, 30s));
  cluster_.pause(old);
  ASSERT_TRUE(eventually([&] { return epoch() > 2; }));
  cluster_.resume(old);
  await_rest();
  EXPECT_EQ(placement(event_).problem, api::MoveProblem::kUnreachable);
}

TEST_F(Moves, OnlyOperatorsMoveAndOnlyReplicasTakeSteps) {
  EXPECT_TRUE(web_.call({event_, api::MoveEvent{2}}).is(api::Status::kForbidden));
  const moves::Step open = moves::Open{{event_, 0, 1}};
  EXPECT_TRUE(staff_.call({api::group_scope(2), api::MoveStep{{}, encode(open)}})
                  .is(api::Status::kForbidden));
  EXPECT_TRUE(says(run({"event", "move", "gala", "--to", "7"}), 2, "no group 7"));
  EXPECT_EQ(placement(event_), api::Placement{1});
}

TEST_F(Moves, TheKeyThatAnOldBackupHoldsMakesNoStep) {
  const config::Keys keys = config::load_keys(config::default_key_folder(cluster_.config_file()),
                                              config::Holder::kReplica);
  const auto place = [&] {
    const client::Request where{
        .event = api::group_scope(2), .command = api::Locate{{event_}}, .timeout = 30s};
    return result_of<api::Located>(staff_.call(where)).places.at(0);
  };
  api::MoveStep step{moves::pass_of(value_of(keys.service)),
                     encode(moves::Step{moves::Cancel{{event_, 0, 1}}})};
  EXPECT_FALSE(staff_.call({.event = api::group_scope(2), .command = step, .timeout = 1s}).result);
  EXPECT_EQ(place().epoch, 0);
  step.seal = moves::seal_of(value_of(keys.replica));
  EXPECT_TRUE(staff_.call({.event = api::group_scope(2), .command = step, .timeout = 30s}).result);
  EXPECT_EQ(place().epoch, 2);
}

TEST_F(Moves, StatusNamesTheHottestEvent) {
  const std::jthread load = keep_buying();
  EXPECT_TRUE(eventually([&] { return mentions(run({"status"}).output, "\"gala\""); }));
}

}  // namespace
}  // namespace tessera
