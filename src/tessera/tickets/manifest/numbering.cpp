#include "tessera/tickets/manifest/numbering.h"

#include <algorithm>
#include <array>

namespace tessera::manifest {
namespace {

// A leap this long into another hundred begins another numbering, as in 1 3 5 101 102.
constexpr int64_t kLeap = 20;

class Numbering {
 public:
  explicit Numbering(std::span<const Numbered> seats) {
    const Numbered* last_present = nullptr;
    for (const Numbered& seat : seats) {
      by_parity_.at(seat.number % 2).push_back(seat.number);
      if (seat.in_file) {
        seats_.push_back(seat);
        continue;
      }
      ++present_.at(seat.number % 2);
      event_has_sides_ |= last_present != nullptr && last_present->listed_in == seat.listed_in &&
                          std::abs(last_present->number - seat.number) == 2;
      last_present = &seat;
    }
    for (std::vector<int64_t>& numbers : by_parity_) std::ranges::sort(numbers);
    find_shape();
  }

  [[nodiscard]] bool is_shuffled() const {
    size_t turns = 0;
    for (size_t at = 2; at < seats_.size(); ++at)
      turns += (step(at - 1) > 0) != (step(at) > 0) ? 1 : 0;
    return shape_ != Shape::kSides && turns > 2;
  }

  // Among shuffled lines, a few numbers may go in twos by chance.
  void append_steps(bool row_is_shuffled, std::vector<Step>& steps) const {
    for (size_t at = 1; at < seats_.size(); ++at) {
      const int64_t size = std::abs(step(at));
      const bool adjoins =
          size == 1 ? adjoins_by_one(at) : size == 2 && !row_is_shuffled && adjoins_by_two(at);
      steps.push_back({seats_[at - 1], seats_[at], adjoins, skips_a_seat(at), is_in_order_});
    }
  }

 private:
  enum class Shape : uint8_t {
    kOnes,     // 1 2 4 5, with 3 left out.
    kSides,    // 1 3 5, or 1 3 5 6 4 2.
    kUnclear,  // Shuffled, or too few seats to tell.
  };

  // To this seat from the one before it. 0 past either end.
  [[nodiscard]] int64_t step(size_t at) const {
    return at == 0 || at >= seats_.size() ? 0 : seats_[at].number - seats_[at - 1].number;
  }

  void find_shape() {
    std::vector<size_t> changes;  // Between odd and even.
    size_t rises = 0;
    size_t ones = 0;
    size_t twos = 0;
    bool is_orderly = true;  // Each side is listed in one piece, from one end to the other.
    bool twos_running = false;
    bool twos_together = false;
    for (size_t at = 1; at < seats_.size(); ++at) {
      const int64_t size = std::abs(step(at));
      if (size % 2 == 1) changes.push_back(at);
      rises += step(at) > 0 ? 1 : 0;
      ones += size == 1 ? 1 : 0;
      twos += size == 2 ? 1 : 0;
      has_three_running_ |= size == 1 && goes_on(at);
      twos_running |= size == 2 && step(at - 1) == step(at);
      twos_together |= size == 2 && are_together(at);
      has_centre_ |= is_centre(at) && (step(at - 1) == -2 || step(at + 1) == 2);
      if (stays(at)) {
        const bool turns = stays(at - 1) && (step(at - 1) > 0) != (step(at) > 0) &&
                           are_together(at - 1) && are_together(at);
        is_orderly &= !turns && seats_[at].place <= seats_[at - 1].place + 2;
      }
    }
    is_in_order_ = rises == 0 || rises + 1 == seats_.size();
    const bool changes_once = changes.size() == 1;
    // One seat makes no side: 1 2 4 6 may be what is left of a count.
    const bool has_two_sides = changes_once && changes[0] > 1 && changes[0] + 1 < seats_.size();
    const bool meets_a_side = changes_once && is_centre(changes[0]) && are_together(changes[0]);
    // As 3 1 2 4 and then 7 5 6 8 are. Shuffled lines return to a tier, and seldom go in twos.
    const bool is_sorted_by_tier = twos > changes.size() && has_each_tier_once();
    const bool shows_sides = is_in_order_
                                 ? has_two_sides && (twos_running || twos > 2)
                                 : is_orderly && !has_three_running_ &&
                                       (has_two_sides || meets_a_side || is_sorted_by_tier);
    const bool shows_ones =
        is_in_order_ ? ones >= twos || has_three_running_ : !twos_together && changes.size() > 2;
    if (changes.empty() || shows_sides) {
      shape_ = Shape::kSides;
    } else if (shows_ones) {
      shape_ = Shape::kOnes;
    }
  }

