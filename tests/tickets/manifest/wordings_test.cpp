// Other words for what a column says of the seats.
#include "loading.h"

namespace tessera::manifest {
namespace {

TEST(Wordings, ARunThatCouldBeShorterIsRefused) {
  const std::string header = "Section,Row,Seats,Step\n";
  for (const char* line : {"S,A,101-12,", "S,A,101-9,", "Stalls odd,A,1-7,", "Evens,A,2-8,"})
    EXPECT_SAYS(header + line, "could");
  for (const char* line : {"S,A,112-10,\nS,B,120-1,\nS,C,21-8,", "Odd Fellows,A,1-8,",
                           "Stalls odd,A,1-7,1\nStalls odd,B,1-7,2"})
    EXPECT_EQ(problems(header + line), "");
}

TEST(Wordings, APartOfTheVenueMayHaveALongerName) {
  for (const char* heading : {"Left/Right", "L/R", "House side", "Sub-block", "Subsection"})
    EXPECT_EQ(runs_of(singles(heading, {"L", "L", "R", "R"}), ignoring({heading})), "1 2|3 4")
        << heading;
  EXPECT_EQ(runs_of(singles("Box office code", {"a", "b"}), ignoring({"Box office code"})), "1 2");
}

TEST(Wordings, ALineForAGapIsNoSeat) {
  for (const std::string gap : {"AISLE", "Gap", "pillar"})
    EXPECT_SAYS(row_of("1 2 " + gap + " 3"), "seems to be no seat");
  EXPECT_EQ(problems(row_of("Window Middle Aisle")), "");
  EXPECT_EQ(problems("Section,Row,Seat,First seat,Count\nS,A,1,,\nS,A,,Pillar,1"), "");
}

TEST(Wordings, ADittoMarkIsNoLabel) {
  for (const std::string mark : {R"("""")", "〃", "''", "ditto"})
    EXPECT_SAYS("Section,Row,Seats\nS,A,1-3\nS," + mark + ",4-8", "the cell above it");
}

TEST(Wordings, ARowOrBlockThatIsCalledOddNeedsAStep) {
  for (const char* line : {"Block\nS,A (odd),1,7,", "Block\nS,A,2,8,Stalls even"})
    EXPECT_SAYS(run_with(line), "could have every other seat");
  EXPECT_EQ(runs_of(run_with("Step\nS,A (odd),1,5,2")), "1 3 5");
}

TEST(Wordings, ANumberOfStandingPlacesIsNoSeat) {
  const std::string header = "Section,Row,Seat\nStalls,A,1\n";
  for (const char* lines : {"Floor,GA,500", "Floor,Standing,500", "Floor,G.A.,500\nFloor,G.A.,40"})
    EXPECT_SAYS(header + lines, "a number of standing places");
  EXPECT_EQ(runs_of(header + "Floor,GA,009\nFloor,GA,010"), "1|009 010");
}

}  // namespace
}  // namespace tessera::manifest
