#include "tessera/tickets/manifest/currency.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <unicode/uchar.h>
#include <unicode/ucurr.h>
#include <unicode/unistr.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <map>
#include <set>

#include "tessera/tickets/manifest/table.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// Empty unless the word is a code of ISO 4217.
std::u16string iso_code(std::string_view word) {
  if (word.size() != 3) return u"";
  std::u16string code;
  for (const char letter : word) code += static_cast<char16_t>(absl::ascii_toupper(letter));
  const bool is_newer_than_icu = code == u"XCG" || code == u"ZWG";
  return is_newer_than_icu || ucurr_getNumericCode(code.c_str()) != 0 ? code : u"";
}

// ISO 4217's. ICU has only those that a currency is displayed with, which may be fewer.
std::optional<unsigned> decimals_of_currency(std::string_view word) {
  if (iso_code(word).empty()) return std::nullopt;
  const std::string code = folded(word);
  if (among("bif clp djf gnf isk jpy kmf krw pyg rwf ugx uyi vnd vuv xaf xof xpf", code)) return 0;
  // These are withdrawn.
  if (among("adp bef byb byr esp grd itl luf mgf pte rol tpe trl", code)) return 0;
  if (among("bhd iqd jod kwd lyd omr tnd", code)) return 3;
  return among("clf uyw", code) ? 4 : 2;
}

// As 0 for the Serbian dinar, so that an event may be in whole dinars.
unsigned displayed_decimals(std::string_view code) {
  UErrorCode error = U_ZERO_ERROR;
  return ucurr_getDefaultFractionDigits(iso_code(code).c_str(), &error);
}

// Abbreviations that stand for one currency.
std::string spelt_out(const std::string& word) {
  static const std::map<std::string, std::string> kCodes{
      {"zł", "pln"}, {"kč", "czk"}, {"ft", "huf"}, {"lei", "ron"}, {"лв", "bgn"}, {"fr", "chf"}};
  const auto found = kCodes.find(word);
  return found == kCodes.end() ? word : found->second;
}

// Of currencies that have two decimals. Any other sign may have none, as "₩", or stand for both
// kinds, as "¥".
constexpr std::string_view kUsualSigns =
    "$ € £ ¢ ₹ ₽ ₺ ₪ ₴ ₱ ₦ ฿ ₸ ₼ ₾ ₵ ₡";
// What stands before "$", as in "US$", and the code that it means.
constexpr std::pair<std::string_view, std::string_view> kUsualDollars[] = {
    {"us u", "usd"},
    {"ca can c canadian", "cad"},
    {"au a australian", "aud"},
    {"nz", "nzd"},
    {"hk", "hkd"},
    {"s sg singapore", "sgd"},
    {"r", "brl"},
    {"mx", "mxn"},
    {"nt", "twd"}};

// Empty if the name is none of those.
std::string code_of_dollar(std::string_view name) {
  for (const auto& [names, code] : kUsualDollars) {
    if (among(names, name)) return std::string(code);
  }
  return "";
}

// "US$" as "us" and "$". The sign is empty if the word does not end in one.
std::pair<std::string, std::string> split_sign(const std::string& word) {
  const auto letters = icu::UnicodeString::fromUTF8(word);
  const UChar32 last = letters.char32At(letters.length() - 1);
  const bool is_sign = u_charType(last) == U_CURRENCY_SYMBOL || last == U'円' || last == U'원';
  const size_t at = word.size() - (is_sign ? U8_LENGTH(last) : 0);
  return {word.substr(0, at), word.substr(at)};
}

// The sign that the word has, names or is the code for. Empty if there is none.
std::string sign_for(const std::string& word) {
  if (among("euro euros", word)) return "€";
  if (among("dollar dollars", word)) return "$";
  if (among("pound pounds sterling", word)) return "£";
  if (among("yen 円", word)) return "¥";
  if (word == "원") return "₩";
  if (word == "kr") return word;
  if (spelt_out(word) != word) return sign_for(spelt_out(word));
  if (word == "¢") return "";  // A part of several.
  if (!decimals_of_currency(word)) return split_sign(word).second;
  auto code = icu::UnicodeString::fromUTF8(absl::AsciiStrToUpper(word));
  UErrorCode error = U_ZERO_ERROR;
  int32_t size = 0;
  const UChar* name = ucurr_getName(code.getTerminatedBuffer(), "en", UCURR_NARROW_SYMBOL_NAME,
                                    nullptr, &size, &error);
  std::string text;
  icu::UnicodeString(name, size).toUTF8String(text);
  const std::string sign = split_sign(text).second;
  return sign.empty() ? text : sign;
}

// Empty for a word that several currencies share. A dollar that is not known stands for itself.
std::string code_for(const std::string& word) {
  const auto [name, sign] = split_sign(spelt_out(word));
  if (decimals_of_currency(name)) return name;
  if (sign != "$" || name.empty()) return "";
  const std::string code = code_of_dollar(name);
  return code.empty() ? word : code;
}

