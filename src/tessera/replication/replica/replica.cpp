#include "tessera/replication/replica/replica.h"

#include "tessera/base/check.h"
#include "tessera/base/hooks.h"
#include "tessera/replication/bodies/parity.h"
#include "tessera/replication/replica/client_port.h"
#include "tessera/replication/replica/door.h"
#include "tessera/replication/replica/sequencer.h"
#include "tessera/replication/replica/status_sender.h"
#include "tessera/replication/replies/spare.h"
#include "tessera/replication/transfers/source.h"

namespace tessera::replica {
namespace {

// Long enough for clients to hear that this replica is no longer a keeper.
constexpr Duration kDrainTime = 60ms;

consensus::EntryPtr hold_record(consensus::RaftLog& log, ByteView record, Index index) {
  auto stored = wire::take_checked_entry(record);
  TESSERA_CHECK(stored.has_value());
  return log.hold(std::move(*stored), index);
}

// A new group begins in its founders' format.
CheckpointMeta start_of(const Recovery& recovery, const Identity& identity) {
  CheckpointMeta start = recovery.start();
  if (start.index == Index{} && identity.incarnation == Incarnation::kFounder) {
    start.format = identity.pledged;
  }
  return start;
}

// Returns the recovered vote.
wire::StoredVote load(consensus::RaftLog& log, Recovery& recovery, const Identity& identity) {
  if (!recovery.log_follows_checkpoint()) log.restart(recovery.start(), true);
  std::deque<consensus::EntryPtr> covered;
  for (auto& records = recovery.covered(); !records.empty(); records.pop_front()) {
    covered.push_back(hold_record(log, records.front(), log.base() + 1 - records.size()));
  }
  log.load_covered(std::move(covered));
  for (auto& records = recovery.entries(); !records.empty(); records.pop_front()) {
    log.load(hold_record(log, records.front(), log.last() + 1));
  }
  const wire::VoteRecord record = recovery.vote(identity.id, identity.incarnation);
  log.load_vote(record, recovery.solid());
  return record.vote;
}

}  // namespace

// The parts are listed roughly in the order in which a request meets them.
struct Replica::Parts {
  Parts(const Identity& identity, const Settings& settings, Ports ports, Recovery& recovery,
        Instant now)
      : context{identity.id,
                identity.incarnation,
                tag_of(ports.directory.name_of(identity.id)),
                settings,
                ports.observer,
                std::mt19937_64(identity.run.low),
                {},
                now},
        roster(context, ports.directory),
        post(context, roster, ports.network),
        pool(context, ports.refuses),
        repair(context, roster, post, pool),
        intake(context, pool, repair),
        parities(pool),
        log(context, pool, ports.log, start_of(recovery, identity)),
        keeping(context, roster, repair, log, ports.log),
        spare(context, roster, log, keeping),
        node({context, roster, post, log, [this](const auto& entry) { on_named(entry); }},
             load(log, recovery, identity), recovery.proof()),
        relay(context, roster, post, pool, identity.run),
        courier(context, post, relay, ports.machine, [this] { return applier.state_stamp(); }),
        duty(context, roster, keeping, relay, courier),
        agreement(context, roster, log),
        spill(context, roster, log, ports.spill),
        applier(context, roster, post, log, keeping, duty, agreement, ports.log, ports.machine,
                ports.snapshots, spill, recovery.checkpoint()),
        self_check(context, roster, ports.snapshots),
        source(context, post, log, ports.snapshots, self_check, spill),
        catch_up(context, roster, post, node, log, ports.snapshots,
                 {std::bind_front(&Applier::install, &applier),
                  std::bind_front(&Applier::skip_to, &applier),
                  std::bind_front(&Applier::keep_free, &applier)}),
        clients{context, roster, post, pool, intake, relay, duty, courier, applier, catch_up},
        door(context, roster, post, intake, repair, catch_up),
        status_sender(
            context, roster, post, identity.run,
            {log, node, pool, intake, repair, door, keeping, duty, applier, agreement, catch_up}) {
    fresh = identity.fresh;
    if (!recovery.damage().empty()) self_check.on_damaged_start(recovery.damage());
    context.run = identity.run;
    context.pledged = identity.pledged;
    roster.poll();
  }

