// A column that is not read must be named as ignored, and a hint at an aisle needs a "run".
#include "loading.h"

namespace tessera::manifest {
namespace {

// Each would sell other places, or at another price, than its author meant.
TEST(Unread, AColumnThatCouldChangeTheSaleIsRefusedInAnyWords) {
  for (const std::string text : {
           "Low seat,High seat,Quantity\nS,A,1,9,5",
           "Seat start,Seat end,Count\nS,A,20,1,20",
           "Start,End,Count\nS,A,1,9,5",
           "SeatFrom,SeatThru,Qty\nS,A,1,9,5",
           "First seat,Last seat no.,Count\nS,A,2,10,5",
           "First seat,Last seat,Total seats\nS,A,1,9,5",
           "First seat,Last seat,Seats\nS,A,1,9,5",
           "First seat,Count,Qty\nS,A,1,9,5",
           "From,To,Total\nS,A,1,9,5",
           "From,To,Places\nS,A,1,9,5",
           "From,To,Odd/Even\nS,A,1,9,odd",
           "From,To,Seat step\nS,A,1,9,2",
           "From,To,Except\nS,A,1,20,13",
           "Seat,Seats\nS,A,1,1-20",
           "Seat,Seats in row\nS,A,1,20",
           "Seat,Seat name\nS,A,1,14",
           "Seat,Row letter\nS,1,1,A",
           "Seat,Row to\nS,A,1,F",
           "Seat,Price,Face value\nS,A,1,2.50,59.50",
           "Seat,Price,Ticket price\nS,A,1,,59.50",
           "Seat,Price (net),Ticket price\nS,A,1,50.00,59.50",
           "Seat,Price (EUR),Price CHF\nS,A,1,50.00,48.00",
           "Seat,price_net,price_total\nS,A,1,50.00,59.50",
           "Seat,Price adult,Price minor\nS,A,1,49.00,25",
           "Seat,Accessible,Wheelchair\nS,A,1,no,yes",
           "Capacity,Standing places\nS,,500,200",
           "Start,Bis,Qty\nS,A,12,18,4",
           "From,To,Pas\nS,A,1,3,2",
           "From,To,Side\nS,A,1,7,O",
           "From,To,Numbering\nS,A,1,13,ungerade",
           "From,To,Comment\nS,A,1,7,odd numbers only",
           "From,To,From 2,To 2\nS,A,1,3,8,9",
           "From,To,Aisle after\nS,A,1,7,4",
           "Seat,Status\nS,A,1,Open\nS,A,2,Blocked",
           "Seat,Block\nS,A,1,no\nS,A,2,yes",
           "Seat,X\nS,A,1,\nS,A,2,blocked",
           "Seat,For sale\nS,A,1,Yes\nS,A,2,No",
           "Seat,Stairs after\nS,A,1,Y\nS,A,2,",
           "Capacity,Section2,Capacity2\nFloor,,50,Lawn,70",
       }) {
    EXPECT_SAYS("Section,Row," + text, "does not read") << text;
  }
}

TEST(Unread, TheRefusalShowsTheCellsAndPrintsTheFlag) {
  EXPECT_EQ(
      problems("Section,Row,Seat,Status,Owner note\nS,A,1,,\nS,A,2,Open,\nS,A,3,Blocked,x"),
      "line 3: the import does not read \"Status\" (with \"Open\", \"Blocked\") or \"Owner "
      "note\" (with \"x\"), which could change what is on sale; rename a column that should "
      "count, delete the lines that are not for sale, and part any run that crosses an aisle. "
      "For the rest, add --ignore 'status,owner note', or over HTTP the parameter ignore\n");
}

TEST(Unread, ThePrintedFlagLoadsTheFileWhateverTheHeading) {
  for (const std::string& heading :
       {std::string("Armrest"), std::string("\"a, 'b' $(c)\""), std::string("Größe"),
        std::string("?"), std::string("座席状態"), std::string("a\x1B[2J"), std::string(300, 'w'),
        std::string("\"two\nlines\"")}) {
    const std::string text = singles(heading, {"Fixed", "Removed"});
    EXPECT_SAYS(text, "does not read");
    EXPECT_EQ(runs_of(text, as_advised(text)), "1 2") << heading;
    EXPECT_EQ(problems(text).find('\x1B'), std::string::npos);
  }
  const std::string headless = ",Section,Row,Seat\nkilled,S,A,1";
  EXPECT_SAYS(headless, "--ignore 'column 1'");
  EXPECT_EQ(runs_of(headless, as_advised(headless)), "1");
}

TEST(Unread, OnlyTheNamedColumnsAreIgnored) {
  const std::string text = singles("Seat_Type,Status", {"a,Open"});
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "--ignore 'status'",
                      problems(text, ignoring({"seat type", "Absent", ""})));
  EXPECT_EQ(import_csv(text, ignoring({"SEATTYPE", "status"})).ignored_columns,
            (Labels{"Seat_Type", "Status"}));
  EXPECT_SAYS("Section,Row,Seat\nS,A,1\nSection,Row,Seat,Status\nT,A,1,Blocked", "does not read");
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "is one that is read",
                      problems(singles("Tier", {"Gold"}), ignoring({"tier"})));
}

TEST(Unread, EmptyColumnsAndCoordinatesNeedNoFlag) {
  EXPECT_EQ(runs_of(singles("Status,X,y_pos,Angle,#", {",1.5,2,90,1", ",2.5,2,90,2"})), "1 2");
}

