#include "tessera/tickets/json/batch_item.h"

#include <simdjson.h>

#include <algorithm>
#include <array>

#include "tessera/tickets/json/scalars.h"

namespace tessera::json {
namespace {

static_assert(kLinePadding >= simdjson::SIMDJSON_PADDING);

void require_sound(simdjson::error_code error) {
  if (error != simdjson::SUCCESS) throw Error("each line must be one JSON object, in UTF-8");
}

}  // namespace

BatchItem read_batch_item(std::string_view line) {
  thread_local simdjson::ondemand::parser parser;
  simdjson::ondemand::document document;
  simdjson::ondemand::object object;
  require_sound(parser.iterate(line, line.size() + kLinePadding).get(document));
  require_sound(document.get_object().get(object));

  constexpr std::array<std::string_view, 5> kNames{"method", "path", "key", "body", "first"};
  bool first = false;
  std::array<std::optional<std::string_view>, kNames.size()> values;
  for (auto member : object) {
    std::string_view name;
    require_sound(member.unescaped_key().get(name));
    const size_t place = std::ranges::find(kNames, name) - kNames.begin();
    if (place == kNames.size()) throw Error("unknown field " + quote(name));
    if (values[place]) throw Error("the field " + quote(name) + " is given twice");
    std::string_view& value = values[place].emplace();
    if (name == "body") {
      simdjson::ondemand::object body;
      if (member.value().get(body) != simdjson::SUCCESS)
        throw Error("the body must be a JSON object");
      require_sound(body.raw_json().get(value));
    } else if (name == "first") {
      if (member.value().get(first) != simdjson::SUCCESS)
        throw Error("first must be true or false");
    } else if (member.value().get(value) != simdjson::SUCCESS) {
      throw Error(std::string(name) + " must be a string");
    }
  }
  if (document.current_location().error() != simdjson::OUT_OF_BOUNDS)
    require_sound(simdjson::TRAILING_CONTENT);
  const auto& [method, path, key, body, _] = values;
  if (!path) throw Error("path is required");
  return {method.value_or("POST"), *path, key, body.value_or(""), first};
}

}  // namespace tessera::json
