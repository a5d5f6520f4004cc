#include "tessera/host/storage/vacate.h"

#include <fmt/format.h>

#include <algorithm>

#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/idle_note.h"
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/segment_writer.h"

namespace tessera::storage {
namespace {

std::vector<Path> marks_here(Disk& disk, const DirectoryOptions& options) {
  std::vector<Path> files{mark_file(options.marks_folder, options.owner)};
  if (options.move_mark_from && options.move_mark_from != options.marks_folder) {
    files.push_back(mark_file(*options.move_mark_from, options.owner));
  }
  std::erase_if(files, [&disk](const Path& file) { return !disk.exists(file); });
  return files;
}

Path move_record(Path mark, Incarnation incarnation) {
  mark.replace_extension(fmt::format("{:016x}.moved", static_cast<uint64_t>(incarnation)));
  return mark;
}

// What tells a data directory from a copy of it.
std::optional<Birth> birth_of(Disk& disk, const Path& folder) {
  const Path file = identity_file(folder);
  return disk.exists(file) ? std::optional(disk.open(file)->birth()) : std::nullopt;
}

// Earlier releases wrote no end block, and only this machine's mark can show where their log ends.
void record_end(Disk& disk, const DirectoryOptions& options, const Identity& identity,
                const Mark& mark) {
  const Checksum life = life_of(identity);
  const Path segments = options.folder / kSegments;
  const FoundLog log = read_log(
      disk, segments, life, mark.end(), [](auto...) { return true; }, mark.carried());
  if (!log.problem.empty() || log.has_end_block() || mark.was_bypassed(log)) return;
  SegmentWriter writer(disk, segments, {options.log_bytes, disk.block_bytes()}, log, life);
  if (log.lacking) writer.restore(*log.lacking, mark.carried());
  for (const FramePlace& torn : log.torn) writer.erase(torn);
  writer.record_end(log);
}

// Whether that log has been written under no other mark since this one.
bool ran_here_last(Disk& disk, const DirectoryOptions& options, const Mark& mark, Checksum life,
                   const Path& segments, const LogEnd& end) {
  const auto read_from = [&](const LogEnd& known) {
    return read_log(disk, segments, life, known, [](auto...) { return true; });
  };
  if (mark.end().frame < end.frame) {
    const FoundLog log = read_from(mark.end());
    return log.problem.empty() && !mark.has_foreign_writes(log);
  }
  if (mark.end().checksum == end.checksum) return true;
  // It may be the shorter only because this host has booted since it left.
  const std::optional<LogEnd> since = idle_since(disk, options, mark.end());
  return !since || !mark.has_foreign_writes(read_from(*since));
}

}  // namespace

std::vector<Path> vacate(Disk& disk, const DirectoryOptions& options,
                         const std::optional<Path>& ran_on) {
  const auto identity = read_identity(disk, options.folder);
  if (identity) check_owner(*identity, options);
  const auto lock = disk.exists(options.folder) ? take_lock(disk, options.folder) : nullptr;
  std::vector<Path> files = marks_here(disk, options);
  const auto mark =
      identity ? Mark::open(disk, mark_in_use(disk, options), life_of(*identity)) : std::nullopt;
  std::optional<Birth> data;
  // First, because a vacated mark is not believed, and so a repeat could not make up for this.
  try {
    if (mark && !mark->is_copy()) record_end(disk, options, *identity, *mark);
    data = birth_of(disk, ran_on.value_or(options.folder));
  } catch (const DiskError&) {  // The disk may be why it moves. A vouch will say what is lacking.
  }
  for (const Path& file : files) Mark::vacate(disk, file, data);
  return files;
}

void refuse_if_vacated(Disk& disk, const DirectoryOptions& options) {
  const Path file = mark_in_use(disk, options);
  if (!Mark::was_vacated(disk, file)) return;
  throw Refusal(fmt::format(
      "this replica has left this machine, by `tessera vacate`, so {} is left as it is. To bring "
      "it back, delete {} and it will rejoin, or vouch for it if the group has no majority",
      options.folder.string(), file.string()));
}

bool has_move_record(Disk& disk, const DirectoryOptions& options, Incarnation incarnation) {
  return std::ranges::any_of(marks_here(disk, options), [&](const Path& mark) {
    return disk.exists(move_record(mark, incarnation));
  });
}

void write_move_record(Disk& disk, const DirectoryOptions& options, Incarnation incarnation) {
  make_folders(disk, options.marks_folder);
  replace_file(disk, move_record(mark_file(options.marks_folder, options.owner), incarnation),
               [](File& /*empty*/) {});
}

void remove_move_record(Disk& disk, const DirectoryOptions& options, Incarnation incarnation) {
  const Path file = move_record(mark_file(options.marks_folder, options.owner), incarnation);
  if (!disk.exists(file)) return;
  disk.remove(file);
  disk.sync_folder(options.marks_folder);
}

Proof proof_of_vouch(Disk& disk, const DirectoryOptions& options, const Identity& identity,
                     const Path& segments, const LogEnd& end) {
  if (options.original_vacated) return Proof::kVouched;
  if (has_move_record(disk, options, identity.incarnation)) return Proof::kMoved;
  const Checksum life = life_of(identity);
  for (const Path& file : marks_here(disk, options)) {
    const std::optional<Mark> mark = Mark::open(disk, file, life);
    if (!mark) continue;
    const bool only_changed_folders =
        mark->is_vacated() && file.parent_path() != options.marks_folder &&
        !Mark::was_vacated_with(disk, file, birth_of(disk, options.folder)).value_or(false);
    if (mark->is_copy() && !only_changed_folders) continue;
    if (ran_here_last(disk, options, *mark, life, segments, end)) return Proof::kVouched;
  }
  return Proof::kMoved;
}

bool calls_a_move_off(Disk& disk, const DirectoryOptions& options, const Identity& identity,
                      const Path& segments, const LogEnd& end) {
  const Checksum life = life_of(identity);
  const Path file = mark_file(options.marks_folder, options.owner);
  if (!Mark::was_vacated(disk, file)) return false;
  const auto same_files = Mark::was_vacated_with(disk, file, birth_of(disk, options.folder));
  const auto mark = Mark::open(disk, file, life);
  if (!mark) return same_files.value_or(false);  // That life may have been set aside.
  return same_files.value_or(true) && ran_here_last(disk, options, *mark, life, segments, end);
}

}  // namespace tessera::storage
