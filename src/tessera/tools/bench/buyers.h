#pragma once

#include <deque>

#include "tessera/tickets/api/result.h"
#include "tessera/tools/bench/agenda.h"
#include "tessera/tools/bench/fans.h"
#include "tessera/tools/bench/ledger.h"
#include "tessera/tools/workload/popularity.h"

namespace tessera::bench {

// Decides what each arrival asks for. Repeats and follow-ups take the place of new requests, so
// the rate covers them all. It has no clock or socket; times count from the start of the run.
class Buyers {
 public:
  // The references must outlive it. The lineup may change between calls.
  Buyers(const workload::Workload& workload, const workload::Popularity& popularity,
         const Lineup& lineup, Ledger& ledger, workload::Random random, Fans::Crowd crowd = {});

  Request next(Duration at);
  // Takes each request once it has its ID. Returns whether a later one may repeat that.
  bool sent(const Request& request, Duration at);
  void answered(const Request& request, const api::Result& result, Duration at);

 private:
  // Enough that most reads of an order are for one that has left the replicas' memory.
  static constexpr size_t kMaxKnownOrders = 65'536;

  struct FollowUp {
    Duration due;
    api::EventId event;
    uint64_t subject;
    uint64_t second;
    uint32_t slot;
    api::SeatNumber first_seat;
    uint16_t places;
    api::DateNumber date;
    Op op;
  };
  struct Earlier {
    Duration at;
    Request request;
  };
  struct KnownOrder {
    api::EventId event;
    uint32_t slot;
    api::OrderId order;
  };

  std::optional<Request> repeat(Duration at);
  void alter(Request& request);
  Request follow_up(const FollowUp& due);
  Request fresh(Duration at);
  void choose_seats(Request& request);
  void choose_order(Request& request);
  void make_package(Request& request, const workload::Tour& tour);
  void on_held(Request request, const api::Held& held, Duration at);
  void on_offers(Request request, const api::OfferPage& page, Duration at);
  // Returns whether the buyer will.
  bool consider_change(Request bought, api::OrderId order, const workload::Tour& tour, Duration at);
  void think(const Request& after, Op op, uint64_t subject, Duration at);

  const workload::Workload& workload_;
  const workload::Popularity& popularity_;
  const Lineup& lineup_;
  Ledger& ledger_;
  workload::Random random_;
  workload::Weighted mix_;
  workload::Weighted after_hold_;
  workload::Weighted section_;
  workload::WeightedValues party_size_;
  workload::WeightedValues payload_bytes_;
  workload::WeightedValues package_dates_;
  std::optional<Fans> fans_;     // With waiting lists.
  Agenda<FollowUp> follow_ups_;  // Bounded by the rate times the time to think.
  std::deque<Earlier> earlier_;  // A sample of the writes that are young enough.
  std::vector<KnownOrder> orders_;
};

}  // namespace tessera::bench
