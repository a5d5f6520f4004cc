#include "tessera/tickets/manifest/aisles.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "tessera/base/codec.h"
#include "tessera/tickets/manifest/aisle_words.h"
#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// One more is refused.
constexpr size_t kMaxAisleColumns = 4;

enum class Verdict : uint8_t { kAdjoin, kApart, kInDoubt };

}  // namespace

// Seats are known by their places in the file's row. Those that only the event has come last.
class Aisles::Review {
 public:
  Review(const Aisles& row, std::span<const api::Row> runs,
         std::span<const api::Row* const> present)
      : seats_(row.seats_) {
    for (const api::Row& run : runs) {
      for (const std::string& seat : run.seats) {
        joins_last_.push_back(&seat != run.seats.data());
        labels_.push_back(as_counted(seat));
      }
    }
    for (const api::Row* run : present) {
      for (const std::string& seat : run->seats) labels_.push_back(as_counted(seat));
    }
    for (size_t seat = 0; seat < labels_.size(); ++seat) {
      if (const auto counter = counter_of(seat)) by_label_.try_emplace(key_of(*counter), seat);
    }
    is_flagged_.resize(labels_.size());
    for (const Cells& cells : row.columns_) read(cells);
  }

  // Of a seat that would adjoin the one before it. For a doubt it also gives the column.
  [[nodiscard]] std::pair<Verdict, std::string_view> judge(size_t second) const {
    std::pair verdict{Verdict::kAdjoin, std::string_view()};
    for (const Marks& marks : columns_) {
      Verdict own = judge(marks, second - 1, second);
      if (own == Verdict::kInDoubt && marks.meaning.is_read)
        own = ends_a_block(second - 1, second) || ends_a_block(second, second - 1)
                  ? Verdict::kAdjoin
                  : Verdict::kApart;
      if (own == Verdict::kApart) return {own, {}};
      if (own == Verdict::kInDoubt) verdict = {own, marks.heading};
    }
    return verdict;
  }

 private:
  struct Marks {
    std::string_view heading;
    AisleHeading meaning;
    std::vector<std::string_view> cells;  // Empty where the seat has no mark.

    [[nodiscard]] bool has(size_t seat) const { return !cells[seat].empty(); }
  };
  using Key = std::tuple<std::string_view, std::string_view, char, int64_t>;

  void read(const Cells& column) {
    Marks& marks = columns_.emplace_back(
        Marks{column.heading, column.meaning,
              std::vector<std::string_view>(column.by_seat.begin(), column.by_seat.end())});
    marks.cells.resize(seats_.size());
    keep_marks(marks.cells);
    marks.cells.resize(labels_.size());
    // Both ends of a row cannot have their aisle on the same hand.
    if (marks.meaning.kind == AisleKind::kHand && is_tick(marks.cells[0]) &&
        is_tick(marks.cells[seats_.size() - 1]) && joins_last_.back() && joins_last_[1])
      marks.meaning.kind = AisleKind::kPlaced;
    if (std::all_of(marks.cells.begin(), marks.cells.begin() + std::ssize(seats_),
                    [](std::string_view cell) { return !cell.empty(); }))
      return;
    for (size_t seat = 0; seat < seats_.size(); ++seat) {
      if (marks.has(seat)) is_flagged_[seat] = true;
    }
  }

  [[nodiscard]] std::optional<Counter> counter_of(size_t seat) const {
    const auto number = number_in(labels_[seat]);
    return number || labels_[seat].empty() ? number : letter_in(labels_[seat]);
  }
  static Key key_of(const Counter& counter, int64_t further = 0) {
    return {counter.prefix, counter.suffix, counter.alphabet, counter.value + further};
  }

  // The seat that is listed on the side of `seat` where its neighbour is not.
  [[nodiscard]] std::optional<size_t> listed_beyond(size_t seat, size_t neighbour) const {
    const size_t other = 2 * seat - neighbour;
    return other < seats_.size() ? std::optional(other) : std::nullopt;
  }

