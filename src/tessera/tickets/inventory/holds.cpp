#include "tessera/tickets/inventory/holds.h"

namespace tessera::inventory {

Slot Holds::find(HoldNumber number) const {
  const uint64_t place = number - queue_start_;
  if (place < queue_.size() && queue_[place] != kNoSlot) return queue_[place];
  const auto found = extended_.find(number);
  return found == extended_.end() ? kNoSlot : found->second.slot;
}

UnixMs Holds::first_deadline(const Hold& hold) const {
  if (extended_.empty()) return deadline(hold);
  const auto found = extended_.find(hold.number);
  return found == extended_.end() ? deadline(hold) : found->second.first_due + shifted_ms_;
}

Slot Holds::next_due() const {
  const Slot queued = queue_.empty() ? kNoSlot : queue_.front();
  if (extended_due_.empty()) return queued;
  auto first = extended_due_.lower_bound({due_at(0), 0});
  if (first == extended_due_.end()) first = extended_due_.begin();
  const std::pair extended(first->first + shifted_ms_, first->second);
  const bool queued_first =
      queued != kNoSlot && std::pair(deadline(slots_[queued]), queue_start_) < extended;
  return queued_first ? queued : find(extended.second);
}

HoldNumber Holds::oldest_live() const {
  HoldNumber oldest = queue_.empty() ? issued_ + 1 : queue_start_;
  for (const auto& [number, extension] : extended_) oldest = std::min(oldest, number);
  return oldest;
}

Slot Holds::add(HoldNumber number, UnixMs deadline) {
  if (deadline < std::exchange(last_deadline_, deadline)) {
    // The queue's deadlines ascend, so those that are overtaken are at its end.
    for (size_t at = queue_.size(); at-- > 0 && !queue_.empty();) {
      const Slot queued = queue_[at];
      if (queued == kNoSlot) continue;
      const UnixMs its_deadline = this->deadline(slots_[queued]);
      if (its_deadline <= deadline) break;
      extend(queued, its_deadline);
    }
  }
  const Slot slot = first_free_ == kNoSlot ? slots_.size() : first_free_;
  Hold& hold = first_free_ == kNoSlot ? slots_.push_back({}) : slots_[slot];
  first_free_ = hold.older;
  // The look-ahead fetches one slot of each event, and a busy event's batch takes several.
  prefetch(first_free_ == kNoSlot ? &hold + 1 : &slots_[first_free_]);
  hold.number = number;
  hold.due = due_at(deadline);
  ++live_;

  if (queue_.empty()) queue_start_ = number;
  const size_t place = number - queue_start_;
  if (place >= queue_.capacity()) queue_.set_capacity(2 * place + 1);
  while (queue_.size() < place) queue_.push_back(kNoSlot);
  queue_.push_back(slot);
  issued_ = std::max(issued_, number);
  if (fates_.size() <= number / 4) fates_.push_back(0);
  return slot;
}

void Holds::prefetch_add() const {
  prefetch(first_free_ == kNoSlot ? slots_.end_address() : &slots_[first_free_]);
  if (!queue_.empty()) prefetch(&queue_.back());
}

void Holds::prefetch_find(HoldNumber number) const {
  if (number - queue_start_ >= queue_.size()) return;
  prefetch(&queue_[number - queue_start_]);
  prefetch(&fates_[number / 4]);
}

bool Holds::leave_queue(HoldNumber number) {
  const uint64_t place = number - queue_start_;
  if (place >= queue_.size() || std::exchange(queue_[place], kNoSlot) == kNoSlot) return false;
  if (place > 0) return true;
  for (; !queue_.empty() && queue_.front() == kNoSlot; ++queue_start_) queue_.pop_front();
  return true;
}

void Holds::extend(Slot slot, UnixMs deadline) {
  Hold& hold = (*this)[slot];
  if (leave_queue(hold.number)) {
    extended_[hold.number] = {slot, hold.due};
  } else {
    extended_due_.erase({hold.due, hold.number});
  }
  hold.due = due_at(deadline);
  extended_due_.emplace(hold.due, hold.number);
}

void Holds::shift(int64_t ms) {
  shifted_ms_ += ms;
  last_deadline_ = std::max<int64_t>(0, static_cast<int64_t>(last_deadline_) + ms);
}

void Holds::end(Slot slot, Fate fate) {
  Hold& hold = (*this)[slot];
  if (!leave_queue(hold.number)) {
    extended_.erase(hold.number);
    extended_due_.erase({hold.due, hold.number});
  }
  seal_fate(fates_, hold.number, fate);
  hold.older = std::exchange(first_free_, slot);
  --live_;
}

}  // namespace tessera::inventory
