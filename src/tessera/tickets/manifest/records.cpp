#include "tessera/tickets/manifest/records.h"

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr size_t kMaxCells = 1024;
constexpr std::string_view kOpenQuote = "a quotation mark is never closed";
constexpr std::string_view kStrayQuote =
    "a cell has a quotation mark of its own; delete it, or double it and put the whole cell in "
    "quotation marks";

}  // namespace

Records::Records(std::string_view text, char delimiter, size_t first_line)
    : text_(text), next_line_(first_line) {
  open(delimiter);
}

void Records::open(char delimiter) {
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser_, delimiter);
  csv_set_blk_size(&parser_, 64 * kKiB);
}

bool Records::next() {
  cells_.clear();
  flaw_ = {};
  whole_ = false;
  for (bool started = false; !whole_ && !text_.empty();) {
    std::string_view line = take_line(text_);
    if (!started) line_ = next_line_;
    ++next_line_;
    // Each of several joined files may have one.
    if (!started && line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    started = started || line.find_first_not_of(" \t\r\n") != std::string_view::npos;
    if (csv_parse(&parser_, line.data(), line.size(), on_cell, on_end, this) == line.size())
      continue;
    if (csv_error(&parser_) != CSV_EPARSE) throw std::bad_alloc();
    return give_up(next_line_ == line_ + 1 ? kStrayQuote : kOpenQuote);
  }
  if (!whole_ && csv_fini(&parser_, on_cell, on_end, this) != 0) return give_up(kOpenQuote);
  return whole_;
}

// Reading goes on with the next line.
bool Records::give_up(std::string_view flaw) {
  flaw_ = flaw;
  const auto delimiter = static_cast<char>(csv_get_delim(&parser_));
  csv_free(&parser_);
  open(delimiter);
  return true;
}

void Records::on_cell(void* data, size_t size, void* self) {
  auto& records = *static_cast<Records*>(self);
  const std::string_view cell = trim({static_cast<char*>(data), size});
  if (records.cells_.size() < kMaxCells) {
    records.cells_.emplace_back(cell);
  } else if (!cell.empty()) {
    records.flaw_ = "the line has more than 1024 cells";
  }
}

void Records::on_end(int /*ending*/, void* self) { static_cast<Records*>(self)->whole_ = true; }

}  // namespace tessera::manifest
