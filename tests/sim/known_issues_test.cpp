// Limits of time that are missed today. Each script asserts the miss, so it fails once that is
// mended. Then turn its assertion round, move it, and take it out of the README's known issues.
#include "sim/failover.h"
#include "sim/harness/violation.h"

namespace tessera::sim {
namespace {

class KnownIssues : public Failover {
 protected:
  static constexpr Duration kLimit = 3s;

  // The waits of the calls that began within `span` of then and were answered, ascending.
  std::vector<Duration> answered_waits(Instant since, Duration span) {
    std::vector<Duration> waits;
    for (const Attempt& attempt : world->clients().history()) {
      if (attempt.answered() && attempt.started >= since && attempt.started < since + span) {
        waits.push_back(attempt.wait());
      }
    }
    std::ranges::sort(waits);
    return waits;
  }

  Instant kill(const World::Places& places) {
    for (const ReplicaId id : places) node(id).kill();
    return world->now();
  }

  // Twelve times what the slowest link that the manual allows carries.
  void start_at_30_mb_a_second() {
    setup.clients = 16;
    setup.settings = {.max_datagram_bytes = 8972, .copies = Copies::kAll, .log_bytes = 256 * kMiB};
    start();
    world->clients().set_load({.calls_per_s = 3750,
                               .least_payload_bytes = 8000,
                               .most_payload_bytes = 8000,
                               .patience = 5s,
                               .most_open = 6000});
    wait(500ms);
  }

  // Returns when A and B were killed, 7 s later.
  Instant fail_over_behind_slow_links() {
    start_at_30_mb_a_second();
    link_bytes_per_s = 2'500'000;
    longest_queue = 3s;
    narrow({d, e});
    wait(1s);
    const Instant killed = kill({a, b});
    wait(7s);
    return killed;
  }

  // The waits of the calls that began within 2 s of then and were no purchases, ascending.
  std::vector<Duration> other_waits(Instant since) {
    std::vector<Duration> waits;
    for (const Attempt& attempt : world->clients().history()) {
      const bool purchase = attempt.operation->kind == RequestKind::kKeptPayload;
      if (purchase || attempt.started < since || attempt.started > since + 2s) continue;
      waits.push_back(attempt.wait());
    }
    std::ranges::sort(waits);
    return waits;
  }

  // The majority is then B, C and D.
  void start_with_d_hollow(size_t log_bytes, const LoadShape& calls) {
    setup.snapshot_time = 90s;
    setup.settings.retained_bytes = 8 * kKiB;
    setup.settings.log_bytes = log_bytes;
    start();
    world->clients().set_load(calls);
    kill({d, e});
    wait(1500ms);
    for (const ReplicaId id : {a, b, c}) {
      node(id).tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
    }
    wait(500ms);
    kill({a});
    node(d).start();
    wait(2s);
    ASSERT_TRUE(report(d).hollow());
  }

  // A hollow log takes a 32nd of `log_bytes` a second, which is four such calls.
  void start_with_the_ration_taken() {
    setup.clients = 8;
    start_with_d_hollow(2 * kMiB, {.calls_per_s = 300});
    world->clients().set_load({.calls_per_s = 800,
                               .least_payload_bytes = kMaxPayloadBytes,
                               .most_payload_bytes = kMaxPayloadBytes,
                               .most_open = 100});
    wait(4s);
  }

