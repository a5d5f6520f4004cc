#include <gtest/gtest.h>

#include "rig.h"

namespace tessera::inventory {
namespace {

TEST(NewLabels, MustBeUtf8) {
  api::Manifest venue = api::grid_manifest(1, 1, 1);
  venue.sections[0].rows[0].label = "1\xC0";
  EXPECT_EQ(validate(venue), std::vector<std::string>{"names and labels must be UTF-8"});

  Rig rig;
  rig.create(venue);
  venue.sections[0].rows.push_back({"1Б", 0, {"1"}});
  EXPECT_EQ(rig.status(api::AddSeats{pack(venue)}), api::Status::kOk);
  venue.sections[0].rows.push_back({"1\xC2", 0, {"1"}});
  EXPECT_EQ(rig.status(api::AddSeats{pack(venue)}), api::Status::kMismatch);
}

}  // namespace
}  // namespace tessera::inventory