  // The seat on that side, also if it has another tier or the lines were sorted by price.
  [[nodiscard]] std::optional<size_t> beyond(size_t seat, size_t neighbour) const {
    const std::optional<size_t> listed = listed_beyond(seat, neighbour);
    if (listed && joins_last_[std::max(seat, *listed)]) return listed;
    const auto own = counter_of(seat);
    const auto other = counter_of(neighbour);
    if (!own || !other || !own->like(*other)) return std::nullopt;
    const auto found = by_label_.find(key_of(*own, own->value - other->value));
    return found == by_label_.end() ? std::nullopt : std::optional(found->second);
  }

  // The same, unless the file shows by other means that the seat's block ends there.
  [[nodiscard]] std::optional<size_t> beyond_in_block(size_t seat, size_t neighbour) const {
    const std::optional<size_t> other = beyond(seat, neighbour);
    const bool is_in_block = other && *other < seats_.size() && seats_[*other].is_single &&
                             seats_[*other].block == seats_[seat].block;
    return is_in_block ? other : std::nullopt;
  }

  // As the first two seats of a row, or of a stated block, that is listed in order. Those are often
  // sold as "Aisle". A missing label ends no block, since rows skip 13 or I.
  [[nodiscard]] bool ends_a_block(size_t outer, size_t inner) const {
    const std::optional<size_t> past = listed_beyond(outer, inner);
    const bool is_last = past
                             ? seats_[*past].is_single && seats_[*past].block != seats_[outer].block
                             : !beyond(outer, inner);
    const std::optional<size_t> next = listed_beyond(inner, outer);
    return is_last && next && next == beyond(inner, outer) && !is_flagged_[*next] &&
           is_flagged_[outer];
  }

  [[nodiscard]] Verdict judge(const Marks& marks, size_t first, size_t second) const {
    if (!marks.has(first) && !marks.has(second)) return Verdict::kAdjoin;
    if (marks.meaning.kind == AisleKind::kAfter) return judge_side(marks, first, second);
    if (marks.meaning.kind == AisleKind::kBefore) return judge_side(marks, second, first);
    if (marks.meaning.kind == AisleKind::kPlaced) return Verdict::kInDoubt;
    const auto is_closed = [&](size_t seat, size_t neighbour) {
      const std::optional<size_t> other = beyond_in_block(seat, neighbour);
      return marks.has(seat) && other && !marks.has(*other);
    };
    // As in N Y Y N, where the aisle can be nowhere else.
    if (marks.meaning.kind == AisleKind::kBeside && is_closed(first, second) &&
        is_closed(second, first))
      return Verdict::kApart;
    return points_away(marks, first, second) && points_away(marks, second, first)
               ? Verdict::kAdjoin
               : Verdict::kInDoubt;
  }

  // A mark on `near` would put the aisle between the two, and one on `far` would not.
  [[nodiscard]] Verdict judge_side(const Marks& marks, size_t near, size_t far) const {
    for (const size_t seat : {near, far}) {
      const std::string_view cell = marks.cells[seat];
      if (marks.has(seat) && !is_tick(cell) && as_counted(cell) != labels_[seat])
        return Verdict::kInDoubt;
    }
    // Where the labels fall, "after" may go by the lines or by the labels.
    const auto [first, second] = std::minmax(near, far);
    if (distance(labels_[first], labels_[second]).value_or(0) < 0)
      return marks.has(near) || beyond_in_block(far, near) ? Verdict::kInDoubt : Verdict::kAdjoin;
    return marks.has(near) ? Verdict::kApart : Verdict::kAdjoin;
  }

