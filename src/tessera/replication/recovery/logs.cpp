#include "tessera/replication/recovery/logs.h"

#include <fmt/format.h>

#include "tessera/base/check.h"
#include "tessera/replication/replies/answers.h"

namespace tessera::recovery {
namespace {

// Keeps an answer small. Histories that parted longer ago are told apart by these too.
constexpr size_t kErasTold = 64;

CheckpointMeta abridged(CheckpointMeta history) {
  history.elections.clear();
  if (history.eras.size() > kErasTold) {
    history.eras.erase(history.eras.begin(), history.eras.end() - kErasTold);
  }
  return history;
}

void advance(CheckpointMeta& point, const wire::Entry& entry) {
  ++point.index;
  point.term = entry.term;
  point.time = entry.time;
  point.format = std::max(point.format, entry.format());
  if (std::exchange(point.chain, entry.chain).era != entry.chain.era) {
    point.begin_era({point.index, entry.chain.era, entry.term}, {});
  }
  if (!entry.membership) return;
  point.membership = *entry.membership;
  point.membership.since = point.index;
}

void apply(Service& service, wire::StoredEntry stored, Index index) {
  const auto entry =
      std::make_shared<consensus::HeldEntry>(consensus::HeldEntry{std::move(stored.entry), index});
  for (size_t i = 0; i < stored.cores.size(); ++i) {
    const bodies::BodyPtr& body = entry->held.emplace_back(std::make_shared<bodies::Body>());
    body->ref = entry->bodies[i];
    TESSERA_CHECK(body->content.add(body->ref.shape, std::nullopt, 0, stored.cores[i]));
  }
  replies::apply_entry(service, entry, /*answered_here=*/0);
}

}  // namespace

ReadLog digest_log(replica::Recovery read, const std::optional<Lineage>& lineage) {
  // A hollow log goes on from a point that has no eras.
  CheckpointMeta point = read.start();
  point.lineage = lineage.value_or(read.checkpoint().lineage);
  ReadLog log{.vote = read.last_vote(), .tail = {point.index, std::move(read.entries())}};
  LogSummary& summary = log.summary;
  summary.checkpoint = read.checkpoint().index;
  summary.commit = point.index;
  summary.commit_chain = point.chain;
  for (ByteView record : log.tail.entries) {
    advance(point, wire::take_checked_entry(record).value().entry);
    if (point.index > read.solid()) continue;
    summary.commit = point.index;
    summary.commit_chain = point.chain;
  }
  summary.last_term = point.term;
  summary.last = point.index;
  summary.last_time = point.time;
  summary.members = point.membership;
  summary.history = abridged(std::move(point));
  return log;
}

Holding holding_of(const replica::Replica& replica, ReplicaId place, Incarnation incarnation,
                   const Lineage& lineage, Directory& directory) {
  const replica::Report report = replica.report();
  const CheckpointMeta& applied = replica.history();
  Holding holding{.place = place,
                  .phase = report.ready ? Phase::kReady : Phase::kRunning,
                  .incarnation = incarnation,
                  .lineage = lineage,
                  .log = {report.last_term, report.last, report.log_time, report.membership,
                          abridged(applied), applied.index, applied.chain, report.checkpoint},
                  .term = report.term,
                  .diverged = !report.diverged.empty()};
  holding.log.history.lineage = lineage;
  for (const Member& member : report.membership.members) {
    holding.names.push_back(member.name_given(directory.name_of(holding.names.size())));
  }
  return holding;
}

CheckpointMeta replay(Service& service, CheckpointMeta at, const Tail& own, const Tail& best,
                      const Build& build) {
  const auto refuse = [&] {
    return std::runtime_error(
        fmt::format("its files do not join up with the best log at index {}", number(at.index)));
  };
  if (best.last() != build.last) throw refuse();
  if (at.index < best.start && (own.start > at.index || own.last() < best.start)) throw refuse();
  while (at.index < build.last) {
    const Tail& tail = at.index < best.start ? own : best;
    ByteView record = tail.entries[lead(at.index, tail.start)];
    std::optional<wire::StoredEntry> stored = wire::take_stored_entry(record);
    if (!stored) throw refuse();
    const wire::Entry& entry = stored->entry;
    if (entry.format() > 1 && entry.chain.hash != entry.hash_after(at.chain)) throw refuse();
    advance(at, entry);
    apply(service, std::move(*stored), at.index);
  }
  if (at.index != build.last || at.chain != build.last_chain) throw refuse();
  return at;
}

CheckpointMeta founding_meta(CheckpointMeta end, const Build& build) {
  // An era of its own, so that no entry which was given up passes for a part of this history.
  end.chain = {.era = std::rotl(number(build.lineage.generation), 32) | 1, .hash = end.chain.hash};
  end.begin_era({++end.index, end.chain.era, build.term}, {});
  end.term = build.term;
  end.membership = build.members;
  end.membership.since = end.index;
  end.elections.clear();
  end.format = std::max(end.format, kGenerationsFormat);
  end.lineage = build.lineage;
  end.lineage.founded = end.index;
  return end;
}

}  // namespace tessera::recovery
