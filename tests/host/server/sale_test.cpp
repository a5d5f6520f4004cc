// The host's duties, end to end: starting, stopping, rejoining and injected faults.
#include <fstream>

#include "host/server/rig.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

// As if the copy's first try had been lost.
TEST_F(Sale, ARetryRunsOnceThoughACopyOfItsClientHasTakenItsPlace) {
  client::Request request{event_};
  client::Reply original;
  // An event gets a strand after a few calls in quick succession.
  for (api::BuyerId buyer = 100; buyer < 200 && original.id.counter == 0; ++buyer) {
    request.command = api::HoldBest{.buyer = buyer, .count = 1};
    original = web_.call(request);
  }
  ASSERT_EQ(original.id.counter, 1);
  request.id = original.id;
  ++request.id->client.low;
  const client::Reply copys = web_.call(request);
  EXPECT_NE(copys.as<api::Held>().hold, original.as<api::Held>().hold);
  EXPECT_EQ(web_.call(request).stamp, copys.stamp);
  request.command = api::HoldBest{.buyer = 2, .count = 1};
  EXPECT_TRUE(web_.call(request).is(api::Status::kIdReused));
}

TEST_F(Sale, OrdersAndResultsSurviveAPowerCutOfAllFive) {
  buy(20);
  for (const auto& answer : cluster_.admin().call_all(all(), admin::Checkpoint{}, 30s)) {
    EXPECT_TRUE(answer.value) << answer.error;
  }
  buy(20);
  cluster_.power_cut(all());
  for (const Target target : all()) cluster_.start(target);
  cluster_.wait_ready();
  expect_nothing_lost();
  expect_equal_states();
  for (const Target target : all()) EXPECT_EQ(status(target).incarnation, Incarnation::kFounder);
}

TEST_F(Sale, ManyThreadsShareALossyClientAndNoSeatIsHeldTwice) {
  client::Options options = client::load_options(cluster_.config_file());
  options.loss = {.rate = 0.05, .burst = 3, .shared = 0.01, .duplicate = 0.05, .seed = 1};
  options.cluster.settings.max_datagram_bytes = 1472;
  client::Client lossy(options);
  std::array<std::vector<client::Reply>, 8> replies;
  {
    std::vector<std::jthread> threads;
    threads.reserve(replies.size());
    for (auto& mine : replies) {
      threads.emplace_back([&] {
        for (uint64_t buyer = 1; buyer <= 50; ++buyer) {
          mine.push_back(
              lossy.call({event_, api::HoldBest{.buyer = buyer, .count = 1}, Bytes(3000, buyer)}));
        }
      });
    }
  }
  std::set<api::SeatNumber> seats;
  for (const auto& mine : replies) {
    for (const auto& reply : mine) seats.insert(result_of<api::Held>(reply).places.seats[0].first);
  }
  EXPECT_EQ(seats.size(), 400);
  EXPECT_EQ(result_of<api::Availability>(web_.call({event_, api::ReadAvailability{}})).total.held,
            400);
}

TEST_F(Sale, CreatingAndArchivingAreSafeToRepeatAndNeedTheOperatorKey) {
  EXPECT_EQ(create("show"), event_);
  EXPECT_EQ(result_of<api::Status>(web_.archive_event(event_)), api::Status::kForbidden);
  client::Client staff(client::load_options(cluster_.config_file(), KeyKind::kOperator));
  EXPECT_TRUE(staff.archive_event(event_).is(api::Status::kSaleOpen));
  EXPECT_EQ(staff.archive_event(event_, {.force = true}).outcome, client::Outcome::kDone);
  // Only a write that follows the news is certain not to have come before the archive.
  EXPECT_EQ(web_.call({event_, api::HoldBest{1, 1}}).outcome, client::Outcome::kUnknown);
  EXPECT_EQ(web_.call({event_, api::HoldBest{1, 1}}).outcome, client::Outcome::kNotDone);
  EXPECT_EQ(staff.archive_event(event_).outcome, client::Outcome::kDone);
  EXPECT_TRUE(result_of<api::EventEntry>(web_.call({.command = api::FindEvent{"show"}})).retired);
}

TEST_F(Sale, AWipedReplicaRejoinsFromASnapshot) {
  const Target wiped = follower();
  cluster_.wipe(wiped);
  buy(1200, kMaxPayloadBytes);  // More than the log holds.
  cluster_.start(wiped);
  cluster_.wait_ready();
  EXPECT_NE(status(wiped).incarnation, Incarnation::kFounder);
  EXPECT_GE(status(wiped).report.counters.snapshots_installed, 1);
  expect_equal_states();
}

