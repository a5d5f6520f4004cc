#pragma once

#include "tessera/replication/channel/timing.h"
#include "tessera/replication/wire/client_messages.h"

namespace tessera::channel {

// What the group lets this client send. The client guesses nothing of the group's capacity.
//
// The grant's window bounds what is unanswered. The grant holds only while word keeps coming from a
// group that has a leader. Otherwise each word allows a small reserve, and silence allows nothing.
class Credit {
 public:
  explicit Credit(const Timing& timing, size_t windows = 1) : timing_(timing), windows_(windows) {}

  // A replica that is cut off has no say while the group is heard. `shedding` is whether this
  // client has just shed calls.
  void hear(const wire::Feedback& feedback, Instant now, bool shedding = false);
  void on_sent(size_t charge, Instant now);
  // What is sent again gets one window in each round trip. After an outage it is far more than
  // that.
  void on_resent(size_t bytes, Instant now);
  void on_ended(size_t charge, bool answered);

  // The largest charge that a body may have now. Its first call may pass that if `alone`.
  struct Room {
    size_t bytes = 0;
    bool alone = false;
  };
  [[nodiscard]] Room room(Instant now) const;
  // The same for a relay, if it is more. Among many clients the window is an equal part of the
  // relays' queue, but one that is answered far more than the others gets a part to match.
  [[nodiscard]] size_t room_at_relay(size_t backlog_bytes, Instant now) const;
  [[nodiscard]] bool may_resend(Instant now) const {
    return (live(now) || reserve_bytes_ > 0) && now >= resends_paid_;
  }

  [[nodiscard]] const wire::Grant& grant() const { return grant_; }
  [[nodiscard]] bool live(Instant now) const { return now < live_until_; }
  // Whether the group had a leader when it was last heard.
  [[nodiscard]] bool last_word_was_live() const { return last_word_was_live_; }
  [[nodiscard]] uint32_t used_bytes() const {
    return std::min<size_t>(open_bytes_, grant_.window_bytes);
  }
  // Those that are shut or failing. Old word of that, or a minority's, could hide the only ones
  // that can answer.
  [[nodiscard]] ReplicaSet unfit(Instant now) const {
    const bool sound = last_word_was_live_ && heard_ > now - 2 * Timing::kLongestProbeGap;
    return sound ? grant_.failing | ~grant_.open : 0;
  }
  [[nodiscard]] Instant heard() const { return heard_; }
  [[nodiscard]] Instant outage_heard() const { return outage_heard_; }
  // When the grant lapses or lapsed. Never, if the group was overloaded until then.
  [[nodiscard]] Instant outage_began() const {
    return overloaded_ && grant_.sheds() ? kNever : live_until_;
  }
  [[nodiscard]] Duration probe_gap() const { return probe_gap_; }
  // How long a call may wait before it is the excess. Empty unless the group is past its capacity.
  // An outage is no overload. A client that is `shedding` already believes older word.
  [[nodiscard]] std::optional<Duration> shed_after(bool shedding, Instant now) const;

 private:
  // An older grant is out of date. With thousands of clients, each hears the group seldom.
  [[nodiscard]] bool recent(Instant now) const;
  [[nodiscard]] bool idle() const { return open_bytes_ == 0 && answered_; }

  const Timing& timing_;
  size_t windows_;
  wire::Grant grant_;
  struct {
    ReplicaSet replica = 0;
    Instant until;
  } just_shut_;
  Instant heard_ = Instant::min();
  Instant outage_heard_ = Instant::min();
  Instant live_until_ = Instant::min();
  bool last_word_was_live_ = false;
  bool overloaded_ = false;   // When the group last had a leader.
  size_t whole_reserve_ = 0;  // What the last word allowed.
  size_t reserve_bytes_ = 0;  // What is left of it.
  Duration probe_gap_{};
  size_t open_bytes_ = 0;
  size_t answered_bytes_ = 0;  // Fading, so that it is what was answered in wire::kRelayQueue.
  bool answered_ = true;       // Since the last send.
  Instant resends_paid_ = Instant::min();
};

}  // namespace tessera::channel
