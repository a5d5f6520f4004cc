#include "tessera/tickets/manifest/table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "tessera/tickets/manifest/aisle_hints.h"
#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/currency.h"
#include "tessera/tickets/manifest/encoding.h"
#include "tessera/tickets/manifest/readings.h"
#include "tessera/tickets/manifest/records.h"
#include "tessera/tickets/manifest/splits.h"
#include "tessera/tickets/manifest/text.h"
#include "tessera/tickets/manifest/unread.h"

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
  for (const Problem& problem : header.columns.problems) {
    import.problems.push_back({header.line, problem.message, problem.is_doubt});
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

Line line_of(const Header& header, const std::vector<std::string>& cells, size_t number = 0) {
  Line line{.number = number, .seat_is_vague = header.columns.seat_is_vague};
  for (const size_t at : header.columns.parts) {
    if (at >= cells.size()) break;
    if (!cells[at].empty()) line.part += fmt::format("{}\n", without_zero_fraction(cells[at]));
  }
  for (size_t i = 0; i < std::min(cells.size(), header.headings.size()); ++i) {
    const auto column = header.columns.meanings[i];
    if (!column) continue;
    line.headings.at(static_cast<size_t>(*column)) = header.headings[i];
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
    if (!could_be_places(line_of(header, records.cells()))) continue;
    import.problems.push_back(
        {number, fmt::format("this looks like places, but the header is on line {}; move the "
                             "header to the top, or delete this line",
                             header.line)});
  }
}

bool gives_places(std::optional<Column> column) {
  return column == Column::kSeat || column == Column::kFirstSeat || column == Column::kSeatRange ||
         column == Column::kStanding;
}

// Whether one line of the quoted cell `at` would have places of its own, were the marks not there.
bool hides_places(const Header& header, const std::vector<std::string>& cells, size_t at,
                  const std::string& piece, bool is_first, bool is_last) {
  const std::vector<std::string> parts = absl::StrSplit(
      piece, absl::MaxSplits(header.delimiter, static_cast<int>(header.headings.size())));
  if (parts.size() < 2) return false;
  const auto cell = cells.begin() + static_cast<ptrdiff_t>(at);
  std::vector<std::string> bare(cells.begin(), is_first ? cell : cells.begin());
  bool has_places = false;
  for (const std::string& part : parts) {
    const size_t column = bare.size();
    bare.emplace_back(trim(part));
    has_places |= column < header.headings.size() && !bare.back().empty() &&
                  gives_places(header.columns.meanings[column]);
  }
  if (!has_places) return false;
  if (is_last) bare.insert(bare.end(), cell + 1, cells.end());
  const bool is_prose = std::all_of(parts.begin() + 1, parts.end() - (parts.back().empty() ? 1 : 0),
                                    [](const std::string& part) { return part.starts_with(' '); });
  return !is_prose || could_be_places(line_of(header, bare));
}

// Two stray quotation marks make valid CSV of the lines between them.
void check_line_breaks(const Header& header, const std::vector<std::string>& cells) {
  for (size_t at = 0; at < cells.size(); ++at) {
    if (cells[at].find_first_of("\r\n") == std::string::npos) continue;
    bool is_first = true;
    for (std::string_view rest = cells[at]; !rest.empty(); is_first = false) {
      std::string piece(take_line(rest));
      piece.erase(piece.find_last_not_of("\r\n") + 1);
      if (!hides_places(header, cells, at, piece, is_first, rest.empty())) continue;
      throw BadLine(fmt::format(
          "the quoted cell {} seems to hold the lines below it; close its quotation mark, or take "
          "out its line breaks",
          quoted(cells[at])));
    }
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

// Reads the lines below the first header.
class Table {
 public:
  Table(const ImportOptions& options, Import& import) : options_(options), import_(import) {}

  void begin(Header header) {
    end_header();
    header_ = std::move(header);
    splits_ =
        header_.delimiter == ',' ? Splits(header_.headings, header_.columns, options_) : Splits();
    check_line_breaks(header_, header_.headings);
    review(header_, import_);
    watch_unread_columns();
    for (const std::string& word : header_.columns.price_remarks) currency_.hear(word);
  }

  void read(const Records& records, const std::function<void(const Line&)>& on_line) {
    if (!records.flaw().empty()) throw BadLine(std::string(records.flaw()));
    const std::vector<std::string>& cells = records.cells();
    Line line = line_of(header_, cells, records.line());
    if (is_blank(records) || follow_header(cells, line)) return;
    check_line_breaks(header_, cells);
    check_headless(header_, cells, import_);
    splits_.check(line.number, cells);
    note_unread_cells(cells, line);
    if (line.seat_is_vague && !line[Column::kSeat].empty()) counter_.check(line);
    currency_.hear_cell(line[Column::kCurrency], options_.decimals.has_value());
    if (const std::string_view sign = sign_of(line[Column::kPrice]); !sign.empty())
      currency_.hear(folded(sign));
    const auto& meanings = header_.columns.meanings;
    const size_t minor = std::ranges::find(meanings, Column::kMinorPrice) - meanings.begin();
    if (!line[Column::kMinorPrice].empty()) minor_prices_.check(cells[minor], line.number);
    on_line(line);
  }

  void finish() {
    end_header();
    unread_.finish(import_);
    counter_.finish(import_);
    import_.manifest.currency = currency_.name();
  }

 private:
  struct Unread {
    size_t at = 0;
    std::optional<size_t> watched;  // Its number in `unread_`.
    bool is_about_aisles = false;
  };

  void end_header() {
    splits_.finish(import_);
    std::exchange(minor_prices_, {}).finish(import_);
  }

  void watch_unread_columns() {
    unread_columns_.clear();
    const Columns& columns = header_.columns;
    for (size_t at = 0; at < header_.span().second; ++at) {
      const std::string& heading = header_.headings[at];
      if (columns.meanings[at] && unread_.is_ignored(heading, at)) {
        throw BadLine(fmt::format("the column {} is one that is read; to ignore it, rename it too",
                                  quoted(heading)));
      }
      if (columns.meanings[at]) continue;
      unread_columns_.push_back({at, unread_.watch(heading, at), mentions_an_aisle(heading)});
    }
  }

  void note_unread_cells(const std::vector<std::string>& cells, Line& line) {
    for (const auto& [at, watched, is_about_aisles] : unread_columns_) {
      if (at >= cells.size() || cells[at].empty()) continue;
      const std::string& heading = header_.headings[at];
      if (is_about_aisles || mentions_an_aisle(cells[at]))
        line.about_aisles.push_back({heading, cells[at]});
      if (watched) unread_.add(*watched, cells[at], line.number);
    }
  }

  // Reading a heading is slow, and a file's cells repeat.
  std::optional<Column> named_by(const std::string& cell) {
    constexpr size_t kMaxKept = 4096;
    if (cell.empty() || cell.size() > kMaxWordedBytes ||
        has_digit(std::string_view(cell).substr(0, cell.find_first_of("(["))))
      return std::nullopt;
    if (named_.size() == kMaxKept) named_.clear();
    const auto [found, added] = named_.try_emplace(cell);
    if (added) found->second = column_named(cell);
    return found->second;
  }

  // Joined exports repeat their header, and each may have its own columns. Returns whether the line
  // was one.
  bool follow_header(const std::vector<std::string>& cells, const Line& line) {
    if (cells == header_.headings) return true;
    size_t names = 0;
    bool names_section = false;
    for (const std::string& cell : cells) {
      const std::optional<Column> column = named_by(cell);
      names += column ? 1 : 0;
      names_section |= column == Column::kSection;
    }
    // An area may be called "Zone", with "Standing" for its row or its tier.
    if (names < 2 || is_number(line[Column::kStanding]) ||
        (!names_section && could_be_places(line))) {
      return false;
    }
    Header next{.delimiter = header_.delimiter,
                .line = line.number,
                .headings = cells,
                .columns = read_headings(cells, options_.decimals)};
    if (!next.columns.missing.empty()) {
      if (next.known() < 2 || could_be_places(line)) return false;
      throw BadLine(fmt::format("this looks like a header, but it has no {} column",
                                next.columns.missing[0]));
    }
    for (const Column column : {Column::kSeat, Column::kFirstSeat, Column::kSeatRange}) {
      if (!has_digit(line[column])) continue;
      throw BadLine(
          fmt::format("this could be a further header, or the seat {}; rename that column if it "
                      "is a header, or else the section",
                      quoted(line[column])));
    }
    begin(std::move(next));
    return true;
  }

  const ImportOptions& options_;
  Import& import_;
  Header header_;
  Splits splits_;
  MinorPrices minor_prices_;
  LineCounter counter_;
  UnreadColumns unread_{options_};
  std::vector<Unread> unread_columns_;  // Of `header_`.
  OneCurrency currency_{options_.event};
  absl::flat_hash_map<std::string, std::optional<Column>> named_;
};

}  // namespace

void doubt(Import& import, size_t line, std::string message) {
  if (import.problems.size() < kMaxProblems)
    import.problems.push_back({line, std::move(message), true});
}

void ignore(const std::string& column, Import& import) {
  constexpr size_t kMaxListed = 1024;
  std::vector<std::string>& listed = import.ignored_columns;
  if (std::ranges::count(listed, column) > 0) return;
  if (listed.size() == kMaxListed)
    throw BadLine("the file has too many columns that mean nothing here");
  listed.push_back(column);
}

void read_table(std::string_view bytes, const ImportOptions& options,
                const std::function<void(const Line&)>& on_line, Import& import) {
  const std::optional<std::string> text = decode_text(bytes, options.encoding, import);
  if (!text) return;
  const Header header = find_header(*text, options);
  Table table(options, import);
  try {
    table.begin(header);
  } catch (const BadLine& bad) {
    import.problems.push_back({header.line, bad.what()});
  }
  if (!import.was_read_whole()) return;
  review_above(*text, header, import);

  for (Records records(header.below, header.delimiter, header.line_below); records.next();) {
    try {
      table.read(records, on_line);
    } catch (const BadLine& bad) {
      import.problems.push_back({records.line(), bad.what()});
    }
    if (import.problems.size() > kMaxProblems) {
      import.problems.resize(kMaxProblems);
      import.problems.push_back({records.line(), "too many problems; the rest was not read"});
      return;
    }
  }
  table.finish();
}

}  // namespace tessera::manifest
