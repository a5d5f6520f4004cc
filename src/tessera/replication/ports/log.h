#pragma once

#include <memory>

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"
#include "tessera/replication/wire/ids.h"

namespace tessera {

enum class RecordKind : uint8_t {
  kVote = 1,     // Term and vote, at the solid commit. The newest one survives every trim.
  kEntry = 2,    // Replaces any earlier entry at this index or after it.
  kPayload = 3,  // The payloads of one body that the entry at this index names.
  kRestart = 4,  // Voids all earlier entries: the log goes on from this index.
};

// Counts a run's records from 1.
using WriteId = uint64_t;

struct LogUsage {
  // A write that takes less is never a sign of overload.
  static constexpr Duration kShortWrite = 25ms;

  uint64_t unsynced_bytes = 0;
  uint64_t used_bytes = 0;  // In segments that have not been trimmed.
  // The rest tells the disk's rate. A log that does not time its writes leaves it at zero.
  uint64_t unwritten_bytes = 0;  // The unsynced ones, without those that only wait for the mark.
  uint64_t written_bytes = 0;    // In this run.
  Duration writing_time{};       // What those took, without their syncs.
  Duration last_sync_time{};
  Duration write_latency{};  // How long the disk has lately taken over a small write.
};

// Bytes that never change, and that last as long as anybody holds them.
struct SharedBytes {
  std::shared_ptr<const uint8_t[]> data;
  size_t size = 0;
  [[nodiscard]] ByteView view() const { return {data.get(), size}; }
};

// The durable log: records only ever go on its end. No call blocks. The host reports progress
// through Replica::on_synced, once the log and the mark are both synced.
class Log {
 public:
  virtual ~Log() = default;

  // The parts and then `tail` make one record, of up to 16 MiB. It copies the parts, and leaves the
  // tail for the writer to copy. It never refuses: the caller holds back by usage().
  virtual WriteId append(RecordKind kind, Index index, std::span<const ByteView> parts,
                         SharedBytes tail) = 0;
  WriteId append(RecordKind kind, Index index, std::span<const ByteView> parts) {
    return append(kind, index, parts, {});
  }
  // Lets go of the oldest segments, as long as none of their records has an index after `through`.
  virtual void trim(Index through) = 0;
  // Has every record so far overwritten, in the background, once it is trimmed. Later ones begin a
  // new segment. Returns the `through` that trims them all.
  virtual Index wipe() = 0;
  // The entries after `last` have been truncated, so their records need hold up no trim.
  virtual void forget_after(Index last) = 0;
  [[nodiscard]] virtual LogUsage usage() const = 0;
};

}  // namespace tessera
