#include "tessera/tickets/compare/likeness.h"

#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <array>
#include <utility>

#include "tessera/base/check.h"
#include "tessera/tickets/compare/normalizers.h"

namespace tessera::compare {
namespace {

using Letters = std::u32string;

// Replicas may have different releases of ICU. Unicode promises never to change how a character
// that it has assigned decomposes or folds, so ICU is asked only that, and only about the
// characters of this version. Properties without such a promise are listed here instead.
constexpr uint8_t kUnicodeVersion = 14;
// A byte that is not UTF-8 stands for itself, above all characters.
constexpr char32_t kFirstStrayByte = 0x110000;

struct Span {
  char32_t first;
  char32_t last;
};
constexpr auto kSpaces = std::to_array<Span>(
    {{0, 0x20}, {0x7F, 0x9F}, {0x1680, 0x1680}, {0x2028, 0x2029}, {0x2800, 0x2800}});
constexpr auto kInvisible = std::to_array<Span>({{0xAD, 0xAD},
                                                 {0x34F, 0x34F},
                                                 {0x61C, 0x61C},
                                                 {0x640, 0x640},
                                                 {0x115F, 0x1160},
                                                 {0x17B4, 0x17B5},
                                                 {0x180B, 0x180F},
                                                 {0x200B, 0x200F},
                                                 {0x202A, 0x202E},
                                                 {0x2060, 0x206F},
                                                 {0xFE00, 0xFE0F},
                                                 {0xFEFF, 0xFEFF},
                                                 {0xE0000, 0xE0FFF}});
constexpr auto kDashes = std::to_array<Span>({{0x2010, 0x2015}, {0x2212, 0x2212}});
constexpr auto kApostrophes = std::to_array<Span>({{'`', '`'},
                                                   {0x2B9, 0x2B9},
                                                   {0x2BB, 0x2BD},
                                                   {0x2C8, 0x2C8},
                                                   {0x2CA, 0x2CB},
                                                   {0x2018, 0x201B},
                                                   {0x2032, 0x2032},
                                                   {0x2035, 0x2035}});
constexpr auto kQuotes = std::to_array<Span>({{0xAB, 0xAB}, {0xBB, 0xBB}, {0x201C, 0x201E}});
// Arabic, Persian, Devanagari, Bengali and Thai. Other forms of digits decompose.
constexpr auto kZeros = std::to_array<char32_t>({0x660, 0x6F0, 0x966, 0x9E6, 0xE50});
// What an acute accent on its own, a common slip for an apostrophe, decomposes to.
constexpr std::u32string_view kLoneAcute = U" \u0301";
// Letters that do not decompose, as a keyboard without them has them typed.
constexpr auto kTypedAs = std::to_array<std::pair<char32_t, std::u32string_view>>({{U'ı', U"i"},
                                                                                   {U'ł', U"l"},
                                                                                   {U'ø', U"o"},
                                                                                   {U'đ', U"d"},
                                                                                   {U'ð', U"d"},
                                                                                   {U'ħ', U"h"},
                                                                                   {U'ŧ', U"t"},
                                                                                   {U'æ', U"ae"},
                                                                                   {U'œ', U"oe"},
                                                                                   {U'þ', U"th"}});
// With fewer letters, it may be a row's, where an accent makes another row.
constexpr ptrdiff_t kShortestName = 3;

bool is_in(const auto& spans, char32_t letter) {
  return std::ranges::any_of(
      spans, [&](Span span) { return letter >= span.first && letter <= span.last; });
}
bool is_digit(char32_t letter) { return letter >= '0' && letter <= '9'; }
bool is_accent(char32_t letter) { return letter >= 0x300 && letter <= 0x36F; }
bool is_in_word(char32_t letter) { return letter > 0x7F || (letter >= 'a' && letter <= 'z'); }

bool is_settled(UChar32 letter) {
  std::array<uint8_t, U_MAX_VERSION_LENGTH> age{};
  u_charAge(letter, age.data());
  return age[0] != 0 && age[0] <= kUnicodeVersion;
}

void append_folded(const icu::UnicodeString& text, Letters& out) {
  UErrorCode error = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = normalizers().nfkd;
  const icu::UnicodeString folded =
      normalizer->normalize(normalizer->normalize(text, error).foldCase(), error);
  TESSERA_CHECK(U_SUCCESS(error));
  for (int32_t at = 0; at < folded.length(); at = folded.moveIndex32(at, 1)) {
    out += static_cast<char32_t>(folded.char32At(at));
  }
}

// Decomposed and in lower case.
Letters fold(std::string_view label) {
  Letters out;
  // Most labels need no tables, and an event may have 250,000.
  if (std::ranges::all_of(label, [](char byte) { return U8_IS_SINGLE(byte); })) {
    for (const char byte : label)
      out += static_cast<char32_t>(byte >= 'A' && byte <= 'Z' ? byte - 'A' + 'a' : byte);
    return out;
  }
  icu::UnicodeString settled;
  for (size_t at = 0; at < label.size();) {
    const size_t start = at;
    UChar32 letter = 0;
    U8_NEXT(label, at, label.size(), letter);
    if (letter >= 0 && is_settled(letter)) {
      settled.append(letter);
      continue;
    }
    append_folded(std::exchange(settled, {}), out);
    if (letter < 0) at = start + 1;
    out += static_cast<char32_t>(
        letter >= 0 ? letter : kFirstStrayByte + static_cast<uint8_t>(label[start]));
  }
  append_folded(settled, out);
  return out;
}

char32_t plain_form(char32_t letter) {
  if (is_in(kSpaces, letter)) return ' ';
  if (is_in(kApostrophes, letter)) return '\'';
  if (letter <= 0x7F) return letter;
  if (is_in(kDashes, letter)) return '-';
  if (is_in(kQuotes, letter)) return '"';
  for (const char32_t zero : kZeros) {
    if (letter >= zero && letter <= zero + 9) return letter - zero + '0';
  }
  return letter;
}

Letters without_accents(const Letters& text) {
  const auto is_letter = [](char32_t letter) { return is_in_word(letter) && !is_accent(letter); };
  if (std::ranges::count_if(text, is_letter) < kShortestName) return text;
  Letters out;
  for (auto at = text.begin(); at != text.end();) {
    const auto end = std::max(std::find_if_not(at, text.end(), is_in_word), at + 1);
    const bool is_word = std::count_if(at, end, is_letter) > 1;
    for (; at != end; ++at) {
      const auto* typed = std::ranges::find(kTypedAs, *at, &decltype(kTypedAs)::value_type::first);
      if (is_word && typed != kTypedAs.end()) {
        out += typed->second;
      } else if (!is_word || !is_accent(*at)) {
        out += *at;
      }
    }
  }
  return out;
}

Letters without_padding(const Letters& text) {
  Letters out;
  bool in_number = false;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '0' && !in_number && is_digit(text[at + 1])) continue;
    in_number = is_digit(text[at]);
    if (text[at] != ' ') out += text[at];
  }
  while (out.ends_with('.')) out.pop_back();
  if ((out.ends_with(U".0") || out.ends_with(U",0")) && out.size() > 2 &&
      is_digit(out[out.size() - 3])) {
    out.resize(out.size() - 2);
  }
  return out;
}

bool only_joins(const Letters& text, size_t at) {
  return (text[at] == '-' || text[at] == '.' || text[at] == '_') && at > 0 &&
         at + 1 < text.size() && !(is_digit(text[at - 1]) && is_digit(text[at + 1]));
}

}  // namespace

std::string likeness(std::string_view label) {
  Letters text = fold(label);
  for (size_t at = 0; (at = text.find(kLoneAcute, at)) != Letters::npos;)
    text.erase(at, 1)[at] = '\'';
  std::erase_if(text, [](char32_t letter) { return letter > 0x7F && is_in(kInvisible, letter); });
  std::ranges::transform(text, text.begin(), plain_form);
  text = without_padding(without_accents(text));

  std::string like;
  for (size_t at = 0; at < text.size(); ++at) {
    if (only_joins(text, at)) continue;
    // Seven bits a byte, with the highest set on all but the last.
    char32_t rest = text[at];
    for (; rest > 0x7F; rest >>= 7) like += static_cast<char>(rest | 0x80);
    like += static_cast<char>(rest);
  }
  return like;
}

}  // namespace tessera::compare
