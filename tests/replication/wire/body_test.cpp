#include "tessera/replication/wire/body.h"

#include <gtest/gtest.h>

#include <random>

#include "tessera/replication/wire/grant.h"

namespace tessera::wire {
namespace {

constexpr Uid kClient{1, 2};

TEST(Body, KeepsOnlyPurchasePayloadsInTheCore) {
  BodyBuilder builder(kClient);
  builder.add(RequestKind::kWrite, 7, {kClient, 1}, bytes_of("hold"), bytes_of("spare"));
  builder.add(RequestKind::kKeptPayload, 8, {{3, 4}, 0}, bytes_of("buy"), bytes_of("kept"));
  const BuiltBody body = builder.finish();
  EXPECT_EQ(text_of(ByteView(body.bytes).subspan(body.core_size)), "spare");

  CoreReader reader(ByteView(body.bytes).first(body.core_size), false);
  Request request;
  ASSERT_TRUE(reader.next(request));
  EXPECT_EQ(request.id, (RequestId{kClient, 1}));
  EXPECT_EQ(request.payload_digest, digest_of(bytes_of("spare")));
  EXPECT_EQ(request.payload_checksum, checksum_of(bytes_of("spare")));
  EXPECT_TRUE(request.payload.empty());
  ASSERT_TRUE(reader.next(request));
  EXPECT_EQ(request.id, (RequestId{{3, 4}, 0}));
  EXPECT_EQ(text_of(request.payload), "kept");
  EXPECT_FALSE(reader.next(request));
}

TEST(Body, CompressesAnExtraThatShrinks) {
  const Bytes payload(kMaxPayloadBytes, 'a');
  BodyBuilder builder(kClient);
  builder.add(RequestKind::kWrite, 7, {kClient, 1}, {}, payload);
  const BuiltBody body = builder.finish();
  EXPECT_LT(body.bytes.size(), 200);
  const CoreReader reader(ByteView(body.bytes).first(body.core_size), false);
  EXPECT_EQ(unpack_extra(reader.header(), ByteView(body.bytes).subspan(body.core_size)), payload);
}

// Lent payloads are hashed side by side. The sizes cross every edge of SHA-256's padding.
TEST(Body, IsTheSameWhetherItsPayloadsAreAddedOrLent) {
  Bytes noise(40 * kKiB);
  std::ranges::generate(noise, std::minstd_rand());
  std::vector<size_t> sizes{1000, 32 * kKiB - 1, 32 * kKiB, 32 * kKiB + 1};
  for (size_t size = 0; size < 200; ++size) sizes.push_back(size);
  for (const size_t size : sizes) {
    BodyBuilder adder(kClient);
    BodyBuilder lender(kClient);
    const size_t count = size == 1000 ? 600 : 2 + size % 7;
    for (size_t i = 0; i < count; ++i) {
      const auto kind = i % 5 == 4 ? RequestKind::kKeptPayload : RequestKind::kWrite;
      const ByteView payload = ByteView(noise).subspan(i, i % 3 == 2 ? 77 : size);
      adder.add(kind, 7, {kClient, i}, bytes_of("hold"), payload, i % 2 == 0);
      lender.lend(kind, 7, {kClient, i}, bytes_of("hold"), payload, i % 2 == 0);
    }
    const BuiltBody added = adder.finish(size);
    const BuiltBody lent = lender.finish(size, Bytes(99, 1));
    ASSERT_TRUE(lent.bytes == added.bytes && lent.digest == added.digest) << size;
  }
}

// XXH3 multiplies the second word of a short input by the first, less its secret.
TEST(Body, ClientsCannotGiveTwoCoresOneDigest) {
  const auto build = [](uint64_t low) {
    BodyBuilder builder({0xbe4ba423396cfeb8, low});
    builder.add(RequestKind::kRead, 7, {}, bytes_of("a command of some length"), {});
    return builder.finish();
  };
  ASSERT_EQ(checksum_of(build(1).bytes), checksum_of(build(2).bytes));
  EXPECT_NE(build(1).digest, build(2).digest);
}

TEST(Keepers, AreAMajorityDrawnByTheShares) {
  const Shares shares{255, 204, 0, 204, 102};
  std::array<int, 5> kept{};
  for (uint64_t sequence = 1; sequence <= 2550; ++sequence) {
    const ReplicaSet keepers = draw_keepers({kClient, sequence}, shares, 5);
    ASSERT_EQ(std::popcount(keepers), 3);
    for (ReplicaId id = 0; id < 5; ++id) kept[id] += contains(keepers, id) ? 1 : 0;
  }
  for (ReplicaId id = 0; id < 5; ++id) EXPECT_NEAR(kept[id], 10 * shares[id], shares[id] / 4.0);
}

TEST(PayloadDigests, AreTheSameTogetherAsOneByOne) {
  const std::array<size_t, 6> sizes{1000, 0, 1, 64, 1000, kMaxPayloadBytes};
  BodyBuilder builder({1, 1});
  for (uint8_t i = 0; const size_t size : sizes)
    builder.add(RequestKind::kKeptPayload, 1, {{1, 1}, 1}, bytes_of("buy"), Bytes(size, ++i));
  const BuiltBody body = builder.finish();
  CoreReader together(body.bytes, /*from_operator=*/false);
  PayloadDigests digests;
  std::array<Request, sizes.size()> requests;
  for (Request& request : requests) ASSERT_TRUE(together.next(request, digests));
  digests.finish();
  CoreReader one_by_one(body.bytes, /*from_operator=*/false);
  for (const Request& request : requests) {
    Request alone;
    ASSERT_TRUE(one_by_one.next(alone));
    EXPECT_EQ(alone.payload_digest, alone.payload.empty() ? Digest{} : digest_of(alone.payload));
    EXPECT_EQ(request.payload_digest, alone.payload_digest);
  }
}

}  // namespace
}  // namespace tessera::wire
