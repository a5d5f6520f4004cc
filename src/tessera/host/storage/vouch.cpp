#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/mark.h"

namespace tessera::storage {
namespace {

// The files of one incarnation: the directory's own, or some that were set aside.
struct Life {
  Path folder;
  Identity identity;
  Index highest{};
  std::string problem;
  Voter voter;  // The newest that its log names.
};

std::optional<Life> read_life(Disk& disk, const Path& folder, const Identity& identity,
                              const VoterReaders& readers) {
  if (identity.stage != Stage::kLive || !disk.exists(folder / kSegments)) return std::nullopt;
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
  life.problem = read_log(disk, folder / kSegments, life_of(identity), {}, note).problem;
  life.voter = voters.back();
  return life;
}

// A life that the group never admitted has promised nothing, however many entries it has fetched.
// The promises are in the files of the one that it was to replace.
std::optional<Life> voting_life(Disk& disk, const Path& folder, const Identity& identity,
                                const VoterReaders& readers) {
  std::vector<std::pair<Path, Identity>> places{{folder, identity}};
  const Path aside = folder / kSetAside;
  for (const auto& name : disk.exists(aside) ? disk.list(aside) : std::vector<std::string>()) {
    uint64_t incarnation = 0;
    const char* rest = std::from_chars(name.data(), name.data() + name.size(), incarnation, 16).ptr;
    if (*rest != '-') continue;
    places.emplace_back(aside / name,
                        Identity{identity.owner, Incarnation{incarnation}, Stage::kLive});
  }
  std::vector<Life> lives;
  std::vector<Voter> voters(1);
  for (const auto& [path, whose] : places) {
    if (const auto voter = readers.checkpoint(path / kState)) voters.push_back(*voter);
    if (auto life = read_life(disk, path, whose, readers)) {
      voters.push_back(life->voter);
      lives.push_back(std::move(*life));
    }
  }
  const Incarnation voter = std::ranges::max(voters, {}, &Voter::since).incarnation;
  const auto found =
      std::ranges::find(lives, voter, [](const Life& life) { return life.identity.incarnation; });
  return found == lives.end() ? std::nullopt : std::optional(*found);
}

// The segments go last, so that voting_life picks the same life until all of it is back.
void bring_back(Disk& disk, const Life& life, const Path& folder) {
  const auto move = [&](const char* name) {
    disk.rename(life.folder / name, folder / name);
    disk.sync_folder(folder);
    disk.sync_folder(life.folder);
  };
  disk.remove(folder / kSegments);
  if (disk.exists(life.folder / kState)) {
    disk.remove(folder / kState);
    move(kState);
  }
  write_identity(disk, folder, life.identity);
  move(kSegments);
}

}  // namespace

Index vouch(Disk& disk, DirectoryOptions options, const VoterReaders& readers) {
  options = checked(std::move(options));
  const Path& folder = options.folder;
  const auto identity = read_identity(disk, folder);
  if (!identity) throw Refusal(fmt::format("{} has no intact identity file", folder.string()));
  check_owner(*identity, options);
  if (identity->stage == Stage::kFounded) {
    options.find_history = {};
    const std::string reason = DataDirectory(disk, options).rejoin_reason();
    if (!reason.empty()) throw Refusal("it cannot be a founder, and will rejoin: " + reason);
    return {};
  }

  const auto lock = take_lock(disk, folder);
  const std::optional<Life> life = voting_life(disk, folder, *identity, readers);
  if (!life) {
    throw Refusal(fmt::format(
        "{} has no log of a voter. Vouch for the others, and this replica will rejoin them",
        folder.string()));
  }
  if (!life->problem.empty()) throw Refusal("its log is damaged: " + life->problem);
  if (life->folder != folder) bring_back(disk, *life, folder);
  make_folders(disk, options.marks_folder);
  Mark::reset(disk, mark_file(options.marks_folder, options.owner), life_of(life->identity));
  disk.remove(folder / kDiverged);
  disk.sync_folder(folder);
  return life->highest;
}

}  // namespace tessera::storage
