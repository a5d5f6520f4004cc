#pragma once

#include "tessera/replication/peers/roster.h"
#include "tessera/replication/ports/network.h"

namespace tessera::peers {

// What came with a peer's message.
struct Sender : wire::PeerHeader {
  Address source;
  bool stray = false;  // See Roster::is_stray.
};

// Addresses and encodes what a replica sends.
class Post {
 public:
  Post(Context& context, const Roster& roster, Network& network)
      : context_(context), roster_(roster), network_(network) {}

  // Work that is under way must not queue behind new work. So only transfers go to the data socket,
  // with clients' datagrams, and all else to the control one.
  void to_peers(ReplicaSet to, const wire::PeerMessage& message, ByteView bytes = {});
  void to_guest(wire::Status status);
  // For an answer to a sender that the members here may not show yet.
  void to_sender(const Sender& to, const wire::PeerMessage& message);
  // Does nothing for an origin that is no client, or while the state is in doubt.
  void to_client(const wire::Origin& origin, Run run, wire::ClientNews news, ByteView bytes = {});

  // How much fits in one datagram to a peer, or after a parcel piece's head.
  [[nodiscard]] size_t peer_room() const {
    return datagram_bytes() - kSealBytes - wire::kMaxPeerHeaderBytes;
  }
  [[nodiscard]] size_t parcel_room() const {
    return datagram_bytes() - kSealBytes - wire::kMaxParcelHeadBytes;
  }
  // The same, if it is to reach that client without slices.
  [[nodiscard]] size_t parcel_room(const wire::Origin& origin, Run run) const;

  [[nodiscard]] wire::PeerHeader header(ReplicaSet to = 0) const {
    return {context_.id, context_.incarnation, context_.name,   context_.term,
            to,          context_.format,      context_.pledged};
  }

  // What clients are told along with everything else.
  wire::Feedback& feedback() { return feedback_; }

 private:
  [[nodiscard]] size_t datagram_bytes() const {
    return std::min(context_.settings.max_datagram_bytes, network_.datagram_bytes());
  }
  void send(ReplicaSet to, std::span<const Address> addresses, const wire::PeerMessage& message,
            ByteView bytes);

  Context& context_;
  const Roster& roster_;
  Network& network_;
  Bytes head_;
  wire::Feedback feedback_{context_.id};
};

}  // namespace tessera::peers
