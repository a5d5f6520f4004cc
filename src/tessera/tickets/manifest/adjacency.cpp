#include "tessera/tickets/manifest/adjacency.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <set>

#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/numbering.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// "C", "AC" and "12C" count in their last letter, and a word does not.
std::optional<Counter> counting_letter_in(std::string_view label) {
  if (label.empty() || (label.size() > 2 && absl::ascii_isalpha(label[label.size() - 2])))
    return std::nullopt;
  return letter_in(label);
}

class Neighbours {
 public:
  Neighbours(std::span<const Stretch> stretches, std::span<const api::Row* const> present) {
    absl::flat_hash_set<std::string_view> listed;
    for (const Stretch& stretch : stretches) {
      ++stretches_of_run_[stretch.run];
      for (const std::string& seat : stretch.row.seats) {
        seats_.push_back({as_counted(seat), &stretch.row});
        if (!present.empty()) listed.insert(seat);
      }
    }
    listed_ = seats_.size();
    for (const api::Row* run : present) {
      for (const std::string& seat : run->seats) {
        if (!listed.contains(seat)) seats_.push_back({as_counted(seat), run});
      }
    }
    for (const Seat& seat : seats_) {
      if (const auto number = number_in(seat.label); number && !number->suffix.empty())
        lettered_.emplace(number->prefix, number->value);
    }
    compare_by(number_in);
    join_inserted_seats();
    compare_by(counting_letter_in);
  }

  // Of a single seat, by its place among the file's, and the one before it in its stretch.
  [[nodiscard]] bool adjoins(size_t place, std::string_view run) const {
    const Seat& seat = seats_[place];
    if (seat.adjoins == place - 1) return true;
    // A run that is listed in pieces may have been sorted by price, with its middle elsewhere.
    return names_a_run(run) && !seat.skips_a_seat &&
           (seat.is_in_order || stretches_of_run_.at(run) == 1);
  }

 private:
  struct Seat {
    std::string label;
    const api::Row* listed_in = nullptr;
    std::optional<size_t> adjoins;  // By its label, if nothing is listed between the two.
    bool skips_a_seat = false;      // The row has one between it and the seat listed before it.
    bool is_in_order = false;
  };

  void compare_by(std::optional<Counter> (*counter_in)(std::string_view)) {
    std::map<std::tuple<std::string_view, std::string_view, char>, std::vector<Numbered>> forms;
    for (size_t place = 0; place < seats_.size(); ++place) {
      if (const auto counter = counter_in(seats_[place].label)) {
        forms[{counter->prefix, counter->suffix, counter->alphabet}].push_back(
            {counter->value, place, seats_[place].listed_in, place < listed_});
      }
    }
    for (const auto& [form, seats] : forms) {
      const auto& [prefix, suffix, alphabet] = form;
      for (const Step& step : steps_among(seats)) {
        Seat& seat = seats_[step.to.place];
        const bool follows = step.from.place + 1 == step.to.place;
        const bool skips_lettered =
            follows && suffix.empty() && alphabet == 0 && has_lettered_within(prefix, step);
        // "WC" and "WE" are codes, not one side of a row.
        const bool are_codes = alphabet != 0 && !prefix.empty() && !has_digit(prefix) &&
                               std::abs(step.to.number - step.from.number) > 1;
        if (step.adjoins && !are_codes && !skips_lettered && (follows || !seat.adjoins))
          seat.adjoins = step.from.place;
        seat.skips_a_seat |= follows && (step.skips_a_seat || skips_lettered);
        seat.is_in_order |= follows && step.is_in_order;
      }
    }
  }

  // As 12A lies between 12 and 13, and 2W between 1 and 3.
  [[nodiscard]] bool has_lettered_within(std::string_view prefix, const Step& step) const {
    const auto [low, high] = std::minmax(step.from.number, step.to.number);
    return lettered_.lower_bound({prefix, low}) != lettered_.lower_bound({prefix, high});
  }

  // 1 for 12A, 2 for 12B and so on, if the seat was put in after that one. Otherwise 0.
  [[nodiscard]] size_t rank_after(size_t place, size_t bare) const {
    if (bare >= listed_) return 0;
    const auto own = number_in(seats_[place].label);
    const auto other = number_in(seats_[bare].label);
    const auto letter = counting_letter_in(seats_[place].label);
    const bool is_inserted = own && other && letter && own->suffix.size() == 1 &&
                             other->suffix.empty() && own->prefix == other->prefix &&
                             own->value == other->value;
    return is_inserted ? letter->value + 1 : 0;
  }

  // 12A adjoins 12, and the last of 12A, 12B and so on adjoins what 12 would.
  void join_inserted_seats() {
    std::vector<size_t> joined;
    for (size_t place = 1; place < listed_; ++place) {
      if (rank_after(place, place - 1) == 1 || rank_after(place - 1, place) == 1)
        joined.push_back(place);
      const size_t before = seats_[place].adjoins.value_or(place - 1);
      const size_t between = place - before - 1;
      if (between > 0 && rank_after(place - 1, before) == between) joined.push_back(place);
      if (between > 0 && rank_after(before + 1, place) == between) joined.push_back(before + 1);
    }
    for (const size_t place : joined) seats_[place].adjoins = place - 1;
  }

  std::vector<Seat> seats_;  // The file's in its order, and then those that only the event has.
  size_t listed_ = 0;
  std::set<std::pair<std::string_view, int64_t>> lettered_;  // Their prefixes and numbers.
  absl::flat_hash_map<std::string_view, size_t> stretches_of_run_;
};

}  // namespace

bool names_a_run(std::string_view cell) {
  return !is_nothing(cell) && !among("no false", folded(cell));
}

std::vector<api::Row> runs_in(std::span<const Stretch> stretches,
                              std::span<const api::Row* const> present) {
  std::optional<Neighbours> neighbours;
  if (std::ranges::any_of(stretches, &Stretch::one_by_one)) neighbours.emplace(stretches, present);
  std::vector<api::Row> runs;
  size_t place = 0;
  for (const auto& [row, one_by_one, run, part_starts] : stretches) {
    for (size_t at = 0; at < row.seats.size(); ++at, ++place) {
      if (at == 0 || std::ranges::binary_search(part_starts, at) ||
          (one_by_one && neighbours && !neighbours->adjoins(place, run)))
        runs.push_back({row.label, row.tier});
      runs.back().seats.push_back(row.seats[at]);
    }
  }
  return runs;
}

}  // namespace tessera::manifest
