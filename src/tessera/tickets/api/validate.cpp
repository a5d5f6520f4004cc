#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>

#include "tessera/base/codec.h"
#include "tessera/tickets/api/manifest.h"

namespace tessera::api {
namespace {

constexpr size_t kMaxProblems = 100;
// Under this size, even labels that cannot be compressed are sure to pack within the limit.
constexpr size_t kSurelyPacksBytes = kMaxPackedManifestBytes / 2;

class Validator {
 public:
  explicit Validator(const Manifest& manifest) : manifest_(manifest) {}

  std::vector<std::string> run() && {
    check_names("tier", manifest_.tiers, kMaxTiers);
    check_names("channel", manifest_.channels, kMaxChannels);
    check_names("pool", manifest_.pools, kMaxPools);
    for (const Tier& tier : manifest_.tiers) {
      if (tier.price > kMaxPrice) report("tier '{}' costs more than {}", tier.name, kMaxPrice);
    }
    if (manifest_.decimals > kMaxDecimals) {
      report("a currency has at most {} decimals", kMaxDecimals);
    }
    check_sections();
    for (const Pool& pool : manifest_.pools) check_pool(pool);
    check_terms(manifest_.terms);
    check_size();
    if (problems_.empty()) check_channels();
    return std::move(problems_);
  }

  std::vector<std::string> run_on_terms() && {
    check_terms(manifest_.terms);
    return std::move(problems_);
  }

