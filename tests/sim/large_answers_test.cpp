// Answers that are large, slow or far are waited for, and are not asked for again.
#include <random>

#include "sim/harness/tally.h"
#include "sim/scenario.h"
#include "tessera/base/codec.h"

namespace tessera::sim {
namespace {

constexpr size_t kMegabit = 125'000;
constexpr uint32_t kMapBytes = 62'000;
constexpr uint32_t kLargestBytes = kMiB - 1;

class Answers : public Scenario {
 protected:
  void start_a_tally(size_t clients = 3) {
    setup.clients = clients;
    setup.settings.log_bytes = 64 * kMiB;
    world = std::make_unique<World>(setup, std::make_unique<Tally>(0));
    reached_marks().clear();
    world->fabric().weather().delay = 1500us;
    await_all_ready();
  }

  // A tally defers the reads whose commands have an odd size.
  const Attempt& read(size_t client, uint32_t bytes, bool from_disk = false) {
    Bytes command = encode(bytes, Bytes());
    if ((command.size() % 2 == 1) != from_disk) command = encode(bytes, Bytes(1));
    return world->clients().call(client, {.scope = 1, .command = command});
  }
  const Attempt& write(size_t client) {
    Clients& clients = world->clients();
    return clients.call(client, clients.make(client, RequestKind::kWrite));
  }
  Duration wait_for(const Attempt& attempt) {
    until(
        "an answer", [&] { return attempt.answered(); }, 30s);
    return attempt.wait();
  }
  void set_disk_reads(Duration time) {
    for (const ReplicaId id : world->all()) node(id).paces().state = {time, time};
  }
  // Each client writes once in each period.
  void write_in_turn(Duration period, Duration length) {
    const size_t clients = world->clients().size();
    size_t client = 0;
    for (const Instant end = world->now() + length; world->now() < end; wait(period / clients)) {
      write(1 + client++ % (clients - 1));
    }
  }
  // The clients in turn read from the disk, each time with a write beside it.
  void read_disks_in_turn(int per_s, Duration length) {
    const size_t clients = world->clients().size() - 1;
    for (size_t turn = 0; turn < size_t(per_s * (length / 1.0s));
         ++turn, wait(1'000'000us / per_s)) {
      read(1 + turn % clients, 0, true);
      write(1 + turn % clients);
    }
  }
  // Of the calls that were made in that time and have ended so.
  std::vector<Duration> waits_of(RequestKind kind, channel::Ending ending, Instant from,
                                 Instant to) {
    std::vector<Duration> waits;
    for (const Attempt& call : world->clients().history()) {
      if (call.operation->kind == kind && call.ending == ending && call.started >= from &&
          call.started < to)
        waits.push_back(call.wait());
    }
    std::ranges::sort(waits);
    return waits;
  }
  // From now on. The bytes are counted before any is lost.
  void count_bytes_to(size_t client) {
    world->fabric().set_filter([this, client](const Packet& packet, Address to) {
      if (to.ip == Clients::ip(client)) bytes_sent += packet.message.size();
      return false;
    });
  }

  // Over a path that carries 1,472 bytes a datagram and loses one in ten. A larger message goes in
  // slices, and is lost with any of them.
  Duration read_over_a_lossy_path(uint32_t max_datagram_bytes) {
    setup.settings.max_datagram_bytes = max_datagram_bytes;
    start_a_tally();
    world->fabric().narrow(Clients::ip(1), 100 * kMegabit);
    world->fabric().set_datagram_bytes(Clients::ip(1), 1472);
    world->fabric().set_filter([this](const Packet& packet, Address to) {
      if (to.ip != Clients::ip(1)) return false;
      bool lost = false;
      for (size_t at = 0; at < packet.message.size(); at += 1472) lost |= losses() % 10 == 0;
      return lost;
    });
    return wait_for(read(1, kLargestBytes));
  }

