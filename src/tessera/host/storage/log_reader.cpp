#include "tessera/host/storage/log_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "tessera/base/codec.h"
#include "tessera/host/storage/end_block.h"

namespace tessera::storage {
namespace {

class LogReader {
 public:
  LogReader(Disk& disk, const Path& folder, Checksum life, const LogEnd& mark,
            const RecordVisitor& visit, ByteView carried)
      : disk_(disk), folder_(folder), life_(life), mark_(mark), carried_(carried), visit_(visit) {}

  FoundLog read() && {
    for (FoundSegment& segment : find_live_segments()) {
      read_segment(segment);
      if (!log_.problem.empty()) return std::move(log_);
      log_.segments.push_back(std::move(segment));
    }
    if (log_.end.frame < mark_.frame) {
      log_.problem = fmt::format(
          "the log ends at write {}{}, but its mark is at write {}: it is damaged or an old copy",
          log_.end.frame, end_place(), mark_.frame);
    }
    return std::move(log_);
  }

  // The oldest segment that the log's last frame still keeps.
  SegmentNumber find_last_trim() && {
    std::vector<FoundSegment> live = find_live_segments();
    last_trim_ = log_.end.first_segment;
    if (live.empty()) return last_trim_;
    log_.end.first_segment = live.back().number;
    read_segment(live.back());
    return last_trim_;
  }

 private:
  // A file's first frame says which segment it holds, and which older ones were trimmed by then.
  std::vector<FoundSegment> find_live_segments() {
    std::vector<FoundSegment> live;
    SegmentNumber& first = log_.end.first_segment = mark_.first_segment;
    for (const std::string& name : disk_.list(folder_)) {
      const std::optional<FrameHeader> header = read_first_header(name);
      if (header) first = std::max(first, header->first_segment);
      live.push_back({name, header ? header->segment : 0});
    }
    for (const FoundSegment& segment : live) {
      if (segment.number < first) log_.spare_files.push_back(segment.file);
    }
    std::erase_if(live, [&](const FoundSegment& segment) { return segment.number < first; });
    std::sort(live.begin(), live.end(), [](auto& a, auto& b) { return a.number < b.number; });
    return live;
  }

  // Empty unless the file starts with an intact frame of this life.
  std::optional<FrameHeader> read_first_header(const std::string& name) {
    const auto file = disk_.open(folder_ / name);
    const AlignedBuffer start(kFrameOverheadBytes, disk_.block_bytes());
    std::fill(start.span().begin() + file->read(0, start.span()), start.span().end(), 0);
    Envelope envelope;
    FrameHeader header;
    if (!Reader(start.span()).get(envelope, header) || header.life != life_) return std::nullopt;
    if (read_wrapped(*file, 0, Magic::kFrame, disk_.block_bytes())) return header;
    log_.torn.push_back({name, 0});
    return std::nullopt;
  }

  void read_segment(FoundSegment& segment) {
    const SegmentNumber expected = log_.end.first_segment + log_.segments.size();
    if (segment.number != expected) {
      log_.problem = fmt::format("segment {} of the log is missing or damaged: {} holds segment {}",
                                 expected, segment.file, segment.number);
      return;
    }
    const auto file = disk_.open(folder_ / segment.file);
    const uint64_t size = file->size();
    if (buffer_.size() < size) buffer_ = AlignedBuffer(size, disk_.block_bytes());
    // The log seldom fills its last segment, so it is read only as far as the frames go.
    uint64_t have = 0;
    const auto next_bytes = [&](uint64_t wanted) {
      const uint64_t begin = std::min(segment.used_bytes, size);
      const uint64_t end = begin + std::min(wanted, size - begin);
      if (have < end) {
        const uint64_t more =
            std::min(round_up(end - have, kBulkPieceBytes), buffer_.size() - have);
        have += file->read(have, buffer_.span().subspan(have, more));
      }
      return ByteView(buffer_.span()).first(have).subspan(std::min(begin, have));
    };
    while (log_.problem.empty()) {
      Envelope envelope;
      const bool framed =
          Reader(next_bytes(kFrameOverheadBytes)).get(envelope) && envelope.magic == Magic::kFrame;
      const ByteView rest = next_bytes(framed ? envelope.size : 0);
      if (!read_frame(rest, segment) && !read_carried(segment)) break;
    }
    segment.has_end_block = is_end_block(next_bytes(disk_.block_bytes()), log_.end);
    // A segment is synced before the next one begins, so a break between two is never a torn tail.
    if (segment.used_bytes == 0 && log_.problem.empty()) {
      log_.problem =
          fmt::format("the log is damaged after write {}{}", log_.end.frame, end_place());
    }
  }

