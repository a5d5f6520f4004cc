#include "tessera/tools/workload/payload.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <boost/json/src.hpp>

#include "tessera/base/bytes.h"

namespace tessera::workload {
namespace {

Bytes payload(PayloadKind kind, uint64_t seed, size_t size) {
  Bytes bytes(size);
  fill_payload(kind, seed, bytes);
  return bytes;
}

double packed_share(PayloadKind kind) {
  Bytes all;
  for (uint64_t seed = 0; seed < 500; ++seed) append(all, payload(kind, seed, 1000));
  Bytes packed(ZSTD_compressBound(all.size()));
  const size_t size = ZSTD_compress(packed.data(), packed.size(), all.data(), all.size(), 9);
  return static_cast<double>(size) / all.size();
}

TEST(Payload, RandomOnesDoNotShrinkEvenTogether) {
  EXPECT_GE(packed_share(PayloadKind::kRandom), 1);
}

TEST(Payload, JsonOnesShrinkNoFurtherThanTheirRandomPart) {
  EXPECT_GT(packed_share(PayloadKind::kJson), 0.4);
  EXPECT_LT(packed_share(PayloadKind::kJson), 0.8);
}

TEST(Payload, DependsOnTheSeedAlone) {
  for (const PayloadKind kind : {PayloadKind::kRandom, PayloadKind::kJson}) {
    for (size_t size = 8; size < 64; ++size) {
      EXPECT_EQ(payload(kind, 7, size), payload(kind, 7, size));
      EXPECT_NE(payload(kind, 7, size), payload(kind, 8, size));
    }
  }
}

TEST(Payload, JsonIsADocumentWithFortyPercentBase64) {
  for (size_t size = 24; size <= 16 * kKiB; size += 1 + size / 500) {
    const Bytes bytes = payload(PayloadKind::kJson, size, size);
    const boost::json::value document = boost::json::parse(text_of(bytes));
    const size_t token_size = document.at("token").as_string().size();
    EXPECT_GE(token_size * 10, size * 4);
    EXPECT_EQ(token_size % 4, 0);
    EXPECT_TRUE(size < 500 || document.as_object().contains("billing"));
  }
}

}  // namespace
}  // namespace tessera::workload