  size_t bytes_sent = 0;
  std::mt19937_64 losses{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Answers, script_seeds(2));

TEST_P(Answers, ThatAreLargeFillALinkWithAShortQueue) {
  start_a_tally();
  world->fabric().narrow(Clients::ip(1), 100 * kMegabit, 3ms);
  EXPECT_LT(wait_for(read(1, kLargestBytes)), 700ms);
  world->fabric().narrow(Clients::ip(2), 20 * kMegabit, 30ms);
  EXPECT_LT(wait_for(read(2, kLargestBytes)), 900ms);
}

TEST_P(Answers, OfWritesComeThoughNoParcelHoldsThemAll) {
  start_a_tally();
  Clients& clients = world->clients();
  const auto write_for = [&](uint32_t bytes) {
    const Operation operation = clients.make(1, RequestKind::kWrite);
    return &clients.call(1, {.kind = RequestKind::kWrite,
                             .scope = 1,
                             .id = operation.id,
                             .command = encode(bytes, Bytes())});
  };
  std::vector<const Attempt*> large(wire::kMaxParcelBytes / kLargestBytes + 4);
  std::ranges::generate(large, [&] { return write_for(kLargestBytes); });
  const Attempt* small = write_for(0);
  wait_for(*small);
  EXPECT_FALSE(large.back()->answered());
  for (const Attempt* attempt : large) wait_for(*attempt);
}

// A host slices what is too large for the client's path, and one lost slice loses the piece.
TEST_P(Answers, ThatAreLargeComeInPiecesThatFitAShortQueue) {
  setup.settings.max_datagram_bytes = kMaxDatagramBytes;
  start_a_tally();
  world->fabric().set_filter([](const Packet& packet, Address to) {
    return to.ip == Clients::ip(1) && packet.message.size() > 32 * kKiB;
  });
  EXPECT_LT(wait_for(read(1, kMapBytes)), 100ms);
  EXPECT_LT(wait_for(read(1, kLargestBytes)), 100ms);
}

TEST_P(Answers, ThatAreLargeCrossALongPathInFewTrips) {
  start_a_tally();
  world->fabric().move_away(Clients::ip(1), 250ms);
  EXPECT_LT(wait_for(read(1, kLargestBytes)), 2200ms);
  EXPECT_LT(wait_for(read(1, kLargestBytes)), 2200ms);
}

TEST_P(Answers, ThatAreLargeAreKeptWhileThePathGrows) {
  start_a_tally();
  wait_for(write(1));
  world->fabric().move_away(Clients::ip(1), 250ms);
  EXPECT_LT(wait_for(read(1, kLargestBytes)), 2200ms);
}

TEST_P(Answers, ThatAreLargeComeThoughPiecesAreLost) {
  start_a_tally();
  world->fabric().weather().loss = 0.05;
  EXPECT_LT(wait_for(read(1, kLargestBytes)), 700ms);
}

TEST_P(Answers, ThatAreLargeCrossALossyPathInSmallPieces) {
  EXPECT_LT(read_over_a_lossy_path(1472), 3s);
}

TEST_P(Answers, ThatAreLargeFollowTheClientsPathWhereTheReplicasCarryMore) {
  EXPECT_LT(read_over_a_lossy_path(kMaxDatagramBytes), 3s);
}

TEST_P(Answers, ThatAreArrivingOutliveTheDeadline) {
  start_a_tally();
  world->clients().set_load({.patience = 300ms});
  world->fabric().narrow(Clients::ip(1), 5 * kMegabit);
  EXPECT_GT(wait_for(read(1, kLargestBytes)), 1500ms);
}

// The pages take over 3 s in all. A parcel that is arriving may hold any of its body's answers.
TEST_P(Answers, ThatAParcelHadNoRoomForAreNotAwaitedPastTheTimeout) {
  start_a_tally();
  world->clients().set_load({.patience = 500ms, .gives_up = true});
  world->fabric().narrow(Clients::ip(1), 10 * kMegabit, 30ms);
  for (int page = 0; page < 4; ++page) read(1, kLargestBytes);
  const Attempt& small = read(1, 10);
  until(
      "their end", [&] { return world->clients().open() == 0; }, 30s);
  EXPECT_EQ(small.ending, channel::Ending::kTimedOut);
  EXPECT_LT(small.wait(), 2s);
}

TEST_P(Answers, ThatAParcelHadNoRoomForComeInTurn) {
  start_a_tally();
  world->clients().set_load({.patience = 6s});
  world->fabric().narrow(Clients::ip(1), 10 * kMegabit, 30ms);
  std::vector<const Attempt*> pages(4);
  for (const Attempt*& page : pages) page = &read(1, kLargestBytes);
  until(
      "their end", [&] { return world->clients().open() == 0; }, 30s);
  for (const Attempt* page : pages) EXPECT_TRUE(page->answered());
}

TEST_P(Answers, ThatStopArrivingEndTheCallWithinItsTimeout) {
  start_a_tally();
  world->clients().set_load({.patience = 300ms});
  world->fabric().narrow(Clients::ip(1), 5 * kMegabit, 10ms);
  const Attempt& large = read(1, kLargestBytes);
  wait(600ms);
  ASSERT_EQ(large.ended, kNever);
  confine(1, {});
  wait(350ms);
  EXPECT_EQ(large.ending, channel::Ending::kTimedOut);
}

// Together they are far more than the replicas keep.
TEST_P(Answers, ThatManyAskForAtOnceDoNotPushEachOtherOut) {
  setup.settings.max_datagram_bytes = kMaxDatagramBytes;
  start_a_tally(400);
  world->clients().set_load({.calls_per_s = 50});
  for (size_t client = 0; client < 400; ++client) {
    world->fabric().narrow(Clients::ip(client), 20 * kMegabit, 50ms);
  }
  std::vector<const Attempt*> reads;
  for (size_t client = 0; client < 400; ++client) reads.push_back(&read(client, kLargestBytes));
  for (const Attempt* large : reads) EXPECT_LT(wait_for(*large), 2500ms);
}

TEST_P(Answers, ThatSeveralReplicasOfferAreFetchedFromOne) {
  start_a_tally();
  set_disk_reads(150ms);
  world->fabric().narrow(Clients::ip(1), 20 * kMegabit);
  count_bytes_to(1);
  wait_for(read(1, kLargestBytes, true));
  EXPECT_LT(bytes_sent, 2 * kLargestBytes);
}

TEST_P(Answers, ThatAreLargeComeFromAnotherReplicaIfTheirsDies) {
  start_a_tally();
  world->fabric().narrow(Clients::ip(1), 20 * kMegabit);
  Ip sender = 0;
  world->fabric().set_filter([&](const Packet& packet, Address to) {
    if (to.ip == Clients::ip(1) && packet.message.size() > kKiB) sender = packet.from.ip;
    return false;
  });
  const Attempt& large = read(1, kLargestBytes);
  wait(200ms);
  world->fabric().set_filter({});
  for (const ReplicaId id : world->all()) {
    if (node(id).ip() == sender) node(id).kill();
  }
  EXPECT_LT(wait_for(large), 1500ms);
}

TEST_P(Answers, FromASlowDiskReachABusyClient) {
  start_a_tally();
  for (const Duration disk : {100ms, 1500ms}) {
    set_disk_reads(disk);
    write(1);
    const Attempt& slow = read(1, 0, true);
    const Instant began = world->now();
    for (; !slow.answered() && world->now() < began + 3s; wait(1ms)) write(1);
    ASSERT_TRUE(slow.answered());
    EXPECT_LT(slow.wait(), disk + 20ms);
    wait(2 * disk);
  }
  EXPECT_FALSE(reached("requests packed again"));
  set_disk_reads(1ms);
}

// Five replicas with two threads each read 1,000 bodies' answers a second.
TEST_P(Answers, ThatOverloadTheDisksCostOnlyTheExcess) {
  using enum channel::Ending;
  start_a_tally(17);
  set_disk_reads(10ms);
  read_disks_in_turn(3000, 1s);
  const Instant full = world->now();
  read_disks_in_turn(3000, 1s);
  const Instant over = world->now();
  read_disks_in_turn(500, 500ms);
  const Instant calm = world->now();
  read_disks_in_turn(500, 1s);
  wait(500ms);
  EXPECT_TRUE(reached("late answers refused"));
  EXPECT_GT(waits_of(RequestKind::kRead, kAnswered, full, over).size(), 900);
  EXPECT_LT(percentile(waits_of(RequestKind::kRead, kShed, full, over), 99), 150ms);
  const auto writes = waits_of(RequestKind::kWrite, kAnswered, full, over);
  EXPECT_EQ(writes.size(), 3000);
  EXPECT_LT(percentile(writes, 99), 30ms);
  const auto later = waits_of(RequestKind::kRead, kAnswered, calm, kNever);
  EXPECT_EQ(later.size(), 500);
  EXPECT_LT(percentile(later, 99), 150ms);
  set_disk_reads(1ms);
}

TEST_P(Answers, ThatWaitOutAShortStallOfTheDisksAreNotShed) {
  start_a_tally(17);
  for (const ReplicaId id : world->all()) node(id).paces().state.hung = true;
  read_disks_in_turn(1000, 300ms);
  set_disk_reads(1ms);
  read_disks_in_turn(1000, 700ms);
  wait(100ms);
  EXPECT_EQ(waits_of(RequestKind::kRead, channel::Ending::kAnswered, {}, kNever).size(), 1000);
}

TEST_P(Answers, ThatOneDiskCannotReadComeFromTheOthers) {
  start_a_tally(17);
  set_disk_reads(1ms);
  node(1).paces().state.hung = true;
  read_disks_in_turn(1000, 2s);
  wait(200ms);
  const auto waits = waits_of(RequestKind::kRead, channel::Ending::kAnswered, {}, kNever);
  EXPECT_EQ(waits.size(), 2000);
  EXPECT_LT(waits.back(), 250ms);
  set_disk_reads(1ms);
}

TEST_P(Answers, ThatAreLostAreNotReadAgainForEachProbe) {
  start_a_tally();
  world->fabric().set_filter(
      [](const Packet& /*packet*/, Address to) { return to.ip == Clients::ip(1); });
  const Attempt& lost = read(1, 100, true);
  wait(800ms);
  world->fabric().set_filter({});
  wait_for(lost);
  EXPECT_GT(total(&Counters::probe_replies), 10);
  EXPECT_LE(total(&Counters::answers_fetched), 5);
}

TEST_P(Answers, ThatOverfillAParcelAreAskedForAgainAtOnce) {
  start_a_tally();
  const Instant began = world->now();
  for (int maps = 0; maps < 100; ++maps) read(1, kMapBytes, maps % 2 == 0);
  until("all answers", [&] { return world->clients().open() == 0; });
  EXPECT_LT(waits_since(began).back(), 250ms);
}

TEST_P(Answers, ThatOverfillARelaysParcelDoNotStopIt) {
  start_a_tally(300);
  write_in_turn(200ms, 1s);
  ASSERT_TRUE(reached("request relayed"));
  const Instant began = world->now();
  for (size_t client = 1; client < 300; ++client) read(client, kMapBytes, client % 2 == 0);
  until(
      "all answers", [&] { return world->clients().open() == 0; }, 10s);
  EXPECT_LT(waits_since(began).back(), 300ms);
  EXPECT_FALSE(reached("relay is stuck"));
}

TEST_P(Answers, FromAFarRelayAreWaitedFor) {
  start_a_tally(300);
  world->fabric().weather().delay = 240ms;
  write_in_turn(1s, 15s);
  ASSERT_TRUE(reached("request relayed"));
  reached_marks().clear();
  const Instant began = world->now();
  const uint64_t applied = report(0).counters.requests_applied;
  write_in_turn(1s, 5s);
  EXPECT_FALSE(reached("relay given up"));
  EXPECT_LT(waits_since(began).back(), 2s);
  EXPECT_LT(report(0).counters.requests_applied - applied, 1.1 * waits_since(began).size());
  world->fabric().weather().delay = 1500us;
}

}  // namespace
}  // namespace tessera::sim
