// Leaders that are cut off, paused or wrong about the time.
#include "system/faults/rig.h"

namespace tessera::faults {
namespace {

using Partitions = Rig;

TEST_F(Partitions, AnIsolatedLeadersPendingPurchaseLosesToTheOtherSide) {
  start();
  const api::HoldId hold = hold_the_seats(7);
  const client::Request pending = purchase_of(hold, "pending");
  without_a_majority([&] {
    inject({b, c, d, e}, {.deaf_to = only(a), .mute_to = only(a), .deaf_to_clients = true});
    EXPECT_EQ(call(pending, 300ms).outcome, client::Outcome::kUnknown);
    inject({b, c, d, e}, {.deaf_to = only(a), .mute_to = only(a)});
  });
  const replica::Report stale = report(a);
  ASSERT_GT(stale.last, stale.commit);

  ASSERT_EQ(call({event, api::Release{hold}}).outcome, client::Outcome::kDone);
  const Index bought = buy_the_seats();
  // A hears of the new entries, but at first only the leader can give it their bodies.
  const ReplicaId leader = await_leader_among({b, c, d, e});
  inject({a}, {.deaf_to_clients = true});
  heal({leader});
  until("A to drop its tail", [&] { return report(a).commit >= bought; });
  heal(all);
  steer_to(a);
  EXPECT_EQ(call(pending).outcome, client::Outcome::kNotDone);
  expect_the_seats_sold();
}

TEST_F(Partitions, APausedLeadersQueuedReadsAreNotStale) {
  start();
  pause({a});
  inject({b, c, d, e}, {.mute_to = only(a)});
  const api::HoldId hold = hold_the_seats();
  std::future<client::Reply> read;
  without_a_majority([&] {
    inject({b, c, d, e}, admin::kIsolated);
    read = std::async(std::launch::async, [&] { return call({event, api::ReadHold{hold}}); });
    wait(100ms);
    resume({a});
    EXPECT_EQ(read.wait_for(500ms), std::future_status::timeout);
    heal(all);
  });
  EXPECT_EQ(result_of<api::HoldInfo>(read.get()).hold, hold);
}

TEST_F(Partitions, AMinorityAnswersNoWriteNoReadAndNoOldId) {
  start();
  const Index bought = buy_the_seats();
  for (const ReplicaId id : {a, b}) {
    until("the result to be stored", [&] { return report(id).applied >= bought; });
  }
  without_a_majority([&] {
    inject({c, d, e}, {.deaf_to = set_of({a, b}),
                       .mute_to = set_of({a, b}),
                       .deaf_to_clients = true,
                       .mute_to_clients = true});
    // The first comes while A still believes that it leads.
    for (const client::Request& request :
         {purchase, client::Request{event, api::ReadAvailability{}}, hold_of_the_seats(2)}) {
      EXPECT_EQ(call(request, 500ms).cause, client::Cause::kTimedOut);
    }
    until("A to step down", [&] { return report(a).role != Role::kLeader; });
    heal(all);
  });
  expect_the_seats_sold();
}

TEST_F(Partitions, ALeaderThatSendsButCannotHearIsReplaced) {
  start();
  inject_into_the_leader({.deaf_to = set_of(all)});
  await_leader_among({b, c, d, e});
  buy_the_seats();
}

TEST_F(Partitions, ALeaderThatHearsButCannotSendIsReplaced) {
  start();
  inject_into_the_leader({.mute_to = set_of(all)});
  await_leader_among({b, c, d, e});
  buy_the_seats();
}

TEST_F(Partitions, ALeaderDeafToClientsIsReplaced) {
  start();
  inject_into_the_leader({.deaf_to_clients = true});
  await_leader_among({b, c, d, e});
  buy_the_seats();
}

TEST_F(Partitions, AFollowerThatCannotHearNeverRaisesItsTerm) {
  start();
  inject({b}, {.deaf_to = set_of(all)});
  const Term term = report(b).term;
  until("B to miss its leader", [&] { return !report(b).ready; });
  wait(1s);
  buy_the_seats();
  EXPECT_EQ(report(b).term, term);
}

TEST_F(Partitions, TwoSidesJoinedByOneReplicaGoOn) {
  start();
  inject({a, b}, {.deaf_to = set_of({d, e}), .mute_to = set_of({d, e})});
  const uint64_t dropped = status(a).host.datagrams_faulted;
  wait(1s);
  buy_the_seats();
  EXPECT_GT(status(a).host.datagrams_faulted, dropped);
  power_cut({b});  // Now only C can reach a majority.
  await_leader_among({c, d, e});
  expect_the_seats_sold();
}

TEST_F(Partitions, ALeadersClockAnHourOffNeitherExpiresHoldsNorStopsTime) {
  start();
  const api::HoldId hold = hold_the_seats();  // For 15 minutes.
  for (const int64_t offset_ms : {3'600'000, -3'600'000}) {
    inject_into_the_leader({.clock_offset_ms = offset_ms});
    wait(500ms);
    const UnixMs before = net::wall_clock();
    until("log time to move on", [&] {
      const client::Reply reply = call({event, api::ReadHold{hold}});
      EXPECT_NE(reply.get<api::HoldInfo>(), nullptr);
      EXPECT_LE(reply.stamp.time, net::wall_clock() + 60'000);
      return reply.stamp.time > before;
    });
    heal({a});
  }
}

}  // namespace
}  // namespace tessera::faults