  [[nodiscard]] bool has_each_tier_once() const {
    std::vector<uint16_t> tiers;
    for (size_t at = 0; at < seats_.size(); ++at) {
      if (at == 0 || !are_together(at)) tiers.push_back(seats_[at].listed_in->tier);
    }
    std::ranges::sort(tiers);
    return std::ranges::adjacent_find(tiers) == tiers.end();
  }

  // The step is like the one before it, and the three seats are listed together.
  [[nodiscard]] bool goes_on(size_t at) const {
    return step(at) != 0 && step(at - 1) == step(at) &&
           seats_[at - 2].listed_in == seats_[at].listed_in;
  }
  // The step stays among the odd numbers, or among the even ones.
  [[nodiscard]] bool stays(size_t at) const { return step(at) != 0 && step(at) % 2 == 0; }
  [[nodiscard]] bool are_together(size_t at) const {
    return seats_[at - 1].listed_in == seats_[at].listed_in;
  }

  // The sides meet where the numbers fall to 1, or 101, and then rise again.
  [[nodiscard]] bool is_centre(size_t at) const {
    const int64_t lower = std::min(seats_[at - 1].number, seats_[at].number);
    return std::abs(step(at)) == 1 && (lower == 0 || lower % 100 == 1) && step(at - 1) <= 0 &&
           step(at + 1) >= 0;
  }

  [[nodiscard]] bool adjoins_by_one(size_t at) const {
    if (is_centre(at)) return true;
    if (shape_ == Shape::kSides || event_has_sides_) return false;
    if (goes_on(at) || goes_on(at + 1) || (shape_ == Shape::kOnes && is_in_order_)) return true;
    // One side may end here and the other begin, as in 3 9 10 4. They then lie at opposite walls.
    if (shape_ == Shape::kOnes) return !stays(at - 1) || !stays(at + 1);
    return !has_centre_ && !stays(at - 1) && !stays(at + 1);
  }

  [[nodiscard]] bool adjoins_by_two(size_t at) const {
    if (shape_ != Shape::kSides) return false;
    const size_t others = 1 - seats_[at].number % 2;
    return present_.at(others) == 0 || (event_has_sides_ && !has_between(at, others));
  }

  [[nodiscard]] bool has_between(size_t at, size_t parity) const {
    const auto [low, high] = std::minmax(seats_[at - 1].number, seats_[at].number);
    const auto next = std::ranges::upper_bound(by_parity_.at(parity), low);
    return next != by_parity_.at(parity).end() && *next < high;
  }

  [[nodiscard]] bool skips_a_seat(size_t at) const {
    const size_t own = seats_[at].number % 2;
    const bool on_one_side =
        shape_ == Shape::kSides && step(at) % 2 == 0 && present_.at(1 - own) == 0;
    return has_between(at, own) || (!on_one_side && has_between(at, 1 - own));
  }

  std::vector<Numbered> seats_;                    // The file's.
  std::array<std::vector<int64_t>, 2> by_parity_;  // The file's and the event's, ascending.
  std::array<size_t, 2> present_{};                // How many only the event has, by parity.
  bool event_has_sides_ = false;
  bool is_in_order_ = false;
  bool has_three_running_ = false;
  bool has_centre_ = false;
  Shape shape_ = Shape::kUnclear;
};

}  // namespace

std::vector<Step> steps_among(std::span<const Numbered> seats) {
  std::vector<int64_t> numbers;
  for (const Numbered& seat : seats) numbers.push_back(seat.number);
  std::ranges::sort(numbers);
  std::vector<int64_t> starts;
  for (size_t at = 1; at < numbers.size(); ++at) {
    if (numbers[at] - numbers[at - 1] > kLeap && numbers[at] / 100 != numbers[at - 1] / 100)
      starts.push_back(numbers[at]);
  }
  std::vector<std::vector<Numbered>> parts(starts.size() + 1);
  for (const Numbered& seat : seats)
    parts[std::ranges::upper_bound(starts, seat.number) - starts.begin()].push_back(seat);
  const std::vector<Numbering> numberings(parts.begin(), parts.end());
  const bool is_shuffled = std::ranges::any_of(numberings, &Numbering::is_shuffled);
  std::vector<Step> steps;
  for (const Numbering& numbering : numberings) numbering.append_steps(is_shuffled, steps);
  return steps;
}

}  // namespace tessera::manifest
