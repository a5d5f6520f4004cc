// What clients and replicas say to each other. A "piece" is followed by its bytes. Each message can
// grow, and a kind that the receiver does not know is dropped.
#pragma once

#include "tessera/base/time.h"
#include "tessera/replication/wire/grant.h"
#include "tessera/replication/wire/ranges.h"
#include "tessera/replication/wire/shed.h"
#include "tessera/replication/wire/stages.h"
#include "tessera/replication/wire/whereabouts.h"

namespace tessera::wire {

// What a body tells of the load behind it.
struct Demand {
  using RawEncoding = void;
  uint32_t used_bytes = 0;  // How much of its window the sender was using.
  uint16_t senders = 1;     // For a relay's body: how many clients' sends it holds.
  // When its last caller gives up. After that it is not ordered.
  uint16_t awaited_ms = UINT16_MAX;
  Shed shed;  // Since the sender's last body.

  static uint16_t ms_until(Instant deadline, Instant now) {
    return std::clamp<int64_t>((std::min(deadline, now + 1h) - now) / 1ms + 1, 0, UINT16_MAX);
  }
};

// It has a fixed size, so that a body's datagrams are equal and leave in one segmented send.
struct BodyPiece {
  using Growable = void;
  using RawEncoding = void;
  static constexpr uint16_t kUrgent = 1;
  static constexpr uint16_t kResent = 2;

  uint64_t sequence = 0;
  Digest digest;
  uint32_t core_size = 0;
  uint32_t extra_size = 0;
  uint32_t offset = 0;
  uint16_t keepers = 0;
  uint16_t flags = 0;
  Demand demand;

  [[nodiscard]] BodyShape shape() const {
    return {core_size, extra_size, static_cast<ReplicaSet>(keepers)};
  }
};

// Cuts a body into pieces of `room` bytes, and calls `send(to, piece, bytes)` so that the core goes
// to all of `to`, and the extra to its keepers among them.
template <class Send>
void for_each_piece_of(BodyPiece piece, ByteView body, ReplicaSet to, size_t room, Send send) {
  const ReplicaSet keepers = to & piece.shape().keepers;
  for_each_piece({{0, piece.shape().size()}}, room, kMaxBodyBytes, [&](Range range, bool /*last*/) {
    piece.offset = range.begin;
    const bool all_core = range.end <= piece.core_size;
    send(all_core ? to : keepers, piece, slice(body, range));
    if (!all_core && range.begin < piece.core_size) {
      send(to & ~keepers, piece, slice(body, {range.begin, piece.core_size}));
    }
  });
}

// Replicas see loss in gaps, so what goes to a relay has numbers of its own, above this.
constexpr uint64_t kFirstRelayed = uint64_t{1} << 48;

// How an answer names the send that it answers, since copies of a client share a run and its
// sequence numbers. It is the start of a body's digest, or what a Submit says.
using BodyName = Checksum;
constexpr BodyName name_of(const Digest& body) { return {body.words[0]}; }

// Requests for one replica to pack with other clients', and to answer. The extra follows.
struct Submit {
  using Growable = void;
  static constexpr size_t kMaxHeadBytes = 48;
  uint64_t sequence = 0;
  Demand demand;
  uint16_t count = 0;
  ByteView requests;
  BodyName name;
};

// "What became of these bodies?" With none, it asks only for a grant.
struct Probe {
  using Growable = void;
  std::vector<uint64_t> sequences;
};
constexpr size_t kMaxProbed = 32;

// Replicas keep answers for probes at least this long. After that the client packs the requests
// again.
constexpr Duration kAnswerLife = 1s;

// Asks for the rest of a parcel.
struct ParcelAsk {
  using Growable = void;
  uint64_t sequence = 0;
  Digest digest;
  Ranges ranges;
  BodyName body;
};

// Asks for the group's members.
struct MembersAsk {
  using Growable = void;
  static constexpr size_t kFirstFields = 0;
  // It also asks for the whereabouts of any group that are newer than these.
  std::vector<Whereabouts::Version> known;
  // From another group's replica: where that group is. It counts only under the operator's key.
  std::optional<Whereabouts> own;

