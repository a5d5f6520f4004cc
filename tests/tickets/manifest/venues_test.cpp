// Draws true venues and writes each as people do. Its import is exactly true, or is refused.
#include <fmt/format.h>

#include <random>
#include <set>

#include "loading.h"

namespace tessera::manifest {
namespace {

// A seat, or a pool if it has no row.
struct TruePlace {
  std::string section;
  std::string row;
  int number = 0;
  int places = 1;
  api::Money price = 0;
  int position = 0;  // In its row. Neighbours are one apart.
};
using Venue = std::vector<TruePlace>;
using Name = std::array<std::string, 3>;
using Offer = std::map<Name, std::pair<int64_t, api::Money>>;

class Dice {
 public:
  explicit Dice(uint32_t seed) : random_(seed) {}

  int below(size_t bound) { return static_cast<int>(random_() % bound); }
  bool chance(int percent) { return below(100) < percent; }
  std::string pick(const Labels& choices) { return choices[below(choices.size())]; }

 private:
  std::mt19937 random_;
};

class Author : Dice {
 public:
  using Dice::Dice;

  Venue draw_venue() {
    Venue venue;
    for (const char* section : {"Stalls", "Circle", "Upper Box"}) {
      for (const char* row : {"A", "B", "C"}) {
        if (venue.empty() || chance(60)) draw_row(section, row, venue);
      }
    }
    // No sum of other places has one of these sizes.
    for (const auto& [pool, size] : {std::pair{"Floor left", 1000}, {"Floor right", 2500}}) {
      if (chance(50)) venue.push_back({pool, "", 0, size + below(100), draw_price()});
    }
    return venue;
  }

  [[nodiscard]] Name name_of(const TruePlace& place) const {
    if (place.row.empty()) return {place.section};
    std::string label;
    for (const char digit : std::to_string(place.number))
      label += wide_ ? std::string("\xEF\xBC") + static_cast<char>(0x90 + digit - '0')
                     : std::string{digit};
    return {place.section, place.row, label};
  }

  [[nodiscard]] std::string write_plainly(const Venue& venue) const {
    std::string text = "Section,Row,Seat,Standing,Price\n";
    for (const TruePlace& place : venue) text += absl::StrJoin(cells_of(place), ",") + '\n';
    return text;
  }

  std::string write_freely(Venue venue) {
    wide_ = chance(15);
    if (chance(20)) add_total(venue);
    if (chance(20)) std::ranges::reverse(venue);
    if (chance(25)) std::ranges::stable_sort(venue, {}, &TruePlace::price);
    shuffled_ = chance(20);
    for (int at = shuffled_ ? static_cast<int>(venue.size()) : 0; at > 1; --at)
      std::swap(venue[at - 1], venue[below(at)]);

    const bool in_cents = chance(20);
    const bool has_fee = chance(15);
    const bool numbered = chance(30);
    Labels header{pick({"Section", "Block", "Area", "SECTION NAME"}), pick({"Row", "Row letter"}),
                  pick({"Seat", "Seat", "Seat no.", "Seat (label)", "Number", "Seat ID"}),
                  pick({"Standing", "Capacity", "Capacity (persons)"}),
                  in_cents ? pick({"Price (pence)", "price_cents", "Price (GBp)", "Price (c€)"})
                           : pick({"Price", "Price (EUR)", "Ticket price", "Face value",
                                   "Price (incl. VAT)", "Price (euros and cents)"})};
    if (has_fee) header.push_back(pick({"Booking fee", "Price (booking fee)", "price_tax"}));
    if (numbered) header.insert(header.begin(), pick({"No.", "#", "Line"}));
    const std::string delimiter = pick({",", ";", "\t"});
    std::string text = pick({"", "Seating plan\n\n"}) + absl::StrJoin(header, delimiter);
    for (size_t line = 0; line < venue.size(); ++line) {
      Labels cells = cells_of(venue[line]);
      if (in_cents) cells.back() = std::to_string(venue[line].price);
      if (has_fee) cells.emplace_back("2.50");
      if (numbered) cells.insert(cells.begin(), std::to_string(line + 1));
      text += "\r\n" + absl::StrJoin(cells, delimiter);
    }
    return text;
  }

  [[nodiscard]] bool has_shuffled() const { return shuffled_; }

 private:
  api::Money draw_price() { return api::Money{1000} * (2 + below(6)); }

  // 0 stands for an aisle.
  std::vector<int> draw_numbers() {
    std::vector<int> numbers;
    const auto count = [&](int from, int step, int seats) {
      for (int seat = 0; seat < seats; ++seat) numbers.push_back(from + seat * step);
    };
    const int half = 7 + below(8);
    const int kind = below(5);
    if (kind < 2) {
      count(1, 1, 2 * half);
    } else if (kind == 2) {
      count(1, 2, half);
      count(0, 0, 1);
      count(2 * half, -2, half);
    } else {
      count(2 * half - 1, -2, half);
      if (kind == 4) numbers.insert(numbers.end(), {0, 101, 102, 103, 104, 105, 106, 0});
      count(2, 2, half);
    }
    return numbers;
  }

