// Release 0.3.0's `upgrade finish` recorded groups as begun that still waited for group 0. These
// write such a group off, which takes format 5. They need the operator's key, and throw
// std::runtime_error with a sentence for the operator.
#pragma once

#include "tessera/host/client/client.h"

namespace tessera::client {

// It counts as begun, but group 0 has never heard from it, and now it gives no answer here either.
bool is_stranded(Client& client, const config::Cluster& file, const api::Roster& roster,
                 GroupId group);

// It may not be waiting, since a group that began in format 3 looks the same. But then it is still
// of an earlier format, or `upgrade finish` would have noted it in format 5. So if it has no event,
// and all other groups have switched, it never gets one: events move only within one format.
void write_off_stranded(Client& client, const config::Cluster& file, const api::Roster& roster,
                        GroupId absent);

// For one that has just said that it waits. If it may have been accepted, it is closed first.
void write_off_enrolled(Client& client, GroupId waiting);

}  // namespace tessera::client
