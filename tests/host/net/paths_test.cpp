#include "tessera/host/net/paths.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "tessera/host/net/slices.h"

namespace tessera::net {
namespace {

constexpr Address kHost{1, 7000};
constexpr Address kNeighbour{1, 7100};
constexpr Duration kSoon = 310ms;

class OnePath : public testing::Test {
 protected:
  // A datagram every `gap`, with all echoes back before the next.
  void send_for(Duration time, size_t bytes = 8000, Duration gap = 1ms) {
    const auto probe = [this](const PathProbe& sent) {
      ++probes_;
      if (sent.bytes <= carries_ && !std::bernoulli_distribution(loss_)(random_)) {
        echoes_.push_back(sent);
      }
    };
    for (const Instant end = now_ + time; now_ < end; now_ += gap) {
      paths_.on_sent(to_, bytes, now_, probe, between_replicas_);
      for (; !echoes_.empty(); echoes_.pop_front()) paths_.on_echo(echoes_.front(), now_, probe);
      lowest_ = std::min(lowest_, limit());
    }
  }

  size_t limit() { return paths_.limit(to_); }

  bool finds_a_narrow_one_at_once() {
    carries_ = 1450;
    send_for(1ms);
    return limit() == 1422;
  }

  bool checks_a_larger_datagram_at_once() {
    carries_ = 1472;
    send_for(10ms, 600);
    const size_t before = limit();
    send_for(1ms, 3000);
    return before == 8972 && limit() == 1472;
  }

  bool follows_promptly(size_t& size, std::initializer_list<size_t> steps) {
    return std::ranges::all_of(steps, [&](size_t step) {
      size = step;
      send_for(1500ms);
      return limit() == step;
    });
  }

