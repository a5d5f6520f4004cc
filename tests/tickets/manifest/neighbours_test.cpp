// Two seats adjoin only where the file plainly says so.
#include <unicode/unistr.h>

#include "loading.h"

namespace tessera::manifest {
namespace {

std::string listing(std::string runs) {
  std::ranges::replace(runs, '|', ' ');
  return row_of(runs);
}

TEST(Neighbours, SidesStayApartWhateverElseTheRowHas) {
  for (const char* runs :
       {"101 102 103|1 3|9|10|4 2", "1 3|7|8|4 2|W1", "1 3 5|S1|2 4 6|S2", "W1 W2|1 3 5|6 4 2",
        "1|3|9|10|4|2|21 22 23 24 25", "1 3 5 5A|6|4 2", "95 97 99 101|102 100 98"}) {
    EXPECT_EQ(runs_of(listing(runs)), runs);
  }
}

TEST(Neighbours, SeatsOfTwoBlocksSidesOrLevelsStayApart) {
  const auto with = [](const std::string& heading) {
    return heading + ";Section;Row;Seat\nx;S;A;1\nx;S;B;1\nX;S;A;2\ny;S;A;3\ny;S;A;4\nx;S;B;2";
  };
  for (const char* heading : {"Block", "Side", "Level", "Floor no", "Zone name", "Area (map)"}) {
    EXPECT_EQ(runs_of(with(heading), ignoring({heading})), "1 2|3 4|1 2") << heading;
    // A retry must still find what 0.3.0 made of it.
    const Import import = import_csv(with(heading), ignoring({heading}));
    EXPECT_EQ(import.older_readings, std::vector{load(with("Note"))}) << heading;
  }
  EXPECT_EQ(runs_of(with("Door"), ignoring({"Door"})), "1 2 3 4|1 2");
}

TEST(Neighbours, ACountWithSeatsLeftOutIsNoSide) {
  for (const char* runs : {"1 2|4|6 7|9 10 11 12", "1 2|4|6", "1|3|5|6|8|10|11|13", "1 2 3|5|7|9",
                           "12 11|9|7|5 4 3", "98 99 100 101"}) {
    EXPECT_EQ(runs_of(listing(runs)), runs);
  }
}

TEST(Neighbours, LabelsOfDifferentFormsAdjoinOnlyWhereASeatWasPutIn) {
  for (const char* runs : {"12 12A 13", "13 12B 12A 12 11", "12 12A|20", "12|13|12A", "1 2|W1|3 4",
                           "A1|B7", "Left|Right", "1|2W|3"}) {
    EXPECT_EQ(runs_of(listing(runs)), runs);
  }
}

TEST(Neighbours, TheDigitsOfEveryScriptCount) {
  for (const UChar32 zero : {0xFF10, 0x660, 0x6F0, 0x966, 0xE50, 0x1040, 0x17E0}) {
    for (const std::string_view plain : {"1 3|2 4", "1 2|8 9 10", "5 3 1 2 4"}) {
      std::string runs;
      for (const char letter : plain) {
        icu::UnicodeString(letter == ' ' || letter == '|' ? letter : zero + letter - '0')
            .toUTF8String(runs);
      }
      EXPECT_EQ(runs_of(listing(runs)), runs);
    }
  }
  EXPECT_EQ(runs_of(listing("1 2\u3000|7")), "1 2\u3000|7");
}

TEST(Neighbours, ARunsCellJoinsNoSeatsThatHaveOthersBetweenThem) {
  const auto runs = [](const Cases& seats_and_cells) {
    std::string text = "Section,Row,Seat,Run,Tier\n";
    for (const auto& [seats, cells] : seats_and_cells) {
      for (const auto seat : absl::StrSplit(seats, ' '))
        absl::StrAppend(&text, "S,A,", seat, ",", cells, "\n");
    }
    return runs_of(text);
  };
  EXPECT_EQ(runs({{"3 4 5 6", "c,Gold"}, {"1 2 7 8", "c,Silver"}}), "3 4 5 6|1 2|7 8");
  EXPECT_EQ(runs({{"3 1 2 4", "c,Gold"}, {"5 6", "c,Silver"}}), "3|1 2|4|5|6");
  EXPECT_EQ(runs({{"1 2 9 10", "-,"}}), "1 2|9 10");
  EXPECT_EQ(runs({{"9 11 15", "left,"}, {"14 12 10", "right,"}}), "9 11 15|14 12 10");
}

TEST(Neighbours, TheEventsOwnSeatsCountToo) {
  for (const auto& [present, runs] : Cases{{"1 2 3 5 7 8", "4|6"},
                                           {"1 2 3", "5|7"},
                                           {"1 2 3", "4 5"},
                                           {"1 3 5 6 4 2", "7|8"},
                                           {"1 3 5 6 4 2", "7 9"}}) {
    const api::Manifest event = load(listing(present));
    EXPECT_EQ(runs_of(listing(runs), options_for_adding_to(event)), runs) << present;
  }
}

}  // namespace
}  // namespace tessera::manifest
