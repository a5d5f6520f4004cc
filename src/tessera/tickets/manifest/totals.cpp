#include "tessera/tickets/manifest/totals.h"

#include <algorithm>

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr std::string_view kTotals =
    "total totals subtotal subtotals grandtotal sum sums gesamt insgesamt summe gesamtsumme "
    "zwischensumme ergebnis gesamtergebnis totaal subtotaal eindtotaal totale subtotale totales "
    "totaux "
    "somme suma soma summa totalt yhteensä razem celkem összesen toplam σύνολο итого итог всего "
    "合計 合计 総計 总计 總計 小計 小计 합계";
constexpr std::string_view kAroundTotals = "grand sub overall venue general capacity seats places";
constexpr const char* kLooksLikeTotal = "this looks like a total; delete the line";
constexpr const char* kIsSum =
    "this looks like a total, since its number is the sum of the lines above; delete it, or if it "
    "is a standing area, move it higher up";

bool is_total_word(const std::string& word) { return among(kTotals, word); }

bool mentions_total(std::string_view cell) {
  constexpr size_t kShortest = 3;
  return cell.size() >= kShortest && !is_number(cell) &&
         std::ranges::any_of(words_of(cell), is_total_word);
}

// "Total Energies Stand" is a name, and "Stalls total" or "Total seats" is not.
bool names_total(std::string_view section) {
  const std::vector<std::string> words = words_of(section);
  return is_total_word(words.back()) || std::ranges::all_of(words, [](const std::string& word) {
           return is_total_word(word) || among(kAroundTotals, word);
         });
}

}  // namespace

void Totals::begin(const Line& line) {
  suspect_.reset();
  const std::string_view section = line[Column::kSection];
  if (section != plain_section_) {
    if (!mentions_total(section)) {
      plain_section_ = section;
    } else if (line[Column::kRow].empty() || !line[Column::kStanding].empty() ||
               names_total(section)) {
      throw BadLine(kLooksLikeTotal);
    }
  }
  for (const Column column : {Column::kRow, Column::kSeat, Column::kFirstSeat}) {
    if (!has_digit(line[column]) && mentions_total(line[column])) throw BadLine(kLooksLikeTotal);
  }
}

void Totals::add_seats(size_t count, std::optional<api::Money> price) {
  all_ = {all_.lines + 1, all_.places + count};
  prices_ += price.value_or(0);
}

void Totals::add_standing(const Line& line, uint32_t count, std::optional<api::Money> price) {
  const auto is_its = [&](Sum sum) { return sum.lines > 1 && sum.places == count; };
  // Areas of 100, 100 and 200 places are common, and each has a price or a tier of its own.
  const bool is_own = !line[Column::kTier].empty() || !line[Column::kChannel].empty() ||
                      (price && (price != prices_ || prices_ == 0));
  if ((is_its(all_) || is_its(standing_)) && !is_own) {
    if (prices_ > 0) throw BadLine(kIsSum);
    suspect_ = line.number;
  }
  standing_ = {standing_.lines + 1, standing_.places + count};
  add_seats(count, price);
}

void Totals::finish(Import& import) const {
  if (suspect_) import.problems.push_back({*suspect_, kIsSum});
}

}  // namespace tessera::manifest
