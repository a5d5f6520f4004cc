// Reads a log back, and judges it against its mark. It writes nothing.
#pragma once

#include <functional>

#include "tessera/host/storage/frame.h"

namespace tessera::storage {

// Takes one record, which lasts for the call. False means that it makes no sense.
using RecordVisitor = std::function<bool(RecordKind kind, Index index, ByteView record)>;

struct FoundSegment {
  std::string file;
  SegmentNumber number = 0;
  uint64_t used_bytes = 0;
  Index highest{};
  bool has_end_block = false;  // Behind its last frame.
  Checksum last;               // Of that frame.
};

struct FramePlace {
  std::string file;
  uint64_t offset = 0;
  bool operator==(const FramePlace&) const = default;
};

struct FoundLog {
  std::string problem;  // Empty if the log can be trusted.
  // Frames past the end of the log, with a header that would fit but a wrong checksum.
  std::vector<FramePlace> torn;
  // Where the mark's copy of a frame was read instead of the log's own.
  std::optional<FramePlace> lacking;
  std::vector<FoundSegment> segments;  // Oldest first.
  std::vector<std::string> spare_files;
  std::optional<Vote> vote;
  LogEnd end;
  std::vector<uint64_t>
      salts_past_mark;  // Of the starts whose first frame the mark does not cover.
  // Of the log's first frame, if that is past the mark. Its start may have begun long before.
  std::optional<uint64_t> salt_after_trimmed_mark;

  [[nodiscard]] bool has_end_block() const {
    return !segments.empty() && segments.back().has_end_block;
  }
};

std::string describe_missing_end(const FoundLog& log);

// `carried` is the frame at `mark`, or nothing.
FoundLog read_log(Disk& disk, const Path& segments_folder, Checksum life, const LogEnd& mark,
                  const RecordVisitor& visit, ByteView carried = {});

}  // namespace tessera::storage
