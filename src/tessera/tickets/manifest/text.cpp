#include "tessera/tickets/manifest/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <unicode/bytestream.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <algorithm>

#include "tessera/base/check.h"
#include "tessera/tickets/compare/normalizers.h"

namespace tessera::manifest {
namespace {

constexpr std::string_view kNoBreakSpace = "\xC2\xA0";

}  // namespace

std::string_view take_line(std::string_view& text) {
  const auto* end = std::ranges::find_if(text, [](char c) { return c == '\n' || c == '\r'; });
  size_t size = end - text.begin();
  size += text.substr(size).starts_with("\r\n") ? 2 : 1;
  const std::string_view line = text.substr(0, size);
  text.remove_prefix(line.size());
  return line;
}

std::string_view trim(std::string_view cell) {
  for (size_t size = 0; size != cell.size();) {
    size = cell.size();
    for (const std::string_view space : {std::string_view(" "), {"\t"}, kNoBreakSpace}) {
      while (cell.starts_with(space)) cell.remove_prefix(space.size());
      while (cell.ends_with(space)) cell.remove_suffix(space.size());
    }
  }
  return cell;
}

std::string folded(std::string_view word) {
  std::string plain;
  icu::StringByteSink<std::string> sink(&plain);
  UErrorCode error = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = compare::normalizers().nfkc_casefold;
  normalizer->normalizeUTF8(0, word.substr(0, kMaxWordedBytes), sink, nullptr, error);
  if (plain.ends_with('.')) plain.pop_back();
  return plain;
}

std::vector<std::string> words_of(std::string_view text) {
  return absl::StrSplit(folded(text), absl::ByAnyChar(" \t\r\n!\"#&'()*+,-./:;<=>?@[\\]^_`{|}~"),
                        absl::SkipEmpty());
}

std::string letters_of(std::string_view text) { return absl::StrJoin(words_of(text), ""); }

bool among(std::string_view words, std::string_view word) {
  const auto all = absl::StrSplit(absl::string_view(words.data(), words.size()), ' ');
  return !word.empty() && std::find(all.begin(), all.end(),
                                    absl::string_view(word.data(), word.size())) != all.end();
}

bool is_nothing(std::string_view cell) {
  return std::ranges::all_of(cell, absl::ascii_ispunct) ||
         among("n/a na none null – — −", folded(cell));
}

bool is_number(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
}

bool is_year(std::string_view text) {
  return text.size() == 4 && is_number(text) && (text.starts_with("19") || text.starts_with("20"));
}

bool has_digit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

std::string as_counted(std::string_view label) {
  std::string plain;
  for (size_t at = 0; at < label.size();) {
    const size_t start = at;
    UChar32 letter = 0;
    U8_NEXT_OR_FFFD(label, at, label.size(), letter);
    if (u_isdigit(letter) != 0) {
      plain += static_cast<char>('0' + u_charDigitValue(letter));
    } else if (u_isUWhiteSpace(letter) == 0 && u_charType(letter) != U_FORMAT_CHAR) {
      plain += label.substr(start, at - start);
    }
  }
  return plain;
}

std::string appearance(std::string_view label) {
  if (std::ranges::all_of(label, absl::ascii_isascii)) return std::string(label);
  UErrorCode error = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = compare::normalizers().nfc;
  std::string form;
  return normalizer->normalize(icu::UnicodeString::fromUTF8(label), error)
      .findAndReplace(u"\u00A0", u" ")
      .toUTF8String(form);
}

std::string quoted(std::string_view cell) {
  size_t size = std::min(cell.size(), api::kMaxLabelBytes);
  while (size > 0 && size < cell.size() && U8_IS_TRAIL(cell[size])) --size;
  return fmt::format("\"{}{}\"", absl::Utf8SafeCEscape(std::string(cell.substr(0, size))),
                     size < cell.size() ? "..." : "");
}

}  // namespace tessera::manifest
