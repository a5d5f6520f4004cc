// Files that could load and mean something else than their authors did.
#include "loading.h"

namespace tessera::manifest {
namespace {

TEST(Meaning, APricesHeadingNamesItsUnit) {
  for (const char* heading : {"Price (pence)", "Price [cents]", "price_in_pence", "Price (¢)",
                              "Price (EUR cents, incl. VAT)", "PRICE (Minor Units)"}) {
    EXPECT_EQ(load(headed(heading, "4950")).tiers.at(0).price, 4950U) << heading;
  }
  for (const char* heading : {"Price (GBP)", "Price (£)", "Price (US$)", "price_eur", "Price €",
                              "Price (incl. VAT)", "Ticket price", "\"Price\n(EUR)\""}) {
    EXPECT_EQ(load(headed(heading, "49")).tiers.at(0).price, 4900U) << heading;
  }
}

TEST(Meaning, ARemarkThatCouldChangeAColumnIsRefused) {
  for (const char* heading : {"Price (p)", "Price (000s)", "Price (%)", "Price (kopecks)"}) {
    EXPECT_SAYS(headed(heading, "4950"), "could be a unit");
  }
  EXPECT_SAYS("section,row,Seat (qty)\nS,A,20", "\"qty\" changes what it means");
  EXPECT_SAYS("section,Capacity (seated)\nS,20", "\"seated\" changes what it means");
  EXPECT_EQ(runs_of("section,row (front is A),Seat (from),Seat (to)\nS,A,1,2"), "1 2");
}

TEST(Meaning, ACurrencyWithOtherDecimalsNeedsThemGiven) {
  const std::string text = headed("Price (JPY)", "5000");
  EXPECT_SAYS(text, "that currency has 0 decimals");
  const api::Manifest manifest = load(text, {.decimals = 0});
  EXPECT_EQ(manifest.tiers.at(0).price, 5000U);
  EXPECT_EQ(manifest.decimals, 0);
}

TEST(Meaning, AnAdditionIsNotInACurrencyWithOtherDecimalsThanTheEvents) {
  const auto adding = [](unsigned decimals, const std::string& heading, const std::string& price) {
    const api::Manifest event = load(headed("Price", "1"), {.decimals = decimals});
    return problems(headed(heading, price), options_for_adding_to(event));
  };
  using Files = std::vector<std::tuple<unsigned, std::string, std::string>>;
  for (const auto& [decimals, heading, price] : Files{{2, "Price (JPY)", "5000"},
                                                      {2, "Price minor (JPY)", "5000"},
                                                      {2, "Price in yen", "5000"},
                                                      {2, "Price 円", "5000"},
                                                      {2, "Price (₩)", "5000"},
                                                      {2, "Price (CLP$)", "5000"},
                                                      {2, "Price;Currency", "5;KWD"},
                                                      {0, "Price (EUR)", "49"},
                                                      {0, "Price (US$)", "49"},
                                                      {0, "Price", "49 €"},
                                                      {3, "Price", "¥49"}}) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "the event's prices have",
                        adding(decimals, heading, price))
        << heading << price;
  }
  for (const auto& [decimals, heading, price] : Files{{0, "Price (JPY)", "¥5000"},
                                                      {0, "Price ($)", "5000"},
                                                      {0, "Price;Currency", "5000;Won"},
                                                      {2, "Price (CNY)", "¥380"},
                                                      {2, "Price (EUR)", "49 €"},
                                                      {2, "Price (US$)", "$49"},
                                                      {2, "Price (£)", "49"},
                                                      {3, "Price (KWD)", "5"}}) {
    EXPECT_EQ(adding(decimals, heading, price), "");
  }
}

TEST(Meaning, APriceIsOneAmount) {
  for (const char* price : {"12€50", "49 50", "$10 $20"}) {
    EXPECT_SAYS(headed("price", price), "is not an amount");
  }
  EXPECT_SAYS(headed("price (pence)", "£50"), "in minor units");
}

