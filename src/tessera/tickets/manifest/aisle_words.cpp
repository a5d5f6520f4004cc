#include "tessera/tickets/manifest/aisle_words.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/remarks.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr absl::string_view kAisles = "aisle gangway walkway";
constexpr absl::string_view kAboutASeat = "seats seat flag has is on yesno yn";
constexpr absl::string_view kPlacing =
    "after before follow preced next prev between break gap split start left right from "
    "distance centre center middle newaisle noaisle nonaisle notaisle noton notan";
// Under these, a cell names an aisle or describes it.
constexpr absl::string_view kNaming =
    "number no nr num name id code letter entry entrance exit nearest closest door gate";
constexpr absl::string_view kDescribing =
    "width inches cm mm ft m near access lighting surcharge supplement premium fee";

// The heading's letters with "#" for the aisle, and without these words. Spaces do not matter.
std::string without(std::string_view heading, std::initializer_list<absl::string_view> lists) {
  std::vector<std::pair<absl::string_view, absl::string_view>> changes;
  for (const absl::string_view word : absl::StrSplit(kAisles, ' ')) changes.emplace_back(word, "#");
  for (const absl::string_view list : lists) {
    for (const absl::string_view word : absl::StrSplit(list, ' ')) changes.emplace_back(word, "");
  }
  return absl::StrReplaceAll(letters_of(heading), changes);
}

AisleKind kind_of(std::string_view heading) {
  const std::string rest = without(heading, {kAboutASeat});
  if (among("#after #follows followedby#", rest)) return AisleKind::kAfter;
  if (among("#before #precedes precededby#", rest)) return AisleKind::kBefore;
  if (among("# nextto# beside# #adjacent adjacentto#", rest)) return AisleKind::kBeside;
  const std::string bare = without(heading, {kAboutASeat, "to at of the"});
  if (among("#left left# #right right# #lhs #rhs", bare)) return AisleKind::kHand;
  if (among("#side side# #end end#", bare)) return AisleKind::kBeside;
  return without(heading, {kPlacing}) == without(heading, {}) ? AisleKind::kOther
                                                              : AisleKind::kPlaced;
}

bool is_aisle(std::string_view word) { return among({kAisles.data(), kAisles.size()}, word); }

bool is_hand(const std::string& word) {
  return among("left right l r both and side sides end ends start", word);
}

bool is_cross(std::string_view cell) { return among("✗ ✘ ❌", cell); }

// Other punctuation, such as "|", may be a mark.
bool is_blank(std::string_view cell) {
  return is_nothing(cell) && (cell.find_first_not_of("-_. ") == std::string_view::npos ||
                              !std::ranges::all_of(cell, absl::ascii_ispunct));
}

bool is_plain_no(std::string_view cell) {
  const bool is_zero = cell.find_first_of("123456789") == std::string_view::npos &&
                       has_digit(cell) && std::ranges::none_of(cell, absl::ascii_isalpha);
  return !is_tick(cell) && (is_blank(cell) || is_zero || says_no(cell) ||
                            among("☐ falsch faux falso não", folded(cell)));
}

std::vector<std::string> words_in(std::string_view cell) {
  std::vector<std::string> words = words_of(cell);
  std::erase_if(words, is_aisle);
  return words;
}

// As "3", "Gate B" or "North East". Two labels, as in "C/D" or "3–4", may be the seats beside it.
bool is_one_name(std::vector<std::string> words) {
  std::erase_if(words, [](const std::string& word) {
    return among(
        "gate door entrance entry exit stair stairs vom vomitory tunnel portal north south east "
        "west upper lower no nr",
        word);
  });
  return std::ranges::all_of(words, [&](const std::string& written) {
    const std::string word = as_counted(written);
    const std::optional<Counter> number = number_in(word);
    return !range_in(word) &&
           (words.size() == 1 ? !number || !has_digit(number->prefix) : !number && word.size() > 2);
  });
}

// As "1,2 m", "5,00" or "1,250.00", but "4,5" may be two seats.
bool is_amount(std::string_view cell) {
  const std::optional<Counter> last = number_in(cell);
  if (!last || !has_digit(last->prefix)) return last.has_value();
  const absl::string_view unit =
      absl::StripAsciiWhitespace({last->suffix.data(), last->suffix.size()});
  if (among(R"(m cm mm ft in inch inches feet metres meters ")", {unit.data(), unit.size()}))
    return true;
  const std::optional<Counter> first = number_in(last->prefix);
  if (!first) return false;
  if (has_digit(first->prefix))
    return first->suffix == "." ? first->prefix.ends_with(',')
                                : first->suffix == "," && first->prefix.ends_with('.');
  return first->suffix == "." || (first->suffix == "," && last->value != first->value + 1);
}

}  // namespace

