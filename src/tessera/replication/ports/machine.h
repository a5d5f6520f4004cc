// The slow work that a replica hands to its host.
#pragma once

#include <memory>
#include <optional>

#include "tessera/replication/ports/service.h"

namespace tessera {

// A piece of work that runs elsewhere, then reports back.
class Job {
 public:
  virtual ~Job() = default;
  // If not, a machine may go straight to fetch(), past the apply thread's queue.
  [[nodiscard]] virtual bool needs_service() const { return true; }
  // If not, no client waits for finish(), and a machine may put it off for a millisecond.
  [[nodiscard]] virtual bool awaited() const { return true; }
  // On the apply thread. Returns whether fetch() has anything to do.
  virtual bool run(Service& service) = 0;
  // On a thread that may wait for the disk, perhaps beside other jobs' fetches.
  virtual void fetch() = 0;
  // On the replica's thread, which also destroys the job.
  virtual void finish() = 0;
};

// No call blocks. Every completion runs later, on the replica's thread, exactly once, unless the
// replica has stopped. submit, checkpoint and install reach the service in the order of the calls.
// Jobs that fetch nothing finish in that order too. A disk error stops the host.
class Machine {
 public:
  virtual ~Machine() = default;

  virtual void submit(std::unique_ptr<Job> job) = 0;
  // Saves the state and `meta` atomically, without holding up later jobs. One at a time, and never
  // during an install.
  virtual void checkpoint(Bytes meta, std::function<void()> durable) = 0;
  // Whether the gap that follows the state of the start, or of the last install, must not be marked
  // as `stepped`. A state that an earlier release restored may need that.
  [[nodiscard]] virtual bool needs_gap_unmarked() const { return false; }
  // Whether the service is held up by reads of the disk, and would gain from hearing of the writes
  // that come next. That is a hint which changes nothing, so they need not have committed.
  [[nodiscard]] virtual bool wants_read_ahead() { return false; }
  virtual void read_ahead(const Request& /*request*/) {}
};

// Snapshot files, going out and coming in. Completions run as they do for Machine.
class Snapshots {
 public:
  virtual ~Snapshots() = default;

  // Freezes the newest durable checkpoint under `id`, until close.
  virtual void open(uint64_t id, std::function<void(Snapshot)> opened) = 0;
  // The range lies within a file of an open snapshot. A read that was asked for before a close
  // still completes. It gives no bytes if the state proves to be damaged.
  virtual void read(uint64_t id, std::string file, uint64_t offset, uint32_t size,
                    std::function<void(Bytes)> done) = 0;
  virtual void close(uint64_t id) = 0;
  // Reads all of the newest durable checkpoint. Reports what is damaged, or nothing.
  virtual void verify(std::function<void(std::string)> done) = 0;

  // What was left on the disk of the log and the staged files a moment ago, if it has been asked
  // all along. The first answer after a pause is older.
  [[nodiscard]] virtual uint64_t free_bytes() = 0;

  // These five take effect in the order of the calls. A restart discards what was staged.
  virtual void discard_staged() = 0;
  virtual void stage(std::string file, uint64_t offset, Bytes bytes,
                     std::function<void()> done) = 0;
  virtual void unstage(std::string file) = 0;
  // Their source has checked the staged bytes, so the next install need not read them all again.
  virtual void trust_staged(bool /*trusted*/) {}
  // Cuts the staged files to their listed sizes, ignores unlisted ones, and replaces the service's
  // state with them, atomically and durably. Reports false, with the old state intact, if they are
  // damaged. Either way nothing stays staged.
  virtual void install(Snapshot snapshot, std::function<void(bool)> done) = 0;
};

}  // namespace tessera
