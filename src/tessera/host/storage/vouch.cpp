#include <fmt/format.h>

#include <algorithm>

#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/end_block.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/idle_note.h"
#include "tessera/host/storage/log_survey.h"
#include "tessera/host/storage/mark.h"
#include "tessera/host/storage/segment_writer.h"
#include "tessera/host/storage/vacate.h"
#include "tessera/replication/wire/entry.h"
#include "tessera/replication/wire/stay.h"

namespace tessera::storage {
namespace {

// The files of one incarnation: the directory's own, or some that were set aside.
struct Life {
  Path folder;
  Identity identity;
  FoundLog found;  // Without a mark.
  Index highest{};
  Voter voter;  // The newest that its log names.
};

Life read_life(Disk& disk, const Path& folder, const Identity& identity,
               const VoterReaders& readers) {
  Life life{folder, identity};
  std::vector<Voter> voters(1);
  const auto note = [&](RecordKind kind, Index index, ByteView record) {
    if (kind != RecordKind::kVote) life.highest = std::max(life.highest, index);
    if (kind != RecordKind::kEntry && kind != RecordKind::kRestart) return true;
    while (voters.size() > 1 && (kind == RecordKind::kRestart || voters.back().since >= index)) {
      voters.pop_back();
    }
    if (const auto voter = readers.record(kind, index, record)) voters.push_back(*voter);
    return true;
  };
  life.found = read_log(disk, folder / kSegments, life_of(identity), {}, note);
  life.voter = voters.back();
  return life;
}

// A move that is tried twice leaves two copies of one life, and the shorter may be a newer one that
// is damaged. So only the directory's own files can win, which are the first if `in_place`.
Life newest_copy(const std::vector<Life>& copies, bool in_place) {
  const Life& first = copies.front();
  for (const Life& other : copies) {
    if (&other == &first || (in_place && other.found.end.frame <= first.found.end.frame)) continue;
    throw Refusal(fmt::format(
        "it has two copies of its files, and cannot tell which is the newest: {} can be read up to "
        "index {}, and {} up to index {}. Move away the one that was copied earlier",
        first.folder.string(), number(first.highest), other.folder.string(),
        number(other.highest)));
  }
  return first;
}

// The directory, and then what it has set aside, from the newest life back. Those come last whose
// successor's folder is gone.
std::vector<std::pair<Path, Identity>> newest_first(Disk& disk, const Path& folder,
                                                    const Identity& identity) {
  std::vector<std::pair<Path, Identity>> places{{folder, identity}};
  for (std::vector<Path> left = aside_folders(disk, folder); !left.empty();) {
    auto next = std::ranges::find(left, places.back().second.incarnation, successor_of_aside);
    if (next == left.end()) next = left.begin();
    if (const auto owner = owner_of_aside(*next)) {
      places.emplace_back(*next, Identity{identity.owner, *owner, Stage::kLive, identity.pledged,
                                          identity.group_size});
    }
    left.erase(next);
  }
  return places;
}

// Whether each life up to `places[last]` took over from the next, and no other from any of them.
bool is_one_line(const std::vector<std::pair<Path, Identity>>& places, size_t last) {
  for (size_t at = 0; at <= last; ++at) {
    const Incarnation life = places[at].second.incarnation;
    if (at < last && successor_of_aside(places[at + 1].first) != life) return false;
    const auto whose = [](const auto& place) { return place.second.incarnation; };
    if (std::ranges::count(places, life, whose) > 1) return false;
  }
  return true;
}

// A life that the group never admitted has promised nothing, however many entries it has fetched.
// The promises are in the files of the one that it was to replace.
Life voting_life(Disk& disk, const Path& folder, const Identity& identity,
                 const VoterReaders& readers) {
  const auto places = newest_first(disk, folder, identity);
  std::vector<Life> lives;
  Voter voter;
  const auto note = [&](const Voter& named) {
    voter = std::ranges::max(voter, named, {}, &Voter::since);
  };
  std::string newest_damage;
  for (size_t at = 0; at < places.size(); ++at) {
    const auto& [path, whose] = places[at];
    std::string damage;
    try {
      if (const auto named = readers.checkpoint(path / kState)) note(*named);
    } catch (const Refusal& refusal) {
      damage = refusal.what();
    }
    if (whose.stage == Stage::kLive && disk.exists(path / kSegments)) {
      const Life& life = lives.emplace_back(read_life(disk, path, whose, readers));
      note(life.voter);
      if (damage.empty()) damage = life.found.problem;
    }
    if (path == folder) newest_damage = damage;
    // Its admission ended all earlier lives. Their indexes may be of a history that was given up.
    if (voter.incarnation == whose.incarnation && is_one_line(places, at)) break;
  }
  std::erase_if(lives,
                [&](const Life& life) { return life.identity.incarnation != voter.incarnation; });
  const bool in_place = !lives.empty() && lives.front().folder == folder;
  if (!in_place && !newest_damage.empty()) {
    throw Refusal("it cannot tell which of its files have the vote: " + newest_damage);
  }
  if (lives.empty()) {
    throw Refusal(fmt::format(
        "{} has no log of a voter. Vouch for the others, and this replica will rejoin them",
        folder.string()));
  }
  if (readers.by_peers.since > voter.since && readers.by_peers.incarnation != voter.incarnation) {
    throw Refusal(
        "the group has withdrawn this replica's vote. Vouch for the others, and this replica will "
        "rejoin them");
  }
  return newest_copy(lives, in_place);
}

// The furthest that is left of that life.
std::optional<Mark> find_mark(Disk& disk, const DirectoryOptions& options, const Life& life) {
  std::vector<Path> files{mark_file(options.marks_folder, options.owner)};
  if (options.move_mark_from) files.push_back(mark_file(*options.move_mark_from, options.owner));
  for (const Path& aside : aside_folders(disk, options.folder)) files.push_back(aside / kKeptMark);
  std::optional<Mark> furthest;
  for (const Path& file : files) {
    auto mark = Mark::open(disk, file, life_of(life.identity));
    if (mark && (!furthest || mark->end().frame > furthest->end().frame)) {
      furthest = std::move(mark);
    }
  }
  return furthest;
}

// Whether a peer has told these files that another copy has begun a later line of stays.
bool was_succeeded(const Life& life) {
  const auto vote = life.found.vote ? wire::decode_vote(life.found.vote->record) : std::nullopt;
  return vote && std::ranges::any_of(vote->stays, [&](const wire::Stay& stay) {
           return stay.id == life.identity.owner.replica &&
                  stay.incarnation == life.identity.incarnation && !has_deed(vote->stays, stay);
         });
}

// Whether the log has gone on elsewhere from the last write with an entry that this mark saw.
bool parted_while_idle(Disk& disk, const DirectoryOptions& options, const Life& life,
                       const Mark& mark) {
  std::optional<LogEnd> since = idle_since(disk, options, mark.end());
  if (!since) return false;
  since->first_segment = std::max(since->first_segment, life.found.end.first_segment);
  const FoundLog log = read_log(disk, life.folder / kSegments, life_of(life.identity), *since,
                                [](auto...) { return true; });
  return log.problem.empty() && mark.has_foreign_writes(log);
}

// Throws Refusal unless a start would vote with these files, and nothing shows that they once held
// more. Leaves `life.found` as that start will find it.
void check(Disk& disk, const DirectoryOptions& options, const VoterReaders& readers, Life& life,
           ShortLog short_log, bool calls_off) {
  if (short_log == ShortLog::kRefuse && was_succeeded(life)) {
    throw Refusal(
        "a move left these files behind, and the copy that took their place may have sold since. "
        "Start that copy, or move it here. If it is lost or bad, vacate it and add --accept-loss, "
        "which gives up what only the copies had. Then start all the replicas");
  }
  const Path folder = life.folder / kSegments;
  const Checksum id = life_of(life.identity);
  const Layout layout(options.log_bytes, disk.block_bytes());
  if (!life.found.problem.empty()) throw Refusal("its log is damaged: " + life.found.problem);

  const std::optional<Mark> mark = find_mark(disk, options, life);
  std::string lack;
  bool whole = life.found.has_end_block();
  if (mark && !parted_while_idle(disk, options, life, *mark)) {
    LogEnd end = mark->end();  // A copy may be from before the last trim.
    end.first_segment = std::max(end.first_segment, life.found.end.first_segment);
    const FoundLog marked = read_log(
        disk, folder, id, end, [](auto...) { return true; }, mark->carried());
    lack = marked.problem;
    if (lack.empty() && marked.lacking) {
      SegmentWriter(disk, folder, layout, marked, id).restore(*marked.lacking, mark->carried());
      life = read_life(disk, life.folder, life.identity, readers);
      if (whole) SegmentWriter(disk, folder, layout, life.found, id).record_end(life.found);
    }
    // Earlier releases wrote no end block, so there the mark is the only record.
    whole |= life.identity.pledged < kEndBlockFormat && mark->end().frame == life.found.end.frame;
  }
  // A founder that has only been vouched for has yet to write.
  const bool unwritten = life.found.end.frame == 0;
  const auto own = Mark::open(disk, mark_file(options.marks_folder, options.owner), id);
  if (unwritten && (!own || own->is_copy())) {
    throw Refusal(
        fmt::format("{} holds no log. Copy it again, or vouch for the others, and this replica "
                    "will rejoin them",
                    folder.string()));
  }
  if (lack.empty()) lack = read_reason(disk, life.folder / kLack, Magic::kLack).value_or("");
  if (lack.empty() && !whole && !unwritten) {
    lack =
        describe_missing_end(life.found) + ", as one does after `tessera vacate` on its old host";
  }
  // A second copy over a first, if it is broken off, may leave the first one's end block.
  if (lack.empty()) lack = find_sign_of_more(disk, folder, id, life.found);
  const Path note = life.folder / kEndNote;
  const FrameNumber noted =
      options.open_note && disk.exists(note) ? read_end_note(*options.open_note(note), id) : 0;
  if (lack.empty() && noted > life.found.end.frame) {
    lack = fmt::format("the log ends at write {}, but {} is from write {}", life.found.end.frame,
                       note.string(), noted);
  }
  if (!lack.empty() && short_log == ShortLog::kRefuse) {
    throw Refusal(
        fmt::format("its log is damaged or incomplete: {}. Copy it again, or vouch for other "
                    "replicas. If there "
                    "is no majority without this one, --accept-loss gives up whatever it lacks",
                    lack));
  }
  // Every call-off accepts a loss, but not one that the operator has yet to hear of.
  if (!lack.empty() && calls_off && !disk.exists(life.folder / kLack)) {
    replace_file(disk, life.folder / kLack, Magic::kLack, bytes_of(lack));
    throw Refusal(
        fmt::format("its log is damaged or incomplete: {}. Take the files of a whole copy, or "
                    "vouch for other replicas. To give up what it lacks too, repeat this command",
                    lack));
  }

  const std::string problem = readers.try_start(life.folder / kState, [&](const auto& visit) {
    return read_log(disk, folder, id, {}, visit).problem;
  });
  if (!problem.empty()) throw Refusal("a start would not vote with these files: " + problem);

  // From here on they are what the replica has, and another vouch need not accept the loss again.
  SegmentWriter writer(disk, folder, layout, life.found, id);
  for (const FramePlace& torn : life.found.torn) writer.erase(torn);
  writer.record_end(life.found);
  if (noted > life.found.end.frame) disk.remove(note);
}

// Until the caller writes the life's own identity, a start or another vouch sets them aside again,
// where they were.
void bring_back(Disk& disk, const DirectoryOptions& options, const Identity& present,
                const Path& aside) {
  const Path& folder = options.folder;
  if (present.stage == Stage::kLive) set_aside(disk, options, present);
  write_identity(disk, folder,
                 {options.owner, successor_of_aside(aside).value_or(Incarnation::kNone),
                  Stage::kClearing, present.pledged, present.group_size});
  for (const char* name : {kState, kSegments, kEndNote}) {
    disk.remove(folder / name);  // A rejoin that was cut short may have left an empty folder.
    if (disk.exists(aside / name)) disk.rename(aside / name, folder / name);
    disk.sync_folder(folder);
    disk.sync_folder(aside);
  }
}

}  // namespace

Index vouch(Disk& disk, DirectoryOptions options, const VoterReaders& readers, ShortLog short_log) {
  options = checked(std::move(options));
  const Path& folder = options.folder;
  auto identity = read_newest_identity(disk, folder);
  if (!identity) identity = read_spare_identity(disk, folder);
  if (!identity) throw Refusal(fmt::format("{} has no intact identity file", folder.string()));
  check_fit(disk, options);
  if (identity->unused()) {
    {
      const auto lock = take_lock(disk, folder);
      const std::string problem =
          readers.try_start(folder / kState, [](const auto& /*visit*/) { return std::string(); });
      if (!problem.empty()) throw Refusal("it cannot be a founder: " + problem);
    }
    options.find_history = {};
    options.may_rejoin = false;  // The mark may be that of the directory in use.
    DataDirectory(disk, options).set_proof(Proof::kVouched);
    return {};
  }

  const auto lock = take_lock(disk, folder);
  const auto mark_lock = lock_mark(disk, options);
  if (identity->stage == Stage::kClearing) finish_clearing(disk, folder, identity->incarnation);
  Life life = voting_life(disk, folder, *identity, readers);
  const bool calls_off =
      calls_a_move_off(disk, options, life.identity, life.folder / kSegments, life.found.end);
  check(disk, options, readers, life, short_log, calls_off);
  // They hold the same bytes whether or not a copy has sold, and no peer need know of that.
  if (short_log == ShortLog::kRefuse && calls_off) {
    throw Refusal(
        "these files were vacated here, and nothing shows whether a copy of them has sold since. "
        "If a copy has been ready, move it back instead. If none has, or it is lost, add "
        "--accept-loss, which gives up what only the copies had. Then start all the replicas");
  }
  const Proof proof =
      was_succeeded(life) && !options.original_vacated
          ? Proof::kMoved
          : proof_of_vouch(disk, options, life.identity, life.folder / kSegments, life.found.end);
  if (proof == Proof::kMoved) {
    write_move_record(disk, options, life.identity.incarnation);
  } else {
    remove_move_record(disk, options, life.identity.incarnation);
  }
  const bool was_aside = life.folder != folder;
  if (was_aside) bring_back(disk, options, *identity, life.folder);
  make_folders(disk, options.marks_folder);
  Mark::reset(disk, mark_file(options.marks_folder, options.owner), life_of(life.identity),
              life.found.end, options.random())
      .lead(std::make_shared<ProofRecord>(options.memory),
            // An earlier release knows only this proof. Today's also finds the record of the move.
            life.identity.pledged < wire::kStaysFormat ? Proof::kVouched : proof);
  write_identity(disk, folder, life.identity);
  if (was_aside) remove_aside(disk, life.folder);
  disk.remove(folder / kLack);
  disk.remove(folder / kDiverged);
  disk.sync_folder(folder);
  return life.highest;
}

}  // namespace tessera::storage
