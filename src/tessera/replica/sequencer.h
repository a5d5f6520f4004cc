#pragma once

#include "tessera/bodies/pool.h"
#include "tessera/replica/fitness.h"
#include "tessera/replies/replier_choice.h"

namespace tessera::replica {

// For one term of leadership: turns pooled bodies into entries.
class Sequencer {
 public:
  Sequencer(peers::Context& context, const peers::Roster& roster, peers::Post& post,
            bodies::Pool& pool, bool heir)
      : context_(context),
        roster_(roster),
        post_(post),
        pool_(pool),
        repliers_(context, roster),
        fitness_(context, roster.crowding(), heir),
        term_(context.term) {}

  [[nodiscard]] Term term() const { return term_; }
  // `room` says whether the log can take another entry.
  void poll(consensus::Leader& leader, const std::function<bool()>& room);

 private:
  void cut_entry(consensus::Leader& leader, ReplicaId replier);

  peers::Context& context_;
  const peers::Roster& roster_;
  peers::Post& post_;
  bodies::Pool& pool_;
  replies::ReplierChoice repliers_;
  Fitness fitness_;
  Term term_;
  Instant next_cut_;
};

}  // namespace tessera::replica
