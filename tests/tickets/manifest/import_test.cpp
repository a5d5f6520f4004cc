#include <random>

#include "loading.h"
#include "tessera/tickets/manifest/csv_line.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr std::string_view kRunHeader = "section,row,first seat,last seat,count,step\nS,A,";

Labels run(std::string_view cells) {
  return load(std::string(kRunHeader) + std::string(cells)).sections.at(0).rows.at(0).seats;
}

std::string priced(std::string_view cell) {
  return "section;row;seat;price\nS;A;1;" + std::string(cell);
}

TEST(Import, EveryWayOfSavingGivesTheSameSeats) {
  const api::Manifest clean{
      .tiers = {{"Gold", 4950}},
      .sections = {{"Loge é", {{"Z", 0, {"01"}}, {"Z", 0, {"12A"}}, {"AA", 0, {"9"}}}}}};
  for (const std::string_view text : {
           "section,row,seat,tier,price\nLoge é,Z,01,Gold,49.50\nLoge é,Z,12A,Gold,49.50\nLoge "
           "é,AA,9,Gold,49.50\n",
           "\xEF\xBB\xBFSection;ROW;Seat No.;Tier;Price (EUR)\r\nLoge é;Z;01;Gold;49,50 €\r\n"
           "Loge é;Z;12A;Gold;49,5\r\nLoge é;AA;9;Gold;\r\n",
           "seat\tnote\tsection\trow\tprice_minor\ttier\r01\ta, b; c\tLoge é\tZ\t4950\tGold\r"
           "12A\t\tLoge é\tZ\t4950\tGold\r9\t\tLoge é\tAA\t4950\tGold",
           "Seating plan, spring; final\n\n,,,,\nsection,row,seat,tier,price,,\n\n"
           "\"Loge é\", Z ,01,Gold,$49.50,,\n,,,,\nLoge "
           "é,AA,9,Gold,49.5\nsection,row,seat,tier,price,,\n"
           "Loge é,Z,12A\xC2\xA0,Gold,\"49,50\"\n\n",
       }) {
    api::Manifest read = load(text);
    read.currency.clear();
    EXPECT_EQ(read, clean) << text;
  }
}

TEST(Import, RunsCountInTheirLabels) {
  EXPECT_EQ(run("9,11,,"), (Labels{"9", "10", "11"}));
  EXPECT_EQ(run("08,10,3,"), (Labels{"08", "09", "10"}));
  EXPECT_EQ(run("5,1,,2"), (Labels{"5", "3", "1"}));
  EXPECT_EQ(run("6,,3,-2"), (Labels{"6", "4", "2"}));
  EXPECT_EQ(run("A9,,2.0,"), (Labels{"A9", "A10"}));
  EXPECT_EQ(run("1L,3L,,2"), (Labels{"1L", "3L"}));
  EXPECT_EQ(run("12A,12C,,"), (Labels{"12A", "12B", "12C"}));
  EXPECT_EQ(run("Box,,1,"), (Labels{"Box"}));
}

TEST(Import, RunsThatDoNotAddUpAreRefused) {
  for (const auto& [cells, cause] : std::to_array<std::pair<const char*, const char*>>({
           {"1,10,,2", "never reach"},
           {"1,3,,-1", "never reach"},
           {"1,9,9,2", "is 5 seats, but the count is 9"},
           {"1,,,", "neither a last seat nor a count"},
           {"1,5,,0", "the step \"0\""},
           {"A1,B5,,", "no counting"},
           {"12A,,3,", "give the last seat"},
           {"Y,,3,", "not that many"},
           {"1,4000000000,,", "at most 250000"},
       })) {
    EXPECT_SAYS(std::string(kRunHeader) + cells, cause);
  }
}

TEST(Import, AislesAndPricesBreakARow) {
  const auto rows = load("section,row,seat,run,price\nS,A,1,l,5\nS,A,2,l,5\nS,A,3,r,5\nS,A,4,r,6\n")
                        .sections.at(0)
                        .rows;
  EXPECT_EQ(rows, (std::vector<api::Row>{{"A", 0, {"1", "2"}}, {"A", 0, {"3"}}, {"A", 1, {"4"}}}));
  EXPECT_EQ(load("section,row,from,to\nS,A,1,2\nS,A,3,4\n").sections.at(0).rows.size(), 2U);
}

