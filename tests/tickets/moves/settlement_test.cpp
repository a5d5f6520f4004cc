#include "tessera/tickets/moves/settlement.h"

#include <gtest/gtest.h>

namespace tessera::moves {
namespace {

struct Caught {
  std::vector<std::string> names;
  bool retired = true;               // In the catalogue's copy.
  Stake::Kind kind = Stake::kWhole;  // In its group's.
};

// Whether each is listed as live after a restore.
std::vector<bool> survivors(const std::vector<Caught>& events) {
  std::vector<Stake> stakes;
  std::vector<bool> live;
  for (const auto& [names, retired, kind] : events) {
    const api::EventId event = api::event_id(live.size() + 1, 1);
    stakes.push_back({event, 1, kind});
    stakes.push_back({.event = event, .group = 1, .retired = retired, .names = names});
    live.push_back(!retired);
  }
  for (const Ruling& ruling : rule(stakes, {0, 1}))
    live.at(api::serial_of(ruling.event) - 1) = !ruling.archived && !ruling.superseded;
  return live;
}

TEST(Settlement, ANameHasOneLiveEvent) {
  using Live = std::vector<bool>;
  EXPECT_EQ(survivors({{{"gala"}}, {{"gala"}}, {{"fair"}}}), (Live{false, true, true}));
  EXPECT_EQ(survivors({{{"gala", "ball"}}, {{"fair", "gala"}}}), (Live{false, true}));
  EXPECT_EQ(survivors({{{"fair", "gala"}, false}, {{"gala"}}}), (Live{true, false}));
  EXPECT_EQ(survivors({{{"gala"}}, {{"gala"}, true, Stake::kArchived}}), (Live{true, false}));
}

TEST(Settlement, ADateIsAsItsSeriesNewestCopyHasIt) {
  const api::EventId tour = api::series_id(1, 1);
  const auto date = [&](api::DateNumber number) { return api::date_id(tour, number); };
  const std::vector<Ruling> rulings = rule({{tour, 1, Stake::kWhole, 2, true},
                                            {tour, 0, Stake::kWhole, 3, true},
                                            {date(1), 1, Stake::kWhole},
                                            {date(1), 0, Stake::kArchived},
                                            {date(1)},
                                            {date(2), 0, Stake::kWhole},
                                            {.event = date(2), .retired = true},
                                            {date(3)}},
                                           {0, 1});
  ASSERT_EQ(rulings.size(), 3);
  EXPECT_EQ(rulings[0].group, 0);
  EXPECT_TRUE(rulings[1].event == date(1) && rulings[1].archived);
  EXPECT_TRUE(rulings[2].event == date(2) && !rulings[2].archived);
}

TEST(Settlement, AWholeCopyYieldsOnlyToALaterArchiving) {
  const api::EventId event = api::event_id(1, 1);
  const auto ruling = [&](uint64_t epoch, bool accept_loss) {
    return rule({{event, 0, Stake::kArchived, 3, true}, {event, 2, Stake::kWhole, epoch, true}},
                {0, 2}, accept_loss)
        .at(0);
  };
  EXPECT_TRUE(ruling(2, false).archived);
  EXPECT_THROW(ruling(3, false), std::runtime_error);
  EXPECT_TRUE(ruling(3, true).archived);
}

}  // namespace
}  // namespace tessera::moves
