#include "tessera/tickets/manifest/table.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr size_t kMaxLinesAboveHeader = 100;
constexpr size_t kMaxHeadingsShown = 8;
constexpr size_t kMaxCells = 1024;
// A longer line is no header, and is not worth reading under each delimiter.
constexpr size_t kMaxHeaderBytes = 64 * kKiB;

// Reads records with libcsv, feeding it a line at a time so as to know where each starts.
class Records {
 public:
  Records(std::string_view text, char delimiter, size_t first_line)
      : text_(text), next_line_(first_line) {
    csv_init(&parser_, 0);
    csv_set_delim(&parser_, delimiter);
    csv_set_blk_size(&parser_, 64 * kKiB);
  }
  Records(const Records&) = delete;
  ~Records() { csv_free(&parser_); }

  bool next() {
    cells_.clear();
    whole_ = false;
    while (!whole_ && !text_.empty()) {
      const std::string_view line = take_line(text_);
      if (!started_) line_ = next_line_;
      ++next_line_;
      started_ = started_ || line.find_first_not_of(" \t\r\n") != std::string_view::npos;
      if (csv_parse(&parser_, line.data(), line.size(), on_cell, on_end, this) != line.size()) {
        throw std::bad_alloc();
      }
    }
    if (!whole_) csv_fini(&parser_, on_cell, on_end, this);
    started_ = false;
    return whole_;
  }

  [[nodiscard]] const std::vector<std::string>& cells() const { return cells_; }
  [[nodiscard]] size_t line() const { return line_; }
  [[nodiscard]] size_t next_line() const { return next_line_; }
  [[nodiscard]] size_t unread() const { return text_.size(); }
  // Whether the record ran to the end of the file over several lines, as an unclosed quote does.
  [[nodiscard]] bool swallowed_rest() const {
    return text_.empty() && next_line_ > line_ + 1 && cells_.back().ends_with('\n');
  }

 private:
  static void on_cell(void* data, size_t size, void* self) {
    auto& cells = static_cast<Records*>(self)->cells_;
    if (cells.size() < kMaxCells) cells.emplace_back(trim({static_cast<char*>(data), size}));
  }
  static void on_end(int /*ending*/, void* self) { static_cast<Records*>(self)->whole_ = true; }

  csv_parser parser_{};
  std::string_view text_;
  size_t next_line_;
  size_t line_ = 0;
  bool started_ = false;
  bool whole_ = false;
  std::vector<std::string> cells_;
};

struct Header {
  char delimiter = ',';
  size_t line = 0;
  size_t line_below = 0;
  std::string_view below;
  std::vector<std::string> headings;
  Columns columns;

  // Among lines that are no header, the likeliest attempt at one has the most.
  [[nodiscard]] size_t known() const {
    return std::ranges::count_if(columns.meanings, &std::optional<Column>::has_value);
  }
};

// The first line that names a section and its places, under any of the delimiters. Without one,
// the line that comes closest.
Header find_header(std::string_view text, const ImportOptions& options) {
  Header closest;
  for (size_t number = 1; number <= kMaxLinesAboveHeader + 1 && !text.empty(); ++number) {
    for (const char delimiter : {',', ';', '\t', '|'}) {
      // A heading may have a line break, so the record may be longer than the line.
      const std::string_view start = text.substr(0, kMaxHeaderBytes);
      Records records(start, delimiter, number);
      if (!records.next() || records.line() != number) continue;
      Header header{delimiter,           number,
                    records.next_line(), text.substr(start.size() - records.unread()),
                    records.cells(),     read_headings(records.cells(), options.decimals)};
      if (header.columns.missing.empty()) return header;
      if (header.known() > closest.known()) closest = std::move(header);
    }
    take_line(text);
  }
  return closest;
}

void review(const Header& header, Import& import) {
  if (header.known() == 0) {
    import.problems.push_back(
        {0,
         "there is no header: a line with the columns section, row and seat, or section, row, "
         "first seat and last seat, separated by commas, semicolons or tabs"});
    return;
  }
  std::vector<std::string> unknown;
  for (size_t i = 0; i < header.headings.size(); ++i) {
    if (header.columns.meanings[i] || header.headings[i].empty()) continue;
    import.ignored_columns.push_back(header.headings[i]);
    if (unknown.size() < kMaxHeadingsShown) unknown.push_back(quoted(header.headings[i]));
  }
  for (const std::string_view name : header.columns.missing) {
    import.problems.push_back(
        {header.line, fmt::format("the header has no {0} column; {1} \"{0}\"{2}", name,
                                  unknown.empty() ? "add one called"
                                                  : fmt::format("if it is {}, rename it to",
                                                                fmt::join(unknown, " or ")),
                                  name == "seat" ? ", or to give runs, \"first seat\"" : "")});
  }
  for (const std::string& message : header.columns.problems) {
    import.problems.push_back({header.line, message});
  }
}

// Programs that keep a column as fractions write 12 as "12.0".
std::string_view without_zero_fraction(std::string_view cell) {
  const size_t mark = cell.find_first_not_of("0123456789");
  if (mark == 0 || mark == std::string_view::npos) return cell;
  const std::string_view rest = cell.substr(mark);
  return rest == ".0" || rest == ".00" || rest == ",0" || rest == ",00" ? cell.substr(0, mark)
                                                                        : cell;
}

void read_line(const Header& header, const Records& records,
               const std::function<void(const Line&)>& on_line) {
  const std::vector<std::string>& cells = records.cells();
  // Joined exports repeat their header.
  if (cells == header.headings || std::ranges::all_of(cells, &std::string::empty)) return;
  if (records.swallowed_rest()) throw BadLine("a quotation mark is never closed");
  Line line{.number = records.line()};
  for (size_t i = 0; i < cells.size(); ++i) {
    if (i < header.headings.size()) {
      const auto column = header.columns.meanings[i];
      if (!column) continue;
      // A tier's name is also given outside the file, with its price.
      line.cells.at(static_cast<size_t>(*column)) =
          column == Column::kTier ? cells[i] : without_zero_fraction(cells[i]);
    } else if (!cells[i].empty()) {
      throw BadLine(fmt::format("{} is past the header's last column; quote cells that contain {}",
                                quoted(cells[i]), quoted({&header.delimiter, 1})));
    }
  }
  on_line(line);
}

}  // namespace

void read_table(std::string_view bytes, const ImportOptions& options,
                const std::function<void(const Line&)>& on_line, Import& import) {
  const std::optional<std::string> text = decode_text(bytes, options.encoding, import);
  if (!text) return;
  const Header header = find_header(*text, options);
  review(header, import);
  if (!import.problems.empty()) return;

  for (Records records(header.below, header.delimiter, header.line_below); records.next();) {
    try {
      read_line(header, records, on_line);
    } catch (const BadLine& bad) {
      if (import.problems.size() == kMaxProblems) {
        import.problems.push_back({records.line(), "too many problems; the rest was not read"});
        return;
      }
      import.problems.push_back({records.line(), bad.what()});
    }
  }
}

}  // namespace tessera::manifest
