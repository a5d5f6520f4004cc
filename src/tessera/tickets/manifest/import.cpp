#include "tessera/tickets/manifest/import.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/base/codec.h"
#include "tessera/compat/manifest/older_runs.h"
#include "tessera/tickets/api/addition.h"
#include "tessera/tickets/manifest/adjacency.h"
#include "tessera/tickets/manifest/aisle_hints.h"
#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/currency.h"
#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/named.h"
#include "tessera/tickets/manifest/readings.h"
#include "tessera/tickets/manifest/review.h"
#include "tessera/tickets/manifest/text.h"
#include "tessera/tickets/manifest/totals.h"

namespace tessera::manifest {
namespace {

// What exports put in the row's cell of a standing area.
bool is_no_row(std::string_view row) {
  constexpr auto kNames = std::to_array<std::string_view>({"", "-", "n/a", "ga", "standing"});
  return std::ranges::count(kNames, folded(row)) > 0;
}

// Empty for the general sale. An accessible place is never part of another channel's best seats.
std::string_view channel_in(const Line& line) {
  constexpr auto kNone =
      std::to_array<std::string_view>({"", "-", "n/a", "none", "no", "n", "false", "0"});
  constexpr auto kGeneral =
      std::to_array<std::string_view>({"public", "general", "general sale", "open"});
  if (line[Column::kAccessible].empty() && line[Column::kChannel].empty()) return {};
  const std::string accessible = folded(line[Column::kAccessible]);
  if (says_accessible(accessible)) return kAccessibleChannel;
  if (std::ranges::count(kNone, accessible) == 0) {
    throw BadLine(fmt::format("the accessible cell {} is neither yes nor no",
                              quoted(line[Column::kAccessible])));
  }
  const std::string channel = folded(line[Column::kChannel]);
  if (std::ranges::count(kNone, channel) + std::ranges::count(kGeneral, channel) > 0) return {};
  return channel == kAccessibleChannel ? kAccessibleChannel : line[Column::kChannel];
}

struct RowDraft {
  std::vector<Stretch> stretches;
  std::optional<std::string> open_run;  // The `run` cell, while single seats may join the last.
  Digest part;                          // Of its last line's, which may be long.
  AisleHints aisles;
  absl::flat_hash_set<std::string_view> present;             // The event's seats in this row.
  absl::flat_hash_map<std::string, size_t> line_of_seat;     // By seat_key.
  absl::flat_hash_map<std::string, size_t> channel_of_seat;  // Only for those that have one.
};

std::string several_seats(std::string_view seat) {
  return fmt::format(
      "the seat {} looks like several seats, or a date; call the column \"seats\" "
      "if it holds "
      "ranges such as 1-20, or give each seat a line",
      quoted(seat));
}

// Notes the rows and the single seats whose cells seem to name several.
void review_labels(Named<RowDraft>& rows, Import& import) {
  std::vector<std::string_view> names;
  absl::flat_hash_set<std::string_view> present;
  for (const auto& [name, line, row] : rows.items()) {
    names.emplace_back(name);
    if (!row.present.empty()) present.insert(name);
    std::vector<std::string_view> seats;
    for (const Stretch& stretch : row.stretches) {
      if (!stretch.one_by_one) continue;
      seats.insert(seats.end(), stretch.row.seats.begin(), stretch.row.seats.end());
    }
    const bool has_numbers = std::ranges::any_of(seats, has_digit);
    for (const std::string_view seat : seats) {
      if (!has_numbers || has_digit(seat) || row.present.contains(seat) ||
          !among("aisle gangway walkway gap space empty pillar stairs steps", letters_of(seat)))
        continue;
      doubt(import, row.line_of_seat.at(seat_key(seat)),
            fmt::format("{} seems to be no seat; delete the line and mark the gap in a column "
                        "\"run\", or if it is a seat, give it as a first seat with a count of 1",
                        quoted(seat)));
    }
    for (const std::string_view seat : find_several(seats)) {
      if (!row.present.contains(seat))
        doubt(import, row.line_of_seat.at(seat_key(seat)), several_seats(seat));
    }
  }
  const auto seats_of = [&](size_t row) {
    std::vector<std::string_view> seats;
    for (const auto& [seat, line] : rows.items()[row].value.line_of_seat) seats.emplace_back(seat);
    return seats;
  };
  for (const std::string_view name : find_several(names, seats_of)) {
    if (present.contains(name)) continue;
    doubt(import, rows.line_of(name),
          fmt::format("the row {} looks like several rows, or a date; give each its own lines",
                      quoted(name)));
  }
}

// A file without a column for standing places may give their number as a seat. Tickets that are
// numbered follow each other.
void review_standing_row(std::string_view name, const RowDraft& row, Import& import) {
  if (name.size() > kMaxWordedBytes ||
      !among("ga standing generaladmission standingroom sro unreserved", letters_of(name)))
    return;
  for (const Stretch& stretch : row.stretches) {
    if (!stretch.one_by_one) continue;
    for (const std::string& seat : stretch.row.seats) {
      const uint64_t number = parse_digits(seat).value_or(0);
      const auto has = [&](uint64_t other) {
        return row.line_of_seat.contains(seat_key(fmt::format("{:0{}}", other, seat.size()))) ||
               row.line_of_seat.contains(std::to_string(other));
      };
      if (number < 2 || has(number - 1) || has(number + 1) || has(number - 2) || has(number + 2))
        continue;
      doubt(import, row.line_of_seat.at(seat_key(seat)),
            fmt::format("{} could be a number of standing places; put it in a column \"standing\", "
                        "or if it is one seat, give it as a first seat with a count of 1",
                        quoted(seat)));
    }
  }
}

std::vector<api::Row> one_by_one(const std::vector<api::Row>& runs) {
  std::vector<api::Row> singles;
  for (const api::Row& run : runs) {
    for (const std::string& seat : run.seats) singles.push_back({run.label, run.tier, {seat}});
  }
  return singles;
}

// Gathers lines into a manifest.
class Draft {
 public:
  Draft(const ImportOptions& options, Import& import) : options_(options), import_(import) {
    if (options.event == nullptr) return;
    for (const api::Section& section : options.event->sections) {
      present_sections_.insert(section.name);
      for (const api::Row& run : section.rows) present_[{section.name, run.label}].push_back(&run);
    }
  }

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
    totals_.finish(options_.event, import_);
    if (options_.event != nullptr) find_settled_pools(*options_.event);
    for (auto& [pool, problem] : doubts_about_pools_) {
      if (!settled_pools_.contains(pool)) doubt(import_, problem.line, std::move(problem.message));
    }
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
    review_sections();
    number_seats();
    manifest.sections = sections([&](const std::string& section, const auto& row) {
      std::vector<api::Row> runs = runs_in(row.value.stretches, present_[{section, row.name}]);
      // A file in doubt is still sent if it is the retry of an import, so it pairs no seats there.
      const bool has_pairs = runs.size() < row.value.line_of_seat.size();
      return has_pairs && row.value.aisles.review(import_) ? one_by_one(runs) : runs;
    });
  }

