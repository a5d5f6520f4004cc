#include "tessera/tickets/manifest/columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/manifest/aisle_words.h"
#include "tessera/tickets/manifest/remarks.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

using enum Column;
using Words = std::vector<std::string>;

// A longer cell is a title or a note.
constexpr size_t kMaxHeadingBytes = 200;
// Each is looked at on every line.
constexpr size_t kMaxRivals = 32;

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

// With one of these, a "step" is something to climb.
constexpr std::string_view kOfStairs = "free access accessible accessibility height stair stairs";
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

bool gives_seats(std::optional<Column> column) {
  return column == kSeat || column == kSeatRange || column == kFirstSeat || column == kLastSeat ||
         column == kCount || column == kStanding;
}

// As "No. seats" or "Row capacity". `key` is the heading's words, joined.
bool names_a_size(const std::string& key) {
  constexpr auto kSizes =
      std::to_array<absl::string_view>({"seats", "places", "tickets", "capacity", "total", "qty",
                                        "quantity", "rowlength", "rowsize"});
  std::vector<std::pair<absl::string_view, absl::string_view>> known;
  for (const absl::string_view word :
       {"seating", "seat", "number", "num", "no", "nr", "of", "count", "row", "per", "in"})
    known.emplace_back(word, "");
  for (const absl::string_view word : kSizes) known.emplace_back(word, "");
  return std::ranges::any_of(
             kSizes, [&](absl::string_view word) { return absl::StrContains(key, word); }) &&
         absl::StrReplaceAll(key, known).empty();
}

// What a heading that is none of our names could still be, as "Seat thru" or "Total seats".
std::optional<Column> guess_at(std::string_view text) {
  if (text.size() > kMaxHeadingBytes) return std::nullopt;
  const Words words = words_of(text);
  std::string key = absl::StrJoin(words, "");
  // A line's second run may stand under "From 2" or "Seats.1".
  key.erase(key.find_last_not_of("0123456789") + 1);
  if (const Heading again = find_name({key});
      has_digit(text) && !again.vague && gives_seats(again.column))
    return again.column;
  const auto says = [&](std::string_view part) { return key.find(part) != std::string::npos; };
  if (says("price")) {
    constexpr auto kKinds = std::to_array<std::string_view>(
        {"code", "priceid", "band", "zone", "type", "level", "cat", "class", "group", "scale",
         "name", "note", "tier", "date"});
    if (std::ranges::any_of(kKinds, says) || names_a_charge(words)) return std::nullopt;
    return std::ranges::any_of(words, is_minor_unit) ? kMinorPrice : kPrice;
  }
  if (names_an_aisle(text)) return kRun;
  const std::string rest = absl::StrReplaceAll(key, {{"seatstep", "step"},
                                                     {"seatstart", "start"},
                                                     {"seatside", "side"},
                                                     {"seats", ""},
                                                     {"seat", ""},
                                                     {"number", ""},
                                                     {"num", ""},
                                                     {"no", ""},
                                                     {"nr", ""},
                                                     {"inrow", "of"},
                                                     {"perrow", "of"}});
  if (among("first from start starting begin low lowest min firstof", rest)) return kFirstSeat;
  if (among("last to upto thru through until end ending final high highest lastof", rest))
    return kLastSeat;
  if (rest == "max" && says("seat")) return says("seats") ? kCount : kLastSeat;
  if (among("of total totalof count qty quantity", rest) && says("seat")) return kCount;
  if (among("total places tickets", rest) || names_a_size(key)) return kCount;
  if (among("oddeven evenodd oddoreven side step interval stride incr countby", rest) ||
      says("numbering") || names_a_way_to_count(words_in_heading(text)) ||
      has_any(words, "increment") || (has_any(words, "step") && !has_any(words, kOfStairs)))
    return kStep;
  if (names_exceptions(text) || names_presence(text)) return kSeatRange;
  if (among("lastrow torow rowto endrow rowend rowthru", rest)) return kRow;
  return std::nullopt;
}

