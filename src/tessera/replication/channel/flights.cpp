#include "tessera/replication/channel/flights.h"

#include <numeric>

#include "tessera/base/hooks.h"

namespace tessera::channel {
namespace {

// By then a failover would be over. Few replicas may be able to answer, so all are asked.
constexpr Duration kLongWait = 400ms;

}  // namespace

void Flights::start_again() {
  while (!flights_.empty()) retire(flights_.begin());
  last_ = probe_after_ = 0;
  last_relayed_ = wire::kFirstRelayed;
  needs_new_run_ = false;
}

void Flights::add(uint64_t sequence, Flight flight, Instant now) {
  if (std::exchange(idle_, false)) waiting_since_ = now;
  flight.sent = flight.touched = now;
  flight.open_calls = flight.calls.size();
  nudges_.on_sent(flight, now);
  flights_.emplace_hint(flights_.end(), sequence, std::move(flight));
}

void Flights::pull_at(Flight& flight, Instant due) {
  flight.pull_due = due;
  pull_due_ = std::min(pull_due_, due);
}

void Flights::release_answered(Flight& flight) {
  size_t charge = wire::kBodyCharge;
  for (const OpenCall& call : flight.calls) charge += call.open() ? call.bytes() : 0;
  credit_.on_ended(std::exchange(flight.charge, charge) - charge, false);
}

Flights::Map::iterator Flights::retire(Map::iterator found) {
  Flight& flight = found->second;
  if (flight.open_calls > 0) {
    TESSERA_MARK("requests packed again");
    flight.count_resent(traffic_);
    for (OpenCall& call : flight.calls) {
      if (call.open()) backlog_.put_back(std::move(call));
    }
  }
  credit_.on_ended(flight.charge, flight.answered_in_part);
  idle_ = flight.answered_in_part && flights_.size() == 1;
  if (flights_.size() == 1) pull_due_ = kNever;
  nudges_.on_ended(flight, flight.answered_in_part);
  return flights_.erase(found);
}

// Another body has this one's number, so a copy of this client has used the run.
bool Flights::is_a_twins(wire::BodyName name, const Flight& flight) {
  const bool differs = name != flight.name && name != wire::BodyName{};
  needs_new_run_ |= differs;
  return differs;
}

void Flights::on_parcel(ReplicaId from, const wire::ParcelPiece& piece, ByteView bytes,
                        Instant now) {
  const auto found = flights_.find(piece.sequence);
  needs_new_run_ |= piece.sequence > (piece.sequence > wire::kFirstRelayed ? last_relayed_ : last_);
  if (found == flights_.end()) return;
  Flight& flight = found->second;
  if (is_a_twins(piece.body, flight)) return;
  format_ = std::max(format_, piece.format);
  const Duration wait = now - flight.sent;
  Stages stages = piece.inside();
  const Duration inside(std::accumulate(stages.us.begin(), stages.us.end(), int64_t{0}));
  stages[Stage::kTrips] = std::clamp<int64_t>((wait - inside).count(), 0, UINT32_MAX);
  // After a repeat or an outage, nothing says how much of the wait was spent on the way.
  const bool plain = !flight.resent && flight.sent > credit_.outage_heard();
  if (!flight.answered_in_part && flight.parcels.empty() && (plain || inside > wait / 2)) {
    // One lost answer must not make the client slower to notice the next.
    const Duration usual = wait - std::min(Duration(stages[Stage::kResend]), wait / 2);
    timing_.on_answer(usual, Duration(stages[Stage::kTrips]), now);
  }
  waiting_since_ = now;
  const size_t open_before = flight.open_calls;
  flight.take(from, piece, bytes, stages, backlog_, now);
  if (flight.open_calls == 0) {
    retire(found);
    return;
  }
  // A replica that only repeats the answers that have come must not put off the asking for the
  // rest.
  if (flight.open_calls < open_before || piece.digest) flight.touched = now;
  if (flight.open_calls < open_before) release_answered(flight);
  Pull* parcel = flight.pulled();
  nudges_.on_piece(flight, now);
  if (flight.parcels.empty()) {
    flight.pull_due = kNever;
  } else if (parcel != nullptr && parcel->round_is_over()) {
    pull(piece.sequence, flight, *parcel, now);
  } else if (parcel != nullptr &&
             ((parcel->heard() == now && parcel->round_has_begun()) || flight.pull_due == kNever)) {
    // The pieces of a round come close together, however long the path.
    pull_at(flight, now + Timing::kFirstProbe);
  }
}

void Flights::on_parcel_gone(ReplicaId from, const wire::ParcelGone& gone) {
  const auto found = flights_.find(gone.sequence);
  if (found == flights_.end()) return;
  for (Pull& parcel : found->second.parcels) {
    if (parcel.digest() == gone.digest && parcel.from() == from) parcel.on_gone();
  }
}

void Flights::pull(uint64_t sequence, Flight& flight, Pull& parcel, Instant now) {
  parcel.ask(now, [&](const wire::Ranges& ranges) {
    traffic_.extra_bytes += route_.send(
        only(parcel.from()), wire::ParcelAsk{sequence, parcel.digest(), ranges, flight.name});
  });
  pull_at(flight, now + std::max(timing_.first_probe(), timing_.probe_gap(now - parcel.heard())));
}

void Flights::on_missing(ReplicaId from, const wire::BodyMissing& missing, Instant now) {
  needs_new_run_ |= missing.highest > last_;
  const auto found = flights_.find(missing.sequence);
  if (found == flights_.end()) return;
  Flight& flight = found->second;
  if (flight.relay != kNoReplica) {
    if (from != flight.relay || flight.progresses(now)) return;
    // Failing that, it goes again as new calls do.
    if (!nudges_.resubmit(flight, now)) retire(found);
    return;
  }
  // Its question may have crossed the word that its link is full.
  if (!credit_.may_resend(now) || !contains(credit_.grant().open, from)) return;
  flight.count_resent(traffic_);
  flight.piece.demand.awaited_ms = wire::Demand::ms_until(flight.awaited_until, now);
  const size_t bytes = route_.resend(from, flight.piece, flight.whole_body(), missing.ranges);
  credit_.on_resent(bytes, now);
  traffic_.extra_bytes += bytes;
}

void Flights::on_gone(ReplicaId from, const wire::BodyGone& gone, Instant now) {
  const auto found = flights_.find(gone.sequence);
  if (found == flights_.end() || is_a_twins(gone.body, found->second) ||
      found->second.progresses(now))
    return;
  if (const ReplicaId relay = found->second.relay; relay != kNoReplica) {
    route_.shun(from, now);
    if (from != relay) return;  // It has gone to another since.
  }
  retire(found);
}

void Flights::pull_late(Instant now) {
  pull_due_ = kNever;
  for (auto& [sequence, flight] : flights_) {
    if (flight.pull_due <= now) {
      flight.pull_due = kNever;
      // A stalled parcel is kept, since its sender may only be further away than it seemed.
      if (Pull* parcel = flight.pulled()) pull(sequence, flight, *parcel, now);
    }
    pull_due_ = std::min(pull_due_, flight.pull_due);
  }
}

Instant Flights::relay_due(Instant now) const {
  const auto oldest = flights_.upper_bound(wire::kFirstRelayed);
  if (oldest == flights_.end()) return kNever;
  const Instant since = oldest->second.touched;
  const Duration quick = first_wait();
  const Duration slow = std::max({quick, credit_.probe_gap(), timing_.probe_gap(now - since)});
  return std::max(since + std::max(quick, std::min(nudges_.relay_wait(), kLongWait)),
                  watch_.due(oldest->second.sent, quick, slow));
}

void Flights::ask_relay(Instant now) {
  auto it = flights_.upper_bound(wire::kFirstRelayed);
  const ReplicaId relay = it->second.relay;
  wire::Probe probe;
  if (watch_.on_ask(relay, it->second.sent, now)) {
    if (it->second.sent < now - kLongWait) route_.doubt_members(now);
    const ReplicaId other =
        route_.next_to_probe(kNever, ~route_.shunned(now), only(relay) | credit_.unfit(now));
    traffic_.extra_bytes += route_.send(only(other), probe);
  }
  for (; it != flights_.end() && probe.sequences.size() < wire::kMaxProbed; ++it) {
    const auto& [sequence, flight] = *it;
    if (flight.relay == relay && flight.touched <= now - timing_.first_probe()) {
      probe.sequences.push_back(sequence);
    }
  }
  ++traffic_.probes;
  traffic_.extra_bytes += route_.send(only(relay), probe);
}

void Flights::hear(const wire::Feedback& feedback, Instant now) {
  nudges_.hear(feedback);
  if (!watch_.hear(feedback, now)) return;
  TESSERA_MARK("relay given up");
  const ReplicaId relay = std::exchange(watch_, {}).relay();
  route_.shun(relay, now);
  for (auto it = flights_.upper_bound(wire::kFirstRelayed); it != flights_.end();) {
    it = it->second.relay == relay ? retire(it) : std::next(it);
  }
}

// Only the leader can say that a body was ordered long ago. A huge one may still be on its way.
bool Flights::may_be_forgotten(const Flight& flight, Instant now) const {
  const Instant long_ago = now - wire::kAnswerLife;
  return flight.touched < long_ago && flight.size() <= 2 * wire::kFullBodyBytes &&
         credit_.last_word_was_live() && credit_.live(now) && route_.leader() != kNoReplica &&
         route_.heard(route_.leader()) < long_ago;
}

void Flights::probe(Instant now) {
  probed_ = now;
  wire::Probe probe;
  Instant oldest = waiting_since_;
  const Instant overdue = now - timing_.first_probe();
  for (auto it = flights_.begin(); it != flights_.end();) {
    auto& [sequence, flight] = *it;
    bool awaited = true;
    if (flight.touched <= overdue && flight.pulled() == nullptr) {
      newest_probed_ = flight.touched;
      for (Pull& stalled : flight.parcels) pull(sequence, flight, stalled, now);
      if (flight.relay != kNoReplica) {
        // Its relay is asked.
      } else if (may_be_forgotten(flight, now)) {
        awaited = false;
      } else if (probe.sequences.size() < wire::kMaxProbed && sequence > probe_after_) {
        probe.sequences.push_back(sequence);
        oldest = std::min(oldest, flight.sent);
      }
    }
    it = awaited ? std::next(it) : retire(it);
  }
  // Those that only wait for a slow commit must not hide later ones that the group lacks.
  const bool full = probe.sequences.size() == wire::kMaxProbed;
  const bool began_at_first = std::exchange(probe_after_, full ? probe.sequences.back() : 0) == 0;
  if (probe.sequences.empty() && !began_at_first) return this->probe(now);
  const bool wants_grant =
      backlog_.size() > 0 && !credit_.may_resend(now) && relay_due(now) == kNever;
  if (probe.sequences.empty() && !wants_grant) return;
  ++traffic_.probes;
  const bool long_wait = oldest < now - kLongWait;
  if (long_wait) route_.doubt_members(now);
  // With many clients, all of them asking all would take the replicas' time.
  const bool to_all =
      long_wait && credit_.probe_gap() * route_.size() < timing_.probe_gap(now - oldest);
  const Instant heard_since = long_wait ? Instant::min() : overdue;
  traffic_.extra_bytes += route_.send(
      to_all ? route_.everyone()
             : only(route_.next_to_probe(heard_since, credit_.grant().open & ~route_.shunned(now),
                                         credit_.unfit(now))),
      probe);
}

Instant Flights::probe_due(Instant now) const {
  Instant oldest =
      backlog_.size() > 0 && !idle_ && !credit_.may_resend(now) ? waiting_since_ : kNever;
  if (!flights_.empty()) oldest = std::min(oldest, flights_.begin()->second.sent);
  if (oldest == kNever) return kNever;
  if (probed_ <= oldest) return oldest + first_wait();
  // Slow syncs are no reason for a grant to lapse.
  const bool renews =
      credit_.last_word_was_live() && credit_.heard() >= probed_ && backlog_.size() > 0;
  const Duration waited =
      renews ? 0us : probed_ - std::min({waiting_since_, newest_probed_, probed_});
  // One lost probe must not cost the whole of a gap that thousands of clients share.
  const Duration shared = std::min(credit_.probe_gap(), std::max(first_wait(), probed_ - oldest));
  return probed_ + std::max(timing_.probe_gap(waited), shared);
}

void Flights::chase(Instant now) {
  if (pull_due_ <= now) pull_late(now);
  if (nudges_.due() <= now) nudges_.send_due(now);
  if (relay_due(now) <= now) ask_relay(now);
  if (probe_due(now) <= now) probe(now);
}

Instant Flights::end_due(Instant now, Ending ending) {
  Instant earliest = kNever;
  for (auto it = flights_.begin(); it != flights_.end();) {
    earliest = std::min(earliest, it->second.end_due(now, ending));
    if (it->second.open_calls == 0) backlog_.on_timeout(now);
    it = it->second.open_calls == 0 ? retire(it) : std::next(it);
  }
  return earliest;
}

}  // namespace tessera::channel
