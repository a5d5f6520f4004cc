#pragma once

#include "tessera/peers/pressure.h"
#include "tessera/peers/roster.h"
#include "tessera/ports/network.h"

namespace tessera::peers {

// What came with a peer's message.
struct Sender : wire::PeerHeader {
  Address source;
};

// Addresses and encodes what a replica sends.
class Post {
 public:
  Post(Context& context, const Roster& roster, Network& network)
      : context_(context), roster_(roster), network_(network) {}

  // A piece, with its `bytes`, goes to the data socket, and any other message to the control one.
  void to_peers(ReplicaSet to, const wire::PeerMessage& message, ByteView bytes = {});
  // For an answer to a sender that the members here may not show yet.
  void to_sender(const Sender& to, const wire::PeerMessage& message);
  // The `late` keepers have held up this answer, and are left out of its healthy set.
  void to_client(const wire::Origin& origin, Run run, wire::ClientNews news, ByteView bytes = {},
                 ReplicaSet late = 0);

  // How much fits in one datagram to a peer, or after a parcel piece's head.
  [[nodiscard]] size_t peer_room() const {
    return datagram_bytes() - kSealBytes - wire::kMaxPeerHeaderBytes;
  }
  [[nodiscard]] size_t parcel_room() const {
    return datagram_bytes() - kSealBytes - wire::kMaxParcelHeadBytes;
  }

  [[nodiscard]] wire::PeerHeader header(ReplicaSet to = 0) const {
    return {context_.id, context_.incarnation, context_.name, context_.term, to};
  }

  // What clients are told along with everything else.
  Pressure& pressure() { return pressure_; }
  void set_members_since(Index since) { members_since_ = since; }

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
  Pressure pressure_{context_};
  Index members_since_{};
};

}  // namespace tessera::peers
