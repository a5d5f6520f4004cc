#include "tessera/host/storage/vacate.h"

#include "tessera/host/storage/directory_parts.h"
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

}  // namespace

std::vector<Path> vacate(Disk& disk, const DirectoryOptions& options) {
  if (const auto identity = read_identity(disk, options.folder)) check_owner(*identity, options);
  const auto lock = disk.exists(options.folder) ? take_lock(disk, options.folder) : nullptr;
  std::vector<Path> files = marks_here(disk, options);
  for (const Path& file : files) Mark::vacate(disk, file);
  return files;
}

Proof proof_of_vouch(Disk& disk, const DirectoryOptions& options, const Identity& identity) {
  if (options.original_vacated || identity.pledged < wire::kStaysFormat) return Proof::kVouched;
  for (const Path& file : marks_here(disk, options)) {
    std::optional<Mark> mark = Mark::open(disk, file, life_of(identity));
    // It has only moved to other folders of this machine.
    if (mark && mark->is_vacated() && file.parent_path() != options.marks_folder) {
      return Proof::kVouched;
    }
    if (!mark || mark->is_copy()) continue;
    // The mark may be that of an earlier vouch, and to repeat one adds nothing to it.
    return std::max(mark->lead(std::make_shared<ProofRecord>(options.memory)), Proof::kVouched);
  }
  return Proof::kMoved;
}

}  // namespace tessera::storage
