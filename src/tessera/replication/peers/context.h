#pragma once

#include <optional>
#include <random>

#include "tessera/replication/peers/pull_window.h"
#include "tessera/replication/ports/counters.h"
#include "tessera/replication/ports/observer.h"
#include "tessera/replication/ports/settings.h"
#include "tessera/replication/wire/activity.h"
#include "tessera/replication/wire/limits.h"
#include "tessera/replication/wire/membership.h"
#include "tessera/replication/wire/request.h"

namespace tessera::peers {

// What every part of one replica may know.
struct Context {
  ReplicaId id;
  Incarnation incarnation;
  NameTag name;  // Written by the roster alone.
  Settings settings;
  Observer& observer;
  std::mt19937_64 random;
  Counters counters;

  // This turn's clocks.
  Instant now;
  UnixMs wall_clock = 0;
  Instant next_turn = kNever;

  // Written by consensus alone.
  Term term{};
  ReplicaId leader = kNoReplica;
  // The rules in force: those of the newest entry in the log. It falls again only if a switch that
  // was never committed is truncated.
  uint8_t format = kLogFormat;
  Index commit{};
  // The part of the commit that a majority holds whole: in state and log, with no hole between.
  Index solid{};
  Membership membership;  // The newest in the log, committed or not.
  Run run;
  uint16_t sale_key = 0;  // These two are as in wire::Status.
  uint16_t second_sale_key = 0;
  // The newest format that its files may hold. No release that lacks it will open them.
  uint8_t pledged = kLogFormat;
  // Those that it may have allowed to stand in the next term. An earlier run may have allowed any.
  ReplicaSet backed = first_replicas(kMaxReplicas);
  ReplicaId witness = kNoReplica;  // Whose log it is copying, for want of a leader.
  // Another replica has committed a different entry at this index. Whoever notices writes it.
  std::optional<Index> split;
  std::optional<UnixMs> unmarked_gap_from;  // See Machine::needs_gap_unmarked.
  // These two are as the service last said. Written by the applier alone.
  std::optional<UnixMs> awaits_time;
  bool wants_steps = false;
  bool catching_up = false;  // Written by transfers alone.
  bool hollow = false;       // Its log starts past its state. Written by the applier alone.
  // Its log waits for a disk that keeps writing, and that it has no cause to think slower than the
  // others. Written by the applier alone.
  bool at_disks_pace = false;
  bool draining = false;
  bool in_doubt = false;  // Its state may be the wrong one of two. Written by the agreement alone.
  bool damaged = false;   // It means to rejoin. Written by the self-check alone.
  Instant no_snapshot_until = Instant::min();  // The same.
  // These two are written by the roster alone, and explained at Roster::tutor.
  ReplicaId guests_place = kNoReplica;
  bool tutored = false;
  Activity activity = Activity::kBusy;  // Written by the status sender alone.
  Instant busy_until = now;             // Whoever needs the group awake raises it.
  PullWindow pulls;

  [[nodiscard]] ReplicaId size() const { return static_cast<ReplicaId>(membership.size()); }
  // The roster's slot after those of the places. slots() counts it while it is in use.
  [[nodiscard]] ReplicaId guest() const { return size(); }
  [[nodiscard]] ReplicaId slots() const { return size() + (guests_place != kNoReplica ? 1 : 0); }
  // The slots from which it may catch up. Only in a group of one is the guest among them.
  [[nodiscard]] ReplicaId sources() const { return tutored ? slots() : size(); }
  [[nodiscard]] bool leads() const { return leader == id; }
  [[nodiscard]] bool lags() const { return catching_up || hollow; }
  [[nodiscard]] bool votes() const { return membership.votes(id, incarnation); }
  [[nodiscard]] ReplicaSet everyone() const { return first_replicas(size()); }
  [[nodiscard]] ReplicaSet others() const { return everyone() & ~only(id); }

  // Something has happened, and more may follow. A pause in a sale should not put a group to rest.
  void stir() { busy_until = now + 1s; }

  // Whether `time` has come. If not, a turn is booked for it.
  bool due(Instant time) {
    if (time > now) wake_at(time);
    return time <= now;
  }
  void wake_at(Instant time) { next_turn = std::min(next_turn, time); }

  Duration random_up_to(Duration limit) { return Duration(random() % (limit.count() + 1)); }
};

}  // namespace tessera::peers
