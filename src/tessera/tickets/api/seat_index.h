#pragma once

#include "tessera/tickets/api/manifest.h"
#include "tessera/tickets/api/result.h"

namespace tessera::api {

struct SeatLabel {
  std::string_view section;
  std::string_view row;
  std::string_view seat;
  auto operator<=>(const SeatLabel&) const = default;
};

// Turns labels into seat numbers and back, on the caller's side. Seats keep their numbers, so one
// ReadManifest serves until a result has a later revision. Safe to share between threads.
class SeatIndex {
 public:
  // The manifest must be valid.
  explicit SeatIndex(Manifest manifest, PastPrices past_prices = {});
  // A copy's views would point into the original.
  SeatIndex(const SeatIndex&) = delete;
  SeatIndex& operator=(const SeatIndex&) = delete;
  SeatIndex(SeatIndex&&) = default;
  SeatIndex& operator=(SeatIndex&&) = default;
  ~SeatIndex() = default;

  [[nodiscard]] const Manifest& manifest() const { return manifest_; }
  [[nodiscard]] Revision revision() const { return revision_after(past_prices_); }
  // The revision must be at most this index's, and must have had the tier.
  [[nodiscard]] Money price_of(uint16_t tier, Revision at) const {
    return at == revision() ? manifest_.tiers.at(tier).price : prices_at(past_prices_, at).at(tier);
  }
  [[nodiscard]] uint32_t seat_count() const { return by_label_.size(); }

  // Of memory, not counting labels that are too long to lie within a string.
  [[nodiscard]] size_t bytes() const;

  [[nodiscard]] std::optional<SeatNumber> find(const SeatLabel& label) const;
  [[nodiscard]] bool has_row(std::string_view section, std::string_view row) const;
  [[nodiscard]] std::optional<uint16_t> find_section(std::string_view name) const;
  [[nodiscard]] std::optional<uint16_t> find_tier(std::string_view name) const;
  [[nodiscard]] std::optional<uint16_t> find_pool(std::string_view name) const;

  // These throw std::out_of_range unless the seat is below seat_count(). The views last as long as
  // the index.
  [[nodiscard]] SeatLabel label_of(SeatNumber seat) const;
  [[nodiscard]] const Tier& tier_of(SeatNumber seat) const {
    return manifest_.tiers[tier_number_of(seat)];
  }
  [[nodiscard]] uint16_t tier_number_of(SeatNumber seat) const { return row_of(seat).tier; }

 private:
  // A gateway has too many venues for its cache, so a lookup costs what it touches. Rows with the
  // same label, or the same seats' labels, therefore point to one copy of those.
  struct RowStart {
    SeatNumber first;
    uint16_t tier;
    const std::string* section;
    const std::string* label;
    std::span<const std::string> seats;
  };
  // All the rows with one name. A place in `named_rows_` is free if `end` is 0.
  struct NamedRow {
    uint32_t hash;
    uint32_t row;  // One of them.
    // Their seats, as a part of `by_label_`.
    uint32_t begin;
    uint32_t end;
  };
  static constexpr SeatNumber kSeatsPerSignpost = 32;

  void list_rows();
  void name_rows();
  [[nodiscard]] const NamedRow* find_row(std::string_view section, std::string_view row) const;
  [[nodiscard]] const RowStart& row_of(SeatNumber seat) const;

  Manifest manifest_;
  PastPrices past_prices_;
  std::vector<RowStart> rows_;
  std::vector<uint32_t> signposts_;  // The row of every so many seats.
  std::vector<SeatNumber> by_label_;
  std::vector<NamedRow> named_rows_;  // Each at the first free place from its hash on.
};

// From the answer to a ReadManifest. Throws std::runtime_error if that is not a manifest.
SeatIndex index_of(const PackedManifest& packed);

}  // namespace tessera::api
