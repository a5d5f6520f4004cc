#include "tessera/replication/pace/window.h"

#include <cmath>

#include "tessera/base/hooks.h"

namespace tessera::pace {
namespace {

// With no queue the window is this many times what is used, and at least a light load's second.
constexpr uint32_t kHeadroom = 4;
// It grows by this in each period, slowly enough for a slow link to show its queue before clients
// have sent all their backlog.
constexpr double kGrowth = 1.08;
// The slowest link that the manual allows. The window is never less than that carries in a
// heartbeat.
constexpr size_t kSlowestBytesPerMs = 2621;
constexpr uint32_t kMostWindowBytes = 64 * kMiB;
// Past this a longer wait costs more than thin clients' relays do.
constexpr Duration kLongestGap = 10ms;
// How long calls of a light load may wait. Its queue more likely comes from a busy machine.
constexpr Duration kPatience = 1s;

// Replicas that have all restarted remember no grant, nor when they stopped. Callers seldom wait
// more than a few seconds.
Duration outage(const peers::Context& context, const peers::Roster& roster) {
  if (context.commit == Index{}) return 0us;
  if (roster.grant().term == Term{}) return 5 * kPatience;
  return context.now - roster.commit_moved();
}

}  // namespace

Window::Window(const peers::Context& context, const peers::Roster& roster)
    : context_(context), roster_(roster), excuse_(outage(context, roster)) {}

void Window::on_ordered(const bodies::Body& body) {
  flow_.on_ordered(body);
  queue_.on_ordered(body);
  most_used_ = std::max(most_used_, body.demand.used_bytes);
  used_sum_ += 1.0 * body.demand.used_bytes * body.ref.shape.size();
  bytes_ += body.ref.shape.size();
  if (body.demand.shed.calls > 0) overloaded_ = shed_ = context_.now;
}

bool Window::in_doubt() const {
  return !roster_.grant().grant.relay && overloaded_ < context_.now - 2 * kMemory;
}

// What waits for a sync is in no queue, and a cut that left it no room would starve a light load.
size_t Window::least_bytes() const {
  const Duration sync_time = Duration(roster_[context_.id].status.strain_us) -
                             roster_.paths().mean_queue_from(roster_.all_alive());
  const Duration carried = in_doubt() && light() ? std::min(sync_time, kMemory) : 0us;
  return std::max(carried, Settings{}.heartbeat) / 1ms * kSlowestBytesPerMs;
}

double Window::grown(double quota, double factor, Duration commit_time, size_t clients) const {
  // Slow syncs need a large window and make no queue, so with none it grows whatever is used.
  const bool spare =
      context_.now > std::min(queued_ + kMemory, stirred_ + kMemory / 5) && stirred_ < context_.now;
  // Bodies that were sent under an earlier, larger window say nothing of this one.
  const double used = std::min<double>(most_used_, quota);
  // In a stall clients would otherwise send all that they have. This is fourfold in each commit.
  const double idle = 1.0 * Flow::kLightBytes / clients;
  const double growth = quota < idle
                            ? kGrowth
                            : std::min(kGrowth, 1 + 1.4 * kPeriod / std::max(commit_time, kPeriod));
  return std::min(spare ? quota * growth : std::max(quota, used * factor),
                  std::max(idle, kHeadroom * recent_use_));
}

void Window::set_window(Duration queue, bool held_back, Duration commit_time, size_t clients,
                        wire::Grant& grant) {
  const Duration unqueued = std::max(commit_time - queue, 0us) + 2 * roster_.distance() + kPeriod;
  const double factor = 1.0 * (unqueued + kTarget) / (unqueued + queue);
  double quota = grant.quota_bytes;
  if (queue > kTarget || held_back) queued_ = context_.now;
  if (queue >= kTarget / 4) stirred_ = context_.now;
  if (queue <= kTarget && !held_back) {
    quota = grown(quota, factor, commit_time, clients);
  } else if (queue <= kTarget || queue < last_queue_ - kPeriod / 2) {
    // No cut would end a stall, or is needed while what it has left drains.
  } else if (context_.now - queue - unqueued > cut_ || queue > 2 * queue_at_cut_) {
    // Only a body that came after the last cut shows its effect, unless it was far too small.
    TESSERA_MARK("window cut");
    quota =
        std::min(quota, 2 * usual_use_) * std::clamp(factor, 0.25, queue_.on_trial() ? 0.5 : 0.9);
    cut_ = context_.now;
    queue_at_cut_ = queue;
  }
  last_queue_ = queue;
  const size_t least = std::max<size_t>(least_bytes() / clients, 16);
  grant.quota_bytes = std::clamp<double>(std::ceil(quota), least, kMostWindowBytes);
  // Thin clients may put more into the relays' queues, since one datagram is cheaper than two.
  const double queueable =
      rate().bytes_per_s * (wire::kRelayQueue / 1.0s) / clients + wire::kBodyCharge;
  grant.window_bytes = std::max<double>(
      grant.quota_bytes, grant.relay ? std::min<double>(queueable, wire::kThinBytes) : 0);
}

// Room halves the gaps. A heavy load's go down to a quarter, as long as its bodies stay large
// enough to be worth what each costs. Replicas that wait for processors have no time for more
// batches.
double Window::gap_part() const {
  const double worthwhile =
      context_.settings.bodies_per_s * wire::kThinBytes / std::max(rate().bytes_per_s, 1.0);
  const double ease = std::clamp(1 - 1.0 * (queue_.delay() - kJitter) / (4 * kJitter), 0.0, 1.0);
  return 1 - std::min(room(), ease) * (1 - std::clamp(worthwhile, 0.25, 0.5));
}

Duration Window::entry_gap(Duration commit_time) const {
  const Settings& settings = context_.settings;
  // Under load, fewer entries mean fewer syncs and statuses, and a parity that is worth its bytes.
  const double load = rate().bytes_per_s / std::max<size_t>(settings.thin_above_bytes_per_s, 1);
  // An entry stands for many bodies, so below a half its gap falls twice as fast as theirs.
  const double part = gap_part() * std::min(2 * gap_part(), 1.0);
  const auto gap = std::chrono::duration_cast<Duration>(settings.entry_gap *
                                                        std::clamp(2 * load, 1.0, 12 * part));
  // Slow commits must not fill the repliers' queues with small entries.
  return std::max(gap, std::min(commit_time / 32, settings.heartbeat));
}

void Window::set_gap(Duration commit_time, size_t clients, wire::Grant& grant) const {
  const Duration fair = Duration(1s) * clients / context_.settings.bodies_per_s;
  // The relays share the work, and the gap bounds what a rush sends them before it hears a grant.
  const Duration longest = std::max<Duration>(fair / 4, kLongestGap);
  const auto shared = std::chrono::duration_cast<Duration>(fair * gap_part());
  // Beside a slow commit a longer wait costs little, and bodies would pile up behind it.
  const Duration gap = std::max(std::min(shared, longest), std::min(commit_time / 8, kShedAfter));
  grant.gap_us = std::min(gap, kMemory / 2).count();
  // Whatever the load, since a rush would otherwise begin with a multicast from every client.
  grant.relay =
      fair > kLongestGap * (grant.relay ? 1 : 2) && context_.settings.spread == Spread::kMulticast;
}

bool Window::lost_a_peer() const {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id != context_.id && roster_.heard_within(id, 2 * kPatience) && roster_[id].heard <= calm_)
      return true;
  }
  return false;
}

