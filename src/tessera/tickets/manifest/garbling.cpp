#include "tessera/tickets/manifest/garbling.h"

#include <absl/strings/ascii.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <array>

#include "tessera/base/check.h"
#include "tessera/tickets/manifest/encoding.h"

namespace tessera::manifest {
namespace {

// Those in which spreadsheets save and open a plain "CSV". The usual ones come first.
constexpr std::array kEncodings{
    "utf-8",        "windows-1252", "iso-8859-1",   "windows-1250", "windows-1251", "windows-1253",
    "windows-1254", "windows-1255", "windows-1256", "windows-1257", "windows-1258", "windows-874",
    "macintosh",    "gbk",          "big5",         "shift_jis",    "windows-949"};
constexpr size_t kUsualEncodings = 3;

bool is_plain(char byte) { return absl::ascii_isascii(byte) && byte != '?'; }

bool has_lost_letters(std::string_view label) {
  // U+FFFD may itself have been garbled, in windows-1252 or in GBK.
  constexpr std::array kMarks{"?", "\uFFFD", "ï¿½", "锟斤拷"};
  return std::ranges::any_of(
      kMarks, [&](const char* mark) { return label.find(mark) != std::string_view::npos; });
}

// With a NUL, which no label has, for each run of other letters.
std::string plain_part(std::string_view label) {
  std::string part;
  for (const char byte : label) {
    if (is_plain(byte)) {
      part += byte;
    } else if (!part.ends_with('\0')) {
      part += '\0';
    }
  }
  return part;
}

}  // namespace

bool can_be_garbled(std::string_view label) { return !std::ranges::all_of(label, is_plain); }

Garblings::Garblings(const std::set<std::string>& present) : present_(present) {
  if (present.empty()) return;
  for (const char* encoding : kEncodings) {
    UErrorCode error = U_ZERO_ERROR;
    UConverter* converter = converters_.emplace_back(ucnv_open(encoding, &error)).getAlias();
    ucnv_setFromUCallBack(converter, UCNV_FROM_U_CALLBACK_STOP, nullptr, nullptr, nullptr, &error);
    TESSERA_CHECK(U_SUCCESS(error) != 0);
  }
  for (const std::string& label : present) {
    for (const Form& form : forms_of(label)) {
      by_any_form_.emplace(form.hash, &label);
      if (form.usual) by_usual_form_.emplace(form.hash, &label);
    }
  }
}

std::vector<Garblings::Form> Garblings::forms_of(const std::string& label) const {
  const std::hash<std::string_view> hash;
  std::vector<Form> forms{{hash(plain_part(label)), has_lost_letters(label)}};
  const icu::UnicodeString letters = icu::UnicodeString::fromUTF8(label);
  std::string room(2 * label.size(), '\0');
  std::string mended;
  for (size_t at = 0; at < converters_.size(); ++at) {
    UErrorCode error = U_ZERO_ERROR;
    const int32_t size = letters.extract(room.data(), static_cast<int32_t>(room.size()),
                                         converters_[at].getAlias(), error);
    if (U_FAILURE(error) != 0) continue;
    std::string_view bytes(room.data(), size);
    // The last byte of "à" in UTF-8 reads as a no-break space, which a cell loses.
    if (at == 0 && bytes.ends_with('\xA0')) {
      forms.push_back({hash(bytes.substr(0, bytes.size() - 1)), true});
    }
    forms.push_back({hash(bytes), at < kUsualEncodings});
    if (at > 0 && at < kUsualEncodings && is_utf8_beyond_ascii(bytes)) mended = bytes;
  }
  // It may have been garbled more than once. Each time made it longer.
  if (!mended.empty()) {
    for (const Form& form : forms_of(mended)) forms.push_back(form);
  }
  return forms;
}

const std::string* Garblings::original_of(const std::string& label) const {
  if (present_.empty() || !can_be_garbled(label) || present_.contains(label)) return nullptr;
  for (const Form& form : forms_of(label)) {
    const auto& others = form.usual ? by_any_form_ : by_usual_form_;
    if (const auto found = others.find(form.hash); found != others.end()) return found->second;
  }
  return nullptr;
}

}  // namespace tessera::manifest
