#include "tessera/tickets/manifest/splits.h"

#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/api/addition.h"
#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr std::string_view kOverAmounts =
    "price gross net brutto netto total fee fees tax vat cost value amount discount commission";
constexpr std::string_view kOverText =
    "note notes comment comments remark remarks description info details";

// How much the second of two cells looks like the end of the number in the first.
enum class Tail : uint8_t {
  kNone,
  kDigits,  // As "250", which any column of numbers may have.
  kAmount,  // As "250.00" or "50 €".
  kPadded,  // As "000", which is no number of its own.
};

Tail tail_of_count(std::string_view cell, std::string_view next) {
  if (!is_number(cell) || cell.size() > 3 || !is_number(next) || next.size() != 3)
    return Tail::kNone;
  return next[0] == '0' ? Tail::kPadded : Tail::kDigits;
}

Tail tail_of_price(std::string_view cell, std::string_view next) {
  const std::string_view whole = without_sign(cell);
  const std::string_view rest = without_sign(next);
  if (!is_number(whole) || !cell.ends_with(whole) || !next.starts_with(rest)) return Tail::kNone;
  if (rest.size() > 4 && rest[3] == '.' && is_number(rest.substr(4))) {
    const Tail tail = tail_of_count(whole, rest.substr(0, 3));
    return tail == Tail::kDigits ? Tail::kAmount : tail;
  }
  if (!is_number(rest) || rest.size() > 3) return Tail::kNone;
  if (rest == "00" || rest == "000") return Tail::kPadded;
  return rest == next ? Tail::kDigits : Tail::kAmount;
}

std::string complaint(bool is_price, std::string_view cell, std::string_view next) {
  return fmt::format(
      "{} and {} could be one {}; write it without its comma, or if they are two cells, write the "
      "first with decimals, as {}.00",
      quoted(cell), quoted(next), is_price ? "price" : "number", without_sign(cell));
}

}  // namespace

Splits::Splits(std::span<const std::string> headings, const Columns& columns,
               const ImportOptions& options)
    : width_(headings.size()) {
  const auto is_price = [&](size_t at) { return manifest::is_price(columns.meanings[at]); };
  for (size_t at = 0; at + 1 < width_; ++at) {
    const auto column = columns.meanings[at];
    if (!is_price(at) && column != Column::kStanding && column != Column::kCount) continue;
    const auto next_says = [&](std::string_view words) {
      return std::ranges::any_of(words_of(headings[at + 1]),
                                 [&](const std::string& word) { return among(words, word); });
    };
    Watched& watched = watched_.emplace_back(Watched{at, is_price(at)});
    watched.may_end_lines = !is_price(at) && is_price(at + 1) &&
                            options.default_price.value_or(api::kPriceAsItIs) != api::kPriceAsItIs;
    if (next_says(kOverText)) {
      watched.next = Holds::kText;
    } else if (is_price(at + 1) || (!columns.meanings[at + 1] && next_says(kOverAmounts))) {
      watched.next = Holds::kAmounts;
    }
  }
}

void Splits::check(size_t line, std::span<const std::string> cells) {
  for (auto& [at, is_price, next, ends_a_line, may_end_lines, doubts] : watched_) {
    if (cells.size() == at + 1 && !cells[at].empty()) ends_a_line = true;
    if (cells.size() <= at + 1) continue;
    if (cells[at].size() > 3 && is_number(cells[at])) may_end_lines = false;  // It has no comma.
    const Tail tail = (is_price ? tail_of_price : tail_of_count)(cells[at], cells[at + 1]);
    if (tail == Tail::kNone) continue;
    if (tail == Tail::kPadded || cells.size() > width_ || next == Holds::kText ||
        (tail == Tail::kAmount && next != Holds::kAmounts)) {
      throw BadLine(complaint(is_price, cells[at], cells[at + 1]));
    }
    // No area holds 500,120, so that line shows that prices of three digits follow the sizes.
    if (cells[at].size() == 3) may_end_lines = false;
    if (doubts.size() < kMaxProblems)
      doubts.push_back({line, complaint(is_price, cells[at], cells[at + 1])});
  }
}

void Splits::finish(Import& import) const {
  for (const Watched& watched : watched_) {
    if (!watched.ends_a_line && !watched.may_end_lines) continue;
    for (const Problem& split : watched.doubts) doubt(import, split.line, split.message);
  }
}

}  // namespace tessera::manifest
