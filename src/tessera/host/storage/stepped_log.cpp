#include "tessera/host/storage/stepped_log.h"

#include "tessera/host/storage/log_parts.h"

namespace tessera::storage {

SteppedLog::SteppedLog(std::shared_ptr<LogParts> parts) : parts_(std::move(parts)) {}

WriteId SteppedLog::append(RecordKind kind, Index index, std::span<const ByteView> parts,
                           SharedBytes tail) {
  return parts_->queue.append(kind, index, parts, std::move(tail));
}

void SteppedLog::trim(Index through) { parts_->queue.trim(through); }

Index SteppedLog::wipe() { return parts_->queue.wipe(); }

void SteppedLog::forget_after(Index last) { parts_->queue.forget_after(last); }

LogUsage SteppedLog::usage() const { return parts_->queue.usage(parts_->durable().tally); }

void SteppedLog::write() {
  std::vector<QueuedFrame> frames;
  for (parts_->queue.exchange(frames); !frames.empty(); parts_->queue.exchange(frames)) {
    parts_->offer_to_mark(frames);
    for (QueuedFrame& frame : frames) parts_->writer.write(frame);
  }
}

void SteppedLog::sync() { parts_->synced = parts_->writer.sync(); }

std::optional<WriteId> SteppedLog::mark() {
  if (parts_->mark_is_due()) {
    const MarkMove move = parts_->take_move();
    parts_->mark.move_to(move.synced, move.next);
    parts_->marked = move.covered;
    parts_->writer.release_before(parts_->marked.end.first_segment);
    while (parts_->writer.has_to_wipe()) parts_->writer.wipe_piece();
  }
  return parts_->take_news();
}

bool SteppedLog::mark_is_due() const { return parts_->mark_is_due(); }

bool SteppedLog::idle() const {
  const Progress& durable = parts_->durable();
  return parts_->queue.empty() && durable.end.frame == parts_->writer.written().end.frame &&
         durable.tally.write == parts_->reported;
}

}  // namespace tessera::storage
