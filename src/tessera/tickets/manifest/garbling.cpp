#include "tessera/tickets/manifest/garbling.h"

#include <absl/strings/ascii.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <array>
#include <bitset>

#include "tessera/base/check.h"
#include "tessera/tickets/manifest/encoding.h"

namespace tessera::manifest {
namespace {

constexpr std::array kUsualEncodings{"utf-8", "windows-1252", "iso-8859-1"};

// It would take the row Ü for the row İ, and Turkish venues have both.
constexpr std::string_view kMacTurkish = "windows-10081";

// The usual ones, and then every code page that Windows has a name for.
std::vector<icu::LocalUConverterPointer> open_converters() {
  std::vector<icu::LocalUConverterPointer> converters;
  converters.reserve(ucnv_countAvailable());
  UErrorCode error = U_ZERO_ERROR;
  for (const char* name : kUsualEncodings) converters.emplace_back(ucnv_open(name, &error));
  for (int32_t at = 0; at < ucnv_countAvailable(); ++at) {
    const char* name = ucnv_getAvailableName(at);
    const char* known_as = ucnv_getStandardName(name, "WINDOWS", &error);
    if (known_as == nullptr || known_as == kMacTurkish) continue;
    const UConverterType type =
        ucnv_getType(converters.emplace_back(ucnv_open(name, &error)).getAlias());
    if (type != UCNV_SBCS && type != UCNV_MBCS) converters.pop_back();
  }
  for (const icu::LocalUConverterPointer& converter : converters) {
    ucnv_setFromUCallBack(converter.getAlias(), UCNV_FROM_U_CALLBACK_STOP, nullptr, nullptr,
                          nullptr, &error);
  }
  TESSERA_CHECK(U_SUCCESS(error) != 0);
  return converters;
}

// Whether a word with bytes beyond ASCII is too long to be another word by chance. A lone letter is
// some other letter in most code pages. Where letters take two bytes, ASCII adds nothing to that.
bool has_telling_word(std::string_view bytes, bool one_byte_a_letter) {
  constexpr size_t kTellingBytes = 3;
  std::bitset<256> seen;
  bool beyond_ascii = false;
  for (const uint8_t byte : bytes) {
    if (!absl::ascii_isascii(byte)) {
      beyond_ascii = seen[byte] = true;
    } else if (!absl::ascii_isalpha(byte)) {
      beyond_ascii = false;
      seen.reset();
    } else if (one_byte_a_letter) {
      seen[byte] = true;
    }
    if (beyond_ascii && seen.count() >= kTellingBytes) return true;
  }
  return false;
}

bool is_plain(char byte) { return absl::ascii_isascii(byte) && byte != '?'; }

bool has_lost_letters(std::string_view label) {
  return label.find('?') != std::string_view::npos || has_replacement_mark(label);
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

bool has_replacement_mark(std::string_view label) {
  // It may itself have been garbled, in windows-1252 or in GBK.
  constexpr std::array kMarks{"\uFFFD", "ï¿½", "锟斤拷"};
  return std::ranges::any_of(
      kMarks, [&](const char* mark) { return label.find(mark) != std::string_view::npos; });
}

bool differ_in_one_capital(std::string_view one, std::string_view other) {
  const auto left = icu::UnicodeString::fromUTF8(one);
  const auto right = icu::UnicodeString::fromUTF8(other);
  if (left.length() != right.length()) return false;
  int differing = 0;
  for (int32_t at = 0; at < left.length(); ++at) {
    if (left[at] == right[at]) continue;
    if (u_isupper(left[at]) == 0 || u_isupper(right[at]) == 0) return false;
    ++differing;
  }
  return differing == 1;
}

bool can_be_garbled(std::string_view label) { return !std::ranges::all_of(label, is_plain); }

Garblings::Garblings(const std::set<std::string>& present) : present_(present) {
  if (present.empty()) return;
  converters_ = open_converters();
  for (const std::string& label : present) {
    for (const Form& form : forms_of(label)) {
      by_any_form_.emplace(form.hash, &label);
      if (form.telling) by_telling_form_.emplace(form.hash, &label);
    }
  }
}

std::vector<Garblings::Form> Garblings::forms_of(const std::string& label) const {
  const std::hash<std::string_view> hash;
  const bool lost = has_lost_letters(label);
  std::vector<Form> forms{{hash(plain_part(label)), lost}};
  const icu::UnicodeString letters =
      icu::UnicodeString::fromUTF8(label).findAndReplace(u'\uFFFD', u'?');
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
    const bool usual = at < kUsualEncodings.size();
    const bool one_byte_a_letter = ucnv_getMaxCharSize(converters_[at].getAlias()) == 1;
    forms.push_back({hash(bytes), usual || has_telling_word(bytes, one_byte_a_letter)});
    // A letter's second byte may be ASCII, and then outlasts the first.
    if (at > 0 && !one_byte_a_letter) forms.push_back({hash(plain_part(bytes)), lost});
    if (at == 0 || !usual) continue;
    const bool trimmed = bytes.ends_with('\xC2');  // That space, garbled once more.
    if (is_utf8_beyond_ascii(bytes.substr(0, bytes.size() - (trimmed ? 1 : 0)))) {
      mended = std::string(bytes) + (trimmed ? "\xA0" : "");
    }
  }
  // It may have been garbled more than once. Each time made it longer.
  if (!mended.empty()) {
    for (const Form& form : forms_of(mended)) forms.push_back(form);
  }
  return forms;
}

const std::string* Garblings::original_of(const std::string& label) {
  if (present_.empty() || !can_be_garbled(label) || present_.contains(label) ||
      new_.contains(label))
    return nullptr;
  for (const Form& form : forms_of(label)) {
    const auto& others = form.telling ? by_any_form_ : by_telling_form_;
    if (const auto found = others.find(form.hash); found != others.end()) return found->second;
  }
  new_.insert(label);
  return nullptr;
}

}  // namespace tessera::manifest
