// What the replicas of a group say to each other. A "piece" is followed by its bytes.
#pragma once

#include "tessera/replication/wire/activity.h"
#include "tessera/replication/wire/client_messages.h"
#include "tessera/replication/wire/entry.h"
#include "tessera/replication/wire/readiness.h"

namespace tessera::wire {

// Ordering

// Also the leader's heartbeat. The parity of its entries' cores may follow it.
struct Append {
  using Growable = void;
  Index previous{};
  Term previous_term{};
  Chain previous_chain;
  // What this incarnation of the receiver has acknowledged, so that it can notice an old disk.
  Incarnation incarnation = Incarnation::kNone;
  Index acknowledged{};
  std::vector<Entry> entries;
};

struct VoteAsk {
  using Growable = void;
  bool trial = false;  // A pre-vote, for the term after the sender's.
  Index last{};
  Term last_term{};
  Incarnation voter = Incarnation::kNone;  // Whom the sender takes the receiver for.
  Run run;                                 // The sender's.
};

// Sent only when granted.
struct Vote {
  using Growable = void;
  bool trial = false;
  Term asked_in{};
  Run asked_by;  // A power cut can undo a candidate's term, and its next run stand in it again.
  Ballot ballot;
};

struct TakeOver {
  using Growable = void;
};

// The whole replicas make no quorum, so the leader calls on a voter that lags. A majority holds
// everything up to this point whole, so the voter may go on from it and fetch the state later.
struct Foothold {
  using Growable = void;
  std::optional<CheckpointMeta> point;  // Empty if the leader no longer has what follows it.
};

// "I cannot prove that my disk is my newest."
struct Inquiry {
  using Growable = void;
  Run run;  // The sender's.
};

struct Testimony {
  using Growable = void;
  Run asked_by;
  bool term_synced = false;  // It will never acknowledge anything in an earlier term.
  Index last{};
  Term last_term{};
  ReplicaSet backed = 0;  // Those that it may have allowed to stand in the next term.
  Membership members;
  Receipt receipt;                   // For the asker.
  ReplicaId voted_for = kNoReplica;  // In this term.
  Stay stay;                         // The witness's own.
};

// Asks a replica that does not lead for its entries from `first` on, committed or not.
struct TailAsk {
  using Growable = void;
  Index first{};
};

struct Tail {
  using Growable = void;
  Index last{};  // The sender's last entry.
  Term last_term{};
  Chain end;
  Append append;
};

// "Two different entries have been committed at this index or before it, or may have been."
struct Split {
  using Growable = void;
  Index index{};
  // The receiver's, so that a recording cannot stop a group that has been mended.
  std::optional<Run> run;
};

// Bit i is body i of the entry.
struct EntryBodies {
  Index index{};
  Term term{};
  uint64_t bodies = 0;
};

struct IssuedGrant {
  Term term{};
  uint64_t serial = 0;     // Counts up within the term, while the leader is in touch with a quorum.
  bool under_way = false;  // See consensus::Leader::under_way.
  bool busy = false;       // Bodies come so often that a replica need not wake for each.
  Grant grant;
};

// The service's sample after an entry.
struct Sample {
  Index index{};
  Checksum state;
  bool operator==(const Sample&) const = default;
};

// Where a replica stands while states differ. See replica/agreement.h.
struct Dispute {
  std::optional<Sample> own;  // The first that it knows a running peer not to share.
  uint8_t camp = 0;           // How many have that sample, with itself.
  ReplicaSet backs = 0;       // The peers whose disputed sample it has too.
  bool in_doubt = false;      // It answers no client.
  bool operator==(const Dispute&) const = default;
};

// From this format on, a status tells its sender's activity and second sale key.
constexpr uint8_t kRestFormat = 6;

// Every replica tells all the others, after each sync and at each heartbeat. It serves as the
// acknowledgement, so a replier sees a commit as soon as the leader does.
struct Status {
  using Growable = void;
  static constexpr size_t kFirstFields = 45;
  static constexpr size_t kMaxLogged = 10;
  static constexpr size_t kMaxWanted = 6;
  static constexpr size_t kMaxOffers = 8;

