#include "tessera/host/storage/directory_parts.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "tessera/host/os/path.h"
#include "tessera/host/storage/fence.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/mark.h"

namespace tessera::storage {
namespace {

std::string hex(Incarnation incarnation) {
  return fmt::format("{:016x}", static_cast<uint64_t>(incarnation));
}

std::optional<Incarnation> from_hex(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, 16);
  return hex(Incarnation{value}) == text ? std::optional(Incarnation{value}) : std::nullopt;
}

}  // namespace

DirectoryOptions checked(DirectoryOptions options) {
  options.folder = os::plain(options.folder);
  options.marks_folder = os::plain(options.marks_folder);
  if (os::is_within(options.marks_folder, options.folder) &&
      options.marks_folder != options.folder / kMarksWithinData) {
    throw Refusal(fmt::format("the marks folder {} must lie outside the data directory {}",
                              options.marks_folder.string(), options.folder.string()));
  }
  return options;
}

std::unique_ptr<Lock> take_lock(Disk& disk, const Path& path) {
  auto lock = disk.lock(path);
  if (!lock) throw Refusal(fmt::format("{} is in use by another process", path.string()));
  return lock;
}

Path mark_in_use(Disk& disk, const DirectoryOptions& options) {
  const Path home = mark_file(options.marks_folder, options.owner);
  return options.move_mark_from && !disk.exists(home)
             ? mark_file(*options.move_mark_from, options.owner)
             : home;
}

std::unique_ptr<Lock> lock_mark(Disk& disk, const DirectoryOptions& options) {
  const Path file = mark_in_use(disk, options);
  return disk.exists(file) ? take_lock(disk, file) : nullptr;
}

void check_owner(const Identity& identity, const DirectoryOptions& options) {
  if (identity.owner == options.owner) return;
  throw Refusal(fmt::format("{} belongs to {}, not to {}", options.folder.string(),
                            describe(identity.owner), describe(options.owner)));
}

bool has_files(Disk& disk, const Path& folder) {
  return disk.exists(folder) && !disk.list(folder).empty();
}

std::optional<std::string> read_reason(Disk& disk, const Path& file, Magic magic) {
  if (!disk.exists(file)) return std::nullopt;
  const auto reason = read_wrapped(*disk.open(file), 0, magic, disk.block_bytes());
  return reason ? std::string(text_of(*reason)) : "the record of the reason is damaged";
}

std::vector<Path> aside_folders(Disk& disk, const Path& folder) {
  const Path all = folder / kSetAside;
  std::vector<Path> folders;
  if (!disk.exists(all)) return folders;
  for (const std::string& name : disk.list(all)) {
    if (successor_of_aside(name)) folders.push_back(all / name);
  }
  return folders;
}

std::optional<Incarnation> owner_of_aside(const Path& aside) {
  const std::string name = aside.filename();
  return from_hex(name.substr(0, name.find('-')));
}

std::optional<Incarnation> successor_of_aside(const Path& aside) {
  const std::string name = aside.filename();
  return from_hex(name.substr(name.rfind('-') + 1));
}

Incarnation draw_incarnation(const DirectoryOptions& options) {
  // The top bit keeps it apart from kNone and kFounder.
  return Incarnation{options.random() | uint64_t{1} << 63};
}

void set_aside(Disk& disk, const Path& folder, const Identity& identity, const Identity& next) {
  if (identity.stage == Stage::kLive) {
    make_folders(disk, folder / kSetAside /
                           (hex(identity.incarnation) + "-before-" + hex(next.incarnation)));
  }
  write_identity(disk, folder, next);
  finish_clearing(disk, folder, next.incarnation);
}

void finish_founding(Disk& disk, const Path& folder, const Identity& identity) {
  if (!disk.exists(folder / kFoundingState)) return;
  finish_clearing(disk, folder, identity.incarnation);
  disk.rename(folder / kFoundingState, folder / kState);
  disk.sync_folder(folder);
}

void finish_clearing(Disk& disk, const Path& folder, Incarnation successor) {
  const std::vector<Path> all = aside_folders(disk, folder);
  const auto made = std::ranges::find(all, successor, successor_of_aside);
  const Path aside = made != all.end() ? *made : folder / kSetAside / ("before-" + hex(successor));
  for (const std::string_view name : {kLack, kSegments, kState}) {
    if (!disk.exists(folder / name)) continue;
    // An empty one is the next life's. Any other is left from a move that went file by file.
    if (name != kLack && disk.exists(aside / name) && !has_files(disk, folder / name)) continue;
    make_folders(disk, aside);
    disk.rename(folder / name, aside / name);
    disk.sync_folder(aside);
  }
  // Only a recovery sets the files of such a replica aside.
  if (disk.exists(folder / kDiverged)) disk.remove(folder / kDiverged);
  disk.sync_folder(folder);
}

void remove_aside(Disk& disk, const Path& aside) {
  // Half a log could pass for a voter's, or for one that holds what the group lacks.
  const Path doomed = aside.parent_path() / kDoomed;
  disk.remove(doomed);
  disk.rename(aside, doomed);
  disk.sync_folder(aside.parent_path());
  disk.remove(doomed);
  if (disk.list(aside.parent_path()).empty()) disk.remove(aside.parent_path());
}

}  // namespace tessera::storage
