#include "tessera/replication/peers/pull_window.h"

#include <cmath>

namespace tessera::peers {
namespace {

constexpr size_t kLeastBytes = 128 * kKiB;
// A long path holds at least this much, on the slowest link that a failover allows for.
constexpr size_t kSlowestBytesPerMs = 2500;

// How long an answer may take. The rate is averaged over as long, so that what has gathered during
// a pause counts only once.
double wait_s(Duration distance) { return (distance + PullWindow::kMostQueueing) / 1.0s; }

}  // namespace

double PullWindow::bytes_per_s(Duration distance, Instant now) const {
  return bytes_per_s_ * std::exp((arrived_ - now) / 1.0s / wait_s(distance));
}

void PullWindow::on_arrived(size_t bytes, Duration distance, Instant now) {
  bytes_per_s_ = bytes_per_s(distance, now) + static_cast<double>(bytes) / wait_s(distance);
  arrived_ = now;
}

size_t PullWindow::whole(Duration distance, Instant now) const {
  const auto arriving = static_cast<size_t>(bytes_per_s(distance, now) * wait_s(distance));
  return std::max<size_t>(kLeastBytes + arriving, distance / 1ms * kSlowestBytesPerMs);
}

size_t PullWindow::for_repairs(Duration distance, Instant now) const {
  const size_t bytes = whole(distance, now);
  return bytes - (transferring_ ? floor_of(bytes) : 0);
}

size_t PullWindow::for_chunks(Duration distance, Instant now) const {
  const size_t bytes = whole(distance, now);
  return bytes - std::min(repairs_awaited_, bytes - floor_of(bytes));
}

}  // namespace tessera::peers
