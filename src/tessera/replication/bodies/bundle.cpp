#include "tessera/replication/bodies/bundle.h"

#include "tessera/replication/bodies/intake.h"

namespace tessera::bodies {
namespace {

// Sets `piece`, and returns its bytes. Empty for any other message.
ByteView read_piece(ByteView message, wire::BodyPiece& piece) {
  wire::ToReplica decoded;
  Reader reader(message);
  if (!reader.get(decoded) || !std::holds_alternative<wire::BodyPiece>(decoded)) return {};
  piece = std::get<wire::BodyPiece>(decoded);
  return fits(piece, reader.rest()) ? reader.rest() : ByteView();
}

}  // namespace

std::optional<Bundle> Bundle::begin(ByteView message) {
  Bundle bundle;
  const wire::BodyPiece& first = bundle.first_;
  const ByteView bytes = read_piece(message, bundle.first_);
  // Only the pool may decide to spend much memory on a body. What is sent again adds to bytes that
  // it has.
  if (bytes.empty() || first.offset != 0 || first.shape().size() > 2 * wire::kFullBodyBytes ||
      (first.flags & wire::BodyPiece::kResent) != 0) {
    return std::nullopt;
  }
  bundle.fill(0, bytes);
  return bundle;
}

bool Bundle::add(ByteView message) {
  static_assert(std::has_unique_object_representations_v<wire::BodyPiece>);
  wire::BodyPiece piece;
  const ByteView bytes = read_piece(message, piece);
  const uint32_t offset = std::exchange(piece.offset, 0);
  if (bytes.empty() || std::memcmp(&piece, &first_, sizeof piece) != 0) return false;
  fill(offset, bytes);
  return true;
}

void Bundle::fill(uint32_t offset, ByteView bytes) {
  if (!content_.add(first_.shape(), first_.digest, offset, bytes)) ++mismatches_;
  end_ = std::max<uint32_t>(end_, offset + bytes.size());
}

}  // namespace tessera::bodies
