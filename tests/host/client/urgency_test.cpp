#include "tessera/host/client/urgency.h"

#include <gtest/gtest.h>

namespace tessera::client {
namespace {

TEST(Urgency, AnOperatorsCallsAroundAMoveGoFirst) {
  for (const api::Command& command :
       std::vector<api::Command>{api::FindEvent{}, api::PinEvent{}, api::MoveEvent{},
                                 api::ReadPlacement{}, api::ReadGroup{}, api::SetGroupState{}}) {
    EXPECT_TRUE(goes_first(command, KeyKind::kOperator)) << api::name_of(command);
  }
}

TEST(Urgency, SoDoesABackupsLease) {
  EXPECT_TRUE(goes_first(api::KeepForBackup{}, KeyKind::kOperator));
  EXPECT_TRUE(goes_first(api::RenewForBackup{}, KeyKind::kOperator));
}

TEST(Urgency, BulkAndBuyersLookupsCanStillBeShed) {
  EXPECT_FALSE(goes_first(api::ExportOrders{}, KeyKind::kOperator));
  EXPECT_FALSE(goes_first(api::HoldBest{}, KeyKind::kOperator));
  EXPECT_FALSE(goes_first(api::FindEvent{}, KeyKind::kSale));
  EXPECT_TRUE(goes_first(api::Purchase{}, KeyKind::kSale));
}

}  // namespace
}  // namespace tessera::client
