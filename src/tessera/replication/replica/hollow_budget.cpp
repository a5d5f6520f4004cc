#include "tessera/replication/replica/hollow_budget.h"

#include "tessera/base/hooks.h"

namespace tessera::replica {
namespace {

// Parts of the log's budget: what may be used at once, and in each second, on top of what is
// fetched.
constexpr uint64_t kFirstShare = 2;
constexpr uint64_t kSecondsShare = 32;
// Covers an install. A snapshot that has stopped for longer must not let the log fill the disk.
constexpr Duration kLongestWait = 30s;
// Under full load, half of the paced memory goes in this time, and three quarters in thrice that.
constexpr Duration kHalfTime = 60s;

}  // namespace

HollowBudget::HollowBudget(peers::Context& context, consensus::RaftLog& log,
                           replies::Keeping& keeping, const Log& disk)
    : context_(context),
      log_(log),
      keeping_(keeping),
      allowance_(disk.usage().used_bytes + context.settings.log_bytes / kFirstShare),
      fetched_(context.counters.transfer_bytes_in),
      fetched_at_(context.now),
      polled_(context.now),
      unpaced_(consensus::unpaced_memory(context.settings)),
      memory_seen_(log.memory_bytes()),
      paused_until_(context.now) {}

uint64_t HollowBudget::room(uint64_t used_bytes) const {
  if (disk_is_short_) return 0;
  if (context_.catching_up) return UINT64_MAX;  // What it fetches adds to its allowance.
  const uint64_t on_disk = std::max(allowance_, used_bytes) - used_bytes;
  const uint64_t memory = log_.memory_bytes();
  if (memory < unpaced_) return std::min(on_disk, unpaced_ - memory);
  if (memory > memory_seen_ || memory >= 2 * unpaced_ || context_.now < paused_until_) return 0;
  return std::min<uint64_t>(on_disk, 1);  // One entry, and then a pause for it.
}

bool HollowBudget::keep_free(uint64_t snapshot_bytes, uint64_t free_bytes, uint64_t used_bytes) {
  const uint64_t budget = context_.settings.log_bytes;
  // The snapshot may grow, and `free_bytes` comes late. The log goes on only with room to spare, or
  // it would keep taking the slots from the snapshot.
  const uint64_t margin = disk_is_short_ ? budget : budget / 2;
  // Every disk has room for the log's ordinary budget.
  disk_is_short_ =
      used_bytes > budget && free_bytes - std::min(free_bytes, snapshot_bytes) < margin;
  if (disk_is_short_) TESSERA_MARK("log leaves the disk to a snapshot");
  return !disk_is_short_;
}

// The rate falls with the square of the room that is left, so that room lasts however long the
// snapshot takes. A restart does not renew it.
void HollowBudget::pace_memory() {
  const uint64_t memory = log_.memory_bytes();
  const uint64_t before = std::max(std::exchange(memory_seen_, memory), unpaced_);
  // Committed entries, fetched or sent, have been paced by the replica that let them commit.
  const bool committed = context_.catching_up || context_.commit >= log_.last();
  if (memory > before && memory < 2 * unpaced_ && !committed) {
    const auto time_to_reach = [this](uint64_t bytes) {
      return kHalfTime * (static_cast<double>(unpaced_) / (2 * unpaced_ - bytes));
    };
    paused_until_ =
        context_.now + std::chrono::ceil<Duration>(time_to_reach(memory) - time_to_reach(before));
  }
  if (paused_until_ > context_.now) context_.wake_at(paused_until_);
}

void HollowBudget::raise_allowance() {
  const uint64_t per_second = context_.settings.log_bytes / kSecondsShare;
  const uint64_t fetched = context_.counters.transfer_bytes_in;
  if (fetched > fetched_) fetched_at_ = context_.now;
  allowance_ += fetched - std::exchange(fetched_, fetched);
  const Duration elapsed = context_.now - std::exchange(polled_, context_.now);
  if (context_.now < fetched_at_ + kLongestWait)
    allowance_ += per_second * elapsed.count() / Duration(1s).count();
}

void HollowBudget::poll() {
  raise_allowance();
  pace_memory();
  if (commits_.empty() || commits_.back().second < context_.commit) {
    commits_.emplace_back(context_.now, context_.commit);
  }
  // The newest stays, to tell when the commit moves.
  for (; commits_.size() > 1 && context_.now >= commits_.front().first + replies::kCopiesPatience;
       commits_.pop_front()) {
    let_go_through(commits_.front().second);
  }
}

void HollowBudget::make_room(Index foothold) {
  if (log_.memory_bytes() < unpaced_ + unpaced_ / 2 || log_.base() >= foothold) return;
  TESSERA_MARK("foothold moved forward");
  let_go_through(foothold);
  while (log_.base() < foothold) log_.forget_oldest();
}

void HollowBudget::let_go_through(Index index) {
  for (let_go_ = std::max(let_go_, log_.base()); let_go_ < index;) {
    log_.at(++let_go_)->drop_extras();
  }
  keeping_.forget_through(index);
}

}  // namespace tessera::replica
