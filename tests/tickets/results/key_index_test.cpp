#include "tessera/tickets/results/key_index.h"

#include <gtest/gtest.h>

#include <random>

namespace tessera::results {
namespace {

bool has(const KeyIndex& index, uint64_t hash, uint64_t bundle) {
  return std::ranges::count(index.find(hash), bundle % KeyIndex::kBundles) > 0;
}

// The first `loaded` keys come as at a start. The bundles' numbers rise evenly to `bundles`.
void check_index(uint64_t keys, uint64_t loaded, uint64_t bundles, double most_bytes_each) {
  KeyIndex index;
  std::mt19937_64 random(keys);
  KeyIndex::Loader loader(index, loaded, loaded * bundles / keys + 1);
  for (uint64_t key = 0; key < loaded; ++key) loader.add(random(), key * bundles / keys);
  loader.finish();
  size_t false_hits = 0;
  for (uint64_t key = loaded; key < keys; ++key) {
    const uint64_t hash = random();
    false_hits += index.find(hash).size();
    index.add(hash, key * bundles / keys);
  }
  EXPECT_LE(false_hits, 2);
  EXPECT_LT(index.bytes(), most_bytes_each * keys);
  random.seed(keys);
  for (uint64_t key = 0; key < keys; ++key)
    ASSERT_TRUE(has(index, random(), key * bundles / keys)) << key;
}

TEST(KeyIndex, FindsEachKeysBundleAndHardlyAnyOther) { check_index(500'000, 0, 16, 4.5); }

TEST(KeyIndex, GrowsOnAfterALoad) { check_index(300'000, 110'000, 1000, 5.5); }

TEST(KeyIndex, TakesMoreBundlesThanItCanTellApart) {
  check_index(1500, 700, 3 * KeyIndex::kBundles, 9);
  check_index(20'000, 0, 3 * KeyIndex::kBundles, 9);
}

TEST(KeyIndex, LosesNoKeyWhenAllCrowdIntoOneShard) {
  KeyIndex index;
  constexpr uint64_t kKeys = 66'000;
  for (uint64_t key = 0; key < kKeys; ++key) index.add(key << 22, key % 5);
  for (uint64_t key = 0; key < kKeys; ++key) ASSERT_TRUE(has(index, key << 22, key % 5)) << key;
  EXPECT_TRUE(index.find(kKeys << 22).empty());
  EXPECT_EQ(index.list(0).size(), kKeys);
}

}  // namespace
}  // namespace tessera::results
