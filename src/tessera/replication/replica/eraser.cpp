#include "tessera/replication/replica/eraser.h"

namespace tessera::replica {
namespace {

// One step a turn. By the next, any payload that was still being fetched is in the log, and the
// mark has moved for the last step, so that two steps overwrite both the frames that it carries.
constexpr Duration kEraserTurn = 5s;
// Bounds what a stream of erasures costs the disk.
constexpr Duration kLeastWipeGap = 60s;

}  // namespace

class Eraser::Question final : public Job {
 public:
  explicit Question(Eraser& eraser) : eraser_(eraser) {}

  [[nodiscard]] bool awaited() const override { return false; }
  bool run(Service& service) override {
    erased_ = service.take_erasures();
    return false;
  }
  void fetch() override {}
  void finish() override {
    eraser_.asking_ = false;
    eraser_.wanted_ |= erased_;
  }

 private:
  Eraser& eraser_;
  bool erased_ = false;
};

Eraser::Eraser(peers::Context& context, const consensus::RaftLog& log, Log& disk, Machine& machine)
    : context_(context),
      log_(log),
      disk_(disk),
      machine_(machine),
      next_turn_(context.now + kEraserTurn) {}

void Eraser::poll(Index trimmed_for) {
  if (context_.now < next_turn_) return;
  next_turn_ = context_.now + kEraserTurn;

  if (wiped_through_ > log_.last()) {  // A slow sale could take days to get that far again.
    wiped_through_ = log_.last();
    disk_.forget_after(log_.last());
  }
  if (wiped_through_ && trimmed_for > *wiped_through_) {
    wiped_through_.reset();
  } else if (wiped_through_ && trimmed_for == log_.last()) {
    // No later entry may come to show that the log follows on from the checkpoint.
    disk_.append(RecordKind::kRestart, trimmed_for, {});
    disk_.trim(trimmed_for);
    wiped_through_.reset();
  } else if (wanted_ && !wiped_through_ && context_.now >= next_wipe_) {
    wanted_ = false;
    next_wipe_ = context_.now + kLeastWipeGap;
    wiped_through_ = disk_.wipe();
  }
  // The service never sees those, so nothing can say whether their payloads have been erased.
  wanted_ |= std::exchange(truncated_seen_, log_.bodies_truncated()) != log_.bodies_truncated();
  if (!std::exchange(asking_, true)) machine_.submit(std::make_unique<Question>(*this));
}

}  // namespace tessera::replica
