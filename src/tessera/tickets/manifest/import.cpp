#include "tessera/tickets/manifest/import.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/api/addition.h"
#include "tessera/tickets/compare/likeness.h"
#include "tessera/tickets/manifest/adjacency.h"
#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/readings.h"
#include "tessera/tickets/manifest/text.h"
#include "tessera/tickets/manifest/totals.h"

namespace tessera::manifest {
namespace {

std::string_view label(std::string_view what, std::string_view cell) {
  if (cell.empty()) throw BadLine(fmt::format("the {} is empty", what));
  if (std::ranges::any_of(cell, [](char c) { return absl::ascii_iscntrl(c); })) {
    throw BadLine(
        fmt::format("the {} {} has a line break or another control character", what, quoted(cell)));
  }
  if (is_spoilt(cell)) {
    throw BadLine(fmt::format("the {} {} is a spreadsheet's error or exponent; type it as text",
                              what, quoted(cell)));
  }
  // A dash is what some venues have for a row.
  if (what != "row" && what != "tier" && std::ranges::all_of(cell, absl::ascii_ispunct)) {
    throw BadLine(fmt::format("the {} {} has no letter or digit", what, quoted(cell)));
  }
  if (cell.size() > api::kMaxLabelBytes) {
    throw BadLine(
        fmt::format("the {} {} is longer than {} bytes", what, quoted(cell), api::kMaxLabelBytes));
  }
  return cell;
}

// What exports put in the row's cell of a standing area.
bool is_no_row(std::string_view row) {
  constexpr auto kNames = std::to_array<std::string_view>({"", "-", "n/a", "ga", "standing"});
  return std::ranges::count(kNames, folded(row)) > 0;
}

// Empty for the general sale. An accessible place is never part of another channel's best seats.
std::string_view channel_in(const Line& line) {
  constexpr auto kNone =
      std::to_array<std::string_view>({"", "-", "n/a", "none", "no", "n", "false", "0"});
  constexpr auto kYes = std::to_array<std::string_view>(
      {"yes", "y", "true", "1", "x", "✓", "accessible", "wheelchair", "companion"});
  constexpr auto kGeneral =
      std::to_array<std::string_view>({"public", "general", "general sale", "open"});
  if (line[Column::kAccessible].empty() && line[Column::kChannel].empty()) return {};
  const std::string accessible = folded(line[Column::kAccessible]);
  if (std::ranges::count(kYes, accessible) > 0) return "accessible";
  if (std::ranges::count(kNone, accessible) == 0) {
    throw BadLine(fmt::format("the accessible cell {} is neither yes nor no",
                              quoted(line[Column::kAccessible])));
  }
  const std::string channel = folded(line[Column::kChannel]);
  if (std::ranges::count(kNone, channel) + std::ranges::count(kGeneral, channel) > 0) return {};
  return channel == "accessible" ? "accessible" : line[Column::kChannel];
}

// Things by name, in order of first appearance. Names that look alike are nearly always one name
// typed twice, and would silently split a row or a section, so they are refused.
template <class T>
class Named {
 public:
  struct Item {
    std::string name;
    size_t line = 0;
    T value{};
  };

  size_t find_or_add(std::string_view what, std::string_view name, size_t line) {
    if (recent_ < items_.size() && items_[recent_].name == name) return recent_;
    const auto [found, added] =
        by_name_.try_emplace(compare::likeness(label(what, name)), items_.size());
    if (added) items_.push_back({std::string(name), line});
    recent_ = found->second;
    if (const Item& item = items_[recent_]; appearance(item.name) != appearance(name)) {
      throw BadLine(fmt::format("the {} {} differs only in letter case or form from {} on line {}",
                                what, quoted(name), quoted(item.name), item.line));
    }
    return recent_;
  }
  Item& at(std::string_view what, std::string_view name, size_t line) {
    return items_[find_or_add(what, name, line)];
  }
  [[nodiscard]] size_t line_of(std::string_view name) const {
    return items_[by_name_.at(compare::likeness(name))].line;
  }
  std::vector<Item>& items() { return items_; }

