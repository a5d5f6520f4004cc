#include "tessera/tools/workload/fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "tessera/tools/workload/parse.h"

namespace tessera::workload {
namespace {

constexpr Duration kLongestTime = 24h;

}  // namespace

Fields::Fields(const toml::table* table, std::string prefix)
    : table_(table), prefix_(std::move(prefix)) {}

void Fields::fail(std::string_view key, std::string_view problem) const {
  throw BadWorkload(fmt::format("{}{} {}", prefix_, key, problem));
}

const toml::node* Fields::node(std::string_view key) {
  known_.emplace(key);
  return table_ != nullptr ? table_->get(key) : nullptr;
}

double Fields::number_in(std::string_view key, const toml::node& value, Bounds bounds) const {
  if (!value.is_number()) fail(key, "must be a number");
  const double found = value.is_integer() ? static_cast<double>(value.as_integer()->get())
                                          : value.as_floating_point()->get();
  if (!(found >= bounds.low && found <= bounds.high)) {
    fail(key, fmt::format("must be from {} to {}, not {}", bounds.low, bounds.high, found));
  }
  return found;
}

Duration Fields::time_in(std::string_view key, const toml::node& value, Duration least) const {
  const double per_s = key.ends_with("_ms") ? 1000 : 1;
  const Bounds bounds{seconds_of(least) * per_s, seconds_of(kLongestTime) * per_s};
  return from_seconds(number_in(key, value, bounds) / per_s);
}

std::optional<double> Fields::number(std::string_view key, Bounds bounds) {
  const toml::node* value = node(key);
  if (value == nullptr) return std::nullopt;
  return number_in(key, *value, bounds);
}

std::optional<uint64_t> Fields::whole(std::string_view key, Bounds bounds) {
  const std::optional<double> found = number(key, bounds);
  if (!found) return std::nullopt;
  if (*found != std::floor(*found)) fail(key, "must be a whole number");
  return node(key)->value_exact<int64_t>().value_or(static_cast<int64_t>(*found));
}

std::optional<Duration> Fields::time(std::string_view key, Duration least) {
  const toml::node* value = node(key);
  if (value == nullptr) return std::nullopt;
  return time_in(key, *value, least);
}

std::optional<Span> Fields::span(std::string_view key) {
  const toml::node* value = node(key);
  if (value == nullptr) return std::nullopt;
  const toml::array* ends = value->as_array();
  if (ends == nullptr || ends->size() != 2) fail(key, "must be [least, most]");
  const Span found{time_in(key, (*ends)[0], {}), time_in(key, (*ends)[1], {})};
  if (found.low > found.high) fail(key, "must give the lesser time first");
  return found;
}

std::vector<Duration> Fields::times(std::string_view key) {
  const toml::node* value = node(key);
  if (value == nullptr) return {};
  if (!value->is_array()) return {time_in(key, *value, {})};
  std::vector<Duration> found;
  for (const toml::node& item : *value->as_array()) found.push_back(time_in(key, item, {}));
  std::ranges::sort(found);
  return found;
}

std::optional<std::vector<Pair>> Fields::pairs(std::string_view key, Bounds first, Bounds second) {
  const toml::node* value = node(key);
  if (value == nullptr) return std::nullopt;
  constexpr std::string_view kForm = "must be a list of pairs, such as [[1, 0.5], [2, 0.5]]";
  if (!value->is_array() || value->as_array()->empty()) fail(key, kForm);
  std::vector<Pair> found;
  for (const toml::node& item : *value->as_array()) {
    const toml::array* pair = item.as_array();
    if (pair == nullptr || pair->size() != 2) fail(key, kForm);
    const std::string place = fmt::format("{}[{}]", key, found.size());
    found.push_back({number_in(place + "[0]", (*pair)[0], first),
                     number_in(place + "[1]", (*pair)[1], second)});
  }
  return found;
}

std::optional<std::string> Fields::text(std::string_view key) {
  const toml::node* value = node(key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_string()) fail(key, "must be text");
  return value->as_string()->get();
}

std::optional<size_t> Fields::word(std::string_view key,
                                   const std::vector<std::string_view>& words) {
  const std::optional<std::string> found = text(key);
  if (!found) return std::nullopt;
  const auto place = std::ranges::find(words, *found);
  if (place == words.end()) {
    fail(key, fmt::format("must be one of {}, not \"{}\"", fmt::join(words, ", "), *found));
  }
  return place - words.begin();
}

Fields Fields::table(std::string_view key) {
  const toml::node* value = node(key);
  if (value != nullptr && !value->is_table()) fail(key, "must be a table");
  return {value != nullptr ? value->as_table() : nullptr, fmt::format("{}{}.", prefix_, key)};
}

std::vector<Fields> Fields::tables(std::string_view key) {
  const toml::node* value = node(key);
  if (value == nullptr) return {};
  const std::string form = fmt::format("must be a list of tables, each under [[{}]]", key);
  if (!value->is_array()) fail(key, form);
  std::vector<Fields> found;
  for (const toml::node& item : *value->as_array()) {
    if (!item.is_table()) fail(key, form);
    found.emplace_back(item.as_table(), fmt::format("{}{}[{}].", prefix_, key, found.size()));
  }
  return found;
}

void Fields::finish() const {
  if (table_ != nullptr) {
    for (const auto& [key, value] : *table_) {
      if (known_.contains(key.str())) continue;
      fail(key.str(), fmt::format("is an unknown key. Known here: {}", fmt::join(known_, ", ")));
    }
  }
  if (!missing_.empty()) fail(missing_, "is missing");
}

}  // namespace tessera::workload
