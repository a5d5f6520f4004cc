#include "tessera/replication/replica/applier.h"

#include "tessera/base/check.h"
#include "tessera/base/hooks.h"

namespace tessera::replica {
namespace {

// Enough to keep the apply thread busy. Short batches let the first replies leave early.
constexpr size_t kMaxBatches = 8;
constexpr size_t kBatchBytes = 64 * kKiB;
constexpr uint64_t kMaxUnsyncedBytes = 48 * kMiB;
// A small budget may hold less than the shortest round of a snapshot, and must not keep a peer from
// ever catching up.
constexpr Duration kLongLag = 5s;
constexpr size_t kKeptForALongLag = 64 * kMiB;

uint64_t nearly_all(uint64_t budget) { return budget - budget / 16; }

// As far as the log still has it.
EraEnd end_of_era(const consensus::RaftLog& log, Index last) {
  const uint64_t era = log.chain_at(last).era;
  if (era == 0) return {};
  EraEnd end{last};
  while (end.first > log.base() && lead(last, end.first) + 1 < EraEnd::kMaxEntries &&
         log.chain_at(end.first - 1).era == era) {
    end.first = end.first - 1;
  }
  for (Index at = end.first; at <= last; ++at) {
    end.hashes.push_back(static_cast<uint16_t>(log.chain_at(at).hash));
  }
  return end;
}

}  // namespace

class Applier::Batch final : public Job {
 public:
  explicit Batch(Applier& applier) : applier_(applier) {}

  void add(consensus::EntryPtr entry, uint64_t answered_here) {
    work_.emplace_back(std::move(entry), answered_here);
  }
  [[nodiscard]] bool awaited() const override {
    return std::ranges::any_of(work_, [](const auto& work) { return work.second != 0; });
  }
  bool run(Service& service) override {
    applied_.reserve(work_.size());
    for (const auto& [entry, answered_here] : work_) {
      applied_.push_back(replies::apply_entry(service, entry, answered_here));
    }
    awaits_time_ = service.awaits_time();
    wants_steps_ = service.wants_steps();
    return false;
  }
  void fetch() override {}
  void finish() override {
    applier_.context_.awaits_time = awaits_time_;
    applier_.context_.wants_steps = wants_steps_;
    applier_.on_applied(std::move(applied_));
  }

