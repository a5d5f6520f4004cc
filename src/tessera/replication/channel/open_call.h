#pragma once

#include <utility>

#include "tessera/replication/channel/call.h"

namespace tessera::channel {

struct OpenCall : Call {
  Instant queued;
  uint8_t tries = 0;     // How many bodies it has been packed in.
  uint8_t refusals = 0;  // How often a replica had no time to read its answer from the disk.

  [[nodiscard]] bool open() const { return static_cast<bool>(done); }
  [[nodiscard]] bool is_plain_read() const { return kind == RequestKind::kRead && !urgent; }
  [[nodiscard]] size_t bytes() const { return command.size() + payload.size() + kOverheadBytes; }
  void end(Ending ending, Stamp stamp = {}, ByteView result = {}, const Stages& stages = {},
           uint8_t format = 0) {
    std::exchange(done, nullptr)({ending, tries > 0, stamp, result, stages, this, format});
  }

  // The most that a request takes in a core, beside its command and its payload.
  static constexpr size_t kOverheadBytes = 80;
};

}  // namespace tessera::channel
