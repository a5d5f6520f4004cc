// Group 0 knows which groups the cluster has. A cluster file only says where they are, and may be
// old. These need the operator's key, and throw std::runtime_error if group 0 does not answer.
#pragma once

#include "tessera/host/client/client.h"

namespace tessera::client {

// Longer than a change of leader.
constexpr Duration kBriefTimeout = 3s;

api::Roster read_roster(Client& client);
// By the group's own word. Absent if it does not answer.
std::optional<api::GroupState> state_of(Client& client, GroupId group,
                                        Duration timeout = kDefaultTimeout);

// Throws too if `file` lacks a group.
api::Roster require_every_group(Client& client, const config::Cluster& file);

// The same, for a repair that must not need group 0. It lets that be silent.
void require_every_group_heard_of(Client& client, const config::Cluster& file);

// Takes the number of the last group of `grown`, which is to begin in `format`. Throws too if the
// cluster has given that number out, or group 0 has another format. `was_listed` says that the
// cluster file already has the group. From api::kSettlementFormat every group that has begun must
// log it.
void claim_last_group(Client& client, const config::Cluster& grown, uint8_t format,
                      bool was_listed);

// Has group 0 answer from now on for a group that it has not accepted. Throws if it has.
// `accept_loss` and the count of lost events are for compat/client/older_groups.h.
size_t write_off(Client& client, const config::Cluster& file, GroupId absent, bool accept_loss);
// Returns false if that group finds it invalid.
bool send_write_off(Client& client, GroupId to, const api::WriteOffGroup& command);

}  // namespace tessera::client