  // Other scripts show that the group recovers, which takes long to simulate.
  void TearDown() override {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownIssues, script_seeds(1));

// Until clients hear of a shut door they fill the link's queue, and the election waits behind it.
TEST_P(KnownIssues, ClientsThatHearLateFillASlowLinkAndTheFailoverTakesOver3s) {
  start_at_30_mb_a_second();
  for (size_t client = 0; client < world->clients().size(); ++client) {
    world->fabric().delay_into(Clients::ip(client), 450ms);
  }
  wait(3s);
  link_bytes_per_s = 2'500'000;
  longest_queue = 3s;
  narrow({d, e});
  wait(400ms);
  const Instant killed = kill({a, b});
  wait(5s);
  EXPECT_GT(longest_silence(killed), kLimit);
  EXPECT_TRUE(reached("replica is flooded"));
}

// The purchases alone are more than the links carry, and they are not shed for their wait.
TEST_P(KnownIssues, BehindSlowLinksAnswersResumeButPurchasesWaitOver3s) {
  const Instant killed = fail_over_behind_slow_links();
  EXPECT_LT(longest_silence(killed), kLimit);
  EXPECT_FALSE(reached("level delay is no queue"));
  EXPECT_GT(percentile(answered_waits(killed, 2s), 90), kLimit);
  const std::vector<Duration> others = other_waits(killed);
  // A client excuses a wait of three times the outage, and then sheds them before they time out.
  EXPECT_LT(percentile(others, 90), 3 * longest_silence(killed));
  EXPECT_LT(percentile(others, 99), 4500ms);
}

// Any change of timing changes which seeds meet the limit. So the test searches for both kinds.
TEST_P(KnownIssues, BehindSlowLinksOtherCallsWaitOver3sInSomeRunsOnly) {
  bool met = false;
  bool missed = false;
  for (int tried = 0; tried < 16 && !(met && missed); ++tried, ++setup.seed) {
    world.reset();
    (percentile(other_waits(fail_over_behind_slow_links()), 99) < kLimit ? met : missed) = true;
  }
  EXPECT_TRUE(met);
  EXPECT_TRUE(missed);
}

// The election and the first commit leave less than the round trips that a payload's repair takes.
TEST_P(KnownIssues, WhenTheMajorityIsFarManyCallsOfTheFailoverWaitOver3s) {
  start_under_load({.calls_per_s = 8000, .least_payload_bytes = 1000, .most_payload_bytes = 1000});
  for (const ReplicaId id : {d, e}) world->fabric().move_away(node(id).ip(), 248ms);
  wait(3s);
  for (const ReplicaId id : world->all()) node(id).cut_power();
  wait(300ms);
  for (const ReplicaId id : {b, d, e}) world->revive(id);
  const Instant revived = world->now();
  wait(6s);
  EXPECT_GT(percentile(answered_waits(revived, 1s), 75), kLimit);
}

// The votes, the term's first entry and the call's own are synced one after the other.
TEST_P(KnownIssues, WithSyncsOf1400MsAFailoverTakesOver3s) {
  constexpr Duration kSync = 1400ms;
  start();
  for (const ReplicaId id : world->all()) {
    node(id).paces().least_sync = node(id).paces().most_sync = kSync;
  }
  wait(3s);
  const Term term = report(a).term;
  const Instant killed = kill({a});
  load(4);
  wait(8s);
  EXPECT_EQ(report(b).term, next(term));
  EXPECT_GT(longest_silence(killed), kLimit);
  EXPECT_LT(longest_silence(killed), 5 * kSync);
}

// The least window, of 128 KiB, takes longer than an election timeout to pass such a link.
TEST_P(KnownIssues, BehindLinksOf1200KbitAFailoverTakesOver3s) {
  start_at_30_mb_a_second();
  link_bytes_per_s = 150'000;
  longest_queue = 3s;
  narrow({d, e});
  wait(3s);
  const Instant killed = kill({a, b});
  wait(8s);
  EXPECT_GT(longest_silence(killed), kLimit);
}

TEST_P(KnownIssues, ACallIsShedForOver3sWhileLargeOnesTakeAHollowReplicasRation) {
  start_with_the_ration_taken();
  const Instant full = world->now();
  std::string violation;
  try {
    world->expect_progress();
  } catch (const Violation& error) {
    violation = error.what();
  }
  EXPECT_TRUE(violation.starts_with("progress")) << violation;
  EXPECT_TRUE(report(d).hollow());
  EXPECT_LT(longest_silence(full), 1s);
}

// The calls above are all large. One with no payload has no better claim to its client's window.
TEST_P(KnownIssues, ACallIsShedForOver3sEvenIfItIsSmall) {
  start_with_the_ration_taken();
  std::vector<const Attempt*> reads;
  for (size_t client = 0; client < setup.clients; ++client) {
    reads.push_back(&send(api::ReadAvailability{}, client));
  }
  for (const Instant end = world->now() + kLimit; world->now() < end; wait(50ms)) {
    for (size_t client = 0; client < reads.size(); ++client) {
      const Attempt*& read = reads[client];
      if (read->ending == channel::Ending::kShed) read = &retry(*read, client);
    }
  }
  EXPECT_FALSE(std::ranges::all_of(reads, &Attempt::answered));
  EXPECT_TRUE(report(d).hollow());
}

}  // namespace
}  // namespace tessera::sim
