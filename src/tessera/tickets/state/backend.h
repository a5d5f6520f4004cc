// Where checkpoints are kept: RocksDB (rocks/rocks_backend.h) or memory (memory_backend.h).
#pragma once

#include "tessera/replication/ports/service.h"
#include "tessera/tickets/state/store.h"

namespace tessera::state {

// A durable checkpoint, frozen as files until this is destroyed. Any threads may read it at once.
class Export {
 public:
  virtual ~Export() = default;

  [[nodiscard]] virtual const Snapshot& snapshot() const = 0;
  // The range lies within one of the snapshot's files. Of a damaged file some read throws Damaged,
  // at the latest that of its last byte.
  [[nodiscard]] virtual Bytes read(const std::string& file, uint64_t offset,
                                   uint32_t size) const = 0;
};

// Every call is thread-safe, may wait for the disk, and may throw Error.
class Backend {
 public:
  virtual ~Backend() = default;

  // For hosts.

  // What the newest durable checkpoint was given. Empty if there has been none.
  [[nodiscard]] virtual std::optional<Bytes> meta() const = 0;
  // The newest durable checkpoint, or one in progress, after waiting for it. Without any, the
  // snapshot's meta is empty.
  [[nodiscard]] virtual std::shared_ptr<const Export> export_newest() = 0;
  // As in ports/machine.h. A name that no export could have is ignored, and so fails the install.
  virtual void discard_staged() = 0;
  virtual void stage(const std::string& file, uint64_t offset, ByteView bytes) = 0;
  virtual void unstage(const std::string& file) = 0;
  virtual void trust_staged(bool /*trusted*/) {}
  // What is left on the disk that files are staged on.
  [[nodiscard]] virtual uint64_t free_bytes() const { return UINT64_MAX; }

  // Reads all of the newest durable checkpoint, and throws Damaged unless it is as it was written.
  virtual void verify() = 0;
  // Whether an export, the background or a view's reader has come upon something that verify() will
  // throw at once. It never waits.
  [[nodiscard]] virtual bool found_damage() const { return false; }
  // Throws what has stopped the work in the background, if anything has. It never waits.
  virtual void report_failure() const = 0;
  // Throws DiskError if a file that the next open needs has been deleted or replaced. It waits for
  // no commit.
  virtual void check_files() const {}
  // Whether any of its files may have come or gone since the last call. It is quick.
  [[nodiscard]] virtual bool names_have_changed() const { return false; }

  // Rewrites the files at once if they may hold anything that was shredded, and says whether they
  // did. No Store may be open. Otherwise that happens by itself, in the background.
  virtual bool purge() = 0;

  // For the store and the service.

  // The newest durable checkpoint's contents. It does not wait for a commit in progress.
  [[nodiscard]] virtual std::shared_ptr<const View> view() const = 0;
  // Applies the batches in order and saves `meta`, atomically and durably.
  virtual void commit(std::span<const Batch* const> batches, ByteView meta) = 0;
  // Verifies the staged files and makes them the newest durable checkpoint, or returns false and
  // changes nothing. Either way nothing stays staged. A Store made earlier must be replaced.
  [[nodiscard]] virtual bool install(const Snapshot& snapshot) = 0;
};

}  // namespace tessera::state
