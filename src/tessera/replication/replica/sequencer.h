#pragma once

#include "tessera/replication/pace/lead.h"
#include "tessera/replication/pace/window.h"
#include "tessera/replication/replies/replier_choice.h"

namespace tessera::replica {

// For one term of leadership: turns pooled bodies into entries, and issues the grants.
class Sequencer {
 public:
  Sequencer(peers::Context& context, peers::Roster& roster, peers::Post& post, bodies::Pool& pool,
            bool heir);

  [[nodiscard]] Term term() const { return issued_.term; }
  [[nodiscard]] bool between_entries() const { return context_.now < next_cut_; }
  // `room` says how many more bytes the log can take.
  void poll(consensus::Leader& leader, size_t clients, const std::function<uint64_t()>& room);

 private:
  void issue_grant(const consensus::Leader& leader, size_t clients);
  void note_clocks();
  // Takes its bytes from `room`.
  void cut_entry(consensus::Leader& leader, ReplicaId replier, uint64_t& room);

  peers::Context& context_;
  peers::Roster& roster_;
  peers::Post& post_;
  bodies::Pool& pool_;
  replies::ReplierChoice repliers_;
  pace::Window window_;
  pace::Lags lags_;
  pace::Lead lead_;
  wire::IssuedGrant issued_;
  Instant next_grant_;
  Instant next_cut_;
  bool clocks_noted_ = false;
};

}  // namespace tessera::replica