 private:
  template <class... Args>
  void report(fmt::format_string<Args...> format, Args&&... args) {
    if (problems_.size() == kMaxProblems) return;
    problems_.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  void check_label(std::string_view what, std::string_view label) {
    if (!label.empty() && label.size() <= kMaxLabelBytes) return;
    report("{} '{}' must be 1 to {} bytes long", what, label.substr(0, kMaxLabelBytes),
           kMaxLabelBytes);
  }

  template <class Item>
  void check_names(std::string_view what, const std::vector<Item>& items, size_t most) {
    if (items.size() > most) report("there are more than {} {}s", most, what);
    absl::flat_hash_set<std::string_view> names;
    for (const Item& item : items) {
      check_label(what, item.name);
      if (!names.insert(item.name).second) report("{} '{}' appears twice", what, item.name);
    }
  }

  using Labels = absl::flat_hash_set<std::pair<std::string_view, std::string_view>>;

  void check_sections() {
    if (manifest_.sections.size() > kMaxSections)
      report("there are more than {} sections", kMaxSections);
    absl::flat_hash_map<std::string_view, std::vector<const Section*>> parts;
    for (const Section& section : manifest_.sections) parts[section.name].push_back(&section);
    for (const Section& section : manifest_.sections) {
      Labels labels;
      for (const Section* part : std::exchange(parts[section.name], {}))
        check_section(*part, labels);
    }
  }

  void check_section(const Section& section, Labels& labels) {
    check_label("section", section.name);
    if (section.rows.empty()) report("section '{}' has no rows", section.name);
    for (const Row& row : section.rows) {
      check_label("row", row.label);
      if (row.seats.empty()) report("section '{}' row '{}' has no seats", section.name, row.label);
      if (row.tier >= manifest_.tiers.size()) {
        report("section '{}' row '{}' names no tier", section.name, row.label);
      }
      seats_ += row.seats.size();
      if (seats_ > kMaxSeats) return;
      for (const std::string& seat : row.seats) {
        check_label("seat", seat);
        if (labels.emplace(row.label, seat).second) continue;
        report("section '{}' row '{}' seat '{}' appears twice", section.name, row.label, seat);
      }
    }
  }

  void check_pool(const Pool& pool) {
    if (pool.capacity == 0) report("pool '{}' has no places", pool.name);
    if (pool.tier >= manifest_.tiers.size()) report("pool '{}' names no tier", pool.name);
    standing_ += pool.capacity;
  }

  void check_terms(const Terms& terms) {
    if (terms.hold_ms == 0 || std::max(terms.hold_ms, terms.max_hold_ms) > kMaxHoldMs) {
      report("hold times must be between 1 ms and 30 days");
    }
    if (terms.max_hold_ms != 0 && terms.max_hold_ms < terms.hold_ms) {
      report("the longest hold time is shorter than the hold time");
    }
    if (terms.closes_at != 0 && terms.closes_at <= terms.opens_at) {
      report("the sale must close after it opens");
    }
  }

  void check_channels() {
    std::vector<SeatRun> runs;
    std::vector<uint64_t> shared(manifest_.pools.size());
    for (const Channel& channel : manifest_.channels) {
      runs.insert(runs.end(), channel.seats.begin(), channel.seats.end());
      if (channel.closes_at != 0 && channel.closes_at <= channel.opens_at) {
        report("channel '{}' must close after it opens", channel.name);
      }
      size_t next_pool = 0;
      for (const auto [pool, count] : channel.standing) {
        if (pool < std::exchange(next_pool, pool + 1) || pool >= shared.size() ||
            (shared[pool] += count) > manifest_.pools[pool].capacity) {
          report("channel '{}' has standing places that are not there for it", channel.name);
        }
      }
    }
    std::ranges::sort(runs);
    uint64_t end = 0;
    for (const SeatRun run : runs) {
      if (run.first < end) return report("a seat is in two channels");
      end = uint64_t{run.first} + run.count;
      if (run.count == 0 || end > seats_) return report("a channel has seats that are not there");
    }
  }

  void check_size() {
    if (seats_ + standing_ == 0) report("there is nothing to sell");
    if (seats_ > kMaxSeats) report("there are more than {} seats", kMaxSeats);
    if (standing_ > kMaxStanding) report("there are more than {} standing places", kMaxStanding);
  }

  const Manifest& manifest_;
  uint64_t seats_ = 0;
  uint64_t standing_ = 0;
  std::vector<std::string> problems_;
};

}  // namespace

bool is_utf8(const Manifest& manifest) {
  const auto is_text = [](const std::string& label) {
    return boost::locale::conv::utf_to_utf<char>(label) == label;
  };
  const auto are_named = [&](const auto& items) {
    return std::ranges::all_of(items, [&](const auto& item) { return is_text(item.name); });
  };
  for (const Section& section : manifest.sections) {
    for (const Row& row : section.rows) {
      if (!is_text(row.label) || !std::ranges::all_of(row.seats, is_text)) return false;
    }
  }
  return are_named(manifest.tiers) && are_named(manifest.sections) && are_named(manifest.pools) &&
         are_named(manifest.channels);
}

std::vector<std::string> validate_content(const Manifest& manifest) {
  return Validator(manifest).run();
}

std::vector<std::string> validate(const Terms& terms) {
  return Validator({.terms = terms}).run_on_terms();
}

std::vector<std::string> validate_series(const Manifest& manifest) {
  std::vector<std::string> problems = validate(manifest.terms);
  if (manifest != series_manifest(manifest.terms, manifest.decimals))
    problems.emplace_back("a series has only terms and decimals; its dates have the places");
  if (manifest.decimals > kMaxDecimals)
    problems.push_back(fmt::format("a currency has at most {} decimals", kMaxDecimals));
  return problems;
}

std::vector<std::string> validate(const Manifest& manifest) {
  std::vector<std::string> problems = validate_content(manifest);
  if (!problems.empty()) return problems;
  if (!is_utf8(manifest)) return {"names and labels must be UTF-8"};
  const size_t size = encode(manifest).size();
  if (size >= kMaxManifestBytes ||
      (size > kSurelyPacksBytes && pack(manifest).size() > kMaxPackedManifestBytes)) {
    problems.emplace_back("the labels are too long: the manifest must compress to under 4 MiB");
  }
  return problems;
}

}  // namespace tessera::api
