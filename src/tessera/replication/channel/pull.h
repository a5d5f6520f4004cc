#pragma once

#include <absl/functional/function_ref.h>

#include "tessera/replication/wire/client_messages.h"

namespace tessera::channel {

// A parcel of which pieces are still missing. Its sender offers one burst, and the client pulls the
// rest in rounds. A round is as large as the path has shown that it carries: less than a burst
// behind a short queue, and many bursts on a long path.
class Pull {
 public:
  using Ask = absl::FunctionRef<void(const wire::Ranges&)>;

  Pull(const Digest& digest, Instant now) : digest_(digest), began_(now), grew_(now) {}

  // False if the piece does not fit the others.
  [[nodiscard]] bool add(ReplicaId from, const wire::ParcelPiece& piece, ByteView bytes,
                         Instant now);
  // Its sender has dropped it. What has come is kept, in case the same parcel is offered again.
  void on_gone() { gone_ = true; }
  [[nodiscard]] bool gone() const { return gone_; }
  [[nodiscard]] bool round_has_begun() const { return arrived_ > 0; }
  // Whether the last piece that was asked for has come.
  [[nodiscard]] bool round_is_over() const { return round_is_over_; }
  // Asks for the next round. If this one is not over, its end is taken for lost.
  void ask(Instant now, Ask send);
  // The last bytes of this round. Asked for again, they come after all the rest, and so show what
  // was lost without fetching anything else twice.
  [[nodiscard]] wire::Range tail() const;

  [[nodiscard]] const Digest& digest() const { return digest_; }
  [[nodiscard]] ReplicaId from() const { return from_; }
  [[nodiscard]] const wire::Assembly& assembly() const { return assembly_; }
  [[nodiscard]] Instant heard() const { return heard_; }
  [[nodiscard]] Instant began() const { return began_; }
  // When it last got bytes that it lacked.
  [[nodiscard]] Instant grew() const { return grew_; }
  // Its sender has dropped it, or has not answered several asks and so may be dead.
  [[nodiscard]] bool stalled() const { return gone_ || idle_asks_ > kMaxIdleAsks; }

 private:
  static constexpr int kMaxIdleAsks = 3;

  void resize();

  Digest digest_;
  Instant began_;
  Instant grew_;
  ReplicaId from_ = 0;
  wire::Assembly assembly_;
  Instant heard_;
  int idle_asks_ = 0;
  bool gone_ = false;
  size_t window_ = wire::kBurstBytes;
  int caution_ = 0;  // The window grows by its 2^caution_th part.

  // Of this round.
  Instant asked_ = kNever;  // Nobody asks for the first.
  Instant first_heard_;
  size_t arrived_ = 0;
  std::optional<uint32_t> end_;
  bool round_is_over_ = false;
};

}  // namespace tessera::channel
