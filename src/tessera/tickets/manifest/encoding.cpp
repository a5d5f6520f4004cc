#include "tessera/tickets/manifest/encoding.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <unicode/ucnv.h>
#include <unicode/unistr.h>
#include <unicode/ustring.h>

#include <algorithm>

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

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

std::string read_as(std::string_view bytes, const char* encoding) {
  std::string text;
  return icu::UnicodeString(bytes.data(), static_cast<int32_t>(bytes.size()), encoding)
      .toUTF8String(text);
}

bool is_utf8_beyond_ascii(std::string_view bytes) {
  UErrorCode error = U_ZERO_ERROR;
  int32_t length = 0;
  u_strFromUTF8(nullptr, 0, &length, bytes.data(), static_cast<int32_t>(bytes.size()), &error);
  return error == U_BUFFER_OVERFLOW_ERROR && static_cast<size_t>(length) < bytes.size();
}

// Why the bytes may be UTF-8, though another encoding is named.
std::optional<Problem> doubt_about(std::string_view bytes, UConverter* converter,
                                   const std::string& encoding) {
  if (ucnv_getType(converter) == UCNV_UTF8) return std::nullopt;
  const bool marked = bytes.starts_with(kByteOrderMark);
  if (!marked && !is_utf8_beyond_ascii(bytes)) return std::nullopt;
  const std::string name = absl::AsciiStrToUpper(encoding);
  // Text of one byte to a letter is hardly ever valid UTF-8 too.
  if (marked || ucnv_getMaxCharSize(converter) == 1) {
    return Problem{
        0, fmt::format(
               "this looks like UTF-8 text, not {}; save it as \"CSV UTF-8\", and give no encoding",
               name)};
  }
  size_t number = 1;
  std::string_view line = take_line(bytes);
  for (; std::ranges::all_of(line, absl::ascii_isascii); ++number) line = take_line(bytes);
  constexpr std::string_view kEnds = ",;|\t\r\n\"";
  const size_t first = std::ranges::find_if_not(line, absl::ascii_isascii) - line.begin();
  const size_t start = line.find_last_of(kEnds, first) + 1;
  const std::string_view cell = line.substr(start, line.find_first_of(kEnds, first) - start);
  return Problem{
      number,
      fmt::format(
          "this may be UTF-8 text, and not {0}: it has {1} in UTF-8, and {2} in {0}; if the "
          "first is right, give no encoding, and if not, first save the file as \"CSV UTF-8\"",
          name, quoted(cell), quoted(read_as(cell, encoding.c_str())))};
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
  if (const std::optional<Problem> doubt = doubt_about(bytes, converter.getAlias(), encoding)) {
    import.problems.push_back(*doubt);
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

}  // namespace tessera::manifest
