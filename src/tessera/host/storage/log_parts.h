#pragma once

#include <utility>

#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/segment_writer.h"

namespace tessera::storage {

// An open log's three stages, for a driver to run. A record passes from `queue` to `writer`, and is
// reported only once it is both synced there and covered by `mark`. The mark waits for that sync,
// unless it can carry the record's frame.
struct LogParts {
  LogQueue queue;
  SegmentWriter writer;
  Mark mark;
  Progress synced;
  Progress marked;
  std::optional<MarkMove> early_move;
  WriteId reported = 0;

  // Call with each group, before it is written. Returns whether the mark can go along with it.
  bool offer_to_mark(std::span<QueuedFrame> group) {
    early_move = group.size() == 1 ? writer.move_carrying(group[0], mark.room()) : std::nullopt;
    return early_move.has_value();
  }

  [[nodiscard]] bool mark_is_due() const {
    return early_move || marked.end.frame < synced.end.frame;
  }
  // The mark must be due.
  MarkMove take_move() {
    std::optional<MarkMove> early = std::exchange(early_move, std::nullopt);
    if (early && synced.end.frame < early->covered.end.frame) return std::move(*early);
    return {synced, synced.end};
  }

  [[nodiscard]] const Progress& durable() const {
    return marked.end.frame < synced.end.frame ? marked : synced;
  }
  // For Replica::on_synced.
  std::optional<WriteId> take_news() {
    if (durable().tally.write == reported) return std::nullopt;
    return reported = durable().tally.write;
  }
};

}  // namespace tessera::storage