// Callers should hear of an overload at once, but what waits because of a fault is no overload.
void Window::set_shedding(Duration commit_time, Duration elapsed, wire::Grant& grant) {
  const bool full = context_.now < queued_ + std::max(kMemory / 2, 2 * commit_time);
  // Without a queue, calls wait only for the window to grow back. That begins no shedding.
  const bool drained = context_.now > std::max(stirred_ + kShedAfter / 2, shed_ + kMemory / 2);
  // At first a new leader cannot tell whether it is full.
  const bool drains = full || context_.now < began_ + kMemory;
  excuse_ = std::max({excuse_ - elapsed / (drains ? wire::kExcuseFadesOver : 1),
                      commit_time - mean_queue_, flow_.arrears()});
  if (!drains) calm_ = context_.now;
  Duration patience = light() || queue_.on_trial() ? kPatience : 0s;
  // Those that are left may be far, and pass this grant on when calls have waited much longer.
  if (drained || lost_a_peer()) patience = kPatience + 2 * std::max(excuse_, roster_.distance());
  // Clients hear this late while the group is falling behind, so it allows for more of that. In a
  // known overload those are only the swings of the rate.
  const Duration ahead = context_.now > shed_ + kMemory / 2 ? 3 * flow_.arrears() : 0us;
  const Duration limit = std::max({patience, kShedAfter + excuse_ / 2, excuse_ * 3 / 2, ahead});
  grant.shed_after_ms = full ? std::min<int64_t>(limit / 1ms, 60'000) : wire::Grant::kNoShedding;
}

void Window::review(Duration oldest, Duration commit_time, size_t clients, wire::Grant& grant) {
  const Duration elapsed = std::max(context_.now - std::exchange(reviewed_, context_.now), kPeriod);
  recent_use_ = std::max<double>(recent_use_ * (1 - weight_of(elapsed, kMemory)), most_used_);
  if (bytes_ > 0) usual_use_ = used_sum_ / bytes_;
  flow_.review(elapsed, grant.sheds(),
               last_queue_ > kTarget / 4 && last_queue_ < kShedAfter && !queue_.on_trial());
  flow_.weigh(excuse_ > kShedAfter && !grant.relay);
  if (!queue_.on_trial()) quota_before_trial_ = grant.quota_bytes;
  const Duration stood = queue_.stood();
  const bool misled =
      queue_.review({.commit_time = commit_time,
                     .oldest = oldest,
                     .least_window = grant.quota_bytes * clients <= 2 * least_bytes(),
                     .shedding = shed_ > context_.now - kMemory / 2},
                    elapsed);
  if (misled) {
    grant.quota_bytes = quota_before_trial_;
    excuse_ = std::max(excuse_, std::min(stood, kPatience));
  }
  if (queue_.stood() > kMemory) overloaded_ = context_.now;
  // A busy machine makes short queues several times a second, and the window would never grow back.
  const bool hiccup = in_doubt() && queue_.length() < kShedAfter &&
                      queue_.stood() < (light() ? 2 * kShedAfter : kShedAfter / 2);
  const Duration queue = hiccup ? 0us : queue_.length();
  // Under a heavy load, spares and standbys must hold back even before the window is cut.
  if (queue_.length() > kTarget && !light()) queued_ = context_.now;
  mean_queue_ +=
      std::chrono::duration_cast<Duration>((queue - mean_queue_) * weight_of(elapsed, 8 * kPeriod));
  // The log has no room, or the repliers have none. Entries are otherwise a heartbeat apart at
  // most.
  const bool held_back = std::min(oldest, context_.now - began_) > 2 * context_.settings.heartbeat;

  set_gap(commit_time, clients, grant);
  set_window(queue, held_back, commit_time, clients, grant);
  set_shedding(commit_time, elapsed, grant);
  grant.commit_ms = std::min<Duration>(commit_time, 1s) / 1ms;
  grant.floor_ms = queue_.floor() / 1ms;
  most_used_ = 0;
  used_sum_ = 0;
  bytes_ = 0;
}

}  // namespace tessera::pace
