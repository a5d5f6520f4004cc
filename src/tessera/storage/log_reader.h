// Reads a log back, and judges it against its mark. It writes nothing.
#pragma once

#include <functional>

#include "tessera/storage/frame.h"

namespace tessera::storage {

// Takes one record, which lasts for the call. False means that it makes no sense.
using RecordVisitor = std::function<bool(RecordKind kind, Index index, ByteView record)>;

struct FoundSegment {
  std::string file;
  SegmentNumber number = 0;
  uint64_t used_bytes = 0;
  Index highest{};
};

// A frame past the end of the log, with a header that would fit but a wrong checksum.
struct TornFrame {
  std::string file;
  uint64_t offset = 0;
};

struct FoundLog {
  std::string problem;  // Empty if the log can be trusted.
  std::vector<TornFrame> torn;
  std::vector<FoundSegment> segments;  // Oldest first.
  std::vector<std::string> spare_files;
  std::optional<Vote> vote;
  LogEnd end;
};

FoundLog read_log(Disk& disk, const Path& segments_folder, Digest life, const LogEnd& mark,
                  const RecordVisitor& visit);

}  // namespace tessera::storage
