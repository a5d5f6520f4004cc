#include "tessera/tickets/api/placement.h"

#include <array>

namespace tessera::api {
namespace {

template <class Enum, size_t N>
std::string_view pick(const std::array<const char*, N>& texts, Enum value) {
  return static_cast<size_t>(value) < N ? texts[static_cast<size_t>(value)] : "unrecognised";
}

}  // namespace

std::string_view name_of(GroupState state) {
  return pick(std::array{"open", "draining", "retiring", "closed", "retired", "waiting"}, state);
}

std::string_view meaning_of(MoveProblem problem) {
  return pick(
      std::array{
          "nothing went wrong", "the source's cluster file lacks the target, or has it as retired",
          "the target did not answer, or still waits for group 0 or for its upgrade to be finished",
          "the target is being drained or retired, or the event was written off",
          "a backup under way needs the target's earlier copy of the event",
          "the two groups' clocks are too far apart",
          "the event changes faster than it can be copied",
          "the move was interrupted again and again", "the target's copy differed from the event",
          "the steps took seconds on their way, which is too long to compare the groups' clocks",
          "an upgrade had switched only one of the two groups"},
      problem);
}

}  // namespace tessera::api
