#pragma once

#include <memory>

#include "tessera/replication/ports/log.h"
#include "tessera/replication/wire/client_messages.h"

namespace tessera::bodies {

// A body's bytes, as far as they have arrived. Once the core is whole it never changes, so the
// apply thread may read it.
class Content {
 public:
  // False if the bytes turn out not to match `digest`. Those are dropped. There is none for a whole
  // core that has been checked.
  [[nodiscard]] bool add(const wire::BodyShape& shape, std::optional<Digest> digest,
                         uint32_t offset, ByteView bytes);
  void clear();
  void drop_extra();

  [[nodiscard]] bool has_core() const { return has_core_; }
  // True also for an empty extra.
  [[nodiscard]] bool has_extra() const { return has_extra_; }
  [[nodiscard]] ByteView core() const { return {core_.get(), core_size_}; }
  [[nodiscard]] ByteView extra() const { return {extra_.get(), extra_size_}; }
  // Only once it is whole. It outlasts drop_extra.
  [[nodiscard]] SharedBytes shared_extra() const { return {extra_, extra_size_}; }
  // `range` has arrived, and lies within one part.
  [[nodiscard]] ByteView bytes(const wire::BodyShape& shape, wire::Range range) const;
  [[nodiscard]] const wire::Coverage& coverage() const { return coverage_; }
  [[nodiscard]] size_t memory_bytes() const { return core_size_ + extra_size_; }

 private:
  [[nodiscard]] bool verify(const wire::BodyShape& shape, std::optional<Digest> digest);

  // The sizes are of the buffers: zero until a part's first byte arrives.
  std::shared_ptr<uint8_t[]> core_;
  std::shared_ptr<uint8_t[]> extra_;
  uint32_t core_size_ = 0;
  uint32_t extra_size_ = 0;
  Checksum extra_checksum_;
  wire::Coverage coverage_;
  bool has_core_ = false;
  bool has_extra_ = false;
};

// How the search for a body's missing bytes stands. Only Repair touches it.
struct Search {
  bool listed = false;
  bool on_suspicion = false;  // Nothing shows a loss yet: the bytes may just be slow.
  bool in_vain = false;       // No peer had any of it in the last round.
  uint8_t tries = 0;
  ReplicaId asked = kNoReplica;  // The peer that has yet to answer.
  bool client_asked = false;     // The client may still answer.
  ReplicaSet tried = 0;          // In this round.
  Instant due = kNever;
  Instant asked_at;
  Instant suspected;  // When the bytes should have reached the socket.
};

struct Body {
  wire::BodyRef ref;  // The digest and the shape are zero while only a gap shows that it exists.
  Content content;
  Instant first_seen;
  wire::Demand demand;
  Instant awaited_until = kNever;
  bool urgent = false;
  bool from_client = false;  // Some of it came here directly.

  bool pooled = true;
  bool queued = false;  // In the pool's queue of bodies to order.
  bool committed = false;
  uint32_t names = 0;  // How many entries here name it.
  Index index{};       // The latest of them.

  Instant extra_wanted_until = Instant::min();
  Search search;

  [[nodiscard]] bool known() const { return ref.key.digest != Digest{}; }
};

using BodyPtr = std::shared_ptr<Body>;

}  // namespace tessera::bodies
