#include "tessera/tickets/json/writer.h"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace tessera::json {

Writer::Writer() { json_.StartObject(); }

// Flattened, since the library would otherwise make a call for each letter.
[[gnu::flatten]] void Writer::put(std::string_view text) {
  std::string mended;
  if (std::ranges::any_of(text, [](uint8_t byte) { return byte >= 0x80; }))
    text = mended = utf8_only(text);
  json_.String(text.empty() ? "" : text.data(), text.size());
}

void Writer::put_plain(std::string_view text) {
  json_.Prefix(rapidjson::kStringType);
  char* const quoted = text_.Push(text.size() + 2);
  quoted[0] = quoted[1 + text.copy(quoted + 1, text.size())] = '"';
}

void Writer::put_tree(const Value& value) {
  const std::string text = boost::json::serialize(value);
  json_.RawValue(text.data(), text.size(), rapidjson::kObjectType);
}

std::string_view Writer::finish(std::string_view after) {
  json_.EndObject();
  std::ranges::copy(after, text_.Push(after.size()));
  const size_t size = text_.GetSize();
  return {text_.GetString(), size};
}

void Writer::finish_into(Object& out) {
  Value written = boost::json::parse(finish(), out.storage());
  for (auto& member : written.get_object()) out[member.key()] = std::move(member.value());
}

}  // namespace tessera::json
