#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "tessera/replication/bodies/intake.h"

namespace tessera::replies {

// Packs thin clients' requests into bodies of this replica's own, and multicasts those. Such a
// request costs the group one datagram in and one out, instead of one into every replica.
class Relay {
 public:
  // One client's send.
  struct Part {
    wire::BodyId id;
    wire::Origin origin;
    Instant arrived;
    uint16_t first = 0;  // Its first request's number in the body.
    uint16_t count = 0;
    uint16_t unanswered = 0;
  };

  Relay(peers::Context& context, peers::Post& post, bodies::Pool& pool, Run run)
      : context_(context), post_(post), pool_(pool), run_(run) {}

  // False if it makes no sense.
  [[nodiscard]] bool on_submit(Run client, const wire::Origin& origin, const wire::Submit& submit,
                               ByteView extra);
  void poll();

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
    bodies::BodyPtr body;
    std::vector<Part> parts;
    size_t unanswered = 0;  // Parts.
  };
  using Packs = absl::btree_map<uint64_t, Pack>;

  void cut();
  void forget(Packs::iterator pack);

  peers::Context& context_;
  peers::Post& post_;
  bodies::Pool& pool_;
  Run run_;

  // The body that is being filled.
  wire::BodyBuilder builder_{{}};
  std::vector<Part> parts_;
  uint32_t used_bytes_ = 0;
  uint64_t shed_ = 0;
  Instant awaited_until_;
  Instant next_cut_;
  uint64_t sequence_ = 0;

  Packs packs_;
  // The body that each unanswered part is in, so that a repeat costs no second place in the log.
  absl::flat_hash_map<std::pair<Run, uint64_t>, uint64_t> pending_;
  std::vector<wire::ParcelAnswer> answers_;
  Bytes parcel_;
};

}  // namespace tessera::replies
