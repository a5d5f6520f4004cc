#include "tessera/tickets/manifest/totals.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr std::string_view kTotals =
    "total totals subtotal subtotals grandtotal gesamt insgesamt summe gesamtsumme "
    "zwischensumme ergebnis gesamtergebnis totaal subtotaal eindtotaal totale subtotale totales "
    "totaux totalt yhteensä razem celkem összesen toplam σύνολο итого итог всего "
    "合計 合计 総計 总计 總計 小計 小计 합계";
// These are in names too, as in "Soma Lounge".
constexpr std::string_view kTotalsOrNames = "sum sums somme suma soma summa";
constexpr std::string_view kAroundTotals =
    "all grand sub overall venue house general geral capacity seats places standing of";
// A name like "All areas" or "Venue capacity" may be a pass's, unless its number is a sum.
constexpr std::string_view kWholes =
    "all whole entire full combined together altogether everything capacity average "
    "alle alles tous toutes tout ensemble todos todas todo tutti tutte tutto";
constexpr std::string_view kAroundWholes =
    "area areas section sections zone zones stands tickets tiers categories the in max maximum "
    "event site hall arena stadium bereiche plätze les secteurs las los zonas i le settori";
// A name of these words alone is an area's, whatever its number.
constexpr std::string_view kAreas =
    "floor lawn pit yard terrace balcony gallery mezzanine field pitch garden bar lounge deck "
    "north south east west left right front rear upper lower";
constexpr const char* kLooksLikeTotal =
    "this looks like a total; delete the line, or if it has places of its own, rename it";

std::string is_sum(std::string_view where) {
  return fmt::format(
      "this looks like a total, since its number is the sum of the lines {}; delete it, or if it "
      "is a standing area, move it between those lines",
      where);
}

bool is_total_word(const std::string& word) { return among(kTotals, word); }
bool may_be_total_word(const std::string& word) {
  return among(kTotalsOrNames, word) || word.starts_with("total") || word.starts_with("totaal") ||
         word.starts_with("gesamt") || is_total_word(word);
}
bool is_around_total(const std::string& word) { return among(kAroundTotals, word); }

// "Total Energies Stand" is a name, and "Stalls total" or "Sum of seats" is not.
bool names_total(const std::vector<std::string>& words) {
  const auto is_for_total = [](const std::string& word) {
    return is_total_word(word) || among(kTotalsOrNames, word);
  };
  return std::ranges::any_of(words, is_for_total) &&
         (is_total_word(words.back()) || std::ranges::all_of(words, [&](const std::string& word) {
            return is_for_total(word) || is_around_total(word);
          }));
}

bool names_whole(const std::vector<std::string>& words) {
  const auto is_whole = [](const std::string& word) { return among(kWholes, word); };
  return std::ranges::any_of(words, is_whole) &&
         std::ranges::all_of(words, [&](const std::string& word) {
           return is_whole(word) || is_around_total(word) || among(kAroundWholes, word);
         });
}

bool hints_at_total(const std::vector<std::string>& words) {
  return std::ranges::any_of(words,
                             [](const std::string& word) {
                               return may_be_total_word(word) || word == "overall";
                             }) ||
         names_whole(words);
}

}  // namespace

void Totals::Sum::add(size_t count, const Terms& terms) {
  if (lines++ == 0) {
    price = terms.price;
    tier = terms.tier;
    channel = terms.channel;
  }
  if (price != terms.price) price.reset();
  if (tier != terms.tier) tier.clear();
  if (channel != terms.channel) channel.clear();
  places += count;
  prices += terms.price.value_or(0);
  takings += static_cast<double>(terms.price.value_or(0)) * static_cast<double>(count);
}

bool Totals::Sum::gives_price(api::Money wanted) const {
  const auto exact = static_cast<double>(wanted);
  const auto rounds_to_it = [&](double mean) { return std::abs(mean - exact) < 1; };
  return wanted == prices || exact == takings ||
         rounds_to_it(static_cast<double>(prices) / static_cast<double>(lines)) ||
         rounds_to_it(takings / static_cast<double>(places));
}

void Totals::begin(const Line& line) {
  suspect_.reset();
  const bool is_area = line[Column::kRow].empty() || is_number(line[Column::kStanding]);
  if (is_area || line[Column::kSection] != section_) {
    const std::vector<std::string> words = words_of(line[Column::kSection]);
    if (names_total(words) || (is_area && std::ranges::any_of(words, is_total_word)))
      throw BadLine(kLooksLikeTotal);
    for (const std::string& word : words) {
      if (among(kAreas, word)) ++uses_[word];
    }
    section_ = line[Column::kSection];
  }
  for (const Column column : {Column::kRow, Column::kSeat, Column::kFirstSeat}) {
    constexpr size_t kShortest = 3;
    if (line[column].size() < kShortest || has_digit(line[column])) continue;
    const std::vector<std::string> words = words_of(line[column]);
    if (names_total(words) || std::ranges::any_of(words, is_total_word))
      throw BadLine(kLooksLikeTotal);
  }
  for (const Column column : {Column::kTier, Column::kChannel, Column::kRun, Column::kStep}) {
    if (is_area && names_total(words_of(line[column]))) throw BadLine(kLooksLikeTotal);
  }
}

void Totals::add_seats(size_t count, const Terms& terms) {
  if (all_.lines > 0) below_first_.add(count, terms);
  running_.push_back(all_.places);
  all_.add(count, terms);
}

// Areas of 100, 100 and 200 places are common, so the number alone proves nothing.
bool Totals::could_be_total(const Area& area, const Sum& others) const {
  const Sum& own = area.own;
  if (own.places != others.places) return false;
  if (hints_at_total(area.words)) return true;
  const auto is_own = [](const std::string& name, const std::string& theirs) {
    return !is_nothing(name) && name != theirs;
  };
  if (others.lines < 2 || is_own(own.tier, others.tier) || is_own(own.channel, others.channel))
    return false;
  if (own.price && own.price != others.price) {
    if (own.prices == 0 || !others.gives_price(*own.price)) return false;
    if (own.price == others.prices) return true;
  }
  // "Floor" could be the sum of "Floor left" and "Floor right".
  return (!own.price && others.prices > 0) ||
         !std::ranges::all_of(area.words, [&](const std::string& word) {
           return uses_.contains(word) && uses_.at(word) == 1;
         });
}

void Totals::add_standing(const Line& line, uint32_t count, const Terms& terms) {
  Area area{line.number, words_of(line[Column::kSection])};
  area.own.add(count, terms);
  // With such a word, the sum of the last few lines is enough.
  if (std::ranges::any_of(area.words, may_be_total_word) && count <= all_.places &&
      std::ranges::binary_search(running_, all_.places - count)) {
    throw BadLine(kLooksLikeTotal);
  }
  if (could_be_total(area, all_) || could_be_total(area, standing_)) {
    if (hints_at_total(area.words)) throw BadLine(kLooksLikeTotal);
    if (all_.prices > 0 && (!terms.price || terms.price == all_.prices) && is_nothing(terms.tier))
      throw BadLine(is_sum("above"));
    suspect_ = line.number;
  }
  if (all_.lines == 0) first_ = std::move(area);
  standing_.add(count, terms);
  add_seats(count, terms);
}

void Totals::finish(Import& import) const {
  if (suspect_) import.problems.push_back({*suspect_, is_sum("above")});
  if (first_ && could_be_total(*first_, below_first_)) {
    import.problems.push_back(
        {first_->line, hints_at_total(first_->words) ? kLooksLikeTotal : is_sum("below")});
  }
}

}  // namespace tessera::manifest
