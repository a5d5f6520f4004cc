#pragma once

#include "tessera/replication/bodies/pool.h"
#include "tessera/replication/consensus/leader.h"
#include "tessera/replication/replica/sharing.h"

namespace tessera::replica {

// For one term of leadership: hands over if the ordering shows that another replica would do
// better.
class Fitness {
 public:
  // `heir` says that the last leader handed over to this one.
  Fitness(peers::Context& context, const peers::Roster& roster, const bodies::Pool& pool,
          const Sharing& sharing, bool heir);

  void on_ordered(const bodies::Body& body);
  // `room` is false while bodies wait for room in the log.
  void poll(consensus::Leader& leader, bool room);

 private:
  void review_period(consensus::Leader& leader);
  void check_hearing(consensus::Leader& leader);
  void check_crowding(consensus::Leader& leader);
  void watch_links();
  void check_link(consensus::Leader& leader);
  void check_room(consensus::Leader& leader, bool room);

  peers::Context& context_;
  const peers::Roster& roster_;
  const bodies::Pool& pool_;
  const Sharing& sharing_;
  Instant stays_until_;  // However crowded it is.
  Instant had_room_;
  // When each replica last had its door shut, or a queue on its way in that admission counts.
  std::array<Instant, kMaxReplicas> choked_{};
  Instant choked_since_;  // This one has been so again and again since then.
  Instant flooded_ = Instant::min();

  // The bodies ordered in this period, and those of them that came only through followers.
  Instant period_began_;
  size_t ordered_ = 0;
  size_t second_hand_ = 0;
  uint64_t shed_before_;
  int crowded_periods_ = 0;
};

}  // namespace tessera::replica