TEST(Meaning, SeveralSeatsInACellAreNotOneSeat) {
  for (const std::string cell : {"1-20", "1 – 20", "20-1", "1 to 20", "1..20", "A1-A20", "A1-20",
                                 "A-F", "1,2,3", "1 & 2", "1-19 odd", "20-Jan", "1/20/2031"}) {
    EXPECT_SAYS("section;row;seat\nS;A;" + cell, "line 2: the seat \"" + cell + "\" looks like");
  }
  EXPECT_SAYS(row_of("1-10 11-20"), "line 3: the seat \"11-20\" looks like several");
  EXPECT_SAYS("section,row,from,to\nS,A-F,1,20", "line 2: the row \"A-F\" looks like several rows");
}

TEST(Meaning, LabelsWithADashStayLabels) {
  for (const std::string seats : {"7-1 7-2 7-3", "A-1", "Box-Left"}) {
    EXPECT_EQ(runs_of(row_of(seats)), seats);
  }
  EXPECT_EQ(runs_of(row_of("1/4 2/4")), "1/4|2/4");
  EXPECT_EQ(runs_of("section,row,seat\nS,A-L,1\nS,A-R,1"), "1|1");
  EXPECT_EQ(runs_of("section,row,seat\nS,GA Row B,1\nS,Table A,1"), "1|1");
  EXPECT_EQ(runs_of("section,row,first seat,count\nS,A,7-1,1"), "7-1");
}

TEST(Meaning, AColumnOfRangesGivesRuns) {
  EXPECT_EQ(runs_of("Section,Row,Seats,Step\nS,A,1-3,\nS,A,9 to 5,2\nS,B,7-7,"), "1 2 3|9 7 5|7");
  EXPECT_SAYS("Section,Row,Seats\nS,A,20", "the seats \"20\" are not a range");
}

TEST(Meaning, ARowWithACapacityIsNotStandingRoom) {
  EXPECT_SAYS("Section,Row,Capacity\nStalls,A,20", "line 2: the line has a row");
  EXPECT_EQ(load("Section,Row,Capacity\nFloor,GA,20").pools.at(0).capacity, 20U);
}

TEST(Meaning, SeatsThatAreLeftOutBreakARow) {
  for (const std::string runs :
       {"1|7 8", "1 2|4 5", "1 2|4", "1|3 4", "9 8|5 4", "1 3 5", "1 3", "1 3|9 11", "1 2 3|7|9",
        "5 3 1 2 4 6", "5 3 1|101 102|2 4 6", "A1 A2|A9", "A B|F", "11 12 12A 13", "1|10 11|2 3"}) {
    std::string seats = runs;
    std::ranges::replace(seats, '|', ' ');
    EXPECT_EQ(runs_of(row_of(seats)), runs);
  }
  EXPECT_EQ(runs_of("section,row,seat,run\nS,A,12,left\nS,A,14,left\nS,A,15,left"), "12 14 15");
}

TEST(Meaning, OddAndEvenSidesMeetOnlyWhereTheNumbersStart) {
  for (const std::string runs : {"1 3|2 4",         "2 4|1 3",
                                 "4 2|3 1",         "3 1|4 2",
                                 "1|3|2",           "2 4 6|7 9",
                                 "9 7|6 4 2",       "2 4 6|7 9 11",
                                 "2|4|5|7",         "2|4|6|7",
                                 "1 2|4|6",         "1 3 5|6 4 2",
                                 "1 3 5|4 2",       "9 7 5|6 8",
                                 "5 3|2 4",         "1|3|5|6|8|10|11|13",
                                 "A1 A3|A2 A4",     "01 03|02 04",
                                 "1L 3L|2R 4R",     "A C|B D",
                                 "2 4|10 12|13 15", "5 3 1 2 4",
                                 "4 2 1 3 5",       "3 1 2",
                                 "2 1 3",           "105 103 101 102 104",
                                 "3L 1L|2R 4R",     "3 1 2 4 6|7 9",
                                 "1 2|4|6 7",       "1 2|4 5|7 8"}) {
    std::string seats = runs;
    std::ranges::replace(seats, '|', ' ');
    EXPECT_EQ(runs_of(row_of(seats)), runs);
  }
  EXPECT_EQ(runs_of("section,row,seat,run\nS,A,1,a\nS,A,3,a\nS,A,4,a\nS,A,2,a"), "1 3 4 2");
  EXPECT_EQ(runs_of("section,row,seat,tier\nS,A,1,x\nS,A,3,y\nS,A,2,y\nS,A,4,x"), "1|3|2|4");
}