TEST(Import, StandingPlacesBecomePools) {
  const api::Manifest manifest = load("section,row,seat,standing\nS,A,1,\nFloor,,,500\n");
  EXPECT_EQ(manifest.pools, (std::vector<api::Pool>{{"Floor", 0, 500}}));
  EXPECT_SAYS("section,standing\nFloor,5\nFloor,6\n", "line 3: \"Floor\" already has");
}

TEST(Import, PoolsPastTheLimitAreNotCollected) {
  std::string text = "section,standing\n";
  for (size_t pool = 0; pool < 2 * kMaxProblems; ++pool) text += std::to_string(pool) + ",1\n";
  EXPECT_SAYS(text, "line 258: an event has at most 256 pools");
  EXPECT_SAYS(text, "the rest was not read");
}

TEST(Import, ATotalIsNotSoldAsAPool) {
  EXPECT_SAYS("section,standing\nFloor,5\nGrand Total,5\n", "line 3: this looks like a total");
}

TEST(Import, NamesThatLookAlikeAreRefused) {
  for (const std::string other : {"CAFÉ", "Café.", "\uFF23afé"}) {
    EXPECT_SAYS("section,row,seat\nCafé,A,1\n" + other + ",A,2\n", "from \"Café\" on line 2");
  }
}

TEST(Import, PricesAreExactOrRefused) {
  for (const auto& [cell, minor] :
       std::to_array<std::pair<const char*, api::Money>>({{"0", 0},
                                                          {"19.99", 1999},
                                                          {"1,250.10", 125010},
                                                          {"1.250,10", 125010},
                                                          {"1 250 €", 125000},
                                                          {"0.500", 50},
                                                          {"1,000,000", 100'000'000}})) {
    EXPECT_EQ(load(priced(cell)).tiers.at(0).price, minor) << cell;
  }
  EXPECT_EQ(load(priced("¥1,250"), {.decimals = 0}).tiers.at(0).price, 1250U);
  EXPECT_SAYS(priced("1.250"), "thousands or decimals");
  for (const char* cell : {"-5", "free", "1.2345", "12,34.5", "1e3", "99999999999999999999999"}) {
    EXPECT_SAYS(priced(cell), "is not an amount");
  }
}

TEST(Import, NothingIsFreeByAccident) {
  constexpr std::string_view kText = "section,row,seat,tier\nS,A,1,Gold\n";
  EXPECT_NE(problems(kText, {}).find("line 2: the tier \"Gold\" has no price"), std::string::npos);
  EXPECT_EQ(load(kText, {.prices = {{"Gold", 7}}}).tiers.at(0).price, 7U);
  EXPECT_EQ(problems(kText, {.prices = {{"Glod", 7}}, .default_price = 1}),
            "the file has no tier \"Glod\" to price\n");
}

TEST(Import, ListsEveryErrorWithItsLine) {
  EXPECT_EQ(problems("Title\r\nsection,row,seat,tier,price,note\r\n"
                     "S,A,1,Gold,10,\"two\r\nlines\"\r\n\r\n"
                     "S,A,1,Gold,10\r\n,A,2,Gold,10\r\nS,A,3,Gold,11\r\ns,A,4,Gold,10\r\n"
                     "S,A,5,Gold,10,50,x\r\nTotal\r\nS,A,6,Gold,10,\"oops\r\nS,A,7,Gold,10\r\n"),
            "line 6: section \"S\", row \"A\", seat \"1\" is already on line 3\n"
            "line 7: the section is empty\n"
            "line 8: the tier \"Gold\" has another price on line 3\n"
            "line 9: the section \"s\" differs only in letter case or form from \"S\" on line 3\n"
            "line 10: \"x\" is past the header's last column; quote cells that contain \",\"\n"
            "line 11: this looks like a total; delete the line, or if it has places of its own, "
            "rename it\n"
            "line 12: a quotation mark is never closed\n");
}

