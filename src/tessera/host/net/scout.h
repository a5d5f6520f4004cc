#pragma once

#include "tessera/host/net/atlas.h"
#include "tessera/host/net/endpoint.h"
#include "tessera/host/net/gazetteer.h"

namespace tessera::net {

// Asks replicas where the groups are, as a client with that role, and tells the gazetteer. Any
// replica answers for every group. The caller decides when to ask, and flushes the endpoint.
class Scout {
 public:
  Scout(Atlas& atlas, Gazetteer& gazetteer, Endpoint& endpoint, KeyKind role);

  // From now on it also tells those that it asks where this group is.
  void speak_for(GroupId group) { own_ = group; }

  // Asks one replica of the group, another each time.
  void ask_one(GroupId group);
  // Asks all of them, and also the machines that they have left, in case they have gone back.
  void ask_all(GroupId group);
  // Another group each time. Nothing if the cluster has no other.
  [[nodiscard]] std::optional<GroupId> next_group(std::optional<GroupId> except = {});

  // Has the endpoint hear no generation below those that the gazetteer has. Returns whether that
  // is news to it.
  bool raise_generations();

  // Takes any reply to this endpoint, and is quick with those that are not for it. Returns whether
  // the sender hears a leader.
  bool hear(const Datagram& reply);

 private:
  void ask(GroupId group, std::span<const std::string> names);

  Atlas& atlas_;
  Gazetteer& gazetteer_;
  Endpoint& endpoint_;
  KeyKind role_;
  std::optional<GroupId> own_;
  uint64_t group_turn_;
  std::map<GroupId, uint64_t> replica_turns_;
};

// For a machine that runs no replica: what it can answer to that datagram, if it is a scout's.
std::vector<Bytes> answers_to_scout(const Datagram& datagram, ReplicaId from,
                                    const Gazetteer& gazetteer);

// The group of the replica whose scout has sent this, if one has.
std::optional<GroupId> group_of_scout(const Datagram& datagram);

}  // namespace tessera::net
