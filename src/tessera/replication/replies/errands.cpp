#include "tessera/replication/replies/errands.h"

namespace tessera::replies {
namespace {

// Twice the threads that a host gives to the disk, so that none of them waits for its next errand.
constexpr size_t kErrandsAtOnce = 16;
// Past this the oldest is given up.
constexpr size_t kMaxQueuedErrands = 4096;

}  // namespace

void Errands::enqueue(std::deque<Errand>& queue, Errand errand) {
  errand.queued = context_.now;
  queue.push_back(std::move(errand));
  poll();
}

void Errands::start(Errand& errand) {
  if (!start_(errand)) return give_up_(errand);
  ++running_;
}

void Errands::on_finished() {
  --running_;
  poll();
}

void Errands::expire(std::deque<Errand>& queue, Instant stood_since) {
  for (; !queue.empty(); queue.pop_front()) {
    const Instant queued = queue.front().queued;
    const Instant end = std::max(queued + kStandingWait, std::min(queued, stood_since) + kPatience);
    if (queue.size() <= kMaxQueuedErrands && !context_.due(end)) return;
    give_up_(queue.front());
  }
}

void Errands::poll() {
  if (running_ + due_.size() <= kErrandsAtOnce) had_room_ = context_.now;
  expire(due_, had_room_);
  expire(spare_, context_.now);
  for (; !due_.empty() && running_ < kErrandsAtOnce; due_.pop_front()) start(due_.front());
  // The newest is the least likely to have been answered meanwhile.
  for (; !spare_.empty() && running_ < kErrandsAtOnce / 2; spare_.pop_back()) start(spare_.back());
}

}  // namespace tessera::replies
