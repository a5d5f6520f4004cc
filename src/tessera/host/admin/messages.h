// What an operator can ask of one replica. Each request names the type of its answer.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "tessera/base/checksum.h"
#include "tessera/base/heritage.h"
#include "tessera/replication/recovery/messages.h"
#include "tessera/replication/replica/replica.h"
#include "tessera/tickets/api/load.h"

// X(name, help). All count from the start of the process. A new one goes on the end.
#define TESSERA_HOST_COUNTERS(X)                                                   \
  X(cpu_us, "User and system CPU time")                                            \
  X(peak_memory_bytes, "Peak resident memory")                                     \
  X(bytes_in, "Bytes received in datagrams")                                       \
  X(bytes_out, "Bytes sent in datagrams")                                          \
  X(bytes_out_as_leader, "Bytes sent while leading")                               \
  X(bytes_written, "Bytes written to the disk")                                    \
  X(datagrams_in, "Datagrams received")                                            \
  X(datagrams_out, "Datagrams sent")                                               \
  X(datagrams_rejected, "Datagrams that were malformed or not authentic")          \
  X(datagrams_overflowed, "Datagrams dropped by a full receive buffer")            \
  X(datagrams_unsent, "Datagrams that the kernel refused to send")                 \
  X(datagrams_faulted, "Datagrams dropped by injected faults")                     \
  X(rejoins, "Times that the files were set aside to rejoin as a new incarnation") \
  X(datagrams_of_other_versions, "Datagrams dropped for their wire version")       \
  X(datagrams_sliced, "Datagrams cut up for a path that does not carry them")      \
  X(send_buffer_fills, "Times that a full send buffer was bypassed")

