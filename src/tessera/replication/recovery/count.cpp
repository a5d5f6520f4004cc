#include "tessera/replication/recovery/count.h"

#include <fmt/format.h>

#include "tessera/base/hooks.h"

namespace tessera::recovery {
namespace {

wire::Stay latest_stay(const Holding& witness, const Holding& of) {
  wire::Stay latest{of.place, of.incarnation};
  for (const wire::Stay& stay : witness.stays) {
    if (stay.id == of.place && stay.incarnation == of.incarnation) latest = std::max(latest, stay);
  }
  return latest;
}

// A running replica's log and stay move on between two answers, so only a stopped one is compared.
std::string doubt_about(const Holding& holder, const Answers& answers) {
  if (holder.diverged) return "it differs from other replicas";
  if (!holder.doubt.empty() || holder.phase != Phase::kStopped) return holder.doubt;
  for (const auto& [name, witness] : answers) {
    if (witness.lineage.generation != holder.lineage.generation) continue;
    if (latest_stay(witness, holder) > latest_stay(holder, holder) &&
        !TESSERA_PLANTED("later_stay_ignored")) {
      return fmt::format("{} knows that it has run on other files since", name);
    }
    if (holder.place < witness.receipts.size() &&
        witness.receipts[holder.place].exposes(holder.incarnation, holder.log.end())) {
      return fmt::format("{} knows that it has confirmed more than its log holds", name);
    }
  }
  return {};
}

// Whether the holder is that voter, or the directory that was to become it and has not.
bool stands_for(Incarnation voter, Generation generation, const std::string& name,
                const Holding& holder) {
  const Generation own = holder.lineage.generation;
  if (own >= generation) return own == generation && holder.incarnation == voter;
  // It may have founded another operator's generation between that survey and that fence.
  const Incarnation before = founder_for(own, name, holder.incarnation);
  return founder_for(generation, name, holder.incarnation) == voter ||
         founder_for(generation, name, before) == voter;
}

// Why that voter is not shown to be fenced, or nothing. It is also as good as fenced if the
// directory that was to become it has not, and now never will.
std::string gap_at(ReplicaId place, Incarnation voter, Generation generation,
                   const Answers& answers) {
  if (voter == Incarnation::kNone) return "it is vacant, and no machine can count for it";
  std::string gap = "its voter does not answer";
  for (const auto& [name, holder] : answers) {
    if (holder.place != place) continue;
    gap = fmt::format("{} answers, but without its voter's files, as after a lost disk", name);
  }
  for (const auto& [name, holder] : answers) {
    if (holder.place != place || !stands_for(voter, generation, name, holder)) continue;
    const std::string doubt = doubt_about(holder, answers);
    if (doubt.empty()) return {};
    gap = fmt::format("{} does not count, because {}", name, doubt);
  }
  return gap;
}

// How many of that log's vacant places may have a voter, although the fences show that nothing
// beyond the log has committed. The rest are as good as fenced.
size_t doubtful_vacancies(const LogSummary& log) {
  // A leader fills a place only after a commit.
  if (!log.has_entries()) return 0;
  const size_t vacant =
      std::ranges::count(log.members.members, Incarnation::kNone, &Member::incarnation);
  // It fills a second only once the first change has committed. But if the log has a change, the
  // voters of earlier members may still run too.
  const bool has_changed = log.members.since != log.history.lineage.founded;
  return has_changed ? vacant : std::min<size_t>(vacant, 1);
}

// Only the first `doubtful` vacant places are gaps.
void add_gaps(std::vector<std::string>& all, Generation generation,
              const std::vector<Incarnation>& voters, size_t doubtful, const Answers& answers) {
  std::vector<std::string> gaps;
  size_t vacant = 0;
  for (size_t place = 0; place < voters.size(); ++place) {
    if (voters[place] == Incarnation::kNone && ++vacant > doubtful) continue;
    const std::string gap = gap_at(place, voters[place], generation, answers);
    if (gap.empty()) continue;
    gaps.push_back(
        fmt::format("place {} of generation {} is not fenced: {}", place, number(generation), gap));
  }
  const size_t needed = TESSERA_PLANTED("quorum_of_fences") ? majority_of(voters.size())
                                                            : enough_fences(voters.size());
  if (voters.size() - gaps.size() < needed) all.insert(all.end(), gaps.begin(), gaps.end());
}

template <class Places>
std::vector<Incarnation> voters_of(const Places& places) {
  std::vector<Incarnation> voters;
  voters.reserve(places.size());
  for (const auto& place : places) voters.push_back(place.incarnation);
  return voters;
}

}  // namespace

void add(Charters& charters, const Charter& charter) {
  Charter& kept = charters.try_emplace(charter.generation, charter).first->second;
  if (kept.is_hearsay() && !charter.seats.empty()) kept = charter;
}

std::vector<std::string> by_log(const Answers& answers) {
  std::vector<std::string> names;
  for (const auto& [name, holder] : answers) {
    if (holder.log.last > Index{}) names.push_back(name);
  }
  std::ranges::stable_sort(names, [&](const std::string& one, const std::string& other) {
    return answers.at(one).log.is_better_than(answers.at(other).log);
  });
  return names;
}

bool is_rival(const Holding& other, const Holding& chosen) {
  const LogSummary& ours = chosen.log;
  const LogSummary& theirs = other.log;
  if (theirs.generation() != ours.generation()) {
    return theirs.has_entries() && !ours.history.lineage.supersedes(theirs.history.lineage);
  }
  return ours.history.excludes(theirs.commit, theirs.commit_chain) ||
         (chosen.phase == Phase::kStopped && theirs.commit > ours.last);
}

bool lies_along(const LogSummary& other, const LogSummary& log) {
  if (other.generation() != log.generation()) return false;
  const auto& [shorter, longer] =
      other.last < log.last ? std::tie(other, log) : std::tie(log, other);
  return !longer.history.excludes(shorter.history.index, shorter.history.chain);
}

bool is_too_vacant(const LogSummary& best) {
  return best.members.size() - doubtful_vacancies(best) < enough_fences(best.members.size());
}

std::vector<std::string> find_gaps(const Answers& answers, const LogSummary& best,
                                   const Charters& charters) {
  std::vector<std::string> gaps;
  add_gaps(gaps, best.generation(), voters_of(best.members.members), doubtful_vacancies(best),
           answers);
  for (const auto& [generation, charter] : charters) {
    // One that has run before the best log's began, unknown to its operator, is missing too.
    const bool is_past = generation < best.generation() &&
                         (!charter.is_hearsay() || best.history.lineage.supersedes(generation));
    if (is_past || generation == best.generation() || TESSERA_PLANTED("charter_ignored")) continue;
    if (charter.is_hearsay()) {
      gaps.push_back(fmt::format(
          "generation {} may have run, and the best log does not continue it", number(generation)));
    } else {
      TESSERA_MARK("earlier charter counted");
      add_gaps(gaps, generation, voters_of(charter.seats), /*doubtful=*/0, answers);
    }
  }
  return gaps;
}

}  // namespace tessera::recovery
