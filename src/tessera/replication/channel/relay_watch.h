#pragma once

#include "tessera/replication/channel/timing.h"
#include "tessera/replication/wire/client_messages.h"

namespace tessera::channel {

// Decides when a client asks the relay that owes it an answer, and when it leaves that relay.
//
// To leave is to have the same requests ordered twice, which would feed an overload. So no wait
// alone is a reason. The group must say that the relay is failing, or another replica must speak
// for a live group where the relay, asked again and again, has not. An ask counts against it only
// once the other has spoken since, as on a long path many are under way before any answer can be.
class RelayWatch {
 public:
  // Returns whether to leave the relay.
  [[nodiscard]] bool hear(const wire::Feedback& feedback, Instant now) {
    if (unanswered_ == 0) return false;
    // Behind a queue it hears the leader late, but it is not cut off.
    if (feedback.from == relay_ && feedback.leader != kNoReplica) {
      unanswered_ = passed_over_ = 0;
      heard_ = now;
    } else if (std::exchange(just_asked_, false)) {
      ++passed_over_;
    }
    // In an overload its answer may only be queued, and the others are as far behind in turn.
    const int asks = contains(feedback.grant.failing, relay_) ? 0 : kAsks;
    // A grant outlives its leader for a moment, in which every relay seems to be cut off.
    return feedback.live && feedback.leader != kNoReplica &&
           passed_over_ >= asks + (feedback.grant.sheds() ? kAsks : 0);
  }
  // A new body, or a silence that is news, is asked about after `quick`. Otherwise after `slow`.
  [[nodiscard]] Instant due(Instant sent, Duration quick, Duration slow) const {
    // A relay that holds it for a live group will not forget it. But its word that it lacks one
    // body of several may have been lost.
    if (unanswered_ == 0 && asked_ > sent)
      slow = std::max(slow, std::min((asked_ - sent) / 2, kLongestBackoff));
    if (unanswered_ == 1) quick = std::min(quick, Timing::kFirstProbe);
    return asked_ + (asked_ <= sent || (unanswered_ > 0 && unanswered_ < 2 * kAsks) ? quick : slow);
  }
  // About a body that left at `sent`. Returns whether to ask another replica too.
  [[nodiscard]] bool on_ask(ReplicaId relay, Instant sent, Instant now) {
    if (relay_ != relay) *this = {};
    relay_ = relay;
    asked_ = now;
    just_asked_ = true;
    return unanswered_++ > 0 || heard_ < sent;
  }
  [[nodiscard]] ReplicaId relay() const { return relay_; }

 private:
  static constexpr int kAsks = 2;
  static constexpr Duration kLongestBackoff = 400ms;

  ReplicaId relay_ = kNoReplica;
  int unanswered_ = 0;
  int passed_over_ = 0;      // Those of them after which other word came.
  bool just_asked_ = false;  // No word has come since.
  Instant asked_ = Instant::min();
  Instant heard_ = Instant::min();
};

}  // namespace tessera::channel
