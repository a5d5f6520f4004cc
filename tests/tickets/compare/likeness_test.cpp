#include "tessera/tickets/compare/likeness.h"

#include <gtest/gtest.h>

#include "tessera/base/checksum.h"

namespace tessera::compare {
namespace {

using Pairs = std::vector<std::pair<std::string, std::string>>;

TEST(Likeness, SpellingsOfOneLabelAreAlike) {
  for (const auto& [one, other] : Pairs{{"Parterre Süd", "PARTERRE SÜD"},
                                        {"Балкон", "балкон"},
                                        {"Ñ", "n\u0303"},
                                        {"Straße", "STRASSE"},
                                        {"Πλατεία", "ΠΛΑΤΕΙΑ"},
                                        {"Kapı İç", "KAPI İÇ"},
                                        {"Upper Circle", "Upper\u00A0Circle"},
                                        {"Upper Circle", "\uFEFFUpper\u200B\u3000Circle\u00AD"},
                                        {"Upper Circle", "Upper–Circle."},
                                        {"King's", "King’s"},
                                        {"King's", "King´s"},
                                        {"King's", "King′s"},
                                        {"Là Haut", "LàHaut"},
                                        {"Là-Haut", "LA HAUT"},
                                        {"Płyta", "PLYTA"},
                                        {"NØRRE", "Norre"},
                                        {"Cœur", "Coeur"},
                                        {"A01", "Ａ１"},
                                        {"Block 01", "Block1"},
                                        {"7-01", "07 - 1"},
                                        {"12", "١٢"},
                                        {"0", "000"},
                                        {"12", "12.0"},
                                        {"12", "012,00"},
                                        {"a\xFF", "A\xFF"}}) {
    EXPECT_EQ(likeness(one), likeness(other)) << one << " and " << other;
  }
}

TEST(Likeness, NeighboursInOneVenueAreNot) {
  for (const auto& [one, other] : Pairs{{"N", "Ñ"},
                                        {"Blok C", "Blok Ç"},
                                        {"I", "İ"},
                                        {"NN", "ÑÑ"},
                                        {"O", "Ø"},
                                        {"Række AE", "Række Æ"},
                                        {"A", "AA"},
                                        {"A", "A0"},
                                        {"A", "A-"},
                                        {"A", "A+"},
                                        {"1", "-1"},
                                        {"1", "10"},
                                        {"101", "11"},
                                        {"1-11", "11-1"},
                                        {"1.1", "1.10"},
                                        {"東", "西"},
                                        {"\xFE", "\xFF"}}) {
    EXPECT_NE(likeness(one), likeness(other)) << one << " and " << other;
  }
}

// If another release of ICU fails this, replicas that are built with it would differ from the rest.
TEST(Likeness, EveryCharacterFoldsAsItAlwaysHas) {
  std::string all;
  for (uint32_t letter = 0x80; letter < 0x110000; ++letter) {
    const int more = letter < 0x800 ? 1 : letter < 0x10000 ? 2 : 3;
    std::string label(1, static_cast<char>(0xFF80 >> more | letter >> 6 * more));
    for (int i = more - 1; i >= 0; --i) label += static_cast<char>(0x80 | (letter >> 6 * i & 0x3F));
    all += likeness(label) + '\n';
  }
  EXPECT_EQ(checksum_of(bytes_of(all)).value, 9680048789462350796U);
}

}  // namespace
}  // namespace tessera::compare