  // After `finish`. Whether the file is for an event that has all of its places.
  [[nodiscard]] bool adds_nothing() const {
    return options_.event != nullptr && !has_new_seats_ &&
           settled_pools_.size() == import_.manifest.pools.size();
  }

  // After `finish`.
  std::vector<api::Manifest> older_readings() {
    std::vector<api::Manifest> readings;
    for (const auto runs_of : {older::runs_of_0_3_0, older::runs_of_0_2_0}) {
      readings.emplace_back(import_.manifest).sections =
          sections([&](const std::string& /*section*/, const auto& row) {
            return runs_of(row.value.stretches);
          });
    }
    return readings;
  }

  // A pool without a tier is named after its price, which the event may have amended since.
  void keep_tiers_of_pools(const api::Manifest& event) {
    std::vector<api::Tier>& tiers = import_.manifest.tiers;
    for (api::Pool& pool : import_.manifest.pools) {
      const auto present = std::ranges::find(event.pools, pool.name, &api::Pool::name);
      if (present == event.pools.end() || pools_with_tiers_.contains(pool.name)) continue;
      const api::Tier& own = event.tiers[present->tier];
      const api::Money price = tiers[pool.tier].price;
      if (price != own.price && price != api::kPriceAsItIs) continue;
      pool.tier = std::ranges::find(tiers, own.name, &api::Tier::name) - tiers.begin();
      if (pool.tier == tiers.size()) tiers.push_back({own.name, price});
    }
  }

 private:
  std::vector<api::Section> sections(const auto& runs_of) {
    std::vector<api::Section> all;
    for (auto& [name, line, rows] : sections_.items()) {
      std::vector<api::Row>& runs = all.emplace_back(api::Section{name}).rows;
      for (const auto& row : rows.items()) {
        for (api::Row& run : runs_of(name, row)) runs.push_back(std::move(run));
      }
    }
    return all;
  }

