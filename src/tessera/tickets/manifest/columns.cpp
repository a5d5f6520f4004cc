#include "tessera/tickets/manifest/columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/manifest/aisle_hints.h"
#include "tessera/tickets/manifest/remarks.h"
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

// Like the names for a section, these say in which part of the venue a seat is.
constexpr std::string_view kPartsOfVenues = "level floor storey deck side wing part bay box table";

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

bool names_a_part(std::string_view heading) {
  if (heading.size() > kMaxHeadingBytes) return false;
  Words words = words_of(heading.substr(0, heading.find_first_of("([")));
  std::erase_if(words, [](const std::string& word) {
    return among("name code id no nr number seat seating venue", word);
  });
  if (words.empty() || mentions_an_aisle(heading)) return false;
  const auto is_part = [](std::string word) {
    if (word.starts_with("sub")) word.erase(0, 3);
    return among(kPartsOfVenues, word) || find_name({word}).column == kSection;
  };
  const auto is_hand = [](const std::string& word) {
    return among("left right centre center l r c or leftright", word);
  };
  // The last word says what the column has, as in "House side".
  return is_part(absl::StrJoin(words, "")) || is_part(words.back()) ||
         std::ranges::all_of(words, is_hand);
}

}  // namespace

std::optional<Column> column_named(std::string_view cell) { return read_heading(cell).column; }

Columns read_headings(std::span<const std::string> headings, std::optional<unsigned> decimals) {
  std::vector<Heading> all;
  for (const std::string& text : headings) {
    Heading& heading = all.emplace_back(read_heading(text));
    if (heading.column == kPrice && std::ranges::any_of(heading.remark, is_minor_unit)) {
      heading.column = kMinorPrice;
    }
  }
  const std::vector<Heading> alone = all;
  settle_loose_names(all);

  Columns columns;
  for (size_t i = 0; i < all.size(); ++i) {
    columns.meanings.push_back(all[i].column);
    const std::optional<Column> column = all[i].column;
    if (!column) {
      if (alone[i].column == kSection || names_a_part(headings[i])) columns.parts.push_back(i);
      continue;
    }
    const size_t first = std::ranges::find(all, column, &Heading::column) - all.begin();
    if (first != i) {
      columns.problems.push_back({0, fmt::format("the columns {} and {} mean the same; rename one",
                                                 quoted(headings[first]), quoted(headings[i]))});
    } else if (const auto doubt = doubt_about(*column, headings[i], all[i].remark, decimals)) {
      columns.problems.push_back(
          {0, fmt::format("in the column {}, {}", quoted(headings[i]), *doubt), true});
    } else if (column == kSeat && has_any(all[i].remark, "odd even") &&
               std::ranges::any_of(all, [](const Heading& other) {
                 return other.column == kCount || other.column == kLastSeat;
               })) {
      columns.problems.push_back(
          {0,
           fmt::format(
               R"(the column {} could mean every other seat; rename it to "seat", and give a "step")",
               quoted(headings[i])),
           true});
    } else if (is_price(column)) {
      // Only in capitals is it the Albanian lek.
      if (headings[i].find("ALL") == std::string::npos || all[i].remark.size() > 1)
        std::erase(all[i].remark, "all");
      std::ranges::copy(all[i].remark, std::back_inserter(columns.price_remarks));
    } else if (column == kSeat && all[i].vague) {
      columns.seat_is_vague = true;
      // It is the seat's only where a seat's would stand, which is after the row.
      if (std::ranges::count(columns.meanings, kRow) > 0) continue;
      columns.problems.push_back(
          {0,
           fmt::format(
               R"(the column {} could number the lines; if it has the seats, rename it to "seat")",
               quoted(headings[i])),
           true});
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
