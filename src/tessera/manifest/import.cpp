#include "tessera/manifest/import.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <unicode/bytestream.h>
#include <unicode/normalizer2.h>

#include <algorithm>

#include "tessera/base/check.h"
#include "tessera/manifest/cells.h"

namespace tessera::manifest {
namespace {

std::string_view label(std::string_view what, std::string_view cell) {
  if (cell.empty()) throw BadLine(fmt::format("the {} is empty", what));
  if (std::ranges::any_of(cell, [](char c) { return absl::ascii_iscntrl(c); })) {
    throw BadLine(
        fmt::format("the {} {} has a line break or another control character", what, quoted(cell)));
  }
  if (cell.size() > api::kMaxLabelBytes) {
    throw BadLine(
        fmt::format("the {} {} is longer than {} bytes", what, quoted(cell), api::kMaxLabelBytes));
  }
  return cell;
}

// Equal for names that differ only in letter case, in Unicode form or by a final full stop.
std::string likeness(std::string_view name) {
  std::string folded;
  icu::StringByteSink<std::string> sink(&folded);
  UErrorCode error = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getNFKCCasefoldInstance(error);
  TESSERA_CHECK(normalizer != nullptr);
  normalizer->normalizeUTF8(0, name, sink, nullptr, error);
  if (folded.ends_with('.')) folded.pop_back();
  return folded;
}

// A spreadsheet's sum must not go on sale as one more section.
bool is_total(std::string_view section) {
  constexpr std::array<std::string_view, 5> kNames = {"total", "total:", "totals", "subtotal",
                                                      "sum"};
  const std::string name = likeness(section);
  return std::ranges::count(kNames, name) > 0 || name.ends_with(" total") ||
         name.starts_with("total ");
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
    const auto [found, added] = by_name_.try_emplace(likeness(label(what, name)), items_.size());
    if (added) items_.push_back({std::string(name), line});
    recent_ = found->second;
    if (const Item& item = items_[recent_]; item.name != name) {
      throw BadLine(fmt::format("the {} {} differs only in letter case or form from {} on line {}",
                                what, quoted(name), quoted(item.name), item.line));
    }
    return recent_;
  }
  T& at(std::string_view what, std::string_view name, size_t line) {
    return items_[find_or_add(what, name, line)].value;
  }
  std::vector<Item>& items() { return items_; }

 private:
  std::vector<Item> items_;
  absl::flat_hash_map<std::string, size_t> by_name_;
  size_t recent_ = 0;
};

struct RowDraft {
  std::vector<api::Row> runs;
  std::optional<std::string> open_run;  // The `run` cell, while single seats may join the last run.
  absl::flat_hash_map<std::string, size_t> line_of_seat;
};

// Gathers lines into a manifest.
class Draft {
 public:
  explicit Draft(const ImportOptions& options) : options_(options) {}

  void add(const Line& line) {
    const bool seated = !line[Column::kSeat].empty() || !line[Column::kFirstSeat].empty();
    if (line[Column::kStanding].empty() || line[Column::kStanding] == "0") {
      if (!seated) throw BadLine("the line has no seat, first seat or number of standing places");
      add_seats(line);
    } else {
      if (seated) throw BadLine("the line has both seats and standing places; give each a line");
      add_pool(line);
    }
  }

  void finish(Import& import) {
    api::Manifest& manifest = import.manifest;
    manifest.terms = options_.terms;
    for (auto& [name, line, price] : tiers_.items()) {
      if (!price) price = options_.default_price;
      if (!price) {
        import.problems.push_back(
            {line, fmt::format("the tier {} has no price; add a price column, "
                               "or give a price with the import",
                               quoted(name))});
      }
      manifest.tiers.push_back({name, price.value_or(0)});
    }
    for (const auto& [name, price] : options_.prices) {
      if (std::ranges::count(manifest.tiers, name, &api::Tier::name) > 0) continue;
      import.problems.push_back({0, fmt::format("the file has no tier {} to price", quoted(name))});
    }
    for (auto& [name, line, rows] : sections_.items()) {
      manifest.sections.push_back({name});
      for (auto& row : rows.items()) {
        std::ranges::move(row.value.runs, std::back_inserter(manifest.sections.back().rows));
      }
    }
    for (auto& item : pools_.items()) manifest.pools.push_back(std::move(item.value));
  }

