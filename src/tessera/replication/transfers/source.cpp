#include "tessera/replication/transfers/source.h"

#include "tessera/base/hooks.h"

namespace tessera::transfers {
namespace {

constexpr Duration kLeaseLife = 3s;
// Further requests that need the disk are dropped, and their receivers ask again.
constexpr size_t kMaxReads = 32;

}  // namespace

void Source::on_ask(ReplicaId from, const wire::ChunkAsk& ask) {
  std::visit([&](const auto& chunk) { serve(from, ask, chunk); }, ask.chunk);
}

void Source::send(ReplicaId to, const wire::ChunkAsk& ask, ByteView bytes) {
  const auto total = static_cast<uint32_t>(bytes.size());
  wire::for_each_piece(
      wire::clip(ask.ranges, total), post_.peer_room() - sizeof(wire::ChunkPiece),
      wire::kMaxAskedBytes, [&](wire::Range range, bool last) {
        context_.counters.transfer_bytes_out += range.size();
        post_.to_peers(only(to), wire::ChunkPiece{ask.transfer, total, range.begin, last ? 1U : 0U},
                       wire::slice(bytes, range));
      });
}

void Source::refuse(ReplicaId to, const wire::ChunkAsk& ask) {
  TESSERA_MARK("transfer refused");
  post_.to_peers(only(to), wire::ChunkRefusal{ask.transfer});
}

// A receiver asks again while a slow disk is reading, and must not get the bytes twice.
bool Source::begin_read(ReplicaId to, const wire::ChunkAsk& ask) {
  return reads_.size() < kMaxReads && reads_.emplace(to, ask.transfer).second;
}

// The same request always gives the same bytes, so that lost pieces can be asked for again.
void Source::serve(ReplicaId to, const wire::ChunkAsk& ask, const wire::EntriesChunk& chunk) {
  if (chunk.first <= spill_.base() || chunk.count == 0 ||
      lead(context_.commit + 1, chunk.first) < chunk.count) {
    return refuse(to, ask);
  }
  const size_t enough = std::min<size_t>(chunk.enough_bytes, wire::kMaxAskedBytes);
  scratch_.clear();
  append(scratch_, spill_.link_before(chunk.first));
  const size_t link_bytes = scratch_.size();
  size_t spilled_bytes = 0;
  Index next = chunk.first;
  for (Bytes head; next < chunk.first + chunk.count && scratch_.size() + spilled_bytes < enough;
       ++next) {
    if (next <= log_.base()) {
      spilled_bytes += spill_.size_of(next);
    } else {
      for_each_record_part(*log_.at(next), head, [&](ByteView part) { append(scratch_, part); });
    }
  }
  if (spilled_bytes == 0) return send(to, ask, scratch_);
  if (!begin_read(to, ask)) return;
  spill_.read(chunk.first, std::min(next, log_.base() + 1),
              [this, to, ask, link_bytes, bytes = scratch_](ByteView spilled) mutable {
                reads_.erase({to, ask.transfer});
                if (spilled.empty()) return refuse(to, ask);
                TESSERA_MARK("spilled entries served");
                bytes.insert(bytes.begin() + static_cast<ptrdiff_t>(link_bytes), spilled.begin(),
                             spilled.end());
                send(to, ask, bytes);
              });
}

void Source::serve(ReplicaId to, const wire::ChunkAsk& ask, const wire::ListingChunk& chunk) {
  std::optional<Lease>& lease = leases_[to];
  if (lease && lease->round == chunk.round) {
    lease->used = context_.now;
    if (lease->snapshot) send(to, ask, encode(*lease->snapshot));
    return;
  }
  if (context_.lags() || !self_check_.damage().empty()) return refuse(to, ask);
  end_lease(to);
  const uint64_t id = ++last_snapshot_id_;
  lease = Lease{chunk.round, id, std::nullopt, context_.now};
  spill_.on_copy_begun(to);
  snapshots_.open(id, [this, to, id, ask](Snapshot snapshot) {
    if (!leases_[to] || leases_[to]->id != id) return snapshots_.close(id);
    leases_[to]->snapshot = std::move(snapshot);
    on_ask(to, ask);
  });
}

void Source::serve(ReplicaId to, const wire::ChunkAsk& ask, const wire::FileChunk& chunk) {
  std::optional<Lease>& lease = leases_[to];
  if (!lease || lease->round != chunk.round || !lease->snapshot ||
      chunk.file >= lease->snapshot->files.size()) {
    return refuse(to, ask);
  }
  const SnapshotFile& file = lease->snapshot->files[chunk.file];
  if (chunk.size > wire::kMaxChunkBytes || chunk.offset > file.size ||
      chunk.size > file.size - chunk.offset) {
    return refuse(to, ask);
  }
  lease->used = context_.now;
  if (!begin_read(to, ask)) return;
  snapshots_.read(lease->id, file.name, chunk.offset, chunk.size,
                  [this, to, ask, size = chunk.size](const Bytes& bytes) {
                    reads_.erase({to, ask.transfer});
                    bytes.size() == size ? send(to, ask, bytes) : refuse(to, ask);
                  });
}

void Source::end_lease(ReplicaId peer) {
  if (leases_[peer] && leases_[peer]->snapshot) snapshots_.close(leases_[peer]->id);
  leases_[peer].reset();
  spill_.on_copy_ended(peer);
}

void Source::poll() {
  for (ReplicaId peer = 0; peer <= context_.guest(); ++peer) {
    if (leases_[peer] && context_.now > leases_[peer]->used + kLeaseLife) end_lease(peer);
  }
  spill_.poll();
}

}  // namespace tessera::transfers
