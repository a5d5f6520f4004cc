#pragma once

#include <cstddef>

#include "tessera/base/time.h"

namespace tessera::server {

// Decides when reading ahead pays. It does while the apply thread mostly waits for the disk.
//
// It also does at far less waiting, if few requests need a reader. So it is after a start, when one
// key in a hundred is a retry that only the disk knows: those reads would halve the pace at which
// the replica catches up. Reading ahead hides that waiting, so it then goes on for a spell.
class ReadAheadRule {
 public:
  // The most requests that it has looked at in one turn of the replica.
  static constexpr size_t kRequestsPerTurn = 4096;

  // `read_for` is all the time that the apply thread has spent in reads.
  [[nodiscard]] bool wanted(Instant now, Duration read_for);
  // For each request that is looked at.
  void count(bool needs_a_reader) {
    ++requests_;
    reads_ += needs_a_reader ? 1 : 0;
  }

 private:
  // The share of the time that went to reads, between two looks.
  struct Share {
    void look(Instant now, Duration read_for, Duration every);

    double value = 0;
    Instant looked;
    Duration read_until_then{};
  };

  Share brief_;
  Share lasting_;
  Instant spell_ends_;
  bool few_need_a_reader_ = false;  // In this spell.
  size_t requests_ = 0;
  size_t reads_ = 0;
};

}  // namespace tessera::server
