#include "tessera/host/http/handshakes.h"

#include <algorithm>

#include "tessera/host/os/clock.h"

namespace tessera::http {
namespace {

// Several round trips of a long path. A handshake has longer while nobody waits.
constexpr Duration kTurn = 1s;

}  // namespace

Handshakes::Handshakes(Loop& loop, size_t most)
    : most_(most), alarm_(loop.make_alarm([this] { give_turns(); })) {}

bool Handshakes::enter(Places::Ticket ticket, Peer& peer) {
  if (running_.contains(ticket)) return true;
  if (running_.size() < most_ && waiting_.empty()) {
    running_.emplace(ticket, Running{&peer, os::now()});
    return true;
  }
  waiting_.emplace(ticket, &peer);
  alarm_->ring_by(os::now());
  return false;
}

void Handshakes::leave(Places::Ticket ticket) {
  waiting_.erase(ticket);
  if (running_.erase(ticket) > 0 && !waiting_.empty()) alarm_->ring_by(os::now());
}

void Handshakes::finish(Places::Ticket ticket) {
  if (ticket == running_.begin()->first) last_finish_ = os::now();
  leave(ticket);
}

// One for each ring, since a turn takes up to a millisecond of the thread that answers requests.
void Handshakes::give_turns() {
  if (waiting_.empty()) return;
  if (running_.size() >= most_) {
    const auto oldest = std::ranges::min_element(
        running_, {}, [](const auto& running) { return running.second.began; });
    const Instant due = std::max(oldest->second.began, last_finish_) + kTurn;
    if (os::now() < due) return alarm_->ring_by(due);
    running_.extract(oldest).mapped().peer->on_ousted();
  }
  const auto newest = waiting_.extract(std::prev(waiting_.end()));
  running_.emplace(newest.key(), Running{newest.mapped(), os::now()});
  newest.mapped()->on_turn();
  if (!waiting_.empty()) alarm_->ring_by(os::now() + 1us);
}

}  // namespace tessera::http
