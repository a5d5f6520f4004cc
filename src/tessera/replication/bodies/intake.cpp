#include "tessera/replication/bodies/intake.h"

#include "tessera/base/hooks.h"

namespace tessera::bodies {
namespace {

// A longer gap is an outage rather than loss. Entries then name what is still needed.
constexpr uint64_t kMaxGap = 64;
// Further senders are served too, but their losses show only through entries and offers.
constexpr size_t kMaxSenders = 65536;
constexpr Duration kCountPeriod = 500ms;
constexpr int kPeriodsRemembered = 20;

}  // namespace

bool fits(const wire::BodyPiece& piece, ByteView bytes) {
  return piece.shape().valid() && piece.digest != Digest{} && !bytes.empty() &&
         uint64_t{piece.offset} + bytes.size() <= piece.shape().size();
}

Intake::Sender& Intake::hear(Run run, const wire::Origin& origin) {
  const auto known = senders_.find(run);
  Sender& sender = known != senders_.end()         ? known->second
                   : senders_.size() < kMaxSenders ? senders_[run]
                                                   : untracked_ = {};
  if (sender.heard < period_began_) ++(origin.is_client() ? now_.direct : now_.relayed);
  sender.heard = context_.now;
  sender.origin = origin;
  return sender;
}

std::vector<std::pair<Run, wire::Origin>> Intake::heard_since(Instant since) const {
  std::vector<std::pair<Run, wire::Origin>> heard;
  for (const auto& [run, sender] : senders_) {
    if (sender.heard >= since && sender.origin.is_client()) heard.emplace_back(run, sender.origin);
  }
  // The table's own order differs from run to run.
  std::ranges::sort(heard, {}, &std::pair<Run, wire::Origin>::first);
  return heard;
}

void Intake::on_piece(Run run, const wire::Origin& origin, const wire::BodyPiece& piece,
                      ByteView bytes) {
  take(run, origin, piece, piece.offset + bytes.size(), [&](const BodyPtr& body) {
    pool_.fill(body, piece.offset, bytes);
    if ((piece.flags & wire::BodyPiece::kResent) != 0) repair_.on_resent(*body, bytes.size());
  });
}

void Intake::on_bundle(Run run, const wire::Origin& origin, Bundle& bundle) {
  take(run, origin, bundle.first(), bundle.end(),
       [&](const BodyPtr& body) { pool_.fill(body, bundle); });
}

void Intake::take(Run run, const wire::Origin& origin, const wire::BodyPiece& piece, size_t end,
                  absl::FunctionRef<void(const BodyPtr&)> fill) {
  const wire::BodyId id{run, piece.sequence};
  const bool resent = (piece.flags & wire::BodyPiece::kResent) != 0;
  const auto known = senders_.find(run);
  // What a shut door kept out is fetched once entries name it, in their order.
  const bool kept_out =
      known != senders_.end() && known->second.heard <= shut_ + 2 * context_.settings.heartbeat;
  Sender& sender = hear(run, origin);
  const bool news = id.sequence > sender.highest;
  if (news && kept_out) sender.highest = id.sequence - 1;
  note_sequence(sender, id, origin);
  // One late copy of a datagram would take the room of a whole body, which nobody will finish.
  if (!news && !pool_.find({id, piece.digest})) return TESSERA_MARK("late piece of a body");

  const BodyPtr body =
      pool_.admit(run, origin, piece, (piece.flags & wire::BodyPiece::kUrgent) != 0);
  if (!body) return;
  body->from_client = true;
  if (!resent) repair_.came_from_client(*body);
  // A huge body comes again in many rounds, and its search must not be given up between them.
  if (resent && body->names == 0) body->search.tries = std::min<uint8_t>(body->search.tries, 1);
  fill(body);

  const wire::BodyShape& shape = body->ref.shape;
  const uint32_t share = contains(shape.keepers, context_.id) ? shape.size() : shape.core_size;
  if (end >= share) {
    if (id.sequence == sender.highest) sender.unfinished = nullptr;
    repair_.lost(body);
  } else {
    if (id.sequence == sender.highest) sender.unfinished = body;
    repair_.overdue(body);
  }
}

void Intake::note_sequence(Sender& sender, const wire::BodyId& id, const wire::Origin& origin) {
  if (id.sequence <= sender.highest) return;
  if (sender.unfinished) repair_.lost(std::exchange(sender.unfinished, nullptr));
  if (sender.highest > 0 && id.sequence - sender.highest <= kMaxGap) {
    for (uint64_t skipped = sender.highest + 1; skipped < id.sequence; ++skipped) {
      TESSERA_MARK("gap in a sender's numbers");
      BodyPtr body = pool_.expect({id.run, skipped}, origin);
      if (!body) body = pool_.find({{id.run, skipped}, {}});
      if (body) repair_.lost(body);
    }
  }
  sender.highest = id.sequence;
}

void Intake::on_offer(const wire::BodyKey& key) {
  BodyPtr body = pool_.expect(key.id, {});
  if (!body) body = pool_.find(key);
  if (!body || body->queued) return;
  TESSERA_MARK("leader learns of a body from a follower");
  // Word of it has come by a longer way. But the rest of a body that has begun to arrive may just
  // be queued, and to fetch all such bodies would double the bytes into a slow leader.
  body->known() ? repair_.overdue(body) : repair_.overtaken(body);
}

void Intake::on_named(const BodyPtr& body) {
  repair_.count_named();
  if (body->content.has_extra()) return;
  const auto sender = senders_.find(body->ref.key.id.run);
  if (shut_ >= context_.now - context_.settings.heartbeat ||
      (sender != senders_.end() && sender->second.highest > body->ref.key.id.sequence)) {
    repair_.lost(body);
  } else {
    repair_.overdue(body);
  }
}

void Intake::poll() {
  if (context_.now < period_began_ + kCountPeriod) return;
  period_began_ = context_.now;
  before_ = std::exchange(now_, {});
  if (++periods_ % kPeriodsRemembered != 0) return;
  const Instant forgotten = context_.now - kPeriodsRemembered * kCountPeriod;
  absl::erase_if(senders_, [&](const auto& entry) { return entry.second.heard < forgotten; });
}

}  // namespace tessera::bodies