  void draw_row(const char* section, const char* row, Venue& venue) {
    const std::vector<int> numbers = draw_numbers();
    const int size = static_cast<int>(numbers.size());
    const int missing = chance(50) ? 20 : 0;
    const api::Money outer = draw_price();
    const api::Money inner = chance(50) ? outer : draw_price();
    for (int at = 0; at < size; ++at) {
      // Its lowest seats are there, for otherwise no file could show how it is numbered.
      if (numbers[at] == 0 || (numbers[at] % 100 > 4 && chance(missing))) continue;
      const bool is_inner = at > size / 4 && at < size - size / 4;
      venue.push_back({section, row, numbers[at], 1, is_inner ? inner : outer, at});
    }
  }

  void add_total(Venue& venue) {
    const std::string of = pick({"", venue[0].section, "Floor"});
    TruePlace total{of.empty() ? pick({"Sellable", "House", "Terrace"}) : of, "", 0, 0,
                    draw_price()};
    int lines = 0;
    for (const TruePlace& place : venue) {
      if (!place.section.starts_with(of)) continue;
      total.places += place.places;
      ++lines;
    }
    if (lines > 1) venue.insert(venue.begin() + below(venue.size() + 1), total);
  }

  [[nodiscard]] Labels cells_of(const TruePlace& place) const {
    return {place.section, place.row, name_of(place)[2],
            place.row.empty() ? std::to_string(place.places) : "",
            fmt::format("{}.00", place.price / 100)};
  }

  bool wide_ = false;
  bool shuffled_ = false;
};

// Returns how many pairs it sells.
size_t expect_true(const api::Manifest& manifest, const Venue& venue, const Author& author) {
  Offer real;
  std::map<Name, const TruePlace*> places;
  for (const TruePlace& place : venue) {
    real[author.name_of(place)] = {place.places, place.price};
    places[author.name_of(place)] = &place;
  }
  Offer sold;
  std::vector<std::pair<Name, Name>> pairs;
  for (const api::Pool& pool : manifest.pools)
    sold[{pool.name}] = {pool.capacity, manifest.tiers[pool.tier].price};
  for (const api::Section& section : manifest.sections) {
    for (const api::Row& run : section.rows) {
      for (size_t at = 0; at < run.seats.size(); ++at) {
        const Name name{section.name, run.label, run.seats[at]};
        sold[name] = {1, manifest.tiers[run.tier].price};
        if (at > 0) pairs.push_back({{section.name, run.label, run.seats[at - 1]}, name});
      }
    }
  }
  if (sold != real) {
    ADD_FAILURE() << "other places or prices are on sale";
    return 0;
  }
  for (const auto& [first, second] : pairs) {
    const TruePlace& one = *places.at(first);
    const TruePlace& other = *places.at(second);
    // Shuffled lines do not show that 7 and 8 are on different sides.
    const bool cannot_tell = author.has_shuffled() && std::abs(one.number - other.number) == 1;
    EXPECT_TRUE(cannot_tell || std::abs(one.position - other.position) == 1)
        << one.section << ' ' << one.row << ": " << one.number << " and " << other.number;
  }
  return pairs.size();
}

TEST(Venues, AreImportedExactlyOrRefused) {
  constexpr uint32_t kSeeds = 1000;
  size_t loaded = 0;
  size_t seats = 0;
  size_t pairs = 0;
  for (uint32_t seed = 1; seed <= kSeeds && !HasFailure(); ++seed) {
    Author author(seed);
    const Venue venue = author.draw_venue();
    const std::string plain = author.write_plainly(venue);
    pairs += expect_true(load(plain, {}), venue, author);
    seats += venue.size();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << '\n' << plain;

    const std::string text = author.write_freely(venue);
    ImportOptions options = as_advised(text);
    options.default_price.reset();
    const Import import = import_csv(text, options);
    if (!import.problems.empty()) continue;
    ++loaded;
    expect_true(import.manifest, venue, author);
    ASSERT_FALSE(HasFailure()) << "seed " << seed << '\n' << text;
  }
  // Refusing every file, or parting every seat, is no way to pass.
  EXPECT_GT(loaded, kSeeds / 3);
  EXPECT_GT(pairs, seats * 2 / 3);
}

constexpr int kNoAisle = 99;

struct BlockSeat {
  int number = 0;
  int block = 0;
  // How many seats lie between it and the aisle on each hand.
  int left = kNoAisle;
  int right = kNoAisle;
  int price = 0;

