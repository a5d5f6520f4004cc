#include "tessera/replication/transfers/source.h"

#include "tessera/base/hooks.h"

namespace tessera::transfers {
namespace {

constexpr Duration kLeaseLife = 3s;
// Further requests for file chunks are dropped, and their receivers ask again.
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

// The same request always gives the same bytes, so that lost pieces can be asked for again.
void Source::serve(ReplicaId to, const wire::ChunkAsk& ask, const wire::EntriesChunk& chunk) {
  if (chunk.first <= log_.base() || chunk.count == 0 ||
      lead(context_.commit + 1, chunk.first) < chunk.count) {
    return refuse(to, ask);
  }
  const size_t enough = std::min<size_t>(chunk.enough_bytes, wire::kMaxAskedBytes);
  scratch_.clear();
  Writer(scratch_).put(log_.term_at(chunk.first - 1), log_.chain_at(chunk.first - 1));
  Bytes head;
  for (uint32_t i = 0; i < chunk.count && scratch_.size() < enough; ++i) {
    for_each_record_part(*log_.at(chunk.first + i), head,
                         [&](ByteView part) { append(scratch_, part); });
  }
  send(to, ask, scratch_);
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
  if (reads_ >= kMaxReads) return;
  ++reads_;
  snapshots_.read(lease->id, file.name, chunk.offset, chunk.size,
                  [this, to, ask, size = chunk.size](const Bytes& bytes) {
                    --reads_;
                    bytes.size() == size ? send(to, ask, bytes) : refuse(to, ask);
                  });
}

void Source::end_lease(ReplicaId peer) {
  if (leases_[peer] && leases_[peer]->snapshot) snapshots_.close(leases_[peer]->id);
  leases_[peer].reset();
}

void Source::poll() {
  for (ReplicaId peer = 0; peer < context_.size(); ++peer) {
    if (leases_[peer] && context_.now > leases_[peer]->used + kLeaseLife) end_lease(peer);
  }
}

}  // namespace tessera::transfers
