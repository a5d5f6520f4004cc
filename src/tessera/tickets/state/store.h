// The key-value store beneath the replicated state.
//
// Writes gather in memory, in the open batch. A checkpoint freezes that batch, and another thread
// makes it durable, whole or not at all. Every write is readable from the moment it is made,
// wherever it is on that path. For tests: Store store(std::make_shared<MemoryBackend>()).
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "tessera/tickets/state/arena.h"
#include "tessera/tickets/state/error.h"
#include "tessera/tickets/state/key.h"

namespace tessera::state {

class Backend;
class Batch;
class Daybook;

// Gets the part of a key that follows the scan's prefix, and the value. Both last for the call.
// Returns whether to go on.
using Visitor = std::function<bool(ByteView suffix, ByteView value)>;

// The contents at one moment, whatever is written, dropped or installed later. Any threads may
// read it at once, and it may outlive the store, so it is what a LateAnswer captures. Reads may
// wait for the disk, and throw Error. It pins memory and files: keep it for seconds, not hours.
class View {
 public:
  virtual ~View() = default;

  [[nodiscard]] virtual std::optional<Bytes> get(const Key& key) const = 0;
  // Visits in key order the keys that start with `prefix`, and whose suffix is at least `from`.
  virtual void scan(const Key& prefix, ByteView from, const Visitor& visit) const = 0;
  // For a reader that has caught Damaged and goes on. Backend::found_damage then tells of it.
  virtual void report(const Damaged& /*damage*/) const {}

  // The same contents, for one thread that reads these tables of many events. It is quickest if
  // the reads within each range ascend. A visitor must not read it, and it must not outlive this.
  [[nodiscard]] virtual std::shared_ptr<const View> in_key_order(
      std::initializer_list<TableRange> /*tables*/) const {
    return {std::shared_ptr<void>(), this};
  }
};

// Makes one frozen batch durable. Call it once, on any thread. It throws Error.
using CheckpointJob = std::function<void()>;

// All calls belong to one thread, the one that applies the log. None of them waits for the disk.
class Store {
 public:
  // Starts from the backend's newest durable checkpoint.
  explicit Store(std::shared_ptr<Backend> backend);
  ~Store();

  // One copy into a recycled buffer. The last write to a key wins. A value of kLargeValueBytes or
  // more is kept apart from the keys and not rewritten by compaction. Each key costs the
  // checkpoint's thread over a microsecond, so pack small records into pages.
  void put(const Key& key, ByteView value);
  void erase(const Key& key);
  // Erases it, and has the backend rewrite its files without the value, some time after the next
  // checkpoint. That costs as much as all the live data.
  void shred(const Key& key);
  // Shreds every key under the event, in constant time. Later puts are kept.
  void drop_event(uint64_t event);

  // How often either has been called.
  [[nodiscard]] uint64_t shreddings() const;
  // Lets go of the checkpoint before the last, whose files may be waiting to be rewritten. Every
  // call does so, but an idle store gets no others.
  void tidy();

  // A value of kBulkTable, if it was put so lately that it is still in memory. It lasts until the
  // next put. Replicas differ in what they have, so this may only spare a read of view().
  [[nodiscard]] std::optional<ByteView> recent_bulk(uint64_t event, uint64_t number);
  // Everything written so far. Costs one allocation, or none if nothing changed since the last.
  [[nodiscard]] std::shared_ptr<const View> view();
  // What the checkpoints whose jobs have returned hold. It is faster to read than view().
  [[nodiscard]] const std::shared_ptr<const View>& durable_view();

  // Ends the open batch, in constant time. The last checkpoint's job must have returned.
  // `finish` runs first in the job, and may add writes that are too costly to prepare here. Those
  // are ordered after the batch's own, and are readable only after the job.
  [[nodiscard]] CheckpointJob freeze(Bytes meta, std::function<void(Batch&)> finish = {});

  // Checkpoints save it, and drop_event closes the event's tails.
  [[nodiscard]] Daybook& daybook();
  // For others whose memory turns over at checkpoints.
  [[nodiscard]] const std::shared_ptr<ChunkPool>& pool() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

constexpr size_t kLargeValueBytes = 512;

}  // namespace tessera::state
