#include "tessera/replication/channel/nudges.h"

#include <cmath>

#include "tessera/base/hooks.h"

namespace tessera::channel {
namespace {

// Enough for 5% loss on every link, with the answers that are only late.
constexpr double kNudgesPerAnswer = 1.0 / 3;
constexpr double kMostSaved = 8;
// When a rush begins, all clients spend their savings at once. So those fade, and thousands of
// clients have together saved only a part of what the group has just shown that it can answer.
constexpr Duration kSavingsFadeIn = 250ms;
// A client with little load gets one nudge for nothing, less often if the group has many clients.
constexpr Duration kLeastFreeGap = 100ms;
constexpr Duration kMostFreeGap = 1s;
// A copy of a smaller send costs less than a question and its reply.
constexpr size_t kCheapBytes = 512;
constexpr uint8_t kMostNudgesInARow = 4;

}  // namespace

void Nudges::hear(const wire::Feedback& feedback) {
  // A replica that has relayed nothing cannot say that relays are quicker than they have said.
  relay_wait_ = feedback.relay_wait_ms > 0 ? 1ms * feedback.relay_wait_ms
                                           : std::max(relay_wait_, timing_.first_probe());
}

void Nudges::set_due(Flight& flight, Instant due) {
  const Instant before = std::exchange(flight.nudge_due, due);
  if (before == earliest_ && due > before) {
    earliest_ = kNever;
    for (const auto& [sequence, other] : flights_) earliest_ = std::min(earliest_, other.nudge_due);
  }
  earliest_ = std::min(earliest_, due);
}

// A thin client has too few answers of its own to follow the relays' queue.
void Nudges::on_sent(Flight& flight, Instant now) {
  saved_ *= std::exp(-1.0 * (now - std::exchange(faded_at_, now)) / kSavingsFadeIn);
  flight.nudges = 0;
  set_due(flight, now + (flight.relay == kNoReplica ? timing_.answer_time()
                                                    : relay_wait_ + timing_.whole_path()));
}

// Answers that follow in a further parcel come from a disk, and no usual wait applies to those.
void Nudges::on_piece(Flight& flight, Instant now) {
  flight.nudges = 0;
  set_due(flight, flight.parcels.empty() ? kNever : now + timing_.reply_time());
}

void Nudges::on_ended(Flight& flight, bool answered) {
  set_due(flight, kNever);
  if (answered) saved_ = std::min(saved_ + kNudgesPerAnswer, kMostSaved);
}

void Nudges::submit_again(Flight& flight, Instant now) {
  flight.count_resent(traffic_);
  traffic_.extra_bytes += route_.send_encoded(only(flight.relay), flight.body);
  on_sent(flight, now);
}

bool Nudges::resubmit(Flight& flight, Instant now) {
  if (flight.nudges == 0 || flight.resent || flight.answered_in_part) return false;
  submit_again(flight, now);
  return true;
}

// A burst of loss takes every datagram on one path. If the first relay has the requests after all,
// they are ordered twice, and take effect once.
bool Nudges::leave_silent_relay(Flight& flight, Instant now) {
  if (credit_.grant().sheds()) return false;
  if (flight.nudges > 0 && route_.heard(flight.relay) < flight.nudged)
    route_.note_silent(flight.relay);
  if (flight.resent || !contains(route_.silent(), flight.relay)) return false;
  const ReplicaId other = route_.relay(credit_.grant(), now);
  if (other == kNoReplica || contains(route_.silent(), other)) return false;
  TESSERA_MARK("silent relay passed over");
  flight.relay = other;
  submit_again(flight, now);
  return true;
}

void Nudges::nudge(uint64_t sequence, Flight& flight, Instant now) {
  if (const Pull* parcel = flight.pulled()) {
    traffic_.extra_bytes +=
        route_.send(only(parcel->from()),
                    wire::ParcelAsk{sequence, parcel->digest(), {parcel->tail()}, flight.name});
  } else if (flight.relay == kNoReplica) {
    const ReplicaId next =
        route_.next_to_nudge(now - timing_.first_probe(),
                             credit_.grant().open & ~route_.shunned(now), credit_.unfit(now));
    traffic_.extra_bytes += route_.send(only(next), wire::Probe{{sequence}});
  } else if (leave_silent_relay(flight, now)) {
    return;
  } else if (saved_ < 1 && flight.body.size() <= kCheapBytes &&
             timing_.whole_path() < Timing::kFirstProbe) {
    // It could not pay for asking twice, so a reply would be of no use. On a long path the copy of
    // a late send would come after its answer has left, and be ordered again.
    submit_again(flight, now);
    return set_due(flight, kNever);
  } else {
    traffic_.extra_bytes += route_.send(only(flight.relay), wire::Probe{{sequence}});
  }
  flight.nudged = now;
  const Duration gap = timing_.reply_time() * (1 << flight.nudges);
  set_due(flight, ++flight.nudges < kMostNudgesInARow ? now + gap : kNever);
}

Instant Nudges::due() const { return saved_ >= 1 ? earliest_ : std::max(earliest_, free_at_); }

void Nudges::send_due(Instant now) {
  for (auto& [sequence, flight] : flights_) {
    if (due() > now) return;
    if (flight.nudge_due > now) continue;
    ++traffic_.nudges;
    if (saved_ >= 1) {
      --saved_;
    } else {
      free_at_ = now + std::clamp(8 * credit_.probe_gap(), kLeastFreeGap, kMostFreeGap);
    }
    nudge(sequence, flight, now);
  }
}

}  // namespace tessera::channel
