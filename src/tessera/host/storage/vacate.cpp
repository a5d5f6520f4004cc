#include "tessera/host/storage/vacate.h"

#include <fmt/format.h>

#include <algorithm>

#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/mark.h"
#include "tessera/replication/wire/stay.h"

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

}  // namespace

std::vector<Path> vacate(Disk& disk, const DirectoryOptions& options) {
  if (const auto identity = read_identity(disk, options.folder)) check_owner(*identity, options);
  const auto lock = disk.exists(options.folder) ? take_lock(disk, options.folder) : nullptr;
  std::vector<Path> files = marks_here(disk, options);
  for (const Path& file : files) Mark::vacate(disk, file);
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
  if (options.original_vacated || identity.pledged < wire::kStaysFormat) return Proof::kVouched;
  if (has_move_record(disk, options, identity.incarnation)) return Proof::kMoved;
  const Checksum life = life_of(identity);
  for (const Path& file : marks_here(disk, options)) {
    const std::optional<Mark> mark = Mark::open(disk, file, life);
    if (!mark) continue;
    const bool only_changed_folders =
        mark->is_vacated() && file.parent_path() != options.marks_folder;
    if (mark->is_copy() && !only_changed_folders) continue;
    if (mark->end().frame >= end.frame) return Proof::kVouched;
    const FoundLog log = read_log(disk, segments, life, mark->end(), [](auto...) { return true; });
    if (log.problem.empty() && !log.ran_elsewhere) return Proof::kVouched;
  }
  return Proof::kMoved;
}

}  // namespace tessera::storage
