#include "tessera/replication/bodies/pool.h"

#include "tessera/base/hooks.h"

namespace tessera::bodies {
namespace {

// Long enough for a failover. After that the client's probe gets the body sent again.
constexpr Duration kUnorderedLife = 3s;
// In a pool that is filling up, parts of bodies that nobody will finish must not keep whole ones
// out.
constexpr Duration kPartLifeWhenFilling = 300ms;

size_t charge(const Body& body) { return sizeof(Body) + body.ref.shape.size(); }

bool same_sizes(const wire::BodyShape& a, const wire::BodyShape& b) {
  return a.core_size == b.core_size && a.extra_size == b.extra_size;
}

}  // namespace

BodyPtr Pool::find(const wire::BodyKey& key) const {
  if (latest_ && latest_->pooled && latest_->ref.key == key) return latest_;
  const auto sender = senders_.find(key.id.run);
  if (sender == senders_.end()) return nullptr;
  const BySequence& bodies = sender->second;
  // A body that only a gap has shown is alone under its ID, and stands for any digest.
  for (auto it = bodies.lower_bound(key.id.sequence);
       it != bodies.end() && it->first == key.id.sequence; ++it) {
    const BodyPtr& body = it->second;
    if (key.digest == Digest{} || !body->known() || body->ref.key == key) return body;
  }
  return nullptr;
}

bool Pool::has_room(bool urgent) const {
  return unordered_bytes_ < context_.settings.pool_bytes / (urgent ? 1 : 2);
}

BodyPtr Pool::create(const wire::BodyRef& ref) {
  auto body = std::make_shared<Body>();
  body->ref = ref;
  body->first_seen = context_.now;
  BySequence& bodies = senders_[ref.key.id.run];
  bodies.emplace_hint(bodies.end(), ref.key.id.sequence, body);
  by_age_.emplace_back(context_.now, body);
  unordered_bytes_ += charge(*body);
  return body;
}

void Pool::reshape(Body& body, const wire::BodyRef& ref) {
  if (body.names == 0) unordered_bytes_ += size_t{ref.shape.size()} - body.ref.shape.size();
  body.ref = ref;
  body.content.clear();
}

BodyPtr Pool::admit(Run run, const wire::Origin& origin, const wire::BodyPiece& piece,
                    bool urgent) {
  const wire::BodyRef ref{{{run, piece.sequence}, piece.digest}, origin, piece.shape()};
  BodyPtr body = find(ref.key);
  if ((!body || !body->known()) && !has_room(urgent)) {
    TESSERA_MARK("pool full");
    ++context_.counters.bodies_shed;
    return nullptr;
  }
  if (!body) body = create(ref);
  if (!body->known()) reshape(*body, ref);
  if (!same_sizes(body->ref.shape, ref.shape) ||
      body->ref.origin.from_operator != ref.origin.from_operator) {
    ++context_.counters.malformed;
    return nullptr;
  }
  body->urgent |= urgent;
  body->demand = piece.demand;
  const uint16_t awaited_ms = piece.demand.awaited_ms;
  body->awaited_until = awaited_ms == UINT16_MAX ? kNever : context_.now + awaited_ms * 1ms;
  return latest_ = body;
}

BodyPtr Pool::expect(const wire::BodyId& id, const wire::Origin& origin) {
  if (find({id, {}}) || !has_room(false)) return nullptr;
  return create({{id, {}}, origin, {}});
}

void Pool::fill(const BodyPtr& body, uint32_t offset, ByteView bytes, bool checked_core) {
  const auto digest = checked_core ? std::nullopt : std::optional(body->ref.key.digest);
  if (!body->content.add(body->ref.shape, digest, offset, bytes)) {
    ++context_.counters.malformed;
  }
  queue_if_orderable(body);
}

void Pool::fill(const BodyPtr& body, Bundle& bundle) {
  context_.counters.malformed += bundle.mismatches();
  Content& content = bundle.content();
  if (body->content.memory_bytes() == 0) {
    body->content = std::move(content);
    return queue_if_orderable(body);
  }
  // A peer or a parity was quicker with some of it, and the apply thread may be reading that.
  const wire::BodyShape& shape = body->ref.shape;
  for (const wire::Range range :
       content.coverage().held({{0, shape.core_size}, {shape.core_size, shape.size()}})) {
    fill(body, range.begin, content.bytes(shape, range));
  }
}

bool Pool::is_refused(const Body& body) const {
  if (!body.ref.origin.from_operator || !refuses_) return false;
  wire::CoreReader reader(body.content.core(), /*from_operator=*/true);
  for (Request request; reader.next(request);) {
    if (refuses_(request)) return true;
  }
  return false;
}

void Pool::queue_if_orderable(const BodyPtr& body) {
  // An extra that all should keep is waited for, so that anyone can get it from the leader.
  const bool thinned = body->ref.shape.keepers != context_.everyone();
  if (body->queued || body->names > 0 || !body->content.has_core() ||
      !(thinned || body->content.has_extra())) {
    return;
  }
  if (is_refused(*body)) return void(++context_.counters.malformed);
  body->queued = true;
  to_order_.push_back(body);
  to_offer_.push_back(body);
}

BodyPtr Pool::name(const wire::BodyRef& ref, Index index) {
  BodyPtr body = find(ref.key);
  if (!body) body = create(ref);
  if (!body->content.has_core() && !(body->known() && same_sizes(body->ref.shape, ref.shape))) {
    reshape(*body, ref);
  }
  body->ref.origin = ref.origin;
  if (body->names++ == 0) unordered_bytes_ -= charge(*body);
  body->index = index;
  return body;
}

void Pool::unname(const BodyPtr& body) {
  if (--body->names > 0) return;
  unordered_bytes_ += charge(*body);
  if (body->committed) return erase(*body);
  TESSERA_MARK("body unordered again");
  body->first_seen = context_.now;
  by_age_.emplace_back(context_.now, body);
  queue_if_orderable(body);
}

void Pool::erase(Body& body) {
  unordered_bytes_ -= charge(body);
  body.pooled = false;
  body.content.drop_extra();
  const auto sender = senders_.find(body.ref.key.id.run);
  BySequence& bodies = sender->second;
  auto it = bodies.lower_bound(body.ref.key.id.sequence);
  while (it->second.get() != &body) ++it;
  bodies.erase(it);
  if (bodies.empty()) senders_.erase(sender);
}

BodyPtr Pool::next_to_order() {
  for (; !to_order_.empty(); to_order_.pop_front()) {
    Body& body = *to_order_.front();
    if (body.names == 0 && body.pooled) {
      if (context_.now < body.awaited_until) return to_order_.front();
      TESSERA_MARK("body abandoned");
      ++context_.counters.bodies_abandoned;
      erase(body);
    }
    body.queued = false;
  }
  return nullptr;
}

BodyPtr Pool::take_to_order() {
  BodyPtr body = next_to_order();
  if (!body) return nullptr;
  body->queued = false;
  to_order_.pop_front();
  return body;
}

Instant Pool::oldest_unordered() {
  const BodyPtr body = next_to_order();
  return body ? body->first_seen : kNever;
}

Instant Pool::oldest_unoffered() {
  while (!to_offer_.empty() && (to_offer_.front()->names > 0 || !to_offer_.front()->pooled)) {
    to_offer_.pop_front();
  }
  return to_offer_.empty() ? kNever : to_offer_.front()->first_seen;
}

std::vector<wire::BodyKey> Pool::unordered_for(Duration age, size_t limit) {
  constexpr size_t kMostVisited = 4096;
  std::vector<wire::BodyKey> keys;
  for (; keys.size() < limit && oldest_unoffered() <= context_.now - age; to_offer_.pop_front()) {
    keys.push_back(to_offer_.front()->ref.key);
  }
  if (!keys.empty()) return keys;

  size_t at = offer_turn_ < to_order_.size() ? offer_turn_ : 0;
  const size_t end = std::min(to_order_.size(), at + kMostVisited);
  for (; at < end && keys.size() < limit; ++at) {
    const Body& body = *to_order_[at];
    if (body.names == 0 && body.pooled && body.first_seen <= context_.now - age) {
      keys.push_back(body.ref.key);
    }
  }
  offer_turn_ = at < to_order_.size() ? at : 0;
  return keys;
}

bool Pool::expire(const Arrival& arrival, Duration life) {
  const auto& [since, body] = arrival;
  if (body->names > 0 || !body->pooled || since != body->first_seen) return true;
  if (!context_.due(since + life)) return false;
  if (body->queued) ++lapsed_;
  erase(*body);
  return true;
}

void Pool::poll() {
  for (; !by_age_.empty() && expire(by_age_.front(), kUnorderedLife); by_age_.pop_front()) {
    swept_ -= swept_ > 0 ? 1 : 0;
  }
  for (; swept_ < by_age_.size() && unordered_bytes_ > context_.settings.pool_bytes / 4; ++swept_) {
    if (!by_age_[swept_].second->queued && !expire(by_age_[swept_], kPartLifeWhenFilling)) break;
  }
  next_to_order();
  oldest_unoffered();
}

}  // namespace tessera::bodies