TEST(Meaning, SidesAreSeenWhereSeatsAreLeftOutBesideTheChange) {
  for (const std::string runs : {"1 3|9|10|4 2", "1|9|10|2", "2|4|10|11|17|19", "1 3|9|10 8|2",
                                 "9|1 2|10", "3|7 8|12", "1 3 5|101 102", "1 2 3|9 10|14 15"}) {
    std::string seats = runs;
    std::ranges::replace(seats, '|', ' ');
    EXPECT_EQ(runs_of(row_of(seats)), runs);
  }
}

TEST(Meaning, WhatASpreadsheetDidToALabelIsUndoneOrRefused) {
  EXPECT_EQ(load("section,row,from,to\n101.0,1.0,1.0,2.0"), load("section,row,from,to\n101,1,1,2"));
  EXPECT_EQ(runs_of(row_of("1.0 2,00 7.0")), "1 2|7");
  for (const std::string cell : {"#REF!", "NaN", "1.01E+02", "#####"}) {
    EXPECT_SAYS("section,row,seat\n" + cell + ",A,1", "is a spreadsheet's error");
  }
}

TEST(Meaning, NamesThatNobodyCanTellApartAreOne) {
  EXPECT_EQ(load("section,row,seat\nLe Café,É,1\nLe\u00A0Cafe\u0301,E\u0301,2").sections,
            (std::vector<api::Section>{{"Le Café", {{"É", 0, {"1", "2"}}}}}));
}

TEST(Meaning, AnOpenQuotationMarkSwallowsNoSeats) {
  for (const std::string end : {"\n", "\r", "\r\n"}) {
    for (const std::string below :
         {"S,A,3,", "S,A,3,\"quoted\"", "S,A,3,5\"", "S,A,3,\"", "S,A,3,\"a\nb\""}) {
      std::string text = "section,row,seat,notes";
      for (const char* line : {"S,A,1,", "S,A,2,\"Royal seat"}) text += end + line;
      const std::string said = problems(text += end + below);
      EXPECT_TRUE(said.starts_with("line 3: ") && said.find("quotation mark") != std::string::npos)
          << text << said;
    }
  }
  EXPECT_SAYS("section\trow\tseat\tnotes\nS\tA\t1\t\"Royal\" seat\nS\tA\t2",
              "line 2: a cell has a quotation");
  EXPECT_EQ(runs_of("section,row,seat,notes\nS,A,1,\"5\"\", left,\nlow\"\nS,A,2,\"\""), "1 2");
}

TEST(Meaning, ATotalIsRefusedHoweverItIsCalled) {
  for (const std::string name : {"Grand Total:", "Totals:", "Sub-total", "SUM:", "** Total **",
                                 "Gesamt", "Итого", "Lawn (total)"}) {
    EXPECT_SAYS("section,capacity\nFloor,12\n" + name + ",99\nLawn,3",
                "line 3: this looks like a total");
  }
  for (const char* text : {"section,capacity\nFloor,12\nLawn,3\nAll told,15\n,\n",
                           "section,capacity,price\nFloor,12,5\nLawn,3,6\nAll told,15,11\nBar,1,1",
                           "section,row,from,to,capacity\nS,A,1,12,\nS,B,1,3,\nHouse,,,,15",
                           "section,row,seat\nS,A,1\nS,A,2\nS,Total,2",
                           "section,row,seat\nS,A,1\nS,A,2\nTotal,seats,2"}) {
    EXPECT_SAYS(text, "line 4: this looks like a total");
  }
  EXPECT_EQ(load("section,capacity,price\nLeft,5,9\nRight,5,9\nLawn,10 more,9").pools.size(), 3U);
  EXPECT_EQ(load("section,capacity\nLeft,5\nLawn,10 more\nRight,5").pools.size(), 3U);
  EXPECT_EQ(runs_of("section,row,seat\nTotal Energies Stand,A,1\nSummer Stage,A,1"), "1|1");
}

