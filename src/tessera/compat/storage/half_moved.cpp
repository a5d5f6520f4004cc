#include "tessera/compat/storage/half_moved.h"

#include <fmt/format.h>

#include "tessera/compat/wire/lines.h"
#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/examine.h"
#include "tessera/host/storage/mark.h"

namespace tessera::storage::half_moved {

std::string find_sign(Disk& disk, const DirectoryOptions& options, const Identity& identity,
                      const FoundLog& log) {
  Path mark = mark_in_use(disk, options);
  if (Mark::was_vacated(disk, mark))
    return fmt::format("`tessera vacate` has closed its mark, {}", mark.string());

  mark.replace_extension(fmt::format("{:016x}.moved", static_cast<uint64_t>(identity.incarnation)));
  if (disk.exists(mark)) return "it is a copy that was vouched for, and has yet to catch up";

  const std::vector<wire::Stay> stays = stays_in(log);
  const wire::Stay own = wire::latest_stay(stays, identity.owner.replica, identity.incarnation);
  return wire::lines::were_left_behind(stays, own) ? "a copy of it has taken its place" : "";
}

void refuse_or_tidy(Disk& disk, const DirectoryOptions& options) {
  constexpr uint8_t kItsNewestFormat = 5;
  const Path& folder = options.folder;
  const std::optional<Identity> identity = read_newest_identity(disk, folder);
  if (!identity || identity->stage != Stage::kLive || identity->pledged > kItsNewestFormat) return;
  const FoundLog log =
      has_log(disk, folder)
          ? read_log(disk, folder / kSegments, life_of(*identity), {}, [](auto...) { return true; })
          : FoundLog{};
  if (const std::string sign = find_sign(disk, options, *identity, log); !sign.empty()) {
    throw Refusal(fmt::format(
        "{0} is left as it is, because an earlier release was moving this replica: {1}. If its "
        "group has a leader, start on an empty directory. Otherwise finish the move with that "
        "release, or run `tessera recover --lend {0}` here, and then `tessera recover`",
        folder.string(), sign));
  }
  for (const Path& note :
       {folder / "log-end", mark_in_use(disk, options).replace_extension("idle")}) {
    if (disk.exists(note)) disk.remove(note);
  }
}

}  // namespace tessera::storage::half_moved
