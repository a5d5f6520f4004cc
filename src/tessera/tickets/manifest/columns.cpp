#include "tessera/tickets/manifest/columns.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/manifest/currency.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

using enum Column;
using Words = std::vector<std::string>;

// A longer cell is a title or a note.
constexpr size_t kMaxHeadingBytes = 200;

struct Names {
  Column column;
  std::string_view plain;
  // These may mean something else beside a plain name, so they count only without one.
  std::string_view loose;
};

// In lower case, without the spaces and punctuation of each.
constexpr auto kNames = std::to_array<Names>({
    {kSection, "section sectionname sec",
     "block blockname sector sectorname sect area areaname zone stand"},
    {kRow, "row rowname rowlabel rownumber", "rowno rownum rownr rowletter"},
    {kSeat, "seat seatnumber seatno seatlabel", "seatnum seatnr seatname number num no nr"},
    {kSeatRange, "", "seats seatrange seatnumbers"},
    {kFirstSeat, "firstseat first fromseat seatfrom from startseat",
     "seatstart seatfirst lowseat start"},
    {kLastSeat, "lastseat last toseat seatto to endseat", "seatend seatlast highseat end"},
    {kCount, "count seatcount numberofseats numseats quantity", "qty noofseats"},
    {kStep, "step increment seatincrement", ""},
    {kRun, "run", ""},
    {kTier, "tier pricetier pricelevel category", ""},
    {kPrice, "price", "ticketprice seatprice facevalue"},
    {kMinorPrice, "priceminor pricecents", ""},
    {kCurrency, "currency currencycode", "ccy"},
    {kChannel, "channel saleschannel", ""},
    {kAccessible, "accessible", "wheelchair accessibility accessibleseat"},
    {kStanding, "standing capacity", "standingplaces standingcapacity"},
});

// These loose names need have nothing to do with seats: "No." may count the lines.
constexpr std::string_view kVagueNames = "number num no nr end";

// What a remark on a price may say. Any other word might be a unit, and so is refused.
constexpr std::string_view kMinorUnits =
    "minor pence penny pennies ct cts cent cents ¢ centime centimes centavos öre øre rappen "
    "paise grosze";
constexpr std::string_view kHarmlessWords =
    "major unit units us franc francs kr "
    "in of per each seat ticket person adult full face value gross net inc incl including ex excl "
    "excluding with without before after and vat tax taxes fee fees booking";
// In a remark on another column, these say that it holds something else than its name does.
constexpr std::string_view kCountingWords =
    "count qty quantity total range first last from to seated seats sold";

struct Heading {
  std::optional<Column> column;
  bool loose = false;
  Words remark;
  bool vague = false;
};

// What is not plain letters, such as a currency's sign, is its remark.
Heading find_name(const Words& words) {
  std::string key;
  Words rest;
  for (const std::string& word : words) {
    std::string& signs = rest.emplace_back();
    for (const char letter : word) (absl::ascii_isalnum(letter) ? key : signs) += letter;
    if (signs.empty()) rest.pop_back();
  }
  for (const auto& [column, plain, loose] : kNames) {
    if (among(plain, key) || among(loose, key))
      return {column, !among(plain, key), rest, among(kVagueNames, key)};
  }
  return {};
}

bool is_price_word(const std::string& word) {
  return among(kMinorUnits, word) || among(kHarmlessWords, word) || is_currency(word);
}

Heading read_heading(std::string_view text) {
  if (text.size() > kMaxHeadingBytes) return {};
  const Words words = words_of(text);
  // A price may name its unit without brackets, as in "Price in pence" or "price_gbp".
  if (words.size() > 1 && words[0] == "price" &&
      std::all_of(words.begin() + 1, words.end(), is_price_word)) {
    const bool plain = find_name(words).column || text.find('(') != std::string_view::npos;
    return {kPrice, !plain, {words.begin() + 1, words.end()}};
  }
  const size_t bracket = std::min(text.find_first_of("(["), text.size());
  Heading heading = find_name(words_of(text.substr(0, bracket)));
  for (std::string& word : words_of(text.substr(bracket)))
    heading.remark.push_back(std::move(word));
  // "Seat (from)" is a name, and "Price (%)" is not.
  const Heading whole = find_name(words);
  return whole.column && whole.column != heading.column ? whole : heading;
}

