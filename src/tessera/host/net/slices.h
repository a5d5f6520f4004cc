// A message that is too large for its path travels as slices, each sealed by itself. The protocol
// sizes its messages to the path, so this is for what cannot shrink, such as an entry in the log.
#pragma once

#include <optional>
#include <vector>

#include "tessera/replication/ports/network.h"
#include "tessera/replication/wire/ranges.h"

namespace tessera::net {

// It has a fixed size, so that a message's slices are equal and leave in one segmented send.
struct Slice {
  using RawEncoding = void;
  uint32_t message = 0;  // Counts up within a run.
  uint16_t total = 0;
  uint16_t offset = 0;
};

class SliceJoiner {
 public:
  // A further one displaces the oldest, which is then as good as lost.
  static constexpr size_t kMaxPartial = 64;

  // Returns the message that this slice completes, if any. A message's slices are sealed together,
  // so their salt keeps them apart from those of a copy of their sender.
  std::optional<Bytes> add(Run run, KeyKind key, uint64_t salt, const Slice& slice, ByteView bytes);

 private:
  struct Partial {
    Run run;
    KeyKind key;  // Or the holder of one key could add to a message under another.
    uint64_t salt;
    uint32_t message;
    wire::Assembly assembly;
  };

  std::vector<Partial> partial_;
};

}  // namespace tessera::net
