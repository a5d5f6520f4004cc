#include "tessera/replication/consensus/stays.h"

#include <functional>

#include "tessera/base/hooks.h"

namespace tessera::consensus {
namespace {

// In heartbeats. A replica that waits asks at each one.
constexpr int kAnswerLasts = 3;

auto find_stay(auto& stays, ReplicaId id, Incarnation incarnation) {
  return std::ranges::find_if(stays, [=](const wire::Stay& stay) {
    return stay.id == id && stay.incarnation == incarnation;
  });
}

std::vector<Incarnation> voters_of(const Membership& membership) {
  std::vector<Incarnation> voters(membership.size());
  std::ranges::transform(membership.members, voters.begin(), &Member::incarnation);
  return voters;
}

}  // namespace

Stays::Stays(Parts& parts, Proof proof)
    : parts_(parts),
      trusted_(parts.context.settings.trust_unproven_disks || TESSERA_PLANTED("no_probation") ||
               TESSERA_PLANTED("stale_proof_counts")),
      vouched_(proof == Proof::kVouched || proof == Proof::kMoved),
      moved_(proof == Proof::kMoved || proof == Proof::kMovedWithoutVouch),
      must_begin_(asks_first() ? trusted_ : proof != Proof::kNewest) {
  const wire::Stay stay = own();
  std::vector<wire::Stay> stays = parts.log.stays();
  if (has_deed(stays, stay) || stay.is_hearsay()) return;
  // Under 0.3.0 these files have outbid their successor.
  std::ranges::replace(stays, stay, wire::Stay{stay.id, stay.incarnation, stay.deed().number});
  parts.log.save_stays(std::move(stays));
}

// Only this release says its readiness.
ReplicaSet Stays::keepers() const {
  const peers::Context& context = parts_.context;
  if (context.pledged >= wire::kStaysFormat) return context.others();
  ReplicaSet keepers = 0;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const peers::Peer& peer = parts_.roster[id];
    if (peer.status.readiness || peer.header.pledged >= wire::kStaysFormat) keepers |= only(id);
  }
  return keepers & context.others();
}

ReplicaSet Stays::excused() const {
  const ReplicaSet older = parts_.context.others() & ~keepers();
  return older == 0 ? 0 : older & parts_.roster.all_alive();
}

void Stays::on_exposed() {
  must_begin_ = began_ || !moved_;
  confirmed_ = vouched_ = false;
}

void Stays::on_caught_up() {
  must_begin_ = vouched_ = moved_ = false;
  if (was_succeeded()) record({own().deed()});
}

bool Stays::was_succeeded() const {
  const wire::Stay stay = own();
  return stay.is_hearsay() ||
         (stay.line() != 0 && std::ranges::count(parts_.log.stays(), stay.deed()) == 0);
}

bool Stays::is_left_behind(const wire::Stay& stay) const {
  return stay.is_hearsay() ||
         stay.line() < latest_stay(parts_.log.stays(), stay.id, stay.incarnation).line();
}

bool Stays::lacks_deed(ReplicaId id, Incarnation incarnation,
                       const std::vector<wire::Stay>& told) const {
  const wire::Stay latest = std::max(latest_stay(told, id, incarnation),
                                     latest_stay(parts_.log.stays(), id, incarnation));
  return (latest.number & wire::Stay::kUnpledged) == 0 && !has_deed(told, latest);
}

void Stays::note_older_copy(const peers::Sender& from) {
  if (contains(older_copies_, from.from)) return;
  older_copies_ |= only(from.from);
  parts_.context.observer.note(
      "replica " + std::to_string(from.from) +
      " runs an earlier release on files that a move left behind, so it gets no vote. Stop it, or "
      "upgrade it and it will rejoin");
}

wire::Stay Stays::stay_of_older(const wire::PeerHeader& witness) const {
  if (!contains(keepers(), witness.from)) return {};
  const auto found = answers_.find({witness.from, witness.incarnation});
  if (found == answers_.end() || found->second.knows_lines)
    return {witness.from, witness.incarnation};
  return latest_stay(found->second.stays, witness.from, witness.incarnation);
}

// If a power cut could undo the stay of a move that a peer has recorded, the next start would take
// that stay for another copy's.
wire::Stay Stays::own_to_tell() const {
  const wire::Stay stay = own();
  const wire::Stay synced = latest_stay(parts_.log.synced_stays(), stay.id, stay.incarnation);
  return !stay.is_hearsay() && stay.line() > synced.line() ? synced : stay;
}

std::vector<wire::Stay> Stays::to_tell() const {
  std::vector<wire::Stay> stays = parts_.log.stays();
  std::ranges::replace(stays, own(), own_to_tell());
  std::erase_if(stays, std::mem_fn(&wire::Stay::is_deed));
  stays.resize(std::min(stays.size(), wire::Stay::kMaxKept));
  return stays;
}

bool Stays::is_own(const wire::Stay& stay) const {
  return stay.id == parts_.context.id && stay.incarnation == parts_.context.incarnation;
}

