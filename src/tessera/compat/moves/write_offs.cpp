#include "tessera/compat/moves/write_offs.h"

#include <fmt/format.h>

#include "tessera/tickets/moves/estate.h"
#include "tessera/tickets/moves/settlement.h"

namespace tessera::moves {

api::Status Estate::write_off_older(const api::WriteOffGroup& command, Stamp stamp) {
  constexpr auto kWrittenOff = inventory::Catalogue::Closure::kWrittenOff;
  const GroupId absent = command.group;
  const inventory::Catalogue& catalogue = holdings_.catalogue;
  if (catalogue.has_begun(absent) && catalogue.closure_of(absent) != kWrittenOff)
    return api::Status::kNameTaken;
  for (const auto [event, epoch, group] : command.traces) {
    // What this group knows at first hand stands.
    const Residence known = holdings_.tenants.residence_of(event);
    if (api::is_group_scope(event) || known.stay != Stay::kAway || known.epoch > epoch) continue;
    inherit(absent, group == absent ? Legacy{event, epoch + 1} : Legacy{event, epoch, 0, group},
            stamp);
  }
  if (command.last) succeed(absent, kWrittenOff, stamp);
  return api::Status::kOk;
}

namespace format_3 {
namespace {

api::Status forfeit(Holdings& holdings, const api::WriteOffGroup& command) {
  holdings.standing.change_own([&](Standing::Own& own) {
    own.write_offs.own = true;
    own.state = std::max(own.state, api::GroupState::kRetiring);
    for (const api::WriteOffGroup::Trace& trace : command.traces) {
      if (holdings.tenants.is_live(trace.event) && !has_forfeited(holdings, trace.event))
        own.write_offs.forfeited.push_back(trace.event);
    }
  });
  return api::Status::kOk;
}

api::Status ban(Holdings& holdings, const api::WriteOffGroup& command) {
  Standing& standing = holdings.standing;
  std::vector<WriteOffs::Ban> bans = standing.own().write_offs.bans;
  for (const auto [event, epoch, group] : command.traces) {
    if (group != command.group) continue;
    // It may have left since the trace was made.
    if (holdings.tenants.residence_of(event).epoch > epoch) return api::Status::kNameTaken;
    bans.push_back({group, event});
  }
  std::sort(bans.begin(), bans.end());
  bans.erase(std::unique(bans.begin(), bans.end()), bans.end());
  standing.change_own([&](Standing::Own& own) { own.write_offs.bans = std::move(bans); });
  return api::Status::kOk;
}

}  // namespace

api::Status hear_of(Holdings& holdings, const api::WriteOffGroup& command) {
  if (!holdings.has(quirk::kWriteOffInParts) || command.group == api::kHeir ||
      command.traces.size() > api::kMaxItemsPerPage) {
    return api::Status::kInvalid;
  }
  return command.group == holdings.standing.group() ? forfeit(holdings, command)
                                                    : ban(holdings, command);
}

bool is_banned(const Standing& standing, GroupId source, api::EventId event) {
  const std::vector<WriteOffs::Ban>& bans = standing.own().write_offs.bans;
  return std::binary_search(bans.begin(), bans.end(), WriteOffs::Ban{source, event});
}

bool has_forfeited(const Holdings& holdings, api::EventId event) {
  const WriteOffs& stored = holdings.standing.own().write_offs;
  if (!stored.own || api::is_group_scope(event)) return false;
  // Group 0 answers for all that never left, also for those that are yet to be created.
  return (api::group_of(event) == holdings.standing.group() &&
          holdings.tenants.residence_of(event).arrival == 0) ||
         std::ranges::count(stored.forfeited, event) > 0;
}

bool winds_up(const Request& request) {
  const auto command = decode<api::Command>(request.command);
  const auto is_listed = []<class T>(const T&) {
    return api::OneOf<T, api::Pause, api::ErasePayload, api::Archive>;
  };
  return !command || std::visit(is_listed, *command);
}

bool is_forfeit(const Holdings& holdings, const Request& request) {
  return has_forfeited(holdings, request.scope) && !winds_up(request);
}

void require_no_escape(std::span<const Stake> stakes, const Stake& best) {
  for (const Stake& stake : stakes) {
    // Any copy that the archived event came from has a lower epoch.
    if (best.kind == Stake::kArchived && stake.kind == Stake::kWhole && stake.epoch >= best.epoch) {
      throw std::runtime_error(fmt::format(
          "evt_{} was written off, but has since moved to group {}, so it may have orders that a "
          "backup would lack. With a cluster file from before the write-off, pause, export and "
          "archive it by that ID",
          stake.event, stake.group));
    }
  }
}

}  // namespace format_3
}  // namespace tessera::moves
