#include "tessera/tickets/inventory/image_draft.h"

namespace tessera::inventory {
namespace {

constexpr size_t kItemsPerStep = 1024;
constexpr size_t kFatesPerStep = 64 * kItemsPerStep;
// Enough for a typical hold or order, so that the buffer seldom has to move.
constexpr size_t kImageBytesPerWeight = 64;

}  // namespace

ImageDraft::ImageDraft(const EventState& state, Bytes start)
    : state_(state),
      image_(std::move(start)),
      last_hold_(state.holds().issued()),
      next_hold_(state.holds().oldest_live()),
      fates_(copy_of(state.holds().fates())),
      last_order_(state.orders().count()) {
  image_.reserve(image_.size() + state.image_weight() * kImageBytesPerWeight);
  Writer(image_).put(state.paused(), last_hold_, fates_, state.holds().live());
  Writer end(end_);
  state.write_image_end(end);
}

void ImageDraft::write_hold(HoldNumber number) {
  if (number > last_hold_ || fate_in(fates_, number) != Fate::kLive) return;
  seal_fate(fates_, number, Fate::kExpired);
  const Holds& holds = state_.holds();
  const Hold& hold = holds[holds.find(number)];
  const UnixMs first = holds.first_deadline(hold);
  Writer(image_).put(
      SavedHold{number, hold.buyer, hold.places, first, holds.deadline(hold) - first});
}

void ImageDraft::keep_order(OrderNumber number) {
  if (number > orders_written_ && number <= last_order_)
    changed_orders_.try_emplace(number, state_.orders()[number]);
}

size_t ImageDraft::write_next_holds() {
  const Holds& holds = state_.holds();
  std::vector<HoldNumber> live;
  const HoldNumber last = std::min(last_hold_, next_hold_ + kFatesPerStep);
  for (; next_hold_ <= last && live.size() < kItemsPerStep; ++next_hold_) {
    if (fate_in(fates_, next_hold_) == Fate::kLive) live.push_back(next_hold_);
  }
  for (const HoldNumber number : live) prefetch(&holds[holds.find(number)]);
  for (const HoldNumber number : live) write_hold(number);
  return live.size();
}

bool ImageDraft::step() {
  size_t written = write_next_holds();
  if (next_hold_ <= last_hold_) return false;
  Writer image(image_);
  if (!std::exchange(at_orders_, true)) image.put(last_order_);
  for (; orders_written_ < last_order_ && written < kItemsPerStep; ++written) {
    const auto changed = changed_orders_.find(++orders_written_);
    image.put(changed != changed_orders_.end() ? changed->second
                                               : state_.orders()[orders_written_]);
  }
  return orders_written_ == last_order_;
}

Bytes ImageDraft::finish() {
  while (!step()) {
  }
  append(image_, end_);
  return std::move(image_);
}

}  // namespace tessera::inventory
