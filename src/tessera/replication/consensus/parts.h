#pragma once

#include <functional>

#include "tessera/replication/consensus/log.h"
#include "tessera/replication/peers/post.h"

namespace tessera::consensus {

// What each role works with.
struct Parts {
  peers::Context& context;
  const peers::Roster& roster;
  peers::Post& post;
  RaftLog& log;
  // Called for each live entry as soon as it is known, before its bodies need be here.
  std::function<void(const EntryPtr&)> named;
  peers::Steps steps{};

  // Called in every turn, in any role. Gives the step of the clocks that the log has yet to take.
  std::optional<peers::Step> watch_clocks() {
    const peers::Clocks clocks = roster.clocks();
    std::optional<UnixMs> time = clocks.set_back_from(log.last_time());
    if (!time) time = clocks.after(log.last_time());
    if (!time) return std::nullopt;
    std::optional<peers::Step> step = steps.watch(*time, log.last_time(), roster.steady_clocks());
    if (!steps.knows()) step = steps.ask(roster.looks(), context.membership.quorum(), context.now);
    if (steps.knows()) context.look = steps.look(context.now);
    return step;
  }
};

// The most entries that a leader orders in that time, unless its gap has been shortened.
inline uint64_t entries_within(Duration time) { return time / Settings().entry_gap; }

}  // namespace tessera::consensus
