#include "tessera/tickets/api/settlement.h"

#include <algorithm>

namespace tessera::api {

Generation generation_in(std::span<const Loss> losses, GroupId group) {
  const auto found = std::ranges::find(losses, group, &Loss::group);
  return found != losses.end() ? found->generation : Generation{};
}

bool add_loss(std::vector<Loss>& losses, const Loss& loss) {
  const auto rank = [](const Loss& one) { return std::pair(one.generation, one.skipped.size()); };
  const auto found = std::ranges::find(losses, loss.group, &Loss::group);
  if (rank(loss) <= rank(found != losses.end() ? *found : Loss{})) return false;
  std::erase_if(losses, [&](const Loss& known) { return known.group == loss.group; });
  losses.insert(std::ranges::lower_bound(losses, loss.group, {}, &Loss::group), loss);
  return true;
}

std::string unnamed(EventId event) { return "unnamed-" + std::to_string(event); }

std::string describe(const Finding& finding) {
  const std::string event = "evt_" + std::to_string(finding.event);
  const std::string group = "group " + std::to_string(finding.group);
  switch (finding.fate) {
    case Fate::kMovedOn:
      return event + " had moved on to " + group + ", and has lost nothing.";
    case Fate::kOlderCopy:
      return event + " sells in " + group + " again, from the copy that it left there in a move. " +
             "Its later sales are lost.";
    case Fate::kLost:
      return event + " is lost, since no group has a copy. It counts as archived.";
    case Fate::kNotCreated:
      return event + " is listed, but " + group + " does not have it. If it had been created, " +
             "its sales are lost. You can create it again.";
    case Fate::kPaused:
      return event + " had been archived, and is back in " + group + " with its sale paused. " +
             "Archive it again by that ID.";
    case Fate::kUnnamed:
      return event + " sells in " + group + ", but its name is lost. Rename it from " +
             unnamed(finding.event) + ". Until then no event with its manifest can be created.";
  }
  return event + " was touched by the loss.";
}

}  // namespace tessera::api
