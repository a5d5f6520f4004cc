#include "tessera/replication/transfers/slots.h"

#include "tessera/base/hooks.h"

namespace tessera::transfers {
namespace {

// Or two round trips, if they take longer.
constexpr Duration kNoProgressLimit = 400ms;
constexpr Duration kAskAgainAfter = 30ms;
// Under half of the slowest link that a failover allows for.
constexpr size_t kSlowLinkBytesPerS = 1'000'000;
// The queue that a snapshot may make on such a link. It is no flood yet.
constexpr Duration kSlowLinkQueue = peers::Paths::kLongQueue / 2;
// A few datagrams, so that their spacing still shows the link's speed.
constexpr size_t kLeastTimedBytes = 4 * kKiB;
// No queue lasts this long without a new chunk, and the path may have changed by then.
constexpr Duration kSpellEndsAfter = 10s;

}  // namespace

std::vector<ReplicaId> Slots::sources() const {
  std::vector<ReplicaId> sources;
  sources.reserve(slots_.size());
  for (const Slot& slot : slots_) sources.push_back(slot.source);
  return sources;
}

void Slots::fetch(ReplicaId source, const wire::Chunk& chunk) {
  if (slots_.empty()) polled_ = context_.now;
  slots_.push_back(
      {context_.term, source, roster_[source].run, next_transfer_++, chunk, context_.now});
  if (std::exchange(fetched_, context_.now) < context_.now - kSpellEndsAfter) {
    least_distance_ = Duration::max();
  }
  if (distance() > 0us) least_distance_ = std::min(least_distance_, distance());
  if (used() == context_.settings.receive_slots) TESSERA_MARK("all receive slots in use");
  ask(slots_.back());
}

void Slots::ask(Slot& slot) {
  slot.asked = context_.now;
  slot.goes_on_at.reset();
  slot.ask_again = context_.now + kAskAgainAfter + slot.stalled / 2;
  context_.wake_at(slot.ask_again);
  // A chunk of entries may be a hundred times the size that was expected.
  size_t share = slot.begun ? room() / used() : 2 * room() / context_.settings.receive_slots;
  if (spares_link(slot)) share = std::min(share, slow_chunk_bytes());
  post_.to_peers(only(slot.source), wire::ChunkAsk{slot.transfer, slot.chunk,
                                                   first_bytes(slot.assembly.missing(), share)});
}

Duration Slots::distance() const {
  return slots_.empty() ? roster_.distance() : roster_.paths().distance(slots_.back().source);
}

size_t Slots::room() const { return context_.pulls.for_chunks(distance(), context_.now); }

size_t Slots::chunk_bytes() const {
  return std::min(room() / context_.settings.receive_slots, most_bytes_);
}

bool Slots::spares_link(const Slot& slot) const {
  return link_is_slow() && std::holds_alternative<wire::FileChunk>(slot.chunk);
}

bool Slots::link_is_slow() const { return link_bytes_per_s_ < kSlowLinkBytesPerS; }

size_t Slots::slow_window() const {
  return link_bytes_per_s_ * (std::min(distance(), least_distance_) + kSlowLinkQueue) / 1s;
}

size_t Slots::slow_chunk_bytes() const {
  return std::max(slow_window() / context_.settings.receive_slots, kLeastTimedBytes);
}

// The window assumes the slowest link that a failover allows for. On a far slower one it would be
// seconds of queue, in which the source seems silent and the queue passes for distance.
size_t Slots::file_chunk_bytes() const {
  if (!has_free()) return 0;
  if (!link_is_slow()) return chunk_bytes();
  const size_t bytes = slow_chunk_bytes();
  return used() * bytes <= slow_window() ? std::min(bytes, most_bytes_) : 0;
}

// A source sends an answer's pieces at once, so they come at the link's speed. A full queue drops
// an answer's end, so any two neighbours must do.
void Slots::time_link(Slot& slot, const wire::ChunkPiece& piece, size_t bytes) {
  const bool follows = std::exchange(slot.goes_on_at, piece.offset + bytes) == piece.offset;
  // A chunk of one piece tells nothing, so the next ones grow until they have two.
  if (bytes == piece.total && bytes >= kLeastTimedBytes) {
    link_bytes_per_s_ = std::min(2 * link_bytes_per_s_, kQuickLinkBytesPerS);
  }
  if (!follows) return;
  timed_bytes_ += bytes;
  timed_gaps_ += context_.now - slot.piece_came;
  if (timed_bytes_ < kLeastTimedBytes) return;
  const size_t speed =
      std::exchange(timed_bytes_, 0) * 1s / std::max(std::exchange(timed_gaps_, {}), 1us);
  // A pause here widens one gap, and then closes a few.
  link_bytes_per_s_ = std::clamp(speed, link_bytes_per_s_ / 2,
                                 std::min(2 * link_bytes_per_s_ + 1, kQuickLinkBytesPerS));
}

void Slots::widen() {
  if (chunk_bytes() < most_bytes_) return;
  TESSERA_MARK("chunks widened");
  most_bytes_ = std::min(2 * most_bytes_, wire::kMaxAskedBytes);
}

bool Slots::has_free() const {
  return used() < context_.settings.receive_slots && !roster_.paths().flooded();
}

std::optional<Slots::Fetched> Slots::take() {
  if (slots_.empty() || !slots_.front().assembly.complete()) return std::nullopt;
  Slot& slot = slots_.front();
  Fetched fetched{slot.chunk, slot.assembly.take()};
  slots_.pop_front();
  return fetched;
}

Slots::Slot* Slots::find(ReplicaId from, uint64_t transfer) {
  const auto slot = std::ranges::find(slots_, transfer, &Slot::transfer);
  return slot != slots_.end() && slot->source == from ? &*slot : nullptr;
}

// A piece has come, so what was asked for after it may be queued behind it on a slow link. Asking
// again would only make that queue longer.
void Slots::excuse_since(Instant asked) {
  for (Slot& slot : slots_) {
    if (slot.asked < asked) continue;
    slot.stalled = {};
    slot.ask_again = context_.now + kAskAgainAfter;
  }
}

void Slots::on_piece(ReplicaId from, Run run, const wire::ChunkPiece& piece, ByteView bytes) {
  Slot* slot = find(from, piece.transfer);
  if (slot == nullptr || slot->source_run != run || slot->assembly.complete()) {
    if (slot == nullptr) excuse_since(Instant::min());
    return TESSERA_MARK("late transfer piece");
  }
  if (piece.total > wire::kMaxChunkBytes || !slot->assembly.add(piece.total, piece.offset, bytes)) {
    ++context_.counters.malformed;
    return;
  }
  context_.counters.transfer_bytes_in += bytes.size();
  stall_ = {};
  context_.pulls.on_arrived(bytes.size(), distance(), context_.now);
  time_link(*slot, piece, bytes.size());
  slot->begun = true;
  slot->piece_came = context_.now;
  excuse_since(slot->asked);
  if (piece.last != 0 && !slot->assembly.complete()) ask(*slot);
}

void Slots::on_refusal(ReplicaId from, const wire::ChunkRefusal& refusal) {
  if (Slot* slot = find(from, refusal.transfer)) slot->refused = true;
}

bool Slots::timed_out(const Slot& slot) const {
  return slot.stalled >= std::max(kNoProgressLimit, 2 * roster_.paths().distance(slot.source));
}

bool Slots::failed(const Slot& slot) {
  if (TESSERA_PLANTED("no_transfer_fencing") &&
      (slot.term != context_.term || slot.source_run != roster_[slot.source].run ||
       !roster_.alive(slot.source))) {
    return false;
  }
  Counters& counters = context_.counters;
  if (slot.term != context_.term || slot.source_run != roster_[slot.source].run) {
    if (slot.term != context_.term) TESSERA_MARK("slot fenced by a new term");
    if (slot.term == context_.term) TESSERA_MARK("slot fenced by a restarted sender");
    counters.slots_fenced += slots_.size();
  } else if (timed_out(slot)) {
    TESSERA_MARK("slot timed out");
    counters.slots_timed_out += slots_.size();
  } else {
    return slot.refused;
  }
  return true;
}

void Slots::time_stall(Duration elapsed, bool waiting) {
  const auto whole = [](const Slot& slot) { return slot.assembly.complete(); };
  if (slots_.empty() ? !waiting : std::ranges::all_of(slots_, whole)) return;
  stall_ += elapsed;
  uint64_t& longest = context_.counters.longest_transfer_stall_us;
  longest = std::max<uint64_t>(longest, stall_.count());
}

std::optional<Slots::Failure> Slots::poll(bool waiting) {
  const Duration elapsed = std::min(context_.now - std::exchange(polled_, context_.now),
                                    2 * context_.settings.heartbeat);
  time_stall(elapsed, waiting);
  for (Slot& slot : slots_) {
    if (!slot.assembly.complete()) slot.stalled += elapsed;
    if (failed(slot)) {
      const Failure failure{slot.source, slot.refused, timed_out(slot)};
      clear();
      return failure;
    }
    if (TESSERA_PLANTED("no_transfer_fencing") && slot.term != context_.term) continue;
    const peers::Paths& paths = roster_.paths();
    // A slow link has no room for an answer that comes twice, and its queue may pass for distance.
    const Instant answer_due = slot.asked + paths.queue_into(slot.source) + kAskAgainAfter / 2 +
                               (spares_link(slot) ? paths.distance(slot.source) : 0us);
    // A source that is paused would find every request waiting, and answer them all.
    const bool runs = std::max(roster_[slot.source].arrived, slot.piece_came) >= slot.asked;
    if (!slot.assembly.complete() && context_.due(slot.ask_again) && runs &&
        !paths.may_queue(slot.source, answer_due)) {
      ask(slot);
    }
  }
  return std::nullopt;
}

}  // namespace tessera::transfers