 private:
  std::vector<Item> items_;
  absl::flat_hash_map<std::string, size_t> by_name_;
  size_t recent_ = 0;
};

// Equal for seats that look alike, but that "1" and "01" are two seats.
std::string seat_key(std::string_view seat) {
  const std::string plain =
      std::ranges::all_of(seat, absl::ascii_isascii) ? std::string(seat) : folded(seat);
  char padding = 0;
  bool in_number = false;
  for (size_t at = 0; at < plain.size(); ++at) {
    if (plain[at] == '0' && !in_number && absl::ascii_isdigit(plain[at + 1])) {
      ++padding;
    } else {
      in_number = absl::ascii_isdigit(plain[at]);
    }
  }
  return compare::likeness(seat) + padding;
}

// Seats that the file lists together.
struct Stretch {
  api::Row row;
  bool one_by_one = false;
  bool named = false;    // A `run` cell says that they adjoin, whatever their labels.
  bool is_side = false;  // It was cut from a longer one, at a change of side.
};

struct RowDraft {
  std::vector<Stretch> stretches;
  std::optional<std::string> open_run;  // The `run` cell, while single seats may join the last.
  absl::flat_hash_map<std::string, size_t> line_of_seat;     // By seat_key.
  absl::flat_hash_map<std::string, size_t> channel_of_seat;  // Only for those that have one.
};

// The parts of a row between these places in it.
std::vector<api::Row> cut(const api::Row& row, std::vector<size_t> ends) {
  ends.push_back(row.seats.size());
  std::vector<api::Row> parts;
  auto start = row.seats.begin();
  for (const size_t end : ends) {
    const auto stop = row.seats.begin() + static_cast<ptrdiff_t>(end);
    parts.push_back({row.label, row.tier, {std::exchange(start, stop), stop}});
  }
  return parts;
}

// The whole row shows its sides, since a tier may have as little of it as the 6 7 of 2 4 6 7 9.
std::vector<Stretch> with_sides_apart(const std::vector<Stretch>& stretches) {
  std::vector<std::string> seats;
  for (const Stretch& stretch : stretches)
    seats.insert(seats.end(), stretch.row.seats.begin(), stretch.row.seats.end());
  const std::vector<size_t> changes = find_changes_of_side(seats);
  auto change = changes.begin();
  std::vector<Stretch> sides;
  size_t first = 0;
  for (const auto& [row, one_by_one, named, is_side] : stretches) {
    std::vector<size_t> ends;
    for (; change != changes.end() && *change < first + row.seats.size(); ++change) {
      if (*change > first && one_by_one && !named) ends.push_back(*change - first);
    }
    for (api::Row& side : cut(row, ends))
      sides.push_back({std::move(side), one_by_one, named, !ends.empty()});
    first += row.seats.size();
  }
  return sides;
}

void append_runs(const std::vector<Stretch>& stretches, std::vector<api::Row>& runs) {
  const bool has_ones = std::ranges::any_of(stretches, [](const Stretch& stretch) {
    return stretch.one_by_one && counts_in_ones(stretch.row.seats, stretch.is_side);
  });
  for (const auto& [row, one_by_one, named, is_side] : stretches) {
    std::vector<size_t> gaps;
    if (one_by_one && !named) gaps = find_gaps(row.seats, has_ones);
    for (api::Row& run : cut(row, gaps)) runs.push_back(std::move(run));
  }
}

// Exports with a line for each seat may still fill in its last seat and its count.
bool is_one_seat(const Line& line) {
  const std::string_view last = line[Column::kLastSeat];
  const std::string_view count = line[Column::kCount];
  return !line[Column::kSeat].empty() && (last.empty() || last == line[Column::kSeat]) &&
         (count.empty() || parse_count("count", count, api::kMaxSeats) == 1);
}

// Notes the rows and the single seats whose cells seem to name several.
void review_labels(Named<RowDraft>& rows, Import& import) {
  const auto note = [&](size_t line, std::string message) {
    if (import.problems.size() < kMaxProblems)
      import.problems.push_back({line, std::move(message)});
  };
  std::vector<std::string_view> names;
  for (const auto& [name, line, row] : rows.items()) {
    names.emplace_back(name);
    std::vector<std::string_view> seats;
    for (const Stretch& stretch : row.stretches) {
      if (!stretch.one_by_one) continue;
      seats.insert(seats.end(), stretch.row.seats.begin(), stretch.row.seats.end());
    }
    for (const std::string_view seat : find_several(seats)) {
      note(row.line_of_seat.at(seat_key(seat)),
           fmt::format("the seat {} looks like several seats, or a date; call the column \"seats\" "
                       "if it holds "
                       "ranges such as 1-20, or give each seat a line",
                       quoted(seat)));
    }
  }
  const auto seats_of = [&](size_t row) {
    std::vector<std::string_view> seats;
    for (const auto& [seat, line] : rows.items()[row].value.line_of_seat) seats.emplace_back(seat);
    return seats;
  };
  for (const std::string_view name : find_several(names, seats_of)) {
    note(rows.line_of(name),
         fmt::format("the row {} looks like several rows, or a date; give each its own lines",
                     quoted(name)));
  }
}

// Gathers lines into a manifest.
class Draft {
 public:
  Draft(const ImportOptions& options, Import& import) : options_(options), import_(import) {}