  Address to_ = kHost;
  size_t route_ = 8972;
  size_t carries_ = 8972;
  bool between_replicas_ = false;
  double loss_ = 0;
  size_t probes_ = 0;
  size_t lowest_ = SIZE_MAX;
  std::mt19937 random_{1};
  std::deque<PathProbe> echoes_;
  Instant now_{1h};
  Paths paths_{[this](uint32_t /*ip*/) { return route_; }, 7};
};

TEST_F(OnePath, StaysNarrowBesideAWideOneToTheSameAddress) {
  ASSERT_TRUE(finds_a_narrow_one_at_once());
  to_ = kNeighbour;
  EXPECT_EQ(limit(), 1422);
  carries_ = 8972;
  send_for(2s);
  EXPECT_EQ(limit(), 8972);
  EXPECT_EQ(paths_.limit(kHost), 1422);
}

TEST_F(OnePath, IsFoundToBeNarrowThoughAnotherToTheSameAddressHasProvedWide) {
  send_for(10ms);
  to_ = kNeighbour;
  EXPECT_TRUE(finds_a_narrow_one_at_once());
  EXPECT_EQ(paths_.limit(kHost), 8972);
}

// The parameter says whether the path is between replicas.
class PromptPath : public OnePath, public testing::WithParamInterface<bool> {
 protected:
  PromptPath() { between_replicas_ = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Paths, PromptPath, testing::Bool(), [](const auto& info) {
  return info.param ? "BetweenReplicas" : "OfAClient";
});

TEST_P(PromptPath, ANarrowOneIsFoundWithoutWaitingForATimer) {
  EXPECT_TRUE(finds_a_narrow_one_at_once());
}

TEST_P(PromptPath, ALargerDatagramThanAnyBeforeIsCheckedAtOnce) {
  EXPECT_TRUE(checks_a_larger_datagram_at_once());
}

TEST_P(PromptPath, ItIsFollowedDownAndUpAgain) {
  EXPECT_TRUE(follows_promptly(carries_, {8972, 1472, 548, 4048, 8972}));
}

TEST_P(PromptPath, TheRouteIsReadAgain) {
  EXPECT_TRUE(follows_promptly(route_, {1372, 8972, 1372}));
}

TEST_F(OnePath, ANarrowOneIsFoundSoon) {
  carries_ = 1450;
  send_for(kSoon, 1472);
  EXPECT_EQ(limit(), 1422);
}

TEST_F(OnePath, ItIsFollowedDownAndUpAgain) {
  for (const size_t carried : {8972, 1472, 548, 4048, 8972}) {
    carries_ = carried;
    send_for(4s);
    EXPECT_EQ(limit(), carried);
  }
}

TEST_F(OnePath, BetweenReplicasEvenAQuietOneIsFollowedSoonForAProbeASecond) {
  between_replicas_ = true;
  send_for(100s, 8000, 20ms);
  EXPECT_LE(probes_, 101);
  for (int round = 0; round < 100; ++round) {
    carries_ = round % 2 == 0 ? 1252 : 8972;
    send_for(1300ms, 8000, 20ms);
    ASSERT_EQ(limit(), carries_);
  }
}

TEST_F(OnePath, ItsRouteIsFollowedDownAndUpAgain) {
  send_for(kSoon);
  route_ = 1372;
  paths_.on_refused(kHost);
  EXPECT_EQ(limit(), 1372);
  route_ = 8972;
  send_for(65s);
  EXPECT_EQ(limit(), 8972);
}

TEST_F(OnePath, ALargerDatagramThanAnyBeforeIsCheckedSoon) {
  carries_ = 1472;
  send_for(kSoon, 600);
  EXPECT_EQ(limit(), 8972);
  send_for(kSoon, 3000);
  EXPECT_EQ(limit(), 1472);
}

TEST(ManyPaths, ThatBeginTogetherAreNotCheckedTogether) {
  Paths paths([](uint32_t /*ip*/) { return 1472; }, 7);
  for (Instant now{1h}; now < Instant{1h + 10s}; now += 5ms) {
    std::vector<PathProbe> echoes;
    const auto probe = [&](const PathProbe& sent) { echoes.push_back(sent); };
    for (uint32_t host = 1; host <= 1000; ++host) paths.on_sent({host}, 1400, now, probe);
    ASSERT_LT(echoes.size(), 100);
    for (const PathProbe& echo : std::exchange(echoes, {})) paths.on_echo(echo, now, probe);
  }
}

TEST_F(OnePath, NeitherLossNorADeadHostNarrowsIt) {
  loss_ = 0.02;
  send_for(1h, 8000, 10ms);
  loss_ = 1;
  probes_ = 0;
  send_for(60s);
  EXPECT_EQ(lowest_, 8972);
  EXPECT_LT(probes_, 70);
}

TEST_F(OnePath, ASoundOneCostsAProbeASecondAtMostAndFewerWhenQuiet) {
  send_for(100s);
  EXPECT_LE(std::exchange(probes_, 0), 101);
  send_for(1000s, 8000, 1s);
  EXPECT_LE(probes_, 1000 / 32 + 1);
}

TEST_F(OnePath, AnEchoOfAnotherCheckProvesNothing) {
  carries_ = 1472;
  send_for(kSoon);
  paths_.on_echo({kHost.ip, 7 << 16 | kHost.port, 1, 8972}, now_,
                 [](const PathProbe& /*probe*/) {});
  EXPECT_EQ(limit(), 1472);
}

TEST(Slices, JoinInAnyOrderButNeverAcrossKeysOrRuns) {
  SliceJoiner joiner;
  const tessera::Run run{1, 1};
  EXPECT_FALSE(joiner.add(run, KeyKind::kReplica, 0, {5, 4, 2}, bytes_of("cd")));
  EXPECT_FALSE(joiner.add(run, KeyKind::kSale, 0, {5, 4, 0}, bytes_of("xx")));
  EXPECT_FALSE(joiner.add(run, KeyKind::kReplica, /*salt=*/1, {5, 4, 0}, bytes_of("zz")));
  EXPECT_FALSE(joiner.add({2, 2}, KeyKind::kReplica, 0, {5, 4, 0}, bytes_of("yy")));
  EXPECT_FALSE(joiner.add(run, KeyKind::kReplica, 0, {5, 4, 0}, bytes_of("too long")));
  EXPECT_EQ(joiner.add(run, KeyKind::kReplica, 0, {5, 4, 0}, bytes_of("ab")),
            copy_of(bytes_of("abcd")));
}

TEST(Slices, UnfinishedMessagesAreBounded) {
  SliceJoiner joiner;
  for (uint32_t message = 0; message <= SliceJoiner::kMaxPartial; ++message) {
    EXPECT_FALSE(joiner.add({}, KeyKind::kSale, 0, {message, 2, 0}, bytes_of("a")));
  }
  EXPECT_TRUE(joiner.add({}, KeyKind::kSale, 0, {1, 2, 1}, bytes_of("b")));
  EXPECT_FALSE(joiner.add({}, KeyKind::kSale, 0, {0, 2, 1}, bytes_of("b")));
}

}  // namespace
}  // namespace tessera::net
