// The disk side of the log: writes frames, and recycles segment files.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "tessera/host/storage/log_queue.h"

namespace tessera::storage {

struct Progress {
  LogEnd end;
  Tally tally;
};

// One write of the mark.
struct MarkMove {
  Progress covered;
  LogEnd synced;
  Bytes next;  // The frame after `synced`, if it covers that too.
};

// Deletes the files that hold only filler and that a lowered budget has no use for. It needs no
// room on the disk.
void free_surplus_files(Disk& disk, const Path& folder, const Layout& layout);

class SegmentWriter {
 public:
  // Goes on at the end of what was found, which it first makes durable.
  SegmentWriter(Disk& disk, Path folder, const Layout& layout, const FoundLog& found,
                Checksum life);

  // Call once the files are in order, before the first write.
  void begin(uint64_t salt);
  // Durably overwrites one block. A torn frame needs that, or a later torn write could supply the
  // very blocks that it lacks, and bring it back.
  void erase(const FramePlace& place);
  // Durably puts the mark's copy of a frame in its place.
  void restore(const FramePlace& place, ByteView frame);
  // Leaves an end block behind what was found, and nowhere else. Torn frames must be erased first.
  void record_end(const FoundLog& found);
  // Brings the files to the budget, writing each new one through so that later syncs have no
  // allocation to record. The mark must have caught up with what was found.
  void lay_out();

  // For the frame that will be written next: a move that need not wait for it, if there is one.
  std::optional<MarkMove> move_carrying(QueuedFrame& frame, size_t room) const;
  void write(QueuedFrame& frame);
  // Between a write and its sync: a small write that changes nothing, for the caller to time.
  void write_end_again();
  Progress sync();
  // Throws DiskError if a segment that the next start needs is gone, or another program has
  // changed its frames.
  void check_files();
  // Frees the segments before `first`, once the mark says that no recovery will look for them.
  void release_before(SegmentNumber first);

  [[nodiscard]] bool has_to_wipe() const { return !stale_.empty(); }
  // Durably overwrites one piece of what trimmed segments have left in the files.
  void wipe_piece();
  [[nodiscard]] const Path& folder() const { return folder_; }
  [[nodiscard]] const Progress& written() const { return written_; }

 private:
  struct LiveFile {
    std::string name;
    SegmentNumber segment = 0;
    std::optional<os::FileStamp> stamp;  // Once its last write is over.
    uint64_t used_bytes = 0;
    Checksum last;  // Of its last frame.
  };

  // The segment before the newest, until the newest has been synced.
  struct Outgoing {
    std::unique_ptr<File> file;
    FramePlace end_block;
  };

  // The log overwrites it upwards if it uses the file again, and wiping goes downwards.
  struct Stale {
    uint64_t from = 0;
    uint64_t to = 0;
  };

  // Fills in the headers and the gaps. Returns the blocks to write, and how far they take the log.
  std::pair<ByteView, Progress> wrap(QueuedFrame& frame) const;
  void begin_segment(SegmentNumber segment);
  bool has_its_frames(const LiveFile& live);
  void make_up_files();
  std::unique_ptr<File> add_spare();
  [[nodiscard]] size_t file_count() const { return live_.size() + spare_.size(); }

  Disk& disk_;
  Path folder_;
  Layout layout_;
  Checksum life_;
  uint64_t salt_ = 0;
  std::deque<LiveFile> live_;
  std::set<std::string> spare_;  // The first is used first, so the same few files take all writes.
  std::unique_ptr<File> file_;   // The newest live one.
  std::map<std::string, Stale> stale_;
  SegmentNumber wipe_before_ = 0;
  uint64_t offset_ = 0;
  std::optional<Outgoing> outgoing_;
  bool unsynced_ = false;
  Progress written_;
};

}  // namespace tessera::storage