  void find_settled_pools(const api::Manifest& event) {
    for (const auto& [name, line, pool] : pools_.items()) {
      const auto present = std::ranges::find(event.pools, pool.name, &api::Pool::name);
      if (present != event.pools.end() && present->capacity == pool.capacity)
        settled_pools_.insert(pool.name);
    }
  }

  void review_sections() {
    std::vector<std::string_view> names;
    for (auto& [name, line, rows] : sections_.items()) {
      review_labels(rows, import_);
      for (const auto& row : rows.items()) {
        if (row.value.present.empty()) review_standing_row(row.name, row.value, import_);
      }
      names.emplace_back(name);
    }
    for (const std::string_view name : find_several(names)) {
      // "1-2" may be a level and a block, and "20 June" a day of a festival.
      const auto range = range_in(name);
      if (!range || !has_digit(name) || name.size() <= 4 || present_sections_.contains(name))
        continue;
      doubt(import_, sections_.line_of(name),
            fmt::format("the section {} looks like several sections, or a date; give each its own "
                        "lines, or rename it",
                        quoted(name)));
    }
  }

  void number_seats() {
    api::SeatNumber number = 0;
    for (auto& section : sections_.items()) {
      for (const auto& [name, line, row] : section.value.items()) {
        for (const Stretch& stretch : row.stretches) {
          for (const std::string& seat : stretch.row.seats) {
            if (const auto found = row.channel_of_seat.find(seat);
                found != row.channel_of_seat.end())
              append_run(import_.manifest.channels[found->second].seats, {number, 1});
            ++number;
          }
        }
      }
    }
  }

  // Whether the event has a pool shows only once all its lines are read, so that doubt must wait.
  void doubt_about(const Line& line, const Places& places, std::string message) {
    if (!places.seats.empty()) return doubt(import_, line.number, std::move(message));
    doubts_about_pools_.emplace_back(line[Column::kSection],
                                     Problem{line.number, std::move(message)});
  }

