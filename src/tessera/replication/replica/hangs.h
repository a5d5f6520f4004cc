#pragma once

#include "tessera/replication/replica/applier.h"

namespace tessera::replica {

// Notices that this replica's disk or service has stopped working, or that its key or the clocks
// keep it from answering. Such a replica still sends heartbeats, and at a light load it is never
// many entries behind.
class Hangs {
 public:
  Hangs(peers::Context& context, const peers::Roster& roster, const consensus::RaftLog& log,
        const Applier& applier)
      : context_(context), roster_(roster), log_(log), applier_(applier) {}

  // `room` says whether the log can take more. Logs each change of the cause.
  void look(bool room);
  // As a sentence for the operator. Empty while nothing hangs.
  [[nodiscard]] std::string_view cause() const { return cause_; }
  // Whether that also keeps it from acknowledging entries.
  [[nodiscard]] bool stuck() const { return stuck_; }

 private:
  [[nodiscard]] bool lacks_time() const;

  peers::Context& context_;
  const peers::Roster& roster_;
  const consensus::RaftLog& log_;
  const Applier& applier_;
  Instant looked_ = context_.now;
  Index synced_{};
  Index applied_{};
  // How long each has got nowhere, not counting time that this process was paused.
  Duration sync_wait_{};
  Duration apply_wait_{};
  Duration room_wait_{};
  std::string_view cause_;
  bool stuck_ = false;
};

}  // namespace tessera::replica