TEST(Meaning, AFurtherHeaderIsNoSeat) {
  for (const std::string second :
       {"\uFEFFSection,Row,Seat\nS,B,2", "\uFEFF\"Section\",Row,Seat,\nS,B,2,",
        "SECTION,ROW,SEAT\nS,B,2", "Seat No.,Block,Row\n2,S,B", "---,:--,===\nS,B,2"}) {
    EXPECT_EQ(load("Section,Row,Seat\nS,A,1\n" + second), load("section,row,seat\nS,A,1\nS,B,2"))
        << second;
  }
  EXPECT_SAYS("Section,Row,Seat\nS,A,1\nWing,Row,Seat", "line 3: this looks like a header");
  EXPECT_SAYS("Section,Row,Seat\nS,A,1\n...,...,...", "line 3: the section \"...\" has no letter");
  EXPECT_EQ(import_csv("section,row,seat\nS,A,1\nsection,row,seat,Gate\nS,A,2,N").ignored_columns,
            Labels{"Gate"});
}

TEST(Meaning, RangesAndDatesAreRefusedBesideTheirLikeToo) {
  EXPECT_SAYS("section,row,from,to\nS,A-F,1,10\nS,A-H,11,20", "line 3: the row \"A-H\" looks like");
  EXPECT_SAYS("section,row,from,to\nS,Rows A-F,1,10", "looks like several rows");
  for (const auto& [one, other] : Cases{{"1-Jul", "2-Jul"},
                                        {"Jul-01", "Jul-02"},
                                        {"01. Okt", "02. Okt"},
                                        {"2031-01-10", "2031-01-20"},
                                        {"7/1/2031", "7/2/2031"},
                                        {"07.01.31", "07.02.31"},
                                        {"7月1日", "7月2日"},
                                        {"07월 01일", "07월 02일"}}) {
    const std::string text = "section,row,seat\nS,A," + one + "\nS,A,";
    EXPECT_SAYS(text + other, "line 2: the seat \"" + one + "\" looks like");
  }
}

TEST(Meaning, ASignThatMayHaveNoDecimalsNeedsThemGiven) {
  for (const char* heading : {"Price (₩)", "Price ₫", "Price (¥)", "Price₲", "Ticket price ￥",
                              "Price 円", "Price (CLP$)"}) {
    EXPECT_SAYS(headed(heading, "5000"), "give the decimals");
    EXPECT_EQ(load(headed(heading, "5000"), {.decimals = 0}).tiers.at(0).price, 5000U) << heading;
  }
  EXPECT_SAYS(headed("Price", "¥5000"), "give the decimals");
  for (const char* heading : {"Price (k€)", "Price %", "Price 万円"})
    EXPECT_SAYS(headed(heading, "5"), "could be a unit");
  EXPECT_SAYS(headed("Price", "$5\nS;A;2;€5"), "one currency");
}

TEST(Meaning, NoCellIsDroppedUnsaid) {
  for (const auto& [text, cause] : Cases{
           {"section,row,seat,price,,\nS,A,1,1,250.00,,", "\"250.00\" is past the header's last"},
           {"section,row,seat,price,,notes\nS,A,1,49,50,",
            "\"50\" is in column 5, which has no heading"},
           {"section,row,seat,price,notes\nS,A,1,$1,250.00", "could be one price"},
           {"section,row,seat,price,tier\nS,A,1,49,50,", "could be one price"},
           {"section,row,seat\nS,A,1" + std::string(2000, ',') + "x", "more than 1024 cells"},
           {"section,row,seats,last seat\nS,A,1-5,9", "do not end at"},
           {"section,row,from,count,standing\nFloor,,,50,40", "but a count of"},
           {"section,row,seat\nS,A,É\nS,A,E\u0301", "is already on line 2"},
       }) {
    EXPECT_SAYS(text, cause);
  }
  EXPECT_EQ(runs_of("section,row,seat,price,gate\nS,A,1,49,50", ignoring({"gate"})), "1");
  const Import numbered = import_csv(",section,row,seat,price\n0,S,A,1,5\n1,S,A,2,5");
  EXPECT_TRUE(numbered.problems.empty());
  EXPECT_EQ(numbered.ignored_columns, Labels{"column 1, which has no heading"});
}