bool names_an_aisle(std::string_view heading) {
  return absl::StrContains(without(heading, {}), '#');
}

bool says_aisle_seat(std::string_view cell) {
  const absl::string_view text(cell.data(), cell.size());
  return absl::EqualsIgnoreCase(text, "aisle") || absl::EqualsIgnoreCase(text, "aisle seat");
}

AisleHeading read_aisle_heading(std::string_view heading) {
  return {kind_of(heading), without(heading, {kNaming}) == "#",
          without(heading, {kNaming, kDescribing}) == "#", letters_of(heading).starts_with("has")};
}

bool is_tick(std::string_view cell) {
  return says_yes(cell) || says_aisle_seat(cell) ||
         among("-1 * + ✓ ✔ ☑ ✅ ja oui si sí sì sim wahr vrai", folded(cell));
}

void keep_marks(std::span<std::string_view> cells) {
  const auto has = [&](const auto& is_so) { return std::ranges::any_of(cells, is_so); };
  const auto clear = [&](const auto& is_no) { std::ranges::replace_if(cells, is_no, ""); };
  const auto is_word = [](std::string_view cell) {
    return !is_plain_no(cell) && !is_tick(cell) && !has_digit(cell);
  };
  if (has(is_plain_no)) {
    // Among names and empty cells, "N" may be the aisle to the north.
    const bool may_be_names = has(is_blank) && has(is_word);
    return clear([&](std::string_view cell) {
      return is_plain_no(cell) && (!may_be_names || cell.size() != 1 || is_blank(cell));
    });
  }
  clear(is_cross);
  const auto word = std::ranges::find_if(cells, is_word);
  if (word == cells.end() || !has(is_tick)) return;
  // A row with ticks has some way to say no, such as its only other word.
  const bool is_only_word =
      !has([&](std::string_view cell) { return cell != *word && !is_tick(cell); });
  clear([&, only = *word](std::string_view cell) {
    return is_only_word ? cell == only : among("middle window", folded(cell));
  });
}

bool describes_an_aisle(AisleHeading heading, std::string_view cell) {
  const std::vector<std::string> words = words_in(cell);
  if (cell.size() > api::kMaxLabelBytes ||
      has_any(words, "centre center central middle mid after before between split inside"))
    return false;
  if (heading.names) {
    // "T" and "1" are likelier to be names.
    if (is_tick(cell) && !among("t 1", folded(cell))) return false;
    return is_one_name(words);
  }
  if (heading.describes) return is_tick(cell) || is_amount(cell) || is_one_name(words);
  // As "Aisle left" = "3".
  if (heading.kind == AisleKind::kHand && is_one_name(words)) return !is_tick(cell);
  // As "Aisle side" = "Left" for a whole row.
  return !is_tick(cell) && !words.empty() && heading.kind != AisleKind::kPlaced &&
         std::ranges::all_of(words, is_hand);
}

bool leaves_whole(const Line::Rival& rival, std::span<const std::string> seats) {
  if (seats.size() < 2 || is_plain_no(rival.cell)) return true;
  const bool is_flag = is_tick(rival.cell) || is_cross(rival.cell);
  const AisleKind kind = rival.aisle.kind;
  if (kind == AisleKind::kAfter || kind == AisleKind::kBefore) {
    // "1" may be a yes, or the seat.
    if (std::ranges::count(seats, rival.cell) == 0) return is_flag;
    return rival.cell == (kind == AisleKind::kAfter ? seats.back() : seats.front());
  }
  const bool is_of_ends = kind == AisleKind::kBeside || kind == AisleKind::kHand;
  if (is_of_ends && is_flag) return !rival.aisle.says_has;
  if (describes_an_aisle(rival.aisle, rival.cell)) return true;
  return is_of_ends && std::ranges::all_of(words_in(rival.cell), [&](const std::string& word) {
           return is_hand(word) || word == folded(seats.front()) || word == folded(seats.back());
         });
}

}  // namespace tessera::manifest
