#include "tessera/replication/bodies/parity.h"

#include "tessera/base/hooks.h"

namespace tessera::bodies {
namespace {

// The leader sends a parity four times, so it must stand for many times its size.
constexpr size_t kLeastBytesPerParityByte = 24;
// The oldest go first. Repair finds their cores.
constexpr size_t kMaxWaiting = 32;

void mix_in(Bytes& parity, ByteView core) {
  const size_t size = std::min(parity.size(), core.size());
  uint8_t* const to = parity.data();
  size_t at = 0;
  for (uint64_t a = 0, b = 0; at + sizeof a <= size; at += sizeof a) {
    std::memcpy(&a, to + at, sizeof a);
    std::memcpy(&b, core.data() + at, sizeof b);
    a ^= b;
    std::memcpy(to + at, &a, sizeof a);
  }
  for (; at < size; ++at) to[at] ^= core[at];
}

bool whole(const BodyPtr& body) { return body->content.has_core(); }

}  // namespace

Bytes parity_of(std::span<const BodyPtr> bodies, size_t room) {
  size_t longest = 0;
  size_t bytes = 0;
  for (const BodyPtr& body : bodies) {
    longest = std::max<size_t>(longest, body->ref.shape.core_size);
    bytes += body->ref.shape.size();
  }
  if (bodies.size() < 2 || longest > std::min(room, bytes / kLeastBytesPerParityByte)) return {};
  Bytes parity(longest);
  for (const BodyPtr& body : bodies) mix_in(parity, body->content.core());
  return parity;
}

std::vector<wire::BodyKey> keys_of(std::span<const wire::Entry> entries) {
  std::vector<wire::BodyKey> keys;
  for (const wire::Entry& entry : entries) {
    for (const wire::BodyRef& body : entry.bodies) keys.push_back(body.key);
  }
  return keys;
}

void Parities::add(std::span<const wire::BodyKey> keys, ByteView parity) {
  Waiting waiting;
  for (const wire::BodyKey& key : keys) {
    const BodyPtr& body = waiting.lacking.emplace_back(pool_.find(key));
    if (!body || body->names == 0) return;
  }
  if (std::ranges::all_of(waiting.lacking, whole)) return;
  waiting.parity = copy_of(parity);
  if (waiting_.size() == kMaxWaiting) waiting_.pop_front();
  waiting_.push_back(std::move(waiting));
}

bool Parities::spend(Waiting& waiting) {
  std::erase_if(waiting.lacking, [&](const BodyPtr& body) {
    if (whole(body)) mix_in(waiting.parity, body->content.core());
    return whole(body);
  });
  if (waiting.lacking.size() != 1) return waiting.lacking.empty();
  const BodyPtr& lost = waiting.lacking.front();
  if (lost->names == 0 || lost->ref.shape.core_size > waiting.parity.size()) return true;
  TESSERA_MARK("core rebuilt from a parity");
  pool_.fill(lost, 0, ByteView(waiting.parity).first(lost->ref.shape.core_size));  // It verifies.
  return true;
}

void Parities::poll() {
  std::erase_if(waiting_, [this](Waiting& waiting) { return spend(waiting); });
}

}  // namespace tessera::bodies