TEST(Meaning, PlacesAboveTheHeaderAreRefusedAndTitlesListed) {
  EXPECT_SAYS("Circle,A,1,30\nSection,Row,From,To\nStalls,A,1,30",
              "line 1: this looks like places");
  EXPECT_SAYS("Plan\nFloor,300\nSection,Capacity\nYard,20", "line 2: this looks like places");
  const Import titled = import_csv(
      "The \"Grand\", seating plan\n\nPrinted,1 May,2031\nsection,row,seat,price\nS,A,1,5");
  EXPECT_TRUE(titled.problems.empty());
  EXPECT_EQ(titled.ignored_lines, (std::vector<size_t>{1, 3}));
}

TEST(Meaning, TwoStrayQuotationMarksSwallowNoLineOfAnyShape) {
  for (const auto& [text, line] : Cases{
           {"Section,Row,Seat,\"Notes\nS,A,1,\nS,A,2,gap 12\"\nS,A,3,", "1"},
           {"Section,Row,Seat\nS,A,1\nSection,Row,Seat,\"Notes\nS,A,2,12\"\nS,A,3,", "3"},
           {"Section,Row,Seat,Standing,Notes\nS,A,1,,\"aisle\nFloor,,,500\"\nS,A,3,,", "2"},
           {"Notes,Section,Row,Seat\n\"aisle,S,A,1\n5\",S,A,2", "2"},
           {"Section,Row,Seat,Notes\nS,A,1,\"aisle\nS,A,Left chair\"", "2"},
           {"Section, Row, Seat, Notes\nS, A, 1, \"aisle\nS, A, 2, 5\"", "2"},
       }) {
    EXPECT_SAYS(text, "line " + line + ": the quoted cell");
  }
}

TEST(Meaning, NotesAndNamesMayHaveCommasLinesAndQuotationMarks) {
  for (const std::string note : {"\"Low, dark, narrow\nAsk first\"", "\"Ask\nlow, dark, narrow\"",
                                 "\"Low,\ndark, narrow\"", "18\" wide", "the \"good\" one"}) {
    EXPECT_EQ(runs_of("Section,Row,Seat,Notes,Tier,Price\nS,A,1," + note + ",A,5\nS,A,2,,A,5"),
              "1 2");
  }
  EXPECT_EQ(load("Section\tRow\tSeat\nThe \"Gods\"\tA\t1").sections.at(0).name, "The \"Gods\"");
  EXPECT_SAYS("Section,Row,Seat,Notes\nBox \"A, left\",B,1", "line 2: a cell has a quotation");
}

TEST(Meaning, AFurtherHeaderMayHaveDigits) {
  const std::string start = "Section,Row,Seat,Tier\nS,A,1,\n";
  EXPECT_EQ(runs_of(start + "Section,Row,Seat,Tier 2031\nT,A,1,Gold", ignoring({"Tier 2031"})),
            "1|1");
  EXPECT_SAYS(start + "Section,Row,2031,Seat\nT,A,x,1", "line 3: this could be a further header");
  EXPECT_EQ(load("Section,Row,Capacity\nZone,Standing,50").pools.size(), 1U);
}

TEST(Meaning, ASumIsRefusedWhateverFillsItsOtherCells) {
  for (const std::string last :
       {"Both,15,Total,,", "Both,15,-,-,", "Both,15,n/a,public,", "Both,15,A,,40", "Both,15,,,40",
        "Gesamtkapazität,15,B,,35", "Overall,15,,,35", "Soma dos dois,15,B,,1", "Floor,15,A,,40"}) {
    EXPECT_SAYS("Section,Capacity,Tier,Channel,Price\nFloor left,12,A,,40\nLawn,3,A,,40\n" + last,
                "line 4: this looks like a total");
  }
  EXPECT_SAYS("Section,Capacity\nBoth,15\nFloor,12\nLawn,3", "line 2: this looks like a total");
}