 private:
  Applier& applier_;
  std::vector<std::pair<consensus::EntryPtr, uint64_t>> work_;
  std::vector<replies::AppliedEntry> applied_;
  std::optional<UnixMs> awaits_time_;
  bool wants_steps_ = false;
};

Applier::Applier(peers::Context& context, const peers::Roster& roster, peers::Post& post,
                 consensus::RaftLog& log, replies::Keeping& keeping, replies::Duty& duty,
                 Agreement& agreement, Log& disk, Machine& machine, Snapshots& snapshots,
                 transfers::Spill& spill, const CheckpointMeta& checkpoint)
    : context_(context),
      roster_(roster),
      post_(post),
      log_(log),
      keeping_(keeping),
      duty_(duty),
      agreement_(agreement),
      disk_(disk),
      machine_(machine),
      snapshots_(snapshots),
      spill_(spill),
      dispatched_(checkpoint),
      applied_(checkpoint.index),
      checkpointed_(checkpoint.index),
      trimmed_for_(std::min(log.base(), checkpoint.index)) {
  on_state_loaded();
}

void Applier::on_state_loaded() {
  context_.unmarked_gap_from =
      machine_.needs_gap_unmarked() ? std::optional(dispatched_.time) : std::nullopt;
  notice_hollow();
}

void Applier::notice_hollow() {
  context_.hollow = applied_ < log_.base();
  if (context_.hollow) context_.wants_steps = false;  // The service would never take it back.
  if (context_.hollow && !hollow_budget_) hollow_budget_.emplace(context_, log_, keeping_, disk_);
  if (context_.hollow || !hollow_budget_) return;
  TESSERA_MARK("hollow no more");
  hollow_budget_->let_go_through(applied_);
  hollow_budget_.reset();
}

std::optional<Stamp> Applier::state_stamp() const {
  if (installing_) return std::nullopt;
  return Stamp{position_of(dispatched_.index, kAfterEntry), dispatched_.time};
}

uint64_t Applier::log_room() const {
  const LogUsage usage = disk_.usage();
  return std::min(room_in_budget(usage), disk_pace_.room(usage));
}

uint64_t Applier::room_in_budget(const LogUsage& usage) const {
  const uint64_t budget = context_.settings.log_bytes;
  if (usage.unsynced_bytes >= std::min(kMaxUnsyncedBytes, budget / 4)) return 0;
  if (hollow_budget_) return hollow_budget_->room(usage.used_bytes);
  // The budget gives way when no checkpoint could free anything.
  const bool gives_way = checkpointed_ >= context_.commit || past_solid();
  return usage.used_bytes < nearly_all(budget) || gives_way ? UINT64_MAX : 0;
}

void Applier::dispatch() {
  for (timed_ = std::max(timed_, log_.base()); timed_ < context_.commit;) {
    log_.at(++timed_)->times.committed = context_.now;
  }
  // A checkpoint must never reach the disk before the term in which its entries committed.
  if (installing_ || hollow_budget_ || !log_.vote_synced() || !context_.due(paused_until_)) return;
  while (batches_ < kMaxBatches && dispatched_.index < context_.commit) {
    auto batch = std::make_unique<Batch>(*this);
    for (size_t bytes = 0; bytes < kBatchBytes && dispatched_.index < context_.commit;) {
      const consensus::EntryPtr& entry = log_.at(++dispatched_.index);
      dispatched_.term = entry->term;
      dispatched_.time = entry->time;
      dispatched_.format = log_.format_at(entry->index);
      if (std::exchange(dispatched_.chain, entry->chain).era != entry->chain.era) {
        dispatched_.begin_era({entry->index, entry->chain.era, entry->term},
                              end_of_era(log_, entry->index - 1));
      }
      if (!entry->ballots.empty()) {
        std::vector<Election>& elections = dispatched_.elections;
        if (elections.size() == CheckpointMeta::kMaxElections) elections.erase(elections.begin());
        elections.push_back({entry->term, entry->ballots});
      }
      if (entry->membership) dispatched_.membership = *entry->membership;
      batch->add(entry, duty_.share_of(*entry));
      bytes += entry->memory_bytes();
    }
    ++batches_;
    machine_.submit(std::move(batch));
  }
}

void Applier::read_ahead() {
  if (batches_ == 0) return;
  read_through_ = std::min(std::max({read_through_, applied_, log_.base()}), log_.last());
  while (machine_.wants_read_ahead() && read_through_ < log_.last()) {
    const consensus::HeldEntry& entry = *log_.at(++read_through_);
    for (const bodies::BodyPtr& body : entry.held) {
      wire::CoreReader reader(body->content.core(), body->ref.origin.from_operator, entry.format());
      for (Request request; reader.next(request);) {
        if (request.kind != RequestKind::kRead) machine_.read_ahead(request);
      }
    }
  }
}

void Applier::on_applied(std::vector<replies::AppliedEntry> entries) {
  --batches_;
  for (replies::AppliedEntry& applied : entries) {
    TESSERA_CHECK(applied.entry->index == applied_ + 1 && applied_ < context_.commit);
    applied_ = applied.entry->index;
    // A replay is no queue that a smaller load would shorten, and another replica may be done.
    const bool queued = batches_ > 0 && applied.entry->live;
    wait_ = queued ? context_.now - applied.entry->times.committed : 0us;
    agreement_.on_applied(applied_, applied.state);
    context_.counters.requests_applied += applied.requests;
    for (const wire::BodyRef& body : applied.entry->bodies) {
      if (body.shape.extra_size > 0) ++context_.counters.payloads_ordered;
    }
    for (const bodies::BodyPtr& body : applied.entry->held) {
      const wire::Shed shed = body->demand.shed;
      context_.counters.requests_shed += shed.calls;
      if (shed.calls > 0) shed_[shed.tag] += shed.calls;
    }
    duty_.on_applied(std::move(applied));
  }
}

// A hollow replica can only use a snapshot that reaches its log.
bool Applier::peer_needs_checkpoint() const {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const wire::Status& peer = roster_[id].status;
    if (peer.hollow() && checkpointed_ < peer.base && peer.base <= dispatched_.index) return true;
  }
  return false;
}

bool Applier::checkpoint_due() {
  if (checkpointing_ || installing_ || dispatched_.index <= checkpointed_) return false;
  if (context_.in_doubt) return false;  // So a restart can still undo a fault in memory.
  const uint64_t used = disk_.usage().used_bytes;
  return rhythm_.is_due(used) || hollow_budget_ || peer_needs_checkpoint() ||
         (used >= nearly_all(context_.settings.log_bytes) && !past_solid()) ||
         !waiting_for_checkpoint_.empty();
}

void Applier::on_checkpoint(Index index) {
  checkpointed_ = index;
  rhythm_.on_trimmed(disk_.usage().used_bytes);
  trim_log();
}

// After a restart here, only the disk can spare a lagging peer a snapshot, and a quorum may need
// it.
bool Applier::peer_needs_old_log() const {
  if (eraser_.awaits_trim()) return false;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const Index commit = roster_[id].status.commit;
    if (commit >= trimmed_for_ && commit < checkpointed_) return true;
  }
  return false;
}