// Whether the word may stand for a currency with those decimals. "¥" does for 0 and for 2.
bool may_have(const std::string& word, unsigned decimals) {
  static const auto kBySign = [] {
    std::map<std::string, std::set<unsigned>> by_sign;
    UErrorCode error = U_ZERO_ERROR;
    const icu::LocalUEnumerationPointer codes(
        ucurr_openISOCurrencies(UCURR_COMMON | UCURR_NON_DEPRECATED, &error));
    while (const char* code = uenum_next(codes.getAlias(), nullptr, &error)) {
      if (decimals_of_currency(code)) by_sign[sign_for(code)].insert(displayed_decimals(code));
    }
    return by_sign;
  }();
  const std::string code = among("yen 円", word) ? "jpy" : code_for(word);
  if (const auto its = decimals_of_currency(code))
    return its == decimals || displayed_decimals(code) == decimals;
  const auto found = kBySign.find(sign_for(word));
  return found == kBySign.end() || found->second.contains(decimals);
}

// With "US dollars" as the one word "usd".
std::vector<std::string> currency_words_of(std::string_view cell) {
  std::vector<std::string> words;
  for (const std::string& word : words_of(cell)) {
    if (among("$ dollar dollars", word) && !words.empty() &&
        !code_of_dollar(words.back()).empty()) {
      words.back() = code_of_dollar(words.back());
    } else {
      words.push_back(word);
    }
  }
  return words;
}

bool is_other_unit(const std::string& word) {
  return has_digit(word) || word == "¢" || is_scaled_sign(word) ||
         among("c ct cts cent cents centimes centavos p penny pence gbx minor", word);
}

}  // namespace

bool has_minor_code(std::string_view text) {
  for (size_t at = 2; at < text.size(); ++at) {
    if (absl::ascii_isupper(text[at - 2]) && absl::ascii_isupper(text[at - 1]) &&
        absl::ascii_islower(text[at])) {
      return true;
    }
  }
  return false;
}

bool is_scaled_sign(const std::string& word) {
  const auto [name, sign] = split_sign(word);
  if (name.empty() || sign.empty()) return false;
  if (sign == "$") return among("ct cts k m mn t", name);
  return sign == "¢" || (!decimals_of_currency(name) && !among("gb£ e£ jp¥ cn¥", word));
}

bool is_currency(const std::string& word) {
  const auto [name, sign] = split_sign(word);
  if (sign.empty()) return !sign_for(word).empty();
  // "k€" and "1000$" are other units.
  return name.empty() || (name.size() <= 3 && std::ranges::all_of(name, absl::ascii_isalpha) &&
                          !among("k m mn t", name));
}

std::optional<std::string> doubt_about_currency(const std::string& word) {
  const auto [name, sign] = split_sign(word);
  if (const auto its = decimals_of_currency(name == "yen" ? "jpy" : name)) {
    if (its == api::kUsualDecimals) return std::nullopt;
    return fmt::format("that currency has {} decimals; give the decimals with the import", *its);
  }
  if (sign.empty() || (among(kUsualSigns, sign) && (name.empty() || !code_of_dollar(name).empty())))
    return std::nullopt;
  return fmt::format("the currency {} may not have 2 decimals; give the decimals with the import",
                     quoted(word));
}

OneCurrency::OneCurrency(const api::Manifest* event) {
  if (event == nullptr) return;
  hear(event->currency.substr(0, event->currency.find(' ')));
  code_.by_event = !code_.value.empty();
  sign_.by_event = !sign_.value.empty();
  if (!event->decimals_assumed && !sign_.by_event) decimals_of_event_ = event->decimals;
}

std::string OneCurrency::name() const {
  return is_currency(code_.value) ? code_.value + ' ' + sign_.value : sign_.value;
}

void OneCurrency::agree(Said& said, const std::string& value, const std::string& word) {
  if (said.value.empty()) said = {value, word};
  if (value.empty() || value == said.value) return;
  throw BadLine(fmt::format(
      "this line has {}, and the {} {}; an event has one currency", absl::AsciiStrToUpper(word),
      said.by_event ? "event's prices are in" : "file also has", absl::AsciiStrToUpper(said.word)));
}

void OneCurrency::hear(const std::string& word) {
  if (word.empty() || word == last_word_ || !is_currency(word)) return;
  if (decimals_of_event_ && !may_have(word, *decimals_of_event_)) {
    throw BadLine(
        fmt::format("the event's prices have {} decimals, and the currency {} does not; if these "
                    "prices are in the event's currency, leave out its name and its sign",
                    *decimals_of_event_, absl::AsciiStrToUpper(word)));
  }
  agree(code_, code_for(word), word);
  agree(sign_, sign_for(word), word);
  last_word_ = word;
}

void OneCurrency::hear_cell(std::string_view cell, bool has_decimals) {
  if (cell == last_cell_ || is_nothing(cell)) return;
  const std::vector<std::string> words = currency_words_of(cell);
  const bool known = std::ranges::any_of(words, is_currency);
  if ((known && !std::ranges::all_of(words, is_currency)) ||
      std::ranges::any_of(words, is_other_unit) || has_minor_code(cell)) {
    throw BadLine(fmt::format(
        "the currency {} cannot be read whole; write only a code such as EUR, and head prices in "
        "cents \"price minor\"",
        quoted(cell)));
  }
  if (!known) {
    if (!has_decimals) {
      throw BadLine(fmt::format(
          "the currency {} is not a code such as EUR; write that, or give the decimals with the "
          "import",
          quoted(cell)));
    }
    agree(code_, folded(cell), std::string(cell));
  }
  for (const std::string& word : words) {
    if (const auto doubt = doubt_about_currency(word); doubt && !has_decimals)
      throw BadLine(fmt::format("for {}, {}", quoted(cell), *doubt));
    hear(word);
  }
  last_cell_ = cell;
}

}  // namespace tessera::manifest
