#pragma once

#include "tessera/tickets/moves/holdings.h"
#include "tessera/tickets/moves/steps.h"

namespace tessera::moves {

// A target's side of the hand-over. Each refusal is for good.
class Arrivals {
 public:
  // An event's time stands still until the target's reaches it, so this bounds how long no hold
  // expires.
  static constexpr uint64_t kMaxBehindMs = 1000;
  // This bounds how early holds expire. It includes the time that a step is on its way.
  static constexpr uint64_t kMaxAheadMs = 5000;
  // A copy that has had no piece for this long is idle.
  static constexpr uint64_t kIdleMs = 1000;

  explicit Arrivals(Holdings& holdings) : holdings_(holdings), standing_(holdings.standing) {}

  api::StepTaken take(const Open& step, Stamp stamp);
  api::StepTaken take(const Piece& step, Stamp stamp);
  api::StepTaken take(const Cancel& step, Stamp stamp);
  api::StepTaken take(const CancelIfIdle& step, Stamp stamp);
  api::StepTaken take(const Inquire& step, Stamp stamp);
  // For a step from a group in another format, whose stored values may mean something else here.
  api::StepTaken refuse_format(const Attempt& attempt) {
    strays_ = true;
    return refuse(attempt, api::MoveProblem::kFormats);
  }

  void on_checkpoint() {
    unsaved_.clear();
    chores_.clear();
  }
  // Whether a piece has been logged to no effect since the last call. This group will not hear if
  // the payloads in it are erased.
  bool take_strays() { return std::exchange(strays_, false); }
  // Work that another thread may do, to spare a later step. Whether it does changes no outcome.
  std::vector<tenants::Chore> take_chores() { return std::exchange(chores_, {}); }
  // What the answer to the last step waits for, if anything. The source sends no more until it has
  // that answer, so the apply thread is not left to wait for a load.
  tenants::Chore take_awaited() { return std::exchange(awaited_, nullptr); }

 private:
  api::StepTaken refuse(const Attempt& attempt, api::MoveProblem problem);
  // The crate whose turn it is, if all its pieces have been stashed.
  std::optional<Bytes> unstash(api::EventId event, Residence& residence);
  api::MoveProblem unpack(api::EventId event, Residence& residence, ByteView crate, Stamp stamp);
  api::MoveProblem start(api::EventId event, Residence& residence,
                         const tenants::Complete& complete, Stamp stamp);

  Holdings& holdings_;
  Standing& standing_;
  absl::btree_set<std::pair<api::EventId, uint64_t>> unsaved_;  // Stashed pieces, on this replica.
  std::vector<tenants::Chore> chores_;
  tenants::Chore awaited_;
  bool strays_ = false;
};

}  // namespace tessera::moves
