// What links an event's holds and orders to others. Most events have none of it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "tessera/tickets/api/manifest.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/inventory/buyers.h"

namespace tessera::inventory {

class Event;
class EventState;

// What the events of a series share in memory. It follows from them, so it is never saved.
class Series {
 public:
  void count(api::BuyerId id, int64_t change) {
    if (change == 0) return;
    Buyers& some = buyers_[id % kTables];
    Buyer& buyer = some.enter(id);
    buyer.places += change;
    if (buyer.has_nothing()) some.remove(buyer);
  }
  // Held and sold, in all dates.
  [[nodiscard]] uint32_t places_of(api::BuyerId id) const {
    return buyers_[id % kTables].get(id).places;
  }
  void prefetch_buyer(api::BuyerId id) const { buyers_[id % kTables].prefetch_place(id); }
  [[nodiscard]] const Event* near_to(api::DateNumber date) const {
    return near[date % near.size()];
  }

  const EventState* own = nullptr;                        // The series' own event, if it is here.
  absl::btree_map<api::DateNumber, const Event*> events;  // That one at 0, and the live dates.
  uint64_t tied_sales = 0;  // Rises when a write may have made an order outside its own event.
  // For Lookahead: live dates, by their numbers' remainders.
  std::array<const Event*, 256> near{};

 private:
  // Each grows by itself, so that millions of buyers cause no long pause.
  static constexpr size_t kTables = 31;
  std::array<Buyers, kTables> buyers_;
};

// A hold of a series, and later its order. It has no places itself: each part is a hold, and then
// an order, in one date. Its sums are its own, so that they outlast a date's archiving.
struct Package {
  using Growable = void;
  struct Part {
    api::DateNumber date = 0;
    HoldNumber hold = 0;
    api::Money total = 0;
    api::OrderId order = 0;
  };

  std::vector<Part> parts;
  uint32_t places = 0;
  api::Refunded refunded;

  [[nodiscard]] api::Money total() const {
    api::Money sum = 0;
    for (const Part& part : parts) sum += part.total;
    return sum;
  }
  // Without their places.
  [[nodiscard]] std::vector<api::Part> shown_parts(api::EventId series) const {
    std::vector<api::Part> shown;
    shown.reserve(parts.size());
    for (const Part& part : parts)
      shown.push_back({api::date_id(series, part.date), part.total, part.order});
    return shown;
  }
};

// Why a live hold cannot be used like any other. The order is the encoding.
enum class Bond : uint8_t {
  kNone,
  kPart,      // Of a package.
  kExchange,  // It may have taken its buyer past a limit.
  kOffer,     // The waiting list has made it, so it counts against the cap.
};

struct Ties {
  Series* series = nullptr;
  bool cancelled = false;
  std::optional<UnixMs> still_since;  // While the holds are frozen: when they last caught up.
  uint32_t live_offers = 0;           // It follows from the bonds.
  Bytes bonds;                        // Two bits for each hold, up to the last that had one.
  absl::flat_hash_map<HoldNumber, Package> packages;  // Live or bought.
  absl::node_hash_map<OrderNumber, api::Lineage> lineages;
  // As of the newest revision, if refunds have sent seats to them since. That begins no revision,
  // which would make every gateway read the manifest again.
  std::optional<std::vector<api::Channel>> listed_channels;

  [[nodiscard]] Bond bond_of(HoldNumber hold) const {
    return hold / 4 < bonds.size() ? static_cast<Bond>(bonds[hold / 4] >> (hold % 4 * 2) & 3)
                                   : Bond::kNone;
  }
  void set_bond(HoldNumber hold, Bond bond);

  // As EventState::image_weight. It is 0 only if there is nothing to save.
  [[nodiscard]] size_t size() const {
    return (bonds.size() + 15) / 16 + packages.size() + lineages.size() +
           (listed_channels || cancelled || still_since ? 1 : 0);
  }
  void write_image(Writer& image) const;
  void read_image(Reader& image);
};

}  // namespace tessera::inventory
