#include "tessera/replication/channel/channel.h"

#include "tessera/base/per_thread.h"
#include "tessera/base/prefetch.h"
#include "tessera/replication/channel/flights.h"

namespace tessera::channel {
namespace {

constexpr Duration kLongestGap = 50ms;
// For a client that sends beyond its window. The gap that thousands share would shed its calls.
constexpr Duration kHeavyGap = 10ms;
constexpr Duration kDeadlineGrain = 5ms;

uint64_t draws_of(const Flight& flight) {
  uint64_t all = 0;
  uint64_t last = 0;
  for (const OpenCall& call : flight.calls) {
    if (std::exchange(last, call.draw) != call.draw) all += call.draw;
  }
  return all;
}

}  // namespace

struct Channel::Parts {
  Parts(const Identity& identity, const Settings& given, size_t replicas, Directory& directory,
        Network& network)
      : settings(given),
        credit(timing, identity.windows),
        builder(identity.client),
        route(identity, settings, replicas, directory, network, traffic) {}

  // Takes calls from the backlog, up to this many bytes but at least one, and sends them.
  void send_body(size_t most_bytes, ReplicaId relay, Instant now);
  void multicast(Flight& flight, uint64_t sequence, wire::Demand demand);
  void submit_to_relay(Flight& flight, uint64_t sequence, wire::Demand demand);
  [[nodiscard]] Duration batch_gap() const;
  // Returns when to call again, unless it waits for word from the group.
  Instant send_bodies(Instant now);
  void end_due(Instant now, Ending ending);

