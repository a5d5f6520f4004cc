#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "tessera/base/time.h"
#include "tessera/host/os/file_stamps.h"
#include "tessera/replication/ports/log.h"

namespace tessera::storage {

class PacedCheck;
struct LogParts;
struct QueuedFrame;

// The server's log. One thread writes and syncs segments, while another moves the mark.
class ThreadedLog final : public Log {
 public:
  // Both run on the log's own threads, and must be quick.
  struct Callbacks {
    // Every record up to this one is durable. It only grows. The mark took `mark_wait` longer than
    // the log.
    std::function<void(WriteId, Duration mark_wait)> synced;
    // At most once. The log takes no further step, and the replica must stop.
    std::function<void(std::string error)> failed;
    // The first thing that each of its threads does.
    std::function<void()> began = [] {};
  };

  ThreadedLog(std::shared_ptr<LogParts> parts, Callbacks callbacks);
  // Waits for the disk calls under way, and drops what is still queued.
  ~ThreadedLog() override;

  using Log::append;
  WriteId append(RecordKind kind, Index index, std::span<const ByteView> parts,
                 SharedBytes tail) override;
  void trim(Index through) override;
  Index wipe() override;
  void forget_after(Index last) override;
  [[nodiscard]] LogUsage usage() const override;

  // Call after each poll. Only this wakes an idle writer, so that one turn's records share a sync.
  void flush();

 private:
  void run(const char* name, void (ThreadedLog::*stage)());
  void write_until_stopped();
  // Writes and syncs the first of these, and more for as long as that is quick. Returns how many.
  size_t write_part(std::span<QueuedFrame> frames, PacedCheck& older_segments);
  // Call after writing these bytes in that time, and before their sync.
  [[nodiscard]] Duration time_latency(size_t bytes, Duration took);
  void mark_until_stopped();
  void report(Duration mark_wait);
  // Returns whether it was running.
  bool stop();

  std::shared_ptr<LogParts> parts_;
  Callbacks callbacks_;
  os::FolderWatch segments_folder_;
  std::mutex report_mutex_;  // Keeps the callbacks in order, and guards the next two. Taken first.
  std::optional<std::string> failure_;
  bool one_has_ended_ = false;
  mutable std::mutex mutex_;
  std::condition_variable writer_wake_;
  std::condition_variable marker_wake_;
  bool stopped_ = false;
  Instant synced_at_;
  Duration writing_time_{};
  Duration last_sync_time_{};
  Duration write_latency_{};
  // The writer's own. The time is what a small write took from a throttle in place of the next.
  Instant next_small_write_;
  Duration paid_ahead_{};
  std::thread writer_;
  std::thread marker_;
};

}  // namespace tessera::storage
