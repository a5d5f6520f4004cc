#pragma once

#include <toml++/toml.h>

#include <set>

#include "tessera/tools/workload/workload.h"

namespace tessera::workload {

struct Bounds {
  double low = 0;
  double high = 0;
};

// Typed and bounded access to one TOML table. A getter is empty for an absent key, and throws
// BadWorkload for a bad value. It remembers the keys asked for, so that it can reject the rest.
class Fields {
 public:
  // `table` may be null. `prefix` goes before keys in messages.
  Fields(const toml::table* table, std::string prefix);

  const toml::node* node(std::string_view key);
  std::optional<double> number(std::string_view key, Bounds bounds);
  std::optional<uint64_t> whole(std::string_view key, Bounds bounds);
  // The unit is the key's suffix: "_s" or "_ms".
  std::optional<Duration> time(std::string_view key, Duration least = {});
  std::optional<Span> span(std::string_view key);
  std::vector<Duration> times(std::string_view key);
  std::optional<std::vector<Pair>> pairs(std::string_view key, Bounds first, Bounds second);
  std::optional<std::string> text(std::string_view key);
  // The value's place in `words`.
  std::optional<size_t> word(std::string_view key, const std::vector<std::string_view>& words);
  Fields table(std::string_view key);
  std::vector<Fields> tables(std::string_view key);

  // Notes `key` as missing if `value` is empty. The complaint waits for finish(), because a
  // misspelt key is better reported as unknown.
  template <class T>
  T need(std::string_view key, std::optional<T> value) {
    if (!value && missing_.empty()) missing_ = key;
    return value.value_or(T{});
  }
  // Throws for an unknown key, or else for a missing one.
  void finish() const;
  [[noreturn]] void fail(std::string_view key, std::string_view problem) const;

 private:
  [[nodiscard]] double number_in(std::string_view key, const toml::node& value,
                                 Bounds bounds) const;
  [[nodiscard]] Duration time_in(std::string_view key, const toml::node& value,
                                 Duration least) const;

  const toml::table* table_;
  std::string prefix_;
  std::set<std::string, std::less<>> known_;
  std::string missing_;
};

}  // namespace tessera::workload
