// Columns, remarks, totals and currencies: what is not plainly understood is refused.
#include "loading.h"

namespace tessera::manifest {
namespace {

TEST(Columns, AVagueHeadingIsTheSeatsOnlyWhereNothingElseCouldBe) {
  for (const char* text : {"No.,Section,Row,Seat ID\n1,S,A,7", "No.,Section,Row\n1,S,A",
                           "Section,Row,No.\nS,A,1\nS,B,3\nS,A,2"}) {
    EXPECT_SAYS(text, "to \"seat\"") << text;
  }
  for (const char* text : {"Section,Row,No.,Seat code\nS,A,1,7", "Section,Row,Nr,Platz\nS,A,1,7"})
    EXPECT_SAYS(text, "does not read") << text;
  EXPECT_EQ(
      runs_of("Section,Row,No.,Seat type\nS,A,1,x\nS,A,2,x\nS,B,1,y", ignoring({"Seat type"})),
      "1 2|1");
  EXPECT_SAYS("Section,Row,Seat (odd),Quantity\nS,A,1,5", "every other seat");
}

TEST(Remarks, OnlyThoseKnownToBeHarmlessPass) {
  for (const std::string heading : {"Seat (number of)", "Seat (per row)", "Seat (capacity)"})
    EXPECT_SAYS("Section,Row," + heading + "\nS,A,20", "changes what it means");
  for (const std::string heading : {"Capacity (thousands)", "Capacity (m²)", "Standing (£)"})
    EXPECT_SAYS("Section," + heading + "\nS,20", "changes what it means");
  EXPECT_SAYS("Section,Row,From,Count (pairs)\nS,A,1,2", "changes what it means");
  EXPECT_EQ(problems("Section (name),Capacity (max persons),Accessible (Y/N)\nS,20,N"), "");
}

TEST(Remarks, AFeeOrATaxIsNoPrice) {
  for (const char* heading : {"Price (booking fee)", "Price (VAT)", "price_tax",
                              "Price (fee incl. VAT)", "Price (EUR, tax)"}) {
    EXPECT_SAYS(headed(heading, "2.50"), "a fee or a tax") << heading;
  }
  for (const char* heading :
       {"Price (incl. all fees)", "Price (VAT included)", "Price (net of tax)",
        "Price (before booking fee and VAT)", "Price (all in)"}) {
    EXPECT_EQ(load(headed(heading, "€59.50")).tiers.at(0).price, 5950U) << heading;
  }
}

TEST(Remarks, AUnitThatCouldBeMajorOrMinorIsRefused) {
  for (const char* unit :
       {"dollars and cents", "pounds & pence", "euros, without cents", "EUR incl. cents", "$/cents",
        "GBp", "ZAc", "US¢", "c€", "c$", "ct€", "p£"}) {
    const std::string text = headed(std::string("Price (") + unit + ")", "49");
    EXPECT_SAYS(text, "\"price minor\" for such as 4950") << unit;
    EXPECT_NE(problems(text, {.decimals = 2}), "") << unit;
  }
  EXPECT_SAYS(headed("Price (cents)", "49.00"), "their column is in minor units");
}

TEST(Runs, CountOnlyFromWhatIsPlainlyASeat) {
  for (const std::string seat : {"1-4", "7,8", "7 & 8", "Standing", "GA", "n/a", "Table 1"})
    EXPECT_SAYS("Section;Row;Seat;Qty\nS;A;" + seat + ";2", "not plainly a seat to count from");
  EXPECT_EQ(runs_of("Section,Row,Seat,Qty\nS,A,7,2\nS,B,C,2\nS,C,AA-9,2"), "7 8|C D|AA-9 AA-10");
}

TEST(Labels, RangesAndEscapesAreRefusedWhereverTheyStand) {
  for (const std::string cells : {"S,AAA-CCC,1", "S,A-K (no I),1", "101-105,A,1", "01-Mar,A,1"})
    EXPECT_SAYS("Section,Row,Seat\n" + cells, "looks like several");
  for (const std::string seat : {"=\"01\"", "\"=\"\"01\"\"\"", "'01"})
    EXPECT_SAYS("Section,Row,Seat\nS,A," + seat, "write only the label");
  EXPECT_SAYS("Section,Row,Seat\nS,A,１-４", "looks like several seats");
  EXPECT_EQ(runs_of("Section,Row,Seat\nS,M,1\nS,M-WC,1"), "1|1");
}

TEST(Totals, ASumIsRefusedWhateverItIsCalledOrCostsAndWhereverItStands) {
  const std::string header = "Section,Row,From,To,Capacity,Price\n";
  const Labels lines{"Stalls,A,1,10,,50.00\n", "Stalls,B,1,11,,50.00\n",
                     "Circle,A,1,8,,30.00\n",  "Floor left,,,,300,20.00\n",
                     "Terrace,,,,170,35.00\n", "Floor right,,,,200,35.00\n"};
  for (const std::string total :
       {"Stalls,,,,21,50.00\n", "Downstairs,,,,21,1.00\n", "Circle,,,,8,30.00\n",
        "Seated,,,,29,9.00\n", "Floor,GA,,,500,25.00\n", "Lawn,,,,670,90.00\n",
        "Sellable,,,,699,25.00\n", "Dearer,,,,370,35.00\n"}) {
    for (ptrdiff_t at = 0; at <= std::ssize(lines); ++at) {
      Labels file = lines;
      file.insert(file.begin() + at, total);
      EXPECT_SAYS(header + absl::StrJoin(file, ""),
                  "line " + std::to_string(at + 2) + ": this looks like a total")
          << total;
    }
  }
  EXPECT_EQ(problems(header + absl::StrJoin(lines, "")), "");
}

TEST(Totals, ASumInASeatsCellIsNoSeat) {
  for (const std::string total :
       {"Total Stalls,2,4", "Total Stalls,A,4", "Stalls,-,4", "House,2,4", "0,0,0"}) {
    EXPECT_SAYS("Section,Row,Seat\nStalls,A,1\nStalls,A,2\nStalls,B,1\nStalls,B,2\n" + total,
                "line 6: this looks like a total");
  }
  for (const std::string total : {"S,All rows,1,11", "House,2,1,11"})
    EXPECT_SAYS("Section,Row,From,To\nS,A,1,5\nS,B,1,6\n" + total,
                "line 4: this looks like a total");
  EXPECT_EQ(problems("Section,Row,From,To\nS,A,1,5\nS,B,1,5\nS,C,1,10\nT,1,1,20"), "");
}

TEST(Totals, AnEventStillTakesItsOwnAreasButNoSumOfItsSections) {
  const api::Manifest areas = load("Section,Capacity\nA,5\nB,7\nOval,12 more");
  EXPECT_EQ(problems("Section,Capacity\nA,5\nB,7\nOval,12\nBar,3", options_for_adding_to(areas)),
            "");
  const api::Manifest seats = load("Section,Row,From,To\nStalls,A,1,5\nStalls,B,1,6\nBox,A,1,2");
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "looks like a total",
                      problems("Section,Capacity\nStalls,11", options_for_adding_to(seats)));
}

TEST(Splits, APriceGivenWithTheImportPutsASplitSizeInDoubt) {
  EXPECT_SAYS("Section,Capacity,Price\nFloor,1,200", "could be one number");
  EXPECT_SAYS("Section,Capacity,Price\nFloor,2,500\nLawn,300,25.00", "could be one number");
  EXPECT_EQ(problems("Section,Capacity,Price\nBox,8,250", {}), "");
}

TEST(Currencies, HaveTheDecimalsOfIso4217) {
  for (const std::string code : {"RSD", "ALL", "AFN", "IRR", "LBP", "MGA", "HUF"})
    EXPECT_EQ(load(headed("Price (" + code + ")", "15")).tiers.at(0).price, 1500U);
  EXPECT_SAYS(headed("Price (IQD)", "15"), "has 3 decimals");
  for (const unsigned decimals : {0, 2}) {
    const api::Manifest event = load(headed("Price", "15"), {.decimals = decimals});
    EXPECT_EQ(problems(headed("Price (RSD)", "15"), options_for_adding_to(event)), "");
  }
}

TEST(Currencies, NewAndWithdrawnOnesAreKnown) {
  for (const std::string code : {"XCG", "ZWG"})
    EXPECT_EQ(load(headed("Price (" + code + ")", "49.50")).tiers.at(0).price, 4950U);
  for (const std::string code : {"ITL", "ESP", "BEF", "TRL"})
    EXPECT_SAYS(headed("Price (" + code + ")", "4950"), "has 0 decimals");
}

TEST(Currencies, MayStandBesideAnAmount) {
  for (const char* price : {"CHF 49.50", "49,50 zł", "₹49.50", "49.50 EUR", "R$ 49,50", "49,50 kr"})
    EXPECT_EQ(load(headed("Price", price)).tiers.at(0).price, 4950U) << price;
  for (const char* price : {"4950 GBp", "4950¢", "5 k€", "5K", "4950p"})
    EXPECT_SAYS(headed("Price", price), "is not an amount");
  EXPECT_SAYS(headed("Price", "JPY 500"), "give the decimals");
  EXPECT_SAYS(headed("Price (EUR)", "CHF 5"), "one currency");
}

TEST(Additions, AreInTheEventsCurrency) {
  const api::Manifest event =
      api::unpack(pack(load(headed("Price (EUR)", "50")))).value_or(api::Manifest{});
  for (const auto& [heading, price] : Cases{{"Price (GBP)", "50"}, {"Price", "$50"}})
    EXPECT_NE(problems(headed(heading, price), options_for_adding_to(event)), "") << heading;
  for (const auto& [heading, price] : Cases{{"Price (euros)", "50 €"}, {"Price", "50"}})
    EXPECT_EQ(problems(headed(heading, price), options_for_adding_to(event)), "");
}

TEST(Additions, LetAPoolWithoutATierKeepItsOwn) {
  api::Manifest event = load("Section,Capacity,Price\nFloor,100,20.00");
  event.tiers.at(0).price = 2500;
  for (const std::string price : {"25.00", ""}) {
    const api::Manifest grown =
        load("Section,Capacity,Price\nFloor,150," + price, options_for_adding_to(event));
    EXPECT_EQ(grown.tiers.at(grown.pools.at(0).tier).name, "P2000");
  }
}

TEST(Totals, AWholeMayHaveOnlyOneLineToSum) {
  for (const std::string name : {"All areas", "Venue capacity", "Gesamtkapazität", "Overall"}) {
    EXPECT_SAYS("Section,Capacity\nFloor,1500\n" + name + ",1500", "looks like a total");
    EXPECT_SAYS("Section,Row,From,To,Capacity\nStalls,A,1,20,\n" + name + ",,,,20",
                "looks like a total");
  }
  EXPECT_EQ(load("Section,Capacity\nFloor,1500\nLawn,1500\nAll areas,50").pools.size(), 3);
}

TEST(Totals, ANamedRowMayBeAsLongAsABox) {
  EXPECT_EQ(problems("Section,Row,From,To\nBox,A,1,4\nBox,B,1,4\nBalcony,Front,1,8"), "");
}

// It may be a real row, but a line of sums looks the same.
TEST(Totals, ALoneNumberedRowAsLongAsASectionNeedsALineForEachSeat) {
  EXPECT_SAYS("Section,Row,From,To\nBox,A,1,4\nBox,B,1,4\nGallery,5,1,8", "looks like a total");
  EXPECT_EQ(problems("Section,Row,Seat\nBox,A,1\nBox,B,1\nGallery,5,1\nGallery,5,2"), "");
}

}  // namespace
}  // namespace tessera::manifest
