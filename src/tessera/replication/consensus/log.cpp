#include "tessera/replication/consensus/log.h"

#include "tessera/base/check.h"
#include "tessera/base/hooks.h"

namespace tessera::consensus {
namespace {

// With no entry to take it along, the commit gets a sync of its own at most this often. A request
// that comes during that sync waits for it.
constexpr Duration kSolidPeriod = 40ms;
// Behind entries that have yet to commit it waits longer, so as not to hold up an election's syncs.
constexpr Duration kStuckTailPatience = 2s;

}  // namespace

bool HeldEntry::has_cores() const {
  return std::ranges::all_of(held, [](const auto& body) { return body->content.has_core(); });
}

size_t HeldEntry::memory_bytes() const {
  size_t bytes = sizeof *this;
  for (const wire::BodyRef& body : bodies) {
    bytes += 2 * sizeof body + sizeof(bodies::Body) + body.shape.core_size;
  }
  return bytes;
}

uint64_t HeldEntry::body_bytes() const {
  uint64_t bytes = 0;
  for (const wire::BodyRef& body : bodies) bytes += body.shape.size();
  return bytes;
}

void HeldEntry::drop_extras() const {
  for (const bodies::BodyPtr& body : held) {
    if (body->index == index) body->content.drop_extra();
  }
}

RaftLog::RaftLog(peers::Context& context, bodies::Pool& pool, Log& disk,
                 const CheckpointMeta& checkpoint)
    : context_(context),
      pool_(pool),
      disk_(disk),
      base_(checkpoint.index),
      base_term_(checkpoint.term),
      base_time_(checkpoint.time),
      base_chain_(checkpoint.chain),
      base_format_(checkpoint.format),
      memberships_{checkpoint.membership},
      synced_(checkpoint.index) {
  context_.commit = checkpoint.index;
  vote_.receipts.resize(checkpoint.membership.size());
  publish();
}

CheckpointMeta RaftLog::point_at(Index index) const {
  const auto later = std::ranges::upper_bound(memberships_, index, {}, &Membership::since);
  return {index,
          term_at(index),
          time_at(index),
          later == memberships_.begin() ? *later : *std::prev(later),
          chain_at(index),
          {},
          {},
          format_at(index)};
}

bool RaftLog::disputes(Term term, const std::vector<Ballot>& ballots) const {
  if (ballots.empty() || TESSERA_PLANTED("ballots_unchecked")) return false;
  if (!holding().disputes(term, ballots) && !given_up_.disputes(term, ballots)) return false;
  TESSERA_MARK("election disputed");
  return true;
}

bool RaftLog::contradicts(Index index, const wire::Entry& entry) const {
  return contradicts(index, entry.term, entry.chain) || disputes(entry.term, entry.ballots);
}

bool RaftLog::contradicts(const CheckpointMeta& history) const {
  return history.excludes(context_.commit, chain_at(context_.commit)) ||
         history.has_rival(term_at(last()), chain_at(last())) ||
         std::ranges::any_of(history.elections, [this](const Election& election) {
           return disputes(election.term, election.ballots);
         });
}

void RaftLog::note_giving_up() {
  if (end() > given_up_.end) given_up_ = holding();
}

EntryPtr RaftLog::hold(wire::Entry entry, Index index, bool live) {
  auto made = std::make_shared<HeldEntry>(HeldEntry{std::move(entry), index, {}, live});
  made->times.named = context_.now;
  if (made->membership) made->membership->since = index;
  made->held.reserve(made->bodies.size());
  for (const wire::BodyRef& ref : made->bodies) made->held.push_back(pool_.name(ref, index));
  return made;
}

EntryPtr RaftLog::hold(wire::StoredEntry stored, Index index) {
  EntryPtr entry = hold(std::move(stored.entry), index, false);
  for (size_t i = 0; i < stored.cores.size(); ++i) {
    if (!entry->held[i]->content.has_core()) {
      pool_.fill(entry->held[i], 0, stored.cores[i], /*checked_core=*/true);
    }
  }
  return entry;
}

void RaftLog::release(const HeldEntry& entry) {
  for (const bodies::BodyPtr& body : entry.held) pool_.unname(body);
}

void RaftLog::truncate_from(Index index) {
  TESSERA_CHECK(index > context_.commit && index <= last() + 1);
  if (index > last()) return;
  TESSERA_MARK("log truncated");
  note_giving_up();
  while (last() >= index) {
    memory_bytes_ -= entries_.back()->memory_bytes();
    bodies_truncated_ += entries_.back()->held.size();
    release(*entries_.back());
    entries_.pop_back();
  }
  // Syncs still under way prove nothing about the entries that take these places.
  while (!unsynced_.empty() && unsynced_.back().index >= index) {
    TESSERA_MARK("unsynced entry overwritten");
    unsynced_.pop_back();
  }
  synced_ = std::min(synced_, last());
  while (memberships_.size() > 1 && memberships_.back().since >= index) memberships_.pop_back();
  publish();
}

void RaftLog::push(const EntryPtr& entry) {
  truncate_from(entry->index);
  TESSERA_CHECK(entry->term >= term_at(last()));
  TESSERA_CHECK(entry->format() == 1 || entry->chain.hash == entry->hash_after(chain_at(last())));
  entries_.push_back(entry);
  memory_bytes_ += entry->memory_bytes();
  context_.format = format_at(last());
  if (entry->membership) {
    memberships_.push_back(*entry->membership);
    publish();
  }
}

void RaftLog::append(const EntryPtr& entry) {
  TESSERA_CHECK(entry->has_cores() && entry->term <= context_.term);
  save_solid();  // It shares the entry's sync.
  push(entry);
  entry->times.appended = context_.now;
  Bytes head;
  absl::InlinedVector<ByteView, kMaxBodiesPerEntry + 1> parts;
  for_each_record_part(*entry, head, [&](ByteView part) { parts.push_back(part); });
  const WriteId write = disk_.append(RecordKind::kEntry, entry->index, parts);
  unsynced_.push_back({write, entry->index, context_.now});
  context_.counters.bodies_logged += entry->held.size();
}

void RaftLog::load(const EntryPtr& entry) {
  push(entry);
  synced_ = entry->index;
}

void RaftLog::load_covered(std::deque<EntryPtr> entries) {
  if (entries.empty()) return;
  TESSERA_CHECK(entries_.empty() && entries.back()->index == base_);
  base_ = entries.front()->index - 1;
  entries_ = std::move(entries);
  for (const EntryPtr& entry : entries_) memory_bytes_ += entry->memory_bytes();
  forget_oldest();
}

void RaftLog::load_vote(const wire::VoteRecord& record, Index solid) {
  vote_ = record;
  vote_.receipts.resize(context_.size());
  solid_saved_ = std::min(solid, last());
  const Index commit = std::min(receipt(context_.id).index, last());
  context_.commit = std::max({context_.commit, solid_saved_, commit});
  raise_solid(solid_saved_);
}

WriteId RaftLog::begin_at(const CheckpointMeta& point, ByteView record) {
  note_giving_up();
  for (const EntryPtr& entry : entries_) {
    if (entry->index > context_.commit) bodies_truncated_ += entry->held.size();
    // Or they would fill the pool, and be ordered again.
    for (const bodies::BodyPtr& body : entry->held) body->committed = true;
    release(*entry);
  }
  entries_.clear();
  unsynced_.clear();
  memory_bytes_ = 0;
  base_ = point.index;
  base_term_ = point.term;
  base_time_ = point.time;
  base_chain_ = point.chain;
  base_format_ = point.format;
  memberships_ = {point.membership};
  publish();
  return disk_.append(RecordKind::kRestart, point.index, {&record, 1});
}

void RaftLog::restart(const CheckpointMeta& checkpoint, bool force) {
  if (force || !reaches(checkpoint)) {
    begin_at(checkpoint, {});
    synced_ = checkpoint.index;
  }
  context_.commit = std::max(context_.commit, checkpoint.index);
  raise_solid({});
}

void RaftLog::skip_to(const CheckpointMeta& point) {
  if (!reaches(point)) {
    synced_ = std::min(synced_, context_.commit);
    const WriteId write = begin_at(point, encode_meta(point));
    unsynced_.push_back({write, point.index, context_.now});
  }
  context_.commit = std::max(context_.commit, point.index);
  raise_solid(point.index);
}

void RaftLog::forget_oldest() {
  TESSERA_CHECK(base_ < context_.commit);
  const EntryPtr entry = std::move(entries_.front());
  entries_.pop_front();
  base_ = entry->index;
  base_term_ = entry->term;
  base_time_ = entry->time;
  base_chain_ = entry->chain;
  base_format_ = entry->format();
  memory_bytes_ -= entry->memory_bytes();
  for (const bodies::BodyPtr& body : entry->held) body->committed = true;
  release(*entry);
  while (memberships_.size() > 1 && memberships_[1].since <= base_) memberships_.pop_front();
}

void RaftLog::publish() {
  context_.membership = memberships_.back();
  context_.format = format_at(last());
}

void RaftLog::raise_solid(Index index) {
  solid_known_ = std::max(solid_known_, index);
  context_.solid = std::min(solid_known_, context_.commit);
}

void RaftLog::raise_receipt(ReplicaId id, const wire::Receipt& receipt) {
  wire::Receipt& held = vote_.receipts[id];
  if (receipt.incarnation == held.incarnation && receipt.index <= held.index) return;
  held = receipt;
  new_receipts_ = true;
}

void RaftLog::save_solid() {
  if (has_news()) write_vote();
}

void RaftLog::poll(const peers::Roster& roster) {
  watch_.note(context_.now, context_.commit, last());
  if (std::exchange(watched_time_, last_time()) != last_time()) watch_.note_new_time();
  watch_.note_clocks(roster, last_time());
  // Under load an entry's sync takes it along first.
  if (!unsynced_.empty() || !has_news()) return;
  const Duration patience = context_.commit == last() ? 0us : kStuckTailPatience;
  if (context_.due(solid_due_ + patience)) write_vote();
}

WriteId RaftLog::write_vote() {
  solid_saved_ = context_.solid;
  new_receipts_ = false;
  solid_due_ = context_.now + kSolidPeriod;
  const Bytes record = wire::encode_vote(vote_, context_.pledged);
  const ByteView part = record;
  return disk_.append(RecordKind::kVote, solid_saved_, {&part, 1});
}

void RaftLog::save_vote(const wire::StoredVote& vote) {
  const wire::StoredVote last = std::exchange(vote_.vote, vote);
  TESSERA_CHECK(vote.term > last.term || (vote.term == last.term && last.voted_for == kNoReplica));
  vote_write_ = write_vote();
}

void RaftLog::save_stays(std::vector<wire::Stay> stays) {
  std::swap(vote_.stays, stays);
  replaced_stays_.emplace_back(write_vote(), std::move(stays));
}

void RaftLog::on_synced(WriteId write, Duration mark_wait) {
  TESSERA_CHECK(write >= synced_write_);
  synced_write_ = write;
  std::erase_if(replaced_stays_, [write](const auto& stays) { return stays.first <= write; });
  if (unsynced_.empty() || unsynced_.front().write > write) return;
  sync_time_ = context_.now - unsynced_.front().since;
  for (; !unsynced_.empty() && unsynced_.front().write <= write; unsynced_.pop_front()) {
    synced_ = unsynced_.front().index;
    if (synced_ <= base_) continue;
    at(synced_)->times.log_synced = context_.now - mark_wait;
    at(synced_)->times.synced = context_.now;
  }
}

}  // namespace tessera::consensus
