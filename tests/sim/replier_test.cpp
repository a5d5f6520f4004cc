// A replier fails with a full queue.
#include "sim/scenario.h"

namespace tessera::sim {
namespace {

class Replier : public Scenario {
 protected:
  static constexpr size_t kOwed = 16;

  // Holds up apply on all five, until B owes 16 committed entries.
  void await_full_queue() {
    std::set<Index> given;
    world->fabric().set_filter([&](const Packet& packet, Address /*to*/) {
      if (!is<wire::Append>(packet)) return false;
      const auto append = std::get<wire::Append>(*peer_message(packet));
      for (size_t i = 0; i < append.entries.size(); ++i) {
        if (append.entries[i].replier == b) given.insert(append.previous + i + 1);
      }
      return false;
    });
    wait(200ms);
    for (const ReplicaId id : world->all()) node(id).paces().apply.hung = true;
    until("a full queue", [&] {
      return std::distance(given.upper_bound(report(b).applied), given.end()) == kOwed &&
             report(a).commit >= *given.rbegin();
    });
    for (const ReplicaId id : world->all()) node(id).paces().apply.hung = false;
    world->fabric().set_filter({});
  }

  // Strikes B once it owes 16 replies, and watches the second that follows.
  void strike(const Action& fault) {
    setup.settings.reply_queue_bound = kOwed;
    start();
    load(5000);
    await_full_queue();

    const Instant struck = world->now();
    const channel::Traffic before = world->clients().traffic();
    fault();
    wait(struck + 1s - world->now());

    const channel::Traffic after = world->clients().traffic();
    EXPECT_LE(waits_since(struck - 200ms).back(), 250ms);
    EXPECT_LT((after.extra_bytes - before.extra_bytes) * 100, after.bytes - before.bytes);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Replier, kScriptSeeds);

TEST_P(Replier, IsKilled) {
  strike([&] { node(b).kill(); });
  EXPECT_GT(total(&Counters::standby_replies), 0);
}

TEST_P(Replier, IsPausedAndLaterWakes) {
  strike([&] {
    node(b).pause();
    wait(500ms);
    node(b).resume();
  });
  EXPECT_GT(total(&Counters::standby_replies), 0);
}

TEST_P(Replier, ReachesItsPeersButNoClient) {
  strike([&] { world->cut_to_clients(b); });
  EXPECT_GT(total(&Counters::probe_replies), 0);
}

}  // namespace
}  // namespace tessera::sim
