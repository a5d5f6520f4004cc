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

}  // namespace tessera::storage::half_moved