  void add(const Line& line) {
    totals_.begin(line);
    const bool seated = !line[Column::kSeat].empty() || !line[Column::kFirstSeat].empty() ||
                        !line[Column::kSeatRange].empty();
    const std::string_view standing = line[Column::kStanding];
    if (seated) {
      if (standing.empty() || standing == "0") return add_seats(line);
      throw BadLine("the line has both seats and standing places; give each a line");
    }
    if (standing.empty()) {
      throw BadLine("the line has no seat, first seat or number of standing places");
    }
    add_pool(line);
  }

  void finish() {
    totals_.finish(import_);
    api::Manifest& manifest = import_.manifest;
    manifest.terms = options_.terms;
    manifest.decimals = decimals_of(options_);
    for (auto& [name, line, price] : tiers_.items()) {
      if (!price) price = options_.default_price;
      if (!price) {
        import_.problems.push_back(
            {line, fmt::format("the tier {} has no price; add a price column, "
                               "or give a price with the import",
                               quoted(name))});
      }
      manifest.tiers.push_back({name, price.value_or(0)});
    }
    for (const auto& [name, price] : options_.prices) {
      if (std::ranges::count(manifest.tiers, name, &api::Tier::name) > 0) continue;
      import_.problems.push_back(
          {0, fmt::format("the file has no tier {} to price", quoted(name))});
    }
    for (const auto& [name, line, shares] : channels_.items()) {
      api::Channel& channel = manifest.channels.emplace_back(api::Channel{name});
      for (const auto& [pool, count] : shares) channel.standing.push_back({pool, count});
    }
    for (auto& item : pools_.items()) manifest.pools.push_back(std::move(item.value));
    finish_sections();
  }

 private:
  void finish_sections() {
    api::Manifest& manifest = import_.manifest;
    api::SeatNumber number = 0;
    bool has_sides = false;
    for (auto& [name, line, rows] : sections_.items()) {
      std::vector<api::Row>& runs = manifest.sections.emplace_back(api::Section{name}).rows;
      review_labels(rows, import_);
      for (const auto& row : rows.items()) {
        const std::vector<Stretch> sides = with_sides_apart(row.value.stretches);
        has_sides |= sides.size() > row.value.stretches.size();
        append_runs(sides, runs);
        for (const Stretch& stretch : sides) {
          for (const std::string& seat : stretch.row.seats) {
            const auto channel = row.value.channel_of_seat.find(seat);
            if (channel != row.value.channel_of_seat.end())
              append_run(manifest.channels[channel->second].seats, {number, 1});
            ++number;
          }
        }
      }
    }
    if (!has_sides) return;
    auto section = import_.older_reading.emplace(manifest).sections.begin();
    for (auto& item : sections_.items()) {
      std::vector<api::Row>& runs = section++->rows;
      runs.clear();
      for (const auto& row : item.value.items()) append_runs(row.value.stretches, runs);
    }
  }

  // For a cell that means nothing on this kind of line.
  void pass_over(const Line& line, Column column, std::string_view kind) {
    if (line[column].empty()) return;
    ignore(fmt::format("{}, on lines of {}", line.headings.at(static_cast<size_t>(column)), kind),
           import_);
  }

