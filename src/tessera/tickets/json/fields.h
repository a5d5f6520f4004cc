// Strict reading of a JSON object. Everything here throws Error, with the field's path.
#pragma once

#include <limits>
#include <memory>

#include "tessera/tickets/json/document.h"
#include "tessera/tickets/json/scalars.h"

namespace tessera::json {

// A view of one object. Unknown fields and nulls are errors: if either meant "absent", a slip in
// a partial refund would refund the whole order.
class Fields {
 public:
  // In a query string every value is text, so there numbers and flags may be too.
  enum class Source { kJson, kQuery };

  explicit Fields(const Document& document) : Fields(document.root(), Source::kJson, {}) {}
  explicit Fields(const Value& value, Source source = Source::kJson);

  [[nodiscard]] bool has(std::string_view name) const { return find(name) != nullptr; }

  std::string_view text(std::string_view name);
  std::string_view text_or(std::string_view name, std::string_view absent);
  bool flag(std::string_view name);    // False if absent.
  uint64_t id(std::string_view name);  // A decimal string or a whole number.
  UnixMs time(std::string_view name);  // 0 if absent.
  std::vector<std::string> texts(std::string_view name);

  template <class T>
  T number(std::string_view name) {
    return static_cast<T>(number_up_to(name, std::numeric_limits<T>::max()));
  }
  template <class T>
  T number_or(std::string_view name, T absent) {
    return has(name) ? number<T>(name) : absent;
  }

  // These call `read(Fields&)` on the object, or on each object of the array, if it is there.
  template <class Read>
  void object(std::string_view name, Read read) {
    if (has(name)) read_whole(take(name), path_of(name), read);
  }
  template <class Read>
  void each(std::string_view name, Read read) {
    if (!has(name)) return;
    size_t place = 0;
    const Node& items = array(name);
    for (const Node* item = &items + 1; item != items.next(); item = item->next()) {
      read_whole(*item, path_of(name) + '[' + std::to_string(place++) + ']', read);
    }
  }

  // Fails if a field was never read.
  void finish() const;
  [[nodiscard]] std::string path_of(std::string_view name) const;

 private:
  Fields(const Node& value, Source source, std::string path);

  template <class Read>
  void read_whole(const Node& value, std::string path, Read& read) const {
    Fields inner(value, source_, std::move(path));
    read(inner);
    inner.finish();
  }

  [[nodiscard]] const Node* find(std::string_view name) const;
  const Node& take(std::string_view name);
  const Node& array(std::string_view name);
  uint64_t number_up_to(std::string_view name, uint64_t most);
  [[noreturn]] void fail(std::string_view name, std::string_view complaint) const;

  std::unique_ptr<Document> of_tree_;
  const Node& object_;
  Source source_;
  std::string path_;
  absl::InlinedVector<const Node*, 8> taken_;
};

}  // namespace tessera::json
