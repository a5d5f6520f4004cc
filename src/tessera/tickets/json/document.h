// JSON that has been read: its values in the order written, with strings left where they were.
#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/value.hpp>
#include <optional>

namespace tessera::json {

using Value = boost::json::value;
using Object = boost::json::object;
using Array = boost::json::array;

// One value. Those inside an object or an array follow it.
struct Node {
  // kHuge is a number of 2^53 or more that is not kWhole. kOther is any other number, or null.
  enum Kind : uint8_t { kObject, kArray, kString, kWhole, kHuge, kTrue, kFalse, kOther };

  [[nodiscard]] std::string_view name() const { return {name_at, name_size}; }
  [[nodiscard]] std::string_view text() const { return {text_at, size}; }
  // Past this value and all that is inside it.
  [[nodiscard]] const Node* next() const { return this + 1 + (kind <= kArray ? size : 0); }

  const char* name_at = nullptr;
  uint32_t name_size : 24 = 0;
  Kind kind : 8 = kObject;
  uint32_t size = 0;  // A string's bytes, or the nodes inside.
  union {
    uint64_t number = 0;
    const char* text_at;
  };
};

// JavaScript, and many JSON libraries, round larger numbers, so two of them can arrive as one.
constexpr uint64_t kMaxExactNumber = (uint64_t{1} << 53) - 1;

// Some writers on Windows begin UTF-8 with one.
constexpr std::string_view without_byte_order_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

// What it is made from must outlast it.
class Document {
 public:
  // Throws Error. Empty text is an empty object. A name that an object has twice is an error.
  explicit Document(std::string_view text);
  Document(std::in_place_t, const Value& tree) { add("", tree); }

  [[nodiscard]] const Node& root() const { return nodes_.front(); }

 private:
  class Builder;

  Node& add(std::string_view name, Node::Kind kind);
  void add(std::string_view name, const Value& tree);

  absl::InlinedVector<Node, 48> nodes_;  // A sale's request fits.
  std::optional<boost::json::monotonic_resource> unescaped_;
};

}  // namespace tessera::json
