#pragma once

#include "tessera/replication/channel/credit.h"
#include "tessera/replication/channel/flight.h"
#include "tessera/replication/channel/nudges.h"
#include "tessera/replication/channel/relay_watch.h"
#include "tessera/replication/channel/route.h"

namespace tessera::channel {

// The bodies that are unanswered. It takes their answers, and chases those that are late.
class Flights {
 public:
  Flights(Route& route, Credit& credit, Timing& timing, Backlog& backlog, Traffic& traffic)
      : route_(route), credit_(credit), timing_(timing), backlog_(backlog), traffic_(traffic) {}

  [[nodiscard]] uint64_t next_sequence(bool relayed) { return ++(relayed ? last_relayed_ : last_); }
  void add(uint64_t sequence, Flight flight, Instant now);
  // The last answer, or the send that ended an idle time.
  [[nodiscard]] Instant waiting_since() const { return waiting_since_; }
  [[nodiscard]] uint8_t format() const { return format_; }
  [[nodiscard]] bool empty() const { return flights_.empty(); }
  template <class Visit>
  void for_each(Visit visit) {
    for (auto& [sequence, flight] : flights_) std::ranges::for_each(flight.calls, visit);
  }

  // As in Channel.
  [[nodiscard]] bool needs_new_run() const { return needs_new_run_; }
  // Puts every open call back in the backlog, and numbers its bodies from the start.
  void start_again();

  // Comes first for every word from a replica.
  void hear(const wire::Feedback& feedback, Instant now);
  void on_parcel(ReplicaId from, const wire::ParcelPiece& piece, ByteView bytes, Instant now);
  void on_parcel_gone(ReplicaId from, const wire::ParcelGone& gone);
  void on_missing(ReplicaId from, const wire::BodyMissing& missing, Instant now);
  void on_gone(ReplicaId from, const wire::BodyGone& gone, Instant now);

  void chase(Instant now);
  [[nodiscard]] Instant next_chase(Instant now) const {
    return std::min({nudges_.due(), pull_due_, relay_due(now), probe_due(now)});
  }
  // Ends the calls that are due by `now`, and returns the earliest deadline left.
  Instant end_due(Instant now, Ending ending);

 private:
  using Map = FlightMap;

  // Puts the calls that are still open back in the backlog.
  Map::iterator retire(Map::iterator flight);
  // The window has no more need of what the answered calls took.
  void release_answered(Flight& flight);
  bool is_a_twins(wire::BodyName name, const Flight& flight);
  // Before a body is first asked about. With many clients their share of the probes decides it.
  [[nodiscard]] Duration first_wait() const {
    return std::max(timing_.first_probe(), credit_.probe_gap() / 3);
  }
  void pull_at(Flight& flight, Instant due);
  void pull_late(Instant now);
  [[nodiscard]] Instant relay_due(Instant now) const;
  void ask_relay(Instant now);
  [[nodiscard]] Instant probe_due(Instant now) const;
  void probe(Instant now);
  void pull(uint64_t sequence, Flight& flight, Pull& parcel, Instant now);
  [[nodiscard]] bool may_be_forgotten(const Flight& flight, Instant now) const;

  Route& route_;
  Credit& credit_;
  Timing& timing_;
  Backlog& backlog_;
  Traffic& traffic_;

  Map flights_;
  Nudges nudges_{flights_, route_, credit_, timing_, traffic_};
  uint64_t last_ = 0;
  uint64_t last_relayed_ = wire::kFirstRelayed;
  bool needs_new_run_ = false;
  uint8_t format_ = 0;  // The newest that an answer has had.
  Instant waiting_since_;
  bool idle_ = true;
  Instant pull_due_ = kNever;  // The earliest of any flight, or before that.
  RelayWatch watch_;
  Instant probed_ = Instant::min();
  uint64_t probe_after_ = 0;  // Where the last probe ended, if it was full.
  Instant newest_probed_;     // When the newest body in that probe was last touched.
};

}  // namespace tessera::channel
