#include "tessera/replication/channel/pull.h"

#include "tessera/base/hooks.h"

namespace tessera::channel {
namespace {

constexpr size_t kLeastWindow = 8 * kKiB;
// Each loss of a round's end costs a wait, so the window nears that size again slowly.
constexpr int kCautionAfterLoss = 6;
// Past one burst, a round may keep the slowest link busy only for this long. That link may be the
// replica's, where its heartbeats wait too.
constexpr Duration kLongestRound = 50ms;
// A round has at most one burst for each of these in the round trip.
constexpr Duration kTripPerBurst = 25ms;
// It fits the smallest datagram, and is all that most parcels of two pieces lack.
constexpr uint32_t kTailBytes = 900;

}  // namespace

bool Pull::add(ReplicaId from, const wire::ParcelPiece& piece, ByteView bytes, Instant now) {
  const wire::Ranges holes = assembly_.missing(piece.offset);
  const bool is_new = !holes.empty() && holes.front().begin < piece.offset + bytes.size();
  if (!assembly_.add(piece.total, piece.offset, bytes)) return false;
  from_ = from;
  heard_ = now;
  idle_asks_ = 0;
  gone_ = false;
  if (arrived_ == 0) first_heard_ = now;
  if (is_new) {
    arrived_ += bytes.size();
    grew_ = now;
  }
  round_is_over_ |= piece.last && (!end_ || *end_ == piece.offset + bytes.size());
  return true;
}

wire::Range Pull::tail() const {
  const uint32_t end = end_.value_or(std::min(assembly_.bytes().size(), wire::kBurstBytes));
  return {end - std::min(end, kTailBytes), end};
}

void Pull::resize() {
  if (!round_is_over_) {
    TESSERA_MARK("end of a round lost");
    window_ = std::clamp(arrived_, window_ / 4, window_) * 3 / 4;
    caution_ = kCautionAfterLoss;
  } else if (arrived_ < window_ / 2) {
    window_ /= 2;
  } else {
    // The first round does not show how long the path is, so the second may try.
    const size_t bursts = asked_ == kNever ? 2 : (first_heard_ - asked_) / kTripPerBurst;
    const size_t carried = arrived_ * kLongestRound / std::max(heard_ - first_heard_, 1us);
    const size_t most = std::max(std::min(bursts * wire::kBurstBytes, carried), wire::kBurstBytes);
    window_ = std::min(window_ + (window_ >> caution_), most);
    caution_ = std::max(caution_ - 1, 0);
  }
  window_ = std::max(window_, kLeastWindow);
}

void Pull::ask(Instant now, Ask send) {
  ++idle_asks_;
  // The round may only be late. Its last byte tells, and costs nothing if it comes twice.
  if (!round_has_begun() && !round_is_over_ && end_) return send({{*end_ - 1, *end_}});
  resize();
  end_ = 0;
  for (size_t left = window_; left > 0;) {
    const wire::Ranges burst =
        wire::first_bytes(assembly_.missing(*end_), std::min(left, wire::kBurstBytes));
    if (burst.empty()) break;
    send(burst);
    end_ = burst.back().end;
    for (const wire::Range range : burst) left -= range.size();
  }
  asked_ = now;
  arrived_ = 0;
  round_is_over_ = false;
}

}  // namespace tessera::channel
