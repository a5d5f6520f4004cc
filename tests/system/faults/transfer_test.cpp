// Catch-up and snapshots, with sources that die.
#include "system/faults/rig.h"

namespace tessera::faults {
namespace {

class Transfers : public Rig {
 protected:
  static constexpr size_t kSlots = 8;
  static constexpr int kRounds = 20;

  // B falls behind, hears only the leader and the source, and cannot get its requests through.
  replica::Report fill_slots_from(ReplicaId source) {
    inject({b}, admin::kIsolated);
    const Index stuck = report(b).last;
    until("B to fall behind", [&] { return report(a).commit > stuck + 100; });
    inject({b}, {.deaf_to = static_cast<ReplicaSet>(set_of(all) & ~set_of({a, source})),
                 .mute_to = set_of(all),
                 .deaf_to_clients = true});
    replica::Report full;
    until("full slots", [&] {
      full = report(b);
      return full.slot_sources == Replicas(kSlots, source);
    });
    return full;
  }

  void kill_with_full_slots(ReplicaId source) {
    const replica::Report before = fill_slots_from(source);
    const Index goal = report(a).commit;
    power_cut({source});
    const Instant killed = net::now();
    inject({b}, {.mute_to = only(source)});
    cluster->start({0, source});

    const auto freed = [](const Counters& of) { return of.slots_fenced + of.slots_timed_out; };
    std::optional<Instant> new_term;
    const auto all_freed = [&] {
      const replica::Report now = report(b);
      const bool done = freed(now.counters) >= freed(before.counters) + kSlots;
      if (!done && !new_term && now.term > before.term) new_term = net::now();
      return done;
    };
    until("the old slots to be freed", all_freed, kStallLimit);
    longest_hold_ = std::max(longest_hold_, net::now() - killed);
    if (new_term) longest_in_new_term_ = std::max(longest_in_new_term_, net::now() - *new_term);

    heal({b});
    const auto caught_up = [&] { return report(b).commit >= goal; };
    until("B to catch up", caught_up, kStallLimit);
    await_ready(all);
  }

  void run_rounds(bool from_leader) {
    setup.settings.catch_up_entries = 32;
    setup.settings.transfer_chunk_bytes = 4 * kKiB;
    start();
    for (int round = 0; round < kRounds; ++round) {
      cast();
      kill_with_full_slots(from_leader ? a : c);
    }
    print_figure("longest from the kill to free slots", longest_hold_);
    print_figure("longest from the new term to free slots", longest_in_new_term_);
    print_figure("slots fenced", total_of(finish(), &Counters::slots_fenced));
    print_figure("slots timed out", total_of(finish(), &Counters::slots_timed_out));
  }

 private:
  Duration longest_hold_{};
  Duration longest_in_new_term_{};
};

TEST_F(Transfers, TheLeaderIsRestartedTwentyTimesWithAllSlotsItsOwn) { run_rounds(true); }

TEST_F(Transfers, AFollowerIsRestartedTwentyTimesWithAllSlotsItsOwn) { run_rounds(false); }

TEST_F(Transfers, AFollowerTrimmedPastComesBackAndThenCounts) {
  setup.settings.retained_bytes = kMiB;
  start();
  inject({b}, admin::kIsolated);  // Or its sockets would keep what comes during the pause.
  pause({b});
  const Index bought = buy_the_seats();
  for (const ReplicaId id : {a, c, d, e}) {
    until("the log to be trimmed past B", [&] {
      const replica::Report now = report(id);
      return now.first > bought + 100 && now.checkpoint > bought + 100;
    });
  }
  resume({b});
  heal({b});
  until("a snapshot", [&] { return report(b).counters.snapshots_installed > 0; });
  await_ready(all);
  power_cut({a, c});
  expect_the_seats_sold();
}

// One small slot and a lossy link make the snapshots slow.
TEST_F(Transfers, TwoTrimmedPastCarryTheQuorumBeforeTheyHaveTheState) {
  setup.settings.retained_bytes = kMiB;
  setup.settings.log_bytes = 64 * kMiB;
  setup.settings.receive_slots = 1;
  setup.settings.transfer_chunk_bytes = 4 * kKiB;
  start();
  inject({d, e}, admin::kIsolated);
  const Index bought = buy_the_seats();
  for (const ReplicaId id : {a, b, c}) {
    until("the log to be trimmed past D and E", [&] { return report(id).first > bought + 100; });
  }
  inject({d, e}, {.loss_ppm = 50'000});
  power_cut({a});
  const auto hollow = [&](ReplicaId id) { return report(id).hollow(); };
  until(
      "footholds", [&] { return hollow(d) && hollow(e); }, kResumeLimit);
  const Index skipped_to = report(d).first;
  until("D to sync its foothold", [&] { return report(d).synced + 1 >= skipped_to; });
  power_cut({d});
  restart({d});
  inject({d}, {.loss_ppm = 50'000});
  EXPECT_EQ(report(d).first, skipped_to);
  expect_the_seats_sold();
  ASSERT_TRUE(hollow(d) && hollow(e));

  heal({d, e});
  await_ready({b, c, d, e});
  power_cut({b});
  expect_the_seats_sold();
}

}  // namespace
}  // namespace tessera::faults
