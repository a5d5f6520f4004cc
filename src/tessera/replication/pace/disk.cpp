#include "tessera/replication/pace/disk.h"

namespace tessera::pace {
namespace {

// Where the disk is slow to answer, the backlog may take this many times as long as a small write
// and its sync, so that the disk mostly writes.
constexpr int kLatenciesPerBacklog = 4;
// A sound disk has written a checkpoint by then, however heavy the load.
constexpr Duration kLongCheckpoint = 1s;
// Each follower begins a checkpoint of its own within this time, and so shows if its disk is any
// quicker.
constexpr Duration kTimeToCompare = 12s;
// A disk that has finished no write for this long is stuck, and not just slow.
constexpr Duration kLongestWrite = 500ms;
// The log is still at its disk's pace if it has had to wait this lately.
constexpr Duration kHoldLasts = 2s;
// A follower's disk counts as slow for this many times as long as its log has waited. So an
// overload is remembered from one checkpoint to the next, and a hiccup is not.
constexpr int kSlowPerWait = 8;
constexpr Duration kIdleSync = Disk::kBacklog / 8;

}  // namespace

// The log and the checkpoint that frees it share the disk. So the log leaves the checkpoint the
// more of it, the less room it has left. Otherwise it would fill up, and stop until that has ended.
void Disk::rest(Duration wrote_for, uint64_t used_bytes) {
  const double used = static_cast<double>(used_bytes) / context_.settings.log_bytes;
  if (used <= 0.5) return;
  const double times = (used - 0.5) / std::max(15.0 / 16 - used, 0.01);
  const auto time = std::chrono::duration_cast<Duration>(wrote_for * times);
  rests_until_ = std::min(std::max(rests_until_, context_.now) + time, context_.now + kLongestRest);
}

// Only the end of a checkpoint frees room, and a full log answers nobody. So once checkpoints have
// proved slow, the log spends its last eighth at a rate that would last as long again. The group
// then sheds its excess. A leader that is `alone` in that lets its log fill, and hands over.
void Disk::ration(uint64_t used_bytes, Duration checkpoint_for, bool alone) {
  const Instant now = context_.now;
  const Duration elapsed = std::min(now - std::exchange(rationed_at_, now), kBacklog);
  if (checkpoint_for < checkpoint_for_) last_checkpoint_ = checkpoint_for_;
  checkpoint_for_ = checkpoint_for;
  if (checkpoint_for > 0us) checkpoint_seen_ = now;
  const Duration lasts = std::max(checkpoint_for, last_checkpoint_);
  const uint64_t from = context_.settings.log_bytes / 16 * 13;
  const uint64_t full = context_.settings.log_bytes / 16 * 15;
  // The next checkpoint begins a turn after the last.
  if (alone || lasts < kLongCheckpoint / 2 || checkpoint_seen_ < now - kBacklog ||
      used_bytes >= full) {
    allowed_bytes_ = UINT64_MAX;
    return;
  }
  const auto earned = [&](Duration time) {
    return static_cast<uint64_t>((full - used_bytes) * (1.0 * time / lasts));
  };
  const uint64_t most = std::max(from, used_bytes + earned(kBacklog));
  allowed_bytes_ = std::min(std::min(allowed_bytes_, most) + earned(elapsed), most);
  // An entry may overdraw it by far, and must still be followed by another soon.
  allowed_bytes_ =
      std::max(allowed_bytes_, used_bytes - std::min(used_bytes, earned(kLongestRest)));
  if (allowed_bytes_ <= used_bytes) context_.wake_at(now + kBacklog / 10);
}

// A follower's disk is quick enough if its log takes all that it is sent, however long a sync is.
// One that is no quicker than the leader's shows that as soon as the leader lets it run ahead.
bool Disk::others_are_quick() {
  const Instant now = context_.now;
  const Duration passed = now - std::exchange(compared_at_, now);
  ReplicaSet quick = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (!roster_.alive(id)) continue;
    Instant& until = slow_until_[id];
    if (roster_[id].status.log_full) {
      until = std::clamp(until + kSlowPerWait * passed, now + kHoldLasts, now + kTimeToCompare);
    }
    if (now >= until) quick |= only(id);
  }
  return context_.membership.is_quorum(quick & context_.others());
}

// A log that is held back passes its entries on in bursts, each of which takes its own disk tens of
// milliseconds. A disk that syncs every one at once is far quicker, even than twice this one.
bool Disk::others_are_idle() {
  const Instant now = context_.now;
  ReplicaSet idle = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const wire::Status& status = roster_[id].status;
    if (filled_at_ < now - kLongestWrite || !roster_.alive(id) || status.log_full ||
        Duration(status.strain_us) > kIdleSync) {
      idle_since_[id] = now;
    }
    if (now > idle_since_[id] + kHoldLasts) idle |= only(id);
  }
  return context_.membership.is_quorum(idle & context_.others());
}

void Disk::poll(const LogUsage& usage, Duration checkpoint_for) {
  const LogUsage before = std::exchange(seen_, usage);
  if (checkpoint_for == 0us) latency_alone_ = usage.write_latency;
  // A write that waits behind this replica's own checkpoint shows a disk that is full.
  const Duration latency = std::min(usage.write_latency, std::max(latency_alone_, kBacklog / 2));
  if (const Duration wrote_for = usage.writing_time - before.writing_time; wrote_for > 0us) {
    // One slow sync is only a hiccup.
    const Duration sync_time = std::min(usage.last_sync_time, before.last_sync_time);
    const Duration backlog = std::max(kBacklog, kLatenciesPerBacklog * (latency + sync_time));
    const uint64_t bytes = usage.written_bytes - before.written_bytes;
    // A short write is mostly latency, so it shows only how quick the disk is at least.
    const bool is_short = wrote_for < std::max(LogUsage::kShortWrite, 3 * latency);
    const uint64_t least = is_short ? backlog_bytes_ : kLeastBacklogBytes;
    backlog_bytes_ = std::max<uint64_t>(bytes * backlog / wrote_for, least);
    wrote_at_ = context_.now;
    if (checkpoint_for > kLongCheckpoint) rest(wrote_for, usage.used_bytes);
  }
  if (usage.unwritten_bytes >= backlog_bytes_) filled_at_ = context_.now;
  if (checkpoint_for == 0us) rests_until_ = Instant::min();
  if (rests_until_ > context_.now) context_.wake_at(rests_until_);
  // A leader whose disk alone is slow lets the others run ahead, and then hands over. During its
  // checkpoint it cannot tell that at first, unless their disks are all but idle.
  const bool may_be_as_quick = checkpoint_for > 0us && checkpoint_for < kTimeToCompare;
  const bool have_room = others_are_quick();
  const bool quick = have_room && !may_be_as_quick;
  ration(usage.used_bytes, checkpoint_for, context_.leads() && have_room);
  const bool idle = others_are_idle();
  in_force_ = !context_.leads() || !(quick || idle);
  if (room(usage) == 0) held_back_at_ = context_.now;
  context_.at_disks_pace = in_force_ && context_.now < held_back_at_ + kHoldLasts &&
                           context_.now < wrote_at_ + kLongestWrite;
}

uint64_t Disk::room(const LogUsage& usage) const {
  if (!in_force_) return UINT64_MAX;
  if (context_.now < rests_until_) return 0;
  return std::min(backlog_bytes_ - std::min(backlog_bytes_, usage.unwritten_bytes),
                  allowed_bytes_ - std::min(allowed_bytes_, usage.used_bytes));
}

}  // namespace tessera::pace
