// Channels beside the other corrections.
#include <gtest/gtest.h>

#include "rig.h"
#include "tessera/tickets/api/seat_index.h"

namespace tessera::inventory {
namespace {

using namespace api;

struct ChannelChanges : testing::Test, Rig {};

TEST_F(ChannelChanges, LeaveRoomForAmendmentsAndKeepEveryHoldsPrice) {
  Manifest venue = grid_manifest(1, 1, 10, 0, 100);
  while (venue.tiers.size() < 200) venue.tiers.push_back({std::to_string(venue.tiers.size()), 1});
  create(venue);
  std::vector<Held> holds;
  for (Money price = 100; price < 104; ++price) {
    for (int change = 0; change < 400; ++change) {
      ASSERT_EQ(status(SetAside{"members", {{9, 1}}}), Status::kOk);
      if (change == 200) holds.push_back(get<Held>(HoldBest{price, 1}));
    }
    ASSERT_EQ(status(Amend{.prices = {{0, price + 1}}}), Status::kOk);
  }
  for (int pass = 0; pass < 2; ++pass, restart()) {
    const auto packed = get<PackedManifest>(ReadManifest{});
    EXPECT_LT(encode(packed.past_prices).size(), 4 * kKiB);
    for (Money price = 100; const Held& held : holds) {
      EXPECT_EQ(get<HoldInfo>(ReadHold{held.hold}).total, price);
      EXPECT_EQ(index_of(packed).price_of(0, held.revision), price++);
    }
  }
}

TEST_F(ChannelChanges, APoolGrowsOnlyIfItsFileListsTheSharesAsTheyAre) {
  const auto floor = [](uint32_t places, uint32_t presale) {
    Manifest manifest = grid_manifest(1, 1, 1, places);
    if (presale > 0) manifest.channels = {{"presale", {}, {{0, presale}}}};
    return manifest;
  };
  create(floor(200, 50));
  EXPECT_EQ(status(AddSeats{pack(floor(250, 0))}), Status::kMismatch);
  EXPECT_EQ(status(AddSeats{pack(floor(250, 20))}), Status::kMismatch);
  EXPECT_EQ(get<Amended>(AddSeats{pack(floor(250, 50))}).standing, 50U);
  format = 4;
  EXPECT_EQ(get<Amended>(AddSeats{pack(floor(260, 0))}).standing, 10U);
}

}  // namespace
}  // namespace tessera::inventory
