#pragma once

#include "sim/harness/fake_machine.h"
#include "tessera/host/storage/stepped_log.h"

namespace tessera::sim {

// The production log, with its writer and marker run as lanes, and the oracle told of each record.
class WatchedLog final : public Log {
 public:
  struct Callbacks {
    std::function<void(WriteId)> synced;
    std::function<void(std::string_view error)> failed;
  };

  WatchedLog(std::shared_ptr<storage::LogParts> parts, Scheduler& scheduler, Process& process,
             const Paces& paces, Oracle& oracle, Life life, Callbacks callbacks);

  using Log::append;
  WriteId append(RecordKind kind, Index index, std::span<const ByteView> parts,
                 SharedBytes tail) override;
  void trim(Index through) override;
  void forget_after(Index last) override { log_.forget_after(last); }
  Index wipe() override {
    dirty_ = true;
    return log_.wipe();
  }
  [[nodiscard]] LogUsage usage() const override;

  // Call after each poll.
  void flush();

 private:
  void on_lane(Lane& lane, Action stage);
  [[nodiscard]] Duration draw_sync_delay();
  void mark();
  void report(WriteId durable);

  storage::SteppedLog log_;
  Scheduler& scheduler_;
  const Paces& paces_;
  Oracle& oracle_;
  Life life_;
  Callbacks callbacks_;
  Lane writer_;
  Lane marker_;
  std::deque<std::pair<WriteId, Oracle::Receipt>> unsynced_;
  bool dirty_ = false;
  // While writes are timed.
  uint64_t appended_bytes_ = 0;
  uint64_t writing_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  Duration writing_time_{};
  Duration sync_time_{};
};

}  // namespace tessera::sim
