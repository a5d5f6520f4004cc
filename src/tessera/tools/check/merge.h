// Reads an event's calls in log order, holding only the chunks that span the present position.
#pragma once

#include "tessera/tools/check/exchange.h"
#include "tessera/tools/check/record.h"

namespace tessera::check {

// A call under the key that it is being sorted by.
struct Keyed {
  uint64_t key = 0;
  Recorded* call = nullptr;
};
void sort_by_key(std::vector<Keyed>& calls);

// Chunks that have been read and unpacked.
struct Unpacked {
  std::vector<Bytes> bytes;
  std::vector<Recorded> calls;

  // Times move to rank 0's clock, and each call's span widens by its clock's error.
  void add(Chunk chunk, Spool& spool, const Exchange& exchange);
};

class Merge {
 public:
  // The chunks have been taken from the spool, and each has its `first`.
  Merge(std::vector<Chunk> chunks, Spool& spool, const Exchange& exchange);

  // Null after the last. The call lasts until the next.
  const Recorded* next();

 private:
  struct Open {
    Unpacked chunk;
    std::vector<Keyed> order;
    size_t taken = 0;
  };
  struct Head {
    Position position = 0;
    std::unique_ptr<Open> open;
    bool operator<(const Head& other) const { return position > other.position; }
  };

  void open_next_chunk();

  Spool& spool_;
  const Exchange& exchange_;
  std::vector<Chunk> unread_;  // The earliest is last.
  std::vector<Head> heads_;    // A heap, of the open chunks other than the current one.
  Head current_;
};

}  // namespace tessera::check
