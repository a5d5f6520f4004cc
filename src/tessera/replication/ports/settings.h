// Everything that can be tuned, with the reason for each default.
#pragma once

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"

namespace tessera {

// How many replicas log a payload that is not replicated state.
enum class Copies : uint8_t {
  kAuto,      // All while there is room, a rotating majority under pressure.
  kAll,       // Always all.
  kMajority,  // Always a rotating majority.
};

enum class Spread : uint8_t {
  kMulticast,  // Clients send bodies to every replica, and all replicas reply.
  kLeader,     // The benchmarks' control: the leader receives, forwards and answers everything.
};

// Shared by a cluster's replicas and clients.
struct Settings {
  // The largest UDP payload. Hosts lower it to what the path's MTU carries.
  size_t max_datagram_bytes = 65507;
  Copies copies = Copies::kAuto;
  Spread spread = Spread::kMulticast;

  // Ten missed heartbeats start an election, which keeps a failover under 400 ms.
  Duration heartbeat = 25ms;
  Duration election_timeout = 250ms;
  // Lets any majority go on after a reboot, without hearing a majority of the others. It is off,
  // because one machine that is restored from a snapshot can then lose a confirmed sale. Turn it on
  // only if no machine or volume is ever restored. See journal/proof-in-memory.md.
  bool trust_unproven_disks = false;
  // Under load the leader cuts entries no more often than this, to save datagrams. It waits up to
  // twelve times as long as the load passes `thin_above_bytes_per_s`.
  Duration entry_gap = 300us;
  // The most entries that one replier may owe.
  size_t reply_queue_bound = 64;
  // Under load a client sends a group bodies no more often than this share of its least wait.
  size_t batch_percent_of_round_trip = 25;
  // A group's clients share this rate of bodies, as far as a wait of 10 ms brings them to it. Once
  // it would take twice that, thin clients send through a follower. While no replica has a queue,
  // the group takes up to twice the rate.
  size_t bodies_per_s = 8000;
  // With Copies::kAuto, a replica is given no more than this, unless a majority needs it.
  size_t thin_above_bytes_per_s = 80 * kMiB;

  // Bodies that no entry names yet. Past half of it, only bodies with a purchase are let in.
  size_t pool_bytes = 256 * kMiB;
  // Applied entries stay in memory up to this, for replicas that fell behind.
  size_t retained_bytes = 256 * kMiB;
  // Memory that a replica touches at start, so that a sale doesn't wait for first touches.
  // Clusters on one machine are founded with none.
  size_t warm_bytes = 1792 * kMiB;
  // How many steps of `nice` the threads that a request waits for go before the machine's other
  // work, where that is allowed. More would hold up the network's own daemons. With none, the
  // scheduler is left alone altogether, so clusters on one machine are founded with none.
  size_t priority = 5;
  // The log on disk. A checkpoint starts when half is used, at the latest.
  size_t log_bytes = 1024 * kMiB;

  size_t receive_slots = 8;
  // What one slot holds. All slots together must cover a round trip at full speed.
  size_t transfer_chunk_bytes = 256 * kKiB;
  // A replica this many entries behind the commit fetches them in bulk.
  size_t catch_up_entries = 512;

  // Events are moved to even out the groups' load, once a group serves this many requests.
  bool balance = true;
  size_t balance_above_per_s = 5000;
  // What a group sends for its moves. A busy event grows by up to half of this while it is copied.
  size_t move_bytes_per_s = 64 * kMiB;
};

}  // namespace tessera
