// One replica's whole protocol: events go in, effects come out through the ports.
#pragma once

#include <memory>

#include "tessera/replication/ports/answer_waits.h"
#include "tessera/replication/ports/counters.h"
#include "tessera/replication/ports/directory.h"
#include "tessera/replication/ports/headway.h"
#include "tessera/replication/ports/log.h"
#include "tessera/replication/ports/machine.h"
#include "tessera/replication/ports/network.h"
#include "tessera/replication/ports/observer.h"
#include "tessera/replication/ports/settings.h"
#include "tessera/replication/ports/spill_file.h"
#include "tessera/replication/replica/recovery.h"
#include "tessera/replication/wire/grant.h"
#include "tessera/replication/wire/readiness.h"
#include "tessera/replication/wire/shed.h"

namespace tessera::bodies {
class Bundle;
}

namespace tessera::replica {

struct Identity {
  ReplicaId id = 0;
  Incarnation incarnation = Incarnation::kNone;
  Run run;                       // Also seeds the replica's randomness.
  uint8_t pledged = kLogFormat;  // As in peers::Context.
  bool fresh = false;            // This incarnation has never run before.
};

struct Ports {
  Network& network;
  Directory& directory;
  Log& log;
  Machine& machine;
  Snapshots& snapshots;
  Observer& observer;
  Screen refuses = {};  // Only an operator's requests pass it.
  SpillFile* spill = nullptr;
};

struct Report {
  using Growable = void;
  Role role = Role::kLearner;
  Term term{};
  ReplicaId leader = kNoReplica;
  bool ready = false;  // It votes, is caught up, and hears a leader.
  bool catching_up = false;
  Index first{};  // The oldest entry in memory.
  Index last{};
  Index synced{};
  Index commit{};
  Index applied{};
  Index checkpoint{};
  Membership membership;
  uint64_t pool_bytes = 0;
  uint64_t replies_owed = 0;
  std::vector<ReplicaId> slot_sources;  // The sender of each receive slot in use.
  Counters counters;
  std::vector<Address> addresses;  // Where it sends to each place. Zero if that is not known.
  UnixMs clock = 0;
  UnixMs log_time = 0;
  std::string diverged;  // Why it has stopped, if it has.
  StageWaits waits;      // Of the bodies that it has answered.
  wire::Grant grant;     // What it tells clients.
  uint64_t clients = 0;  // How many the group has lately had.
  // It cannot prove its disk to be its newest, and takes no part until it hears more of these.
  ReplicaSet awaited = 0;
  uint8_t format = kOldestFormat;  // Its group's, as of its commit.
  uint8_t pledged = kOldestFormat;
  uint8_t newest_format = kOldestFormat;  // That its program can run.
  Headway headway;
  uint64_t spilled_bytes = 0;
  std::optional<Readiness> readiness;  // By its own members. Release 0.3.0 reports none of these.
  Term last_term{};
  bool moved = false;     // Only 0.4.0 sets this and `left_behind`, in the middle of a move.
  bool in_doubt = false;  // Its state differs from a peer's, and no more replicas back its own.
  bool left_behind = false;
  std::string hang;          // What has stopped working in it, if anything has.
  UnixMs time_doubt_ms = 0;  // As in peers::Reading.

  // Its log starts past its state.
  [[nodiscard]] bool hollow() const { return first > applied + 1; }
};

// One thread drives it. Each turn: set_time, then any events and completions, then poll.
class Replica {
 public:
  Replica(const Identity& identity, const Settings& settings, const Ports& ports, Recovery recovery,
          Instant now);
  ~Replica();

  // `now` should run on through a suspension.
  void set_time(Instant now, UnixMs wall_clock);
  // With a bundle, which must be from a client, the message does not count.
  void on_datagram(const Datagram& datagram, bodies::Bundle* bundle = nullptr);
  // The host of `to` has refused a datagram, since no process has that port.
  void on_refused(Address to);
  // Every record up to this one is durable. The last `mark_wait` of the time that it took was the
  // mark's.
  void on_synced(WriteId write, Duration mark_wait = {});
  // Does what the turn's events made due. Returns when to poll again if nothing happens.
  Instant poll();

  // Passes leadership to `to`, or to the best follower for kNoReplica. False unless it leads.
  bool hand_over(ReplicaId to);
  // These two return why they refuse, or nothing.
  // Lets a successor catch up from this replica for the next few seconds.
  std::string tutor(const Replacement& replacement);
  // Has this leader move a place to a new machine, which then joins by itself.
  std::string replace(const Replacement& replacement);
  // The operator's word that its machine has only rebooted, so that its disk is its newest.
  [[nodiscard]] VouchAnswer vouch();
  // Gives up the way back to releases without this format. Every peer that hears of it does the
  // same, and once all have, the leader logs the switch to it.
  void pledge(uint8_t format);
  // Answers Observer::pledge_wanted.
  void on_pledged(uint8_t format);
  // Tags of the keys with which it hears clients, as in wire::Status.
  void set_sale_keys(uint16_t in_use, uint16_t second);
  // Makes it take no part, as an earlier run found that it had diverged.
  void stay_stopped(std::string reason);
  // Starts to give up leadership and reply duty, before a planned stop.
  void drain();
  [[nodiscard]] bool drained() const;
  // Calls `durable` once a checkpoint covers everything that is committed here now.
  void checkpoint(std::function<void()> durable);
  // Has all of the state's files read. If they are damaged, it rejoins once it can be spared.
  void check_state();
  // What that has found, or nothing.
  [[nodiscard]] const std::string& damage() const;
  // Whether it has put a damaged state aside, and no peer can give it another.
  [[nodiscard]] bool stranded() const;

  [[nodiscard]] Report report() const;
  [[nodiscard]] const AnswerWaits& answer_waits() const;
  // What clients have shed, by the bodies that it has applied since the last call.
  wire::ShedByTag take_shed();
  // What it has applied, or is about to.
  [[nodiscard]] const CheckpointMeta& history() const;
  [[nodiscard]] bool leads() const;
  // Its group has nothing to do, and all is applied. It still asks for a turn twice a second.
  [[nodiscard]] bool rests() const;
  // Whether bodies come thick and fast, and none is needed before the next entry. The host may then
  // leave them in the socket for up to a millisecond, if it hands them over first in each turn.
  [[nodiscard]] bool bodies_can_wait() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessera::replica
