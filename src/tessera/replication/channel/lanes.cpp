#include "tessera/replication/channel/lanes.h"

#include <algorithm>

namespace tessera::channel {

auto Lanes::turn(auto& self) {
  const auto first = self.lanes_.begin();
  if (self.in_one_lane()) return first;
  const auto last = self.last_served_.find(first->first.first);
  if (last == self.last_served_.end()) return first;
  const auto after = self.lanes_.upper_bound(Key(*last));
  return after != self.lanes_.end() && after->first.first == last->first ? after : first;
}

void Lanes::push(OpenCall&& call) {
  divided_ &= size_ > 0;
  ++size_;
  lanes_[key_of(call)].push_back(std::move(call));
}

void Lanes::merge(std::vector<OpenCall> calls) {
  const auto age = [](const OpenCall& call) { return std::pair(call.queued, call.tries == 0); };
  std::ranges::stable_sort(calls, {},
                           [&](auto& call) { return std::pair(key_of(call), age(call)); });
  size_ += calls.size();
  for (auto begin = calls.begin(); begin != calls.end();) {
    const Key key = key_of(*begin);
    const auto end = std::find_if(begin, calls.end(), [&](auto& at) { return key_of(at) != key; });
    Lane& lane = lanes_[key];
    const auto place = std::ranges::upper_bound(lane, age(*std::prev(end)), {}, age);
    const auto first = lane.insert(place, std::move_iterator(begin), std::move_iterator(end));
    std::ranges::inplace_merge(lane.begin(), first, first + (end - begin), {}, age);
    begin = end;
  }
}

const Lane* Lanes::next() const { return size_ == 0 ? nullptr : &turn(*this)->second; }

OpenCall Lanes::pop(bool oldest) {
  const auto served = turn(*this);
  auto& [key, lane] = *served;
  if (divided_) last_served_[key.first] = key.second;
  OpenCall call = std::move(oldest ? lane.front() : lane.back());
  oldest ? lane.pop_front() : lane.pop_back();
  if (lane.empty()) lanes_.erase(served);
  --size_;
  return call;
}

Instant Lanes::oldest() const {
  if (size_ == 0) return kNever;
  const Instant first = lanes_.begin()->second.front().queued;
  return in_one_lane() ? first : std::min(first, oldest_);
}

void Lanes::divide() {
  if (size_ == 0 || std::exchange(divided_, true)) return;
  for (auto whole = lanes_.extract(lanes_.begin()); OpenCall & call : whole.mapped())
    lanes_[key_of(call)].push_back(std::move(call));
}

void Lanes::shed(Instant too_old, std::vector<OpenCall>& into) {
  if (size_ == 0) return;
  const Rank lowest = lanes_.rbegin()->first.first;
  size_t longest = 0;
  for (const auto& [key, lane] : lanes_) {
    if (key.first == lowest) longest = std::max(longest, lane.size());
  }
  const auto is_excess = [&](const Key& key, const Lane& lane) {
    return key.first == lowest && 4 * lane.size() >= longest;
  };
  size_t excess = 0;
  for (const auto& [key, lane] : lanes_) excess += is_excess(key, lane) ? lane.size() : 0;
  const bool spares = 2 * excess > size_;
  oldest_ = kNever;
  for (auto& [key, lane] : lanes_) {
    const bool sheds = !spares || is_excess(key, lane);
    for (; sheds && !lane.empty() && lane.front().queued <= too_old; lane.pop_front(), --size_)
      into.push_back(std::move(lane.front()));
    if (!lane.empty()) oldest_ = std::min(oldest_, lane.front().queued);
  }
  drop_empty();
}

void Lanes::drop_empty() {
  std::erase_if(lanes_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace tessera::channel
