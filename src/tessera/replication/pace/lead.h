#pragma once

#include "tessera/replication/bodies/pool.h"
#include "tessera/replication/consensus/leader.h"
#include "tessera/replication/pace/lags.h"

namespace tessera::pace {

// For one term of leadership: hands over if this replica takes in requests later than the others,
// or does not take them in at all.
class Lead {
 public:
  // `heir` says that the last leader handed over to this one.
  Lead(peers::Context& context, const peers::Roster& roster, const bodies::Pool& pool,
       const Lags& lags, bool heir);

  void on_ordered(const bodies::Body& body);
  // `light` is as in Flow. `room` is false while bodies wait for room in the log.
  void poll(consensus::Leader& leader, bool light, bool room);

 private:
  void check_delay(consensus::Leader& leader, bool light);
  void check_hearing(consensus::Leader& leader);
  void check_room(consensus::Leader& leader, bool room);

  peers::Context& context_;
  const peers::Roster& roster_;
  const bodies::Pool& pool_;
  const Lags& lags_;
  Instant stays_until_;  // However much it stalls.
  Instant polled_ = context_.now;
  Duration stalled_{};  // Up while it stalls, and otherwise down.
  Instant had_room_ = context_.now;

  // The bodies ordered since then, and those of them that came only through followers.
  Instant counted_since_ = context_.now;
  size_t ordered_ = 0;
  size_t second_hand_ = 0;
  uint64_t shed_before_ = pool_.lapsed();
};

}  // namespace tessera::pace
