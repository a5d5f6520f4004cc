#include "tessera/replication/consensus/progress.h"

#include "tessera/replication/bodies/parity.h"

namespace tessera::consensus {
namespace {

// Beside those that a long path holds.
constexpr uint64_t kEntriesInFlight = 512;
// A follower repeats its request for each append that it drops. One rewind answers all that come
// within a round trip and a margin, of half as much again and kMargin, but at most this.
constexpr Duration kLongestMargin = 10ms;
constexpr Duration kMargin = 1ms;
constexpr size_t kAppendOverheadBytes = 96;  // Also in a Tail.

size_t wire_bytes(const wire::Entry& entry) {
  return wire::kMaxEntryOverheadBytes + entry.bodies.size() * wire::kMaxBodyRefBytes +
         (entry.membership ? encode(*entry.membership).size() : 0) +
         (entry.ballots.empty() ? 0 : encode(entry.ballots).size());
}

}  // namespace

size_t bodies_per_entry(const peers::Post& post) {
  const size_t room = post.peer_room() - kAppendOverheadBytes - wire::kMaxEntryOverheadBytes;
  return std::min(kMaxBodiesPerEntry, room / wire::kMaxBodyRefBytes);
}

Appended append_of(const RaftLog& log, Index first, Index last, const peers::Post& post) {
  Appended made{{first - 1, log.term_at(first - 1), log.chain_at(first - 1)},
                post.peer_room() - kAppendOverheadBytes};
  for (Index index = first; index <= last; ++index) {
    const size_t bytes = wire_bytes(*log.at(index));
    if (bytes > made.room_left && index > first) break;
    made.room_left -= std::min(made.room_left, bytes);
    made.append.entries.push_back(*log.at(index));
  }
  return made;
}

Streams::Streams(Parts& parts) : parts_(parts) {
  streams_.fill({.next = parts.log.last() + 1, .anchor = parts.log.last()});
}

void Streams::on_status(ReplicaId from, const wire::Status& status) {
  Stream& stream = streams_[from];
  const Incarnation incarnation = parts_.roster[from].header.incarnation;
  if (incarnation != stream.incarnation) stream.acknowledged = {};
  stream.incarnation = incarnation;
  stream.acknowledged = std::max(stream.acknowledged, std::min(status.matched, parts_.log.last()));
  stream.anchor = std::max(stream.anchor, status.received);

  const Index wanted = std::min(status.resend_from, parts_.log.last() + 1);
  if (wanted <= parts_.log.base()) return;
  const peers::Paths& paths = parts_.roster.paths();
  const Duration trip = std::max(paths.round_trip(from), paths.queue_into(from));
  const Duration margin = std::min(trip / 2 + kMargin, kLongestMargin);
  if (wanted == stream.rewound_to && parts_.context.now < stream.rewound + trip + margin) return;
  stream.next = stream.rewound_to = wanted;
  stream.anchor = wanted - 1;
  stream.rewound = parts_.context.now;
}

void Streams::send_after(ReplicaId id, Index index, Instant until) {
  Stream& stream = streams_[id];
  stream.next = index + 1;
  stream.anchor = index;
  stream.unasked_until = until;
}

Index Streams::limit(ReplicaId id) const {
  const uint64_t on_the_path = entries_within(parts_.roster.paths().distance(id));
  return std::min(parts_.log.last(), streams_[id].anchor + kEntriesInFlight + 2 * on_the_path);
}

// Followers that are level share one sealed datagram.
void Streams::send_entries(ReplicaId id) {
  const Index first = streams_[id].next;
  auto [append, room] = append_of(parts_.log, first, limit(id), parts_.post);
  const Index next = first + append.entries.size();
  std::vector<bodies::BodyPtr> named;
  for (Index index = first; index < next; ++index) {
    const HeldEntry& entry = *parts_.log.at(index);
    named.insert(named.end(), entry.held.begin(), entry.held.end());
  }
  const bool forwarded = parts_.context.settings.spread == Spread::kLeader;
  const Bytes parity = bodies::parity_of(named, forwarded ? 0 : room);
  ReplicaSet to = 0;
  for (ReplicaId other = 0; other < parts_.context.size(); ++other) {
    if (other == parts_.context.id || streams_[other].next != first || limit(other) + 1 < next) {
      continue;
    }
    to |= only(other);
    streams_[other].next = next;
    streams_[other].tail_due =
        parts_.context.now + parts_.roster.paths().round_trip(other) + kMargin;
  }
  parts_.post.to_peers(to, std::move(append), parity);
}

void Streams::send_heartbeat(ReplicaId id) {
  Stream& stream = streams_[id];
  stream.heartbeat_due = parts_.context.now + parts_.context.settings.heartbeat;
  stream.tail_due = kNever;
  const Index previous = stream.next - 1;
  parts_.post.to_peers(
      only(id), wire::Append{previous, parts_.log.term_at(previous), parts_.log.chain_at(previous),
                             stream.incarnation, stream.acknowledged});
  parts_.context.wake_at(stream.heartbeat_due);
}

void Streams::poll() {
  for (ReplicaId id = 0; id < parts_.context.size(); ++id) {
    Stream& stream = streams_[id];
    // A follower that is out of reach of the stream fetches entries by itself, then asks.
    const bool fetches =
        parts_.roster[id].status.catching_up && parts_.context.now >= stream.unasked_until;
    if (stream.next <= parts_.log.base() || fetches) {
      stream.next = parts_.log.last() + 1;
    }
  }
  for (ReplicaId id = 0; id < parts_.context.size(); ++id) {
    if (id == parts_.context.id) continue;
    while (streams_[id].next <= limit(id)) send_entries(id);
    if (parts_.context.activity == Activity::kResting) continue;
    // A follower learns of a lost append from the next one. After the last, a heartbeat tells it.
    const Stream& stream = streams_[id];
    const Instant tail_due = stream.anchor + 1 < stream.next ? stream.tail_due : kNever;
    if (parts_.context.due(std::min(stream.heartbeat_due, tail_due))) send_heartbeat(id);
  }
}

}  // namespace tessera::consensus