bool names_a_part(std::string_view heading) {
  if (heading.size() > kMaxHeadingBytes) return false;
  Words words = words_of(heading.substr(0, heading.find_first_of("([")));
  std::erase_if(words, [](const std::string& word) {
    return among("name code id no nr number seat seating venue", word);
  });
  if (words.empty() || names_an_aisle(heading)) return false;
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

// `named` is what the heading would mean on its own.
std::optional<RivalColumn> rival_in(size_t at, std::string_view text, const Heading& named) {
  if (!named.column) {
    const std::optional<Column> guess = guess_at(text);
    if (!guess) return std::nullopt;
    return RivalColumn{at, *guess, folded(text).find("seat") == std::string::npos,
                       guess == kRun ? read_aisle_heading(text) : AisleHeading{}};
  }
  // A second name for a section cannot double a seat, since each seat may be listed only once.
  if (named.column == kSection || (named.column == kSeat && named.vague) ||
      (is_price(named.column) && names_a_charge(named.remark))) {
    return std::nullopt;
  }
  return RivalColumn{at, *named.column, named.vague || folded(text) == "start"};
}

// A vague name is the seat's only where a seat's would stand, and if no other heading could be it.
std::optional<std::string> doubt_about_vague_seat(std::span<const std::string> headings,
                                                  const std::vector<Heading>& all, size_t seat) {
  constexpr std::string_view kAboutSeats =
      "type kind class category status note notes view description attributes";
  for (size_t at = 0; at < all.size(); ++at) {
    const Words words = words_of(headings[at]);
    const auto is_seat = [](const std::string& word) {
      return word.find("seat") != std::string::npos ||
             among("place chair position platz sitz sitzplatz siège asiento posto stoel", word);
    };
    if (all[at].column || std::ranges::none_of(words, is_seat) || among(kAboutSeats, words.back()))
      continue;
    return fmt::format(R"(the seats could be under {} or under {}; rename that one to "seat")",
                       quoted(headings[seat]), quoted(headings[at]));
  }
  if (std::ranges::find(all, kRow, &Heading::column) < all.begin() + static_cast<ptrdiff_t>(seat))
    return std::nullopt;
  return fmt::format(
      R"(the column {} could number the lines; if it has the seats, rename it to "seat")",
      quoted(headings[seat]));
}

}  // namespace

std::optional<Column> column_named(std::string_view cell) { return read_heading(cell).column; }

std::vector<std::string> words_in_heading(std::string_view heading) {
  std::string spaced;
  for (const char letter : heading.substr(0, kMaxHeadingBytes)) {
    if (absl::ascii_isupper(letter) && !spaced.empty() && absl::ascii_islower(spaced.back()))
      spaced += ' ';
    spaced += letter;
  }
  return words_of(absl::StrReplaceAll(folded(spaced),
                                      {{"only", " only"}, {"nonconsecutive", "non consecutive"}}));
}

bool names_a_way_to_count(const std::vector<std::string>& words) {
  return has_any(words,
                 "odd odds even evens oddeven evenodd parity consecutive continuous sequential "
                 "alternating") ||
         words == Words{"o", "e"} || (has_any(words, "every") && has_any(words, "other")) ||
         (has_any(words, "alternate") && (words.size() == 1 || has_any(words, "seats numbers")));
}

bool says_every_other(std::string_view cell) {
  constexpr size_t kLongest = 32;
  // Most cells end here, and a file may have millions.
  if (cell.size() > kLongest) return false;
  const std::string lower = absl::AsciiStrToLower({cell.data(), cell.size()});
  if (std::ranges::none_of(std::array{"odd", "eve", "alternating", "consecutive"},
                           [&](const char* part) { return absl::StrContains(lower, part); }))
    return false;
  Words words = words_of(cell);
  std::erase_if(words, [](const std::string& word) {
    return among("only side seats seat numbers numbered numbering nos left right house", word);
  });
  return among("odd odds even evens alternating everyother nonconsecutive",
               absl::StrJoin(words, ""));
}

bool names_exceptions(std::string_view heading) {
  Words words = words_of(heading);
  std::erase_if(words, [](const std::string& word) {
    return among("seat seats number numbers no nos for to of is", word);
  });
  return among(
      "except exception exceptions exclude excluded excluding exclusions skip skipped omit omitted "
      "missing without "
      "remove removed deleted absent kill killed kills unavailable gap gaps notsale nonexistent",
      absl::StrReplaceAll(absl::StrJoin(words, ""), {{"seats", ""}}));
}

bool names_presence(std::string_view heading) {
  return among(
      "forsale isforsale sellable issellable saleable exists available isavailable active isactive",
      letters_of(heading));
}

bool says_left_out(std::string_view cell) {
  return std::ranges::any_of(
      std::array{"kill", "killed", "removed", "deleted", "not for sale", "no seat"},
      [&](const char* said) {
        return absl::EqualsIgnoreCase({cell.data(), cell.size()}, said);
      });
}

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
      if (const auto rival = rival_in(i, headings[i], alone[i])) columns.rivals.push_back(*rival);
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
      if (const auto vague = doubt_about_vague_seat(headings, all, i))
        columns.problems.push_back({0, *vague, true});
    }
  }
  if (columns.rivals.size() > kMaxRivals) {
    columns.rivals.clear();
    columns.problems.push_back(
        {0, "too many columns could give seats or prices; delete those that should not count",
         true});
  }
  const auto has = [&](Column column) { return std::ranges::count(columns.meanings, column) > 0; };
  const bool seated = has(kSeat) || has(kFirstSeat) || has(kSeatRange);
  if (!has(kSection)) columns.missing.emplace_back("section");
  if (!has(kRow) && (seated || !has(kStanding))) columns.missing.emplace_back("row");
  if (!seated && !has(kStanding)) columns.missing.emplace_back("seat");
  return columns;
}

}  // namespace tessera::manifest