TEST(Meaning, AnAreaThatOnlyResemblesATotalLoadsOrIsToldHowTo) {
  for (const std::string areas :
       {"North,500\nSouth,500\nFloor,1000 more", "Floor,1000 more\nNorth,500\nSouth,500",
        "Soma Lounge,80\nClub Soma,70\nFloor,900", "A,500\nOval,1000 more\nB,500"}) {
    EXPECT_EQ(load("Section,Capacity\n" + areas).pools.size(), 3U) << areas;
  }
  EXPECT_SAYS("Section,Capacity\nA,500\nB,500\nOval,1000", "write its size as \"1000 more\"");
}

TEST(Meaning, ATotalIsRefusedWithAPriceOfItsOwn) {
  const std::string areas = "Section,Capacity,Price\nFloor,1000,30\nLawn,500,45\n";
  for (const std::string total : {"All areas,1500,35", "All areas,1500,20\nParking,80,5",
                                  "Whole venue,1500,45", "Alle Bereiche,1500,1", "Together,1500,0",
                                  "Oval,1500,35", "Oval,1500,37.50", "Oval,1500,52500"}) {
    EXPECT_SAYS(areas + total, "line 4: this looks like a total");
  }
  EXPECT_SAYS("Section,Capacity,Price\nAll areas,1500,20\nFloor,1000,30\nLawn,500,45",
              "line 2: this looks like a total");
  for (const std::string area :
       {"All areas,50,200", "All Access,1500 more,90", "Terrace,1500 more,35"})
    EXPECT_EQ(load(areas + area).pools.size(), 3U) << area;
}

TEST(Meaning, ErrorsListsAndDatesOfOtherFormsAreNoLabels) {
  for (const std::string cell : {"#SPILL!", "#NV", "#¡REF!", "#NOM?", "#Н/Д", "Err:502"})
    EXPECT_SAYS("section,row,seat\nS," + cell + ",1", "is a spreadsheet's error");
  for (const std::string cell : {"1〜20", "1～20", "1 bis 20", "1、2"})
    EXPECT_SAYS("section;row;seat\nS;A;" + cell, "looks like several seats");
  for (const std::string cell : {"A, B, C", "A/B/C", "A, B and C", "A-C, E"})
    EXPECT_SAYS("section;row;seat\nS;" + cell + ";1", "looks like several rows");
  EXPECT_EQ(runs_of("section;row;seat\n1-2;A, far left;#1\nMay Stand;#A;1"), "#1|1");
  EXPECT_EQ(load("section,capacity\n20 June,500").pools.size(), 1U);
}

TEST(Meaning, AreasOfOneSizeAreNoTotal) {
  EXPECT_EQ(load("section,capacity,price\nGarden,200,20\nHouse,200,30").pools.size(), 2U);
}

TEST(Meaning, ANumberThatItsCommaSplitIsRefused) {
  for (const char* text :
       {"Section,Capacity,Price\nFloor,12,000", "Section,Capacity,Notes\nF,1,200",
        "Section,Capacity,Price\nFloor,1,200\nLawn,300",
        "Section,Row,Seat,Price,Notes\nBox,A,1,1,250",
        "Section,Row,Seat,Price,Hinweis\nBox,A,1,49,50 €",
        "Section,Row,Seat,Price,Hinweis\nBox,A,1,1,250\nS,A,1,40"}) {
    const std::string said = problems(text);
    EXPECT_TRUE(said.starts_with("line 2: ") && said.find("could be one") != std::string::npos)
        << text << said;
  }
  for (const std::string gross : {"104.5", "104.50", "104", "99 €"})
    EXPECT_EQ(load("Section,Row,Seat,Price,Gross\nS,A,1,95," + gross, ignoring({"Gross"}))
                  .tiers.at(0)
                  .price,
              9500U);
  EXPECT_EQ(load("Section,Capacity,Price\nBox,8,250\nFloor,500,120").pools.at(0).capacity, 8U);
  EXPECT_EQ(load("Section,Capacity,Price\nBox,8.00,250\nFloor,500").pools.at(0).capacity, 8U);
}

