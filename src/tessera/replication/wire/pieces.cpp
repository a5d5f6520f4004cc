#include "tessera/replication/wire/pieces.h"

namespace tessera::wire {
namespace {

void xor_into(uint8_t* to, const uint8_t* from, size_t size) {
  using Block [[gnu::vector_size(16)]] = uint8_t;
  size_t at = 0;
#pragma GCC unroll 4
  for (; at + sizeof(Block) <= size; at += sizeof(Block)) {
    Block sum;
    Block more;
    std::memcpy(&sum, to + at, sizeof sum);
    std::memcpy(&more, from + at, sizeof more);
    sum ^= more;
    std::memcpy(to + at, &sum, sizeof sum);
  }
  for (; at < size; ++at) to[at] ^= from[at];
}

}  // namespace

void fold_into(std::span<uint8_t> parity, size_t offset, ByteView bytes) {
  for (size_t at = offset % parity.size(); !bytes.empty(); at = 0) {
    const size_t size = std::min(bytes.size(), parity.size() - at);
    xor_into(&parity[at], bytes.data(), size);
    bytes = bytes.subspan(size);
  }
}

void for_each_piece_of(BodyPiece piece, ByteView body, ReplicaSet to, size_t room, uint8_t format,
                       SendPiece send) {
  // With fewer, the parity's bytes cost more than the repairs that it saves.
  constexpr size_t kLeastPiecesPerParity = 16;
  const bool with_parity = format >= kLogFormat && body.size() >= kLeastPiecesPerParity * room;
  const auto send_up_to = [&](ReplicaSet receivers, uint32_t end, Range range) {
    if (receivers == 0 || range.begin >= end) return;
    // Before the last piece, which is shorter and so ends a segmented send.
    if (with_parity && range.end >= end) {
      Bytes parity(std::min<size_t>(room, end));
      fold_into(parity, 0, body.first(end));
      piece.offset = BodyPiece::kParity;
      send(receivers, piece, parity);
    }
    piece.offset = range.begin;
    send(receivers, piece, slice(body, {range.begin, std::min(range.end, end)}));
  };
  const BodyShape shape = piece.shape();
  const ReplicaSet keepers = shape.extra_size == 0 ? to : to & shape.keepers;
  for_each_piece({{0, shape.size()}}, room, kMaxBodyBytes, [&](Range range, bool /*last*/) {
    const ReplicaSet going_on = range.end < shape.core_size ? to : keepers;
    send_up_to(going_on, shape.size(), range);
    send_up_to(to & ~going_on, shape.core_size, range);
  });
}

}  // namespace tessera::wire
