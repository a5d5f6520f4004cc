#include "tessera/tickets/manifest/table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/records.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr size_t kMaxLinesAboveHeader = 100;
constexpr size_t kMaxHeadingsShown = 8;
// A longer line is no header, and is not worth reading under each delimiter.
constexpr size_t kMaxHeaderBytes = 64 * kKiB;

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
  // The first heading that is not empty, and the end of the last.
  [[nodiscard]] std::pair<size_t, size_t> span() const {
    const auto is_named = [](const std::string& heading) { return !heading.empty(); };
    return {std::ranges::find_if(headings, is_named) - headings.begin(),
            headings.rend() - std::find_if(headings.rbegin(), headings.rend(), is_named)};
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
      if (!records.next() || records.line() != number || !records.flaw().empty()) continue;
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

void ignore(const std::string& column, Import& import) {
  constexpr size_t kMaxListed = 1024;
  std::vector<std::string>& listed = import.ignored_columns;
  if (std::ranges::count(listed, column) > 0) return;
  if (listed.size() == kMaxListed)
    throw BadLine("the file has too many columns that mean nothing here");
  listed.push_back(column);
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
    ignore(header.headings[i], import);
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

Line line_of(const Header& header, const Records& records) {
  Line line{.number = records.line()};
  const std::vector<std::string>& cells = records.cells();
  for (size_t i = 0; i < std::min(cells.size(), header.headings.size()); ++i) {
    const auto column = header.columns.meanings[i];
    if (!column) continue;
    // A tier's name is also given outside the file, with its price.
    line.cells.at(static_cast<size_t>(*column)) =
        column == Column::kTier ? cells[i] : without_zero_fraction(cells[i]);
  }
  return line;
}

// Empty, or a rule as Markdown and databases draw.
bool is_blank(const Records& records) {
  return records.flaw().empty() &&
         std::ranges::all_of(records.cells(), [](const std::string& cell) {
           return cell.find_first_not_of("-=_+: ") == std::string::npos;
         });
}

// By its shape alone, since a line of places may have mistakes too.
bool could_be_places(const Line& line) {
  if (line[Column::kSection].empty() || line[Column::kSection].ends_with(':')) return false;
  const auto is_seat = [&](Column column) {
    const std::string_view cell = line[column];
    if (std::ranges::any_of(words_of(cell), is_year)) return false;  // A title has one.
    return !cell.empty() && (has_digit(cell) || cell.size() <= 3);
  };
  return is_seat(Column::kSeat) || is_seat(Column::kFirstSeat) || is_seat(Column::kSeatRange) ||
         is_number(line[Column::kStanding]);
}

void review_above(std::string_view text, const Header& header, Import& import) {
  for (size_t number = 1; number < header.line; ++number) {
    Records records(take_line(text), header.delimiter, number);
    if (!records.next() || is_blank(records)) continue;
    import.ignored_lines.push_back(number);
    if (!could_be_places(line_of(header, records))) continue;
    import.problems.push_back(
        {number, fmt::format("this looks like places, but the header is on line {}; move the "
                             "header to the top, or delete this line",
                             header.line)});
  }
}

// Two stray quotation marks make valid CSV of the lines between them.
void check_line_breaks(const Header& header, const std::vector<std::string>& cells) {
  for (size_t i = 0; i < cells.size(); ++i) {
    if (cells[i].find_first_of("\r\n") == std::string::npos) continue;
    const size_t delimiters = std::ranges::count(cells[i], header.delimiter);
    if (delimiters < std::max(i, header.known() - 1)) continue;
    throw BadLine(fmt::format(
        "the quoted cell {} seems to hold the lines below it; close its quotation mark, or take "
        "out its line breaks",
        quoted(cells[i])));
  }
}

// A cell under no heading has mostly been pushed there by a delimiter in an earlier one. That can't
// be so before the first heading, where a data frame numbers its lines.
void check_headless(const Header& header, const std::vector<std::string>& cells, Import& import) {
  const auto [first, end] = header.span();
  for (size_t i = 0; i < cells.size(); ++i) {
    if (cells[i].empty() || (i < end && !header.headings[i].empty())) continue;
    if (i < first) {
      ignore(fmt::format("column {}, which has no heading", i + 1), import);
      continue;
    }
    throw BadLine(fmt::format("{} is {}; quote cells that contain {}", quoted(cells[i]),
                              i < end ? fmt::format("in column {}, which has no heading", i + 1)
                                      : "past the header's last column",
                              quoted({&header.delimiter, 1})));
  }
}

// The rest of a price may also have been pushed under a heading whose own cell was empty.
void check_price(const Header& header, const std::vector<std::string>& cells) {
  if (header.delimiter != ',') return;
  for (size_t i = 0; i + 1 < std::min(cells.size(), header.headings.size()); ++i) {
    const auto column = header.columns.meanings[i];
    if (column != Column::kPrice && column != Column::kMinorPrice) continue;
    if (!could_be_one_price(cells[i], cells[i + 1], cells.size() > header.headings.size()))
      continue;
    throw BadLine(fmt::format(
        "{} and {} could be one price; put it in quotation marks, or if they are two cells, write "
        "the price with its decimals",
        quoted(cells[i]), quoted(cells[i + 1])));
  }
}

// Reading all of a line as headings is slow, and few lines get past this.
bool could_be_header(const Line& line) {
  const auto ends_in_digit = [](std::string_view cell) {
    return !cell.empty() && absl::ascii_isdigit(cell.back());
  };
  return std::ranges::none_of(line.cells, ends_in_digit) &&
         std::ranges::any_of(line.cells, is_heading);
}

// Joined exports repeat their header, and each may have its own columns. Returns whether it was
// one.
bool follow_header(Header& header, const Records& records, const ImportOptions& options,
                   Import& import) {
  if (records.cells() == header.headings) return true;
  if (!could_be_header(line_of(header, records))) return false;
  Header next{.delimiter = header.delimiter,
              .line = records.line(),
              .headings = records.cells(),
              .columns = read_headings(records.cells(), options.decimals)};
  if (!next.columns.missing.empty()) {
    if (next.known() < 2 || could_be_places(line_of(header, records))) return false;
    throw BadLine(
        fmt::format("this looks like a header, but it has no {} column", next.columns.missing[0]));
  }
  header = std::move(next);
  review(header, import);
  return true;
}

}  // namespace

void read_table(std::string_view bytes, const ImportOptions& options,
                const std::function<void(const Line&)>& on_line, Import& import) {
  const std::optional<std::string> text = decode_text(bytes, options.encoding, import);
  if (!text) return;
  Header header = find_header(*text, options);
  review(header, import);
  if (!import.problems.empty()) return;
  review_above(*text, header, import);

  for (Records records(header.below, header.delimiter, header.line_below); records.next();) {
    try {
      if (!records.flaw().empty()) throw BadLine(std::string(records.flaw()));
      if (!is_blank(records) && !follow_header(header, records, options, import)) {
        check_line_breaks(header, records.cells());
        check_headless(header, records.cells(), import);
        check_price(header, records.cells());
        on_line(line_of(header, records));
      }
    } catch (const BadLine& bad) {
      import.problems.push_back({records.line(), bad.what()});
    }
    if (import.problems.size() > kMaxProblems) {
      import.problems.resize(kMaxProblems);
      import.problems.push_back({records.line(), "too many problems; the rest was not read"});
      return;
    }
  }
}

}  // namespace tessera::manifest
