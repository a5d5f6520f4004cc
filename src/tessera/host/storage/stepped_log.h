#pragma once

#include <memory>
#include <optional>

#include "tessera/replication/ports/log.h"

namespace tessera::storage {

struct LogParts;

// The log without threads. The caller runs its three stages, in any order and at any pace. Each
// does nothing if it has no work, and may throw DiskError, after which the log must be destroyed.
class SteppedLog final : public Log {
 public:
  explicit SteppedLog(std::shared_ptr<LogParts> parts);

  using Log::append;
  WriteId append(RecordKind kind, Index index, std::span<const ByteView> parts,
                 SharedBytes tail) override;
  void trim(Index through) override;
  Index wipe() override;
  void forget_after(Index last) override;
  [[nodiscard]] LogUsage usage() const override;

  // Hands all that was appended to the disk.
  void write();
  // Syncs all that was written.
  void sync();
  // Moves the mark over all that was synced, and over a small frame after that. Returns news for
  // Replica::on_synced, if there is any.
  std::optional<WriteId> mark();

  [[nodiscard]] bool mark_is_due() const;
  // No stage has work.
  [[nodiscard]] bool idle() const;

 private:
  std::shared_ptr<LogParts> parts_;
};

}  // namespace tessera::storage
