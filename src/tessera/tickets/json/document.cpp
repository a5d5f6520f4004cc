#include "tessera/tickets/json/document.h"

#include <algorithm>
#include <boost/json/basic_parser_impl.hpp>

#include "tessera/tickets/api/limits.h"
#include "tessera/tickets/json/scalars.h"

namespace tessera::json {
namespace {

using boost::json::error_code;
using boost::json::string_view;

// A value takes tens of times the two bytes that it may be written in. The largest manifest, with
// a row for each seat, has five values for each.
constexpr size_t kMaxValues = size_t{6} * api::kMaxSeats;

Node::Kind kind_of(int64_t number) { return number >= 0 ? Node::kWhole : Node::kOther; }
Node::Kind kind_of(bool flag) { return flag ? Node::kTrue : Node::kFalse; }
Node::Kind kind_of(double number) {
  return number > static_cast<double>(kMaxExactNumber) ? Node::kHuge : Node::kOther;
}

void set_text(Node& node, std::string_view text) {
  node.text_at = text.data();
  node.size = text.size();
}

}  // namespace

// Takes the events of Boost's parser.
class Document::Builder {
 public:
  static constexpr size_t max_object_size = Object::max_size();
  static constexpr size_t max_array_size = Array::max_size();
  // Far more than any field may have, so that its own check gives the message.
  static constexpr size_t max_key_size = 1 * kMiB;
  static constexpr size_t max_string_size = max_key_size;

  Builder(Document& document, std::string_view text) : document_(document), text_(text) {}

  bool on_key_part(string_view part, size_t, error_code&) { return parts_ += part, true; }
  bool on_string_part(string_view part, size_t, error_code&) { return parts_ += part, true; }
  bool on_key(string_view last, size_t, error_code&) { return name_ = whole(last), true; }
  bool on_string(string_view last, size_t, error_code&) {
    return set_text(add(Node::kString), whole(last)), count_value();
  }
  bool on_int64(int64_t number, string_view, error_code&) {
    return add(kind_of(number)).number = number, count_value();
  }
  bool on_uint64(uint64_t number, string_view, error_code&) {
    return add(Node::kWhole).number = number, count_value();
  }
  bool on_double(double number, string_view, error_code&) {
    return add(kind_of(number)), count_value();
  }
  bool on_bool(bool flag, error_code&) { return add(kind_of(flag)), count_value(); }
  bool on_null(error_code&) { return add(Node::kOther), count_value(); }

  bool on_array_begin(error_code&) { return open(Node::kArray); }
  bool on_array_end(size_t, error_code&) { return close(), count_value(); }
  bool on_object_begin(error_code&) { return open(Node::kObject); }
  // A proxy that checked the request may have looked at the other of two equal names.
  bool on_object_end(size_t, error_code&) {
    const Node& object = close();
    absl::InlinedVector<std::string_view, 8> names;
    for (const Node* member = &object + 1; member != object.next(); member = member->next())
      names.push_back(member->name());
    std::sort(names.begin(), names.end());
    if (auto* const twice = std::adjacent_find(names.begin(), names.end()); twice != names.end())
      throw Error("the field " + quote(*twice) + " is given twice");
    return count_value();
  }

  static bool on_document_begin(error_code&) { return true; }
  static bool on_document_end(error_code&) { return true; }
  static bool on_number_part(string_view, error_code&) { return true; }
  static bool on_comment_part(string_view, error_code&) { return true; }
  static bool on_comment(string_view, error_code&) { return true; }

 private:
  Node& add(Node::Kind kind) { return document_.add(std::exchange(name_, {}), kind); }

  bool open(Node::Kind kind) {
    open_.push_back(document_.nodes_.size());
    return add(kind), true;
  }

  const Node& close() {
    Node& node = document_.nodes_[open_.back()];
    node.size = document_.nodes_.size() - open_.back() - 1;
    open_.pop_back();
    return node;
  }

  // Only a string with escapes is copied. It comes in parts, or from the parser's own buffer.
  std::string_view whole(std::string_view last) {
    const std::less_equal<> in_order;
    if (parts_.empty() && in_order(text_.begin(), last.begin()) &&
        in_order(last.end(), text_.end()))
      return last;
    parts_ += last;
    auto& memory = document_.unescaped_ ? *document_.unescaped_ : document_.unescaped_.emplace();
    auto* const kept = static_cast<char*>(memory.allocate(parts_.size() + 1, 1));
    const size_t size = parts_.copy(kept, parts_.size());
    parts_.clear();
    return {kept, size};
  }

  bool count_value() {
    if (++values_ <= kMaxValues) return true;
    throw Error("the body has more than " + std::to_string(kMaxValues) + " values");
  }

  Document& document_;
  std::string_view text_;
  size_t values_ = 0;
  std::string_view name_;  // Of the value that comes next.
  std::string parts_;
  absl::InlinedVector<size_t, 8> open_;
};

Document::Document(std::string_view text) {
  text = text.empty() ? "{}" : without_byte_order_mark(text);
  boost::json::basic_parser<Builder> parser({}, *this, text);
  error_code error;
  if (parser.write_some(false, text.data(), text.size(), error) < text.size() && !error) {
    error = boost::json::error::extra_data;
  }
  if (!error) return;
  if (utf8_prefix_size(text) < text.size() || text.find('\0') != std::string_view::npos)
    throw Error("the body is not JSON: it must be in UTF-8, and not compressed");
  throw Error("the body is not JSON: " + error.message());
}

Node& Document::add(std::string_view name, Node::Kind kind) {
  Node& node = nodes_.emplace_back();
  node.name_at = name.data();
  node.name_size = name.size();
  node.kind = kind;
  return node;
}

void Document::add(std::string_view name, const Value& tree) {
  const size_t place = nodes_.size();
  if (tree.is_string()) set_text(add(name, Node::kString), tree.get_string());
  if (tree.is_uint64()) add(name, Node::kWhole).number = tree.get_uint64();
  if (tree.is_int64()) add(name, kind_of(tree.get_int64())).number = tree.get_int64();
  if (tree.is_double()) add(name, kind_of(tree.get_double()));
  if (tree.is_bool()) add(name, kind_of(tree.get_bool()));
  if (tree.is_null()) add(name, Node::kOther);
  if (tree.is_primitive()) return;
  add(name, tree.is_object() ? Node::kObject : Node::kArray);
  if (tree.is_object()) {
    for (const auto& member : tree.get_object()) add(member.key(), member.value());
  } else {
    for (const Value& item : tree.get_array()) add("", item);
  }
  nodes_[place].size = nodes_.size() - place - 1;
}

}  // namespace tessera::json
