#pragma once

#include "tessera/replication/channel/channel.h"
#include "tessera/replication/ports/address_book.h"
#include "tessera/replication/wire/client_messages.h"

namespace tessera::channel {

// Where the group's replicas are, which of them are heard, and how to get bytes to them.
class Route {
 public:
  Route(const Identity& identity, const Settings& settings, size_t replicas, Directory& directory,
        Network& network, Traffic& traffic);

  // Call at the start of each turn.
  void update(Instant now) { book_.update(members_, now); }
  // False if it names no replica of this group.
  [[nodiscard]] bool hear(const wire::Feedback& feedback, Instant now);
  void on_members(const Membership& membership);
  void forget_members() { members_ = founding_membership(size()); }
  // The members may have come from a machine that was out of date, so this asks the listed
  // addresses that they displaced.
  void doubt_members(Instant now);

  [[nodiscard]] Run run() const { return identity_.run; }
  void set_run(Run run) { identity_.run = run; }

  [[nodiscard]] size_t size() const { return members_.size(); }
  [[nodiscard]] ReplicaSet everyone() const { return first_replicas(size()); }
  // The last that any replica named.
  [[nodiscard]] ReplicaId leader() const { return leader_; }
  [[nodiscard]] Instant heard(ReplicaId id) const { return heard_[id]; }
  // A different replica each time. If it can, it is none of `skipped`, and has lately been heard or
  // else is one of `among`.
  [[nodiscard]] ReplicaId next_to_probe(Instant heard_since, ReplicaSet among, ReplicaSet skipped) {
    return take_turn(probe_turn_, heard_since, among, skipped);
  }
  // The same. With one turn for both, nudges could send every probe to the same dead replica.
  [[nodiscard]] ReplicaId next_to_nudge(Instant heard_since, ReplicaSet among, ReplicaSet skipped) {
    return take_turn(nudge_turn_, heard_since, among, skipped);
  }
  // The replica that should pack this client's requests, or kNoReplica. It seldom changes.
  [[nodiscard]] ReplicaId relay(const wire::Grant& grant, Instant now) const;
  // That relay has failed this client.
  void shun(ReplicaId relay, Instant now);
  [[nodiscard]] ReplicaSet shunned(Instant now) const;
  // That relay has left a nudge unanswered. Others are preferred until it is heard again.
  void note_silent(ReplicaId relay) { silent_ |= only(relay); }
  [[nodiscard]] ReplicaSet silent() const { return silent_; }

  // The most of a body, or of a Submit's requests, that fits one datagram.
  [[nodiscard]] size_t room() const;
  // Sends the core to those that are `open` and the extra to its keepers, sealing each datagram
  // once.
  void multicast(const wire::BodyPiece& piece, ByteView body, ReplicaSet open);
  // These return the bytes sent.
  size_t resend(ReplicaId to, wire::BodyPiece piece, ByteView body, const wire::Ranges& ranges);
  size_t send(ReplicaSet to, const wire::ToReplica& message, ByteView bytes = {});
  size_t send_encoded(ReplicaSet to, ByteView head, ByteView bytes = {});

 private:
  ReplicaId take_turn(uint64_t& turn, Instant heard_since, ReplicaSet among,
                      ReplicaSet skipped) const;

  Identity identity_;
  const Settings& settings_;
  Membership members_;
  AddressBook book_;
  Network& network_;
  Traffic& traffic_;
  Bytes head_;
  ReplicaId leader_ = kNoReplica;
  ReplicaSet silent_ = 0;
  std::array<Instant, kMaxReplicas> heard_{};
  std::array<Instant, kMaxReplicas> shunned_until_{};
  Instant members_asked_ = Instant::min();
  Instant doubted_ = Instant::min();
  uint64_t probe_turn_;
  uint64_t nudge_turn_ = probe_turn_;
};

}  // namespace tessera::channel
