// How a body is cut into datagrams.
#pragma once

#include <absl/functional/function_ref.h>

#include "tessera/replication/wire/client_messages.h"

namespace tessera::wire {

using SendPiece = absl::FunctionRef<void(ReplicaSet to, const BodyPiece& piece, ByteView bytes)>;

// Cuts a body into pieces of `room` bytes, so that the core goes to all of `to`, and the extra to
// its keepers among them. With many pieces, each receiver also gets the parity of its own, from
// which it rebuilds one that is lost. `format` is the group's.
void for_each_piece_of(BodyPiece piece, ByteView body, ReplicaSet to, size_t room, uint8_t format,
                       SendPiece send);

// XORs the byte at each place of a body into that place of the parity, modulo the parity's size.
// `bytes` start at `offset`.
void fold_into(std::span<uint8_t> parity, size_t offset, ByteView bytes);

}  // namespace tessera::wire
