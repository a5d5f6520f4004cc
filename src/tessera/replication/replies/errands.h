#pragma once

#include <deque>

#include "tessera/replication/replies/answers.h"

namespace tessera::replies {

// The answers of one body that another thread has yet to make.
struct Errand {
  wire::BodyRef ref;
  bodies::BodyPtr body;
  Answers answers;    // Its parcel has the reads that were sent already.
  bool owed = false;  // This replica is the one to answer, and not just a stand-in.
  Instant queued;
};

// The queue in front of a thread that runs errands. Only a few are handed over at a time, so the
// rest can still be given up when they have waited too long.
class Errands {
 public:
  // A stall or a burst that is over within this time costs no errand. Other replicas keep a body's
  // answers for longer, so its client has not yet been told to send it again.
  static constexpr Duration kPatience = wire::kAnswerLife / 2;
  // The longest wait in a queue that has stood for longer than that. It is over before a client
  // probes, so an overload draws no probes.
  static constexpr Duration kStandingWait = 30ms;

  // Takes the errand, and then on_finished must follow, or returns false to have it given up.
  using Start = std::function<bool(Errand&)>;
  using GiveUp = std::function<void(const Errand&)>;
  Errands(peers::Context& context, Start start, GiveUp give_up)
      : context_(context), start_(std::move(start)), give_up_(std::move(give_up)) {}

  void add(Errand errand) { enqueue(due_, std::move(errand)); }
  // For work that another replica has probably done or begun. It gets only idle threads, so it
  // never adds to a queue.
  void add_spare(Errand errand) { enqueue(spare_, std::move(errand)); }
  void on_finished();
  void poll();

 private:
  void enqueue(std::deque<Errand>& queue, Errand errand);
  void start(Errand& errand);
  void expire(std::deque<Errand>& queue, Instant stood_since);

  peers::Context& context_;
  Start start_;
  GiveUp give_up_;
  std::deque<Errand> due_;
  std::deque<Errand> spare_;
  size_t running_ = 0;
  Instant had_room_;
};

}  // namespace tessera::replies
