#include "tessera/replication/peers/pull_window.h"

#include <cmath>

namespace tessera::peers {
namespace {

constexpr size_t kLeastBytes = 128 * kKiB;
constexpr Duration kLeastMemory = 20ms;

// A shorter one would take what has gathered during a pause for a rate that can last.
double memory_s(Duration wait) { return std::max(wait, kLeastMemory) / 1.0s; }

}  // namespace

double PullWindow::bytes_per_s(Duration wait, Instant now) const {
  return bytes_per_s_ * std::exp((arrived_ - now) / 1.0s / memory_s(wait));
}

void PullWindow::on_arrived(size_t bytes, Duration wait, Instant now) {
  bytes_per_s_ = bytes_per_s(wait, now) + static_cast<double>(bytes) / memory_s(wait);
  arrived_ = now;
}

size_t PullWindow::bytes(Duration wait, Instant now) const {
  return kLeastBytes + static_cast<size_t>(bytes_per_s(wait, now) * (wait / 1.0s));
}

}  // namespace tessera::peers