  Settings settings;
  Traffic traffic;
  Timing timing;
  Credit credit;
  Backlog backlog;
  wire::BodyBuilder builder;
  wire::BodyBuilder relay_builder{{}};  // Each request names its client.
  Route route;
  Flights flights{route, credit, timing, backlog, traffic};
  Instant last_sent;
  Instant next_deadline = kNever;
  bool left_waiting = false;  // The last poll could not send every call.
};

void Channel::Parts::multicast(Flight& flight, uint64_t sequence, wire::Demand demand) {
  for (const OpenCall& call : flight.calls)
    builder.lend(call.kind, call.scope, call.id, call.command, call.payload, call.new_id);
  // All of a thread's bodies pass through one buffer, which so stays in the cache.
  Bytes& buffer = per_thread([] { return Bytes(); });
  wire::BuiltBody built = builder.finish(draws_of(flight), std::move(buffer));
  buffer = std::move(built.bytes);
  flight.name = wire::name_of(built.digest);
  flight.body = built.compressed ? buffer : copy_of(ByteView(buffer).first(built.core_size));
  const auto extra_size = static_cast<uint32_t>(buffer.size() - built.core_size);
  const auto any = [&](auto test) { return std::ranges::any_of(flight.calls, test); };
  // Its last keepers may be why a call comes again.
  const bool to_all = extra_size == 0 || settings.copies == Copies::kAll ||
                      any([](const OpenCall& call) { return call.tries > 1; });
  const ReplicaSet keepers =
      to_all ? route.everyone()
             : wire::draw_keepers({route.run(), sequence}, credit.grant().shares, route.size());
  flight.piece = {.sequence = sequence,
                  .digest = built.digest,
                  .core_size = built.core_size,
                  .extra_size = extra_size,
                  .keepers = keepers,
                  .flags = any(&OpenCall::urgent) ? wire::BodyPiece::kUrgent : uint16_t{0},
                  .demand = demand};
  route.multicast(flight.piece, buffer, credit.grant().open);
  if (keepers != route.everyone()) ++traffic.bodies_thinned;
}

void Channel::Parts::submit_to_relay(Flight& flight, uint64_t sequence, wire::Demand demand) {
  for (const OpenCall& call : flight.calls)
    relay_builder.add(call.kind, call.scope, call.id, call.command, call.payload, call.new_id);
  const wire::Packed packed = relay_builder.packed();
  flight.name = checksum_of(packed.requests, draws_of(flight));
  flight.body.reserve(wire::Submit::kMaxHeadBytes + relay_builder.size());
  Writer(flight.body)
      .put(wire::ToReplica(
          wire::Submit{sequence, demand, packed.count, packed.requests, flight.name}));
  append(flight.body, packed.extra);
  relay_builder.clear();
  route.send_encoded(only(flight.relay), flight.body);
  ++traffic.bodies_relayed;
  // Only its reply can show that the path to a silent relay works again.
  const ReplicaSet silent = route.silent() & credit.grant().open & ~credit.grant().failing;
  if (silent != 0) traffic.extra_bytes += route.send(silent, wire::Probe{});
}

void Channel::Parts::send_body(size_t most_bytes, ReplicaId relay, Instant now) {
  Flight flight{.relay = relay};
  flight.calls.reserve(std::min(backlog.size(), size_t{64}));
  for (const OpenCall* next = backlog.next(now);
       next != nullptr && flight.calls.size() < kMaxRequestsPerBody &&
       (flight.calls.empty() || flight.charge + next->bytes() <= most_bytes);
       next = backlog.next(now)) {
    OpenCall& call = flight.calls.emplace_back(backlog.pop(now));
    prefetch(call.command.data());
    flight.charge += call.bytes();
    flight.awaited_until = std::max(flight.awaited_until, call.deadline);
    call.tries += call.tries < UINT8_MAX ? 1 : 0;
  }
  flight.charge += wire::kBodyCharge;
  credit.on_sent(flight.charge, now);
  const uint64_t sequence = flights.next_sequence(relay != kNoReplica);
  // A relay passes on the largest use that it is told, so only a client that is held back tells.
  const bool tells_use = relay == kNoReplica || backlog.bytes() > credit.grant().window_bytes;
  wire::Shed shed = backlog.take_shed();
  if (flights.format() < wire::kShedTagFormat) shed.tag = 0;
  const wire::Demand demand{.used_bytes = tells_use ? credit.used_bytes() : 0,
                            .awaited_ms = wire::Demand::ms_until(flight.awaited_until, now),
                            .shed = shed};
  relay != kNoReplica ? submit_to_relay(flight, sequence, demand)
                      : multicast(flight, sequence, demand);
  flights.add(sequence, std::move(flight), now);
  last_sent = now;
  ++traffic.bodies;
}

Duration Channel::Parts::batch_gap() const {
  return std::max<Duration>(credit.grant().gap_us * 1us,
                            timing.batch_gap(settings.batch_percent_of_round_trip));
}

// A lone request leaves at once. Behind others it waits for the gap, so batches grow with the load.
Instant Channel::Parts::send_bodies(Instant now) {
  while (const OpenCall* next = backlog.next(now)) {
    Credit::Room room = credit.room(now);
    // A relay takes only whole datagrams.
    const size_t fits = std::min(route.room(), wire::kThinBytes);
    const size_t more = credit.room_at_relay(backlog.bytes(), now);
    const bool heavy = more > room.bytes && next->bytes() <= fits &&
                       route.relay(credit.grant(), now) != kNoReplica;
    if (heavy) room.bytes = more;
    const size_t bytes =
        std::min(room.bytes - std::min(room.bytes, wire::kBodyCharge), wire::kFullBodyBytes);
    const bool huge = bytes == wire::kFullBodyBytes;  // One call may be larger than any body.
    if (next->bytes() > bytes && !room.alone && !huge) return kNever;
    // Or each small answer would make room for another small body, for ever.
    const size_t worthwhile =
        std::min<size_t>({backlog.bytes(), wire::kFullBodyBytes, credit.grant().window_bytes / 3});
    if (room.bytes < worthwhile && !room.alone && credit.live(now)) return kNever;
    size_t batch = std::min(backlog.bytes(), bytes);
    // While the group answers nothing, a stream of small bodies would bury it once it does.
    const Duration unanswered = last_sent - flights.waiting_since() - timing.usual_wait();
    const Instant gathered = last_sent + std::max(heavy ? kHeavyGap : batch_gap(),
                                                  std::min(unanswered / 2, kLongestGap));
    const bool full = heavy ? backlog.bytes() > batch : batch >= wire::kFullBodyBytes;
    if (!flights.empty() && !full && now < gathered) return gathered;

    ReplicaId relay = batch <= wire::kThinBytes ? route.relay(credit.grant(), now) : kNoReplica;
    do {
      if (next->bytes() > fits) relay = kNoReplica;
      const size_t before = backlog.bytes();
      send_body(relay != kNoReplica ? std::min(batch, fits) : batch, relay, now);
      batch -= std::min(batch, before - backlog.bytes());
      next = backlog.next(now);
    } while (relay != kNoReplica && next != nullptr && next->bytes() <= batch);
  }
  return kNever;
}

void Channel::Parts::end_due(Instant now, Ending ending) {
  // The callbacks may submit, which lowers next_deadline.
  next_deadline = kNever;
  const Instant queued = backlog.end_due(now, ending);
  const Instant earliest = std::min(queued, flights.end_due(now, ending));
  if (earliest != kNever) {
    next_deadline = std::min(next_deadline, std::max(earliest, now + kDeadlineGrain));
  }
}

Channel::Channel(const Identity& identity, const Settings& settings, size_t replicas,
                 Directory& directory, Network& network)
    : parts_(std::make_unique<Parts>(identity, settings, replicas, directory, network)) {}

Channel::~Channel() = default;

void Channel::submit(Call&& call, Instant now) {
  parts_->next_deadline = std::min(parts_->next_deadline, call.deadline);
  stir().backlog.push({std::move(call)}, now);
}

void Channel::on_datagram(const Datagram& datagram, Instant now) {
  Parts& parts = stir();
  wire::ToClient message;
  Reader reader(datagram.message);
  const bool reply = datagram.key == KeyKind::kSaleReply || datagram.key == KeyKind::kOperatorReply;
  if (!reply || !reader.get(message) || message.run != parts.route.run() ||
      !parts.route.hear(message.feedback, now)) {
    return;
  }
  // This word ends any outage, which may have lasted far beyond the last poll.
  parts.backlog.excuse(parts.credit.outage_began(), now);
  parts.credit.hear(message.feedback, now, parts.backlog.shedding(now));
  parts.flights.hear(message.feedback, now);
  const ReplicaId from = message.feedback.from;
  if (const auto* piece = std::get_if<wire::ParcelPiece>(&message.news)) {
    parts.flights.on_parcel(from, *piece, reader.rest(), now);
  } else if (const auto* missing = std::get_if<wire::BodyMissing>(&message.news)) {
    parts.flights.on_missing(from, *missing, now);
  } else if (const auto* gone = std::get_if<wire::BodyGone>(&message.news)) {
    parts.flights.on_gone(from, *gone, now);
  } else if (const auto* dropped = std::get_if<wire::ParcelGone>(&message.news)) {
    parts.flights.on_parcel_gone(from, *dropped);
  } else if (const auto* membership = std::get_if<Membership>(&message.news)) {
    parts.route.on_members(*membership);
  }
}

Instant Channel::take_turn(Instant now) {
  Parts& parts = *parts_;
  due_ = kNever;  // A callback may submit.
  parts.route.update(now);
  if (now >= parts.next_deadline) parts.end_due(now, Ending::kTimedOut);
  parts.flights.chase(now);
  const std::optional<Duration> limit = parts.credit.shed_after(parts.backlog.shedding(now), now);
  parts.backlog.excuse(parts.credit.outage_began(), now);
  if (!parts.credit.grant().sheds()) parts.backlog.on_room(parts.credit.heard());
  // Calls that have waited only for this poll first get their chance to leave.
  parts.backlog.shed(parts.left_waiting ? limit : std::nullopt, now);
  Instant next = parts.send_bodies(now);
  parts.left_waiting = parts.backlog.size() > 0;
  next = std::min(next, parts.backlog.next_shed(limit, now));
  if (!parts.flights.empty() || parts.backlog.size() > 0)
    next = std::min({next, parts.flights.next_chase(now), parts.next_deadline});
  due_ = std::min(due_, next);
  return next;
}

void Channel::expire(const std::function<bool(uint64_t scope)>& chosen) {
  const auto hasten = [&](OpenCall& call) {
    if (call.open() && chosen(call.scope)) parts_->next_deadline = call.deadline = {};
  };
  stir().backlog.for_each(hasten);
  parts_->flights.for_each(hasten);
}

void Channel::close() { stir().end_due(kNever, Ending::kClosed); }

bool Channel::needs_new_run() const { return parts_->flights.needs_new_run(); }

void Channel::start_new_run(Run run) {
  stir().route.set_run(run);
  parts_->flights.start_again();
}

void Channel::forget_members() { stir().route.forget_members(); }

const Traffic& Channel::traffic() const { return parts_->traffic; }

}  // namespace tessera::channel
