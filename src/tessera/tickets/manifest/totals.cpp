#include "tessera/tickets/manifest/totals.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "tessera/tickets/compare/namesakes.h"
#include "tessera/tickets/manifest/cells.h"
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
// A name like "All areas" or "Venue capacity" may be a pass's, unless another line has its size.
constexpr std::string_view kWholes =
    "all overall whole entire full combined together altogether everything capacity "
    "alle alles tous toutes tout ensemble todos todas todo tutti tutte tutto";
constexpr const char* kLooksLikeTotal =
    "this looks like a total; delete the line, or if it has places of its own, rename it";

bool is_total_word(const std::string& word) { return among(kTotals, word); }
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

bool hints_at_total(std::string_view name) {
  return std::ranges::any_of(words_of(name), [](const std::string& word) {
    return among(kWholes, word) || among(kTotalsOrNames, word) || word.starts_with("total") ||
           word.starts_with("totaal") || word.starts_with("gesamt");
  });
}

using Part = Totals::Part;

struct Sum {
  size_t lines = 0;
  uint64_t places = 0;

  void add(const Part& part) {
    lines += part.lines;
    places += part.places;
  }
  // Two areas of one size are no sum.
  [[nodiscard]] bool is(uint64_t number) const { return lines > 1 && places == number; }
};

// All that a sheet may sum its lines by, in the words of a message.
std::set<std::string> headings_of(const Part& part) {
  std::set<std::string> kinds{"", fmt::format(" of its tier\n{}", part.tier),
                              fmt::format(" of its channel\n{}", part.channel)};
  for (const std::string& word : words_of(part.section))
    kinds.insert(fmt::format(" with {} in their section", quoted(word)));
  return kinds;
}

// The sums that a sheet may have beside its lines.
class Sums {
 public:
  explicit Sums(std::span<const Part> parts) : parts_(parts) {
    for (const Part& part : parts) {
      if (!part.row.empty()) sections_[part.section].add(part);
      alike_[{part.section, part.tier, part.channel, part.row.empty()}].add(part);
    }
    for (const auto& [name, sum] : sections_) {
      if (sum.lines > 1) section_by_size_.try_emplace(sum.places, name);
    }
    for (const auto& [key, sum] : alike_) {
      const auto& [section, tier, channel, is_standing] = key;
      const Part all{0,        std::string(section), "", tier, std::string(channel), sum.places,
                     sum.lines};
      for (const std::string& heading : headings_of(all))
        headed_[heading].at(is_standing ? 1 : 0).add(all);
    }
  }

  // What the number of a line of standing places is the sum of, if anything.
  [[nodiscard]] std::optional<std::string> explain_pool(size_t at) const {
    const Part& pool = parts_[at];
    if (auto summed = explain(pool, pool.places)) return summed;
    if (sums_its_neighbours(at, -1)) return "the lines above";
    if (sums_its_neighbours(at, 1)) return "the lines below";
    return std::nullopt;
  }

  // For a number that the part has in one of its cells.
  [[nodiscard]] std::optional<std::string> explain(const Part& part, uint64_t number) const {
    if (const auto found = section_by_size_.find(number);
        found != section_by_size_.end() && (part.row.empty() || found->second != part.section)) {
      return fmt::format("the seats of section {}", quoted(found->second));
    }
    for (const std::string& heading : headings_of(part)) {
      auto [seated, standing] = headed_.at(heading);
      Sum& own = part.row.empty() ? standing : seated;
      own = {own.lines - part.lines, own.places - part.places};
      const Sum both{seated.lines + standing.lines, seated.places + standing.places};
      // A section's total may have only one run to sum.
      const bool is_namesake =
          part.row.empty() && heading.starts_with(" with") && seated.places == number;
      const bool sums_one = part.row.empty() && hints_at_total(part.section) &&
                            (seated.places == number || standing.places == number);
      if (sums_one || seated.is(number) || standing.is(number) || both.is(number) || is_namesake)
        return "other lines" + heading.substr(0, heading.find('\n'));
    }
    return std::nullopt;
  }

  [[nodiscard]] size_t lines_of(std::string_view section) const {
    return sections_.at(section).lines;
  }

 private:
  // Whole sections and pools count, since single seats could be summed to any number.
  [[nodiscard]] bool sums_its_neighbours(size_t at, ptrdiff_t direction) const {
    const uint64_t number = parts_[at].places;
    Sum sum;
    for (size_t last = at + direction; last < parts_.size() && sum.places < number;
         last += direction) {
      sum.add(parts_[last]);
      const size_t next = last + direction;
      if (sum.is(number)) {
        return next >= parts_.size() || parts_[last].row.empty() || parts_[next].row.empty() ||
               parts_[next].section != parts_[last].section;
      }
    }
    return false;
  }

  std::span<const Part> parts_;
  std::map<std::string_view, Sum> sections_;  // Their seats.
  std::map<uint64_t, std::string_view> section_by_size_;
  std::map<std::tuple<std::string_view, uint16_t, std::string_view, bool>, Sum> alike_;
  absl::flat_hash_map<std::string, std::array<Sum, 2>> headed_;  // Seated, and standing.
};

