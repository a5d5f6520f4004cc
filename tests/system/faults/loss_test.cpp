// Lost datagrams, and followers that are no help.
#include "system/faults/rig.h"

namespace tessera::faults {
namespace {

class Loss : public Rig {
 protected:
  void expect_all_answered() {
    const bench::Tally& tally = finish().tally;
    EXPECT_EQ(tally.answered(), tally.offered());
  }

  void expect_repairs_to_make_up_for_it() {
    expect_all_answered();
    const bench::Results& results = finish();
    const double repairs = total_of(results, &Counters::repairs_served);
    EXPECT_GT(repairs, 0);
    print_figure("leader's share of repairs, %",
                 100.0 * total_of(results, &Counters::repairs_served_as_leader) / repairs);
    print_figure("bodies sent again, %",
                 100.0 * results.tally.traffic.bodies_resent / results.tally.traffic.bodies);
  }

  // A reply that had to wait for the slow replica would take longer than the limit.
  void expect_a_p99_within_the_limit() {
    expect_all_answered();
    EXPECT_LT(finish().tally.waits.quantile(0.99).value_or(1h), kStallLimit);
  }
};

TEST_F(Loss, OnePercent) {
  start();
  wait(2s);
  expect_repairs_to_make_up_for_it();
}

TEST_F(Loss, FivePercentInBursts) {
  traffic.changes = {"network.loss=0.05", "network.loss_burst=8"};
  start();
  wait(2s);
  expect_repairs_to_make_up_for_it();
}

TEST_F(Loss, AFollowerDeafToClientsKeepsUpAndCounts) {
  start();
  inject({b}, {.deaf_to_clients = true});
  const uint64_t asked = report(b).counters.repairs_asked;
  wait(500ms);
  power_cut({c, d});
  buy_the_seats();
  wait(500ms);
  EXPECT_GT(report(b).counters.repairs_asked, asked + 100);
  expect_repairs_to_make_up_for_it();
}

TEST_F(Loss, EachFollowerDeadInTurn) {
  start();
  for (const ReplicaId id : {b, c, d, e}) {
    power_cut({id});
    wait(400ms);
    restart({id});
    await_ready({id});
  }
  expect_a_p99_within_the_limit();
}

TEST_F(Loss, EachFollowerSlowInTurn) {
  start();
  for (const ReplicaId id : {b, c, d, e}) {
    inject({id}, {.sync_delay_ms = 2200});
    const Index synced = report(id).synced;
    until("the others to leave it behind", [&] { return report(a).commit > synced + 200; });
    EXPECT_LT(report(id).synced, synced + 200);
    heal({id});
    const Index goal = report(a).commit;
    until("its disk to catch up", [&] { return report(id).synced >= goal; });
  }
  expect_a_p99_within_the_limit();
}

}  // namespace
}  // namespace tessera::faults
