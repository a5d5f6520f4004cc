#pragma once

#include "tessera/base/checksum.h"
#include "tessera/tickets/api/settlement.h"
#include "tessera/tickets/state/store.h"

namespace tessera::moves {

// What a group knows of its own and the others' lost logs, and what its own last settlement found.
// A change goes to the store at once.
class Losses {
 public:
  // Loads what the store holds.
  explicit Losses(state::Store& store);

  // By group.
  [[nodiscard]] const std::vector<api::Loss>& all() const { return all_; }
  [[nodiscard]] Generation generation_of(GroupId group) const {
    return api::generation_in(all_, group);
  }
  // As api::add_loss.
  bool add(const api::Loss& loss);
  // Empty unless group 0 has had a loss.
  [[nodiscard]] std::span<const api::SkippedSerials> skipped() const {
    if (all_.empty() || all_.front().group != 0) return {};
    return all_.front().skipped;
  }
  // In group 0, once its serial numbers have leapt. Only the first call after a loss counts.
  void skip_through(uint64_t serial);

  [[nodiscard]] const std::vector<api::Finding>& findings() const { return findings_; }
  void note(std::span<const api::Finding> findings);
  void forget_findings();
  // For a restore, after which no earlier generation of any group can be heard.
  void forget_all();

  // 0 if it knows of none.
  [[nodiscard]] Checksum digest() const;

 private:
  void save();

  state::Store& store_;
  std::vector<api::Loss> all_;
  std::vector<api::Finding> findings_;
};

}  // namespace tessera::moves
