// Other words for what a column says of the seats.
#include <absl/strings/str_replace.h>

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
  EXPECT_EQ(runs_of(singles("Seat type", {"Window", "Aisle", "Aisle", "Standard"})), "1 2|3 4");
  for (const char* mark : {"Aisle", "✓", "*", "Ja"})
    EXPECT_EQ(runs_of(singles("IsAisle", {mark, "", mark, mark, ""})), "1 2 3|4 5") << mark;
  EXPECT_EQ(runs_of(singles("Aisle", {"W", "", "N", "N", "", "E"})), "1 2 3|4 5 6");
  EXPECT_EQ(runs_of(singles("Aisle", {"T", "T", "T"})), "1 2 3");
  EXPECT_EQ(runs_of(singles("Aisle seat", {"Ja", "Nein", "Nein", "Ja"})), "1 2 3 4");
  for (const char* column : {"Aisle\nS,A,1,7,after 4", "Aisle\nS,A,1,7,4/5", "Aisle at\nS,A,1,7,4",
                             "Aisle\nS,A,1,7,centre", "Centre aisle\nS,A,1,7,yes",
                             "HasAisle\nS,A,1,7,1", "Aisle after\nS,A,1,7,D"})
    EXPECT_SAYS(run_with(column), "does not agree");
  EXPECT_EQ(problems(run_with("Aisle,Aisle seats\nS,A,1,7,4,1 & 7")), "");
  EXPECT_EQ(problems(run_with("Aisle left,Aisle side,Aisle\nS,A,1,7,Y,Right,Both")), "");
  EXPECT_EQ(runs_of(run_with("Aisle after seat\nS,A,1,2,2\nS,A,3,4,")), "1 2|3 4");
  EXPECT_SAYS(run_with("Aisle after seat\nS,A,1,4,2"), "does not agree");
  EXPECT_SAYS(run_with("Aisle after seat\nS,A,1,4,1"), "does not agree");
}

TEST(Wordings, ACellThatSaysAisleCountsInAnyColumn) {
  for (const char* heading : {"Seat type", "Category"}) {
    const std::string runs = runs_of(singles(heading, {"Wall", "Aisle", "Aisle", "Wall"}));
    EXPECT_EQ(runs.find("2 3"), std::string::npos) << heading << ": " << runs;
    EXPECT_EQ(runs_of(singles(heading, {"Aisle", "Aisle", "Aisle"})), "1 2 3") << heading;
  }
  EXPECT_SAYS(singles("Side", {"Wall", "Aisle", "Aisle", "Wall"}), "does not plainly say");
  EXPECT_EQ(runs_of(singles("Quantity,Note", {"1,", "1,Aisle", "1,Aisle", "1,"})), "1 2|3 4");
  EXPECT_EQ(runs_of(singles("Tier", {"Aisle", "Aisle", "Wall"})), "1 2|3");
}

TEST(Wordings, TwoLabelsAreNoAislesName) {
  for (const std::string cell : {"C/D", "A3/A4", "03/04", "3–4", "C–D", "03-Apr", "3.5", "A3A4"}) {
    EXPECT_SAYS(run_with("Aisle\nS,A,1,6," + cell), "does not agree");
    EXPECT_SAYS(singles("Aisle", {cell, cell, cell}), "does not plainly say");
  }
  for (const std::string cell :
       {"A1", "North East", "Süd", "#3", "Gate B", "Aisle 12 North", "Allée Nord"})
    EXPECT_EQ(problems(run_with("Aisle\nS,A,1,6," + cell)), "");
}

TEST(Wordings, ATierCalledAislePartsSeatsInDoubt) {
  EXPECT_EQ(runs_of("Section,Row,Seat,Tier\nS,A,3,Wall\nS,A,1,Aisle\nS,A,2,Aisle\nS,A,4,Wall"),
            "3|1|2|4");
  EXPECT_EQ(runs_of(singles("Tier", {"Aisle", "Aisle", "Wall", "Wall", "Aisle", "Aisle"})),
            "1 2|3 4|5 6");
}

