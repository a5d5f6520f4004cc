// A key is rotated in three steps, each a new version of its file: the next key is added, it is
// switched to, and the previous one is retired. This judges from the replicas whether a step is
// safe.
#pragma once

#include <map>

#include "tessera/host/admin/client.h"

namespace tessera::admin {

using Roll = std::map<Target, Answered<Status>>;

// How long nobody must have used a key before it is retired.
constexpr Duration kQuietBeforeRetiring = 5s;

// Each gives a sentence for each replica that is in the way. `file` is the key's before the step.
std::vector<std::string> obstacles_to_adding(const Roll& roll, KeyKind kind,
                                             const config::Fingerprints& file);
std::vector<std::string> obstacles_to_switching(const Roll& roll, KeyKind kind,
                                                const config::Fingerprints& file);
std::vector<std::string> obstacles_to_retiring(const Roll& roll, KeyKind kind,
                                               const config::Fingerprints& file);
// A sentence for each caller that a replica has lately heard using the previous key.
std::vector<std::string> users_of_previous(const Roll& roll, KeyKind kind);

// Whether the first replica can open what the second sends it.
bool has_replica_key_of(const Status& receiver, const Status& sender);

// What is left to do, as sentences. Empty unless a replica holds two keys of a kind.
std::vector<std::string> rest_of_rotation(const Roll& roll);

}  // namespace tessera::admin
