#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <bitset>
#include <deque>
#include <map>

#include "tessera/replication/bodies/intake.h"

namespace tessera::replies {

// Packs thin clients' requests into bodies of this replica's own, and multicasts those. Such a
// request costs the group one datagram in and one out, instead of one into every replica.
//
// It spends its clients' quotas. One call from each of thousands is far more than
// that, and the rest wait here, where they are in nobody's way.
class Relay {
 public:
  // One client's send.
  struct Part {
    wire::BodyId id;
    wire::BodyName name;
    wire::Origin origin;
    Instant arrived;
    uint16_t first = 0;  // Its first request's number in the body.
    uint16_t count = 0;
    uint16_t unanswered = 0;
  };

  Relay(peers::Context& context, const peers::Roster& roster, peers::Post& post, bodies::Pool& pool,
        Run run)
      : context_(context), roster_(roster), post_(post), pool_(pool), run_(run) {}

  // False if it makes no sense.
  [[nodiscard]] bool on_submit(Run client, const wire::Origin& origin, const wire::Submit& submit,
                               ByteView extra);
  // Whether that send is here, and still to be answered.
  [[nodiscard]] bool holds(const wire::BodyId& id) const {
    return pending_.contains({id.run, id.sequence});
  }
  // `clients` is how many have lately sent here.
  void poll(size_t clients);

  [[nodiscard]] bool packed_here(const wire::BodyRef& body) const {
    return body.key.id.run == run_;
  }
  // Divides some of the answers to one of its bodies, and calls `send` for each part that has any.
  void split(uint64_t sequence, ByteView parcel,
             absl::FunctionRef<void(const Part&, ByteView)> send);
  // That body will get no answer, so its clients are told to send again.
  void give_up(uint64_t sequence);

 private:
  struct Pack {
    std::vector<Part> parts;
    std::bitset<kMaxRequestsPerBody> answered;
    size_t unanswered = 0;  // Parts.
    wire::Shed shed;        // By its clients' word.
    uint32_t held_at = 0;   // The largest window that holds one of them back.
    Instant awaited_until;
    wire::BuiltBody built;  // Until it is sent.
    bodies::BodyPtr body;   // From then on.
    size_t charge = 0;
  };
  using Packs = std::map<uint64_t, Pack>;

  void close_pack();
  Pack take_waiting();
  void send(Pack pack);
  void turn_away(const Pack& pack);
  [[nodiscard]] size_t quota() const;
  [[nodiscard]] bool has_credit() const;
  void give_up_stuck();
  void forget(Packs::iterator pack);

  peers::Context& context_;
  const peers::Roster& roster_;
  peers::Post& post_;
  bodies::Pool& pool_;
  Run run_;

  wire::BodyBuilder builder_{{}};
  size_t clients_ = 1;
  Pack filling_;
  Instant next_cut_;
  std::deque<Pack> waiting_;
  Packs packs_;  // Those that have been sent.
  uint64_t last_sent_ = 0;
  size_t waiting_bytes_ = 0;
  size_t open_bytes_ = 0;  // Sent and unanswered.
  Instant last_without_leader_;
  Instant refuses_until_ = Instant::min();
  wire::RoundTrip wait_;  // Of each body's first part.

  // The unanswered parts, so that a repeat costs no second place in the log.
  absl::flat_hash_set<std::pair<Run, uint64_t>> pending_;
  std::vector<wire::ParcelAnswer> answers_;
  Bytes parcel_;
};

}  // namespace tessera::replies
