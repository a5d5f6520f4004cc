#pragma once

#include "tessera/storage/mark.h"
#include "tessera/storage/segment_writer.h"

namespace tessera::storage {

// An open log's three stages, for a driver to run. A record passes from `queue` to `writer`, is
// synced, is covered by `mark`, and only then is reported.
struct LogParts {
  LogQueue queue;
  SegmentWriter writer;
  Mark mark;
  Progress synced;
  Progress marked;

  [[nodiscard]] bool mark_is_due() const { return marked.end.frame < synced.end.frame; }
};

}  // namespace tessera::storage