// Says why the column can't be read as its name alone would have it, if it can't.
std::optional<std::string> doubt_about(const Heading& heading, std::optional<unsigned> decimals) {
  const bool is_price = heading.column == kPrice || heading.column == kMinorPrice;
  for (const std::string& word : heading.remark) {
    if (!is_price) {
      if (!among(kCountingWords, word)) continue;
      if (heading.column == kCount || heading.column == kFirstSeat || heading.column == kLastSeat ||
          heading.column == kSeatRange || heading.column == kStep) {
        continue;
      }
      return fmt::format("{} changes what it means; rename it", quoted(word));
    }
    if (!is_price_word(word)) {
      return fmt::format(
          "{} could be a unit; call it \"price\" for amounts such as 49.50, or \"price minor\" for "
          "such as 4950",
          quoted(word));
    }
    if (auto doubt = doubt_about_currency(word); doubt && !decimals) return doubt;
  }
  return std::nullopt;
}

// Leaves a loose name its meaning only where no other heading gives the same thing.
void settle_loose_names(std::vector<Heading>& all) {
  const auto has = [&](Column column, bool or_loosely) {
    return std::ranges::any_of(all, [&](const Heading& heading) {
      return heading.column == column && (or_loosely || !heading.loose);
    });
  };
  const bool has_runs = std::ranges::any_of(all, [](const Heading& heading) {
    return !heading.vague && (heading.column == kSeatRange || heading.column == kFirstSeat ||
                              heading.column == kLastSeat || heading.column == kCount);
  });
  for (Heading& heading : all) {
    if (heading.column == kSeat && heading.vague && has_runs) heading = {};
  }
  const auto is_needless = [&](Column column, bool vague) {
    switch (column) {
      case kSeatRange:
        return has(kSeat, true) || has(kFirstSeat, true) || !has(kRow, true);
      case kSeat:
      case kFirstSeat:
        return has(kSeat, false) || has(kFirstSeat, false) || !has(kRow, true);
      case kLastSeat:
        return has(kLastSeat, false) || (vague && has(kSeat, true)) || has(kCount, false);
      case kPrice:
      case kMinorPrice:
        return has(kPrice, false) || has(kMinorPrice, false);
      default:
        return has(column, false);
    }
  };
  for (Heading& heading : all) {
    if (heading.column && heading.loose && is_needless(*heading.column, heading.vague))
      heading = {};
  }
}

}  // namespace

std::optional<Column> column_named(std::string_view cell) { return read_heading(cell).column; }

Columns read_headings(std::span<const std::string> headings, std::optional<unsigned> decimals) {
  std::vector<Heading> all;
  for (const std::string& text : headings) {
    Heading& heading = all.emplace_back(read_heading(text));
    const auto is_minor = [](const std::string& word) { return among(kMinorUnits, word); };
    if (heading.column == kPrice && std::ranges::any_of(heading.remark, is_minor)) {
      heading.column = kMinorPrice;
    }
  }
  settle_loose_names(all);

  Columns columns;
  for (size_t i = 0; i < all.size(); ++i) {
    columns.meanings.push_back(all[i].column);
    if (!all[i].column) continue;
    const size_t first = std::ranges::find(all, all[i].column, &Heading::column) - all.begin();
    if (first != i) {
      columns.problems.push_back(fmt::format("the columns {} and {} mean the same; rename one",
                                             quoted(headings[first]), quoted(headings[i])));
    } else if (const auto doubt = doubt_about(all[i], decimals)) {
      columns.problems.push_back(fmt::format("in the column {}, {}", quoted(headings[i]), *doubt));
    } else if (all[i].column == kPrice || all[i].column == kMinorPrice) {
      std::ranges::copy(all[i].remark, std::back_inserter(columns.price_remarks));
    }
  }
  const auto has = [&](Column column) { return std::ranges::count(columns.meanings, column) > 0; };
  const bool seated = has(kSeat) || has(kFirstSeat) || has(kSeatRange);
  if (!has(kSection)) columns.missing.emplace_back("section");
  if (!has(kRow) && (seated || !has(kStanding))) columns.missing.emplace_back("row");
  if (!seated && !has(kStanding)) columns.missing.emplace_back("seat");
  return columns;
}

}  // namespace tessera::manifest
