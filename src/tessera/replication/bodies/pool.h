#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "tessera/replication/bodies/bundle.h"
#include "tessera/replication/peers/context.h"
#include "tessera/replication/ports/service.h"

namespace tessera::bodies {

// Every body that this replica knows of. It outlives terms. A body that an entry names stays as
// long as the entry. The others are bounded by Settings::pool_bytes, and by age.
class Pool {
 public:
  // An operator's body is never ordered if `refuses` picks one of its requests.
  explicit Pool(peers::Context& context, Screen refuses = {})
      : context_(context), refuses_(std::move(refuses)) {}

  // A zero digest matches any body of that ID.
  [[nodiscard]] BodyPtr find(const wire::BodyKey& key) const;
  // Finds the body, or makes room for it. Null if the pool is full or the shapes disagree.
  BodyPtr admit(Run run, const wire::Origin& origin, const wire::BodyPiece& piece, bool urgent);
  // Notes a body of which only the ID is known. Null if it is here already, or the pool is full.
  BodyPtr expect(const wire::BodyId& id, const wire::Origin& origin);
  void fill(const BodyPtr& body, uint32_t offset, ByteView bytes, bool checked_core = false);
  // The body was admitted for the bundle's first piece. The bundle may lose its bytes.
  void fill(const BodyPtr& body, Bundle& bundle);

  // Pins the body for the entry at `index`, whether or not it has arrived.
  BodyPtr name(const wire::BodyRef& ref, Index index);
  // With its last name gone, a committed body is forgotten, and any other can be ordered again.
  void unname(const BodyPtr& body);

  // The oldest whole body that no entry names and a caller still awaits, or null.
  BodyPtr next_to_order();
  // The same, for a caller that names it at once.
  BodyPtr take_to_order();
  // Up to `limit` such bodies that have waited `age`: those that no call has given yet, or else the
  // others, taking turns from call to call.
  std::vector<wire::BodyKey> unordered_for(Duration age, size_t limit);
  // When the oldest of them arrived.
  Instant oldest_unordered();
  // The same among those that unordered_for has yet to give.
  Instant oldest_unoffered();

  void poll();
  [[nodiscard]] size_t unordered_bytes() const { return unordered_bytes_; }
  [[nodiscard]] bool has_room(bool urgent) const;
  // How many whole bodies have waited in vain for an entry, and been dropped.
  [[nodiscard]] uint64_t lapsed() const { return lapsed_; }

 private:
  // A sender's newest bodies lie together, and so stay in the cache. One table of all bodies would
  // also stop for tens of milliseconds to grow.
  using BySequence = absl::btree_multimap<uint64_t, BodyPtr>;
  using Arrival = std::pair<Instant, BodyPtr>;

  BodyPtr create(const wire::BodyRef& ref);
  void reshape(Body& body, const wire::BodyRef& ref);
  [[nodiscard]] bool is_refused(const Body& body) const;
  void queue_if_orderable(const BodyPtr& body);
  void erase(Body& body);
  // Erases the body if it has been unordered for `life`. False if that time is still to come.
  bool expire(const Arrival& arrival, Duration life);

  peers::Context& context_;
  Screen refuses_;
  absl::flat_hash_map<Run, BySequence> senders_;
  BodyPtr latest_;  // Most datagrams belong to the same body as the one before.
  std::deque<BodyPtr> to_order_;
  std::deque<BodyPtr> to_offer_;
  std::deque<Arrival> by_age_;
  size_t swept_ = 0;  // This many of the oldest hold no incomplete body.
  size_t unordered_bytes_ = 0;
  size_t offer_turn_ = 0;
  uint64_t lapsed_ = 0;
};

}  // namespace tessera::bodies
