#include "tessera/replication/replies/keeping.h"

#include "tessera/base/hooks.h"

namespace tessera::replies {
namespace {

// Reports about further entries are dropped. A replier that needs them asks again.
constexpr size_t kMaxEntriesTracked = 65536;
// Keepers are mostly late because the network is full, and fetching their payloads again would fill
// it further. So a spare fetches at most this part of the group's payloads, and saves up a little.
constexpr int64_t kSpareShare = 64;
constexpr int64_t kMaxSpareBytes = 2 * kMiB;
// After the first of these a spare steps in whatever it costs, and after the second all do.
constexpr Duration kLongWait = 120ms;
constexpr Duration kLastResort = 250ms;

}  // namespace

const Keeping::Copies& Keeping::copies_of(const consensus::HeldEntry& entry) const {
  static const Copies none;
  const auto found = copies_.find({entry.index, entry.term});
  return found == copies_.end() ? none : found->second;
}

void Keeping::undertake(const consensus::EntryPtr& entry, uint64_t bodies) {
  if (bodies == 0) return;
  const Instant deadline = context_.now + kCopiesPatience;
  copies_[{entry->index, entry->term}].undertaken |= bodies;
  for_each_body(bodies, [&](size_t i) { entry->held[i]->extra_wanted_until = deadline; });
  tasks_.push_back({entry, bodies, deadline});
}

void Keeping::on_named(const consensus::EntryPtr& entry) {
  // For an entry that is old news, fetching payloads would only slow the catching up.
  const bool late = entry->term < context_.term ||
                    (context_.leader < context_.size() &&
                     lead(roster_[context_.leader].status.commit, entry->index) > 0);
  uint64_t mine = 0;
  for (size_t i = 0; i < entry->bodies.size(); ++i) {
    const wire::BodyShape& shape = entry->bodies[i].shape;
    spare_bytes_ = std::min(spare_bytes_ + shape.extra_size / kSpareShare, kMaxSpareBytes);
    if (shape.extra_size > 0 && contains(shape.keepers, context_.id) &&
        (!late || entry->held[i]->content.has_extra())) {
      mine |= bit(i);
    }
  }
  undertake(entry, mine & ~copies_of(*entry).undertaken);
}

bool Keeping::first_spare(const wire::BodyRef& body) const {
  const ReplicaSet spares = roster_.healthy() & ~roster_.failing() & ~body.shape.keepers;
  // By no figure on which replicas may differ, such as the shares.
  return wire::draw_one(body.key.digest.words[0], {}, spares) == context_.id;
}

void Keeping::on_wanted(const consensus::EntryPtr& entry, uint64_t bodies) {
  Copies& copies = copies_[{entry->index, entry->term}];
  if ((copies.synced[context_.id] & bodies) != 0) {
    news_.push_back({entry->index, entry->term, copies.synced[context_.id]});
  }
  copies.first_wanted = std::min(copies.first_wanted, context_.now);
  const bool everyone = context_.now >= copies.first_wanted + kLastResort;
  const uint64_t orphaned = orphans(*entry);
  uint64_t mine = 0;
  for_each_body(bodies & all_bodies(entry->bodies.size()) & ~copies.undertaken, [&](size_t i) {
    const wire::BodyRef& body = entry->bodies[i];
    if (body.shape.extra_size == 0) return;
    // With a zone lost, one spare may be too few.
    const bool lacks_two =
        std::popcount<ReplicaSet>(body.shape.keepers & ~roster_.failing()) + size_t{2} <=
        context_.membership.quorum();
    if (everyone || contains(body.shape.keepers, context_.id) ||
        ((first_spare(body) || lacks_two) && (orphaned & bit(i)) != 0)) {
      mine |= bit(i);
    } else if (first_spare(body) &&
               (spare_bytes_ >= 0 || context_.now >= copies.first_wanted + kLongWait)) {
      spare_bytes_ = std::max(spare_bytes_ - body.shape.extra_size, -kMaxSpareBytes);
      mine |= bit(i);
    }
  });
  undertake(entry, mine);
  for_each_body(mine, [&](size_t i) {
    TESSERA_MARK("keeper replaced");
    ++context_.counters.keepers_replaced;
    repair_.lost(entry->held[i]);
  });
}

uint64_t Keeping::wanted_in_vain(const consensus::HeldEntry& entry, uint64_t bodies) const {
  return copies_of(entry).first_wanted <= context_.now - kLongWait ? bodies & safe(entry) : 0;
}

void Keeping::on_copied(const wire::EntryBodies& copied) {
  const auto copies = copies_.find({copied.index, copied.term});
  if (copies == copies_.end()) return;
  TESSERA_MARK("copies vouched for");
  copies->second.vouched |= copied.bodies;
}

void Keeping::write_arrived(Task& task) {
  wire::EntryBodies written{task.entry->index, task.entry->term, 0};
  WriteId write = 0;
  for_each_body(task.bodies, [&](size_t i) {
    const bodies::Body& body = *task.entry->held[i];
    if (!body.content.has_extra()) return;
    head_.clear();
    Writer(head_).put(wire::StoredPayload{body.ref.key.id, {body.ref.key.digest.words[0]}});
    const ByteView head = head_;
    write =
        disk_.append(RecordKind::kPayload, written.index, {&head, 1}, body.content.shared_extra());
    written.bodies |= bit(i);
    ++context_.counters.payloads_logged;
  });
  task.bodies &= ~written.bodies;
  if (written.bodies != 0) unsynced_.emplace_back(write, written);
}

void Keeping::poll() {
  std::erase_if(tasks_, [&](Task& task) {
    // An extra follows its entry into the log, so that a synced copy is of the whole request.
    // It waits for no room: new entries would take all that came free, and none would be answered.
    if (log_.holds(task.entry->index, task.entry->term)) write_arrived(task);
    if (task.bodies == 0) return true;
    if (!context_.due(task.deadline)) return false;
    const auto copies = copies_.find({task.entry->index, task.entry->term});
    if (copies != copies_.end()) copies->second.undertaken &= ~task.bodies;
    return true;
  });
  if (TESSERA_PLANTED("reply_before_sync")) on_synced(UINT64_MAX);
}

void Keeping::on_synced(WriteId write) {
  for (; !unsynced_.empty() && unsynced_.front().first <= write; unsynced_.pop_front()) {
    on_logged(context_.id, unsynced_.front().second);
    news_.push_back(unsynced_.front().second);
  }
}

void Keeping::on_logged(ReplicaId by, const wire::EntryBodies& logged) {
  if (copies_.size() >= kMaxEntriesTracked && !copies_.contains({logged.index, logged.term}))
    return;
  copies_[{logged.index, logged.term}].synced[by] |= logged.bodies;
}

uint64_t Keeping::covered(const consensus::HeldEntry& entry, const ByReplica& copies) const {
  // at_least[n] holds the bodies with n copies or more.
  std::array<uint64_t, kMaxReplicas + 1> at_least{~uint64_t{0}};
  const size_t quorum = context_.membership.quorum();
  for (const uint64_t held : copies) {
    for (size_t n = quorum; n > 0; --n) at_least[n] |= at_least[n - 1] & held;
  }
  uint64_t bodies = at_least[quorum] | copies_of(entry).vouched;
  for (size_t i = 0; i < entry.bodies.size(); ++i) {
    if (entry.bodies[i].shape.extra_size == 0) bodies |= bit(i);
  }
  return bodies;
}

uint64_t Keeping::safe(const consensus::HeldEntry& entry) const {
  return covered(entry, copies_of(entry).synced);
}

uint64_t Keeping::orphans(const consensus::HeldEntry& entry) const {
  if (roster_.failing() == 0) return 0;
  ByReplica hopes = copies_of(entry).synced;
  for (size_t i = 0; i < entry.bodies.size(); ++i) {
    const ReplicaSet sound = entry.bodies[i].shape.keepers & ~roster_.failing();
    for (ReplicaId id = 0; id < context_.size(); ++id) {
      if (contains(sound, id)) hopes[id] |= bit(i);
    }
  }
  return all_bodies(entry.bodies.size()) & ~covered(entry, hopes);
}

void Keeping::forget_through(Index index) {
  copies_.erase(copies_.begin(), copies_.lower_bound({index + 1, Term{}}));
}

std::vector<wire::EntryBodies> Keeping::take_news(size_t limit) { return take_front(news_, limit); }

}  // namespace tessera::replies