TEST(Wordings, ATierCalledAisleKeepsThePairAtABlocksEnd) {
  const auto row = [](const std::string& lines) {
    return "Section,Row,Seat,Tier,Run\nS,A," + absl::StrReplaceAll(lines, {{" ", "\nS,A,"}});
  };
  EXPECT_EQ(runs_of(row("1,Wall,a 2,Aisle,a 3,Aisle,a 4,Aisle,b 5,Aisle,b 6,Wall,b")),
            "1|2 3|4 5|6");
  EXPECT_EQ(runs_of(row("12,Wall, 14,Aisle, 15,Aisle, 16,Wall,")), "12|14|15|16");
  EXPECT_EQ(runs_of(row("1,Aisle, 2,Aisle, 5,Wall, 3,Wall,")).substr(0, 4), "1|2|");
  EXPECT_EQ(runs_of(row("4,Wall, 2,Aisle, 1,Aisle, 3,Wall,")), "4|2|1|3");
  EXPECT_EQ(runs_of(row("1,Wall, 2,Aisle, 3,Aisle, 4,Wall,")), "1|2|3|4");
}

TEST(Wordings, AMeasureDescribesAnAisle) {
  for (const char* cell :
       {"\"1,2 m\"", "3 ft 6 in", R"("3'6""")", "90-120 cm", "\"1,250.00\"", "\"1.250,00\""})
    EXPECT_EQ(problems(run_with("Aisle width\nS,A,1,8,") += cell), "") << cell;
  for (const char* cell : {"\"4L,4M\"", "\"1,4,5\"", "1.4.5"})
    EXPECT_SAYS(run_with("Aisle width\nS,A,1,8,") += cell, "does not agree");
}

TEST(Wordings, AListOfSeatsDescribesNoAisle) {
  for (const std::string heading : {"Near aisle", "Aisle premium", "Aisle access"}) {
    for (const char* cell : {"\"1, 4, 5, 8\"", "\"4,5\"", "4/5", "D & E"})
      EXPECT_SAYS(run_with(heading + "\nS,A,1,8," += cell), "does not agree");
    for (const char* cell : {"yes", "£2.50", "\"2,50\"", "Ramp"})
      EXPECT_EQ(problems(run_with(heading + "\nS,A,1,8," += cell)), "");
  }
}

TEST(Wordings, ALineForAGapIsNoSeat) {
  for (const std::string gap : {"AISLE", "Gap", "pillar"})
    EXPECT_SAYS(row_of("1 2 " + gap + " 3"), "seems to be no seat");
  EXPECT_EQ(problems(row_of("Window Middle Aisle")), "");
  EXPECT_EQ(problems("Section,Row,Seat,First seat,Count\nS,A,1,,\nS,A,,Pillar,1"), "");
}

TEST(Wordings, ASeatThatItsLineCallsRemovedIsRefused) {
  for (const auto& [heading, cells] : Cases{{"Status", "Open,Killed"},
                                            {"Note", ",not for sale"},
                                            {"For sale", "Yes,No"},
                                            {"Sellable", "1,0"},
                                            {"Available", "Yes,No"},
                                            {"IsActive", "1,0"},
                                            {"Is removed", "N,Y"},
                                            {"Killed", "FALSE,TRUE"}}) {
    const Labels both = absl::StrSplit(cells, ',');
    EXPECT_EQ(problems(singles(heading, both)).substr(0, 7), "line 3:") << heading;
    EXPECT_EQ(runs_of(singles(heading, {both[0], both[0]})), "1 2") << heading;
  }
  for (const char* line : {"K,P,N", "A,P,f", "1A,1P,N"})
    EXPECT_SAYS(run_with("Except\nS,A,") += line, "does not agree");
}

TEST(Wordings, APoolOrAWheelchairSpaceMayHaveNoSeat) {
  EXPECT_EQ(problems("Section,Capacity,Seating\nFloor,200,No seat"), "");
  EXPECT_EQ(problems(singles("Channel,Notes", {"accessible,No seat"})), "");
  EXPECT_EQ(problems(singles("Accessible,Notes", {"yes,No seat"})), "");
  for (const char* cells :
       {",No seat", "Public,No seat", "presale,Not for sale", "accessible,Removed"})
    EXPECT_SAYS(singles("Channel,Notes", {cells}), "does not agree");
}

TEST(Wordings, OtherWordsForAStepAreHeldAgainstTheRun) {
  for (const std::string heading : {"Stride", "Incr.", "Count by"}) {
    EXPECT_SAYS(run_with(heading + "\nS,A,1,7,2"), "does not agree");
    EXPECT_EQ(runs_of(run_with(heading + "\nS,A,1,3,1")), "1 2 3") << heading;
  }
}

// A known issue.
TEST(Wordings, ColumnsInUnknownWordsAreExpectedToBeIgnored) {
  EXPECT_EQ(runs_of(singles("Stairs after", {"", "Y", ""})), "1 2 3");
  EXPECT_EQ(runs_of(singles("Status", {"Open", "Blocked", "Open"})), "1 2 3");
  EXPECT_EQ(runs_of(singles("Tier", {"Aisle", "Aisle", "Aisle", "Aisle"})), "1 2 3 4");
  EXPECT_EQ(runs_of(run_with("Pas\nS,A,1,3,2")), "1 2 3");
}

// A known issue.
TEST(Wordings, SomeSoundFilesAreExpectedToBeDoubted) {
  EXPECT_SAYS(singles("Armrest", {"Fixed", "Removed"}), "does not agree");
  EXPECT_SAYS(singles("Channel,Available", {"house,No"}), "does not agree");
  EXPECT_EQ(
      runs_of(
          "Section,Row,Seat,Tier\nS,A,1,Aisle\nS,A,2,Aisle\nS,A,5,Aisle\nS,A,3,Wall\nS,A,4,Wall"),
      "1|2|5|3 4");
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

TEST(Wordings, PunctuationMayBeAMark) {
  EXPECT_SAYS(singles("Aisle after", {"", "|", "", ""}), "does not plainly say");
  EXPECT_EQ(runs_of(singles("Aisle", {"", ">", "<", ""})), "1 2|3 4");
  EXPECT_EQ(runs_of(singles("Aisle", {"Y", "-", "", "n/a", "—", "Y"})), "1 2 3 4 5 6");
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

TEST(Wordings, MarksAtTheEndsOfBlocksChangeNothing) {
  for (const char* heading : {"Aisle", "Aisle seat", "Near aisle", "Aisle armrest", "Aisle note"}) {
    EXPECT_EQ(runs_of(singles(heading, {"Y", "N", "N", "Y"})), "1 2 3 4") << heading;
    EXPECT_EQ(runs_of(singles(heading, {"Y", "Y"})), "1 2") << heading;
  }
  EXPECT_EQ(runs_of(singles("Aisle surcharge", {"£5", "£0", "0.00", "5.00"})), "1 2 3 4");
  EXPECT_EQ(runs_of(singles("Aisle seat", {"-1", "0", "0", "-1"})), "1 2 3 4");
  EXPECT_EQ(runs_of(singles("Aisle seat", {"Aisle", "Inner", "Inner", "Aisle"})), "1 2 3 4");
  EXPECT_EQ(runs_of(singles("Aisle seat", {"Aisle", "Middle", "Window"})), "1 2 3");
  EXPECT_EQ(runs_of(singles("Aisle left,Aisle right", {"Y,N", "N,N", "N,Y"})), "1 2 3");
  for (const std::string blocks : {"Block", "Run"}) {
    EXPECT_EQ(runs_of(singles(blocks + ",Aisle seat", {"a,Y", "a,N", "a,Y", "b,Y", "b,Y", "c,Y"})),
              "1 2 3|4 5|6");
    EXPECT_EQ(runs_of(singles(blocks + ",Entry aisle", {"a,1", "a,1", "a,1", "b,2", "b,2"})),
              "1 2 3|4 5");
  }
}

TEST(Wordings, AnAisleColumnThatLeavesAPairInDoubtIsRefused) {
  for (const auto& [heading, cells] : Cases{{"Aisle left,Aisle right", "Y,N N,Y Y,N N,Y"},
                                            {"Aisle,Aisle", "Y,N N,Y Y,N N,Y"},
                                            {"Near aisle", "Y Y N N Y Y"},
                                            {"Aisle seat", "Y N Y Y Y"},
                                            {"Aisle seat", "N N Y N N"},
                                            {"Aisle seat", "1 1 1"},
                                            {"Aisle", "Y Y Y"},
                                            {"Aisle", "N N N S S S"},
                                            {"Aisle right", "Y N N Y"},
                                            {"Non-aisle", "Y N N Y"},
                                            {"Aisle", "X X X W W W"},
                                            {"Aisle after", " Middle  "},
                                            {"Aisle after", " ✗  "},
                                            {"Aisle position", "Middle Middle Middle"},
                                            {"Gangway", "1 1 2 2"},
                                            {"Aisle at", "2 2 2 2"},
                                            {"Aisle at", "2   "},
                                            {"Distance to aisle", "0 1 2 3"},
                                            {"Seats from aisle", "0 1 1 0"},
                                            {"Aisle after", "NIE TAK NIE NIE"},
                                            {"Seat after aisle", "N N Y N"},
                                            {"Notes", " aisle  "}}) {
    EXPECT_SAYS(singles(heading, absl::StrSplit(cells, ' ')), "does not plainly say");
  }
  EXPECT_EQ(problems("Section,Row,Seat,Aisle after\nS,A,4,\nS,A,3,\nS,A,2,Y\nS,A,1,"),
            "line 4: the column \"Aisle after\" does not plainly say whether there is an aisle "
            "between the seats \"3\" and \"2\"; delete it, and mark any aisle by a change in a "
            "column \"run\"\n");
}

// Release 0.3.0 ignored these columns, and made the event of the others.
TEST(Wordings, AnEventTakesItsOwnFileThoughAColumnIsNowRefused) {
  const auto after = [](const std::string& own, const std::string& file) {
    const api::Manifest event = load(own);
    return problems(file, options_for_adding_to(event));
  };
  const std::string run = run_with("Note\nS,A,1,7,");
  for (const auto& [heading, cell] :
       Cases{{"Odd/Even", "Y"}, {"No. Seats", "4"}, {"From 2", "9"}, {"Aisle at", "4"}}) {
    const std::string own = run_with(heading + "\nS,A,1,7," += cell);
    ASSERT_NE(problems(own), "");
    EXPECT_EQ(after(run, own), "");
    EXPECT_EQ(after(run, own + "\nS,B,1,7,"), "");
    EXPECT_EQ(after(run, own + "\nS,B,1,7," += cell).substr(0, 7), "line 3:");
    EXPECT_EQ(after(run, run_with(heading + "\nS,A,1,8," += cell)).substr(0, 7), "line 2:");
  }
  const std::string seats = singles("Note", {"", "", "", ""});
  const std::string near = singles("Near aisle", {"Y", "Y", "N", "Y"});
  EXPECT_EQ(after(seats, near + "\nS,B,1,Y\nS,B,2,N"), "");
  EXPECT_EQ(after(seats, near + "\nS,B,1,Y\nS,B,2,Y\nS,B,3,N").substr(0, 7), "line 7:");
  const std::string shares = "Section,Row,Seat,Capacity,Channel,Tickets\nFloor,,,150,,120\n";
  const std::string whole = "Section,Capacity\nFloor,200";
  EXPECT_EQ(after(whole, shares + "Floor,,,50,fans,some\nS,A,1,,,"), "");
  EXPECT_EQ(std::ranges::count(after(whole, shares + "Floor,,,60,fans,some"), '\n'), 2);
  EXPECT_EQ(after(whole, "Section,Row,Seat,Capacity,Channel\nFloor,,,200,NULL\nS,A,1,,"), "");
  // A doubt about a heading is one about each new place too.
  const std::string pool = "Section,Capacity\nFloor,50";
  EXPECT_EQ(after(pool, "Section,Capacity (rough)\nFloor,50"), "");
  EXPECT_EQ(after(pool, "Section,Capacity (rough)\nFloor,60").substr(0, 7), "line 1:");
}

TEST(Wordings, ANumberOfStandingPlacesIsNoSeat) {
  const std::string header = "Section,Row,Seat\nStalls,A,1\n";
  for (const char* lines : {"Floor,GA,500", "Floor,Standing,500", "Floor,G.A.,500\nFloor,G.A.,40"})
    EXPECT_SAYS(header + lines, "a number of standing places");
  EXPECT_EQ(runs_of(header + "Floor,GA,009\nFloor,GA,010"), "1|009 010");
}

}  // namespace
}  // namespace tessera::manifest
