#include "tessera/replication/transfers/spill.h"

#include "tessera/base/hooks.h"

namespace tessera::transfers {
namespace {

// Covers a slow reboot.
constexpr Duration kLongestAbsence = 15min;
constexpr size_t kSpillWriteBytes = kMiB;
// Their list takes under 100 MiB of memory, and a busy leader needs half an hour to cut them.
constexpr size_t kMostSpilledEntries = 2'000'000;

}  // namespace

std::optional<Index> Spill::need_of(ReplicaId peer) const {
  const wire::Status& status = roster_[peer].status;
  // One that has begun a snapshot gives it up if these entries will do.
  Index need = status.catching_up ? status.keep_after : Index{};
  if (status.last >= base()) need = std::max(status.commit, base());
  // A checkpoint here may free the entries before it has learnt its snapshot's index and said so.
  if (need < base()) need = copying_after_[peer].value_or(need);
  if (need < base()) return std::nullopt;
  // A power cut may take the end of what it has reported.
  return roster_.alive(peer)
             ? need
             : need - std::min<uint64_t>(lead(need, base()), context_.settings.catch_up_entries);
}

bool Spill::is_next_after(ReplicaId peer, Index need) const {
  const ReplicaId place = peer == context_.guest() ? context_.guests_place : peer;
  for (size_t step = 1; step < context_.size(); ++step) {
    const auto id = static_cast<ReplicaId>((place + step) % context_.size());
    if (id == context_.leader) continue;
    if (id == context_.id) return true;
    if (roster_.alive(id) && roster_[id].status.gives_after() <= need) return false;
  }
  return false;
}

bool Spill::fetches(ReplicaId peer) const {
  return roster_[peer].status.catching_up && roster_.heard_lately(peer);
}

bool Spill::has_left(ReplicaId peer) {
  Sighting& last = last_moved_[peer];
  const Index commit = roster_[peer].status.commit;
  if (fetches(peer) || commit != last.commit ||
      (commit >= context_.commit && roster_.alive(peer))) {
    last = {commit, context_.now};
  }
  return context_.now > last.time + kLongestAbsence;
}

void Spill::on_copy_begun(ReplicaId peer) {
  copying_after_[peer] = log_.base();
  next_poll_ = context_.now;
  poll();
}

void Spill::poll() {
  if (file_ == nullptr || context_.now < next_poll_) return;
  next_poll_ = context_.now + context_.settings.heartbeat;
  const ReplicaSet before = std::exchange(served_, 0);
  need_.reset();
  fetched_ = false;
  for (ReplicaId peer = 0; peer < context_.slots(); ++peer) {
    const std::optional<Index> need = need_of(peer);
    if (peer == context_.id || has_left(peer) || !need) continue;
    const wire::Status& status = roster_[peer].status;
    // Nobody could take over then.
    const bool begun = status.catching_up || *need < log_.base();
    if (copying_after_[peer] ||
        (begun ? contains(before, peer) : is_next_after(peer, status.commit))) {
      served_ |= only(peer);
      fetched_ |= fetches(peer);
      need_ = std::min(need_.value_or(*need), *need);
    }
  }
  release_through(need_ && last_ == log_.base() ? *need_ : last_);
}

bool Spill::wants_oldest() const {
  if (!need_ || *need_ > log_.base() || *need_ < base()) return false;
  // For one that is away, a snapshot is far quicker than entries of twice its size.
  return bytes() < file_->capacity() && records_.size() < kMostSpilledEntries &&
         (fetched_ || bytes() < 2 * file_->state_bytes());
}

bool Spill::busy() const { return unwritten_bytes_ >= 4 * kSpillWriteBytes; }

void Spill::take_oldest() {
  if (last_ != log_.base()) release_through(last_);
  TESSERA_MARK("entry spilled");
  last_ = log_.base() + 1;
  const size_t start = unflushed_.size();
  unflushed_.reserve(2 * kSpillWriteBytes);
  Bytes head;
  for_each_record_part(*log_.at(last_), head, [this](ByteView part) { append(unflushed_, part); });
  const ByteView record = ByteView(unflushed_).subspan(start);
  records_.push_back({end_, record.size(), checksum_of(record), log_.term_at(log_.base()),
                      log_.chain_at(log_.base())});
  end_ += record.size();
  if (unflushed_.size() >= kSpillWriteBytes) flush();
}

void Spill::flush() {
  const size_t size = unflushed_.size();
  if (size == 0) return;
  unwritten_bytes_ += size;
  file_->write(end_ - size, std::exchange(unflushed_, {}),
               [this, size] { unwritten_bytes_ -= size; });
}

void Spill::release_through(Index index) {
  const uint64_t kept = lead(last_, index);
  if (kept >= records_.size()) return;
  records_.erase(records_.begin(), records_.end() - static_cast<ptrdiff_t>(kept));
  if (records_.empty()) unflushed_ = Bytes();
  file_->release(end_ - bytes());
}

Bytes Spill::link_before(Index index) const {
  if (index > log_.base()) return encode(log_.term_at(index - 1), log_.chain_at(index - 1));
  return encode(at(index).term_before, at(index).chain_before);
}

void Spill::read(Index first, Index end, std::function<void(ByteView)> done) {
  std::vector<Record> wanted;
  for (Index index = first; index < end; ++index) wanted.push_back(at(index));
  const uint64_t offset = wanted.front().offset;
  const uint64_t size = wanted.back().offset + wanted.back().size - offset;
  if (offset + size > end_ - unflushed_.size()) flush();
  file_->read(
      offset, size, [this, offset, size, wanted, done = std::move(done)](const Bytes& bytes) {
        const auto is_intact = [&](const Record& record) {
          return checksum_of(ByteView(bytes).subspan(record.offset - offset, record.size)) ==
                 record.checksum;
        };
        if (bytes.size() == size && std::ranges::all_of(wanted, is_intact)) return done(bytes);
        TESSERA_MARK("spill damaged");
        release_through(last_);
        done({});
      });
}

}  // namespace tessera::transfers
