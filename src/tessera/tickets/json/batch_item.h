// One line of a batch.
#pragma once

#include <optional>
#include <string_view>

namespace tessera::json {

struct BatchItem {
  std::string_view method = "POST";
  std::string_view path;
  std::optional<std::string_view> key;
  std::string_view body;  // As it was written, and not yet checked.
  bool first = false;
};

// The parser reads in wide steps, so this many bytes of any value must follow a line.
constexpr size_t kLinePadding = 64;

// The views last until this thread's next call. Throws Error.
BatchItem read_batch_item(std::string_view line);

}  // namespace tessera::json
