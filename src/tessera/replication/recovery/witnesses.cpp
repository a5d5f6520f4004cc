#include "tessera/replication/recovery/witnesses.h"

#include "tessera/base/hooks.h"

namespace tessera::recovery {

Hearing hear(const OtherGroups& others) {
  Hearing hearing{.has_other_groups = !others.empty()};
  for (const auto& [group, answers] : others) {
    size_t whole = 0;
    size_t counting = 0;
    for (const std::optional<Holding>& answer : answers) {
      if (!answer) continue;
      const Testimony told = answer->testimony.value_or(Testimony{});
      if (const size_t groups = std::max(answer->groups_known, told.groups);
          groups > hearing.groups) {
        hearing.groups = groups;
        hearing.told_by = group;
      }
      for (const auto [loser, generation] : told.losses) {
        if (TESSERA_PLANTED("witness_ignored")) break;
        hearing.losses[loser] = std::max(hearing.losses[loser], generation);
      }
      if (!told.is_whole) continue;
      ++whole;
      if (told.counts_groups) ++counting;
    }
    hearing.has_witness |= whole >= majority_of(answers.size());
    hearing.knows_all_groups |= counting >= majority_of(answers.size());
  }
  return hearing;
}

}  // namespace tessera::recovery