void Applier::trim_log() {
  if (trimmed_for_ == checkpointed_ || past_solid()) return;
  if (peer_needs_old_log() && disk_.usage().used_bytes < context_.settings.log_bytes / 4 * 3) {
    return TESSERA_MARK("log kept for a lagging peer");
  }
  TESSERA_CHECK(checkpointed_ <= context_.commit);
  trimmed_for_ = checkpointed_;
  log_.save_solid();
  // The checkpoint's own entry stays, so that recovery can tell that the log follows on from it.
  disk_.trim(checkpointed_ - 1);
  rhythm_.on_trimmed(disk_.usage().used_bytes);
}

void Applier::when_checkpointed(std::function<void()> durable) {
  waiting_for_checkpoint_.emplace_back(context_.commit, std::move(durable));
}

bool Applier::install(Snapshot snapshot, CheckpointMeta meta, std::function<void(bool)> done) {
  if (checkpointing_ || batches_ > 0) return false;
  installing_ = true;
  snapshots_.install(std::move(snapshot),
                     [this, meta = std::move(meta), done = std::move(done)](bool whole) {
                       installing_ = false;
                       if (whole) {
                         context_.observer.note("installed a snapshot");
                         TESSERA_MARK("snapshot installed");
                         ++context_.counters.snapshots_installed;
                         log_.restart(meta, false);
                         dispatched_ = meta;
                         applied_ = meta.index;
                         on_checkpoint(meta.index);
                         on_state_loaded();
                       }
                       done(whole);
                     });
  return true;
}

bool Applier::skip_to(const CheckpointMeta& point) {
  if (batches_ > 0 && !log_.reaches(point)) {
    // The leader offers it again, and by then no new batch must be in the way.
    paused_until_ = context_.now + context_.settings.election_timeout;
    return false;
  }
  log_.skip_to(point);
  notice_hollow();
  if (hollow_budget_ && !installing_) hollow_budget_->make_room(point.index);
  return true;
}

bool Applier::keep_free(uint64_t bytes) {
  return !hollow_budget_ ||
         hollow_budget_->keep_free(bytes, snapshots_.free_bytes(), disk_.usage().used_bytes);
}

// Entries stay back to the checkpoint and the solid commit, so that the log can always follow a
// snapshot or a foothold.
void Applier::forget_entries() {
  const size_t budget = context_.settings.retained_bytes;
  Index asked = checkpointed_;
  for (ReplicaId id = 0; id < context_.slots(); ++id) {
    const wire::Status& peer = roster_[id].status;
    if (id == context_.id || !roster_.heard_lately(id)) continue;
    // A catch-up ends short of the commit, and leaves the rest to the leader's stream. A peer that
    // has just missed this log would go on missing it if the log's start kept moving.
    const Index needs = peer.catching_up ? peer.keep_after : peer.commit;
    const bool in_reach = lead(spill_.base(), needs) <= context_.settings.catch_up_entries;
    if (!peer.catching_up && (needs >= checkpointed_ || !in_reach)) continue;
    last_lag_ = context_.now;
    if (in_reach || needs == Index{}) asked = std::min(asked, needs);
  }
  // A peer that has only just caught up may be behind again at the next checkpoint.
  if (context_.now > last_lag_ + roster_.word_lasts()) nobody_lagged_ = context_.now;
  const size_t most =
      std::max(3 * budget, context_.now > nobody_lagged_ + kLongLag ? kKeptForALongLag : 0);
  while (log_.base() < std::min({checkpointed_, applied_, context_.solid}) &&
         log_.memory_bytes() > budget) {
    if (!spill_.wants_oldest()) {
      if (log_.base() >= asked && log_.memory_bytes() <= most) break;
    } else if (!spill_.busy()) {
      spill_.take_oldest();
    } else if (log_.memory_bytes() <= most + context_.settings.log_bytes) {
      break;  // A checkpoint frees up to a whole log at once.
    }
    log_.forget_oldest();
  }
}

void Applier::poll() {
  if (hollow_budget_) hollow_budget_->poll();
  disk_pace_.poll(disk_.usage(), checkpointing_ ? context_.now - rhythm_.began() : 0us);
  read_ahead();
  dispatch();
  trim_log();
  if (!installing_ && !hollow_budget_) eraser_.poll(trimmed_for_);
  if (checkpoint_due()) {
    checkpointing_ = true;
    log_.save_solid();
    rhythm_.on_began();
    machine_.checkpoint(encode_meta(dispatched_), [this, index = dispatched_.index] {
      checkpointing_ = false;
      ++context_.counters.checkpoints;
      on_checkpoint(index);
    });
  }
  std::erase_if(waiting_for_checkpoint_, [&](auto& waiter) {
    if (waiter.first <= checkpointed_) waiter.second();
    return waiter.first <= checkpointed_;
  });
  forget_entries();
  post_.feedback().members_since = dispatched_.membership.since;
}

}  // namespace tessera::replica