  uint64_t serial = 0;  // Counts up within a run.
  UnixMs clock = 0;
  std::optional<UnixMs> reckoned;  // The group's time, as peers/clocks.h has it.
  // A clock of its run, in microseconds, and each peer's last such reading plus the time since.
  uint64_t sent_us = 0;
  std::array<uint64_t, kMaxReplicas> echoes_us{};
  ReplicaSet hears = first_replicas(kMaxReplicas);
  uint16_t queue_ms = 0;  // How long a request waits on the way into the sender.
  Index members_since{};
  ReplicaId leader = kNoReplica;  // The one it hears.
  bool catching_up = false;
  bool draining = false;
  bool log_full = false;
  bool abstains = false;  // Its readiness is below kMayVote. Only older releases read it.
  bool open = true;       // It takes bodies from clients.
  // How long bodies now queue on their way in, and entries for their bodies and for apply.
  uint32_t intake_wait_us = 0;
  uint32_t work_wait_us = 0;
  // Its last sync, and how late its peers' last statuses came. Leading changes neither by itself.
  uint32_t strain_us = 0;
  uint32_t relayed_clients = 0;  // In the last second or so.
  IssuedGrant grant;             // The newest that it knows.
  Index last{};                  // The end of its log.
  Term last_term{};
  Index base{};      // It holds the entries after this one.
  Index received{};  // Matched with this term's leader, perhaps still waiting for bodies.
  Index appended{};  // Matched with this term's leader, with their bodies.
  Index matched{};   // Matched with this term's leader, and synced with their bodies.
  Index commit{};
  Chain commit_chain;
  Index solid{};
  Index applied{};
  std::optional<Checksum> state;  // The service's sample after that entry.
  Index replied{};                // It owes no reply up to here.
  Index resend_from{};            // Asks the leader to go back. Zero if not.
  Index keep_after{};  // While catching up: asks peers to keep the entries after this one.
  std::array<uint32_t, kMaxReplicas> probes_against{};  // For replies that each claimed to send.
  std::vector<EntryBodies> logged;                      // Extras that it has synced.
  std::vector<EntryBodies> wanted;                      // Extras that still lack a majority.
  std::vector<BodyKey> offers;                          // Whole bodies that nobody has ordered.
  uint64_t last_era = 0;
  std::optional<std::array<uint64_t, 3>> unused;
  std::optional<uint32_t> spilled;  // How many entries up to `base` it has on disk for its peers.
  // Never kNoVote, since the receiver's members decide that. Read it through Roster::readiness.
  std::optional<Readiness> readiness;
  bool damaged = false;  // It will give up its vote once the group can spare it.
  Dispute dispute;
  bool borrowed = false;             // Its reckoning is, as peers/clocks.h explains.
  uint16_t sale_key = 0;             // A tag of it, or 0 if it does not say.
  uint16_t second_sale_key = 0;      // One that it also accepts during a rotation, or 0.
  std::optional<uint16_t> delay_us;  // As peers::Paths::mean_delay.
  Activity activity = Activity::kBusy;

  // It can give the entries after this one to a peer that is catching up.
  [[nodiscard]] Index gives_after() const {
    return base - std::min<uint64_t>(spilled.value_or(0), number(base));
  }
  // Its log starts past its state, so it can acknowledge, keep and lead, but not apply or answer.
  [[nodiscard]] bool hollow() const { return applied < base; }
  [[nodiscard]] bool lags() const { return catching_up || hollow(); }
};

// A majority has synced these extras. For a replier that cannot hear all of their keepers.
struct Copied {
  using Growable = void;
  EntryBodies extras;
};

// Repair

struct RepairWant {
  BodyKey key;
  Ranges ranges;  // kEverything stands for what the client first sent to the asker.
};

struct RepairAsk {
  using Growable = void;
  std::vector<RepairWant> wants;
};

struct RepairPiece {
  using Growable = void;
  using RawEncoding = void;
  Run run;
  uint32_t ip = 0;
  uint16_t port = 0;
  uint8_t from_operator = 0;
  // kMore, then kLast, in answer to a request. kUnasked when the leader forwards a body.
  enum class Kind : uint8_t { kMore, kLast, kUnasked } kind{};
  BodyPiece piece;
};

struct RepairLack {
  using Growable = void;
  std::vector<BodyKey> keys;
};

// Transfers

// Gives the term and chain of the entry before `first`, then up to `count` committed entry records.
struct EntriesChunk {
  using Growable = void;
  Index first{};
  uint32_t count = 0;
  uint32_t enough_bytes = kMiB;  // No further entry is added past this.
};
// Freezes a snapshot for this round, and gives its description.
struct ListingChunk {
  using Growable = void;
  uint64_t round = 0;
};
struct FileChunk {
  using Growable = void;
  uint64_t round = 0;
  uint32_t file = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
};
using Chunk = std::variant<EntriesChunk, ListingChunk, FileChunk>;
constexpr size_t kMaxChunkBytes = 16 * kMiB;
// The most that is asked for. The rest is room for a last entry of any size.
constexpr size_t kMaxAskedBytes = kMaxChunkBytes / 4;

struct ChunkAsk {
  using Growable = void;
  uint64_t transfer = 0;
  Chunk chunk;
  Ranges ranges;
};

struct ChunkPiece {
  using Growable = void;
  using RawEncoding = void;
  uint64_t transfer = 0;
  uint32_t total = 0;
  uint32_t offset = 0;
  uint64_t last = 0;
};

struct ChunkRefusal {
  using Growable = void;
  uint64_t transfer = 0;
};

// The snapshot that came from the receiver of this message was damaged.
struct SnapshotRefused {
  using Growable = void;
};

// The envelope

struct PeerHeader {
  using Growable = void;
  static constexpr size_t kFirstFields = 7;
  ReplicaId from = 0;
  Incarnation incarnation = Incarnation::kNone;
  NameTag name;  // What its cluster file called it when it started.
  Term term{};
  // The seal does not name its receivers. Without this, a vote that reached the wrong replica
  // would count there.
  ReplicaSet to = 0;
  // As in peers::Context.
  uint8_t format = kOldestFormat;
  uint8_t pledged = kOldestFormat;
  // Only with a status for a successor: that one's incarnation. See peers::Roster::tutor.
  Incarnation tutors = Incarnation::kNone;
};
// With a term below 2^56, and without `tutors`.
constexpr size_t kMaxPeerHeaderBytes = 1 + 1 + 10 + 4 + 8 + 1 + 2 + 1 + 3;

using PeerMessage =
    std::variant<Append, VoteAsk, Vote, TakeOver, Status, RepairAsk, RepairPiece, RepairLack,
                 ChunkAsk, ChunkPiece, ChunkRefusal, Copied, Foothold, Inquiry, TailAsk, Tail,
                 Split, Receipt, BodyPiece, SnapshotRefused, Testimony, StayAsk, StayAnswer>;

}  // namespace tessera::wire