  std::optional<api::Money> price_of(const Line& line) {
    std::optional<api::Money> price;
    if (!line[Column::kPrice].empty()) {
      price = price_in(line[Column::kPrice], options_);
      if (decimals_of(options_) == 0) marks_.check(line[Column::kPrice], *price, line.number);
    }
    if (!line[Column::kMinorPrice].empty()) {
      if (price) throw BadLine("the line has a price in both major and minor units");
      price = parse_minor_price(line[Column::kMinorPrice]);
      marks_.check(line[Column::kMinorPrice], *price, line.number);
    }
    return price;
  }

  uint16_t tier_of(const Line& line, std::optional<api::Money> price) {
    std::string name(line[Column::kTier]);
    if (name.empty()) name = price ? fmt::format("P{}", *price) : "standard";

    const size_t tier = tiers_.find_or_add("tier", name, line.number);
    auto& known = tiers_.items()[tier];
    if (const auto given = options_.prices.find(known.name); given != options_.prices.end()) {
      known.value = given->second;
    } else if (price && !known.value) {
      known.line = line.number;
      known.value = price;
    } else if (price && price != known.value) {
      throw BadLine(
          fmt::format("the tier {} has another price on line {}", quoted(name), known.line));
    }
    if (tier >= api::kMaxTiers) {
      throw BadLine(fmt::format("an event has at most {} tiers", api::kMaxTiers));
    }
    return tier;
  }

  std::optional<size_t> channel_of(const Line& line) {
    const std::string_view name = channel_in(line);
    codes_.check(line[Column::kChannel], name.empty(), line.number);
    if (name.empty()) return std::nullopt;
    const size_t channel = channels_.find_or_add("channel", name, line.number);
    if (channel >= api::kMaxChannels)
      throw BadLine(fmt::format("an event has at most {} channels", api::kMaxChannels));
    return channel;
  }

  // A pool has a line for each of its channels.
  void add_pool(const Line& line) {
    const uint32_t capacity =
        parse_count("number of standing places", line[Column::kStanding], api::kMaxStanding);
    if (!is_no_row(line[Column::kRow]) || !line[Column::kLastSeat].empty()) {
      throw BadLine(fmt::format(
          "the line has a row or a last seat, but a capacity means standing places; for {} seats "
          "give a first seat and a count, and for standing places leave the row empty",
          capacity));
    }
    if (const std::string_view count = line[Column::kCount];
        !count.empty() && count != "0" && count != line[Column::kStanding]) {
      throw BadLine(fmt::format("the line has {} standing places, but a count of {}", capacity,
                                quoted(count)));
    }
    const std::optional<api::Money> price = price_of(line);
    totals_.add_standing(line, capacity, {price, line[Column::kTier], channel_in(line)});
    pass_over(line, Column::kStep, "standing places");
    pass_over(line, Column::kRun, "standing places");
    const size_t number = pools_.find_or_add("section", line[Column::kSection], line.number);
    auto& pool = pools_.items()[number];
    const std::optional<size_t> channel = channel_of(line);
    if (const auto [first, added] = pool_lines_.try_emplace({number, channel}, line.number);
        !added) {
      throw BadLine(fmt::format("{} already has standing places, on line {}", quoted(pool.name),
                                first->second));
    }
    if (pools_.items().size() > api::kMaxPools) {
      throw BadLine(
          fmt::format("an event has at most {} pools of standing places", api::kMaxPools));
    }
    const uint16_t tier = tier_of(line, price);
    if (pool.value.capacity > 0 && pool.value.tier != tier) {
      throw BadLine(fmt::format("{} has another tier on line {}", quoted(pool.name), pool.line));
    }
    pool.value = {pool.name, tier, pool.value.capacity + capacity};
    if (channel) channels_.items()[*channel].value[number] = capacity;
  }