  // False if `bytes` don't start with the log's next frame.
  bool read_frame(ByteView bytes, FoundSegment& segment) {
    Envelope envelope;
    FrameHeader header;
    if (!Reader(bytes).get(envelope, header)) return false;
    if (log_.end.frame != 0 && header.previous != log_.end.checksum) return false;
    const auto frame = unwrap(Magic::kFrame, bytes);
    if (!frame) log_.torn.push_back({segment.file, segment.used_bytes});
    if (!frame || frame->size < kFrameOverheadBytes || header.segment != segment.number)
      return false;

    if (header.number == mark_.frame && frame->checksum != mark_.checksum) {
      log_.problem = fmt::format(
          "write {} of the log is not the one that its mark saw: an old copy", header.number);
    } else if (!read_records(frame->contents.subspan(sizeof header), segment)) {
      log_.problem = fmt::format("a record makes no sense in write {} of the log ({}, byte {})",
                                 header.number, segment.file, segment.used_bytes);
    }
    const std::optional<uint64_t> before = std::exchange(salt_, header.salt);
    if (header.number > mark_.frame && before != header.salt) {
      if (before) {
        log_.salts_past_mark.push_back(header.salt);
      } else {
        log_.salt_after_trimmed_mark = header.salt;
      }
    }
    last_trim_ = std::max(last_trim_, header.first_segment);
    log_.end.frame = header.number;
    log_.end.checksum = segment.last = frame->checksum;
    segment.used_bytes += round_up(frame->size, disk_.block_bytes());
    return true;
  }

  // False unless the mark carries the log's next frame.
  bool read_carried(FoundSegment& segment) {
    const FramePlace place{segment.file, segment.used_bytes};
    if (place.offset == 0 || !read_frame(carried_, segment)) return false;
    std::erase(log_.torn, place);
    log_.lacking = place;
    return true;
  }

  bool read_records(ByteView records, FoundSegment& segment) {
    for (Reader reader(records); !reader.done();) {
      RecordKind kind{};
      Index index{};
      ByteView record;
      if (!reader.get(kind, index, record) || kind > RecordKind::kRestart) return false;
      if (kind != kCarriedVote) {
        segment.highest = std::max(segment.highest, index);
      } else if (log_.vote) {
        continue;
      } else {
        kind = RecordKind::kVote;
      }
      if (kind == RecordKind::kVote) log_.vote = Vote{index, copy_of(record)};
      if (!visit_(kind, index, record)) return false;
    }
    return true;
  }

  [[nodiscard]] std::string end_place() const {
    if (log_.segments.empty()) return {};
    return fmt::format(" ({}, byte {})", log_.segments.back().file,
                       log_.segments.back().used_bytes);
  }

  Disk& disk_;
  const Path& folder_;
  Checksum life_;
  const LogEnd& mark_;
  ByteView carried_;
  const RecordVisitor& visit_;
  AlignedBuffer buffer_;
  FoundLog log_;
  SegmentNumber last_trim_ = 0;
  std::optional<uint64_t> salt_;  // Of the frame before.
};

}  // namespace

std::string describe_missing_end(const FoundLog& log) {
  return fmt::format("the log breaks off after write {}, and no record says that it ended there",
                     log.end.frame);
}

FoundLog read_log(Disk& disk, const Path& segments_folder, Checksum life, const LogEnd& mark,
                  const RecordVisitor& visit, ByteView carried) {
  LogEnd known = mark;
  if (known.frame == 0) {  // No mark says which segments may have been wiped since their trim.
    const RecordVisitor ignore = [](auto...) { return true; };
    known.first_segment = LogReader(disk, segments_folder, life, mark, ignore, {}).find_last_trim();
  }
  return LogReader(disk, segments_folder, life, known, visit, carried).read();
}

}  // namespace tessera::storage
