#include "tessera/replication/consensus/stays.h"

#include <functional>

#include "tessera/base/hooks.h"
#include "tessera/compat/wire/lines.h"

namespace tessera::consensus {
namespace {

namespace lines = wire::lines;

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
      must_begin_(proof != Proof::kNewest) {}

void Stays::on_exposed() {
  must_begin_ = true;
  confirmed_ = vouched_ = false;
}

void Stays::on_vouched() {
  vouched_ = true;
  judge();
}

bool Stays::is_left_behind(const wire::Stay& stay) const {
  return lines::line_of(stay) <
         lines::line_of(latest_stay(parts_.log.stays(), stay.id, stay.incarnation));
}

std::vector<wire::Stay> Stays::to_tell() const {
  std::vector<wire::Stay> stays = parts_.log.stays();
  std::erase_if(stays, lines::is_deed);
  stays.resize(std::min(stays.size(), wire::Stay::kMaxKept));
  return stays;
}

bool Stays::is_own(const wire::Stay& stay) const {
  return stay.id == parts_.context.id && lines::owner_of(stay) == parts_.context.incarnation;
}

wire::Stay Stays::own() const {
  return latest_stay(parts_.log.stays(), parts_.context.id, parts_.context.incarnation);
}

bool Stays::synced() const {
  const wire::Stay stay = own();
  return stay == latest_stay(parts_.log.synced_stays(), stay.id, stay.incarnation);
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
    return std::tuple(is_own(stay) || context.membership.votes(stay.id, stay.incarnation),
                      stay.number, stay);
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
  const wire::Stay last = own();
  record({{context.id, context.incarnation,
           std::max(last.number + 1, lines::number_in_line(last, context.wall_clock)),
           std::clamp<uint64_t>(context.run.low, 1, lines::kDeedRun - 1)}});
  must_begin_ = confirmed_ = vouched_ = false;
  began_ = true;
  ask_anew();
}

bool Stays::learn(std::vector<wire::Stay> stays) {
  std::erase_if(stays, lines::is_deed);
  const wire::Stay before = own();
  left_behind_ |=
      lines::line_of(latest_stay(stays, before.id, before.incarnation)) > lines::line_of(before);
  if (left_behind_) return false;
  record(stays);
  if (own() == before) return false;
  const bool relied_on_it = !trusted_ && (confirmed_ || vouched_ || !(began_ || must_begin_));
  begin();
  return relied_on_it;
}

bool Stays::on_ask(const peers::Sender& from, wire::StayAsk ask) {
  const peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  if (!ask.knows_lines) return false;
  // A stray may learn that its proof is stale, but must not outbid the replica that took its place.
  const bool overturned = !from.stray && learn(ask.stays);
  if (left_behind_) return false;
  parts_.post.to_sender(
      from,
      wire::StayAnswer{ask.asker, ask.run, context.id, context.incarnation, to_tell(),
                       latest_stay(log.synced_stays(), ask.asker, ask.incarnation), log.end().first,
                       log.last(), voters_of(context.membership), from.stray, true});
  if (from.stray) return false;
  const ReplicaSet others = std::exchange(ask.pass_to, 0) & context.others();
  parts_.post.to_peers(others, std::move(ask));
  return overturned;
}

bool Stays::on_answer(ReplicaId from, wire::StayAnswer answer) {
  const peers::Context& context = parts_.context;
  if (const ReplicaId asker = answer.asker; asker != context.id) {
    if (answer.id == from) parts_.post.to_peers(only(asker), std::move(answer));
    return false;
  }
  if (!answer.knows_lines) return false;
  // An answer to a stray also goes to the machine that has its place.
  const bool to_this_run = answer.asked_by == context.run &&
                           answer.voters.size() == context.size() &&
                           contains(context.others(), answer.id);
  if (to_this_run) note_shunning(answer);
  const bool overturned = learn(answer.stays);
  if (to_this_run && !must_begin_ && !left_behind_ && (!began_ || answer.synced == own())) {
    const std::pair who(answer.id, answer.incarnation);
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
  // A new machine is expected to be astray until `replace` has given it its place.
  if (was_astray || !astray() || parts_.context.tutored || parts_.log.last() == Index{}) return;
  parts_.context.observer.note(
      "its peers look for it at another address. If it has been moved or replaced, stop it");
}

// The best log among those that are counted says who votes. Any may be taken for the best, since to
// leave out an answer is as safe as to miss it.
void Stays::judge() {
  const peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  // A new incarnation must learn every stay that the disk before it had recorded.
  const bool newcomer = !context.votes() && find_stay(log.stays(), context.id,
                                                      context.incarnation) == log.stays().end();
  const size_t quorum = context.membership.quorum();
  const size_t needed =
      (began_ && !vouched_) || newcomer ? context.size() - quorum + 1 : quorum - 1;
  Reach best;
  const auto count_up_to = [&](Reach end, const std::vector<Incarnation>& voters) {
    ReplicaSet counted = 0;
    for (const auto& [who, answer] : answers_) {
      if (answer.end() <= end && voters[answer.id] == answer.incarnation &&
          !is_left_behind(latest_stay(answer.stays, answer.id, answer.incarnation)))
        counted |= only(answer.id);
    }
    confirmed_ |= std::cmp_greater_equal(std::popcount(counted), needed);
    if (end >= best) std::tie(best, heard_) = std::pair(end, counted);
  };
  count_up_to(log.end(), voters_of(context.membership));
  for (const auto& [who, answer] : answers_) {
    if (answer.end() > log.end()) count_up_to(answer.end(), answer.voters);
  }
  if (confirmed_ && newcomer) record({own()});
}

void Stays::ask(const peers::Sender& peer) {
  if (!confirmed() && !must_begin_) parts_.post.to_sender(peer, question(0));
}

void Stays::poll() {
  peers::Context& context = parts_.context;
  if (!in_force()) return;
  if (must_begin_) begin();
  const ReplicaSet unheard = context.others() & ~heard_;
  if (confirmed() && unheard == 0) return;
  if (asked_ && !context.due(*asked_ + context.settings.heartbeat)) return;
  const bool again = std::exchange(asked_, context.now).has_value();
  context.wake_at(context.now + context.settings.heartbeat);
  if (confirmed()) {  // The rest are told as they appear.
    parts_.post.to_peers(unheard & parts_.roster.all_alive(), question(0));
  } else {  // A quorum may be connected only through its leader.
    parts_.post.to_peers(context.others(), question(again ? unheard : 0));
  }
}

}  // namespace tessera::consensus