// A seated line that is alone in its row may have a sum in the seat's cell, or be a run of that
// length. Its row then has a word, a dash or another sum in place of a letter.
bool is_seated_total(const Part& part, const Sums& sums) {
  const bool is_alone = sums.lines_of(part.section) == 1;
  if (is_alone && part.section == "0" && part.row == "0") return true;  // Formulas without input.
  const bool is_word = is_nothing(part.row) ||
                       (part.row.size() > 2 && !has_digit(part.row) && part.row[0] != part.row[1]);
  if (is_alone && std::ranges::any_of(words_of(part.section), is_total_word))
    return sums.explain(part, part.seat.value_or(part.places)) || part.seat > 1;
  const bool is_count = is_alone && is_number(part.row) && (part.seat || part.row != "1");
  // Rows such as "Front" are often as long as a box.
  const bool is_plain_run =
      !part.seat &&
      among("front middle centre center rear back left right side upper lower", folded(part.row));
  return (is_word || is_count) && !is_plain_run &&
         sums.explain(part, part.seat.value_or(part.places));
}

}  // namespace

void Totals::begin(const Line& line) {
  const bool is_area = line[Column::kRow].empty() || is_number(line[Column::kStanding]);
  if (is_area || line[Column::kSection] != section_) {
    const std::vector<std::string> words = words_of(line[Column::kSection]);
    if (names_total(words) || (is_area && std::ranges::any_of(words, is_total_word)))
      throw BadLine(kLooksLikeTotal);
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

void Totals::add(const Line& line, const Places& places) {
  const bool is_pool = places.seats.empty();
  Part part{.line = line.number,
            .section = std::string(line[Column::kSection]),
            .row = std::string(is_pool ? "" : line[Column::kRow]),
            .tier = places.tier,
            .channel = std::string(places.channel),
            .places = places.count(),
            .is_more = is_pool && without_more(line[Column::kStanding]) != line[Column::kStanding]};
  if (places.seats.size() == 1) part.seat = parse_digits(line[Column::kSeat]);
  const auto terms_of = [](const Part& one) {
    return std::tie(one.section, one.row, one.tier, one.channel);
  };
  if (is_pool || parts_.empty() || terms_of(parts_.back()) != terms_of(part))
    return parts_.push_back(std::move(part));
  parts_.back().places += part.places;
  ++parts_.back().lines;
}

void Totals::finish(const api::Manifest* event, Import& import) const {
  using RowName = std::pair<std::string_view, std::string_view>;
  absl::flat_hash_map<RowName, size_t> lines;
  uint64_t places = 0;
  for (const Part& part : parts_) {
    lines[{part.section, part.row}] += part.lines;
    places += part.places;
  }
  // Such a file is refused for its size, and the search for sums grows with that.
  if (places > api::kMaxSeats + api::kMaxStanding) return;
  // A file of only new places may have the sums of the whole venue.
  std::vector<Part> venue = parts_;
  std::set<RowName> present;
  const auto note_present = [&](const std::string& section, std::string_view row, size_t count) {
    present.emplace(section, row);
    if (!lines.contains({section, row}))
      venue.push_back({0, section, std::string(row), api::kMaxTiers, "", count});
  };
  if (event != nullptr) {
    for (const api::Section& section : event->sections) {
      for (const api::Row& row : section.rows)
        note_present(section.name, row.label, row.seats.size());
    }
    for (const api::Pool& pool : event->pools) note_present(pool.name, "", pool.capacity);
  }

  const Sums of_file(parts_);
  const Sums of_venue(venue);
  for (size_t at = 0; at < parts_.size(); ++at) {
    const Part& part = parts_[at];
    if (part.is_more || present.contains({part.section, part.row})) continue;
    if (!part.row.empty()) {
      if (lines.at({part.section, part.row}) == 1 && is_seated_total(part, of_file)) {
        doubt(import, part.line,
              "this looks like a total; delete the line, or if it has seats of its own, give its "
              "row a letter or its seats a line each");
      }
      continue;
    }
    std::optional<std::string> summed = of_file.explain_pool(at);
    if (!summed) summed = of_venue.explain(part, part.places);
    if (!summed) continue;
    doubt(import, part.line,
          fmt::format("this looks like a total, since {0} is the sum of {1}; delete the line, or "
                      "if it is a standing area, write its size as \"{0} more\"",
                      part.places, *summed));
  }
}

void review_totals(const api::Manifest* event, const std::set<std::string>& more_pools,
                   Import& import) {
  const std::set<std::string> namesakes = compare::namesake_pools(import.manifest);
  for (const api::Pool& pool : import.manifest.pools) {
    if (event != nullptr && std::ranges::count(event->pools, pool.name, &api::Pool::name) > 0)
      continue;
    const bool is_called_so = names_total(words_of(pool.name));
    if (is_called_so || (namesakes.contains(pool.name) && !more_pools.contains(pool.name))) {
      doubt(import, 0,
            fmt::format("the pool {} looks like a total; delete it, or if it has places of its "
                        "own, {}",
                        quoted(pool.name), is_called_so ? "rename it" : "give it \"more\": true"));
    }
  }
}

}  // namespace tessera::manifest
