#pragma once

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"

namespace tessera::peers {

// How many bytes a replica may ask its peers for at once, in repairs and chunks together. It
// follows the rate at which they have lately come, so that the answers make only a short queue on a
// link of any speed. Repairs go first, since requests wait for them, but a transfer has a floor.
//
// `distance` is the round trip on an empty path.
class PullWindow {
 public:
  // The queue that the answers may make. Heartbeats and new bodies wait behind it.
  static constexpr Duration kMostQueueing = 20ms;
  // What each class keeps of the bytes that it shares with one that could take them all.
  static size_t floor_of(size_t bytes) { return bytes / 4; }

  void on_arrived(size_t bytes, Duration distance, Instant now);
  void set_repairs_awaited(size_t bytes) { repairs_awaited_ = bytes; }
  void set_transferring(bool yes) { transferring_ = yes; }

  [[nodiscard]] size_t for_repairs(Duration distance, Instant now) const;
  [[nodiscard]] size_t for_chunks(Duration distance, Instant now) const;

 private:
  [[nodiscard]] double bytes_per_s(Duration distance, Instant now) const;
  [[nodiscard]] size_t whole(Duration distance, Instant now) const;

  double bytes_per_s_ = 0;
  Instant arrived_;
  size_t repairs_awaited_ = 0;
  bool transferring_ = false;
};

}  // namespace tessera::peers
