#include "tessera/host/admin/download.h"

#include <algorithm>

#include "tessera/host/net/poll.h"

namespace tessera::admin {
namespace {

// A replica seals answers on the thread that also replicates, so bursts must stay short.
constexpr size_t kMaxReadsInFlight = 8;
// Pieces that take longer are asked for again in smaller ones, which grow back slowly.
constexpr Duration kPiecePatience = 1s;
constexpr uint64_t kLeastPieceBytes = kKiB;
constexpr uint64_t kRoundsToGrow = 256;

}  // namespace

Snapshot Download::read_listing() {
  Bytes bytes;
  read(std::nullopt, 0, opened_.listing_bytes,
       [&](uint64_t /*offset*/, ByteView piece) { append(bytes, piece); });
  auto snapshot = decode<Snapshot>(bytes);
  if (!snapshot) throw SourceFailed("its list of files is malformed");
  return std::move(*snapshot);
}

void Download::read(std::optional<uint32_t> file, uint64_t offset, uint64_t end,
                    const TakePiece& take) {
  Instant progressed = net::now();
  while (offset < end) {
    for (Answered<Bytes>& answer : read_some(file, offset, end)) {
      if (answer.timed_out && net::now() < progressed + kReadTimeout) break;
      const Bytes piece = value_of(std::move(answer));
      if (piece.empty()) throw SourceFailed("a file is shorter than it was listed");
      take(std::exchange(offset, offset + piece.size()), piece);
      progressed = net::now();
    }
  }
}

std::vector<Answered<Bytes>> Download::read_some(std::optional<uint32_t> file, uint64_t offset,
                                                 uint64_t end) {
  std::vector<Client::Call> reads;
  for (; offset < end && reads.size() < window_; offset += piece_bytes_) {
    const auto size = static_cast<uint32_t>(std::min(piece_bytes_, end - offset));
    reads.push_back({target_, ReadBackup{opened_.id, file, offset, size}, name_});
  }
  const Instant asked = net::now();
  auto answers = client_.call_named<Bytes>(
      reads, piece_bytes_ > kLeastPieceBytes ? kPiecePatience : kReadTimeout);
  // A resend means that a queue overflowed on the way.
  const bool resent = net::now() - asked >= Client::kResendAfter;
  window_ = std::clamp<size_t>(resent ? window_ / 2 : window_ + 1, 1, kMaxReadsInFlight);
  // An answer comes in one burst, so a queue that is shorter drops the same end each time.
  if (std::ranges::any_of(answers, &Answered<Bytes>::timed_out)) {
    piece_bytes_ = std::max(piece_bytes_ / 4, kLeastPieceBytes);
    rounds_in_time_ = 0;
  } else if (++rounds_in_time_ % kRoundsToGrow == 0) {
    piece_bytes_ = std::min<uint64_t>(2 * piece_bytes_, ReadBackup::kMaxBytes);
  }
  return answers;
}

}  // namespace tessera::admin
