#include "tessera/tickets/manifest/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <unicode/bytestream.h>
#include <unicode/normalizer2.h>
#include <unicode/ucnv.h>
#include <unicode/ustring.h>
#include <unicode/utf8.h>

#include <algorithm>

#include "tessera/base/check.h"

namespace tessera::manifest {
namespace {

constexpr std::string_view kNoBreakSpace = "\xC2\xA0";

// Null for an unknown name. ICU itself would look for a file of that name.
icu::LocalUConverterPointer open_converter(const std::string& encoding) {
  UErrorCode error = U_ZERO_ERROR;
  if (ucnv_countAliases(encoding.c_str(), &error) == 0) return icu::LocalUConverterPointer();
  icu::LocalUConverterPointer converter(ucnv_open(encoding.c_str(), &error));
  ucnv_setToUCallBack(converter.getAlias(), UCNV_TO_U_CALLBACK_STOP, nullptr, nullptr, nullptr,
                      &error);
  return converter;
}

size_t line_of_first_error(std::string_view bytes, UConverter* converter) {
  ucnv_reset(converter);
  UErrorCode error = U_ZERO_ERROR;
  const char* at = bytes.begin();
  size_t line = 1;
  for (UChar32 before = 0; U_SUCCESS(error) != 0;) {
    const UChar32 letter = ucnv_getNextUChar(converter, &at, bytes.end(), &error);
    if (letter == '\r' || (letter == '\n' && before != '\r')) ++line;
    before = letter;
  }
  return line;
}

// Text of one byte to a letter is hardly ever valid UTF-8 too, unless it is all ASCII.
bool is_utf8_beyond_ascii(std::string_view bytes) {
  UErrorCode error = U_ZERO_ERROR;
  int32_t length = 0;
  u_strFromUTF8(nullptr, 0, &length, bytes.data(), static_cast<int32_t>(bytes.size()), &error);
  return error == U_BUFFER_OVERFLOW_ERROR && static_cast<size_t>(length) < bytes.size();
}

}  // namespace

std::optional<std::string> decode_text(std::string_view bytes, const std::string& encoding,
                                       Import& import) {
  const icu::LocalUConverterPointer converter = open_converter(encoding);
  if (converter.isNull()) {
    import.problems.push_back(
        {0,
         fmt::format("there is no encoding {}; the usual ones are utf-8, windows-1252 and utf-16",
                     quoted(encoding))});
    return std::nullopt;
  }
  // Most bytes mean something in most encodings, so the conversion would not fail.
  if (ucnv_getType(converter.getAlias()) != UCNV_UTF8 &&
      (bytes.starts_with(kByteOrderMark) ||
       (ucnv_getMaxCharSize(converter.getAlias()) == 1 && is_utf8_beyond_ascii(bytes)))) {
    import.problems.push_back(
        {0,
         fmt::format(
             "this looks like UTF-8 text, not {}; save it as \"CSV UTF-8\", and give no encoding",
             absl::AsciiStrToUpper(encoding))});
    return std::nullopt;
  }
  std::string text;
  UErrorCode error = U_ZERO_ERROR;
  const auto convert = [&](size_t room) {
    text.resize(room);
    error = U_ZERO_ERROR;
    return ucnv_toAlgorithmic(UCNV_UTF8, converter.getAlias(), text.data(),
                              static_cast<int32_t>(room), bytes.data(),
                              static_cast<int32_t>(bytes.size()), &error);
  };
  size_t size = convert(bytes.size());
  if (size > text.size() && size <= kMaxCsvBytes) size = convert(size);
  if (size > kMaxCsvBytes) {
    import.problems.push_back(
        {0, fmt::format("as UTF-8 the file is over {} MiB", kMaxCsvBytes / kMiB)});
    return std::nullopt;
  }
  if (U_FAILURE(error) != 0) {
    import.problems.push_back(
        {line_of_first_error(bytes, converter.getAlias()),
         fmt::format("this is not {} text; save the file as \"CSV UTF-8\", or give its encoding, "
                     "such as windows-1252 or utf-16",
                     absl::AsciiStrToUpper(encoding))});
    return std::nullopt;
  }
  text.resize(size);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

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

std::string garbled(std::string_view text) {
  std::string shown;
  icu::UnicodeString(text.data(), static_cast<int32_t>(text.size()), "windows-1252")
      .toUTF8String(shown);
  return shown;
}

std::string folded(std::string_view word) {
  std::string plain;
  icu::StringByteSink<std::string> sink(&plain);
  UErrorCode error = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getNFKCCasefoldInstance(error);
  TESSERA_CHECK(normalizer != nullptr);
  normalizer->normalizeUTF8(0, word, sink, nullptr, error);
  if (plain.ends_with('.')) plain.pop_back();
  return plain;
}

std::vector<std::string> words_of(std::string_view text) {
  return absl::StrSplit(folded(text.substr(0, kMaxWordedBytes)),
                        absl::ByAnyChar(" \t\r\n!\"#&'()*+,-./:;<=>?@[\\]^_`{|}~"),
                        absl::SkipEmpty());
}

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

std::string appearance(std::string_view label) {
  if (std::ranges::all_of(label, absl::ascii_isascii)) return std::string(label);
  UErrorCode error = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getNFCInstance(error);
  TESSERA_CHECK(normalizer != nullptr);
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
