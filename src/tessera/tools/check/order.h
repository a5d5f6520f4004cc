// Checks a group's log order, over all its events, against real time and against itself.
//
// Every request is sent before its entry is made, and answered after. So no answer from an entry
// can arrive before any request in that entry, or in an earlier one, was sent.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/replication/wire/ids.h"
#include "tessera/tools/check/spool.h"
#include "tessera/tools/check/standstills.h"
#include "tessera/tools/check/verdict.h"

namespace tessera::check {

// One request's place in a log, and the span of rank 0's clock in which it must have taken effect.
struct Mark {
  Stamp stamp;
  int64_t sent_us = 0;
  int64_t ended_us = 0;
};

// Files marks by block: a run of one group's entries. Blocks are checked in parallel.
class MarkWriter {
 public:
  explicit MarkWriter(Spool& spool) : spool_(spool) {}

  void add(GroupId group, const Mark& mark);
  void flush();

 private:
  struct Stream {
    Bytes bytes;
    Mark last;
  };

  Spool& spool_;
  absl::flat_hash_map<uint64_t, Stream> streams_;
  size_t buffered_bytes_ = 0;
};

// What other blocks need to know of one.
struct BlockEdges {
  uint64_t block = 0;
  Mark first;
  Mark last;
  Mark sent_last;
  Mark ended_first;
};

// Takes the block's marks from the spool.
BlockEdges check_block(uint64_t block, Spool& spool, Standstills standstills, Verdict& verdict);
void check_between_blocks(std::vector<BlockEdges> blocks, Standstills standstills,
                          Verdict& verdict);

// As "entry.ordinal".
std::string describe(Position position);

}  // namespace tessera::check
