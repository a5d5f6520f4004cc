#include "tessera/host/storage/data_directory.h"

#include <fmt/format.h>

#include "tessera/compat/storage/half_moved.h"
#include "tessera/host/os/path.h"
#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/end_block.h"
#include "tessera/host/storage/fence.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/log_parts.h"
#include "tessera/host/storage/log_survey.h"

namespace tessera::storage {
namespace {

// Without a mark. A log that an earlier release may have written last has no end block.
FoundLog read_unmarked(Disk& disk, const Path& segments, const Identity& identity,
                       const RecordVisitor& visit) {
  const Checksum life = life_of(identity);
  FoundLog log = read_log(disk, segments, life, {}, visit);
  if (!log.problem.empty() || log.has_end_block()) return log;
  log.problem = identity.pledged >= kEndBlockFormat && log.end.frame > 0
                    ? describe_missing_end(log)
                    : find_sign_of_more(disk, segments, life, log);
  return log;
}

}  // namespace

void found(Disk& disk, const Path& folder, const Owner& owner, Stage stage, uint8_t format,
           uint8_t group_size) {
  const Path path = os::plain(folder);
  if (disk.exists(identity_file(path)) || disk.exists(path / kSegments)) {
    throw Refusal(fmt::format("{} already belongs to a replica", path.string()));
  }
  make_folders(disk, path);
  write_identity(disk, path, {owner, Incarnation::kFounder, stage, format, group_size});
}

void check_group_size(size_t stored, size_t in_cluster_file) {
  if (stored == in_cluster_file) return;
  throw Refusal(
      fmt::format("the cluster file lists {} replicas for this group, but it was founded with {}. "
                  "A group's size never changes, so put the file right",
                  in_cluster_file, stored));
}

bool has_log(Disk& disk, const Path& folder) { return has_files(disk, folder / kSegments); }

void check_fit(Disk& disk, const DirectoryOptions& options) {
  const Path& folder = options.folder;
  const auto newest = read_newest_identity(disk, folder);
  const auto spare = read_spare_identity(disk, folder);
  const bool has_state = has_files(disk, folder / kState);
  const auto identity = newest ? newest : spare;
  if (!identity) {
    if (disk.exists(identity_file(folder)) || !(has_state || has_log(disk, folder))) return;
    throw Refusal(fmt::format(
        "{} has files in {}/, but no identity file. If they are another program's, choose another "
        "--data. If this is part of a copy, finish it or empty the directory",
        folder.string(), has_state ? kState : kSegments));
  }
  check_owner(*identity, options);
  if (identity->group_size != 0 && options.group_size != 0) {
    check_group_size(identity->group_size, options.group_size);
  }
  if (identity->unused() &&
      (spare || has_log(disk, folder) || (has_state && identity->stage == Stage::kFounded))) {
    throw Refusal(
        fmt::format("{} has an unused identity beside files of earlier use, so a new directory was "
                    "copied over an old one. Move it away, and copy the new one to an empty place",
                    folder.string()));
  }
}

std::vector<Path> parts_of(const Path& folder) {
  return {identity_file(folder), folder / kSegments, folder / kState,
          folder / kSetAside,    folder / kDiverged, folder / kLack};
}

Path state_folder_of(const Path& folder) { return folder / kState; }

FoundLog inspect_log(Disk& disk, const Path& folder, const std::optional<Path>& marks_folder,
                     const RecordVisitor& visit) {
  const auto identity = read_newest_identity(disk, folder);
  if (!identity && successor_of_aside(os::plain(folder)) && disk.exists(folder / kSegments)) {
    salvage_log(disk, folder / kSegments, visit);
    return {};
  }
  if (!identity) {
    throw Refusal(fmt::format(
        "{} is not a replica's data directory: it has no intact identity file", folder.string()));
  }
  const auto lock = take_lock(disk, folder);
  if (identity->stage != Stage::kLive) return {};
  if (!marks_folder) return read_unmarked(disk, folder / kSegments, *identity, visit);
  const Checksum life = life_of(*identity);
  const auto mark = Mark::open(disk, mark_file(*marks_folder, identity->owner), life);
  if (!mark) throw Refusal(fmt::format("{} has no mark for this log", marks_folder->string()));
  return read_log(disk, folder / kSegments, life, mark->end(), visit, mark->carried());
}

DataDirectory::DataDirectory(Disk& disk, DirectoryOptions options)
    : disk_(disk), options_(checked(std::move(options))) {
  make_folders(disk_, options_.folder);
  lock_ = take_lock(disk_, options_.folder);
  check_fit(disk_, options_);
  mark_lock_ = lock_mark(disk_, options_);
  const std::optional<Identity> found = read_any_identity(disk_, options_.folder);
  if (found && read_fence(disk_, options_, *found)) {
    throw Fenced(fmt::format("{} is fenced by a recovery", options_.folder.string()));
  }
  half_moved::refuse_or_tidy(disk_, options_);
  if (has_log(disk_, options_.folder) && read_identity(disk_, options_.folder)) {
    free_surplus_files(disk_, options_.folder / kSegments,
                       {options_.log_bytes, disk_.block_bytes()});
  }
  std::string reason = find_reason_to_rejoin();
  divergence_ = read_reason(disk_, options_.folder / kDiverged, Magic::kDivergence);
  if (!reason.empty()) {
    rejoin(std::move(reason));
  } else if (identity_.stage != Stage::kLive) {
    begin_life();
  } else if (read_identity(disk_, options_.folder) != read_spare_identity(disk_, options_.folder)) {
    write_identity(disk_, options_.folder, identity_);
  } else {
    disk_.sync_folder(options_.folder);  // A killed process may have left its identity unsynced.
  }
  disk_.remove(options_.folder / kSetAside / kDoomed);
  if (const Path left = options_.folder / kFoundingState; disk_.exists(left)) disk_.remove(left);
}

std::string DataDirectory::find_reason_to_rejoin() {
  const auto identity = read_newest_identity(disk_, options_.folder);
  if (!identity) {
    // The files are then set aside under their own name, so that a recovery can read them.
    const auto spare = read_spare_identity(disk_, options_.folder);
    identity_ = spare.value_or(identity_);
    if (disk_.exists(identity_file(options_.folder))) return "the identity file is damaged";
    return spare ? "the identity file is missing" : "the data directory is empty";
  }
  identity_ = *identity;
  if (identity_.stage == Stage::kClearing) {
    finish_clearing(disk_, options_.folder, identity_.incarnation);
    return options_.follows_hold ? "its group has been recovered"
                                 : "an earlier rejoin was cut short";
  }
  if (identity_.stage == Stage::kFounding) return take_over_founding();
  std::string reason = take_over_mark();
  if (reason.empty() && identity_.unused() && options_.find_history) {
    return options_.find_history();
  }
  return reason;
}

std::string DataDirectory::take_over_founding() {
  finish_founding(disk_, options_.folder, identity_);
  const auto mark =
      Mark::open(disk_, mark_file(options_.marks_folder, identity_.owner), life_of(identity_));
  const bool has_run = mark && mark->end().frame > 0;
  if (!has_run && was_founded_here(disk_, options_, identity_.incarnation)) return {};
  return "the data directory is a copy from before its first start";
}

// Returns what is wrong with the mark, or else leaves it as an original in the marks folder.
std::string DataDirectory::take_over_mark() {
  const Path home = mark_file(options_.marks_folder, identity_.owner);
  const Path file = mark_in_use(disk_, options_);
  const bool unused = identity_.unused();
  if (!disk_.exists(file))
    return unused ? "" : fmt::format("the mark {} is missing", home.string());
  const auto mark = Mark::open(disk_, file, life_of(identity_));
  if (!mark) {
    return fmt::format("the mark {} is damaged or belongs to another incarnation", file.string());
  }
  if (unused && mark->end().frame > 0)
    return "the data directory is a copy from before its first start";
  if (mark->is_copy()) {
    return fmt::format("the mark {} is a copy, so it may be as old as the data", file.string());
  }
  return file == home ? "" : move_mark(*mark, file, home);
}

// Returns why the log does not fit the mark, which then stays for the directory that does.
std::string DataDirectory::move_mark(const Mark& mark, const Path& from, const Path& to) {
  const Path segments = options_.folder / kSegments;
  const Checksum life = life_of(identity_);
  FoundLog log;
  if (disk_.exists(segments)) {
    log = read_log(disk_, segments, life, mark);
  } else if (mark.end().frame > 0) {
    log.problem = "the log's segments are missing";
  }
  if (std::string misfit = mark.find_misfit(log); !misfit.empty()) {
    record_lack(misfit);
    return misfit;
  }
  make_folders(disk_, options_.marks_folder);
  if (log.end.frame > mark.end().frame) {
    // The new file would take the writes past its end for those of another machine.
    const SegmentWriter synced(disk_, segments, {options_.log_bytes, disk_.block_bytes()}, log,
                               life);
    Mark::reset(disk_, to, life, log.end);
  } else {
    mark.write_anew(disk_, to);
  }
  lock_new_mark();
  disk_.remove(from);
  disk_.sync_folder(from.parent_path());
  return {};
}

void DataDirectory::lock_new_mark() {
  mark_lock_.reset();
  mark_lock_ = lock_mark(disk_, options_);
}

void DataDirectory::begin_life() {
  make_folders(disk_, options_.folder / kSegments);
  make_folders(disk_, options_.marks_folder);
  // It has promised nothing yet. But a founding that this process did not begin may be one to which
  // the whole machine was rolled back.
  const bool is_new = identity_.stage != Stage::kFounding || options_.follows_hold;
  Mark::reset(disk_, mark_file(options_.marks_folder, identity_.owner), life_of(identity_))
      .lead(proof_, is_new ? Proof::kNewest : Proof::kNone);
  lock_new_mark();
  identity_.stage = Stage::kLive;
  write_identity(disk_, options_.folder, identity_);
  remove_fence(disk_, options_);
}

OpenedLog DataDirectory::open_log(const RecordVisitor& visit) {
  const Path folder = options_.folder / kSegments;
  const Checksum life = life_of(identity_);
  auto mark = Mark::open(disk_, mark_file(options_.marks_folder, identity_.owner), life);
  if (!mark) return {.problem = "the mark is missing or damaged"};
  if (!disk_.exists(folder)) return {.problem = "the log's segments are missing"};
  const FoundLog found = read_log(disk_, folder, life, mark->end(), visit, mark->carried());
  if (std::string misfit = mark->find_misfit(found); !misfit.empty()) return {.problem = misfit};

  // The replica may act on all that it found, so the mark must cover it.
  const Layout layout(options_.log_bytes, disk_.block_bytes());
  SegmentWriter writer(disk_, folder, layout, found, life);
  const uint64_t random = options_.random();
  mark->sync();
  const Proof proof = find_proof(*mark, found);
  if (found.lacking) writer.restore(*found.lacking, mark->carried());
  mark->move_to(found.end);
  for (const FramePlace& torn : found.torn) writer.erase(torn);
  writer.record_end(found);
  writer.lay_out();
  writer.begin(mark->make_salt(random));
  const Progress start = writer.written();
  return {.parts = std::make_shared<LogParts>(
              LogParts{{layout, found}, std::move(writer), std::move(*mark), start, start}),
          .torn_tail = !found.torn.empty(),
          .proof = proof};
}

Proof DataDirectory::find_proof(Mark& mark, const FoundLog& found) {
  const bool bypassed = mark.was_bypassed(found);
  const Proof proof = mark.lead(proof_, bypassed ? std::optional(Proof::kNone) : std::nullopt);
  return proof == Proof::kNone && disk_.exists(options_.folder / kLack) ? Proof::kShort : proof;
}

void DataDirectory::pledge(uint8_t format) {
  lock_->check();
  identity_.pledged = std::max(identity_.pledged, format);
  write_identity(disk_, options_.folder, identity_);
}

void DataDirectory::record_divergence(std::string reason) {
  lock_->check();
  const std::string& kept = divergence_.emplace(std::move(reason));
  replace_file(disk_, options_.folder / kDiverged, Magic::kDivergence, bytes_of(kept));
}

void DataDirectory::record_lack(std::string_view reason) {
  lock_->check();
  replace_file(disk_, options_.folder / kLack, Magic::kLack, bytes_of(reason));
}

void DataDirectory::forget_lack() {
  if (!disk_.exists(options_.folder / kLack)) return;
  disk_.remove(options_.folder / kLack);
  disk_.sync_folder(options_.folder);
}

void DataDirectory::rejoin(std::string reason) {
  lock_->check();
  if (divergence_) {
    throw Refusal(fmt::format(
        "{} is left as it is, because this replica has diverged ({}). It also cannot run on those "
        "files: {}. Use `tessera recover`, or start it on an empty directory",
        options_.folder.string(), *divergence_, reason));
  }
  rejoin_reason_ = std::move(reason);
  const Identity next{options_.owner,    draw_incarnation(options_), Stage::kClearing,
                      identity_.pledged, identity_.group_size,       identity_.lineage};
  set_aside(disk_, options_.folder, identity_, next);
  identity_ = next;
  begin_life();
}

void DataDirectory::erase() {
  lock_->check();
  // First, so that whatever is left if this is cut short has no vote.
  disk_.remove(mark_file(options_.marks_folder, identity_.owner));
  disk_.sync_folder(options_.marks_folder);
  for (const char* name : {kSegments, kState}) disk_.remove(options_.folder / name);
  disk_.sync_folder(options_.folder);
}

std::vector<Path> DataDirectory::set_aside_folders() const {
  return aside_folders(disk_, options_.folder);
}

void DataDirectory::salvage(const Path& aside, const RecordVisitor& visit) const {
  if (disk_.exists(aside / kSegments)) salvage_log(disk_, aside / kSegments, visit);
}

void DataDirectory::drop(const Path& aside) { remove_aside(disk_, aside); }

}  // namespace tessera::storage
