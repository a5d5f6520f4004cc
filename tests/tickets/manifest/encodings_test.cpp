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
