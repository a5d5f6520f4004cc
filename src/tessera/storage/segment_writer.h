// The disk side of the log: writes frames, and recycles segment files.
#pragma once

#include <deque>

#include "tessera/storage/log_queue.h"

namespace tessera::storage {

struct Progress {
  LogEnd end;
  Tally tally;
};

class SegmentWriter {
 public:
  // Goes on at the end of what was found, which it first makes durable.
  SegmentWriter(Disk& disk, Path folder, const Layout& layout, const FoundLog& found, Digest life,
                uint64_t salt);

  // Otherwise a later torn write could supply the very blocks that it lacks, and bring it back.
  void erase(const TornFrame& torn);
  // Brings the files to the budget, writing each new one through so that later syncs have no
  // allocation to record. The mark must have caught up with what was found.
  void lay_out();

  void write(QueuedFrame& frame);
  Progress sync();
  // Frees the segments before `first`, once the mark says that no recovery will look for them.
  void release_before(SegmentNumber first);

  [[nodiscard]] const Progress& written() const { return written_; }

 private:
  struct LiveFile {
    std::string name;
    SegmentNumber segment = 0;
  };

  void begin_segment(SegmentNumber segment);
  std::string unused_name();
  [[nodiscard]] size_t file_count() const { return live_.size() + spare_.size(); }

  Disk& disk_;
  Path folder_;
  Layout layout_;
  Digest life_;
  uint64_t salt_;
  std::deque<LiveFile> live_;
  std::deque<std::string> spare_;
  std::unique_ptr<File> file_;  // The newest live one.
  uint64_t offset_ = 0;
  bool unsynced_ = false;
  Progress written_;
};

}  // namespace tessera::storage