  // `is_settled` says that the event has the line's seats. They stay as they are, whatever doubts
  // there may be about the line.
  void review(const Line& line, const Places& places, bool is_settled) {
    totals_.add(line, places);
    if (is_settled) return;
    if (auto invented = places.seats.size() > 1 ? doubt_about_run(line) : std::nullopt)
      doubt(import_, line.number, std::move(*invented));
    for (const Column column :
         {Column::kSection, Column::kRow, Column::kSeat, Column::kFirstSeat}) {
      if (!is_escaped(line[column])) continue;
      doubt_about(
          line, places,
          fmt::format("{} is a spreadsheet's way to keep a label as text; write only the label",
                      quoted(line[column])));
    }
    for (const Column column : {Column::kSection, Column::kRow, Column::kTier, Column::kChannel}) {
      if (!is_ditto(line[column])) continue;
      doubt_about(line, places,
                  fmt::format("{} seems to stand for the cell above it; fill in every line",
                              quoted(line[column])));
    }
    // Labels with ASCII digits are reviewed with the rest of their row.
    if (const std::string seat = as_counted(line[Column::kSeat]);
        !has_digit(line[Column::kSeat]) && has_digit(seat) &&
        !find_several(std::array{std::string_view(seat)}).empty()) {
      doubt(import_, line.number, several_seats(line[Column::kSeat]));
    }
    if (!places.channel.empty() && is_nothing(places.channel)) {
      doubt_about(
          line, places,
          fmt::format("{} could be a channel or the general sale; give the channel a name, or "
                      "leave the cell empty",
                      quoted(places.channel)));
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
    const std::string_view size = without_more(line[Column::kStanding]);
    const uint32_t capacity = parse_count("number of standing places", size, api::kMaxStanding);
    if (!is_no_row(line[Column::kRow]) || !line[Column::kLastSeat].empty()) {
      throw BadLine(fmt::format(
          "the line has a row or a last seat, but a capacity means standing places; for {} seats "
          "give a first seat and a count, and for standing places leave the row empty",
          capacity));
    }
    if (const std::string_view count = line[Column::kCount];
        !count.empty() && count != "0" && count != size) {
      throw BadLine(fmt::format("the line has {} standing places, but a count of {}", capacity,
                                quoted(count)));
    }
    const std::optional<api::Money> price = price_of(line);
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
    if (!line[Column::kTier].empty()) pools_with_tiers_.insert(pool.name);
    review(line, {{}, capacity, price, tier, channel_in(line)}, /*is_settled=*/false);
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
    pass_over(line, is_run ? Column::kRun : Column::kStep, is_run ? "runs" : "single seats");
    if (seats_ > api::kMaxSeats) {
      throw BadLine(fmt::format("an event has at most {} seats", api::kMaxSeats));
    }
    if (const auto runs = present_.find({section.name, row_name});
        runs != present_.end() && row.present.empty()) {
      for (const api::Row* run : runs->second)
        row.present.insert(run->seats.begin(), run->seats.end());
    }
    const bool is_settled = std::ranges::all_of(
        seats, [&present = row.present](std::string_view seat) { return present.contains(seat); });
    has_new_seats_ |= !is_settled;
    review(line, {seats, 0, price, tier, channel_in(line)}, is_settled);

    if (is_run || row.open_run != line[Column::kRun] || row.stretches.back().row.tier != tier) {
      row.stretches.push_back({{row_name, tier}, !is_run, std::string(line[Column::kRun])});
    }
    const Digest part = line.part.empty() ? Digest{} : digest_of(bytes_of(folded(line.part)));
    if (Stretch& last = row.stretches.back(); std::exchange(row.part, part) != part)
      last.part_starts.push_back(last.row.seats.size());
    row.open_run = is_run ? std::nullopt : std::optional<std::string>(line[Column::kRun]);
    if (!is_run) row.aisles.add(line, is_settled);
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
  bool has_new_seats_ = false;
  std::set<std::string> settled_pools_;  // The event has them, with the file's size.
  absl::flat_hash_set<std::string> pools_with_tiers_;
  absl::flat_hash_set<std::string_view> present_sections_;
  // The event's runs, by section and row.
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, std::vector<const api::Row*>>
      present_;
  Totals totals_;
  std::vector<std::pair<std::string, Problem>> doubts_about_pools_;  // With their names.
  PriceMarks marks_;
  ChannelCodes codes_;
};

// Stored keys depend on this, so it never changes. An event's own decimals are not the caller's.
Digest source_of(std::string_view text, const ImportOptions& options) {
  std::vector<api::Tier> prices;
  for (const auto& [tier, price] : options.prices) prices.push_back({tier, price});
  // A file that is saved again on another system is the same file.
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::string lines = absl::StrReplaceAll({text.data(), text.size()}, {{"\r\n", "\n"}});
  lines.erase(lines.find_last_not_of('\n') + 1);
  return digest_of(encode(digest_of(bytes_of(lines)), options.encoding, options.terms, prices,
                          options.default_price,
                          options.event == nullptr ? decimals_of(options) : 0));
}

void drop_needless_readings(Import& import) {
  std::vector<api::Manifest>& older = import.older_readings;
  older.erase(std::unique(older.begin(), older.end()), older.end());
  if (import.problems.empty()) std::erase(older, import.manifest);
  if (!import.was_read_whole()) older.clear();
}

}  // namespace

ImportOptions options_for_adding_to(const api::Manifest& event) {
  return {.default_price = api::kPriceAsItIs,
          .decimals = event.decimals,
          .decimals_assumed = event.decimals_assumed,
          .event = &event};
}

api::Money price_in(std::string_view text, const ImportOptions& options) {
  if (options.decimals_assumed) {
    throw BadLine(
        "the event was created without its currency's decimals; state them first by amending "
        "its decimals, as 2 for euros or 0 for yen");
  }
  const std::string_view sign = options.decimals ? "" : sign_of(text);
  if (sign == "¥") {
    throw BadLine(fmt::format(
        "the price {} could be in yen or in yuan; give the decimals with the import, as 0 or 2",
        quoted(text)));
  }
  if (const auto doubt = sign.empty() ? std::nullopt : doubt_about_currency(folded(sign)))
    throw BadLine(fmt::format("for the price {}, {}", quoted(text), *doubt));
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
  if (import.was_read_whole()) {
    // An event takes its own file, which an earlier release may have read without a doubt.
    if (draft.adds_nothing()) import.problems.clear();
    import.older_readings = draft.older_readings();
    if (options.event != nullptr) draft.keep_tiers_of_pools(*options.event);
    review_places(options.event, import);
    if (import.was_read_whole()) {
      const Digest previous = manifest_digest(import.older_readings.front());
      import.origin = {source_of(text, options), previous,
                       previous != manifest_digest(import.manifest)};
    }
    drop_needless_readings(import);
  }
  std::ranges::stable_sort(import.problems, {}, &Problem::line);
  return import;
}

Import import_manifest(api::Manifest manifest, const api::Manifest* event,
                       const std::set<std::string>& more_pools) {
  Import import{.manifest = std::move(manifest)};
  review_places(event, import);
  if (!import.was_read_whole()) return import;
  review_totals(event, more_pools, import);
  if (!import.problems.empty()) import.older_readings.push_back(import.manifest);
  return import;
}

}  // namespace tessera::manifest
