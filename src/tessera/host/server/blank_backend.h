#pragma once

#include <atomic>

#include "tessera/base/check.h"
#include "tessera/tickets/state/memory_backend.h"

namespace tessera::server {

// Hides a damaged state. It reads as empty, and leaves those files alone, until a snapshot has been
// installed in their place. Nothing may be committed before then.
class BlankBackend final : public state::Backend {
 public:
  explicit BlankBackend(std::shared_ptr<Backend> damaged) : files_(std::move(damaged)) {}

  [[nodiscard]] std::optional<Bytes> meta() const override { return shown().meta(); }
  [[nodiscard]] std::shared_ptr<const state::View> view() const override { return shown().view(); }
  [[nodiscard]] std::shared_ptr<const state::Export> export_newest() override {
    return shown().export_newest();
  }
  void verify() override { shown().verify(); }
  [[nodiscard]] bool found_damage() const override { return shown().found_damage(); }
  void report_failure() const override { shown().report_failure(); }
  void check_files() const override { shown().check_files(); }
  [[nodiscard]] bool names_have_changed() const override { return shown().names_have_changed(); }
  bool purge() override { return shown().purge(); }
  void commit(std::span<const state::Batch* const> batches, ByteView meta) override {
    TESSERA_CHECK(shown_ == files_.get());
    files_->commit(batches, meta);
  }

  void discard_staged() override { files_->discard_staged(); }
  void stage(const std::string& file, uint64_t offset, ByteView bytes) override {
    files_->stage(file, offset, bytes);
  }
  void unstage(const std::string& file) override { files_->unstage(file); }
  [[nodiscard]] uint64_t free_bytes() const override { return files_->free_bytes(); }
  [[nodiscard]] bool install(const Snapshot& snapshot) override {
    if (!files_->install(snapshot)) return false;
    shown_ = files_.get();
    return true;
  }

 private:
  [[nodiscard]] Backend& shown() const { return *shown_; }

  std::shared_ptr<Backend> files_;
  state::MemoryBackend empty_;
  std::atomic<Backend*> shown_ = &empty_;
};

}  // namespace tessera::server
