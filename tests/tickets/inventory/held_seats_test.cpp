// What `sold_out` says may come back. model_test.cpp checks it in random sales.
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct MayReturn : testing::Test, Rig {};

TEST_F(MayReturn, ItCountsOnlyHeldPlacesOfTheKindAskedFor) {
  Manifest manifest = grid_manifest(2, 2, 61, 3);
  manifest.tiers.push_back({"front", 9000});
  for (Section& section : manifest.sections) section.rows[0].tier = 1;
  create(manifest);
  buy(hold(1, {0, 1}));
  hold(2, {1, 120});
  call(Block{{{121, 1}}});
  hold(3, {122, 122});
  const auto standing = get<Held>(HoldStanding{4, {0, 3}});
  EXPECT_EQ(call(HoldBest{5, 1}), Result(SoldOut{242}));
  EXPECT_EQ(call(HoldBest{5, 1, 0}), Result(SoldOut{120}));
  EXPECT_EQ(call(HoldBest{5, 1, {}, 0}), Result(SoldOut{121}));
  EXPECT_EQ(call(HoldBest{5, 1, 0, 0}), Result(SoldOut{60}));
  EXPECT_EQ(call(HoldBest{5, 1, 1, 0}), Result(SoldOut{61}));
  EXPECT_EQ(call(HoldStanding{5, {0, 1}}), Result(SoldOut{3}));
  buy(standing);
  EXPECT_EQ(call(HoldStanding{5, {0, 1}}), Result(Status::kSoldOut));
  format = 5;
  EXPECT_EQ(call(HoldBest{5, 1}), Result(Status::kSoldOut));
}

}  // namespace
}  // namespace tessera::inventory
