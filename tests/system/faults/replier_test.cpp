// A replier fails with a full queue.
#include "system/faults/rig.h"

namespace tessera::faults {
namespace {

class Replier : public Rig {
 protected:
  static constexpr size_t kOwed = 16;

  // Holds up the commit until the leader stops ordering, with more entries out than four repliers
  // may owe. Then all five queues are full. False if a replica was too slow to be given any.
  bool fill_the_queues() {
    cast();
    held_up_ = load->elapsed();
    inject({c, d, e}, {.disk_hung = true});
    Index last{};
    for (const Instant give_up = net::now() + 500ms; net::now() < give_up; wait(10ms)) {
      const replica::Report now = report(a);
      if (std::exchange(last, now.last) == now.last && lead(last, now.commit) > 4 * kOwed) {
        return true;
      }
    }
    heal(all);
    wait(5500ms);  // The leader may have benched repliers for the delay.
    return false;
  }

  // Strikes B, lets the commit go on, and returns how often the others answered for it that way.
  uint64_t strike(const std::function<void()>& fault, uint64_t Counters::*way) {
    setup.settings.reply_queue_bound = kOwed;
    // A client sends few bodies to a stalled group, and it takes 80 entries to fill the queues.
    traffic.changes = {"clients=16"};
    start();
    until(
        "full reply queues", [&] { return fill_the_queues(); }, 120s);
    const uint64_t before = total(way, {a, c, d, e});
    fault();
    heal({c, d, e});
    released_ = load->elapsed();
    wait(1s);
    return total(way, {a, c, d, e}) - before;
  }

  void expect_all_answered_in_time() {
    const bench::Tally& tally = finish().tally;
    EXPECT_LT(tally.waits.quantile(1).value_or(1h), kResumeLimit)
        << tally.of(bench::Outcome::kShed) << " shed, the strike at " << released_ / 1ms << " ms";
    print_waits_at_the_strike(tally.groups.front());
    const double bytes_per_s = tally.traffic.bytes * traffic.rate_per_s / tally.offered();
    print_figure("the run's extra client traffic, % of one second's",
                 100 * tally.traffic.extra_bytes / bytes_per_s);
  }

 private:
  // The run's longest wait may be that of a set-up that failed, seconds earlier.
  void print_waits_at_the_strike(const bench::GroupTally& group) const {
    bench::CoarseHistogram waits;
    for (auto second = held_up_ / 1s; second <= (released_ + 1s) / 1s; ++second) {
      waits.merge(group.seconds.at(second).waits);
    }
    print_figure("longest wait at the strike", waits.quantile(1));
    print_figure("part of it spent holding up the commit", released_ - held_up_);

    // If this is long, the whole group stood still, as it does when the host's disk stalls.
    bench::GroupTally after{.answering = group.answering};
    after.waiting.set(released_, released_ + 1s);
    print_figure("longest silence after the strike", after.longest_silence());
  }

  Duration held_up_{};
  Duration released_{};
};

TEST_F(Replier, IsKilled) {
  EXPECT_GT(strike([&] { power_cut({b}); }, &Counters::standby_replies), 0);
  expect_all_answered_in_time();
}

TEST_F(Replier, IsPausedAndLaterWakes) {
  EXPECT_GT(strike([&] { pause({b}); }, &Counters::standby_replies), 0);
  expect_all_answered_in_time();
}

TEST_F(Replier, ReachesItsPeersButNoClient) {
  EXPECT_GT(strike([&] { inject({b}, {.mute_to_clients = true}); }, &Counters::probe_replies), 0);
  expect_all_answered_in_time();
}

}  // namespace
}  // namespace tessera::faults
