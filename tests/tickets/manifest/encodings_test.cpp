// Files that were saved or opened in another encoding than their authors thought.
#include "loading.h"

namespace tessera::manifest {
namespace {

using namespace std::string_literals;
using Cases = std::vector<std::pair<std::string, std::string>>;

TEST(Encodings, Utf8IsNotReadAsAnother) {
  for (const char* text : {"\uFEFFsection,row,seat\nS,A,1", "section,row,seat\nSüd,A,1"}) {
    EXPECT_EQ(problems(text, {.default_price = 1, .encoding = "windows-1252"}),
              "this looks like UTF-8 text, not WINDOWS-1252; save it as \"CSV UTF-8\", and give no "
              "encoding\n");
    EXPECT_EQ(problems(text, {.default_price = 1, .encoding = "UTF8"}), "");
  }
  EXPECT_EQ(problems("section,row,seat\nS,A,1", {.default_price = 1, .encoding = "latin1"}), "");
}

TEST(Encodings, Utf8WithoutAMarkIsNotReadAsOneOfSeveralBytes) {
  EXPECT_EQ(
      problems("section,row,seat\nS,A,1\nSüd,A,1", {.default_price = 1, .encoding = "gbk"}),
      "line 3: this may be UTF-8 text, and not GBK: it has \"Süd\" in UTF-8, and \"S眉d\" in "
      "GBK; if the first is right, give no encoding, and if not, first save the file as \"CSV "
      "UTF-8\"\n");
  for (const char* encoding : {"gbk", "gb18030", "big5", "shift_jis", "euc-jp", "euc-kr"}) {
    for (const std::string name :
         {"Café", "1º",      "Партер", "Πλατεία", "Łoża", "Tribună ș", "A·1",
          "¥380", "VIP¥380", "380¥",   "9.5¥",    "一楼", "アリーナ",  "일층",
          "1¥席", "1¥",      "VIP 5¥", "Ложа¥",   "Ѣ",    "ǅ"}) {
      EXPECT_PRED_FORMAT2(
          testing::IsSubstring, "line 2: this may be UTF-8 text",
          problems("row,seat,section\nA,1," + name, {.default_price = 1, .encoding = encoding}));
    }
  }
}

TEST(Encodings, AFileWithTwoReadingsIsToldBoth) {
  for (const auto& [encoding, bytes, name] : std::vector<std::array<std::string, 3>>{
           {"gbk", "1\xC2\xA5", "1楼"},
           {"gbk", "380\xD4\xAA", "380元"},
           {"euc-kr", "1\xC8\xA3", "1호"},
       }) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "in UTF-8, and \"" + name + "\" in ",
                        problems("section,row,seat\n" + bytes + ",A,1",
                                 {.default_price = 1, .encoding = encoding}));
  }
}

// One letter that is not UTF-8 settles it for the whole file.
TEST(Encodings, TrueOnesOfSeveralBytesLoad) {
  for (const auto& [encoding, bytes, name] : std::vector<std::array<std::string, 3>>{
           {"gbk", "1\xC2\xA5,A,1\n\xB6\xAB", "1楼"},
           {"gbk", "\xB6\xFE\xC2\xA5", "二楼"},
           {"euc-kr", "1\xC3\xFE", "1층"},
           {"shift_jis", "S\x90\xC8", "S席"},
       }) {
    EXPECT_EQ(
        load("section,row,seat\n" + bytes + ",A,1", {.default_price = 1, .encoding = encoding})
            .sections.at(0)
            .name,
        name);
  }
}

