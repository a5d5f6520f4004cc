#pragma once

#include "tessera/replication/consensus/parts.h"

namespace tessera::consensus {

// A follower's place in one term's log. It dies with the term, and its window with it.
// While Context::witness is set, that replica's log stands in for the leader's.
class Follower {
 public:
  explicit Follower(Parts& parts) : parts_(parts), matched_(parts.context.commit) {}
  Follower(const Follower&) = delete;
  ~Follower() { drop_window(); }

  // Returns the first index, if any, at which it contradicts what is committed here. Nothing is
  // taken from there on.
  [[nodiscard]] std::optional<Index> on_append(wire::Append append);
  // Moves entries whose bodies have come from the window to the log, until those bodies fill
  // `room`.
  void append_ready(uint64_t room);
  // Takes the next entry of a transfer, which is committed.
  void adopt(wire::StoredEntry stored, Index index);
  void drop_window();
  // The log's end turned out to differ from the committed log.
  void note_conflict() { conflict_ = true; }

  // The log is known to equal the leader's up to here.
  [[nodiscard]] Index matched() const { return std::max(matched_, parts_.context.commit); }
  [[nodiscard]] Index received() const { return matched() + window_.size(); }
  // The log is not known to differ from the leader's up to here.
  [[nodiscard]] Index plausible() const {
    return conflict_ || !window_.empty() ? matched() : parts_.log.last();
  }
  // How long the next entry has waited for its bodies.
  [[nodiscard]] Duration wait() const {
    return window_.empty() ? 0us : parts_.context.now - window_.front()->times.named;
  }
  // The first entry that it could take.
  [[nodiscard]] Index wanted() const { return (window_.empty() ? plausible() : received()) + 1; }
  // Where the leader should send from again, or zero. Each request is given out once.
  Index take_resend_request() { return std::exchange(resend_from_, Index{}); }
  [[nodiscard]] bool wants_resend() const { return resend_from_ != Index{}; }

 private:
  void ask_for_entries();
  [[nodiscard]] bool connects(const wire::Append& append);

  Parts& parts_;
  Index matched_;
  std::deque<EntryPtr> window_;  // The entries after matched(), waiting for their bodies.
  bool conflict_ = false;
  Index resend_from_{};
  Index asked_for_{};  // The last such request, and when it was made.
  Instant asked_at_;
};

}  // namespace tessera::consensus
