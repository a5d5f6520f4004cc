#include "tessera/tools/check/merge.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

namespace tessera::check {

void sort_by_key(std::vector<Keyed>& calls) {
  boost::sort::pdqsort_branchless(calls.begin(), calls.end(),
                                  [](const Keyed& a, const Keyed& b) { return a.key < b.key; });
}

void Unpacked::add(Chunk chunk, Spool& spool, const Exchange& exchange) {
  const ClockOffset clock =
      exchange.clocks().at(chunk.origin == Chunk::kHere ? exchange.rank() : chunk.origin);
  const size_t first = calls.size();
  unpack_calls(bytes.emplace_back(spool.read(std::move(chunk))), calls);
  for (Recorded& call : std::span(calls).subspan(first)) {
    call.sent_us += clock.least_us;
    call.ended_us += clock.most_us;
  }
}

Merge::Merge(std::vector<Chunk> chunks, Spool& spool, const Exchange& exchange)
    : spool_(spool), exchange_(exchange), unread_(std::move(chunks)) {
  std::ranges::sort(unread_, std::greater(), &Chunk::first);
}

void Merge::open_next_chunk() {
  auto open = std::make_unique<Open>();
  open->chunk.add(std::move(unread_.back()), spool_, exchange_);
  unread_.pop_back();
  open->order.reserve(open->chunk.calls.size());
  for (Recorded& call : open->chunk.calls) open->order.push_back({call.stamp.position, &call});
  sort_by_key(open->order);
  const Position first = open->order.at(0).key;
  heads_.push_back({first, std::move(open)});
  std::push_heap(heads_.begin(), heads_.end());
}

const Recorded* Merge::next() {
  if (const Open* open = current_.open.get(); open != nullptr && open->taken < open->order.size()) {
    current_.position = open->order[open->taken].key;
    heads_.push_back(std::move(current_));
    std::push_heap(heads_.begin(), heads_.end());
  }
  while (!unread_.empty() && (heads_.empty() || unread_.back().first < heads_.front().position)) {
    open_next_chunk();
  }
  if (heads_.empty()) return nullptr;
  std::pop_heap(heads_.begin(), heads_.end());
  current_ = std::move(heads_.back());
  heads_.pop_back();
  return current_.open->order[current_.open->taken++].call;
}

}  // namespace tessera::check
