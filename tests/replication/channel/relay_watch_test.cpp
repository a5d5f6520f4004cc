#include "tessera/replication/channel/relay_watch.h"

#include <gtest/gtest.h>

#include "sim/harness/names.h"
#include "tessera/replication/channel/route.h"

namespace tessera::channel {
namespace {

constexpr ReplicaId kLeader = 0;
constexpr ReplicaId kRelay = 1;

class Watching : public testing::Test {
 protected:
  // The relay may answer first, and then the leader does. Returns whether the client leaves.
  bool ask(std::optional<wire::Feedback> relays_answer = {}) {
    now_ += 100ms;
    static_cast<void>(watch_.on_ask(kRelay, {}, now_));
    return (relays_answer && watch_.hear(*relays_answer, now_)) || watch_.hear(leaders_word, now_);
  }

  wire::Feedback leaders_word{.from = kLeader, .leader = kLeader, .live = true};

 private:
  RelayWatch watch_;
  Instant now_{1h};
};

TEST_F(Watching, ASilentRelayIsLeftAtTheSecondAsk) {
  EXPECT_FALSE(ask());
  EXPECT_TRUE(ask());
}

TEST_F(Watching, InAnOverloadItGetsTwoAsksMore) {
  leaders_word.grant.shed_after_ms = 50;
  for (int asks = 1; asks < 4; ++asks) EXPECT_FALSE(ask());
  EXPECT_TRUE(ask());
}

TEST_F(Watching, OneThatHearsTheLeaderLateIsKeptAndOneThatHearsNoneIsLeft) {
  for (int asks = 0; asks < 10; ++asks) EXPECT_FALSE(ask({{.from = kRelay, .leader = kLeader}}));
  EXPECT_FALSE(ask({{.from = kRelay}}));
  EXPECT_TRUE(ask({{.from = kRelay}}));
}

TEST_F(Watching, NoneIsLeftWhileTheGroupHasNoLeader) {
  leaders_word.live = false;
  for (int asks = 0; asks < 10; ++asks) EXPECT_FALSE(ask());
}

TEST_F(Watching, NoneIsLeftInAnElectionThatTheLastGrantOutlives) {
  leaders_word.leader = kNoReplica;
  for (int asks = 0; asks < 10; ++asks) EXPECT_FALSE(ask({{.from = kRelay}}));
}

class ChoosingARelay : public testing::Test, Network {
 protected:
  ChoosingARelay() { EXPECT_TRUE(route.hear({.from = kLeader, .leader = kLeader}, now)); }
  void send(std::span<const Address>, KeyKind, ByteView, ByteView) override {}

  const Instant now{1h};
  const Settings settings;
  sim::ClusterFile file{std::vector<Address>(5, {1, 1})};
  Traffic traffic;
  Route route{{}, settings, 5, file, *this, traffic};
  wire::Grant grant{.relay = true, .open = only(kLeader) | only(kRelay)};
};

TEST_F(ChoosingARelay, TheLeaderIsOneOnlyWhileNoFollowerIsOpen) {
  EXPECT_EQ(route.relay(grant, now), kRelay);
  grant.open = only(kLeader);
  EXPECT_EQ(route.relay(grant, now), kLeader);
}

TEST_F(ChoosingARelay, OnceAllHaveFailedAClientMulticastsButNotInAnOverload) {
  route.shun(kRelay, now);
  EXPECT_EQ(route.relay(grant, now), kNoReplica);
  grant.shed_after_ms = 50;
  EXPECT_EQ(route.relay(grant, now), kRelay);
}

}  // namespace
}  // namespace tessera::channel
