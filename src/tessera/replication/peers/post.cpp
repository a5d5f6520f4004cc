#include "tessera/replication/peers/post.h"

namespace tessera::peers {

void Post::to_peers(ReplicaSet to, const wire::PeerMessage& message, ByteView bytes) {
  absl::InlinedVector<Address, kMaxPeerSlots> addresses;
  const bool control = !std::holds_alternative<wire::ChunkPiece>(message);
  for (ReplicaId id = 0; id < context_.slots(); ++id) {
    const Address address = contains(to, id) ? roster_.address(id) : Address{};
    if (address != Address{}) addresses.push_back(control ? control_of(address) : address);
  }
  if (contains(to, context_.guest())) to = (to & context_.everyone()) | only(context_.guests_place);
  if (!addresses.empty()) send(to, addresses, message, bytes);
}

void Post::to_guest(wire::Status status) {
  const Address address = roster_.address(context_.guest());
  if (address == Address{}) return;
  wire::PeerHeader own = header(only(context_.guests_place));
  roster_.restamp_for_guest(own, status);
  const Address control = control_of(address);
  network_.send({&control, 1}, KeyKind::kReplica, encode(own, wire::PeerMessage(std::move(status))),
                {});
}

void Post::to_sender(const Sender& to, const wire::PeerMessage& message) {
  to_peers(only(to.from), message);
  if (to.name == roster_.name(to.from) || to.source == roster_.address(to.from)) return;
  const Address control = control_of(to.source);
  send(only(to.from), {&control, 1}, message, {});
}

void Post::send(ReplicaSet to, std::span<const Address> addresses, const wire::PeerMessage& message,
                ByteView bytes) {
  head_.clear();
  Writer(head_).put(header(to), message);
  network_.send(addresses, KeyKind::kReplica, head_, bytes);
}

size_t Post::parcel_room(const wire::Origin& origin, Run run) const {
  const size_t bytes = network_.datagram_bytes_to(
      network_.client_address(run, origin.from_operator, origin.address));
  return std::min(parcel_room(),
                  std::max(bytes, kMinDatagramBytes) - kSealBytes - wire::kMaxParcelHeadBytes);
}

void Post::to_client(const wire::Origin& origin, Run run, wire::ClientNews news, ByteView bytes) {
  if (!origin.is_client() || context_.in_doubt) return;
  head_.clear();
  Writer(head_).put(wire::ToClient{feedback_, run, std::move(news)});
  const Address to = network_.client_address(run, origin.from_operator, origin.address);
  network_.send({&to, 1}, origin.reply_key(), head_, bytes);
}

}  // namespace tessera::peers
