#include "tessera/tickets/json/fields.h"

#include <fmt/core.h>

#include <algorithm>

namespace tessera::json {
namespace {

constexpr Node kEmptyObject{.number = 0};

const Node& object_at(const Node& value, std::string_view path) {
  if (value.kind == Node::kObject) return value;
  throw Error(fmt::format("{} must be a JSON object", path.empty() ? "the body" : path));
}

}  // namespace

Fields::Fields(const Value& value, Source source)
    : of_tree_(value.is_object() && value.get_object().empty()
                   ? nullptr
                   : std::make_unique<Document>(std::in_place, value)),
      object_(of_tree_ ? object_at(of_tree_->root(), "") : kEmptyObject),
      source_(source) {}

Fields::Fields(const Node& value, Source source, std::string path)
    : object_(object_at(value, path)), source_(source), path_(std::move(path)) {}

std::string Fields::path_of(std::string_view name) const {
  return path_.empty() ? std::string(name) : fmt::format("{}.{}", path_, name);
}

void Fields::fail(std::string_view name, std::string_view complaint) const {
  throw Error(fmt::format("{} {}", path_of(name), complaint));
}

const Node* Fields::find(std::string_view name) const {
  for (const Node* field = &object_ + 1; field != object_.next(); field = field->next()) {
    if (field->name() == name) return field;
  }
  return nullptr;
}

const Node& Fields::take(std::string_view name) {
  const Node* const found = find(name);
  if (found == nullptr) fail(name, "is required");
  taken_.push_back(found);
  return *found;
}

std::string_view Fields::text(std::string_view name) {
  const Node& value = take(name);
  if (value.kind != Node::kString) fail(name, "must be a string");
  return value.text();
}

std::string_view Fields::text_or(std::string_view name, std::string_view absent) {
  return has(name) ? text(name) : absent;
}

bool Fields::flag(std::string_view name) {
  if (!has(name)) return false;
  const Node& value = take(name);
  if (value.kind == Node::kTrue || value.kind == Node::kFalse) return value.kind == Node::kTrue;
  if (source_ == Source::kQuery && value.kind == Node::kString &&
      (value.text() == "true" || value.text() == "false"))
    return value.text() == "true";
  fail(name, "must be true or false");
}

uint64_t Fields::number_up_to(std::string_view name, uint64_t most) {
  const Node& value = take(name);
  std::optional<uint64_t> number;
  if (value.kind == Node::kWhole) number = value.number;
  if (source_ == Source::kQuery) number = parse_decimal(text(name), name);
  if (source_ == Source::kJson) most = std::min(most, kMaxExactNumber);
  if (!number || *number > most) fail(name, fmt::format("must be a whole number up to {}", most));
  return *number;
}

uint64_t Fields::id(std::string_view name) {
  const Node& value = take(name);
  if (value.kind == Node::kString) return parse_decimal(text(name), path_of(name));
  if (value.kind == Node::kHuge || (value.kind == Node::kWhole && value.number > kMaxExactNumber))
    fail(name,
         "is a JSON number of 2^53 or more, which may have been rounded; send it as a string");
  return number<uint64_t>(name);
}

UnixMs Fields::time(std::string_view name) {
  return has(name) ? parse_time(text(name), path_of(name)) : 0;
}

const Node& Fields::array(std::string_view name) {
  const Node& value = take(name);
  if (value.kind != Node::kArray) fail(name, "must be an array");
  return value;
}

std::vector<std::string> Fields::texts(std::string_view name) {
  std::vector<std::string> texts;
  const Node& items = array(name);
  for (const Node* item = &items + 1; item != items.next(); item = item->next()) {
    if (item->kind != Node::kString) fail(name, "must hold only strings");
    texts.emplace_back(item->text());
  }
  return texts;
}

void Fields::finish() const {
  for (const Node* field = &object_ + 1; field != object_.next(); field = field->next()) {
    if (std::ranges::find(taken_, field) != taken_.end()) continue;
    throw Error(fmt::format("unknown {} {}", source_ == Source::kQuery ? "parameter" : "field",
                            quote(path_of(field->name()))));
  }
}

}  // namespace tessera::json