TEST(Encodings, NoLabelOfTheEventComesBackInAnother) {
  for (const auto& [present, added] : Cases{
           {"一楼,A,1", "\xD2\xBB\xC2\xA5,A,1"},  // GBK, with no encoding named.
           {"\xD2\xBB\xC2\xA5,A,1", "一楼,A,1"},
           {"S眉d,A,1", "Süd,A,1"},
           {"SÃ¼d,A,1", "Süd,A,1"},
           {"Süd,A,1", "S眉d,A,1"},
           {"S,Ä,1", "S,Ã„,1"},
           {"Süd,A,1", "S√ºd,A,1"},
           {"Süd,A,1", "SĂĽd,A,1"},
           {"Süd,A,1", "S\uFFFDd,A,1"},
           {"Płyta,A,1", "P³yta,A,1"},
           {"Сектор 1,A,1", "?????? 1,A,1"},
           {"Płyta,A,1", "PÅ\u0082yta,A,1"},
           {"Süd,A,1", "Sï¿½d,A,1"},
           {"Süd,A,1", "SÃƒÂ¼d,A,1"},
           {"S,Γ,1", "S,?,1"},
           {"P?yta,A,1", "Płyta,A,1"},
           {"Süd,A,1", "S├╝d,A,1"},   // UTF-8 as code page 850.
           {"Süd,A,1", "S³d,A,1"},    // Windows-1252 as 850.
           {"Côté,A,1", "C“t‚,A,1"},  // 850 as windows-1252.
           {"S,Ä,1", "S,Ž,1"},
           {"Płyta,A,1", "P│yta,A,1"},    // Windows-1250 as 852.
           {"Łoża,A,1", "ťoľa,A,1"},      // 852 as windows-1250.
           {"Партер,A,1", "╧рЁЄхЁ,A,1"},  // Windows-1251 as 866.
           {"Партер,A,1", "оЮПРЕП,A,1"},  // Windows-1251 as KOI8-R.
           {"оЮПРЕП,A,1", "Партер,A,1"},
           {"一楼,A,1", "珨瞼,A,1"},                                   // GBK as Big5.
           {"アリーナ,A,1", "\uFFFDA\uFFFD\uFFFD\uFFFD[\uFFFDi,A,1"},  // Shift_JIS as UTF-8.
           {"1\uFFFDK,A,1", "1階,A,1"},
           {"东看台A区,A,1", "涓滅湅鍙癆鍖?,A,1"},  // UTF-8 as GBK, which loses a byte.
           {"涓滅湅鍙癆鍖\uFFFD,A,1", "东看台A区,A,1"},
           {"区1,A,1", "鍖\uFFFD,A,1"},
           {"Loge à,A,1", "Loge ÃƒÂ\u00A0,A,1"},
           {"S,A,1호", "S,A,1\xC8\xA3"},
       }) {
    const std::string header = "section,row,seat\n";
    const ImportOptions adding =
        options_for_adding_to(load(header + present, {.default_price = 1}));
    EXPECT_EQ(problems(header + present, adding), "");
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "opened in the wrong encoding",
                        problems(header + added, adding));
  }
}

TEST(Encodings, NewLabelsBeyondAsciiAreAdded) {
  for (const std::vector<std::string>& labels : std::vector<std::vector<std::string>>{
           {"东", "西", "南", "北", "一", "二", "三", "甲", "乙", "一楼", "二楼"},
           {"А", "Б", "В", "Г", "Д", "Ж", "Ложа 1", "Сектор 1"},
           {"Ä", "Ö", "Å", "Æ", "Ø", "Ñ", "Süd", "Sud"},
           {"Ç", "Ğ", "İ", "Ö", "Ş", "Ü", "Tribün Ç", "Tribün Ş", "Tribün Ğ"},
           {"Α", "Β", "Γ", "Δ", "Θ", "Λ", "Σ", "Ω", "Θύρα Α", "Θύρα Β"},
           {"A区", "A座", "A厅", "VIP区", "VIP席", "东看台", "西看台", "アリーナ", "スタンド"},
           {"Партер", "Балкон", "Ложа №1", "Стол №1", "Сектор А", "Сектор Б", "Сектор Р"},
           {"Č", "Ć", "Đ", "Š", "Ž", "Ę", "Ł"},
           {"가", "나", "다", "라"},
       }) {
    for (const std::string& present : labels) {
      const ImportOptions adding =
          options_for_adding_to(load("section,capacity,price\n" + present + ",5,1"));
      for (const std::string& added : labels) {
        EXPECT_EQ(problems("section,capacity\n" + added + ",5", adding), "") << present;
      }
    }
  }
}

std::string adding_areas(const std::string& present, const std::string& added) {
  const std::string header = "section,capacity\n";
  return problems(header + added, options_for_adding_to(load(header + present)));
}

TEST(Encodings, AFileThatListsBothShowsThatAMatchIsChance) {
  for (const auto& [present, added] : Cases{{"Ă,5\n", "Ơ,5"},
                                            {"Ň,5\n", "Š,5"},
                                            {"Í,5\n", "Ö,5"},
                                            {"1. Rang,5\n", "1.3,5"},
                                            {"1-2,5\n", "1-东,5"}}) {
    EXPECT_NE(adding_areas(present, added), "") << added;
    EXPECT_EQ(adding_areas(present, present + added), "");
  }
  EXPECT_NE(adding_areas("Süd,5", "Süd,5\nS³d,5"), "");
}

