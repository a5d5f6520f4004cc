#include "tessera/replication/pace/flow.h"

namespace tessera::pace {

void Flow::on_entry(Index index) {
  unfinished_.push_back({index, context_.now, std::exchange(entry_bytes_, 0)});
}

void Flow::on_ordered(const bodies::Body& body) {
  entry_bytes_ += body.ref.shape.size();
  bytes_ += body.ref.shape.size();
  sends_ += body.demand.senders;
}

size_t Flow::take_finished() {
  std::array<Index, kMaxReplicas> reached{};
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    // A hollow replica applies nothing for long.
    const wire::Status& status = roster_[id].status;
    reached[id] = status.hollow() ? status.commit : status.applied;
  }
  std::ranges::sort(reached, std::greater());
  const Index by_quorum = reached[context_.membership.quorum() - 1];
  size_t bytes = 0;
  for (; !unfinished_.empty() && unfinished_.front().index <= by_quorum; unfinished_.pop_front())
    bytes += unfinished_.front().bytes;
  return bytes;
}

void Flow::review(Duration elapsed, bool full, bool at_capacity) {
  const double seconds = elapsed / 1.0s;
  const auto follow = [&](Rate& rate, Duration span) {
    rate.bytes_per_s += (bytes_ / seconds - rate.bytes_per_s) * weight_of(elapsed, span);
    rate.sends_per_s += (sends_ / seconds - rate.sends_per_s) * weight_of(elapsed, span);
  };
  follow(rate_, 8 * kPeriod);
  follow(long_rate_, kMemory);
  bytes_ = sends_ = 0;

  const size_t finished = take_finished();
  // An overloaded group's rate swings a little, and that must not add up.
  const double worth_s = std::min(finished * 1.2 / std::max(usual_, 1.0), 60.0);
  arrears_ = std::max(arrears_ + elapsed - std::chrono::round<Duration>(worth_s * 1s), 0us);
  // With room for all that clients offer, a lower rate is only a lower load.
  const Duration oldest = unfinished_.empty() ? 0us : context_.now - unfinished_.front().ordered;
  if (!full) arrears_ = std::min(arrears_, std::max(oldest, elapsed));
  if (context_.activity == Activity::kResting) arrears_ = 0us;  // Its turns are far apart.
  // A group that has lost capacity soon gets used to that, and one that is only upset does not.
  const Duration span = full && !at_capacity ? 4 * kMemory : kMemory;
  usual_ += (finished / seconds - usual_) * weight_of(elapsed, span);
}

void Flow::weigh(bool after_a_stall) {
  const Rate& rate = after_a_stall ? long_rate_ : rate_;
  // Thousands of clients on slow links send in waves, and are no light load between two.
  if (!few(rate)) crowded_ = context_.now;
  light_ = rate.bytes_per_s < kLightBytes && context_.now > crowded_ + kMemory;
}

}  // namespace tessera::pace
