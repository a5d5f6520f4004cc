#pragma once

#include <map>
#include <mutex>

#include "tessera/tickets/state/backend.h"

namespace tessera::state {

// A fake disk for tests and the simulator. It is deterministic and holds only what checkpoints
// committed, so a power cut is: drop the service and any job not yet run, call discard_staged, and
// open a new service on the same backend. A checkpoint is exported as a few checksummed files.
class MemoryBackend final : public Backend {
 public:
  MemoryBackend();

  // A copy of the durable state, in constant time: an old disk to come back with.
  [[nodiscard]] std::shared_ptr<MemoryBackend> clone() const;
  // Until an install, meta, view and export_newest throw Damaged.
  void damage();

  [[nodiscard]] std::optional<Bytes> meta() const override;
  [[nodiscard]] std::shared_ptr<const Export> export_newest() override;
  void verify() override { static_cast<void>(contents()); }
  void report_failure() const override {}
  bool purge() override { return false; }
  void discard_staged() override;
  void stage(const std::string& file, uint64_t offset, ByteView bytes) override;
  void unstage(const std::string& file) override;
  [[nodiscard]] std::shared_ptr<const View> view() const override;
  void commit(std::span<const Batch* const> batches, ByteView meta) override;
  [[nodiscard]] bool install(const Snapshot& snapshot) override;

 private:
  struct Contents;
  [[nodiscard]] std::shared_ptr<const Contents> contents() const;

  mutable std::mutex mutex_;
  std::shared_ptr<const Contents> contents_;  // Null while damaged.
  std::map<std::string, Bytes> staged_;
};

}  // namespace tessera::state
