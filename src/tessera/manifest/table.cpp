#include "tessera/manifest/table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <csv.h>
#include <fmt/core.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

namespace tessera::manifest {
namespace {

constexpr size_t kMaxLinesAboveHeader = 100;
constexpr size_t kMaxCells = 1024;
constexpr std::string_view kNoBreakSpace = "\xC2\xA0";

// In lower case, without spaces or punctuation.
constexpr auto kHeadings = std::to_array<std::pair<std::string_view, Column>>({
    {"section", Column::kSection},
    {"sectionname", Column::kSection},
    {"sec", Column::kSection},
    {"row", Column::kRow},
    {"rowname", Column::kRow},
    {"rowlabel", Column::kRow},
    {"rownumber", Column::kRow},
    {"seat", Column::kSeat},
    {"seatnumber", Column::kSeat},
    {"seatno", Column::kSeat},
    {"seatlabel", Column::kSeat},
    {"firstseat", Column::kFirstSeat},
    {"first", Column::kFirstSeat},
    {"fromseat", Column::kFirstSeat},
    {"seatfrom", Column::kFirstSeat},
    {"from", Column::kFirstSeat},
    {"startseat", Column::kFirstSeat},
    {"lastseat", Column::kLastSeat},
    {"last", Column::kLastSeat},
    {"toseat", Column::kLastSeat},
    {"seatto", Column::kLastSeat},
    {"to", Column::kLastSeat},
    {"endseat", Column::kLastSeat},
    {"count", Column::kCount},
    {"seatcount", Column::kCount},
    {"numberofseats", Column::kCount},
    {"numseats", Column::kCount},
    {"quantity", Column::kCount},
    {"step", Column::kStep},
    {"increment", Column::kStep},
    {"seatincrement", Column::kStep},
    {"run", Column::kRun},
    {"tier", Column::kTier},
    {"pricetier", Column::kTier},
    {"pricelevel", Column::kTier},
    {"category", Column::kTier},
    {"price", Column::kPrice},
    {"priceminor", Column::kMinorPrice},
    {"pricecents", Column::kMinorPrice},
    {"standing", Column::kStanding},
    {"capacity", Column::kStanding},
});

std::optional<Column> column_of(std::string_view heading) {
  std::string key;
  for (const char letter : heading) {
    if (absl::ascii_isalnum(letter)) key += absl::ascii_tolower(letter);
  }
  const auto find = [](std::string_view name) -> std::optional<Column> {
    for (const auto& [known, column] : kHeadings) {
      if (known == name) return column;
    }
    return std::nullopt;
  };
  if (const auto column = find(key)) return column;
  // A remark, as in "Price (EUR)".
  const size_t remark = heading.find('(');
  return remark == std::string_view::npos ? std::nullopt : column_of(heading.substr(0, remark));
}

std::string_view trim(std::string_view cell) {
  for (size_t size = 0; size != cell.size();) {
    size = cell.size();
    for (const std::string_view space : {std::string_view(" "), {"\t"}, kNoBreakSpace}) {
      while (cell.starts_with(space)) cell.remove_prefix(space.size());
      while (cell.ends_with(space)) cell.remove_suffix(space.size());
    }
  }
  return cell;
}

// Takes one line off the text, with its ending of LF, CR LF or CR.
std::string_view take_line(std::string_view& text) {
  const auto* end = std::ranges::find_if(text, [](char c) { return c == '\n' || c == '\r'; });
  size_t size = end - text.begin();
  size += text.substr(size).starts_with("\r\n") ? 2 : 1;
  const std::string_view line = text.substr(0, size);
  text.remove_prefix(line.size());
  return line;
}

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
  std::string_view below;
  std::vector<std::string> headings;
  std::vector<std::optional<Column>> columns;

  [[nodiscard]] bool has(Column column) const { return std::ranges::count(columns, column) > 0; }
};

// The first line that names a section and its places, under any of the delimiters.
std::optional<Header> find_header(std::string_view text) {
  for (size_t number = 1; number <= kMaxLinesAboveHeader + 1 && !text.empty(); ++number) {
    const std::string_view line = take_line(text);
    for (const char delimiter : {',', ';', '\t', '|'}) {
      Records records(line, delimiter, number);
      if (!records.next()) continue;
      Header header{delimiter, number, text, records.cells()};
      for (const std::string& cell : header.headings) header.columns.push_back(column_of(cell));
      if (header.has(Column::kSection) &&
          (header.has(Column::kSeat) || header.has(Column::kFirstSeat) ||
           header.has(Column::kStanding))) {
        return header;
      }
    }
  }
  return std::nullopt;
}

void review(const Header& header, Import& import) {
  for (size_t i = 0; i < header.columns.size(); ++i) {
    const size_t first =
        std::ranges::find(header.columns, header.columns[i]) - header.columns.begin();
    if (!header.columns[i]) {
      if (!header.headings[i].empty()) import.ignored_columns.push_back(header.headings[i]);
    } else if (first != i) {
      import.problems.push_back(
          {header.line, fmt::format("the columns {} and {} mean the same; remove one",
                                    quoted(header.headings[first]), quoted(header.headings[i]))});
    }
  }
}

void read_line(const Header& header, const Records& records,
               const std::function<void(const Line&)>& on_line) {
  const std::vector<std::string>& cells = records.cells();
  // Joined exports repeat their header.
  if (cells == header.headings || std::ranges::all_of(cells, &std::string::empty)) return;
  if (records.swallowed_rest()) throw BadLine("a quotation mark is never closed");
  Line line{.number = records.line()};
  for (size_t i = 0; i < cells.size(); ++i) {
    if (i < header.columns.size()) {
      if (const auto column = header.columns[i])
        line.cells.at(static_cast<size_t>(*column)) = cells[i];
    } else if (!cells[i].empty()) {
      throw BadLine(fmt::format("{} is past the header's last column; quote cells that contain {}",
                                quoted(cells[i]), quoted({&header.delimiter, 1})));
    }
  }
  on_line(line);
}

// The line of the first byte that is not UTF-8, or 0.
size_t first_bad_text(std::string_view text) {
  using Utf8 = boost::locale::utf::utf_traits<char>;
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = take_line(text);
    for (const char* at = line.begin(); at != line.end();) {
      if (!boost::locale::utf::is_valid_codepoint(Utf8::decode(at, line.end()))) return number;
    }
  }
  return 0;
}

}  // namespace

std::string quoted(std::string_view cell) {
  size_t size = std::min(cell.size(), api::kMaxLabelBytes);
  while (size > 0 && size < cell.size() &&
         boost::locale::utf::utf_traits<char>::is_trail(cell[size]))
    --size;
  return fmt::format("\"{}{}\"", absl::Utf8SafeCEscape(std::string(cell.substr(0, size))),
                     size < cell.size() ? "..." : "");
}

void read_table(std::string_view text, const std::function<void(const Line&)>& on_line,
                Import& import) {
  if (const size_t line = first_bad_text(text); line != 0) {
    import.problems.push_back({line, "this is not UTF-8 text; save the file as \"CSV UTF-8\""});
    return;
  }
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  const std::optional<Header> header = find_header(text);
  if (!header) {
    import.problems.push_back(
        {0,
         "there is no header: a line with the columns section, row and seat, or section, row, "
         "first seat and last seat, separated by commas, semicolons or tabs"});
    return;
  }
  review(*header, import);
  if (!import.problems.empty()) return;

  for (Records records(header->below, header->delimiter, header->line + 1); records.next();) {
    try {
      read_line(*header, records, on_line);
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
