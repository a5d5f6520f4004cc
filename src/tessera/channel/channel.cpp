#include "tessera/channel/channel.h"

#include <map>
#include <random>

#include "tessera/base/hooks.h"
#include "tessera/channel/allowance.h"
#include "tessera/channel/flight.h"
#include "tessera/channel/retry_budget.h"
#include "tessera/channel/route.h"
#include "tessera/channel/window.h"

namespace tessera::channel {
namespace {

// One large datagram, or one segmented send of small ones.
constexpr size_t kBodyBytes = 56 * kKiB;
constexpr Duration kLongestBatchGap = 5ms;
// Stands in for the round trip until one is measured. With none, a rush on new clients would leave
// as one body for each request.
constexpr Duration kAssumedRoundTrip = 4ms;
// A group that answers nothing newer than this is stalled or far behind. It orders only so many
// bodies a commit, so a stream of small ones would bury it for seconds.
constexpr Duration kFarBehind = 50ms;
constexpr Duration kLongestGapFarBehind = 50ms;
// A busy group gains more from fewer datagrams than a request loses by waiting this much longer.
constexpr size_t kPressedBatchPercent = 160;
// With many clients, a busy group queues because their bodies are small. So a body may also wait as
// long as the round trip exceeds this share of an empty one.
constexpr int kUnqueuedPercent = 150;
constexpr Duration kLongestGapQueued = 15ms;
// Longer than a standby's delay, so that a dead replier costs the client nothing.
constexpr Duration kFirstNudge = 35ms;
// A probe is answered at once. So a body that later ones have overtaken is soon asked for again.
constexpr Duration kNextNudge = 10ms;
constexpr Duration kLongestNudgeGap = 200ms;
// A shorter gap between answers may be just a slow sync.
constexpr Duration kStall = 100ms;
// The most queueing that a first probe allows for. The window lets no longer queue stand.
constexpr Duration kNudgeQueueing = 25ms;
// A body's first probes go to replicas that are being heard. Later ones go to all, since those
// that are heard may be a minority.
constexpr int kChoosyProbes = 3;
constexpr Duration kAnswersKept = 1s;
constexpr int kMaxIdleParcelAsks = 3;
constexpr Duration kDeadlineGrain = 5ms;

}  // namespace

struct Channel::Parts {
  using Flights = std::map<uint64_t, Flight>;

  Parts(const Identity& identity, const Settings& given, size_t replicas, Directory& directory,
        Network& network)
      : run(identity.run),
        settings(given),
        random(identity.run.low),
        builder(identity.client),
        route(identity, settings, replicas, directory, network, traffic) {}

  void send_body(Instant now);
  [[nodiscard]] Duration batch_gap(Instant now) const;
  Instant send_bodies(Instant now);
  void on_news(ReplicaId from, const wire::ClientNews& news, ByteView bytes, Instant now);
  void on_parcel(ReplicaId from, const wire::ParcelPiece& piece, ByteView bytes, Instant now);
  void on_missing(ReplicaId from, const wire::BodyMissing& missing, Instant now);
  // Puts the calls that are still open back in the backlog.
  Flights::iterator retire(Flights::iterator flight);
  void count_resent(Flight& flight);
  void book_nudge(Flight& flight, Instant now);
  void hasten_nudge(Flight& flight, Instant now);
  void end_back_off(Instant now);
  bool ask_for_parcels(uint64_t sequence, Flight& flight);
  [[nodiscard]] bool may_be_forgotten(const Flight& flight, Instant now) const;
  void nudge(Instant now);
  void end_due(Instant now, Ending ending);

  Run run;
  Settings settings;
  std::minstd_rand random;
  Traffic traffic;
  Backlog backlog;
  Window window;
  Allowance allowance;
  RetryBudget retries;
  wire::BodyBuilder builder;
  Route route;

