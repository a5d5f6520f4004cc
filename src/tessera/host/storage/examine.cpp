#include "tessera/host/storage/examine.h"

#include <fmt/format.h>

#include "tessera/compat/storage/half_moved.h"
#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/mark.h"
#include "tessera/replication/wire/entry.h"

namespace tessera::storage {

std::vector<StoredLog> logs_in(Disk& disk, const Path& folder) {
  const auto identity = read_any_identity(disk, folder);
  std::vector<StoredLog> logs;
  if (!identity) return logs;
  if (identity->stage == Stage::kLive) logs.push_back({folder, *identity});
  for (const Path& aside : aside_folders(disk, folder)) {
    const std::optional<Incarnation> owner = owner_of_aside(aside);
    if (!owner) continue;
    // A rejoin that was cut short has yet to move them there.
    const bool in_place = identity->stage == Stage::kClearing && !disk.exists(aside / kSegments) &&
                          successor_of_aside(aside) == identity->incarnation;
    StoredLog& log = logs.emplace_back(StoredLog{in_place ? folder : aside, *identity});
    log.identity.incarnation = *owner;
    log.identity.stage = Stage::kClearing;
  }
  std::erase_if(logs, [&](const StoredLog& log) { return !disk.exists(log.folder / kSegments); });
  return logs;
}

Examined examine(Disk& disk, const DirectoryOptions& options, const StoredLog& stored,
                 const RecordVisitor& visit) {
  const Path segments = stored.folder / kSegments;
  const Checksum life = life_of(stored.identity);
  const bool set_aside = stored.identity.stage != Stage::kLive;
  const Path file = mark_in_use(disk, options);
  const std::optional<Mark> mark = set_aside ? std::nullopt : Mark::open(disk, file, life);
  const FoundLog marked = mark ? read_log(disk, segments, life, *mark) : FoundLog{};

  Examined found{mark && marked.problem.empty()
                     ? read_log(disk, segments, life, mark->end(), visit, mark->carried())
                     : read_log(disk, segments, life, {}, visit)};
  found.stays = stays_in(found.log);
  const auto doubt = [&]() -> std::string {
    if (set_aside) return "its files were set aside";
    if (auto sign = half_moved::find_sign(disk, options, stored.identity, found.log); !sign.empty())
      return sign;
    if (!mark) return fmt::format("the mark {} is missing or damaged", file.string());
    if (mark->is_copy()) return fmt::format("the mark {} is a copy", file.string());
    // A fence is a new file, which the folder with the other name would not get.
    if (disk.count_links(file) > 1)
      return fmt::format("the mark {} has a hard link elsewhere", file.string());
    if (auto misfit = mark->find_misfit(marked); !misfit.empty()) return misfit;
    return read_reason(disk, stored.folder / kLack, Magic::kLack).value_or("");
  };
  found.doubt = doubt();
  return found;
}

std::vector<wire::Stay> stays_in(const FoundLog& log) {
  const auto vote = log.vote ? wire::decode_vote(log.vote->record) : std::nullopt;
  return vote ? vote->stays : std::vector<wire::Stay>{};
}

}  // namespace tessera::storage