  void on_named(const consensus::EntryPtr& entry) {
    if (!entry->bodies.empty()) context.stir();
    keeping.on_named(entry);
    for (const bodies::BodyPtr& body : entry->held) intake.on_named(body);
  }

  // A peer's message, with what came before and after it.
  struct From : peers::Sender {
    Run run;
    ByteView bytes;
  };
  [[nodiscard]] bool on_peer_datagram(const Datagram& datagram);
  // Returns whether that was all that is to be done with it.
  bool on_guest_message(From from, wire::PeerMessage& message);
  bool handle(const From& from, wire::Append& append);
  bool handle(const From& from, wire::Tail& tail);
  bool handle(const From& from, wire::Status& status);
  bool handle(const From& from, wire::RepairPiece& message);
  template <class Message>
  bool handle(const From& from, Message& message);

  [[nodiscard]] bool valid(const wire::Append& append, Term term) const {
    return std::ranges::all_of(append.entries, [&](const wire::Entry& entry) {
      return entry.valid(context.size()) && entry.term <= term;
    });
  }
  void pledge(uint8_t asked) {
    const uint8_t format = std::min(asked, kLogFormat);
    if (format <= std::max(context.pledged, pledging)) return;
    // With an empty log, a founder's next start would take the pledge for its group's format.
    if (context.incarnation == Incarnation::kFounder && log.last() == Index{} &&
        context.pledged < wire::kStaysFormat && !missed_switch) {
      return;
    }
    pledging = format;
    context.observer.pledge_wanted(format);
  }
  bool is_too_old(ReplicaId peer, Run run, const wire::PeerMessage& message);
  void remind(const wire::PeerHeader& peer);
  void order();
  // Returns whether it has stopped.
  bool stop_if_diverged();

  peers::Context context;
  peers::Roster roster;
  peers::Post post;
  bodies::Pool pool;
  bodies::Repair repair;
  bodies::Intake intake;
  bodies::Parities parities;
  consensus::RaftLog log;
  replies::Keeping keeping;
  replies::Spare spare;
  consensus::Node node;
  std::optional<Sequencer> sequencer;
  replies::Relay relay;
  replies::Courier courier;
  replies::Duty duty;
  Agreement agreement;
  transfers::Spill spill;
  Applier applier;
  transfers::SelfCheck self_check;
  transfers::Source source;
  transfers::CatchUp catch_up;
  ClientPort clients;
  Door door;
  StatusSender status_sender;

