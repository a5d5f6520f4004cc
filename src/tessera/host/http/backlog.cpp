#include "tessera/host/http/backlog.h"

#include <utility>

#include "tessera/base/prefetch.h"
#include "tessera/host/os/clock.h"

namespace tessera::http {
namespace {

// The requests in hand wait this long for their next step.
constexpr Duration kSlice = 4ms;
constexpr Duration kChoresSlice = 250us;
constexpr size_t kMemberBytes = 320;

}  // namespace

void Backlog::join(std::shared_ptr<Member> member) {
  if (!std::exchange(member->queued_, true)) queue_.push_back(std::move(member));
}

void Backlog::run_slice() {
  for (const Instant end = os::now() + kSlice; !queue_.empty() && os::now() < end;) {
    const std::shared_ptr<Member> member = std::move(queue_.front());
    queue_.pop_front();
    // With thousands of connections, none is in the cache when its turn comes.
    if (queue_.size() > 1) prefetch(queue_[1].get(), kMemberBytes);
    if (!queue_.empty()) queue_.front()->prefetch_rest();
    member->queued_ = false;
    member->take_turn();
  }
  for (const Instant end = os::now() + kChoresSlice; !chores_.empty() && os::now() < end;
       chores_.pop_front()) {
    chores_.front()();
  }
}

}  // namespace tessera::http
