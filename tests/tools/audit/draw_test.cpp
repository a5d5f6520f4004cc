#include "tessera/tools/audit/draw.h"

#include <gmock/gmock.h>

namespace tessera::audit {
namespace {

using api::EntryState;
using testing::HasSubstr;

class DrawAudit : public testing::Test {
 protected:
  DrawAudit() {
    std::ranges::sort(line, {}, [](api::BuyerId buyer) { return api::Draw({}).lot_of(buyer); });
  }

  void offer(size_t place, uint16_t seats, bool in_draw = true) {
    draw.add(api::Offer{.buyer = line[place], .wanted = {{seats}}, .in_draw = in_draw});
  }
  void entry(size_t place, uint16_t seats, EntryState state) {
    draw.add(api::ListEntry{line[place], {{seats}}, state, true});
  }
  [[nodiscard]] std::string passes(size_t served, size_t ahead) const {
    return "buyer " + std::to_string(line[served]) + " got an offer while buyer " +
           std::to_string(line[ahead]) + " ";
  }

  std::vector<api::BuyerId> line{1, 2, 3, 4, 5};
  Draw draw{{}};
};

TEST_F(DrawAudit, ThoseWhoDoNotFitOrHaveLeftMayBePassed) {
  offer(2, 2);
  offer(3, 2);
  entry(4, 2, EntryState::kWaiting);
  entry(3, 2, EntryState::kOffered);
  entry(1, 2, EntryState::kLeft);
  entry(0, 6, EntryState::kWaiting);
  EXPECT_EQ(draw.breach(), "");
  std::vector<api::BuyerId> buyers;
  for (const Draw::Lot& lot : draw.take_lots()) buyers.push_back(lot.buyer);
  EXPECT_EQ(buyers, line);
}

TEST_F(DrawAudit, FindsOffersOutOfOrder) {
  offer(1, 2);
  offer(0, 2);
  EXPECT_THAT(draw.breach(), HasSubstr(passes(1, 0)));
}

TEST_F(DrawAudit, FindsAnEntryThatWasSkipped) {
  offer(1, 2);
  entry(0, 2, EntryState::kWaiting);
  EXPECT_THAT(draw.breach(), HasSubstr(passes(1, 0)));
}

TEST_F(DrawAudit, FindsALatecomerWhoWentFirst) {
  offer(0, 2, /*in_draw=*/false);
  offer(4, 2);
  EXPECT_THAT(draw.breach(), HasSubstr(passes(0, 4)));
}

}  // namespace
}  // namespace tessera::audit
