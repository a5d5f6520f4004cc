#include <gtest/gtest.h>

#include "tessera/tickets/api/manifest.h"

namespace tessera::api {
namespace {

// An empty label takes one byte to send, and 32 to hold.
TEST(Unpacking, StopsAtAListThatNoValidManifestHas) {
  Manifest manifest = grid_manifest(2, 1, kMaxSeats / 2);
  EXPECT_TRUE(unpack(pack(manifest)) == manifest);
  manifest.sections[1].rows[0].seats.emplace_back();
  EXPECT_FALSE(unpack(pack(manifest)));
  EXPECT_FALSE(unpack(pack({.tiers = std::vector<Tier>(kMaxTiers + 1)})));
  EXPECT_FALSE(unpack(pack({.sections = std::vector<Section>(kMaxSections + 1)})));
  EXPECT_FALSE(unpack(pack({.sections = {{"S", std::vector<Row>(kMaxSeats + 1)}}})));
  EXPECT_FALSE(unpack(pack({.pools = std::vector<Pool>(kMaxPools + 1)})));
  EXPECT_FALSE(unpack(pack({.channels = std::vector<Channel>(kMaxChannels + 1)})));
}

}  // namespace
}  // namespace tessera::api
