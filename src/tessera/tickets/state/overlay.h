#pragma once

#include "tessera/tickets/state/batch.h"
#include "tessera/tickets/state/store.h"

namespace tessera::state {

// What a view would hold after the writes that a batch holds now.
class Overlay final : public View {
 public:
  Overlay(std::shared_ptr<const View> below, std::shared_ptr<const Batch> batch)
      : below_(std::move(below)), batch_(std::move(batch)), count_(batch_->size()) {}

  [[nodiscard]] std::optional<Bytes> get(const Key& key) const override;
  void scan(const Key& prefix, ByteView from, const Visitor& visit) const override;
  void report(const Damaged& damage) const override { below_->report(damage); }

 private:
  std::shared_ptr<const View> below_;
  std::shared_ptr<const Batch> batch_;
  uint64_t count_;
};

}  // namespace tessera::state
