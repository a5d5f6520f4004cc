#include "tessera/tickets/json/fields.h"

#include <fmt/core.h>

#include <algorithm>

namespace tessera::json {
namespace {

// JavaScript, and many JSON libraries, round larger numbers, so two of them can arrive as one.
constexpr uint64_t kMaxExactNumber = (uint64_t{1} << 53) - 1;

const Object& object_at(const Value& value, std::string_view path) {
  if (value.is_object()) return value.get_object();
  throw Error(fmt::format("{} must be a JSON object", path.empty() ? "the body" : path));
}

}  // namespace

Fields::Fields(const Value& value, Source source, std::string path)
    : object_(object_at(value, path)), source_(source), path_(std::move(path)) {}

std::string Fields::path_of(std::string_view name) const {
  return path_.empty() ? std::string(name) : fmt::format("{}.{}", path_, name);
}

void Fields::fail(std::string_view name, std::string_view complaint) const {
  throw Error(fmt::format("{} {}", path_of(name), complaint));
}

const Value& Fields::take(std::string_view name) {
  const auto* const found = object_.find(name);
  if (found == object_.end()) fail(name, "is required");
  taken_.emplace_back(found->key());
  return found->value();
}

std::string_view Fields::text(std::string_view name) {
  const Value& value = take(name);
  if (!value.is_string()) fail(name, "must be a string");
  return value.get_string();
}

std::string_view Fields::text_or(std::string_view name, std::string_view absent) {
  return has(name) ? text(name) : absent;
}

bool Fields::flag(std::string_view name) {
  if (!has(name)) return false;
  const Value& value = take(name);
  if (value.is_bool()) return value.get_bool();
  if (source_ == Source::kQuery && (value == "true" || value == "false")) return value == "true";
  fail(name, "must be true or false");
}

uint64_t Fields::number_up_to(std::string_view name, uint64_t most) {
  const Value& value = take(name);
  std::optional<uint64_t> number;
  if (value.is_uint64()) number = value.get_uint64();
  if (value.is_int64() && value.get_int64() >= 0) number = value.get_int64();
  if (source_ == Source::kQuery) number = parse_decimal(text(name), name);
  if (source_ == Source::kJson) most = std::min(most, kMaxExactNumber);
  if (!number || *number > most) fail(name, fmt::format("must be a whole number up to {}", most));
  return *number;
}

uint64_t Fields::id(std::string_view name) {
  const Value& value = take(name);
  if (value.is_string()) return parse_decimal(text(name), path_of(name));
  if (value.is_number() && value.to_number<double>() > static_cast<double>(kMaxExactNumber))
    fail(name,
         "is a JSON number of 2^53 or more, which may have been rounded; send it as a string");
  return number<uint64_t>(name);
}

UnixMs Fields::time(std::string_view name) {
  return has(name) ? parse_time(text(name), path_of(name)) : 0;
}

const Array& Fields::array(std::string_view name) {
  const Value& value = take(name);
  if (!value.is_array()) fail(name, "must be an array");
  return value.get_array();
}

std::vector<std::string> Fields::texts(std::string_view name) {
  std::vector<std::string> texts;
  for (const Value& item : array(name)) {
    if (!item.is_string()) fail(name, "must hold only strings");
    texts.emplace_back(item.get_string());
  }
  return texts;
}

void Fields::finish() const {
  for (const auto& field : object_) {
    const std::string_view name = field.key();
    if (std::ranges::find(taken_, name) != taken_.end()) continue;
    throw Error(fmt::format("unknown {} {}", source_ == Source::kQuery ? "parameter" : "field",
                            quote(path_of(name))));
  }
}

}  // namespace tessera::json
