#include "tessera/peers/pull_window.h"

#include <cmath>

namespace tessera::peers {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr size_t kLeastBytes = 128 * kKiB;
constexpr Seconds kMemory = 20ms;

}  // namespace

double PullWindow::bytes_per_s(Instant now) const {
  return bytes_per_s_ * std::exp((arrived_ - now) / kMemory);
}

void PullWindow::on_arrived(size_t bytes, Instant now) {
  bytes_per_s_ = bytes_per_s(now) + static_cast<double>(bytes) / kMemory.count();
  arrived_ = now;
}

size_t PullWindow::bytes(Duration wait, Instant now) const {
  return kLeastBytes + static_cast<size_t>(bytes_per_s(now) * Seconds(wait).count());
}

}  // namespace tessera::peers
