// What the holders' answers prove. docs/protocol.md has the argument.
#pragma once

#include <map>

#include "tessera/replication/recovery/messages.h"

namespace tessera::recovery {

// By the name that was called. One machine may answer to several.
using Answers = std::map<std::string, Holding>;
using Charters = std::map<Generation, Charter>;

// One more than a quorum, since any one machine may have been rolled back with nothing to show it.
constexpr size_t enough_fences(size_t places) { return std::min(places, majority_of(places) + 1); }

// Keeps the one that says more.
void add(Charters& charters, const Charter& charter);

// The names of those that have a log, the best first.
std::vector<std::string> by_log(const Answers& answers);

// Whether `other` has confirmed, or may have, what the history of `chosen` does not lead to.
bool is_rival(const Holding& other, const Holding& chosen);

// Whether `other` goes on from the end of `log`, or stops short of it, as far as can be told.
bool lies_along(const LogSummary& other, const LogSummary& log);

// Whether even fences on all of that log's voters would be too few.
bool is_too_vacant(const LogSummary& best);

// Why fences on all of these do not show that `best` has all that was ever confirmed, and that no
// earlier generation can confirm more: a sentence for each place that is missing. Empty if they do.
// `charters` are all the others that are known.
std::vector<std::string> find_gaps(const Answers& answers, const LogSummary& best,
                                   const Charters& charters);

}  // namespace tessera::recovery
