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
};

// The most entries that a leader orders in that time, unless its gap has been shortened.
inline uint64_t entries_within(Duration time) { return time / Settings().entry_gap; }

}  // namespace tessera::consensus
