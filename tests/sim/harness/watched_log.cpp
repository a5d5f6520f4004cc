#include "sim/harness/watched_log.h"

#include "tessera/host/storage/disk.h"

namespace tessera::sim {

WatchedLog::WatchedLog(std::shared_ptr<storage::LogParts> parts, Scheduler& scheduler,
                       Process& process, const Paces& paces, Oracle& oracle, Life life,
                       Callbacks callbacks)
    : log_(std::move(parts)),
      scheduler_(scheduler),
      paces_(paces),
      oracle_(oracle),
      life_(life),
      callbacks_(std::move(callbacks)),
      writer_(scheduler, process, paces.log),
      marker_(scheduler, process, paces.log) {}

WriteId WatchedLog::append(RecordKind kind, Index index, std::span<const ByteView> parts,
                           SharedBytes tail) {
  Bytes record;
  for (const ByteView part : parts) tessera::append(record, part);
  tessera::append(record, tail.view());
  const WriteId write = log_.append(kind, index, parts, std::move(tail));
  unsynced_.emplace_back(write, oracle_.logged(life_, kind, index, record));
  scheduler_.trace(2, "r{} write {}: kind {} at {}, term {}, {} bytes", life_.id, write,
                   static_cast<int>(kind), number(index),
                   static_cast<uint64_t>(unsynced_.back().second.term), record.size());
  dirty_ = true;
  if (paces_.log_bytes_per_s > 0) appended_bytes_ += record.size();
  return write;
}

LogUsage WatchedLog::usage() const {
  LogUsage usage = log_.usage();
  usage.unwritten_bytes = appended_bytes_ - written_bytes_;
  usage.written_bytes = written_bytes_;
  usage.writing_time = writing_time_;
  usage.last_sync_time = sync_time_;
  return usage;
}

void WatchedLog::trim(Index through) {
  oracle_.trimmed(life_, through);
  log_.trim(through);
  dirty_ = dirty_ || !log_.idle();
}

void WatchedLog::flush() {
  if (!dirty_ || !writer_.idle()) return;
  on_lane(writer_, [this] {
    dirty_ = false;
    log_.write();
    if (log_.mark_is_due() && marker_.idle()) on_lane(marker_, [this] { mark(); });
    sync_time_ = draw_sync_delay();
    writer_.stall(sync_time_);
    writing_bytes_ = appended_bytes_ - written_bytes_;
    if (const uint64_t rate = paces_.log_bytes_per_s)
      writer_.stall(Duration(1s) * writing_bytes_ / rate);
  });
  on_lane(writer_, [this, began = scheduler_.now()] {
    log_.sync();
    written_bytes_ += writing_bytes_;
    if (writing_bytes_ > 0) writing_time_ += scheduler_.now() - began - sync_time_;
    if (marker_.idle()) on_lane(marker_, [this] { mark(); });
    flush();
  });
}

void WatchedLog::on_lane(Lane& lane, Action stage) {
  lane.push([this, stage = std::move(stage)] {
    try {
      stage();
    } catch (const storage::DiskError& error) {
      callbacks_.failed(error.what());
    }
  });
}

Duration WatchedLog::draw_sync_delay() {
  if (paces_.most_sync == 0us) return 0us;
  return scheduler_.random().between(paces_.least_sync, paces_.most_sync);
}

void WatchedLog::mark() {
  const std::optional<WriteId> durable = log_.mark();
  if (!durable) return;
  const Duration delay = draw_sync_delay();
  if (delay == 0us) return report(*durable);
  // A slow move of the mark covers only what was synced when it began.
  marker_.stall(delay);
  on_lane(marker_, [this, write = *durable] { report(write); });
  on_lane(marker_, [this] { mark(); });
}

void WatchedLog::report(WriteId durable) {
  scheduler_.trace(2, "r{} synced {}", life_.id, durable);
  for (; !unsynced_.empty() && unsynced_.front().first <= durable; unsynced_.pop_front()) {
    oracle_.synced(life_, unsynced_.front().second);
  }
  callbacks_.synced(durable);
}

}  // namespace tessera::sim
