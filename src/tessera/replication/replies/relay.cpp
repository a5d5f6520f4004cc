#include "tessera/replication/replies/relay.h"

#include "tessera/base/hooks.h"

namespace tessera::replies {
namespace {

// Longer than the slowest commit that is worth waiting for.
constexpr Duration kPackLife = 15s;

}  // namespace

bool Relay::on_submit(Run client, const wire::Origin& origin, const wire::Submit& submit,
                      ByteView extra) {
  const wire::Packed packed{submit.count, submit.requests, extra};
  if (origin.from_operator || packed.count == 0 || packed.count > kMaxRequestsPerBody ||
      !wire::CoreReader::well_formed(packed)) {
    return false;
  }
  if (!context_.votes() || context_.lags() || !pool_.has_room(false)) {
    post_.to_client(origin, client, wire::BodyGone{submit.sequence});
    return true;
  }
  if (builder_.size() + packed.requests.size() + extra.size() > wire::kFullBodyBytes ||
      builder_.packed().count + packed.count > kMaxRequestsPerBody) {
    cut();
  }
  const auto [pending, is_new] = pending_.try_emplace({client, submit.sequence}, sequence_ + 1);
  if (!is_new) {
    const auto pack = packs_.find(pending->second);
    if (pack != packs_.end() && !pack->second.body->pooled) {
      give_up(pack->first);
    } else if (pack != packs_.end() &&
               context_.now > pack->second.body->first_seen + context_.settings.heartbeat) {
      // Any sooner, the answer itself will say so.
      post_.to_client(origin, client, wire::BodiesPending{});
    }
    return true;
  }
  TESSERA_MARK("request relayed");
  context_.counters.requests_relayed += packed.count;
  parts_.push_back({{client, submit.sequence},
                    origin,
                    context_.now,
                    builder_.packed().count,
                    packed.count,
                    packed.count});
  builder_.add(packed);
  used_bytes_ = std::max(used_bytes_, submit.demand.used_bytes);
  shed_ += submit.demand.shed;
  awaited_until_ = std::max(awaited_until_, context_.now + submit.demand.awaited_ms * 1ms);
  return true;
}

void Relay::cut() {
  if (parts_.empty()) return;
  const wire::BuiltBody built = builder_.finish();
  const wire::Grant& grant = post_.feedback().grant;
  const wire::BodyId id{run_, ++sequence_};
  ReplicaSet keepers = wire::draw_keepers(id, grant.shares, context_.size());
  if (!contains(keepers, context_.id)) {  // It has the extra anyway.
    keepers =
        (keepers & ~only(wire::draw_one(built.digest.words[0], {}, keepers))) | only(context_.id);
  }
  const wire::BodyPiece piece{
      .sequence = id.sequence,
      .digest = built.digest,
      .core_size = built.core_size,
      .extra_size = static_cast<uint32_t>(built.bytes.size() - built.core_size),
      .keepers = keepers,
      .demand = {std::exchange(used_bytes_, 0), static_cast<uint16_t>(parts_.size()),
                 wire::Demand::ms_until(std::exchange(awaited_until_, {}), context_.now),
                 std::exchange(shed_, 0)}};
  wire::for_each_piece_of(piece, built.bytes, grant.open & context_.others(),
                          post_.peer_room() - sizeof piece - 1,
                          [this](ReplicaSet to, const wire::BodyPiece& head, ByteView bytes) {
                            post_.to_peers(to, head, bytes);
                          });
  const size_t count = parts_.size();
  const bodies::BodyPtr body = pool_.admit(run_, {}, piece, true);
  packs_.emplace_hint(packs_.end(), id.sequence, Pack{body, std::exchange(parts_, {}), count});
  parts_.reserve(count);
  next_cut_ = context_.now + 2 * context_.settings.entry_gap;
  if (!body) return give_up(id.sequence);
  body->from_client = true;
  pool_.fill(body, 0, built.bytes);
}

void Relay::poll() {
  if (!parts_.empty() && context_.due(next_cut_)) cut();
  while (!packs_.empty() &&
         packs_.begin()->second.parts.front().arrived + kPackLife < context_.now) {
    forget(packs_.begin());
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
      answer->request -= part.first;
      Writer(parcel_).put(*answer);
      part.unanswered -= part.unanswered > 0 ? 1 : 0;
    }
    if (parcel_.empty()) continue;
    send(part, parcel_);
    if (part.unanswered == 0) pack.unanswered -= pending_.erase({part.id.run, part.id.sequence});
  }
  if (pack.unanswered == 0) packs_.erase(found);
}

void Relay::give_up(uint64_t sequence) {
  const auto pack = packs_.find(sequence);
  if (pack == packs_.end()) return;
  for (const Part& part : pack->second.parts) {
    if (part.unanswered > 0)
      post_.to_client(part.origin, part.id.run, wire::BodyGone{part.id.sequence});
  }
  forget(pack);
}

void Relay::forget(Packs::iterator pack) {
  for (const Part& part : pack->second.parts) {
    if (part.unanswered > 0) pending_.erase({part.id.run, part.id.sequence});
  }
  packs_.erase(pack);
}

}  // namespace tessera::replies
