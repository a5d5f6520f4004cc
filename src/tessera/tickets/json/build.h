// Builds nested values in place, so that they share the outer value's memory.
#pragma once

#include "tessera/tickets/json/fields.h"

namespace tessera::json {

// Calls `write(Object&, item)` for each item.
template <class Items, class Write>
void put_objects(Object& out, std::string_view name, const Items& items, Write write) {
  Array& array = out[name].emplace_array();
  array.reserve(items.size());
  for (const auto& item : items) write(array.emplace_back(nullptr).emplace_object(), item);
}

}  // namespace tessera::json
