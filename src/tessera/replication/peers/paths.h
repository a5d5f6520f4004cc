#pragma once

#include "tessera/replication/peers/context.h"
#include "tessera/replication/wire/peer_messages.h"
#include "tessera/replication/wire/round_trip.h"

namespace tessera::peers {

// All that a replica knows of the network comes from its peers' statuses. Their echoes give each
// round trip. How much later than their quickest they come gives the queue on the way here.
class Paths {
 public:
  // A queue stands if even the quickest status of a period is this late.
  static constexpr Duration kPeriod = 10ms;
  static constexpr Duration kStanding = 4ms;
  // A flood is a short queue that grows fast, or a long one. It would hold up an election.
  static constexpr Duration kShortQueue = 40ms;
  static constexpr Duration kLongQueue = 150ms;
  // Clients have stopped by then. A delay that then stays this long without falling is no queue.
  static constexpr Duration kReaction = 150ms;

  explicit Paths(Context& context) : context_(context) {}

  // `round_trip` is empty if the status echoes nothing of this run.
  void hear(ReplicaId from, bool new_run, const wire::Status& status,
            std::optional<Duration> round_trip);
  // A body has waited this long in the socket.
  void on_body(Duration waited) {
    socket_wait_.add(waited, context_.now);
    socket_read_by_ = context_.now + waited;
  }
  // About how long it will take to read the bodies that are in the socket now.
  [[nodiscard]] Duration socket_backlog() const {
    return std::max(socket_read_by_, context_.now) - context_.now;
  }

  // With the queues at both ends, and without.
  [[nodiscard]] Duration round_trip(ReplicaId peer) const { return paths_[peer].round_trip.mean(); }
  [[nodiscard]] Duration distance(ReplicaId peer) const { return paths_[peer].distance.mean(); }
  // Nearly all of its round trips have been shorter.
  [[nodiscard]] Duration reply_time(ReplicaId peer) const {
    return paths_[peer].round_trip.seldom_over();
  }
  // How much later than on an empty path its last status came.
  [[nodiscard]] Duration queue_from(ReplicaId peer) const { return paths_[peer].queue; }
  [[nodiscard]] Duration mean_queue_from(ReplicaSet replicas) const;
  // Just after a status: the part of that which all paths share. The rest may be a longer path.
  [[nodiscard]] Duration link_queue() const { return context_.now - drained_; }
  // How long a request waits on the way into that peer. It grows without end if the peer is deaf.
  [[nodiscard]] Duration queue_into(ReplicaId peer) const { return paths_[peer].its_queue; }
  // The same for this replica: how long ago the last status that has come here was due.
  [[nodiscard]] Duration own_queue() const;
  // What even the luckiest body of the last period met, on the link and in the socket.
  [[nodiscard]] Duration intake_wait() const {
    return link_wait_.last(context_.now) + socket_wait_.last(context_.now);
  }
  // How long datagrams have waited there on average, in the last tenth of a second. Unlike the
  // above it shows a process that keeps stopping.
  [[nodiscard]] Duration mean_delay() const { return std::chrono::round<Duration>(mean_delay_); }

  [[nodiscard]] bool queued_lately() const { return backed_up_ > 0us; }
  // For longer than a pause or a restart leaves a queue.
  [[nodiscard]] bool stays_queued() const { return backed_up_ >= kShortQueue; }
  [[nodiscard]] bool flooded() const { return context_.now < flood_.until; }

  // A flood that proved to be a longer path does not count.
  [[nodiscard]] Instant last_flooded() const { return std::min(flood_.until, context_.now); }
  // Whether an answer that was due at this time may still be in the queue, as no later status has
  // come. To ask again would only make that queue longer.
  [[nodiscard]] bool may_queue(Instant due) const { return drained_ < due; }
  // The same, counting that peer's own queue too.
  [[nodiscard]] bool may_queue(ReplicaId from, Instant due) const;
  // Those of `peers` that would not answer much later than the others, for a long path or a slow
  // link.
  [[nodiscard]] ReplicaSet prompt_among(ReplicaSet peers) const;

 private:
  struct Path {
    wire::RoundTrip round_trip;
    wire::RoundTrip distance;
    wire::RecentLeast least_delay;  // The difference between the two clocks on an empty path.
    Duration empty_trip{};          // The least round trip since the way here was last empty.
    Instant heard;
    Duration queue{};
    Duration its_queue{};

    void discount_drift(Duration trip);
    // When its last status would have come on an empty path.
    [[nodiscard]] Instant drained() const { return heard - queue; }
  };

  // The least of each period.
  class PeriodLeast {
   public:
    // Returns whether a period has ended with it.
    bool add(Duration sample, Instant now);
    // Zero once it is old.
    [[nodiscard]] Duration last(Instant now) const {
      return now < ends_ + kShortQueue ? last_ : 0us;
    }

   private:
    Duration least_ = Duration::max();
    Duration last_{};
    Instant ends_;
  };

  struct Flood {
    Instant until = Instant::min();
    Instant began;
    Duration longest{};
    Duration least{};  // Since the longest.
    Instant fell;
  };

  void average_delay();
  void end_period(Duration queue);
  void measure_flood(Duration queue);

  Context& context_;
  std::array<Path, kMaxPeerSlots> paths_;
  PeriodLeast link_wait_;
  PeriodLeast socket_wait_;
  Instant socket_read_by_;
  Instant drained_;  // The latest of any path.
  Instant last_heard_;
  std::chrono::duration<double, std::micro> mean_delay_{};
  Duration backed_up_{};
  Duration last_queue_{};
  Instant measured_;
  Flood flood_;
};

}  // namespace tessera::peers
