#include "tessera/storage/data_directory.h"

#include <fmt/format.h>

#include <algorithm>

#include "tessera/storage/files.h"
#include "tessera/storage/log_parts.h"

namespace tessera::storage {
namespace {

constexpr const char* kSegments = "segments";
constexpr const char* kState = "state";
constexpr const char* kSetAside = "set-aside";

Path plain(const Path& folder) {
  const Path path = std::filesystem::absolute(folder).lexically_normal();
  return path.has_filename() ? path : path.parent_path();
}

bool is_within(const Path& inner, const Path& outer) {
  return std::mismatch(outer.begin(), outer.end(), inner.begin(), inner.end()).first == outer.end();
}

std::unique_ptr<Lock> take_lock(Disk& disk, const Path& folder) {
  auto lock = disk.lock(folder);
  if (!lock) throw Refusal(fmt::format("{} is in use by another process", folder.string()));
  return lock;
}

}  // namespace

void found(Disk& disk, const Path& folder, const Owner& owner) {
  const Path path = plain(folder);
  if (disk.exists(identity_file(path)) || disk.exists(path / kSegments)) {
    throw Refusal(fmt::format("{} already belongs to a replica", path.string()));
  }
  make_folders(disk, path);
  write_identity(disk, path, {owner, Incarnation::kFounder, Stage::kFounded});
}

Path state_folder_of(const Path& folder) { return folder / kState; }

FoundLog inspect_log(Disk& disk, const Path& folder, const std::optional<Path>& marks_folder,
                     const RecordVisitor& visit) {
  const auto identity = read_identity(disk, folder);
  if (!identity) {
    throw Refusal(fmt::format(
        "{} is not a replica's data directory: it has no intact identity file", folder.string()));
  }
  const auto lock = take_lock(disk, folder);
  if (identity->stage != Stage::kLive) return {};
  LogEnd marked;
  if (marks_folder) {
    const auto mark =
        Mark::open(disk, mark_file(*marks_folder, identity->owner), life_of(*identity));
    if (!mark) throw Refusal(fmt::format("{} has no mark for this log", marks_folder->string()));
    marked = mark->end();
  }
  return read_log(disk, folder / kSegments, life_of(*identity), marked, visit);
}

DataDirectory::DataDirectory(Disk& disk, DirectoryOptions options)
    : disk_(disk), options_(std::move(options)) {
  options_.folder = plain(options_.folder);
  options_.marks_folder = plain(options_.marks_folder);
  if (is_within(options_.marks_folder, options_.folder)) {
    throw Refusal(fmt::format("the marks folder {} must lie outside the data directory {}",
                              options_.marks_folder.string(), options_.folder.string()));
  }
  make_folders(disk_, options_.folder);
  lock_ = take_lock(disk_, options_.folder);
  if (std::string reason = find_reason_to_rejoin(); !reason.empty()) {
    rejoin(std::move(reason));
  } else if (identity_.stage == Stage::kFounded) {
    begin_life();
  } else {
    disk_.sync_folder(options_.folder);  // A killed process may have left its identity unsynced.
  }
}

std::string DataDirectory::find_reason_to_rejoin() {
  const auto identity = read_identity(disk_, options_.folder);
  if (!identity) {
    return disk_.exists(identity_file(options_.folder)) ? "the identity file is damaged"
                                                        : "the data directory is empty";
  }
  if (identity->owner != options_.owner) {
    throw Refusal(fmt::format("{} belongs to {}, not to {}", options_.folder.string(),
                              describe(identity->owner), describe(options_.owner)));
  }
  identity_ = *identity;
  if (identity_.stage == Stage::kClearing) return "an earlier rejoin was cut short";

  const Path file = mark_file(options_.marks_folder, identity_.owner);
  const bool unused = identity_.stage == Stage::kFounded;
  if (!disk_.exists(file))
    return unused ? "" : fmt::format("the mark {} is missing", file.string());
  const auto mark = Mark::open(disk_, file, life_of(identity_));
  if (!mark) {
    return fmt::format("the mark {} is damaged or belongs to another incarnation", file.string());
  }
  if (unused && mark->end().frame > 0)
    return "the data directory is a copy from before its first start";
  return {};
}

void DataDirectory::begin_life() {
  make_folders(disk_, options_.folder / kSegments);
  make_folders(disk_, options_.marks_folder);
  Mark::reset(disk_, mark_file(options_.marks_folder, identity_.owner), life_of(identity_));
  identity_.stage = Stage::kLive;
  write_identity(disk_, options_.folder, identity_);
}

OpenedLog DataDirectory::open_log(const RecordVisitor& visit) {
  const Path folder = options_.folder / kSegments;
  const Digest life = life_of(identity_);
  auto mark = Mark::open(disk_, mark_file(options_.marks_folder, identity_.owner), life);
  if (!mark) return {.problem = "the mark is missing or damaged"};
  if (!disk_.exists(folder)) return {.problem = "the log's segments are missing"};
  const FoundLog found = read_log(disk_, folder, life, mark->end(), visit);
  if (!found.problem.empty()) return {.problem = found.problem};

  // The replica may act on all that it found, so the mark must cover it.
  const Layout layout(options_.log_bytes, disk_.block_bytes());
  SegmentWriter writer(disk_, folder, layout, found, life, options_.random());
  mark->sync();
  mark->move_to(found.end);
  for (const TornFrame& torn : found.torn) writer.erase(torn);
  writer.lay_out();
  const Progress start = writer.written();
  return {.parts = std::make_shared<LogParts>(
              LogParts{{layout, found}, std::move(writer), std::move(*mark), start, start}),
          .torn_tail = !found.torn.empty()};
}

void DataDirectory::rejoin(std::string reason) {
  rejoin_reason_ = std::move(reason);
  // The top bit keeps it apart from kNone and kFounder.
  const uint64_t number = options_.random() | uint64_t{1} << 63;
  identity_ = {options_.owner, Incarnation{number}, Stage::kClearing};
  write_identity(disk_, options_.folder, identity_);

  const Path aside = options_.folder / kSetAside / fmt::format("before-{:016x}", number);
  for (const char* name : {kSegments, kState}) {
    if (!disk_.exists(options_.folder / name)) continue;
    make_folders(disk_, aside);
    disk_.rename(options_.folder / name, aside / name);
    disk_.sync_folder(aside);
  }
  disk_.sync_folder(options_.folder);
  begin_life();
}

void DataDirectory::drop_set_aside() { disk_.remove(options_.folder / kSetAside); }

}  // namespace tessera::storage