  void add_seats(const Line& line) {
    if (seats_ > api::kMaxSeats) return;  // Reported once, and the rest would only use memory.
    const bool is_run = !is_one_seat(line);
    if (!line[Column::kFirstSeat].empty() && !line[Column::kSeat].empty()) {
      throw BadLine("the line has both a seat and a first seat");
    }
    auto& section = sections_.at("section", line[Column::kSection], line.number);
    auto& [row_name, first_line, row] = section.value.at("row", line[Column::kRow], line.number);
    const std::optional<api::Money> price = price_of(line);
    const uint16_t tier = tier_of(line, price);
    const std::optional<size_t> channel = channel_of(line);
    for (const Column column : {Column::kSeat, Column::kFirstSeat, Column::kSeatRange}) {
      if (!line[column].empty()) label("seat", line[column]);
    }
    std::vector<std::string> seats =
        is_run ? expand_run(line) : std::vector{std::string(line[Column::kSeat])};
    seats_ += seats.size();
    totals_.add_seats(seats.size(), {price, line[Column::kTier], channel_in(line)});
    pass_over(line, is_run ? Column::kRun : Column::kStep, is_run ? "runs" : "single seats");
    if (seats_ > api::kMaxSeats) {
      throw BadLine(fmt::format("an event has at most {} seats", api::kMaxSeats));
    }

    if (is_run || row.open_run != line[Column::kRun] || row.stretches.back().row.tier != tier) {
      row.stretches.push_back({{row_name, tier}, !is_run, !line[Column::kRun].empty()});
    }
    row.open_run = is_run ? std::nullopt : std::optional<std::string>(line[Column::kRun]);
    for (std::string& seat : seats) {
      const auto [first, added] = row.line_of_seat.try_emplace(seat_key(seat), line.number);
      if (!added) {
        throw BadLine(fmt::format("section {}, row {}, seat {} is already on line {}",
                                  quoted(line[Column::kSection]), quoted(line[Column::kRow]),
                                  quoted(seat), first->second));
      }
      if (channel) row.channel_of_seat[seat] = *channel;
      row.stretches.back().row.seats.push_back(std::move(seat));
    }
  }

  const ImportOptions& options_;
  Import& import_;
  Named<Named<RowDraft>> sections_;
  Named<std::optional<api::Money>> tiers_;
  Named<api::Pool> pools_;
  Named<std::map<uint16_t, uint32_t>> channels_;  // With their shares of the pools.
  std::map<std::pair<size_t, std::optional<size_t>>, size_t> pool_lines_;  // By pool and channel.
  size_t seats_ = 0;
  Totals totals_;
  PriceMarks marks_;
  ChannelCodes codes_;
};

}  // namespace

ImportOptions options_for_adding_to(const api::Manifest& event) {
  return {.default_price = api::kPriceAsItIs,
          .decimals = event.decimals,
          .decimals_assumed = event.decimals_assumed,
          .adding = true};
}

api::Money price_in(std::string_view text, const ImportOptions& options) {
  if (options.decimals_assumed) {
    throw BadLine(
        "the event was created without its currency's decimals; state them first by amending "
        "its decimals, as 2 for euros or 0 for yen");
  }
  if (!options.decimals && sign_of(text) == "¥") {
    throw BadLine(fmt::format(
        "the price {} could be in yen or in yuan; give the decimals with the import, as 0 or 2",
        quoted(text)));
  }
  return parse_price(text, decimals_of(options));
}

std::string describe(const Problem& problem) {
  return problem.line == 0 ? problem.message
                           : fmt::format("line {}: {}", problem.line, problem.message);
}

Import import_csv(std::string_view text, const ImportOptions& options) {
  if (text.size() > kMaxCsvBytes) {
    return {.problems = {{0, fmt::format("the file is over {} MiB", kMaxCsvBytes / kMiB)}}};
  }
  if (options.decimals > api::kMaxDecimals) {
    return {
        .problems = {{0, fmt::format("a currency has at most {} decimals", api::kMaxDecimals)}}};
  }
  Import import;
  Draft draft(options, import);
  read_table(
      text, options, [&](const Line& line) { draft.add(line); }, import);
  draft.finish();
  if (import.problems.empty()) {
    for (std::string& message : api::validate(import.manifest)) {
      import.problems.push_back({0, std::move(message)});
    }
  }
  std::ranges::stable_sort(import.problems, {}, &Problem::line);
  return import;
}

}  // namespace tessera::manifest