 private:
  uint16_t tier_of(const Line& line) {
    std::optional<api::Money> price;
    if (!line[Column::kPrice].empty()) price = parse_price(line[Column::kPrice], options_.decimals);
    if (!line[Column::kMinorPrice].empty()) {
      if (price) throw BadLine("the line has a price in both major and minor units");
      price = parse_price(line[Column::kMinorPrice], 0);
    }
    std::string name(line[Column::kTier]);
    if (name.empty()) name = price ? fmt::format("P{}", *price) : "standard";

    const size_t tier = tiers_.find_or_add("tier", name, line.number);
    auto& known = tiers_.items()[tier];
    if (const auto given = options_.prices.find(name); given != options_.prices.end()) {
      known.value = given->second;
    } else if (price && !known.value) {
      known = {name, line.number, price};
    } else if (price && price != known.value) {
      throw BadLine(
          fmt::format("the tier {} has another price on line {}", quoted(name), known.line));
    }
    if (tier >= api::kMaxTiers) {
      throw BadLine(fmt::format("an event has at most {} tiers", api::kMaxTiers));
    }
    return tier;
  }

  void add_pool(const Line& line) {
    if (is_total(line[Column::kSection])) throw BadLine("this looks like a total; delete the line");
    const uint32_t capacity =
        parse_count("number of standing places", line[Column::kStanding], api::kMaxStanding);
    auto& pool = pools_.items()[pools_.find_or_add("section", line[Column::kSection], line.number)];
    if (pool.line != line.number) {
      throw BadLine(
          fmt::format("{} already has standing places, on line {}", quoted(pool.name), pool.line));
    }
    pool.value = {pool.name, tier_of(line), capacity};
  }

  void add_seats(const Line& line) {
    if (seats_ > api::kMaxSeats) return;  // Reported once, and the rest would only use memory.
    const bool is_run = !line[Column::kFirstSeat].empty() || !line[Column::kLastSeat].empty() ||
                        (!line[Column::kCount].empty() && line[Column::kCount] != "1");
    if (!line[Column::kFirstSeat].empty() && !line[Column::kSeat].empty()) {
      throw BadLine("the line has both a seat and a first seat");
    }
    RowDraft& row = sections_.at("section", line[Column::kSection], line.number)
                        .at("row", line[Column::kRow], line.number);
    const uint16_t tier = tier_of(line);
    label("seat", line[line[Column::kSeat].empty() ? Column::kFirstSeat : Column::kSeat]);
    std::vector<std::string> seats =
        is_run ? expand_run(line) : std::vector{std::string(line[Column::kSeat])};
    seats_ += seats.size();
    if (seats_ > api::kMaxSeats) {
      throw BadLine(fmt::format("an event has at most {} seats", api::kMaxSeats));
    }

    if (is_run || row.open_run != line[Column::kRun] || row.runs.back().tier != tier) {
      row.runs.push_back({std::string(line[Column::kRow]), tier});
    }
    row.open_run = is_run ? std::nullopt : std::optional<std::string>(line[Column::kRun]);
    for (std::string& seat : seats) {
      const auto [first, added] = row.line_of_seat.try_emplace(seat, line.number);
      if (!added) {
        throw BadLine(fmt::format("section {}, row {}, seat {} is already on line {}",
                                  quoted(line[Column::kSection]), quoted(line[Column::kRow]),
                                  quoted(seat), first->second));
      }
      row.runs.back().seats.push_back(std::move(seat));
    }
  }

  const ImportOptions& options_;
  Named<Named<RowDraft>> sections_;
  Named<std::optional<api::Money>> tiers_;
  Named<api::Pool> pools_;
  size_t seats_ = 0;
};

}  // namespace

std::string describe(const Problem& problem) {
  return problem.line == 0 ? problem.message
                           : fmt::format("line {}: {}", problem.line, problem.message);
}

Import import_csv(std::string_view text, const ImportOptions& options) {
  if (text.size() > kMaxCsvBytes) {
    return {.problems = {{0, fmt::format("the file is over {} MiB", kMaxCsvBytes / kMiB)}}};
  }
  if (options.decimals > kMaxDecimals) {
    return {.problems = {{0, fmt::format("a currency has at most {} decimals", kMaxDecimals)}}};
  }
  Import import;
  Draft draft(options);
  read_table(
      text, [&](const Line& line) { draft.add(line); }, import);
  draft.finish(import);
  if (import.problems.empty()) {
    for (std::string& message : api::validate(import.manifest)) {
      import.problems.push_back({0, std::move(message)});
    }
  }
  std::ranges::stable_sort(import.problems, {}, &Problem::line);
  return import;
}

}  // namespace tessera::manifest
