#include "tessera/host/net/sealing.h"

#include <gtest/gtest.h>

#include <random>

#include "host/net/in_a_copy.h"
#include "host/net/sealed.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::net {
namespace {

constexpr GroupId kGroup = 3;

class Sealing : public testing::Test {
 protected:
  static Bytes seal(Sealer& sealer, KeyKind kind = KeyKind::kSale, GroupId group = kGroup) {
    return sealed_by(sealer, {group, kind}, bytes_of("seat "), bytes_of("14 of B"));
  }

  bool opens(Bytes sealed) { return opener_.open({}, sealed).has_value(); }

  Keyring keyring_{config::random_uid(), config::generate_keys()};
  Sealer sealer_{keyring_};
  Opener opener_{keyring_, {KeyKind::kSale, KeyKind::kOperator, KeyKind::kReplica}, kGroup};
};

TEST_F(Sealing, HidesTheMessageAndGivesItBackWithItsSender) {
  Bytes sealed = seal(sealer_, KeyKind::kOperator);
  EXPECT_EQ(text_of(sealed).find("seat"), std::string_view::npos);
  const Opened opened = opener_.open({1, 2}, sealed).value_or(Opened{});
  EXPECT_EQ(text_of(opened.datagram.message), "seat 14 of B");
  EXPECT_EQ(opened.group, kGroup);
  EXPECT_EQ(opened.datagram.key, KeyKind::kOperator);
  EXPECT_EQ(opened.datagram.run, sealer_.run());
  EXPECT_EQ(opened.datagram.from, (Address{1, 2}));
}

TEST_F(Sealing, NeverEncryptsTheSameWayTwice) {
  const auto ciphertext = [](const Bytes& sealed) {
    return Bytes(sealed.end() - 28, sealed.end() - 16);
  };
  Sealer other(keyring_);
  const std::set<Bytes> all{ciphertext(seal(sealer_)), ciphertext(seal(sealer_)),
                            ciphertext(seal(other)), ciphertext(seal(sealer_, KeyKind::kSaleReply)),
                            ciphertext(seal(sealer_, KeyKind::kSale, 0))};
  EXPECT_EQ(all.size(), 5);
}

TEST_F(Sealing, CopiesOfAProcessShareNoKeystream) {
  for (const bool salted : {true, false}) {
    const auto keystream = [&] {
      Bytes sealed = sealed_by(sealer_, {kGroup, KeyKind::kSale, salted}, Bytes(16));
      EXPECT_TRUE(opens(sealed));
      return copy_of(ByteView(sealed).subspan(28, 16));
    };
    const std::set<Bytes> all{keystream(), in_a_copy(keystream), in_a_copy(keystream), keystream()};
    EXPECT_EQ(all.size(), 4) << salted;
  }
}

TEST_F(Sealing, RejectsEveryTruncationAndEveryFlippedBit) {
  const Bytes sealed = seal(sealer_);
  ASSERT_TRUE(opens(sealed));
  for (size_t size = 0; size < sealed.size(); ++size) {
    EXPECT_FALSE(opens(copy_of(ByteView(sealed).first(size)))) << size;
  }
  for (size_t bit = 0; bit < sealed.size() * 8; ++bit) {
    Bytes changed = sealed;
    changed[bit / 8] ^= 1U << bit % 8;
    EXPECT_FALSE(opens(changed)) << bit;
  }
  EXPECT_TRUE(opens(seal(sealer_))) << "failures must not spoil the cached key";
}

TEST_F(Sealing, ASaleKeyForgesNeitherOperatorNorReplicaMessages) {
  const auto sale = keyring_.keys.sale;
  Sealer web_host({keyring_.cluster, {.sale = sale, .operators = sale, .replica = sale}});
  EXPECT_TRUE(opens(seal(web_host, KeyKind::kSale)));
  EXPECT_FALSE(opens(seal(web_host, KeyKind::kOperator)));
  EXPECT_FALSE(opens(seal(web_host, KeyKind::kReplica)));
}

TEST_F(Sealing, RejectsOtherKeysClustersGroupsAndReflectedReplies) {
  Sealer other_keys({keyring_.cluster, config::generate_keys()});
  Sealer other_cluster({config::random_uid(), keyring_.keys});
  EXPECT_FALSE(opens(seal(other_keys)));
  EXPECT_FALSE(opens(seal(other_cluster)));
  EXPECT_FALSE(opens(seal(sealer_, KeyKind::kSale, kGroup + 1)));
  EXPECT_FALSE(opens(seal(sealer_, KeyKind::kSaleReply)));
}

TEST_F(Sealing, RandomBytesLeaveNothingInTheCache) {
  std::mt19937 random(1);
  const Bytes plausible = seal(sealer_);
  for (int i = 0; i < 5000; ++i) {
    Bytes noise(random() % 200);
    for (uint8_t& byte : noise) byte = random();
    if (i % 2 == 0) noise.insert(noise.begin(), plausible.begin(), plausible.begin() + 4);
    ASSERT_FALSE(opens(noise));
  }
  EXPECT_EQ(opener_.cached_keys(), 0);
}

TEST_F(Sealing, ChangesKeyAtTheEndOfAnEpochAndStillOpensLateDatagrams) {
  Sealer sealer(keyring_, (uint64_t{1} << kEpochBits) - 1);
  const Bytes last = seal(sealer);
  EXPECT_TRUE(opens(seal(sealer)));
  EXPECT_TRUE(opens(last));
  EXPECT_EQ(opener_.cached_keys(), 2);
}

TEST_F(Sealing, TheCacheIsBoundedAndForgettingLosesNothing) {
  ASSERT_TRUE(opens(seal(sealer_)));
  for (size_t i = 0; i < 2 * Opener::kCachedKeys + 10; ++i) {
    Sealer passer_by(keyring_);
    ASSERT_TRUE(opens(seal(passer_by)));
  }
  EXPECT_LE(opener_.cached_keys(), 2 * Opener::kCachedKeys);
  EXPECT_TRUE(opens(seal(sealer_)));
}

}  // namespace
}  // namespace tessera::net