  Flights flights;
  size_t flight_bytes = 0;
  uint64_t last_sequence = 0;
  uint64_t newest_answered = 0;
  Duration newest_wait{};  // How long that body took. An older one may have needed a probe.
  Instant last_sent;
  Instant waiting_since;  // The last answer, or the send that ended an idle time.
  Instant next_nudge = kNever;
  Instant next_deadline = kNever;
};

void Channel::Parts::send_body(Instant now) {
  if (flights.empty()) waiting_since = now;
  Flight& flight = flights.emplace_hint(flights.end(), ++last_sequence, Flight{})->second;
  bool urgent = false;
  bool again = false;
  for (const OpenCall* next = backlog.next(now);
       next != nullptr && flight.calls.size() < kMaxRequestsPerBody &&
       (flight.calls.empty() || flight.window_bytes + next->bytes() <= kBodyBytes);
       next = backlog.next(now)) {
    if (flight.calls.empty()) flight.calls.reserve(std::min(backlog.size(), size_t{64}));
    OpenCall& call = flight.calls.emplace_back(backlog.pop(now));
    builder.add(call.kind, call.scope, call.id, call.command, call.payload, call.new_id);
    flight.window_bytes += call.bytes();
    urgent |= call.urgent;
    again |= std::exchange(call.sent, true);
  }
  wire::BuiltBody built = builder.finish();
  flight.body = std::move(built.bytes);
  const auto extra_size = static_cast<uint32_t>(flight.body.size() - built.core_size);
  const bool outage = retries.in_outage(now);
  const ReplicaSet keepers = again || outage || extra_size == 0
                                 ? route.everyone()
                                 : route.keepers(last_sequence, window.pressed(now), now);
  flight.piece = {last_sequence,
                  built.digest,
                  built.core_size,
                  extra_size,
                  0,
                  keepers,
                  urgent ? wire::BodyPiece::kUrgent : uint16_t{0}};
  route.multicast(flight.piece, flight.body, outage, now);

  flight.open_calls = flight.calls.size();
  flight.sent = last_sent = now;
  flight.nudges = again ? 1 : 0;  // Its calls have waited for a standby once already.
  book_nudge(flight, now);
  flight_bytes += flight.window_bytes;
  allowance.on_sent(flight.window_bytes, now);
  retries.on_sent(flight.body.size(), flights.size() == 1, now);
  ++traffic.bodies;
  if (keepers != route.everyone()) ++traffic.bodies_thinned;
}

Duration Channel::Parts::batch_gap(Instant now) const {
  const size_t percent = route.pressure()
                             ? settings.batch_percent_of_round_trip * kPressedBatchPercent / 100
                             : settings.batch_percent_of_round_trip;
  // A body that a later one has overtaken was lost, which says nothing of the group's speed.
  const auto awaited = flights.upper_bound(newest_answered);
  const Duration waited = awaited == flights.end() ? 0us : now - awaited->second.sent;
  if (waited > kFarBehind) return std::min<Duration>(waited * percent / 100, kLongestGapFarBehind);
  const Duration round_trip =
      newest_answered == 0 ? std::max(kAssumedRoundTrip, waited) : window.round_trip();
  const Duration gap = std::min<Duration>(round_trip * percent / 100, kLongestBatchGap);
  if (!route.pressure()) return gap;
  const Duration queueing =
      window.round_trip() - window.least_round_trip() * kUnqueuedPercent / 100;
  return std::clamp(queueing, gap, kLongestGapQueued);
}

// A lone request leaves at once. Behind others it waits a share of the round trip, so batches grow
// with the load.
Instant Channel::Parts::send_bodies(Instant now) {
  backlog.gather_until(Instant::min());
  while (backlog.size() > 0) {
    // While answers come, the window finds the rate that the group can take.
    if (!flights.empty() && now > waiting_since + kStall && !route.open(now)) {
      window.on_shut_out();
      break;
    }
    if (flight_bytes >= window.bytes()) {
      window.on_blocked();
      if (route.crowded(now)) break;
      if (!allowance.admits(flight_bytes, now)) {
        if (flight_bytes < 2 * kBodyBytes) window.on_starved();
        break;
      }
    }
    const Duration gap = batch_gap(now);
    if (!flights.empty() && backlog.bytes() < kBodyBytes && now < last_sent + gap) {
      backlog.gather_until(last_sent + gap);
      return last_sent + gap;
    }
    if (const Instant due = retries.next_body(now); due > now) return due;
    send_body(now);
  }
  if (backlog.size() > 0) return kNever;
  allowance.on_drained(now);
  if (!route.crowded(now)) window.on_drained();
  return kNever;
}

void Channel::Parts::count_resent(Flight& flight) {
  if (!std::exchange(flight.resent, true)) ++traffic.bodies_resent;
}

Channel::Parts::Flights::iterator Channel::Parts::retire(Flights::iterator flight) {
  if (flight->second.open_calls > 0) {
    TESSERA_MARK("requests packed again");
    count_resent(flight->second);
    for (OpenCall& call : flight->second.calls) {
      if (call.open()) backlog.put_back(std::move(call));
    }
  }
  flight_bytes -= flight->second.window_bytes;
  return flights.erase(flight);
}

void Channel::Parts::on_parcel(ReplicaId from, const wire::ParcelPiece& piece, ByteView bytes,
                               Instant now) {
  retries.on_answer(now);
  const auto found = flights.find(piece.sequence);
  if (found == flights.end()) return;
  Flight& flight = found->second;
  if (!flight.answered_in_part && flight.parcels.empty()) {
    allowance.on_answer(flight.window_bytes, window.round_trip(), now);
    window.on_answer(now - flight.sent, now);
    route.on_answer(flight.piece.keepers, now);
  }
  const Duration silence = now - std::exchange(waiting_since, now);
  backlog.on_answer(silence, now);
  if (piece.sequence > newest_answered) {
    newest_wait = now - flight.sent;
    auto overtaken = flights.upper_bound(std::exchange(newest_answered, piece.sequence));
    for (; overtaken != found; ++overtaken) hasten_nudge(overtaken->second, now);
  }
  if (silence > kStall) end_back_off(now);
  const Flight::Parcel* unfinished = flight.take(from, piece, bytes);
  if (flight.open_calls == 0) {
    retire(found);
    return;
  }
  if (unfinished != nullptr && piece.last) {
    route.send_extra(
        from, wire::ParcelAsk{piece.sequence, unfinished->digest, unfinished->assembly.missing()});
  }
  book_nudge(flight, now);
}

void Channel::Parts::on_missing(ReplicaId from, const wire::BodyMissing& missing, Instant now) {
  const auto found = flights.find(missing.sequence);
  if (found == flights.end() || contains(route.doors().shut(now), from)) return;
  Flight& flight = found->second;
  if (!retries.allows_resend(flight.window_bytes > kBodyBytes, now)) return;
  count_resent(flight);
  retries.on_resent(route.resend(from, flight.piece, flight.body, missing.ranges));
}

void Channel::Parts::on_news(ReplicaId from, const wire::ClientNews& news, ByteView bytes,
                             Instant now) {
  if (const auto* piece = std::get_if<wire::ParcelPiece>(&news)) {
    on_parcel(from, *piece, bytes, now);
  } else if (const auto* missing = std::get_if<wire::BodyMissing>(&news)) {
    on_missing(from, *missing, now);
  } else if (const auto* gone = std::get_if<wire::BodyGone>(&news)) {
    if (const auto flight = flights.find(gone->sequence); flight != flights.end()) retire(flight);
  } else if (const auto* membership = std::get_if<Membership>(&news)) {
    route.on_members(*membership);
  } else if (const auto* door = std::get_if<wire::Door>(&news)) {
    route.doors().hear(from, door->open, door->queue_ms * 1ms, now);
  } else if (const auto* stalled = std::get_if<wire::Stalled>(&news)) {
    route.doors().hear_of(stalled->replicas & route.everyone(), now);
  }
}

void Channel::Parts::book_nudge(Flight& flight, Instant now) {
  // A probe waits for no commit, so a recent stall is no reason to give it longer.
  const Duration queueing = flight.nudges > 0 && !flight.answered_in_part ? 0us : kNudgeQueueing;
  const Duration round_trip =
      std::min({window.round_trip(), newest_wait, window.least_round_trip() + queueing});
  // Backing off is for outages. While other answers come, this one was most likely lost.
  const bool answers_come = now < waiting_since + kFirstNudge;
  const bool lost = answers_come && flight.nudges > 0 && flight.piece.sequence < newest_answered;
  const int steps = std::min(flight.nudges / (answers_come ? 4 : 1), 16);
  const Duration base = (lost ? kNextNudge : kFirstNudge) + 2 * round_trip;
  const Duration gap = std::min(base * (2 + steps) / 2, kLongestNudgeGap);
  flight.nudge_due = now + gap + Duration(random() % (gap.count() / 4));
  next_nudge = std::min(next_nudge, flight.nudge_due);
}

void Channel::Parts::hasten_nudge(Flight& flight, Instant now) {
  const Instant booked = flight.nudge_due;
  book_nudge(flight, now);
  flight.nudge_due = std::min(flight.nudge_due, booked);
}

// The probes that a stall drew say nothing of how soon the next one will be answered.
void Channel::Parts::end_back_off(Instant now) {
  for (auto& [sequence, flight] : flights) {
    if (flight.nudges <= 1) continue;
    flight.nudges = 1;
    hasten_nudge(flight, now);
  }
}

// Returns whether any parcel is still worth waiting for.
bool Channel::Parts::ask_for_parcels(uint64_t sequence, Flight& flight) {
  std::erase_if(flight.parcels,
                [](Flight::Parcel& parcel) { return ++parcel.idle_asks > kMaxIdleParcelAsks; });
  for (const Flight::Parcel& parcel : flight.parcels) {
    route.send_extra(parcel.from,
                     wire::ParcelAsk{sequence, parcel.digest, parcel.assembly.missing()});
  }
  return !flight.parcels.empty();
}

// Only the leader can say that a body was ordered long ago. A huge one may still be on its way.
bool Channel::Parts::may_be_forgotten(const Flight& flight, Instant now) const {
  return now > flight.sent + kAnswersKept && flight.window_bytes <= kBodyBytes &&
         route.leader_is_mute(now);
}

// Chases the bodies whose answers are late. Those nearly due ride along, to share a probe.
void Channel::Parts::nudge(Instant now) {
  next_nudge = kNever;
  wire::Probe probe;
  const auto send_probe = [&] {
    ++traffic.probes;
    ReplicaSet avoided = 0;
    for (const uint64_t sequence : probe.sequences) avoided |= flights[sequence].probed;
    const bool choosy = flights[probe.sequences.front()].nudges <= kChoosyProbes;
    if (choosy) {
      avoided |= route.silent_since(now - kFirstNudge);
    } else {
      route.doubt_members(now);
    }
    const ReplicaId to = route.next_to_probe(avoided);
    for (const uint64_t sequence : probe.sequences) {
      ReplicaSet& probed = flights[sequence].probed;
      probed = only(to) | (choosy || (probed | only(to)) == route.everyone() ? 0 : probed);
    }
    // Late probes are far apart, and the leader may be the only one that can answer.
    if (!choosy && route.leader() != kNoReplica && route.leader() != to) {
      route.send_extra(route.leader(), probe);
    }
    route.send_extra(to, std::exchange(probe, {}));
  };
  const bool any_due = std::ranges::any_of(
      flights, [&](const auto& entry) { return entry.second.nudge_due <= now; });
  for (auto it = flights.begin(); it != flights.end();) {
    auto& [sequence, flight] = *it;
    if (!any_due || flight.nudge_due > now + kFirstNudge / 4) {
      next_nudge = std::min(next_nudge, flight.nudge_due);
    } else if (ask_for_parcels(sequence, flight)) {
      book_nudge(flight, now);
    } else if (flight.answered_in_part || may_be_forgotten(flight, now)) {
      it = retire(it);
      continue;
    } else {
      ++flight.nudges;
      book_nudge(flight, now);
      probe.sequences.push_back(sequence);
      if (probe.sequences.size() == wire::kMaxProbed) send_probe();
    }
    ++it;
  }
  if (!probe.sequences.empty()) send_probe();
}

void Channel::Parts::end_due(Instant now, Ending ending) {
  // The callbacks may submit, which lowers next_deadline.
  next_deadline = kNever;
  Instant earliest = backlog.end_due(now, ending);
  for (auto it = flights.begin(); it != flights.end();) {
    earliest = std::min(earliest, it->second.end_due(now, ending));
    if (it->second.open_calls == 0) backlog.on_timeout(now);
    it = it->second.open_calls == 0 ? retire(it) : std::next(it);
  }
  if (earliest != kNever) {
    next_deadline = std::min(next_deadline, std::max(earliest, now + kDeadlineGrain));
  }
}

Channel::Channel(const Identity& identity, const Settings& settings, size_t replicas,
                 Directory& directory, Network& network)
    : parts_(std::make_unique<Parts>(identity, settings, replicas, directory, network)) {}

Channel::~Channel() = default;

void Channel::submit(Call call, Instant now) {
  parts_->next_deadline = std::min(parts_->next_deadline, call.deadline);
  parts_->backlog.push({std::move(call)}, now);
}

void Channel::on_datagram(const Datagram& datagram, Instant now) {
  wire::ToClient message;
  Reader reader(datagram.message);
  const bool reply = datagram.key == KeyKind::kSaleReply || datagram.key == KeyKind::kOperatorReply;
  if (!reply || !reader.get(message) || message.run != parts_->run ||
      !parts_->route.hear(message.feedback, now)) {
    return;
  }
  parts_->on_news(message.feedback.from, message.news, reader.rest(), now);
}

Instant Channel::poll(Instant now) {
  Parts& parts = *parts_;
  parts.route.update(now);
  if (now >= parts.next_deadline) parts.end_due(now, Ending::kTimedOut);
  if (now >= parts.next_nudge) parts.nudge(now);
  parts.backlog.shed_hopeless(now, 2 * parts.window.round_trip());
  // A callback may have been shed in turn.
  const Instant shed_again = parts.backlog.end_shed() ? now + 1ms : kNever;
  if (shed_again != kNever) parts.allowance.on_shed(now);
  const Instant next_body = parts.send_bodies(now);
  if (parts.flights.empty() && parts.backlog.size() == 0) return shed_again;
  return std::min({shed_again, next_body, parts.next_nudge, parts.next_deadline,
                   parts.route.ask_at_doors(now)});
}

void Channel::expire(const std::function<bool(uint64_t scope)>& chosen) {
  const auto hasten = [&](OpenCall& call) {
    if (call.open() && chosen(call.scope)) parts_->next_deadline = call.deadline = {};
  };
  parts_->backlog.for_each(hasten);
  for (auto& [sequence, flight] : parts_->flights) std::ranges::for_each(flight.calls, hasten);
}

void Channel::close() {
  parts_->backlog.end_shed();
  parts_->end_due(kNever, Ending::kClosed);
}

const Traffic& Channel::traffic() const { return parts_->traffic; }

}  // namespace tessera::channel