  // Whether the seat's mark, if any, is not for an aisle on its neighbour's side.
  [[nodiscard]] bool points_away(const Marks& marks, size_t seat, size_t neighbour) const {
    if (!marks.has(seat)) return true;
    const std::string_view cell = marks.cells[seat];
    const bool is_shared = marks.cells[neighbour] == cell;
    const auto describes = [&] { return describes_an_aisle(marks.meaning, cell); };
    if (const std::optional<size_t> other = beyond_in_block(seat, neighbour)) {
      if (marks.meaning.kind == AisleKind::kBeside && marks.has(*other) && !marks.has(neighbour))
        return true;
      return is_shared && marks.cells[*other] == cell && describes();
    }
    if (!is_tick(cell) && (has_digit(cell) || words_of(cell).size() > 1) && !describes())
      return false;
    if (!is_flagged_[neighbour] || beyond_in_block(neighbour, seat)) return true;
    // Two marked seats may be a block of two, or lie across an aisle with others left out.
    std::optional<size_t> outer = beyond(seat, neighbour);
    if (!outer) outer = listed_beyond(seat, neighbour);
    return !outer || is_flagged_[*outer];
  }

  std::span<const Listed> seats_;
  std::vector<std::string> labels_;  // As they are counted in.
  std::vector<bool> joins_last_;
  std::map<Key, size_t> by_label_;
  std::vector<Marks> columns_;
  std::vector<bool> is_flagged_;  // In some column that does not mark the whole row.
};

void Aisles::add(const Line& line, bool is_single, bool is_settled, Headings& headings) {
  const size_t seat = seats_.size();
  const Checksum block =
      is_single ? checksum_of(encode(line[Column::kRun], folded(line.part))) : Checksum{};
  seats_.push_back({block, static_cast<uint32_t>(line.number), is_single, is_settled});
  for (const Line::Rival& rival : line.rivals) {
    if (!is_single || rival.column != Column::kRun) continue;
    // A header may have one heading twice.
    auto column = std::ranges::find_if(columns_, [&](const Cells& cells) {
      return cells.heading == rival.heading && cells.by_seat.size() <= seat;
    });
    if (column == columns_.end()) {
      if (rival.cell.empty() || columns_.size() > kMaxAisleColumns) continue;
      column = columns_.insert(column, {*headings.emplace(rival.heading).first, rival.aisle});
    }
    column->by_seat.resize(seat);
    column->by_seat.emplace_back(rival.cell.substr(0, api::kMaxLabelBytes + 1));
  }
}

std::vector<api::Row> Aisles::part(std::vector<api::Row> runs,
                                   std::span<const api::Row* const> present, Import& import) const {
  if (columns_.empty() || runs.size() == seats_.size()) return runs;
  const Review review(*this, runs, present);
  std::vector<api::Row> parts;
  size_t seat = 0;
  bool has_doubted = false;
  for (api::Row& run : runs) {
    for (size_t at = 0; at < run.seats.size(); ++at, ++seat) {
      const auto [verdict, heading] = at > 0 && seats_[seat].is_single
                                          ? review.judge(seat)
                                          : std::pair{Verdict::kAdjoin, std::string_view()};
      const bool is_new_pair = at > 0 && !seats_[seat].is_settled && !seats_[seat - 1].is_settled;
      const bool has_too_many = columns_.size() > kMaxAisleColumns;
      if (is_new_pair && (verdict == Verdict::kInDoubt || has_too_many) &&
          !std::exchange(has_doubted, true)) {
        doubt(import, seats_[seat].line,
              has_too_many
                  ? "too many columns are about aisles; delete those that should not count"
                  : fmt::format("the column {} does not plainly say whether there is an aisle "
                                "between the seats {} and {}; delete it, and mark any aisle by a "
                                "change in a column \"run\"",
                                quoted(heading), quoted(run.seats[at - 1]), quoted(run.seats[at])));
      }
      if (at == 0 || verdict == Verdict::kApart) parts.push_back({run.label, run.tier});
      parts.back().seats.push_back(run.seats[at]);
    }
  }
  return parts;
}

}  // namespace tessera::manifest