wire::Stay Stays::own() const {
  return latest_stay(parts_.log.stays(), parts_.context.id, parts_.context.incarnation);
}

bool Stays::settled() const {
  const wire::Stay stay = own();
  return confirmed() && stay == latest_stay(parts_.log.synced_stays(), stay.id, stay.incarnation);
}

wire::StayAsk Stays::question(ReplicaSet pass_to) const {
  const peers::Context& context = parts_.context;
  return {context.id, context.incarnation, context.run, to_tell(), pass_to, true};
}

void Stays::record(const std::vector<wire::Stay>& stays) {
  const peers::Context& context = parts_.context;
  std::vector<wire::Stay> known = parts_.log.stays();
  for (const wire::Stay& stay : stays) {
    if (const auto found = find_stay(known, stay.id, stay.incarnation); found != known.end()) {
      *found = std::max(*found, stay);
    } else if (stay.number != 0 || is_own(stay)) {
      known.push_back(stay);
    }
  }
  // The first to go are the oldest of incarnations that have no vote.
  std::ranges::sort(known, std::greater(), [&](const wire::Stay& stay) {
    const bool own = is_own(stay) || (stay.is_deed() && is_own(stay.deed()));
    return std::tuple(own || context.membership.votes(stay.id, stay.incarnation), stay.number,
                      stay);
  });
  // A learner's members may be too old to say which those are.
  if (context.votes()) known.resize(std::min(known.size(), wire::Stay::kMaxKept));
  if (known == parts_.log.stays()) return;
  parts_.log.save_stays(std::move(known));
  if (confirmed_) ask_anew();  // So the news also reaches those that its source cannot.
}

void Stays::ask_anew() {
  answers_.clear();
  heard_ = 0;
  asked_.reset();
}

void Stays::begin() {
  const peers::Context& context = parts_.context;
  constexpr uint64_t kUnpledged = wire::Stay::kUnpledged;
  constexpr uint64_t kLatestTime = kUnpledged / 2;  // No clock may change a line.
  const wire::Stay last = own();
  uint64_t line_bits = last.number & ~(kUnpledged - 1);
  if (moved_ || last.is_hearsay()) {
    line_bits = (last.line() + 1) << wire::Stay::kLineShift;
    if (context.pledged < wire::kStaysFormat) line_bits |= kUnpledged;
  }
  const uint64_t number = line_bits | std::min<uint64_t>(context.wall_clock, kLatestTime);
  const wire::Stay stay{context.id, context.incarnation, std::max(last.number + 1, number),
                        std::clamp<uint64_t>(context.run.low, 1, wire::Stay::kDeedRun - 1)};
  const wire::Stay deed = was_succeeded() ? stay.claim() : stay.deed();
  record(stay.line() == 0 ? std::vector{stay} : std::vector{stay, deed});
  must_begin_ = false;
  confirmed_ = vouched_ && !moved_;
  began_ = true;
  ask_anew();
}

bool Stays::learn(std::vector<wire::Stay> stays) {
  std::erase_if(stays, std::mem_fn(&wire::Stay::is_deed));
  const wire::Stay before = own();
  const bool replaced = std::ranges::any_of(stays, [&](const wire::Stay& stay) {
    return is_own(stay) && !trusted_ && stay > before &&
           (moved_ || before.is_hearsay() || stay.line() > before.line());
  });
  for (wire::Stay& stay : stays) {
    if (replaced && is_own(stay)) stay.run = 0;
  }
  record(stays);
  if (own() == before) return false;
  if (replaced) {
    confirmed_ = vouched_ = false;
    ask_anew();
    return true;
  }
  const bool relied_on_it = !trusted_ && (confirmed_ || vouched_ || !(began_ || must_begin_));
  if (relied_on_it) vouched_ = false;
  begin();
  return relied_on_it;
}

bool Stays::on_ask(const peers::Sender& from, wire::StayAsk ask) {
  const peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  if (!ask.knows_lines && lacks_deed(ask.asker, ask.incarnation, ask.stays)) {
    if (ask.asker == from.from) note_older_copy(from);
    return false;
  }
  // A stray may learn that its proof is stale, but must not outbid the replica that took its place.
  const bool overturned = !from.stray && learn(ask.stays);
  parts_.post.to_sender(
      from,
      wire::StayAnswer{ask.asker, ask.run, context.id, context.incarnation, to_tell(),
                       latest_stay(log.synced_stays(), ask.asker, ask.incarnation), log.end().first,
                       log.last(), voters_of(context.membership), from.stray, true});
  if (from.stray) return false;
  const ReplicaSet others = std::exchange(ask.pass_to, 0) & keepers();
  parts_.post.to_peers(others, std::move(ask));
  return overturned;
}

