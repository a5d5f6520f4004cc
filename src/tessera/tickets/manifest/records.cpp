#include "tessera/tickets/manifest/records.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr size_t kMaxCells = 1024;
constexpr std::string_view kOpenQuote = "a quotation mark is never closed";
constexpr std::string_view kStrayQuote =
    "a cell has a quotation mark of its own; delete it, or double it and put the whole cell in "
    "quotation marks";

constexpr unsigned char kNotInUtf8 = 0xFF;

// Whether the line's quotation marks can only be text, as in `The "Gods"` or `18" wide`: none opens
// a cell, and none could be what is left of a pair around a delimiter.
bool has_marks_as_text(std::string_view line, char delimiter) {
  if (line.find('"') == std::string_view::npos) return false;
  const auto cells = absl::StrSplit(absl::string_view(line.data(), line.size()), delimiter);
  return std::all_of(cells.begin(), cells.end(), [](absl::string_view cell) {
    bool open = false;
    for (size_t at = 0; at < cell.size(); ++at) {
      if (cell[at] == '"') open = !open && !(at > 0 && absl::ascii_isdigit(cell[at - 1]));
    }
    return !open && !trim({cell.data(), cell.size()}).starts_with('"');
  });
}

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
    if (!started) {
      const auto delimiter = static_cast<char>(csv_get_delim(&parser_));
      csv_set_quote(&parser_, has_marks_as_text(line, delimiter) ? kNotInUtf8 : '"');
    }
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
