// Other words for what a column says of the seats.
#include "loading.h"

namespace tessera::manifest {
namespace {

std::string run_with(const std::string& columns) { return "Section,Row,From,To," + columns; }

// Seats from 1 on, with these cells.
std::string singles(const std::string& heading, const Labels& cells) {
  std::string text = "Section,Row,Seat," + heading;
  for (size_t at = 0; at < cells.size(); ++at)
    text += "\nS,A," + std::to_string(at + 1) + ',' + cells[at];
  return text;
}

TEST(Wordings, AFlagForOddAndEvenIsHeldAgainstTheRun) {
  for (const auto& [heading, cell] : Cases{{"Odd/Even", "Y"},
                                           {"OddEven", "TRUE"},
                                           {"Odd/Even", "1"},
                                           {"Odd only", "1"},
                                           {"Numbering", "Odd/Even"},
                                           {"Alternating", "yes"},
                                           {"IsOddOnly", "Y"},
                                           {"O/E", "O"},
                                           {"Every other seat", "Y"},
                                           {"Alternate seats", "Y"},
                                           {"Non-consecutive", "Y"},
                                           {"Numbering", "Non-consecutive"},
                                           {"House side", "Odd"},
                                           {"Note", "odd numbers only"},
                                           {"Consecutive numbering", "No"},
                                           {"Consecutive", "0"}}) {
    EXPECT_SAYS(run_with(heading + "\nS,A,1,7," += cell), "does not agree");
    EXPECT_EQ(runs_of(run_with("Step," + heading + "\nS,A,1,7,2," += cell)), "1 3 5 7");
  }
  for (const auto& [heading, cell] : Cases{{"Odd/Even", "N"},
                                           {"Odd/Even", "0"},
                                           {"Odd/Even", "Both"},
                                           {"Numbering", "1"},
                                           {"Side", "1"},
                                           {"Non-consecutive", "N"},
                                           {"Note", "an odd view"},
                                           {"Alternate name", "Pit"},
                                           {"Consecutive", "1"}}) {
    EXPECT_EQ(runs_of(run_with(heading + "\nS,A,1,3," += cell)), "1 2 3");
  }
}

TEST(Wordings, ANumberOfSeatsIsHeldAgainstTheRun) {
  for (const std::string heading :
       {"No. Seats", "NrSeats", "Seats/Row", "Row total", "Seating capacity", "Total capacity",
        "Number of places", "No. of tickets", "Total Qty", "Row length"}) {
    EXPECT_SAYS(run_with(heading + "\nS,A,1,7,4"), "does not agree");
    EXPECT_EQ(runs_of(run_with(heading + "\nS,A,1,3,3")), "1 2 3");
  }
  EXPECT_EQ(problems(run_with("Standing,Total capacity\nS,A,1,7,,57\nFloor,,,,50,57")), "");
  EXPECT_EQ(problems(run_with("Row total,Ticket no,Max tickets\nS,A,1,7,70.00,123,4")), "");
}

TEST(Wordings, ALinesSecondRunIsNotDropped) {
  EXPECT_SAYS(run_with("From 2,To 2\nS,A,1,3,8,9"), "does not agree");
  EXPECT_SAYS(run_with("Seats.1\nS,A,1,3,8-9"), "does not agree");
  EXPECT_SAYS("Section,Capacity,Section2,Capacity2\nFloor,50,Lawn,70", "does not agree");
  EXPECT_EQ(runs_of(run_with("From 2,To 2,Note 2,2031\nS,A,1,3,,,5,6")), "1 2 3");
}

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
    EXPECT_EQ(runs_of(singles(heading, {"L", "L", "R", "R"})), "1 2|3 4") << heading;
  EXPECT_EQ(runs_of(singles("Box office code", {"a", "b"})), "1 2");
}

TEST(Wordings, AStatedAislePartsSeats) {
  EXPECT_EQ(runs_of(singles("Aisle after", {"no", "yes", "", "N"})), "1 2|3 4");
  EXPECT_EQ(runs_of(singles("AisleBefore", {"1", "0", "1", "0"})), "1 2|3 4");
  EXPECT_EQ(runs_of(singles("Aisle seat", {"Y", "N", "Y", "Y", "N", "Y"})), "1 2 3|4 5 6");
  EXPECT_EQ(runs_of(singles("Aisle seat", {"1", "0", "1", "1", "0", "1"})), "1 2 3|4 5 6");
  EXPECT_EQ(runs_of(singles("Aisle", {"L", "", "R", "L", "", "R"})), "1 2 3|4 5 6");
  for (const char* mark : {"Aisle", "✓", "*", "Ja"})
    EXPECT_EQ(runs_of(singles("IsAisle", {mark, "", mark, mark, ""})), "1 2 3|4 5") << mark;
  EXPECT_EQ(runs_of(singles("Aisle", {"N", "N", "N", "S", "S", "S"})), "1 2 3|4 5 6");
  EXPECT_EQ(runs_of(singles("Aisle", {"T", "T", "T"})), "1 2 3");
  EXPECT_EQ(runs_of(singles("Aisle seat", {"Ja", "Nein", "Nein", "Ja"})), "1 2 3 4");
  EXPECT_SAYS(singles("Distance to aisle", {"0", "1", "2", "3"}), "does not plainly say");
  for (const char* column : {"Aisle\nS,A,1,7,after 4", "Aisle\nS,A,1,7,4/5", "Aisle at\nS,A,1,7,4"})
    EXPECT_SAYS(run_with(column), "does not agree");
  EXPECT_EQ(problems(run_with("Aisle,Aisle seats\nS,A,1,7,4,1 & 7")), "");
  EXPECT_EQ(runs_of(singles("Gangway", {"1", "1", "2", "2"})), "1 2|3 4");
  EXPECT_EQ(runs_of(run_with("Aisle after seat\nS,A,1,2,2\nS,A,3,4,")), "1 2|3 4");
  EXPECT_SAYS(run_with("Aisle after seat\nS,A,1,4,2"), "does not agree");
  EXPECT_SAYS(run_with("Aisle after seat\nS,A,1,4,1"), "does not agree");
}

TEST(Wordings, AnAislesNumberOrWidthIsNoSeat) {
  for (const char* column :
       {"Entry aisle\nS,A,1,6,3", "Nearest aisle\nS,A,1,6,3", "Gangway no\nS,A,1,6,3",
        "Aisle ID\nS,A,1,6,3", "Aisle\nS,A,1,6,Aisle 3", "Aisle width\nS,A,1,6,1.2"})
    EXPECT_EQ(runs_of(run_with(column)), "1 2 3 4 5 6") << column;
}

TEST(Wordings, AnAisleColumnHasOtherWordsForNo) {
  for (const char* no : {"FALSCH", "FAUX", "☐", "✗", "Middle"}) {
    EXPECT_EQ(runs_of(singles("Aisle after", {no, "✓", no, no})), "1 2|3 4") << no;
    EXPECT_EQ(runs_of(singles("Aisle seat", {"✓", no, no, "✓"})), "1 2 3 4") << no;
  }
}

// A known issue. Each assertion has today's wrong reading, so it fails once that is mended.
TEST(Wordings, SomeAisleColumnsAreExpectedToBeMisread) {
  EXPECT_EQ(runs_of("Section,Row,Seat,Aisle left,Aisle right\n"
                    "S,A,1,Y,N\nS,A,2,N,Y\nS,A,3,Y,N\nS,A,4,N,Y"),
            "1 2 3 4");
  EXPECT_EQ(runs_of(singles("Near aisle", {"Y", "Y", "N", "N", "Y", "Y"})), "1|2 3 4 5|6");
  EXPECT_SAYS(singles("Aisle seat", {"Y", "N", "Y", "Y", "Y"}), "does not plainly say");
}

TEST(Wordings, ANumberOfStandingPlacesIsNoSeat) {
  const std::string header = "Section,Row,Seat\nStalls,A,1\n";
  for (const char* lines : {"Floor,GA,500", "Floor,Standing,500", "Floor,G.A.,500\nFloor,G.A.,40"})
    EXPECT_SAYS(header + lines, "a number of standing places");
  EXPECT_EQ(runs_of(header + "Floor,GA,009\nFloor,GA,010"), "1|009 010");
}

}  // namespace
}  // namespace tessera::manifest