bool Stays::on_answer(ReplicaId from, wire::StayAnswer answer) {
  const peers::Context& context = parts_.context;
  if (const ReplicaId asker = answer.asker; asker != context.id) {
    if (answer.id == from) parts_.post.to_peers(only(asker), std::move(answer));
    return false;
  }
  if (!answer.knows_lines && lacks_deed(answer.id, answer.incarnation, answer.stays)) return false;
  // An answer to a stray also goes to the machine that has its place.
  const bool to_this_run = answer.asked_by == context.run &&
                           answer.voters.size() == context.size() &&
                           contains(context.others(), answer.id);
  if (to_this_run) {
    note_shunning(answer);
    if (answer.voters[answer.id] == answer.incarnation) voters_logs_[answer.id] = answer.end();
  }
  const bool overturned = learn(answer.stays);
  if (to_this_run && !must_begin_ && !left_behind() && (!began_ || answer.synced == own())) {
    const std::pair who(answer.id, answer.incarnation);
    answered_[answer.id] = context.now;
    answers_[who] = std::move(answer);
    judge();
  }
  return overturned;
}

void Stays::note_shunning(const wire::StayAnswer& answer) {
  const bool was_astray = astray();
  if (answer.stray) {
    shunning_ |= only(answer.id);
  } else if (answer.voters[parts_.context.id] == parts_.context.incarnation) {
    // Peers may take a replaced machine for its successor while that one is silent.
    shunning_ &= ~only(answer.id);
  }
  if (was_astray || !astray()) return;
  parts_.context.observer.note(
      "its peers look for it at another address. If it has been moved or replaced, stop it");
}

// The operator may have vouched for several copies that were left behind, and one must begin.
bool Stays::counts(const wire::StayAnswer& answer) const {
  return (vouched_ && !began_) ||
         !is_left_behind(latest_stay(answer.stays, answer.id, answer.incarnation));
}

// A new disk counts too, since it is the one that the original would ask. The line begins only
// while all run at once, so that all record it at once.
void Stays::judge_move() {
  const peers::Context& context = parts_.context;
  const Instant lately = context.now - kAnswerLasts * context.settings.heartbeat;
  heard_ = 0;
  for (const auto& [who, answer] : answers_) {
    if (counts(answer) && (began_ || answered_[answer.id] >= lately)) heard_ |= only(answer.id);
  }
  confirmed_ |= heard() == context.others();
}

// The best log among those that are counted says who votes. Any may be taken for the best, since to
// leave out an answer is as safe as to miss it.
void Stays::judge() {
  if (moved_ && began_) return judge_move();
  const peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  // A new incarnation must learn every stay that the disk before it had recorded.
  const bool newcomer = !context.votes() && find_stay(log.stays(), context.id,
                                                      context.incarnation) == log.stays().end();
  const size_t quorum = context.membership.quorum();
  const size_t needed = began_ || newcomer ? context.size() - quorum + 1 : quorum - 1;
  const ReplicaSet older = excused();
  Reach best;
  const auto count_up_to = [&](Reach end, const std::vector<Incarnation>& voters) {
    ReplicaSet counted = 0;
    for (const auto& [who, answer] : answers_) {
      if (answer.end() <= end && voters[answer.id] == answer.incarnation && counts(answer))
        counted |= only(answer.id);
    }
    ReplicaSet all = counted;
    for (ReplicaId id = 0; id < context.size(); ++id) {
      if (contains(older, id) && voters[id] == parts_.roster[id].header.incarnation)
        all |= only(id);
    }
    confirmed_ |= std::cmp_greater_equal(std::popcount(all), needed);
    if (end >= best) std::tie(best, heard_) = std::pair(end, counted);
  };
  count_up_to(log.end(), voters_of(context.membership));
  for (const auto& [who, answer] : answers_) {
    if (answer.end() > log.end()) count_up_to(answer.end(), answer.voters);
  }
  if (confirmed_ && newcomer) record({own()});
  // A line cannot be taken back, so a move that may yet be called off begins none.
  if (moved_ && !began_ && std::exchange(confirmed_, false)) judge_move();
  if (confirmed_ && asks_first() && !began_) begin();
}

void Stays::ask(const peers::Sender& peer) {
  if (!confirmed() && !must_begin_) parts_.post.to_sender(peer, question(0));
}

void Stays::poll() {
  peers::Context& context = parts_.context;
  if (!in_force()) return;
  if (must_begin_ && !left_behind()) begin();
  if (!confirmed() && !left_behind() && excused() != 0) judge();
  const ReplicaSet unheard = context.others() & ~heard_;
  if (confirmed() && unheard == 0) return;
  // Its peers are asked as soon as they may hear of its stay.
  const std::pair told(own_to_tell(), keepers());
  if (std::exchange(told_, told) != told) asked_.reset();
  if (confirmed() && (unheard & keepers()) == 0) return;
  if (asked_ && !context.due(*asked_ + context.settings.heartbeat)) return;
  const bool again = std::exchange(asked_, context.now).has_value();
  context.wake_at(context.now + context.settings.heartbeat);
  if (confirmed()) {  // The rest are told as they appear.
    parts_.post.to_peers(unheard & keepers() & parts_.roster.all_alive(), question(0));
  } else {  // A quorum may be connected only through its leader.
    parts_.post.to_peers(keepers(), question(again ? unheard : 0));
  }
}

}  // namespace tessera::consensus