TEST(Unread, TheFlagIsNoPartOfTheFilesIdentity) {
  const std::string text = singles("Status", {"Open"});
  const Import refused = import_csv(text, ignoring({}));
  ASSERT_TRUE(!refused.problems.empty() && refused.was_read_whole());
  EXPECT_NE(refused.origin, api::Origin{});
  EXPECT_EQ(refused.origin, import_csv(text, ignoring({"Status"})).origin);
}

// An earlier release ignored these columns, and made the event of the others.
TEST(Unread, AnEventTakesItsOwnFileButNewPlacesNeedTheFlag) {
  const auto after = [](const std::string& own, const std::string& file, Labels ignored = {}) {
    const api::Manifest event = load(own);
    ImportOptions options = options_for_adding_to(event);
    options.ignored_columns = std::move(ignored);
    return problems(file, options);
  };
  const std::string run = run_with("Note\nS,A,1,7,");
  const std::string own = run_with("Odd/Even\nS,A,1,7,Y");
  EXPECT_EQ(after(run, own), "");
  EXPECT_NE(after(run, own + "\nS,B,1,7,"), "");
  EXPECT_EQ(after(run, own + "\nS,B,1,7,", {"Odd/Even"}), "");

  const std::string seats = singles("Note", {"", "", "", ""});
  const std::string near = singles("Near aisle", {"Y", "Y", "N", "Y"});
  EXPECT_EQ(after(seats, near + "\nS,B,1,N\nS,B,2,N", {"Near aisle"}), "");
  EXPECT_EQ(after(seats, near + "\nS,B,1,Y\nS,B,2,Y\nS,B,3,N", {"Near aisle"}).substr(0, 7),
            "line 6:");

  const std::string whole = "Section,Capacity\nFloor,200";
  EXPECT_EQ(after(whole, "Section,Row,Seat,Capacity,Channel\nFloor,,,200,NULL\nS,A,1,,"), "");
  EXPECT_NE(after(whole, "Section,Row,Seat,Capacity,Channel\nFloor,,,210,NULL"), "");
  // A doubt about a heading is one about each new place too.
  EXPECT_EQ(after(whole, "Section,Capacity (rough)\nFloor,200"), "");
  EXPECT_EQ(after(whole, "Section,Capacity (rough)\nFloor,260").substr(0, 7), "line 1:");
}

TEST(Aisles, ARowThatHintsAtOneMustStateItsRunsEvenIfTheColumnIsIgnored) {
  for (const auto& [heading, cells] : Cases{{"Aisle after", "no yes  N"},
                                            {"AisleBefore", "1 0 1 0"},
                                            {"Aisle seat", "Y N N Y"},
                                            {"Gangway", "1 1 2 2"},
                                            {"Seats from aisle", "0 1 1 0"},
                                            {"Aisle left,Aisle right", "Y,N N,Y Y,N N,Y"},
                                            {"Aisle left,Aisle right", "Y, ,Y Y, ,Y"},
                                            {"Seat type", "Window Aisle Aisle Standard"},
                                            {"Notes", " aisle  "},
                                            {"Side", "Wall Aisle Aisle Wall"},
                                            {"Channel", " Aisle Aisle "},
                                            {"Tier", "Wall Aisle Aisle Wall"},
                                            {"Tier", "Aisle Aisle Aisle Aisle"}}) {
    const std::string text = singles(heading, absl::StrSplit(cells, ' '));
    const ImportOptions options = as_advised(text);
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "hints at an aisle", problems(text, options)) << text;
    // What is sent for a retry pairs no seats.
    EXPECT_EQ(import_csv(text, options).manifest.sections.at(0).rows.size(), 4U) << text;
  }
}

TEST(Aisles, TheRunColumnOrALineForEachSideSettlesThem) {
  const std::string lines =
      "Section,Row,Seat,Tier,Run\nS,A,6,Wall,a\nS,A,7,Aisle,a\nS,A,8,Aisle,a\n"
      "S,A,9,Aisle,b\nS,A,10,Aisle,b\nS,A,11,Wall,b";
  EXPECT_EQ(runs_of(lines), "6|7 8|9 10|11");
  EXPECT_EQ(runs_of(run_with("Tier\nS,A,7,8,Aisle\nS,A,9,10,Aisle")), "7 8|9 10");
  EXPECT_EQ(runs_of(singles("Run,Aisle seat", {"a,Y", "a,N", "a,Y"}), ignoring({"Aisle seat"})),
            "1 2 3");
  EXPECT_SAYS(singles("Run,Tier", {"-,Aisle", "-,Aisle"}), "hints at an aisle");
}

// A known issue.
TEST(Aisles, SomeThatAnIgnoredColumnMarksAreExpectedToAdjoin) {
  EXPECT_EQ(runs_of(run_with("Aisle after\nS,A,1,4,2"), ignoring({"Aisle after"})), "1 2 3 4");
  EXPECT_EQ(runs_of(singles("Aisle seat", {"Y", "Y", "Y"}), ignoring({"Aisle seat"})), "1 2 3");
}

TEST(Aisles, WhatAWholeRowSharesIsNoHint) {
  EXPECT_EQ(runs_of(singles("Entry aisle", {"3", "3", "3"}), ignoring({"Entry aisle"})), "1 2 3");
  EXPECT_EQ(runs_of("Section,Row,Seat\nAisle 12,A,1\nAisle 12,A,2"), "1 2");
}

}  // namespace
}  // namespace tessera::manifest