  // An asker that names no whereabouts may have no use for any, so it gets only the first few. It
  // names those when it asks again, and then gets the rest.
  [[nodiscard]] std::vector<Whereabouts> news_among(std::vector<Whereabouts> all) const {
    std::erase_if(all, [this](const Whereabouts& heard) { return !heard.is_news_to(known); });
    if (known.empty()) all.resize(std::min<size_t>(all.size(), 8));
    return all;
  }
};

using ToReplica = std::variant<BodyPiece, Submit, Probe, ParcelAsk, MembersAsk>;

// A parcel is a run of these, for some or all of one body's requests.
struct ParcelAnswer {
  // "There was no room for this answer. Put the request in a new body." No log gets that far.
  static constexpr Stamp kNoRoom{.position = UINT64_MAX};

  uint16_t request = 0;  // Its number in the body.
  Stamp stamp;
  ByteView result;

  // Such an answer with a result says that the queue for the disk was too long.
  static ParcelAnswer no_time_for(uint16_t request) { return {request, kNoRoom, bytes_of("!")}; }
};
constexpr size_t kMaxParcelBytes = 2 * kMaxResultBytes + 4 * kMiB;

struct ParcelPiece {
  using Growable = void;
  static constexpr size_t kFirstFields = 8;
  uint64_t sequence = 0;
  std::optional<Digest> digest;  // Of a parcel that takes several pieces.
  uint32_t total = 0;
  uint32_t offset = 0;
  bool last = false;
  std::array<uint32_t, static_cast<size_t>(Stage::kResend)> inside_us{};  // From kEntry on.
  // Release 0.2.0 sends neither.
  BodyName body;
  uint8_t format = 0;      // Of the body's entry. Pieces that were asked for lack it.
  uint32_t resend_us = 0;  // The last stage.

  [[nodiscard]] Stages inside() const {
    Stages stages;
    std::ranges::copy(inside_us, stages.us.begin());
    stages[Stage::kResend] = resend_us;
    return stages;
  }
  void set_inside(const Stages& stages) {
    std::copy_n(stages.us.begin(), inside_us.size(), inside_us.begin());
    resend_us = stages[Stage::kResend];
  }
};

// "Send me this body again."
struct BodyMissing {
  using Growable = void;
  uint64_t sequence = 0;
  Ranges ranges;         // kEverything stands for what this replica was first sent.
  uint64_t highest = 0;  // Of the run's bodies here, if it answers a probe.
};

// "This body will get no answer from me. Put its requests in a new one."
struct BodyGone {
  using Growable = void;
  uint64_t sequence = 0;
  BodyName body;  // Of the one that has that number here, if it answers a probe.
};

// "I no longer have the parcel that you asked for."
struct ParcelGone {
  using Growable = void;
  uint64_t sequence = 0;
  Digest digest;
};

// "Wait." It also carries a new grant.
struct BodiesPending {
  using Growable = void;
};

// How the group is doing, as one replica sees it.
struct Feedback {
  using Growable = void;
  ReplicaId from = 0;
  ReplicaId leader = kNoReplica;
  Index members_since{};
  // Whether a leader has just issued the grant, and is committing. If not it is the last there was.
  bool live = false;
  Grant grant;
  // The group's clients share what it can take while it answers nothing: each may send this much
  // more before it hears again, and ask this often.
  uint32_t reserve_bytes = 0;
  uint16_t probe_gap_ms = 0;
  // As a relay it answers nearly all within this, so a send that takes longer was probably lost.
  // Zero if it has relayed nothing.
  uint16_t relay_wait_ms = 0;
};

// Reads only the start of one.
struct FeedbackHead {
  using Growable = void;
  ReplicaId from = 0;
  ReplicaId leader = kNoReplica;
};

using ClientNews = std::variant<ParcelPiece, BodyMissing, BodyGone, BodiesPending, Membership,
                                ParcelGone, Whereabouts>;

struct ToClient {
  Feedback feedback;
  Run run;  // The client's, so that a reply to an earlier process on its port is ignored.
  ClientNews news;
};
constexpr size_t kMaxParcelHeadBytes = 176;

}  // namespace tessera::wire
