#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <mutex>

#include "tessera/tickets/api/manifest.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/inventory/revisions.h"

namespace tessera::inventory {

constexpr uint32_t kStripSeats = 64;

// Consecutive seats of one section and tier, few enough for a bit each in one word. Only a row that
// is too long for one strip is divided, and then it fills all its strips but the last.
struct Strip {
  uint64_t joins = 0;  // Bit i: seat i adjoins the one before it.
  api::SeatNumber first = 0;
  uint32_t count = 0;
  uint32_t tier_rank = 0;  // Its place in Layout::by_tier.
  uint16_t section = 0;
  uint16_t tier = 0;
};

// The bits for `count` seats, from 1 to 64, that start at `offset`.
constexpr uint64_t bits_of(uint32_t offset, uint32_t count) {
  return ~uint64_t{0} >> (kStripSeats - count) << offset;
}

// What the sale needs of a manifest, which is no seat's label. It never changes: an event that
// gains places gets a new one.
struct Layout {
  // The manifest must be valid.
  Layout(const api::Manifest& manifest, ByteView packed_manifest);

  // Whether creating an event with this one repeats its creation with `first`.
  [[nodiscard]] bool repeats(const Layout& first, uint8_t format) const;
  // Whether the event has these canonical places.
  [[nodiscard]] bool has(const api::Places& places) const;
  [[nodiscard]] api::Money price_of(const api::Places& places, const Revision& revision) const;
  // Canonical. Nothing if one of the areas is not there.
  [[nodiscard]] std::optional<api::SeatRuns> seats_of(const std::vector<api::Area>& areas) const;

  // The number of the strip that has the seat.
  [[nodiscard]] uint32_t strip_of(api::SeatNumber seat) const {
    uint32_t at = strip_near[seat / kNearSeats];
    const auto ends_before = [&](const Strip& strip) { return strip.first + strip.count <= seat; };
    at += ends_before(strips[at]) ? 1 : 0;  // No processor could predict this step.
    while (ends_before(strips[at])) [[unlikely]]++ at;
    return at;
  }
  // Calls visit(strip's number, seats in it) for each piece of the runs, in order.
  template <class Visit>
  [[gnu::always_inline]] void for_each_piece(const api::SeatRuns& seats, Visit visit) const {
    for (api::SeatRun run : seats) {
      if (run.count == 0) continue;
      for (uint32_t at = strip_of(run.first); run.count > 0; ++at) {
        const uint32_t count = std::min(run.count, strips[at].first + strips[at].count - run.first);
        visit(at, api::SeatRun{run.first, count});
        run = {run.first + count, run.count - count};
      }
    }
  }

  // One of several sections with the same name, or the only one.
  struct Part {
    uint16_t first = 0;  // Of that name.
    uint16_t next = 0;   // 0: none.
    Bytes rows;          // Each row's label and length, encoded.
  };
  static constexpr uint32_t kNearSeats = 16;
  uint32_t seat_count = 0;
  std::vector<Strip> strips;
  std::vector<uint32_t> strip_near;      // The strip of every kNearSeats-th seat.
  std::vector<uint32_t> section_starts;  // Each section's first strip, and then the end.
  std::vector<uint32_t> by_tier;         // The strips, sorted by tier and then by number.
  std::vector<uint16_t> pool_tiers;
  api::Availability unsold;
  std::vector<Part> parts;  // By section.
  // These two are only what an event begins with.
  std::shared_ptr<const Revisions> revisions;
  std::vector<api::Channel> channels;
  bool is_plain = true;             // For quirk::kOnlyPlainManifests.
  std::optional<uint8_t> decimals;  // Unless they are assumed.
  Digest digest;
  Digest seating;  // Equal if seats, sections and tiers have the same numbers and names.
  Bytes packed;
};

// Lets the events of one venue share a layout, which saves unpacking it and keeps it in cache.
class Layouts {
 public:
  // Null unless the bytes are a valid manifest. Any threads may call it at once. One that was
  // `stored` has passed the checks, which take half of the time.
  std::shared_ptr<const Layout> get(ByteView packed_manifest, bool stored = false);

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::array<uint64_t, 3>, std::weak_ptr<const Layout>> by_digest_;
  size_t sweep_at_ = 0;
};

}  // namespace tessera::inventory