  std::array<Run, kMaxReplicas> last_runs{};  // All that it takes from its peers once silenced.
  std::array<std::optional<Run>, kMaxReplicas> too_old_runs;
  bool fresh = false;
  bool missed_switch = false;
  bool silenced = false;
  uint8_t pledging = 0;
  std::string diverged;
  Instant warning_due;
  Instant drain_ends = kNever;
};

bool Replica::Parts::handle(const From& from, wire::Append& append) {
  if (!valid(append, from.term)) return false;
  std::vector<wire::BodyKey> in_parity;
  if (!from.bytes.empty()) in_parity = bodies::keys_of(append.entries);
  if (!node.on_append(from, std::move(append))) {
    silenced = true;
    context.observer.must_rejoin("the disk holds less than this replica has acknowledged");
  }
  parities.add(in_parity, from.bytes);
  return true;
}

bool Replica::Parts::handle(const From& from, wire::Tail& tail) {
  if (!valid(tail.append, from.term)) return false;
  node.on_tail(from.from, std::move(tail));
  return true;
}

bool Replica::Parts::handle(const From& from, wire::Status& status) {
  // Even a replaced machine's, which may be the last that has a sale. A sender that is no recording
  // stops on this warning, and warns back.
  if (const std::optional<Index> split = agreement.find_split(status, applier.history())) {
    post.to_sender(from, wire::Split{*split, from.run});
    const peers::Peer& known = roster[from.from];
    if (known.run == from.run && known.is_recent()) context.split = split;
    return true;
  }
  const auto logged = std::exchange(status.logged, {});
  const auto wanted = std::exchange(status.wanted, {});
  const auto offers = std::exchange(status.offers, {});
  const bool newest = roster.hear(from, from.run, status, from.source);
  if (newest) agreement.compare_state(from.from, status);
  // A process that has restarted is passed over until its last run has fallen silent.
  if (from.run != roster[from.from].run) context.stir();
  if (!newest && from.name != roster[from.from].header.name &&
      status.members_since > context.membership.since) {
    node.on_unheard(from);
  }
  log.raise_solid(status.solid);
  if (context.membership.votes(from.from, from.incarnation)) {
    for (const wire::EntryBodies& bodies : logged) keeping.on_logged(from.from, bodies);
  }
  for (const auto& [index, term, bodies] : wanted) {
    if (log.holds(index, term) && !context.catching_up) {
      keeping.on_wanted(log.at(index), bodies);
      if (const uint64_t safe = keeping.wanted_in_vain(*log.at(index), bodies)) {
        post.to_peers(only(from.from), wire::Copied{{index, term, safe}});
      }
    }
  }
  if (consensus::Leader* leader = node.leader(); leader != nullptr && newest) {
    if (from.term == context.term) leader->on_status(from.from, status);
    for (const wire::BodyKey& key : offers) clients.on_offer(key);
  }
  return true;
}

bool Replica::Parts::handle(const From& from, wire::RepairPiece& message) {
  if (!bodies::fits(message.piece, from.bytes)) return false;
  if (!catch_up.far_behind()) repair.on_piece(from.from, message, from.bytes);
  return true;
}

template <class Message>
bool Replica::Parts::handle(const From& from, Message& message) {
  if constexpr (std::same_as<Message, wire::VoteAsk>) {
    node.on_vote_ask(from, message);
  } else if constexpr (std::same_as<Message, wire::Vote>) {
    node.on_vote(from, message);
  } else if constexpr (std::same_as<Message, wire::TakeOver>) {
    node.on_take_over(from);
  } else if constexpr (std::same_as<Message, wire::BodyPiece>) {
    return clients.on_piece(from.run, {}, message, from.bytes);
  } else if constexpr (std::same_as<Message, wire::Inquiry>) {
    node.on_inquiry(from, message);
  } else if constexpr (std::same_as<Message, wire::Testimony>) {
    if (message.members.size() != context.size()) return false;
    node.on_testimony(from, std::move(message));
  } else if constexpr (std::same_as<Message, wire::StayAsk>) {
    node.on_stay_ask(from, std::move(message));
  } else if constexpr (std::same_as<Message, wire::StayAnswer>) {
    node.on_stay_answer(from.from, std::move(message));
  } else if constexpr (std::same_as<Message, wire::Receipt>) {
    if (!from.stray) node.on_receipt(message);
  } else if constexpr (std::same_as<Message, wire::TailAsk>) {
    node.on_tail_ask(from.from, message);
  } else if constexpr (std::same_as<Message, wire::Split>) {
    if (message.run == context.run) context.split = message.index;
  } else if constexpr (std::same_as<Message, wire::Copied>) {
    if (context.membership.votes(from.from, from.incarnation)) keeping.on_copied(message.extras);
  } else if constexpr (std::same_as<Message, wire::Foothold>) {
    return node.awaits_witnesses() ||
           catch_up.on_foothold(from.from, from.term, message, repair.starved_lately());
  } else if constexpr (std::same_as<Message, wire::RepairAsk>) {
    bodies::serve_repair(context, post, pool, from.from, message);
  } else if constexpr (std::same_as<Message, wire::RepairLack>) {
    repair.on_lack(from.from, message);
  } else if constexpr (std::same_as<Message, wire::ChunkAsk>) {
    source.on_ask(from.from, message);
  } else if constexpr (std::same_as<Message, wire::SnapshotRefused>) {
    self_check.begin();
  } else if constexpr (std::same_as<Message, wire::ChunkPiece>) {
    catch_up.slots().on_piece(from.from, from.run, message, from.bytes);
  } else {
    catch_up.slots().on_refusal(from.from, message);
  }
  return true;
}

// To anything but a transfer, a successor is a stray of its place.
bool Replica::Parts::on_guest_message(From from, wire::PeerMessage& message) {
  if (const auto* status = std::get_if<wire::Status>(&message)) {
    return roster.hear_guest(from, from.run, *status, from.source);
  }
  if (!roster.is_guest(from)) return false;
  from.from = context.guest();
  return std::visit(
      [&]<class Message>(Message& held) {
        if constexpr (std::same_as<Message, wire::ChunkAsk> ||
                      std::same_as<Message, wire::ChunkPiece> ||
                      std::same_as<Message, wire::ChunkRefusal> ||
                      std::same_as<Message, wire::SnapshotRefused>) {
          return handle(from, held);
        }
        return false;
      },
      message);
}

// Releases before the previous one state no readiness. To this replica, such a run is down.
bool Replica::Parts::is_too_old(ReplicaId peer, Run run, const wire::PeerMessage& message) {
  if (too_old_runs[peer] == run) return true;
  const auto* status = std::get_if<wire::Status>(&message);
  if (status == nullptr || status->readiness) return false;
  too_old_runs[peer] = run;
  context.observer.note("replica " + std::to_string(peer) +
                        " runs a release that is too old to run beside this one, so it is ignored");
  return true;
}

bool Replica::Parts::on_peer_datagram(const Datagram& datagram) {
  wire::PeerHeader header;
  wire::PeerMessage message;
  Reader reader(datagram.message);
  if (!reader.get(header, message) || header.from >= context.size()) return false;
  if (!contains(header.to, context.id)) return false;
  // A replica and its successor share a place. They need each other only in a group of one.
  const bool of_own_place = header.from == context.id;
  if (of_own_place && context.size() > 1) return header.incarnation != context.incarnation;
  if (of_own_place && context.votes() && !roster.is_guest(header)) return true;
  last_runs[header.from] = datagram.run;
  if (silenced || is_too_old(header.from, datagram.run, message)) return true;
  if (header.format >= wire::kStaysFormat && context.pledged < wire::kStaysFormat) {
    if (!std::exchange(missed_switch, true) && !fresh) node.on_missed_switch();
  }
  if (header.pledged > context.pledged) pledge(header.pledged);
  // To a replica that holds a format, one that may not hold it is down, and the other way round.
  if (header.format > context.pledged || context.format > header.pledged) return true;
  node.observe_term(header.term);
  // A group with nothing to do sends only these two.
  if (!std::holds_alternative<wire::Status>(message) &&
      !std::holds_alternative<wire::Append>(message)) {
    context.stir();
  }
  const bool stray = roster.is_stray(header, datagram.run, datagram.from);
  const From from{{header, datagram.from, stray}, datagram.run, reader.rest()};
  if (on_guest_message(from, message) || of_own_place) return true;
  const bool was_split = context.split.has_value();
  const bool understood = std::visit([&](auto& held) { return handle(from, held); }, message);
  if (node.left_behind()) {
    silenced = true;
    context.observer.must_rejoin("another copy of its files has taken their place");
  }
  if (stray && context.split && !was_split) {
    context.observer.note("a machine that replica " + std::to_string(header.from) +
                          " has left still runs, and has another history");
  }
  if (!std::holds_alternative<wire::Receipt>(message)) remind(header);
  return understood;
}

// Not only in answer to a status, or the peer could fetch what it has lost before it is told.
void Replica::Parts::remind(const wire::PeerHeader& peer) {
  const wire::Receipt& receipt = log.receipt(peer.from);
  const wire::Status& status = roster[peer.from].status;
  if (receipt.exposes(peer.incarnation, {status.last_term, status.last})) {
    post.to_peers(only(peer.from), receipt);
  }
}

void Replica::Parts::order() {
  if (node.awaits_witnesses()) return;
  node.advance_commit();  // For this turn's entries to take to the disk.
  consensus::Leader* leader = node.leader();
  if (leader == nullptr) {
    sequencer.reset();
    return node.append_ready(applier.log_room());
  }
  if (!sequencer || sequencer->term() != context.term)
    sequencer.emplace(context, roster, post, pool, node.is_heir());
  sequencer->poll(*leader, door.clients(), [this] { return applier.log_room(); });
}

bool Replica::Parts::stop_if_diverged() {
  if (silenced) return true;
  agreement.poll();
  const std::optional<std::string> reason = agreement.reason_to_stop();
  if (!reason) return false;
  TESSERA_MARK("replica diverged");
  silenced = true;
  diverged = *reason;
  context.observer.diverged(diverged);
  return true;
}

Replica::Replica(const Identity& identity, const Settings& settings, const Ports& ports,
                 Recovery recovery, Instant now)
    : parts_(std::make_unique<Parts>(identity, settings, ports, recovery, now)) {}

Replica::~Replica() = default;

void Replica::set_time(Instant now, UnixMs wall_clock) {
  parts_->context.now = now;
  parts_->context.wall_clock = wall_clock;
}

void Replica::on_datagram(const Datagram& datagram, bodies::Bundle* bundle) {
  Parts& parts = *parts_;
  if (parts.silenced && datagram.key != KeyKind::kReplica) return;
  const bool from_client = datagram.key == KeyKind::kSale || datagram.key == KeyKind::kOperator;
  if (from_client) parts.roster.on_body(datagram.waited);
  const bool understood =
      from_client ? parts.clients.on_datagram(datagram, bundle)
                  : datagram.key == KeyKind::kReplica && parts.on_peer_datagram(datagram);
  if (!understood) ++parts.context.counters.malformed;
}

void Replica::on_refused(Address to) { parts_->roster.on_refused(to); }

void Replica::on_synced(WriteId write, Duration mark_wait) {
  parts_->node.on_synced(write, mark_wait);
  parts_->keeping.on_synced(write);
}

Instant Replica::poll() {
  Parts& parts = *parts_;
  parts.context.next_turn = kNever;
  if (parts.stop_if_diverged()) {
    if (!parts.context.split) return kNever;
    if (parts.context.now >= parts.warning_due) {
      parts.roster.poll();
      for (ReplicaId id = 0; id < parts.context.size(); ++id) {
        parts.post.to_peers(only(id) & parts.context.others(),
                            wire::Split{*parts.context.split, parts.last_runs[id]});
      }
      parts.warning_due = parts.context.now + parts.context.settings.heartbeat;
    }
    return parts.warning_due;
  }
  // A copy of a running replica's files may have a log that is ahead of its pledge.
  if (parts.context.format > parts.context.pledged) parts.pledge(parts.context.format);
  parts.status_sender.tell_self();
  parts.roster.poll();
  parts.parities.poll();
  parts.relay.poll(parts.intake.relayed_clients());
  parts.order();
  parts.node.advance_commit();
  parts.node.poll();
  if (!parts.node.awaits_witnesses() || parts.context.tutored) {
    parts.catch_up.poll(parts.applier.log_has_room());
  }
  parts.applier.poll();
  parts.door.poll();
  parts.duty.poll();
  parts.spare.poll();
  parts.keeping.poll();
  const bool committed = parts.log.term_at(parts.context.commit) == parts.context.term;
  parts.repair.poll(committed);
  parts.pool.poll();
  parts.intake.poll();
  parts.source.poll();
  parts.self_check.poll();
  parts.status_sender.poll();
  return parts.context.next_turn;
}

bool Replica::hand_over(ReplicaId to) { return leads() && parts_->node.leader()->hand_over(to); }

std::string Replica::tutor(const Replacement& replacement) {
  const peers::Context& context = parts_->context;
  if (replacement.id >= context.size()) return "the group has no such replica";
  if (context.membership.votes(replacement.id, replacement.successor)) return "it votes already";
  // Only the leader refuses this, or two operators could each get some of the replicas.
  if (leads() && parts_->roster.has_another_guest(replacement)) {
    return "another machine is catching up to replace replica " +
           std::to_string(context.guests_place);
  }
  parts_->roster.tutor(replacement);
  return {};
}

std::string Replica::replace(const Replacement& replacement) {
  return leads() ? parts_->node.leader()->replace(replacement) : "it no longer leads";
}

VouchAnswer Replica::vouch() {
  if (!parts_->diverged.empty()) return VouchAnswer::kDiverged;
  return parts_->silenced ? VouchAnswer::kShort : parts_->node.vouch();
}

void Replica::pledge(uint8_t format) { parts_->pledge(format); }

void Replica::on_pledged(uint8_t format) {
  parts_->context.pledged = std::max(parts_->context.pledged, format);
}

void Replica::stay_stopped(std::string reason) {
  parts_->silenced = true;
  parts_->context.split = Agreement::split_in(reason);  // So that it goes on warning its peers.
  parts_->diverged = std::move(reason);
}

void Replica::drain() {
  parts_->context.draining = true;
  parts_->drain_ends = std::min(parts_->drain_ends, parts_->context.now + kDrainTime);
}

bool Replica::drained() const {
  if (parts_->silenced) return true;
  return parts_->context.now >= parts_->drain_ends && !leads() && parts_->duty.owed() == 0 &&
         parts_->context.leader != kNoReplica;
}

void Replica::checkpoint(std::function<void()> durable) {
  parts_->applier.when_checkpointed(std::move(durable));
}

bool Replica::leads() const { return parts_->context.leads() && !parts_->silenced; }

bool Replica::rests() const {
  return parts_->context.activity == Activity::kResting && !parts_->silenced;
}

wire::ShedByTag Replica::take_shed() { return parts_->applier.take_shed(); }

bool Replica::bodies_can_wait() const {
  if (parts_->sequencer && !parts_->sequencer->between_entries()) return false;
  return parts_->roster.grant_is_live() && parts_->roster.grant().busy &&
         !parts_->context.catching_up && parts_->context.settings.spread == Spread::kMulticast &&
         !parts_->repair.awaited();
}

void Replica::set_sale_keys(uint16_t in_use, uint16_t second) {
  parts_->context.sale_key = in_use;
  parts_->context.second_sale_key = second;
}

void Replica::check_state() { parts_->self_check.begin(); }

const std::string& Replica::damage() const { return parts_->self_check.damage(); }

bool Replica::stranded() const { return parts_->self_check.stranded(); }

const CheckpointMeta& Replica::history() const { return parts_->applier.history(); }

const AnswerWaits& Replica::answer_waits() const { return parts_->duty.answer_waits(); }

Report Replica::report() const {
  const Parts& parts = *parts_;
  const peers::Context& context = parts.context;
  const bool led = context.leader != kNoReplica && !parts.silenced;
  std::vector<Address> addresses(context.size());
  for (ReplicaId id = 0; id < context.size(); ++id) addresses[id] = parts.roster.address(id);
  const Readiness readiness =
      parts.silenced ? Readiness::kWithheld : parts.status_sender.readiness();
  return {.role = parts.silenced ? Role::kLearner : parts.node.role(),
          .term = context.term,
          .leader = led ? context.leader : kNoReplica,
          .ready = readiness == Readiness::kReady,
          .catching_up = context.lags(),
          .first = parts.log.base() + 1,
          .last = parts.log.last(),
          .synced = parts.log.synced(),
          .commit = context.commit,
          .applied = parts.applier.applied(),
          .checkpoint = parts.applier.checkpointed(),
          .membership = context.membership,
          .pool_bytes = parts.pool.unordered_bytes(),
          .replies_owed = parts.duty.owed(),
          .slot_sources = parts.catch_up.slots().sources(),
          .counters = context.counters,
          .addresses = std::move(addresses),
          .clock = context.wall_clock,
          .log_time = parts.log.last_time(),
          .diverged = parts.diverged,
          .waits = parts.duty.waits(),
          .grant = parts.roster.grant().grant,
          .clients = parts.door.clients(),
          .awaited = parts.silenced ? ReplicaSet{} : parts.node.awaited(),
          .format = parts.log.format_at(context.commit),
          .pledged = context.pledged,
          .newest_format = kLogFormat,
          .headway = parts.catch_up.headway(),
          .spilled_bytes = parts.spill.bytes(),
          .readiness = context.votes() ? readiness : Readiness::kNoVote,
          .last_term = parts.log.end().first,
          .in_doubt = context.in_doubt && !parts.silenced,
          .hang = std::string(parts.status_sender.hangs().cause()),
          .time_doubt_ms = parts.roster.time().value_or(peers::Reading{}).doubt_ms};
}

}  // namespace tessera::replica
