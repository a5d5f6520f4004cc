#include "tessera/host/storage/idle_note.h"

#include "tessera/base/codec.h"
#include "tessera/host/storage/mark.h"

namespace tessera::storage {
namespace {

struct IdleNote {
  using RawEncoding = void;
  Checksum check;
  FrameNumber frame = 0;
  Checksum checksum;
  SegmentNumber first_segment = 0;
};

// A frame's checksum stands for its life, and for the whole log up to it.
Checksum check_of(const LogEnd& since, const LogEnd& end) {
  return checksum_of(encode(since, end.checksum));
}

Path idle_note_file(const DirectoryOptions& options) {
  return idle_note_beside(mark_file(options.marks_folder, options.owner));
}

}  // namespace

Path idle_note_beside(Path mark) { return mark.replace_extension("idle"); }

std::optional<LogEnd> idle_since(Disk& disk, const DirectoryOptions& options, const LogEnd& end) {
  if (!options.open_note || !disk.exists(idle_note_file(options))) return std::nullopt;
  const auto note = decode<IdleNote>(options.open_note(idle_note_file(options))->read());
  if (!note) return std::nullopt;
  const LogEnd since{note->frame, note->checksum, note->first_segment};
  return note->check == check_of(since, end) ? std::optional(since) : std::nullopt;
}

std::function<void(const LogEnd&)> open_idle_note(Disk& disk, const DirectoryOptions& options,
                                                  const LogEnd& start) {
  if (!options.open_note) return {};
  // The replica can do without the note, so a full disk must not stop it here.
  try {
    const LogEnd since = idle_since(disk, options, start).value_or(start);
    const auto note = options.open_note(idle_note_file(options));
    const auto write = [since, note](const LogEnd& end) {
      note->write(
          encode(IdleNote{check_of(since, end), since.frame, since.checksum, since.first_segment}));
    };
    write(start);  // From here on it has its room.
    return write;
  } catch (const DiskError&) {
    return {};
  }
}

}  // namespace tessera::storage