// Each should be refused. This passes while they are not.
TEST(Encodings, ExpectedToFailOnRarerSpoilings) {
  EXPECT_EQ(adding_areas("Stalls,5", "StallsÂ,5"), "");
  EXPECT_EQ(adding_areas("Süd,5", "SĂŒd,5"), "");
  EXPECT_EQ(adding_areas("3-4,5", "3.IV,5"), "");
  EXPECT_EQ(adding_areas("3-4,5", "46115,5"), "");
  EXPECT_EQ(adding_areas("1.10,5", "1.1,5"), "");
}

TEST(Encodings, ALoneLetterDoesNotComeBackWithoutItsAccent) {
  const auto adding = [](const std::string& present, const std::string& added) {
    const std::string header = "section,row,seat,capacity\n";
    return problems(header + added, options_for_adding_to(load(header + present)));
  };
  for (const auto& [present, added] : Cases{{"Sektor Ł,A,1", "Sektor L,A,1"},
                                            {"Łuk Ś,A,1", "Łuk S,A,1"},
                                            {"Pole Ż,,,50", "Pole Z,,,50"},
                                            {"S,Ñ,1\nT,N,1", "S,N,1"},
                                            {"S,ÑÑ,1", "S,nn,1"},
                                            {"S,A,1Č", "S,A,1C"}}) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "without its accent", adding(present, added));
    // The event was made from the spoilt file, and this is the whole venue.
    for (const std::string rest : {"\nU,A,1", "\nLawn,,,9"}) {
      EXPECT_PRED_FORMAT2(testing::IsSubstring, "without its accent",
                          adding(added + rest, present + rest));
    }
    // A file that has both has lost nothing, and one of new places alone may bring an accent.
    EXPECT_EQ(adding(present, std::string(added).append("\n").append(present)), "");
    EXPECT_EQ(adding(added, present), "");
  }
  EXPECT_EQ(adding("S,N,1\nS,Ñ,1", "S,N,2"), "");
  EXPECT_EQ(adding("S,M,1\nS,N,1", "S,M,1\nS,N,1\nS,Ñ,1"), "");
  EXPECT_EQ(adding("S,M,1\nS,N,1\nS,Ñ,1", "S,M,1\nS,Ñ,1\nS,Ñ,2"), "");
  EXPECT_EQ(adding("S,Ñ,1", "T,N,1"), "");
  EXPECT_EQ(adding("S,Ś,1", "S,Š,1"), "");
  EXPECT_NE(adding("S,Ś,1", "S,S,1\nS,Š,1"), "");
}

TEST(Encodings, AnAreaOfTheEventDoesNotComeBackGarbled) {
  const std::string venue = "section,capacity\nTribüne,5\nCittà,9\n";
  const ImportOptions adding = options_for_adding_to(load(venue));
  EXPECT_EQ(problems(venue, adding), "");
  for (const std::string name : {"TribÃ¼ne", "CittÃ\u00A0"}) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "opened in the wrong encoding",
                        problems("section,capacity\n" + name + ",5", adding));
  }
}

TEST(Encodings, TheNamedOneIsUsed) {
  const auto section = [](const std::string& bytes, const char* encoding) {
    return load(bytes, {.default_price = 1, .encoding = encoding}).sections.at(0).name;
  };
  EXPECT_EQ(section("section,row,seat\nLoge \xE9\x80,A,1", "windows-1252"), "Loge é€");
  std::string wide = "\xFF\xFE";
  for (const char letter : "section\trow\tseat\r\n\xE9\tA\t1"s) wide += {letter, '\0'};
  EXPECT_EQ(section(wide, "UTF-16"), "é");
  EXPECT_SAYS(wide, "line 1: this is not UTF-8 text");
  EXPECT_EQ(problems("a\nb\n\xE9", {.encoding = "ascii"}).find("line 3: this is not ASCII"), 0);
  EXPECT_EQ(problems("a", {.encoding = "../x"}).find("there is no encoding \"../x\""), 0);
}

}  // namespace
}  // namespace tessera::manifest
