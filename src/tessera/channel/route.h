#pragma once

#include "tessera/channel/channel.h"
#include "tessera/channel/doors.h"
#include "tessera/channel/lateness.h"
#include "tessera/ports/address_book.h"
#include "tessera/wire/client_messages.h"

namespace tessera::channel {

// Where the group's replicas are, how they are doing, and how to get bytes to them.
class Route {
 public:
  Route(const Identity& identity, const Settings& settings, size_t replicas, Directory& directory,
        Network& network, Traffic& traffic);

  // False if it names no replica of this group.
  [[nodiscard]] bool hear(const wire::Feedback& feedback, Instant now);
  void on_members(const Membership& membership);
  // Call at the start of each turn.
  void update(Instant now) { book_.update(members_, now); }
  // The members may have come from a machine that was out of date, so this asks the configured
  // addresses that they displaced.
  void doubt_members(Instant now);

  // The last that any replica named.
  [[nodiscard]] ReplicaId leader() const {
    return feedback_.leader < members_.size() ? feedback_.leader : kNoReplica;
  }
  // Whether followers have a leader that this client does not hear, and no queue explains it.
  [[nodiscard]] bool leader_is_mute(Instant now) const;
  [[nodiscard]] bool pressure() const { return feedback_.pressure; }
  // Whether a replica has lately said that it stays crowded, so that the waits are the network's.
  [[nodiscard]] bool crowded(Instant now) const { return now < crowded_until_; }
  Doors& doors() { return doors_; }
  // Asks those whose doors are shut, if that is due. Returns when it next is.
  Instant ask_at_doors(Instant now);
  // Whether the leader and a majority take bodies.
  [[nodiscard]] bool open(Instant now) const;
  // Who should log this body's extra.
  [[nodiscard]] ReplicaSet keepers(uint64_t sequence, bool pressed, Instant now);
  // The message just heard is the first answer to a body that had these keepers.
  void on_answer(ReplicaSet keepers, Instant now);
  // A different replica each time, healthy ones more often.
  ReplicaId next_to_probe(ReplicaSet avoided);
  [[nodiscard]] ReplicaSet silent_since(Instant since) const;
  [[nodiscard]] ReplicaSet everyone() const { return first_replicas(members_.size()); }

  // Sends the core to everyone and the extra to its keepers, sealing each datagram once. It skips
  // shut doors if the rest are enough, and otherwise a minority that is queued or lags.
  // In an `outage` it only knocks where it hears nobody, since nobody there could shut a door.
  void multicast(wire::BodyPiece piece, ByteView body, bool outage, Instant now);
  // Returns the bytes sent.
  size_t resend(ReplicaId to, wire::BodyPiece piece, ByteView body, const wire::Ranges& ranges);
  void send_extra(ReplicaId to, const wire::ToReplica& message);

 private:
  size_t send(ReplicaSet to, const wire::ToReplica& message, ByteView bytes);
  [[nodiscard]] size_t room() const;
  [[nodiscard]] bool via_leader() const;
  [[nodiscard]] bool can_spare(ReplicaSet replicas) const;
  [[nodiscard]] ReplicaSet skipped(Instant now) const;
  ReplicaId next_in_turn();

  Identity identity_;
  const Settings& settings_;
  Membership members_;
  AddressBook book_;
  Network& network_;
  Traffic& traffic_;
  Bytes head_;

  wire::Feedback feedback_;
  ReplicaSet crowded_ = 0;  // Those that left themselves out of their last feedback.
  Instant crowded_until_;
  Lateness lateness_;
  Doors doors_;
  std::array<Instant, kMaxReplicas> heard_{};
  Instant leader_named_;
  Instant members_asked_ = Instant::min();
  uint64_t probe_turn_;
  bool probed_leader_ = false;
};

}  // namespace tessera::channel
