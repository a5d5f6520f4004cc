#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/value_stack.hpp>

#include "tessera/tickets/api/limits.h"
#include "tessera/tickets/json/fields.h"

namespace tessera::json {
namespace {

using boost::json::error_code;
using boost::json::string_view;

// A value takes tens of times the two bytes that it may be written in. The largest manifest, with
// a row for each seat, has five values for each.
constexpr size_t kMaxValues = size_t{6} * api::kMaxSeats;

// Builds the value as Boost's own parser does. That one keeps the last of a repeated name, and a
// proxy that checked the request may have looked at the first.
class Builder {
 public:
  static constexpr size_t max_object_size = Object::max_size();
  static constexpr size_t max_array_size = Array::max_size();
  // Far more than any field may have, so that its own check gives the message.
  static constexpr size_t max_key_size = 1 * kMiB;
  static constexpr size_t max_string_size = max_key_size;

  explicit Builder(size_t text_bytes) {
    stack_.reset(
        boost::json::make_shared_resource<boost::json::monotonic_resource>(text_bytes + 512));
  }
  Value release() { return stack_.release(); }

  bool on_key_part(string_view part, size_t, error_code&) { return name_ += part, true; }
  bool on_key(string_view part, size_t, error_code&) {
    stack_.push_key(name_ += part);
    names_.push_back(std::exchange(name_, {}));
    return true;
  }
  bool on_object_end(size_t members, error_code&) {
    auto* const first = names_.end() - static_cast<ptrdiff_t>(members);
    std::sort(first, names_.end());
    if (auto* const twice = std::adjacent_find(first, names_.end()); twice != names_.end()) {
      throw Error("the field " + quote(*twice) + " is given twice");
    }
    names_.erase(first, names_.end());
    return stack_.push_object(members), count_value();
  }
  bool on_array_end(size_t items, error_code&) { return stack_.push_array(items), count_value(); }
  bool on_string_part(string_view part, size_t, error_code&) {
    return stack_.push_chars(part), true;
  }
  bool on_string(string_view part, size_t, error_code&) {
    return stack_.push_string(part), count_value();
  }
  bool on_int64(int64_t number, string_view, error_code&) {
    return stack_.push_int64(number), count_value();
  }
  bool on_uint64(uint64_t number, string_view, error_code&) {
    return stack_.push_uint64(number), count_value();
  }
  bool on_double(double number, string_view, error_code&) {
    return stack_.push_double(number), count_value();
  }
  bool on_bool(bool flag, error_code&) { return stack_.push_bool(flag), count_value(); }
  bool on_null(error_code&) { return stack_.push_null(), count_value(); }

  static bool on_document_begin(error_code&) { return true; }
  static bool on_document_end(error_code&) { return true; }
  static bool on_object_begin(error_code&) { return true; }
  static bool on_array_begin(error_code&) { return true; }
  static bool on_number_part(string_view, error_code&) { return true; }
  static bool on_comment_part(string_view, error_code&) { return true; }
  static bool on_comment(string_view, error_code&) { return true; }

 private:
  bool count_value() {
    if (++values_ <= kMaxValues) return true;
    throw Error("the body has more than " + std::to_string(kMaxValues) + " values");
  }

  size_t values_ = 0;
  // A sale's request needs no more than the stack and the names start with.
  alignas(Value) std::array<unsigned char, 32 * sizeof(Value)> first_values_;
  boost::json::value_stack stack_{{}, first_values_.data(), first_values_.size()};
  std::string name_;
  absl::InlinedVector<std::string, 8> names_;  // Of the objects that are open.
};

}  // namespace

Value parse(std::string_view text) {
  if (text.empty()) return Object{};
  boost::json::basic_parser<Builder> parser({}, text.size());
  error_code error;
  if (parser.write_some(false, text.data(), text.size(), error) < text.size() && !error) {
    error = boost::json::error::extra_data;
  }
  if (error) throw Error("the body is not JSON: " + error.message());
  return parser.handler().release();
}

}  // namespace tessera::json
