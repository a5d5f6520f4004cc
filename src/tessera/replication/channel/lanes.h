#pragma once

#include <algorithm>
#include <boost/container/deque.hpp>
#include <map>

#include "tessera/replication/channel/open_call.h"

namespace tessera::channel {

// A std::deque would allocate for every second call.
using Lane =
    boost::container::deque<OpenCall, void,
                            boost::container::deque_options_t<boost::container::block_size<16>>>;

// Removes the calls for which `take` is true, and returns their number. It may move from them.
template <class Take>
size_t take_from(Lane& lane, Take take) {
  const size_t before = lane.size();
  lane.erase(std::remove_if(lane.begin(), lane.end(), take), lane.end());
  return before - lane.size();
}

// The waiting calls that may be shed. They form one lane, in the order of their arrival, until the
// group is past its capacity. Then each scope has a lane for each rank. Higher ranks go first, and
// the lanes of one rank take turns, so a scope that asks for too much delays only itself.
class Lanes {
 public:
  void push(OpenCall&& call);
  // Puts calls that were sent before among the others, by their age.
  void merge(std::vector<OpenCall> calls);
  // The lane whose turn it is, or null.
  [[nodiscard]] const Lane* next() const;
  // Takes that lane's oldest call or its newest.
  OpenCall pop(bool oldest);
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool in_one_lane() const { return lanes_.size() <= 1; }
  // When the oldest call came. With several lanes that is as of the last `shed`.
  [[nodiscard]] Instant oldest() const;

  // Gives each scope its lanes, until they are all empty.
  void divide();
  // Moves out the calls that came by `too_old`, from the long lanes of the lowest rank. The other
  // lanes will soon be served, so they are spared unless they hold most of the calls.
  void shed(Instant too_old, std::vector<OpenCall>& into);
  template <class Visit>
  void for_each(Visit visit) {
    for (auto& [key, lane] : lanes_) std::ranges::for_each(lane, visit);
  }
  // As take_from.
  template <class Take>
  void erase_if(Take take) {
    for (auto& [key, lane] : lanes_) size_ -= take_from(lane, take);
    drop_empty();
  }

 private:
  using Key = std::pair<Rank, uint64_t>;

  [[nodiscard]] Key key_of(const OpenCall& call) const {
    return divided_ ? Key{call.rank, call.scope} : Key{};
  }
  [[nodiscard]] static auto turn(auto& self);
  void drop_empty();

  std::map<Key, Lane> lanes_;  // None is empty.
  std::map<Rank, uint64_t> last_served_;
  size_t size_ = 0;
  bool divided_ = false;
  Instant oldest_ = kNever;
};

}  // namespace tessera::channel