namespace tessera::admin {

struct HostCounters {
  using Growable = void;
#define TESSERA_FIELD(name, help) uint64_t name = 0;
  TESSERA_HOST_COUNTERS(TESSERA_FIELD)
#undef TESSERA_FIELD
};

struct Build {
  using Growable = void;
  std::string version;
  std::string commit;
};

// What a replica keeps of the files that it had before a rejoin.
enum class SetAside : uint8_t {
  kNone,
  kSome,
  kLostEntries,  // They hold committed entries that the group lacks.
};

// The sums over the events that a group has now.
struct Sales {
  using Growable = void;
  uint64_t free = 0;
  uint64_t held = 0;
  uint64_t sold = 0;
  uint64_t orders = 0;
};

// One of the keys that seal datagrams, as config::Fingerprints.
struct KeyStatus {
  using Growable = void;
  uint64_t in_use = 0;
  uint64_t second = 0;
  bool second_is_next = false;
  uint64_t second_unused_ms = 0;  // At most since the key's file changed.
  Address second_user;            // The last, or zero.
};

// What the operator's screen needs beside the counters. Both count from the start of the run.
struct Timing {
  using Growable = void;
  AnswerWaits waits;        // Of the calls that this replica has answered.
  uint64_t stopped_us = 0;  // See server::StopMeter.
  bool operator==(const Timing&) const = default;
};
// The first log format in which a status has it.
constexpr uint8_t kTimingFormat = 6;

// Both are empty before format 6, which brings lists and freezes.
struct EventNotes {
  using Growable = void;
  struct List {
    api::EventId event = 0;  // A series stands for all its dates.
    uint64_t waiting = 0;
    bool operator==(const List&) const = default;
  };
  std::vector<List> lists;           // Of the group's hottest events.
  std::vector<api::EventId> frozen;  // The first few whose holds an operator has frozen.
  bool operator==(const EventNotes&) const = default;
};

struct Status {
  using Growable = void;
  static constexpr size_t kFirstFields = 18;
  Run run;  // Counters start again when it changes.
  Incarnation incarnation = Incarnation::kNone;
  replica::Report report;
  HostCounters host;
  Build build;
  bool founding = false;                // It waits to hear the group's other founders.
  uint32_t datagram_bytes = 0;          // What the paths to all its peers carry.
  std::vector<std::string> unresolved;  // A sentence for each name.
  std::string file_problem;             // Why it has not taken its cluster file as that now stands.
  api::GroupLoad load;
  SetAside set_aside = SetAside::kNone;
  std::string damage;           // To its state. It rejoins once the others are all ready.
  uint16_t replica_key = 0;     // Its config::tag_of, or 0 if it does not say.
  bool keeps_no_proof = false;  // So each of its starts waits for witnesses.
  Sales sales;
  std::vector<KeyStatus> keys;  // In the order of config::kSealingKeys.
  std::string key_problem;      // Why it has not taken a key's file as that now stands.
  Generation generation{};
  std::optional<Timing> timing;
  EventNotes notes;
};

struct StateDigest {
  using Growable = void;
  Index applied{};  // Replicas at the same index must have the same digest.
  Checksum digest;
};

struct Done {
  using Growable = void;
};

// A value, or why there is none: the replica's refusal, or its silence.
template <class T>
struct Answered {
  std::optional<T> value;
  std::string error;
  bool timed_out = false;  // The caller's own finding, so it is never sent.
};

struct GetStatus {
  using Growable = void;
  using Answer = Status;
};

// Reads the whole state, and holds up apply on that replica meanwhile.
struct GetDigest {
  using Growable = void;
  using Answer = StateDigest;
  // If it is not 0, the digest is taken right after this entry. Refused if that is in the past.
  Index at{};
};

// To the leader. Done means that the hand-over has started.
struct HandOver {
  using Growable = void;
  using Answer = Done;
  ReplicaId to = kNoReplica;
};

// To the leader, with the fields of a Replacement. Done means that the change has begun.
struct Replace {
  using Growable = void;
  using Answer = Done;
  ReplicaId id = 0;
  std::string name;
  std::optional<Member> was;
  Incarnation successor = Incarnation::kNone;
};

// See Replica::tutor.
struct Tutor {
  using Growable = void;
  using Answer = Done;
  Replacement replacement;
};

// What it has heard of where that group is, which may be any. Empty if nothing says that it moved.
struct GetWhereabouts {
  using Growable = void;
  using Answer = std::optional<Whereabouts>;
  GroupId group = 0;
};

// Answers once a durable checkpoint covers what is committed now.
struct Checkpoint {
  using Growable = void;
  using Answer = Done;
};

// Replaces all injected faults, so Faults{} heals. Refused without `serve --allow-faults`.
// Operator messages pass through every network fault.
struct Faults {
  using Growable = void;
  using Answer = Done;
  ReplicaSet deaf_to = 0;  // Peers whose datagrams are dropped.
  ReplicaSet mute_to = 0;  // Peers to which nothing is sent.
  bool deaf_to_clients = false;
  bool mute_to_clients = false;
  uint32_t loss_ppm = 0;  // Parts per million, of everything in and out.
  uint32_t sync_delay_ms = 0;
  bool disk_hung = false;
  bool disk_full = false;
  int64_t clock_offset_ms = 0;  // Added to the wall clock.
  // As on a lossy link to each receiver: the part of what it sends that is lost, and the mean
  // length of a run of those losses, in thousandths.
  uint32_t link_loss_ppm = 0;
  uint32_t link_burst_thousandths = 0;
};

constexpr Faults kIsolated{
    .deaf_to = 0xff, .mute_to = 0xff, .deaf_to_clients = true, .mute_to_clients = true};

struct OpenedBackup {
  using Growable = void;
  uint64_t id = 0;
  uint64_t listing_bytes = 0;
  Heritage heritage;  // A restored cluster needs it to honour hold IDs.
};

// Freezes the newest durable checkpoint, until CloseBackup or a long silence.
struct OpenBackup {
  using Growable = void;
  using Answer = OpenedBackup;
  bool log = false;  // Of a recovery's holder: its best log as one file, and not its new state.
};

struct ReadBackup {
  using Growable = void;
  using Answer = Bytes;
  static constexpr uint32_t kMaxBytes = 60 * kKiB;
  uint64_t id = 0;
  // Its place in the listing. Absent: the listing itself, an encoded Snapshot.
  std::optional<uint32_t> file;
  uint64_t offset = 0;
  uint32_t size = 0;
};

struct CloseBackup {
  using Growable = void;
  using Answer = Done;
  uint64_t id = 0;
};

// A copy of its state has proved to be damaged. It answers at once, and then reads all its files.
struct CheckState {
  using Growable = void;
  using Answer = Done;
};

// Refused unless its group has retired. When it stops, it deletes its log and its state, which hold
// payloads that no erasure would reach any more.
struct Dismiss {
  using Growable = void;
  using Answer = SetAside;  // Those files stay.
};

// Refused unless it has been dismissed. It stops serving, and so deletes its files, as soon as no
// backup needs it. Its peers then hear nothing more from it, so dismiss those first.
struct DeleteFiles {
  using Growable = void;
  enum class Answer : uint8_t { kAfterBackup, kUnderWay, kDone };
};

// See Replica::pledge. Done means that it has begun.
struct Pledge {
  using Growable = void;
  using Answer = Done;
  uint8_t format = 0;
};

// For the metrics: a verified backup has all that was confirmed before this time.
struct NoteBackup {
  using Growable = void;
  using Answer = Done;
  UnixMs time = 0;
};

// See Replica::vouch. The word is for one run, since the machine may be restored before the next.
struct Vouch {
  using Growable = void;
  using Answer = VouchAnswer;
  Run run;
};

// A new request goes on the end, and gets a handler in server/operator_handler.h.
using Request = std::variant<GetStatus, GetDigest, HandOver, Replace, Checkpoint, Faults,
                             OpenBackup, ReadBackup, CloseBackup, CheckState, Dismiss, DeleteFiles,
                             Pledge, NoteBackup, Vouch, Tutor, GetWhereabouts, recovery::Call>;

}  // namespace tessera::admin
