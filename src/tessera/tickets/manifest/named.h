// The names that a file gives to its sections, rows, tiers, pools and channels.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include "tessera/tickets/compare/likeness.h"
#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {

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

}  // namespace tessera::manifest
