#include "tessera/host/storage/log_survey.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "tessera/base/codec.h"

namespace tessera::storage {
namespace {

// What a block would be if a frame began there. Nothing of it is checked.
struct Head {
  FramePlace place;
  Envelope envelope;
  FrameHeader header;
};

template <class Visit>
void for_each_block(Disk& disk, const Path& folder, Visit visit) {
  const AlignedBuffer buffer(kBulkPieceBytes + kFrameOverheadBytes, disk.block_bytes());
  for (const std::string& name : disk.list(folder)) {
    const auto file = disk.open(folder / name);
    Head head{{name}};
    for (uint64_t from = 0, size = file->size(); from < size; from += kBulkPieceBytes) {
      const ByteView piece = buffer.span().first(file->read(from, buffer.span()));
      for (size_t at = 0; at < std::min(piece.size(), kBulkPieceBytes); at += disk.block_bytes()) {
        head.place.offset = from + at;
        if (Reader(piece.subspan(at)).get(head.envelope, head.header)) visit(head);
      }
    }
  }
}

}  // namespace

std::string find_sign_of_more(Disk& disk, const Path& segments_folder, Checksum life,
                              const FoundLog& found) {
  const LogEnd& end = found.end;
  const SegmentNumber last_segment = found.segments.empty() ? 0 : found.segments.back().number;
  std::map<uint64_t, FrameNumber> newest_of_run;  // Of the frames that are in the log, by salt.
  std::vector<Head> later;
  for_each_block(disk, segments_folder, [&](const Head& head) {
    const FrameHeader& header = head.header;
    const auto segment = std::ranges::find(found.segments, head.place.file, &FoundSegment::file);
    if (segment != found.segments.end() && head.place.offset < segment->used_bytes) {
      if (header.life != life) return;
      newest_of_run[header.salt] = std::max(newest_of_run[header.salt], header.number);
    } else if ((end.frame != 0 && header.previous == end.checksum) ||
               (header.life == life && header.number > end.frame &&
                header.segment >= last_segment)) {
      later.push_back(head);
    }
  });
  // A run that another has followed in the log may have left frames behind a torn one.
  std::erase_if(later, [&](const Head& head) {
    const auto run = newest_of_run.find(head.header.salt);
    return run != newest_of_run.end() && run->second < end.frame;
  });
  if (later.empty()) return {};
  const FramePlace& place = std::ranges::min_element(later, {}, [](const Head& head) {
                              return head.header.number;
                            })->place;
  return fmt::format("the log breaks off after write {}, and has remains of {} more ({}, byte {})",
                     end.frame, later.size(), place.file, place.offset);
}

void salvage_log(Disk& disk, const Path& segments_folder, const RecordVisitor& visit) {
  std::vector<Head> heads;
  for_each_block(disk, segments_folder, [&](const Head& head) {
    if (head.envelope.magic == Magic::kFrame) heads.push_back(head);
  });
  std::ranges::stable_sort(heads, {}, [](const Head& head) { return head.header.number; });
  for (const Head& head : heads) {
    const auto frame = read_wrapped(*disk.open(segments_folder / head.place.file),
                                    head.place.offset, Magic::kFrame, disk.block_bytes());
    if (!frame || frame->size() < sizeof(FrameHeader)) continue;
    Reader reader(ByteView(*frame).subspan(sizeof(FrameHeader)));
    RecordKind kind{};
    Index index{};
    ByteView record;
    while (!reader.done() && reader.get(kind, index, record)) {
      visit(kind == kCarriedVote ? RecordKind::kVote : kind, index, record);
    }
  }
}

}  // namespace tessera::storage
