#include "tessera/replication/transfers/snapshot_fetch.h"

#include <set>

#include "tessera/base/hooks.h"

namespace tessera::transfers {
namespace {

// A source that hears a hollow replica makes a checkpoint for it, which takes a moment.
constexpr Duration kCheckpointWait = 100ms;
constexpr int kMaxFailures = 4;
// Another source has other files, so all would be fetched again. One that stalls or restarts is
// therefore given this share of the time that the snapshot has taken.
constexpr int kPatienceShare = 2;
// But no more than this around a change of leader, which may stall a follower for 2 s in all.
constexpr Duration kPatienceAcrossTerms = 1s;

bool plain_name(const SnapshotFile& file) {
  return !file.name.empty() && file.name[0] != '.' &&
         file.name.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
}

}  // namespace

SnapshotFetch::SnapshotFetch(peers::Context& context, const peers::Roster& roster, Slots& slots,
                             Snapshots& snapshots, ReplicaId source, bool last_resort)
    : context_(context),
      roster_(roster),
      slots_(slots),
      snapshots_(snapshots),
      source_(source),
      source_run_(roster[source].run),
      source_life_(roster[source].header.incarnation),
      began_(context.now),
      round_(context.random()),
      on_trial_(!last_resort) {
  snapshots_.discard_staged();
}

bool SnapshotFetch::viable() const {
  if (!stalled()) return true;
  // Neither a quorum nor a new term's work waits for a source.
  const bool same_term = context_.term == term_ && !source_has_led_;
  return roster_[source_].header.incarnation == source_life_ && context_.now < patience_ends_ &&
         !context_.hollow && (same_term || context_.now < gave_ + kPatienceAcrossTerms);
}

bool SnapshotFetch::stalled() const {
  // On a slow link its statuses wait behind its chunks.
  const bool heard = roster_.heard_lately(source_) || context_.now < gave_ + roster_.word_lasts();
  return roster_[source_].run != source_run_ || !heard || roster_[source_].status.lags() ||
         failures_ >= (on_trial_ ? 1 : kMaxFailures);
}

std::optional<Index> SnapshotFetch::index() const {
  return snapshot_ ? std::optional(meta_.index) : std::nullopt;
}

void SnapshotFetch::rewind() {
  next_file_ = 0;
  next_offset_ = 0;
}

void SnapshotFetch::resume(bool new_round) {
  ++failures_;
  rewind();
  if (!new_round) return TESSERA_MARK("snapshot resumed");
  TESSERA_MARK("snapshot round repeated");
  if (stalled()) next_listing_ = context_.now + kCheckpointWait;
  ++round_;
  snapshot_.reset();
}

// The source may have rewritten its state since the last round, and both might not fit the disk.
void SnapshotFetch::drop_unlisted(const Snapshot& snapshot) {
  std::set<std::string_view> listed;
  for (const SnapshotFile& file : snapshot.files) listed.insert(file.name);
  std::erase_if(staged_, [&](const auto& file) {
    if (listed.contains(file.first)) return false;
    snapshots_.unstage(file.first);
    return true;
  });
}

void SnapshotFetch::take_listing(ByteView bytes) {
  auto snapshot = decode<Snapshot>(bytes);
  auto meta = snapshot ? decode_meta(snapshot->meta) : std::nullopt;
  if (!meta || meta->membership.size() != context_.size() || meta->term > context_.term ||
      !std::ranges::all_of(snapshot->files, plain_name)) {
    ++context_.counters.malformed;
    return resume(true);
  }
  drop_unlisted(*snapshot);
  bytes_ = bytes_left_ = 0;
  for (const SnapshotFile& file : snapshot->files) {
    if (!file.immutable) staged_.erase(file.name);
    if (file.size == 0) snapshots_.stage(file.name, 0, {}, [] {});
    bytes_ += file.size;
    bytes_left_ += file.size - std::min(file.size, staged_[file.name]);
  }
  // Another run may have given an old name to other bytes, which only the install can tell.
  checked_ &= std::exchange(source_run_, roster_[source_].run) == roster_[source_].run;
  rounds_shrink_ = bytes_left_ < std::exchange(round_bytes_, bytes_left_) / 2;
  on_trial_ = false;
  snapshot_ = std::move(snapshot);
  meta_ = std::move(*meta);
  begin_lap();
}

void SnapshotFetch::begin_lap() {
  lap_ = {context_.now, bytes_left_, roster_[source_].status.commit};
}

// The state grows while it is fetched, so a fetch that does not outrun it by far takes round after
// round. Each new entry is taken to add as many bytes as the earlier ones did on average.
void SnapshotFetch::watch_pace() {
  if (context_.now < lap_.began + kLapTime) return;
  const uint64_t entries = lead(roster_[source_].status.commit, lap_.commit);
  const uint64_t grown = entries * (bytes_ / (1 + lead(meta_.index, Index{})));
  // A hollow replica logs the new entries itself, and so needs only one round.
  if (!context_.hollow && lap_.bytes_left - bytes_left_ < 2 * grown) slots_.widen();
  begin_lap();
}

void SnapshotFetch::take_file_chunk(const wire::FileChunk& chunk, Bytes bytes) {
  if (!snapshot_ || bytes.size() != chunk.size) {
    slots_.clear();
    return resume(true);
  }
  const std::string& name = snapshot_->files[chunk.file].name;
  staged_[name] = chunk.offset + chunk.size;
  bytes_left_ -= chunk.size;
  patience_ends_ = context_.now + (context_.now - began_) / kPatienceShare;
  gave_ = context_.now;
  term_ = context_.term;
  failures_ = 0;
  ++*staging_;
  snapshots_.stage(name, chunk.offset, std::move(bytes), [staging = staging_] { --*staging; });
}

bool SnapshotFetch::ask_for_files(const Snapshot& snapshot) {
  while (next_file_ < snapshot.files.size()) {
    const SnapshotFile& file = snapshot.files[next_file_];
    next_offset_ = std::max(next_offset_, staged_[file.name]);
    if (next_offset_ >= file.size) {
      ++next_file_;
      next_offset_ = 0;
      continue;
    }
    const size_t most = slots_.file_chunk_bytes();
    if (slots_.used() + *staging_ >= context_.settings.receive_slots || most == 0) return false;
    const auto size = static_cast<uint32_t>(std::min<uint64_t>(most, file.size - next_offset_));
    slots_.fetch(source_, wire::FileChunk{round_, next_file_, next_offset_, size});
    next_offset_ += size;
  }
  return true;
}

std::optional<std::pair<Snapshot, CheckpointMeta>> SnapshotFetch::poll(Index log_from,
                                                                       Index log_to) {
  source_has_led_ |= roster_[source_].status.leader == source_;
  while (auto fetched = slots_.take()) {
    if (const auto* chunk = std::get_if<wire::FileChunk>(&fetched->chunk)) {
      take_file_chunk(*chunk, std::move(fetched->bytes));
    } else {
      take_listing(fetched->bytes);
    }
  }
  // Whether it is paused or its statuses are queued, more requests would only pile up.
  if (!roster_.alive(source_)) return std::nullopt;
  if (snapshot_) {
    watch_pace();
    if (!ask_for_files(*snapshot_) || slots_.used() + *staging_ > 0) return std::nullopt;
    const wire::Status& source = roster_[source_].status;
    if (meta_.index < log_from) {
      next_listing_ = context_.now + kCheckpointWait;
      if (source.applied < log_from) failures_ = kMaxFailures;
    } else if ((rounds_shrink_ ? source.base : source.gives_after()) <=
               std::max(meta_.index, log_to)) {
      return std::pair(*snapshot_, meta_);
    } else {
      slots_.widen();
    }
    resume(true);
  }
  if (slots_.used() == 0 && context_.due(next_listing_))
    slots_.fetch(source_, wire::ListingChunk{round_});
  return std::nullopt;
}

}  // namespace tessera::transfers
