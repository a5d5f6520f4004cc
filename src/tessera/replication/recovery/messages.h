// What `tessera recover` asks of a group's machines, and what they answer. A machine is called a
// holder here, since it holds files whether or not a replica runs on them. See docs/protocol.md.
#pragma once

#include <variant>

#include "tessera/replication/wire/entry.h"

namespace tessera::recovery {

struct Seat {
  std::string name;                              // HOST:PORT.
  Incarnation incarnation = Incarnation::kNone;  // Of its founder. kNone leaves it vacant.
  bool operator==(const Seat&) const = default;
};

// Who may found a generation.
struct Charter {
  using Growable = void;
  Generation generation{};
  std::vector<Seat> seats;  // By place.

  // The generation was only heard of, so its founders are unknown, and its names may be too.
  [[nodiscard]] bool is_hearsay() const {
    return std::ranges::all_of(
        seats, [](const Seat& seat) { return seat.incarnation == Incarnation::kNone; });
  }
  bool operator==(const Charter&) const = default;
};
Charter hearsay(Generation generation, const std::vector<std::string>& names);
// With the names that those members have, for a host whose cluster file has `listed`.
Charter hearsay(Generation generation, const Membership& members, std::vector<std::string> listed);

// For a recovery without loss, which only goes on with what its machines have. Unlike
// generation_after, it stays below any accepted loss that has left those machines out.
Generation generation_just_after(Generation highest, uint64_t random);

// The incarnation that the directory at `name` gets if it founds that generation. A directory that
// still has its `present` one thereby shows that it has not.
Incarnation founder_for(Generation generation, std::string_view name, Incarnation present);

// A holder's best log.
struct LogSummary {
  using Growable = void;
  Term last_term{};
  Index last{};
  UnixMs last_time = 0;
  Membership members;  // As of its last entry.
  // With its lineage and newest eras. It goes to the log's end, unless the replica still runs.
  CheckpointMeta history;
  Index commit{};
  Chain commit_chain;
  Index checkpoint{};

  [[nodiscard]] Reach end() const { return {last_term, last}; }
  [[nodiscard]] Generation generation() const { return history.lineage.generation; }
  // Whether its generation has logged anything in it.
  [[nodiscard]] bool has_entries() const { return last > history.lineage.founded; }
  [[nodiscard]] bool is_better_than(const LogSummary& other) const {
    return std::tuple(last > Index{}, generation(), end()) >
           std::tuple(other.last > Index{}, other.generation(), other.end());
  }
};

enum class Phase : uint8_t {
  kRunning,  // Its replica runs, or waits to.
  kReady,    // That also votes, is caught up and hears a leader.
  kStopped,
};

// Of the last Build or Fetch.
enum class Work : uint8_t { kNone, kBusy, kDone, kFailed };

// The generation that began when an operator last accepted a loss in that group.
struct LastLoss {
  GroupId group = 0;
  Generation generation{};
};

// What a machine's log says of the whole cluster, for the recovery of another group.
struct Testimony {
  using Growable = void;
  bool is_whole = false;       // Its group has been told of every loss, and has forgotten none.
  bool counts_groups = false;  // And of every group that was added since group 0's switch.
  size_t groups = 0;
  std::vector<LastLoss> losses;
};

// The answer to every call.
struct Holding {
  using Growable = void;
  ReplicaId place = kNoReplica;
  Phase phase = Phase::kRunning;
  Incarnation incarnation = Incarnation::kNone;
  Lineage lineage;
  std::vector<std::string> names;  // Where it looks for each place.
  LogSummary log;
  Term term{};
  bool has_set_aside = false;  // A running replica has logs that `log` does not cover.
  bool diverged = false;       // Its replica has found that it differs from others.
  std::string doubt;           // Why its fence would not count.
  std::vector<wire::Stay> stays;
  std::vector<wire::Receipt> receipts;
  // The rest is only for one that is stopped.
  bool lent = false;              // It will run no replica.
  uint64_t run = 0;               // Drawn each time that it reads its files.
  std::vector<Charter> charters;  // Ascending. With any, it is fenced.
  Work work = Work::kNone;
  std::string failure;
  size_t groups = SIZE_MAX;  // How many its cluster file lists, if it says. Any phase may.
  size_t groups_known = 0;   // The same, or more if a later group has called it.
  // If a Survey asks for it, from a replica that is ready or a lender that is not fenced.
  std::optional<Testimony> testimony;

  [[nodiscard]] bool is_fenced_for(Generation generation) const {
    return !charters.empty() && charters.back().generation == generation;
  }
  // The highest that it is in, or is fenced for.
  [[nodiscard]] Generation highest() const {
    return std::max(lineage.generation,
                    charters.empty() ? Generation{} : charters.back().generation);
  }
};

struct Survey {
  using Growable = void;
  bool wants_testimony = false;
};

// The holder's incarnation never again takes part in its group, and the holder founds no lower
// generation. It is ignored by one that is in this generation, or knows of a higher.
struct PutFence {
  using Growable = void;
  Charter charter;
};

// Applies the best log to a copy of the holder's state, and makes that the first checkpoint of the
// generation for which it is fenced.
struct Build {
  using Growable = void;
  Lineage lineage;
  Membership members;
  Term term{};
  bool lossy = false;
  std::string log_from;  // Empty for its own.
  Index last{};          // Where that log ends.
  Chain last_chain;
  GroupId groups = 0;            // After a loss, the group settles with at least so many.
  std::vector<LastLoss> losses;  // And with no earlier generations of the other groups than these.
};

// Copies that checkpoint from its builder.
struct Fetch {
  using Growable = void;
  Generation generation{};
  std::string from;
};

// Puts that checkpoint in the place of the holder's files, and starts a replica on it.
struct Found {
  using Growable = void;
  Generation generation{};
  // As it was when the holder was fenced. So a disk that is rolled back never founds twice.
  uint64_t run = 0;
};

// Each may be repeated, and is until the answer shows its effect.
struct Call {
  using Growable = void;
  using Answer = Holding;
  std::variant<Survey, PutFence, Build, Fetch, Found> step;
};

}  // namespace tessera::recovery
