#pragma once

#include <span>

#include "tessera/tickets/api/result.h"
#include "tessera/tools/bench/request.h"
#include "tessera/tools/workload/popularity.h"

namespace tessera::bench {

// Who asks in a sale with waiting lists. Each fan joins one list once, and then looks at its entry
// now and then. Bots join again and again, and make all the direct holds.
class Fans {
 public:
  // One thread's part of them. The first thread of a run is also the shop that follows the offers.
  struct Crowd {
    uint32_t stream = 1;  // As in Part.
    double share = 1;
  };

  // The references must outlive it.
  Fans(const workload::Workload& workload, const workload::Popularity& popularity, Crowd crowd);

  // Gives a hold, a join or a read of an entry its buyer, its places and its slot. Once all the
  // fans have joined, a fan's join becomes a read.
  void cast(Request& request, const workload::WeightedValues& party_size, workload::Random& random);

  // A read of one event's stream, if that is due. It does not wait for the last one's answer.
  std::optional<Request> look_for_offers(const Lineup& lineup, Duration at);
  // Those that no earlier page has brought.
  std::span<const api::Offer> take_new(uint32_t slot, const api::OfferPage& page);

 private:
  [[nodiscard]] api::BuyerId fan(uint64_t number) const;

  const workload::Workload& workload_;
  const workload::Popularity& popularity_;
  uint32_t stream_;
  uint64_t fans_;
  uint64_t joined_ = 0;
  std::vector<uint64_t> cursors_;  // By slot.
  uint64_t looks_ = 0;
  Duration next_look_{};
};

}  // namespace tessera::bench
