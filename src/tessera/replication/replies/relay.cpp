#include "tessera/replication/replies/relay.h"

#include "tessera/base/hooks.h"

namespace tessera::replies {
namespace {

// Each takes a datagram to answer, and a turn that sends hundreds would hold up the commit.
constexpr size_t kMostParts = 64;
// This much may always be under way, and one more pack. From all relays at once, full bodies would
// be a flood on the slowest link.
constexpr size_t kLeastBytes = wire::kFullBodyBytes / 4;

}  // namespace

bool Relay::on_submit(Run client, const wire::Origin& origin, const wire::Submit& submit,
                      ByteView extra) {
  const wire::Packed packed{submit.count, submit.requests, extra};
  if (origin.from_operator || packed.count == 0 || packed.count > kMaxRequestsPerBody ||
      !wire::CoreReader::well_formed(packed)) {
    return false;
  }
  if (holds({client, submit.sequence})) return true;
  if (!context_.votes() || context_.lags() || !pool_.has_room(false) ||
      context_.now < refuses_until_ || waiting_bytes_ > context_.settings.pool_bytes / 2) {
    post_.to_client(origin, client, wire::BodyGone{submit.sequence});
    return true;
  }
  const size_t full = std::clamp(quota() / 2, kLeastBytes, wire::kFullBodyBytes);
  if (builder_.size() + packed.requests.size() + extra.size() > full ||
      builder_.packed().count + packed.count > kMaxRequestsPerBody ||
      filling_.parts.size() == kMostParts) {
    close_pack();
  }
  TESSERA_MARK("request relayed");
  context_.counters.requests_relayed += packed.count;
  pending_.emplace(client, submit.sequence);
  filling_.parts.push_back({{client, submit.sequence},
                            submit.name,
                            origin,
                            context_.now,
                            builder_.packed().count,
                            packed.count,
                            packed.count});
  builder_.add(packed);
  filling_.held_at = std::max(filling_.held_at, submit.demand.used_bytes);
  filling_.shed.add(submit.demand.shed, context_.counters.requests_relayed);
  filling_.awaited_until =
      std::max(filling_.awaited_until, context_.now + submit.demand.awaited_ms * 1ms);
  return true;
}

void Relay::close_pack() {
  if (filling_.parts.empty()) return;
  const size_t parts = filling_.unanswered = filling_.parts.size();
  filling_.built = builder_.finish();
  filling_.charge = filling_.built.bytes.size() + wire::kBodyCharge;
  waiting_bytes_ += filling_.charge;
  waiting_.push_back(std::exchange(filling_, {}));
  filling_.parts.reserve(parts);
}

// Once the oldest has used half of its time, a queue would serve only calls that are about to be
// given up. So the newest goes first, and the oldest run out.
Relay::Pack Relay::take_waiting() {
  const Pack& oldest = waiting_.front();
  const Instant now = context_.now;
  const bool doomed =
      now < oldest.awaited_until && oldest.awaited_until - now < now - oldest.parts.front().arrived;
  Pack pack = std::move(doomed ? waiting_.back() : waiting_.front());
  doomed ? waiting_.pop_back() : waiting_.pop_front();
  waiting_bytes_ -= pack.charge;
  return pack;
}

void Relay::send(Pack pack) {
  const uint64_t sequence = last_sent_ + 1;
  const wire::BuiltBody built = std::exchange(pack.built, {});
  const wire::Grant& grant = post_.feedback().grant;
  ReplicaSet keepers = wire::draw_keepers({run_, sequence}, grant.shares, context_.size());
  if (!contains(keepers, context_.id)) {  // It has the extra anyway.
    keepers =
        (keepers & ~only(wire::draw_one(built.digest.words[0], {}, keepers))) | only(context_.id);
  }
  // The mean would hide one heavy client, whose window must grow while the group has room.
  const auto used = std::max<uint32_t>((open_bytes_ + pack.charge) / clients_ + 1,
                                       grant.sheds() || !waiting_.empty() ? 0 : pack.held_at);
  const wire::BodyPiece piece{
      .sequence = sequence,
      .digest = built.digest,
      .core_size = built.core_size,
      .extra_size = static_cast<uint32_t>(built.bytes.size() - built.core_size),
      .keepers = keepers,
      .demand = {used, static_cast<uint16_t>(pack.parts.size()),
                 wire::Demand::ms_until(pack.awaited_until, context_.now), pack.shed}};
  if (context_.now < pack.awaited_until) pack.body = pool_.admit(run_, {}, piece, true);
  if (!pack.body) return turn_away(pack);
  wire::for_each_piece_of(piece, built.bytes, grant.open & context_.others(),
                          post_.peer_room() - sizeof piece - 1,
                          [this](ReplicaSet to, const wire::BodyPiece& head, ByteView bytes) {
                            post_.to_peers(to, head, bytes);
                          });
  pack.body->from_client = true;
  pool_.fill(pack.body, 0, built.bytes);
  open_bytes_ += pack.charge;
  packs_.emplace_hint(packs_.end(), ++last_sent_, std::move(pack));
}

size_t Relay::quota() const { return post_.feedback().grant.quota_bytes * clients_; }

bool Relay::has_credit() const {
  return open_bytes_ < std::max(post_.feedback().live ? quota() : 0, kLeastBytes);
}

// The oldest body may have left the pool unordered, or this replica may apply nothing.
void Relay::give_up_stuck() {
  const wire::Feedback& feedback = post_.feedback();
  if (!feedback.live) last_without_leader_ = context_.now;
  if (open_bytes_ == 0) return;
  const auto& [sequence, oldest] = *packs_.begin();
  if (!oldest.body->pooled) return give_up(sequence);
  const Duration patience = 2 * wire::kAnswerLife + 4ms * feedback.grant.commit_ms;
  if (!context_.due(std::max(oldest.body->first_seen, last_without_leader_) + patience)) return;
  TESSERA_MARK("relay is stuck");
  refuses_until_ = context_.now + patience;
  close_pack();
  while (!waiting_.empty()) turn_away(take_waiting());
  while (!packs_.empty()) give_up(packs_.begin()->first);
}

void Relay::poll(size_t clients) {
  give_up_stuck();
  clients_ = std::max<size_t>(clients, 1);
  while (has_credit()) {
    if (waiting_.empty()) {
      if (filling_.parts.empty() || !context_.due(next_cut_)) return;
      close_pack();
    }
    next_cut_ = context_.now + 2 * context_.settings.entry_gap;
    send(take_waiting());
  }
}

void Relay::split(uint64_t sequence, ByteView parcel,
                  absl::FunctionRef<void(const Part&, ByteView)> send) {
  const auto found = packs_.find(sequence);
  if (found == packs_.end()) return;
  Pack& pack = found->second;
  answers_.clear();
  Reader reader(parcel);
  for (wire::ParcelAnswer answer; !reader.done() && reader.get(answer);) answers_.push_back(answer);
  std::ranges::sort(answers_, {}, &wire::ParcelAnswer::request);

  auto answer = answers_.begin();
  for (Part& part : pack.parts) {
    parcel_.clear();
    for (; answer != answers_.end() && answer->request < part.first + part.count; ++answer) {
      // As a standby it answers again, which must not pass for the answers that are still to come.
      if (pack.answered[answer->request]) continue;
      pack.answered.set(answer->request);
      answer->request -= part.first;
      Writer(parcel_).put(*answer);
      --part.unanswered;
    }
    if (parcel_.empty()) continue;
    send(part, parcel_);
    if (part.unanswered == 0) pack.unanswered -= pending_.erase({part.id.run, part.id.sequence});
  }
  if (pack.unanswered > 0) return;
  wait_.add(context_.now - pack.parts.front().arrived);
  Duration late = wait_.mean() + 4 * wait_.spread() + roster_.paths().intake_wait();
  // The queue of an overload changes more between a client's sends than between bodies.
  if (post_.feedback().grant.sheds()) late += wait_.mean();
  post_.feedback().relay_wait_ms = std::min<int64_t>(late / 1ms + 2, UINT16_MAX);
  forget(found);
}

void Relay::turn_away(const Pack& pack) {
  for (const Part& part : pack.parts) {
    if (part.unanswered == 0) continue;
    post_.to_client(part.origin, part.id.run, wire::BodyGone{part.id.sequence});
    pending_.erase({part.id.run, part.id.sequence});
  }
}

void Relay::give_up(uint64_t sequence) {
  const auto pack = packs_.find(sequence);
  if (pack == packs_.end()) return;
  turn_away(pack->second);
  forget(pack);
}

void Relay::forget(Packs::iterator pack) {
  open_bytes_ -= pack->second.charge;
  packs_.erase(pack);
  if (!waiting_.empty() || !filling_.parts.empty()) context_.wake_at(context_.now);
}

}  // namespace tessera::replies