TEST(Meaning, SeatsThatLookAlikeAreOneSeatTwice) {
  for (const std::string other : {"A1\u200B", "\uFEFFA1", "A1\u2009", "A1\u3000", "a1", "A-1"})
    EXPECT_SAYS(row_of("A1 " + other), "is already on line 2");
  EXPECT_EQ(load(row_of("1 01 001 10")).sections.size(), 1U);
}

TEST(Meaning, AFileHasOneCurrencyWhereverItIsNamed) {
  for (const std::string& text :
       {headed("Price (EUR)", "5\nsection;row;seat;Price (GBP)\nS;A;2;5"),
        headed("Price (USD)", "5\nsection;row;seat;Price (CAD)\nS;A;2;5"),
        headed("Price (EUR)", "$50"), headed("Price in euros", "£50"), headed("Price (CHF)", "€5"),
        headed("Price;Currency", "5;EUR\nS;A;2;5;GBP"), headed("Price;Currency", "$5;EUR")}) {
    EXPECT_SAYS(text, "one currency");
  }
  EXPECT_SAYS(headed("Price;Currency", "5000;JPY"), "line 2: for \"JPY\", that currency has 0");
  EXPECT_SAYS(headed("Price;Currency", "5000;Won"), "give the decimals");
  EXPECT_EQ(load(headed("Price;Currency", "5000;JPY"), {.decimals = 0}).tiers.at(0).price, 5000U);
  for (const std::string& text :
       {headed("Price (CAD)", "$5"), headed("Price (€);Currency", "5 €;EUR"),
        headed("Price;Currency", "5;US Dollar"), headed("Price;Currency", "5;-")}) {
    EXPECT_EQ(load(text).tiers.at(0).price, 500U) << text;
  }
}

TEST(Meaning, ACurrencyCellIsReadWholeOrRefused) {
  for (const std::string cell :
       {"USD cents", "GBp", "ZAc", "¢", "pence", "EUR x100", "EUR thousands", "Jamaican dollar"}) {
    const std::string text = headed("Price;Currency", ("4950;" + cell).c_str());
    EXPECT_SAYS(text, "cannot be read whole");
    EXPECT_NE(problems(text, {.decimals = 2}), "") << cell;
  }
}

TEST(Meaning, TheLettersBeforeADollarSignSayWhichDollar) {
  for (const std::string& text :
       {headed("Price;Currency", "5;US$\nS;A;2;5;HK$"), headed("Price (USD);Currency", "5;C$"),
        headed("Price (US$);Currency", "5;CAD"),
        headed("Price;Currency", "5;US Dollar\nS;A;2;5;Canadian Dollar")}) {
    EXPECT_SAYS(text, "one currency");
  }
  for (const std::string& text :
       {headed("Price (CAD);Currency", "$5;C$"), headed("Price (R$);Currency", "5;BRL"),
        headed("Price (US$);Currency", "5;US dollars (USD)"), headed("Price;Currency", "5;Eur")}) {
    EXPECT_EQ(load(text).tiers.at(0).price, 500U) << text;
  }
}

TEST(Meaning, ACellThatItsKindOfLineHasNoUseForIsListed) {
  EXPECT_EQ(import_csv("Section,Row,Seat,Count,Standing,Step,Run\n"
                       "S,A,1,,,banana,\nS,B,1,2,,,left\nFloor,,,,9,banana,")
                .ignored_columns,
            (Labels{"Step, on lines of single seats", "Run, on lines of runs",
                    "Step, on lines of standing places"}));
}