TEST(Import, NamesWhatIsWrongWithTheFile) {
  EXPECT_SAYS("", "no header");
  EXPECT_SAYS("S,A,1\n", "no header");
  EXPECT_SAYS("section,row,seat\nLoge \xE9,A,1\n", "line 2: this is not UTF-8");
  EXPECT_SAYS("section,row,seat,seat number\n", "mean the same");
  EXPECT_SAYS("section,row,seat\nS,A,\"1\n2\"\n", "control character");
  EXPECT_SAYS("section,row,seat\nS,A," + std::string(65, 'x'), "longer than 64 bytes");
  EXPECT_NE(problems("section,row,seat\n"), "");
  EXPECT_EQ(import_csv("section,row,seat,Notes\n").ignored_columns, Labels{"Notes"});
}

TEST(Import, TakesTheLargestVenueAndNoMore) {
  std::string text = "section,row,seat\n";
  for (uint32_t seat = 0; seat < api::kMaxSeats; ++seat) {
    text += std::to_string(seat / 1000) + ',' + std::to_string(seat / 25 % 40) + ',' +
            std::to_string(seat % 25) + '\n';
  }
  EXPECT_EQ(load(text).sections.size(), 250U);
  EXPECT_EQ(problems(text + "x,x,x\ny,y,y\n"), "line 250002: an event has at most 250000 seats\n");
}

// Folding makes this letter 11 times as long, and takes quadratic time over a run of accents.
TEST(Import, OnlyTheStartOfALongCellIsFolded) {
  std::string cell;
  while (cell.size() < 100 * kMaxWordedBytes) cell += "\uFDFA";
  EXPECT_LE(folded(cell).size(), 11 * kMaxWordedBytes);
  EXPECT_SAYS("section,row,seat,channel\nS,A,1," + cell, "is longer than");
  EXPECT_SAYS("section,row,seat,accessible\nS,A,1," + cell, "is neither yes nor no");
}

TEST(Import, DamagedFilesGiveProblemsOrAValidManifest) {
  constexpr std::string_view kAlphabet = ",,;\"\n\r-019Az. \xC3";
  std::mt19937 random(1);
  for (int round = 0; round < 5000; ++round) {
    std::string text =
        "section,row,seat,first,last,count,step,price,standing\nS,A,,01,9,,2,1.50,\n"
        "S,B,,1a,1c,3,,2,\nS,C,4,,,,,2,\nF,,,,,,,3,40\n";
    for (int i = 0; i < 3; ++i)
      text[random() % text.size()] = kAlphabet[random() % kAlphabet.size()];
    const Import import = import_csv(text);
    EXPECT_TRUE(!import.problems.empty() || api::validate(import.manifest).empty()) << text;
  }
}

TEST(Export, WhiteSpaceAloneGetsAnApostropheToo) {
  EXPECT_EQ(csv_line(Labels{"  ", " =1", "", "a"}), "\"'  \",\"' =1\",\"\",\"a\"\r\n");
}

TEST(Channels, AColumnSetsThemAndAnAccessiblePlaceIsInNoOther) {
  const Import import = import_csv(
      "Section,Row,Seat,Standing,Price,Channel,Accessible\n"
      "S,A,1,,5,Presale,YES\nS,B,1,,5,Public,no\nS,A,2,,5,Presale,\nS,B,2,,5,Accessible,\n"
      "Floor,,,90,5,,\nFloor,,,10,5,Presale,\n");
  ASSERT_TRUE(import.problems.empty()) << describe(import.problems[0]);
  EXPECT_EQ(import.manifest.pools.at(0).capacity, 100);
  EXPECT_EQ(import.manifest.channels,
            (std::vector<api::Channel>{{"accessible", {{0, 1}, {3, 1}}},
                                       {"Presale", {{1, 1}}, {{0, 10}}}}));
  EXPECT_EQ(import_csv("section,row,seat,price,accessible\nS,A,1,5,ja\n").problems.at(0).line, 2);
}

}  // namespace
}  // namespace tessera::manifest
