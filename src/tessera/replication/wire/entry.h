// What the leader orders, and the log records that hold it.
#pragma once

#include "tessera/replication/wire/body.h"
#include "tessera/replication/wire/checkpoint_meta.h"
#include "tessera/replication/wire/stay.h"

namespace tessera::wire {

// With neither bodies nor members, it is a new term's no-op, or only tells the time.
struct Entry {
  using Growable = void;
  static constexpr size_t kFirstFields = 8;
  Term term{};
  UnixMs time = 0;
  ReplicaId replier = kNoReplica;
  std::vector<BodyRef> bodies;
  std::optional<Membership> membership;
  Chain chain;
  // The format by whose rules it is applied, and maybe kStepped. Entries of format 2 end before
  // this.
  uint8_t rules = 2;
  std::vector<Ballot> ballots;  // In a term's first: those that elected its leader.
  uint32_t doubt_ms = 0;        // By how much the right time may be later. Not before format 5.

  // Its time is far past that of the entry before, and that gap brings no deadline nearer.
  static constexpr uint8_t kStepped = 0x80;

  [[nodiscard]] uint8_t format() const { return chain == Chain{} ? 1 : rules % kStepped; }
  [[nodiscard]] bool stepped() const { return rules >= kStepped; }
  // What chain.hash must be if it follows `previous`. It covers the bodies by their digests.
  [[nodiscard]] uint64_t hash_after(Chain previous) const;

  // Whether an entry from outside is safe to take into a group of this size.
  [[nodiscard]] bool valid(size_t group_size) const;
};
// What an entry takes on the wire, apart from its bodies, members and ballots.
constexpr size_t kMaxEntryOverheadBytes = 34 + sizeof(Chain);

// An entry record, in the log and in catch-up: this byte, the entry, then each body's core. Format
// 1 began with the term, which is never 0.
constexpr uint8_t kEntryRecordStart = 0;
struct StoredEntry {
  Entry entry;
  std::vector<ByteView> cores;
};
// Takes one entry record off the front of `bytes`, and checks the cores' digests.
std::optional<StoredEntry> take_stored_entry(ByteView& bytes);
// The same, for a record that has passed that check before.
std::optional<StoredEntry> take_checked_entry(ByteView& bytes);

// A payload record is this, then the body's extra.
struct StoredPayload {
  BodyId body;
  Checksum core;  // Tells apart bodies with one ID: the first word of the digest.
};

struct StoredVote {
  Term term{};
  ReplicaId voted_for = kNoReplica;
};

// "This incarnation has acknowledged this committed entry, in the entry's own term." Its log never
// again ends before that.
struct Receipt {
  using Growable = void;
  Incarnation incarnation = Incarnation::kNone;
  Index index{};
  Term term{};  // Zero in format 2.

  // Whether that incarnation has lost the entry, if its log ends there.
  [[nodiscard]] bool exposes(Incarnation of, Reach end) const {
    return of == incarnation && (end.first < term || end.second < index);
  }
};

struct VoteRecord {
  StoredVote vote;
  // By place. The replica's own is its commit. Format 1 ends before them.
  std::vector<Receipt> receipts;
  std::vector<Stay> stays;  // If there are none, it ends before them.
};
// Before the pledge of kStaysFormat, the stays go where earlier releases skip them.
Bytes encode_vote(const VoteRecord& record, uint8_t pledged);
std::optional<VoteRecord> decode_vote(ByteView record);

}  // namespace tessera::wire
