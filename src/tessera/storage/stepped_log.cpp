#include "tessera/storage/stepped_log.h"

#include "tessera/storage/log_parts.h"

namespace tessera::storage {

SteppedLog::SteppedLog(std::shared_ptr<LogParts> parts) : parts_(std::move(parts)) {}

WriteId SteppedLog::append(RecordKind kind, Index index, std::span<const ByteView> parts) {
  return parts_->queue.append(kind, index, parts);
}

void SteppedLog::trim(Index through) { parts_->queue.trim(through); }

LogUsage SteppedLog::usage() const { return parts_->queue.usage(parts_->marked.tally); }

void SteppedLog::write() {
  std::vector<QueuedFrame> frames;
  for (parts_->queue.exchange(frames); !frames.empty(); parts_->queue.exchange(frames)) {
    for (QueuedFrame& frame : frames) parts_->writer.write(frame);
  }
}

void SteppedLog::sync() { parts_->synced = parts_->writer.sync(); }

std::optional<WriteId> SteppedLog::mark() {
  if (!parts_->mark_is_due()) return std::nullopt;
  const WriteId reported = parts_->marked.tally.write;
  parts_->mark.move_to(parts_->synced.end);
  parts_->marked = parts_->synced;
  parts_->writer.release_before(parts_->marked.end.first_segment);
  if (parts_->marked.tally.write == reported) return std::nullopt;
  return parts_->marked.tally.write;
}

bool SteppedLog::idle() const {
  return parts_->queue.empty() && parts_->marked.end.frame == parts_->writer.written().end.frame;
}

}  // namespace tessera::storage
