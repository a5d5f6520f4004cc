#pragma once

#include <absl/container/btree_map.h>

#include "tessera/replication/bodies/repair.h"
#include "tessera/replication/consensus/log.h"

namespace tessera::replies {

// Logs the extras that this replica keeps, and counts the copies that the group has synced. An
// extra is logged apart from its entry, so a hole in one holds up no other request.
class Keeping {
 public:
  using ByReplica = std::array<uint64_t, kMaxReplicas>;  // A set of bodies for each.

  Keeping(peers::Context& context, const peers::Roster& roster, bodies::Repair& repair,
          const consensus::RaftLog& log, Log& disk)
      : context_(context), roster_(roster), repair_(repair), log_(log), disk_(disk) {}

  // Starts to keep the extras that name this replica as a keeper.
  void on_named(const consensus::EntryPtr& entry);
  // A replier waits for more copies of these. Says again what is here, and steps in for a keeper.
  void on_wanted(const consensus::EntryPtr& entry, uint64_t bodies);
  // Those of the bodies that have been wanted for long, although they are safe. Their replier
  // cannot hear all of the keepers, and must be told.
  [[nodiscard]] uint64_t wanted_in_vain(const consensus::HeldEntry& entry, uint64_t bodies) const;
  // A peer says that these are safe.
  void on_copied(const wire::EntryBodies& copied);
  void on_logged(ReplicaId by, const wire::EntryBodies& logged);
  void on_synced(WriteId write);
  // Writes the extras that have arrived.
  void poll();

  // The bodies of the entry whose extras are synced by a majority, or empty.
  [[nodiscard]] uint64_t safe(const consensus::HeldEntry& entry) const;
  // The bodies that cannot get a majority of copies without a failing keeper.
  [[nodiscard]] uint64_t orphans(const consensus::HeldEntry& entry) const;
  // About how long a copy takes to sync, going by this replica's disk.
  [[nodiscard]] Duration sync_time() const { return log_.sync_time(); }
  void forget_through(Index index);

  [[nodiscard]] bool has_news() const { return !news_.empty(); }
  std::vector<wire::EntryBodies> take_news(size_t limit);

 private:
  struct Copies {
    ByReplica synced{};
    uint64_t vouched = 0;     // Safe, on the word of a peer.
    uint64_t undertaken = 0;  // By this replica: being fetched, written or synced.
    Instant first_wanted = kNever;
  };
  struct Task {
    consensus::EntryPtr entry;
    uint64_t bodies;
    Instant deadline;
  };

  void undertake(const consensus::EntryPtr& entry, uint64_t bodies);
  [[nodiscard]] bool first_spare(const wire::BodyRef& body) const;
  // The bodies that have a majority of these copies, are vouched for, or have no extra.
  [[nodiscard]] uint64_t covered(const consensus::HeldEntry& entry, const ByReplica& copies) const;
  void write_arrived(Task& task);
  [[nodiscard]] const Copies& copies_of(const consensus::HeldEntry& entry) const;

  peers::Context& context_;
  const peers::Roster& roster_;
  bodies::Repair& repair_;
  const consensus::RaftLog& log_;
  Log& disk_;

  absl::btree_map<std::pair<Index, Term>, Copies> copies_;
  std::vector<Task> tasks_;
  std::deque<std::pair<WriteId, wire::EntryBodies>> unsynced_;
  std::deque<wire::EntryBodies> news_;
  Bytes head_;
  int64_t spare_bytes_ = 0;  // What it may still fetch for keepers that are merely late.
};

// How long a reply waits for a majority of copies, and so how long an extra is worth fetching.
constexpr Duration kCopiesPatience = 500ms;

// Calls `visit(i)` for each set bit.
template <class Visit>
void for_each_body(uint64_t bodies, Visit visit) {
  for (; bodies != 0; bodies &= bodies - 1) visit(static_cast<size_t>(std::countr_zero(bodies)));
}
inline std::vector<wire::EntryBodies> take_front(std::deque<wire::EntryBodies>& queue,
                                                 size_t limit) {
  const auto end = queue.begin() + static_cast<ptrdiff_t>(std::min(limit, queue.size()));
  std::vector<wire::EntryBodies> taken(queue.begin(), end);
  queue.erase(queue.begin(), end);
  return taken;
}
constexpr uint64_t bit(size_t body) { return uint64_t{1} << body; }
constexpr uint64_t all_bodies(size_t count) { return count < 64 ? bit(count) - 1 : ~uint64_t{0}; }

}  // namespace tessera::replies