TEST_F(Sale, AReplicaWithADamagedCheckpointSetsItsFilesAsideAndRejoins) {
  buy(20);
  const Target damaged = follower();
  value_of(cluster_.admin().call(damaged, admin::Checkpoint{}, 30s).value);
  cluster_.stop(damaged);
  std::vector<fs::path> tables;
  for (const auto& entry : fs::recursive_directory_iterator(cluster_.data_folder(damaged))) {
    if (entry.path().extension() == ".sst") tables.push_back(entry.path());
  }
  ASSERT_FALSE(tables.empty());
  for (const fs::path& table : tables) std::fstream(table).seekp(10) << "damage";

  cluster_.start(damaged);
  cluster_.wait_ready();
  EXPECT_EQ(status(damaged).host.rejoins, 1);
  expect_equal_states();
}

TEST_F(Sale, APlannedStopHandsOverFirst) {
  const Target old = leader();
  cluster_.stop(old);
  EXPECT_TRUE(logged(old, "stopped"));
  const std::string log = config::read_text(cluster_.log_file(old));
  EXPECT_TRUE(mentions(log.substr(log.find("told to stop")), "follower in term")) << log;
  buy(5);
}

TEST_F(Sale, AnIsolatedLeaderIsReplacedAndStillTalksToTheOperator) {
  const Target old = leader();
  inject(old, admin::kIsolated);
  buy(5);
  EXPECT_NE(leader(), old);
  EXPECT_GT(status(old).host.datagrams_faulted, 0);
  inject(old, {});
  expect_equal_states();
}

TEST_F(Sale, AMinorityLeavesTheOutcomeUnknownUntilTheRetry) {
  for (ReplicaId id = 0; id < 3; ++id) cluster_.pause({0, id});
  client::Request hold{event_, api::HoldBest{.buyer = 1, .count = 2}, {}, {}, 500ms};
  const client::Reply first = web_.call(hold);
  EXPECT_EQ(first.outcome, client::Outcome::kUnknown);
  for (ReplicaId id = 0; id < 3; ++id) cluster_.resume({0, id});
  hold.id = first.id;
  hold.timeout = 30s;
  EXPECT_EQ(web_.call(hold).outcome, client::Outcome::kDone);
  EXPECT_EQ(result_of<api::Availability>(web_.call({event_, api::ReadAvailability{}})).total.held,
            2);
}

TEST_F(Sale, AFullDiskStopsTheReplicaWithAClearMessageAndLosesNothing) {
  const Target full = leader();
  inject(full, {.disk_full = true});
  buy(5);
  ASSERT_EQ(cluster_.await_exit(full), 1);
  EXPECT_TRUE(logged(full, "the disk is full or failing"));
  cluster_.start(full);
  cluster_.wait_ready();
  expect_nothing_lost();
  expect_equal_states();
}

TEST_F(Sale, ALeaderWithAHungDiskHoldsUpNeitherTheSaleNorItsOwnStop) {
  const Target hung = leader();
  inject(hung, {.disk_hung = true});
  buy(5);
  EXPECT_LT(status(hung).report.synced, Index{bought_.back().reply.stamp.position >> 16});
  cluster_.stop(hung);
  EXPECT_TRUE(logged(hung, "stopped"));
}

TEST_F(Sale, ADigestCanBeAskedForAtAFutureIndexButNotAPastOne) {
  buy(1);
  const Index at = status(leader()).report.last + 10;
  admin::Client asker(cluster_.config(), cluster_.keys());
  std::jthread buyer([&] {
    std::this_thread::sleep_for(1s);
    buy(10);
  });
  const auto states = asker.call_all(asker.targets(0), admin::GetDigest{at}, 30s);
  buyer.join();
  for (const auto& state : states) {
    EXPECT_EQ(value_of(state.value).applied, at);
    EXPECT_EQ(value_of(state.value).digest, value_of(states[0].value).digest);
  }
  EXPECT_TRUE(mentions(asker.call(leader(), admin::GetDigest{at}, 30s).error, "already applied"));
}

TEST_F(Sale, AWrongKeyGetsNoAnswerAndIsCounted) {
  client::Options options = client::load_options(cluster_.config_file());
  options.keys = config::generate_keys();
  const client::Reply reply =
      client::Client(options).call({event_, api::ReadAvailability{}, {}, {}, 300ms});
  EXPECT_EQ(reply.cause, client::Cause::kTimedOut);
  EXPECT_FALSE(admin::Client(options.cluster, options.keys).find_leader(0, 200ms));
  EXPECT_GT(status(leader()).host.datagrams_rejected, 0);
}

}  // namespace
}  // namespace tessera