TEST(Meaning, AMarkIsNotReadInTwoWays) {
  const auto priced = [](const std::string& one, const std::string& other) {
    return headed("Price minor", (one + "\nS;A;2;" + other).c_str());
  };
  EXPECT_SAYS(priced("950.000", "4950.000"), "the same mark for thousands and for decimals");
  EXPECT_SAYS(priced("4950,000", "950,000"), "the same mark for thousands and for decimals");
  for (const auto& [one, other] : Cases{{"950.000", "1.950.000"},
                                        {"950.00", "4950.000"},
                                        {"950,000", "950,000.00"},
                                        {"950.000", "0.000"}}) {
    EXPECT_EQ(problems(priced(one, other)), "");
  }
}

TEST(Meaning, ACodeForAChannelIsNotTakenForNo) {
  const auto coded = [](const std::string& one, const std::string& other) {
    return headed("Price;Channel", ("5;" + one + "\nS;A;2;5;" + other).c_str());
  };
  for (const auto& [one, other] : Cases{{"M", "N"}, {"N", "M"}, {"SE", "NO"}}) {
    EXPECT_SAYS(coded(one, other), "could be a channel or the general sale");
  }
  for (const auto& [one, other] : Cases{{"Y", "N"}, {"Members", "No"}, {"M", ""}}) {
    EXPECT_EQ(load(coded(one, other)).channels.size(), 1U);
  }
}

TEST(Meaning, AGapIsOneInAnyTier) {
  const auto runs = [](const std::string& lines) {
    return load("Section,Row,Seat,Price\n" + lines).sections.at(0).rows.size();
  };
  EXPECT_EQ(runs("S,A,1,5\nS,A,2,5\nS,A,4,9\nS,A,6,9"), 3U);
  EXPECT_EQ(runs("S,A,1,5\nS,A,3,5\nS,A,2,9\nS,A,4,9"), 2U);
}

TEST(Headings, OrdinaryOnesLoad) {
  for (const char* text : {
           "Block,Row,Seat\nS,A,1\nS,A,2",
           "Sector,Row,Number\nS,A,1\nS,A,2",
           "section_name,row_name,seat_num,num_seats,last_seat\nS,A,1,2,2",
           "section_name,row_name,seat_num,num_seats,last_seat\nS,A,1,1,1\nS,A,2,1,2",
           "Area,Row,Start,End\nS,A,1,2",
       }) {
    EXPECT_EQ(load(text).sections, (std::vector<api::Section>{{"S", {{"A", 0, {"1", "2"}}}}}))
        << text;
  }
}

TEST(Headings, AVagueOneDisplacesNoRun) {
  for (const char* text :
       {"No.,Section,Row,Seats\n7,S,A,1-3", "Section,Row,Seat,Seat end\nS,A,1,3",
        "Section,Row,Seat numbers,Number\nS,A,1-3,3", "Nr,Section,Row,Start,End\n7,S,A,1,3"}) {
    EXPECT_EQ(runs_of(text, as_advised(text)), "1 2 3") << text;
  }
  EXPECT_EQ(runs_of("No.,Block,Section,Row,Seat,Seats,End\n8,x,S,A,1,2,North\n9,x,S,A,2,2,North",
                    ignoring({"No.", "Block", "Seats", "End"})),
            "1 2");
  EXPECT_SAYS("No.,Section,Row,Number of seats\n7,S,A,3", "the header has no seat column");
}

TEST(Headings, ARefusalNamesTheColumnOrTheCell) {
  for (const auto& [text, cause] : Cases{
           {"Plan\nWing,Row,Seat\nS,A,1",
            "line 2: the header has no section column; if it is \"Wing\""},
           {"Section;Line;Seat\nS;A;1", "line 1: the header has no row column; if it is \"Line\""},
           {"Section,Row,Count\nS,A,9", "line 1: the header has no seat column; add one"},
           {"Stand,Block,Row,Seat\nN,S,A,1", "\"Stand\" and \"Block\" mean the same"},
           {"Section,Capacity\nFloor,0", "line 2: the number of standing places \"0\""},
       }) {
    EXPECT_SAYS(text, cause);
  }
}

}  // namespace
}  // namespace tessera::manifest
