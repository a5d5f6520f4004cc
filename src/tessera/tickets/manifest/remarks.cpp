#include "tessera/tickets/manifest/remarks.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/manifest/currency.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

using enum Column;
using Remark = std::span<const std::string>;

constexpr std::string_view kMinorUnits =
    "minor pence penny pennies ct cts cent cents ¢ centime centimes centavos öre øre rappen "
    "paise grosze";
constexpr std::string_view kMajorUnits = "major dollars pounds euros francs";
constexpr std::string_view kCharges = "vat tax taxes fee fees booking";
constexpr std::string_view kBeforeCharges =
    "inc incl including ex excl excluding with without before after";
constexpr std::string_view kAfterCharges = "inc incl excl included excluded inclusive exclusive";
constexpr std::string_view kOnPrices =
    "major unit units us franc francs in of per each seat ticket person adult full face value "
    "gross net and all";

constexpr std::string_view kOnAnyColumn = "optional required the or as text printed";

std::string_view harmless_on(Column column) {
  switch (column) {
    case kSection:
      return "section name label code id no nr number block area zone sector stand level";
    case kRow:
      return "row name label letter letters no nr num number front back is to from stage";
    case kSeat:
      return "seat name label letter no nr num number left right to odd even";
    case kSeatRange:
      return "seat seats range numbers first last from to inclusive incl";
    case kFirstSeat:
      return "seat label no nr num number first from start inclusive incl";
    case kLastSeat:
      return "seat label no nr num number last to end inclusive incl";
    case kCount:
      return "seats places tickets count qty quantity total no number of in per run row";
    case kStep:
      return "step increment size";
    case kRun:
      return "name label id no number block aisle group";
    case kTier:
      return "name label code id no number price band level category zone";
    case kCurrency:
      return "code iso 4217 symbol sign";
    case kChannel:
      return "name label code id sales";
    case kAccessible:
      return "yes no y n true false 1 0 x wheelchair ada";
    case kStanding:
      return "standing capacity ga places persons people pax guests tickets max maximum count qty "
             "no number of";
    case kPrice:
    case kMinorPrice:
      break;
  }
  return "";
}

// As in "Price (VAT)", which is the tax, while "Price (incl. VAT)" is the price.
bool names_a_charge(Remark remark) {
  const auto charge =
      std::ranges::find_if(remark, [](const std::string& word) { return among(kCharges, word); });
  if (charge == remark.end()) return false;
  const Remark before(remark.begin(), charge);
  const auto after = std::find_if_not(charge, remark.end(), [](const std::string& word) {
    return among(kCharges, word) || word == "and";
  });
  // "Fee incl. VAT" is a fee, and "VAT incl." is a price.
  const bool said_after = after != remark.end() && among(kAfterCharges, *after) &&
                          !has_any(Remark(after, remark.end()), kCharges);
  const bool is_net_of = has_any(before, "net") && has_any(before, "of");
  return !has_any(before, kBeforeCharges) && !has_any(before, kAfterCharges) && !said_after &&
         !is_net_of;
}

// "EUR cents" are cents, but "dollars and cents" and "euros, without cents" are not.
bool names_both_units(std::string_view heading, Remark remark) {
  const auto minor = std::ranges::find_if(remark, is_minor_unit);
  if (minor == remark.end()) return false;
  return has_any(remark, kMajorUnits) || heading.find_first_of("&+/") != std::string_view::npos ||
         (minor != remark.begin() && (minor[-1] == "and" || among(kBeforeCharges, minor[-1])));
}

std::optional<std::string> doubt_about_price(std::string_view heading, Remark remark,
                                             std::optional<unsigned> decimals) {
  constexpr std::string_view kRemedy =
      R"(call it "price" for amounts such as 49.50, or "price minor" for such as 4950)";
  for (const std::string& word : remark) {
    if ((!is_price_word(word) && !among(kAfterCharges, word)) || is_scaled_sign(word))
      return fmt::format("{} could be a unit; {}", quoted(word), kRemedy);
    if (auto doubt = doubt_about_currency(word); doubt && !decimals) return doubt;
  }
  if (has_minor_code(heading) || heading.find("c$") != std::string_view::npos ||
      names_both_units(heading, remark))
    return fmt::format("the amounts could be in major or in minor units; {}", kRemedy);
  if (names_a_charge(remark)) {
    return "the amounts could be a fee or a tax; if so take \"price\" out of the heading, and "
           "otherwise call it \"price\"";
  }
  return std::nullopt;
}

}  // namespace

bool has_any(Remark words, std::string_view wanted) {
  return std::ranges::any_of(words, [&](const std::string& word) { return among(wanted, word); });
}

bool is_minor_unit(const std::string& word) { return among(kMinorUnits, word); }

bool is_price_word(const std::string& word) {
  return is_minor_unit(word) || among(kOnPrices, word) || among(kCharges, word) ||
         among(kBeforeCharges, word) || is_currency(word);
}

std::optional<std::string> doubt_about(Column column, std::string_view heading, Remark remark,
                                       std::optional<unsigned> decimals) {
  if (is_price(column)) return doubt_about_price(heading, remark, decimals);
  for (const std::string& word : remark) {
    const bool is_a_row = column == kRow && word.size() == 1 && absl::ascii_isalnum(word[0]);
    if (!is_a_row && !among(kOnAnyColumn, word) && !among(harmless_on(column), word))
      return fmt::format("{} changes what it means, or could; rename it", quoted(word));
  }
  return std::nullopt;
}

}  // namespace tessera::manifest