  [[nodiscard]] int nearest() const { return std::min(left, right); }
};
using BlockRow = std::vector<BlockSeat>;

// One block is long, since no marks could tell a row of short ones from one block.
BlockRow draw_blocks(Dice& dice, int blocks, bool labels_jump) {
  const int longest = dice.below(blocks);
  const bool has_walls = dice.chance(40);
  const int dearer = dice.chance(30) ? 5 : 0;
  BlockRow row;
  for (int block = 0, number = 1; block < blocks; ++block, number += labels_jump ? 10 : 0) {
    const int size = block == longest ? 5 + dice.below(4) : 1 + dice.below(5);
    for (int at = 0; at < size; ++at) {
      BlockSeat seat{number++, block, has_walls && block == 0 ? kNoAisle : at,
                     has_walls && block == blocks - 1 ? kNoAisle : size - 1 - at};
      seat.price = 20 + (seat.nearest() == 0 ? dearer : 0);
      row.push_back(seat);
    }
  }
  return row;
}

struct AisleColumn {
  std::string heading;
  std::function<std::string(const BlockSeat&)> cell;
};

AisleColumn draw_aisle_column(Dice& dice) {
  const Labels words = absl::StrSplit(dice.pick({"Y/N", "yes/", "1/0", "TRUE/FALSE", "x/-", "✓/✗",
                                                 "WAHR/FALSCH", "Ja/Nein", "-1/0"}),
                                      '/');
  const auto flag = [words](bool is_so) { return words[is_so ? 0 : 1]; };
  using Seat = const BlockSeat&;
  const std::vector<AisleColumn> columns{
      {dice.pick({"Aisle", "Aisle seat", "IsAisle", "On aisle", "Gangway (Y/N)", "Aisle armrest"}),
       [=](Seat seat) { return flag(seat.nearest() == 0); }},
      {"Aisle after", [=](Seat seat) { return flag(seat.right == 0); }},
      {"Aisle before", [=](Seat seat) { return flag(seat.left == 0); }},
      {"Seat after aisle", [=](Seat seat) { return flag(seat.left == 0); }},
      {dice.pick({"Aisle left,Aisle right", "Aisle right,Aisle left", "Aisle,Aisle"}),
       [=](Seat seat) { return flag(seat.left == 0) + ',' + flag(seat.right == 0); }},
      {"Seat type", [](Seat seat) { return seat.nearest() == 0 ? "Aisle" : "Standard"; }},
      {"Aisle surcharge", [](Seat seat) { return seat.nearest() == 0 ? "5.00" : "0.00"; }},
      {dice.pick({"Aisle", "Entry aisle"}),
       [](Seat seat) { return std::to_string(seat.block + 2); }},
      {"Near aisle", [=](Seat seat) { return flag(seat.nearest() < 2); }},
      {"Seats from aisle", [](Seat seat) { return std::to_string(seat.nearest() + 1); }},
      {"Aisle seat", [](Seat seat) { return seat.nearest() == 0 ? "Aisle" : "Inner"; }},
      {"Aisle seat", [](Seat seat) { return seat.nearest() == 0 ? "Tak" : "Nie"; }},
  };
  return columns[dice.below(columns.size())];
}

std::string write_blocks(const BlockRow& row, const AisleColumn& column, bool states_runs) {
  std::string text = "Section,Row,Seat,Price,Run," + column.heading;
  for (const BlockSeat& seat : row) {
    text += fmt::format("\nS,A,{},{},{},{}", seat.number, seat.price,
                        states_runs ? fmt::format("r{}", seat.block) : "", column.cell(seat));
  }
  return text;
}

// Even for a caller who pastes the printed flag unread, a file with a column about aisles has the
// runs of one that states them, or is refused. One that states them always loads.
TEST(Venues, HaveExactlyTheirAislesOrAreRefused) {
  constexpr uint32_t kSeeds = 10'000;
  size_t loaded = 0;
  for (uint32_t seed = 1; seed <= kSeeds && !HasFailure(); ++seed) {
    Dice dice(seed);
    const int blocks = 1 + dice.below(4);
    const bool labels_jump = dice.chance(20);
    const bool states_runs = dice.chance(20);
    BlockRow row = draw_blocks(dice, blocks, labels_jump);
    const AisleColumn column = draw_aisle_column(dice);
    if (dice.chance(20)) std::ranges::stable_sort(row, {}, &BlockSeat::price);

    const std::string text = write_blocks(row, column, states_runs);
    const ImportOptions options = as_advised(text);
    if (!states_runs && !problems(text, options).empty()) continue;
    ++loaded;
    const AisleColumn none{"Note", [](const BlockSeat&) { return ""; }};
    EXPECT_EQ(runs_of(text, options), runs_of(write_blocks(row, none, true)))
        << "seed " << seed << '\n'
        << text;
  }
  EXPECT_GT(loaded, kSeeds / 5);
}

}  // namespace
}  // namespace tessera::manifest
