#include "tessera/host/storage/threaded_log.h"

#include <pthread.h>

#include <utility>

#include "tessera/host/os/clock.h"
#include "tessera/host/storage/file_watch.h"
#include "tessera/host/storage/log_parts.h"

// The mutex guards all the parts but the writer and the mark, which each belong to one thread.
namespace tessera::storage {

ThreadedLog::ThreadedLog(std::shared_ptr<LogParts> parts, Callbacks callbacks)
    : parts_(std::move(parts)),
      callbacks_(std::move(callbacks)),
      segments_folder_(parts_->writer.folder()),
      writer_([this] { run("log-writer", &ThreadedLog::write_until_stopped); }) {
  try {
    marker_ = std::thread([this] { run("log-marker", &ThreadedLog::mark_until_stopped); });
  } catch (...) {
    stop();
    writer_.join();
    throw;
  }
}

ThreadedLog::~ThreadedLog() {
  stop();
  writer_.join();
  marker_.join();
}

WriteId ThreadedLog::append(RecordKind kind, Index index, std::span<const ByteView> parts,
                            SharedBytes tail) {
  const std::lock_guard lock(mutex_);
  return parts_->queue.append(kind, index, parts, std::move(tail));
}

void ThreadedLog::trim(Index through) {
  const std::lock_guard lock(mutex_);
  parts_->queue.trim(through);
}

Index ThreadedLog::wipe() {
  const std::lock_guard lock(mutex_);
  return parts_->queue.wipe();
}

void ThreadedLog::forget_after(Index last) {
  const std::lock_guard lock(mutex_);
  parts_->queue.forget_after(last);
}

LogUsage ThreadedLog::usage() const {
  const std::lock_guard lock(mutex_);
  LogUsage usage = parts_->queue.usage(parts_->durable().tally);
  usage.unwritten_bytes = parts_->queue.usage(parts_->synced.tally).unsynced_bytes;
  usage.written_bytes = parts_->synced.tally.bytes;
  usage.writing_time = writing_time_;
  usage.last_sync_time = last_sync_time_;
  usage.write_latency = write_latency_;
  return usage;
}

void ThreadedLog::flush() {
  std::unique_lock lock(mutex_);
  if (parts_->queue.empty()) return;
  lock.unlock();
  writer_wake_.notify_one();
}

void ThreadedLog::run(const char* name, void (ThreadedLog::*stage)()) {
  pthread_setname_np(pthread_self(), name);
  callbacks_.began();
  try {
    (this->*stage)();
  } catch (const DiskError& error) {
    const std::lock_guard lock(report_mutex_);
    if (stop()) failure_ = error.what();
  }
  // The other thread may have a write under way, so the last one to end tells of a failure.
  const std::lock_guard lock(report_mutex_);
  if (std::exchange(one_has_ended_, true) && failure_) callbacks_.failed(*failure_);
}

void ThreadedLog::write_until_stopped() {
  std::vector<QueuedFrame> frames;
  std::span<QueuedFrame> unwritten;
  // Wiping rests this many times as long as it works, so that it delays few of the log's writes.
  constexpr int kWipingRest = 5;
  using Clock = std::chrono::steady_clock;
  Clock::time_point next_wipe;
  SegmentNumber first_kept = 0;
  PacedCheck older_segments([this] { parts_->writer.check_files(); });
  for (;;) {
    bool mark_goes_along = false;
    {
      std::unique_lock lock(mutex_);
      const auto has_work = [&] {
        return stopped_ || !frames.empty() || !parts_->queue.empty() ||
               first_kept < parts_->marked.end.first_segment;
      };
      if (parts_->writer.has_to_wipe()) {
        writer_wake_.wait_until(lock, next_wipe, has_work);
      } else {
        writer_wake_.wait(lock, has_work);
      }
      if (stopped_) return;
      if (unwritten.empty()) {
        parts_->queue.exchange(frames);
        unwritten = frames;
      }
      first_kept = parts_->marked.end.first_segment;
      mark_goes_along = parts_->offer_to_mark(unwritten);
    }
    if (mark_goes_along) marker_wake_.notify_one();
    parts_->writer.release_before(first_kept);
    if (parts_->writer.has_to_wipe() && Clock::now() >= next_wipe) {
      const Clock::time_point began = Clock::now();
      parts_->writer.wipe_piece();
      next_wipe = Clock::now() + (Clock::now() - began) * kWipingRest;
    }
    if (!unwritten.empty()) unwritten = unwritten.subspan(write_part(unwritten, older_segments));
  }
}

// A large write is slow both on a disk that is full and on one that only answers late. A small one
// tells them apart. One quick answer among late ones is luck, so the result falls slowly.
Duration ThreadedLog::time_latency(size_t bytes, Duration took) {
  constexpr size_t kSmallWriteBytes = 64 * kKiB;
  constexpr int kRestPerSmallWrite = 16;
  constexpr Duration kLongestRest = 2s;
  const auto time_small_write = [this] {
    const Instant began = os::now();
    parts_->writer.write_end_again();
    return os::now() - began;
  };
  const bool is_small = bytes <= kSmallWriteBytes;
  const bool is_news =
      took >= LogUsage::kShortWrite && (!is_small || took > write_latency_ * 5 / 4);
  Duration latency = is_small ? std::min(took, write_latency_) : write_latency_;
  if (is_news && os::now() >= next_small_write_) {
    // The first may meet a hiccup, or a throttle that makes each write pay for the one before.
    const Duration first = is_small ? took : time_small_write();
    latency =
        first < LogUsage::kShortWrite ? first : std::min(time_small_write(), std::max(first, took));
    if (!is_small) paid_ahead_ = std::max(first - latency, 0us);
    next_small_write_ = os::now() + std::min(kRestPerSmallWrite * latency, kLongestRest);
  }
  return std::max(latency, write_latency_ * 3 / 4);
}

size_t ThreadedLog::write_part(std::span<QueuedFrame> frames, PacedCheck& older_segments) {
  // Commits go on while a slow disk works off a burst. Slow syncs are not made more frequent.
  constexpr Duration kLongestPart = 100ms;
  const Instant began = os::now();
  const Instant part_ends = began + std::max(kLongestPart, 2 * last_sync_time_);
  size_t count = 0;
  size_t bytes = 0;
  // The writer syncs before it begins a segment in any case.
  do {
    parts_->writer.write(frames[count]);
    bytes += frames[count].size;
  } while (++count < frames.size() && frames[count].segment == frames[0].segment &&
           os::now() < part_ends);
  const Duration took = os::now() - began;
  const Duration wrote_for = took + std::exchange(paid_ahead_, {});
  const Duration latency = time_latency(bytes, took);
  const Instant written = os::now();
  const Progress synced = parts_->writer.sync();
  const Duration sync_time = os::now() - written;
  older_segments.run_if_due(segments_folder_.has_changed());
  std::unique_lock lock(mutex_);
  parts_->synced = synced;
  synced_at_ = os::now();
  writing_time_ += wrote_for;
  write_latency_ = latency;
  last_sync_time_ = sync_time;
  const bool mark_is_due = parts_->mark_is_due();
  lock.unlock();
  if (mark_is_due) marker_wake_.notify_one();
  report({});
  return count;
}

void ThreadedLog::mark_until_stopped() {
  for (;;) {
    std::unique_lock lock(mutex_);
    marker_wake_.wait(lock, [&] { return stopped_ || parts_->mark_is_due(); });
    if (stopped_) return;
    const MarkMove move = parts_->take_move();
    const Instant synced_before = synced_at_;
    lock.unlock();
    parts_->mark.move_to(move.synced, move.next);
    lock.lock();
    const Progress before = std::exchange(parts_->marked, move.covered);
    const Duration wait = os::now() - (move.next.empty() ? synced_before : synced_at_);
    lock.unlock();
    report(wait);
    if (before.end.first_segment < move.synced.first_segment) writer_wake_.notify_one();
  }
}

void ThreadedLog::report(Duration mark_wait) {
  const std::lock_guard in_order(report_mutex_);
  std::unique_lock lock(mutex_);
  const std::optional<WriteId> news = stopped_ ? std::nullopt : parts_->take_news();
  lock.unlock();
  if (news) callbacks_.synced(*news, mark_wait);
}

bool ThreadedLog::stop() {
  const std::lock_guard lock(mutex_);
  writer_wake_.notify_one();
  marker_wake_.notify_one();
  return !std::exchange(stopped_, true);
}

}  // namespace tessera::storage
