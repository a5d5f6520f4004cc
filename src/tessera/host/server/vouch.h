#pragma once

#include "tessera/host/server/server.h"
#include "tessera/host/storage/data_directory.h"

namespace tessera::server {

// What the operator knows not to be running.
struct Stopped {
  ReplicaSet replicas = 0;      // Of the same group.
  std::vector<GroupId> groups;  // They have not run since the files did.
};

// storage::vouch, for the replica that `serve` would run. It throws std::runtime_error if
// check_the_others does, or if the next start would not learn of the vouch. To accept a loss, it
// must pass check_no_event_has_left too.
//
// A copy whose original is vacated needs no vote by vouch if another replica leads. It then only
// ends the copy's wait for all, and returns nothing.
std::optional<Index> vouch(const Options& options, const Stopped& stopped,
                           storage::ShortLog short_log);

// Deletes the proof that a stopped replica has on this machine, and vacates its mark, so that the
// copy of its files that stays here never starts. Returns what it found, for the operator. To find
// no files is an error, unless the operator has said where they were.
std::string vacate(const Options& options, bool data_is_named);

}  // namespace tessera::server
