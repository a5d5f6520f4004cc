#include "tessera/tools/bench/driver.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <ctime>

#include "tessera/host/net/poll.h"
#include "tessera/host/os/priority.h"
#include "tessera/tools/bench/flights.h"
#include "tessera/tools/workload/arrivals.h"

namespace tessera::bench {
namespace {

// At high rates the thread takes arrivals in steps of this, or it would never sleep. The delay
// counts towards each request's wait.
constexpr Duration kStep = 250us;
// A thread that is behind still reads its sockets after this many requests.
constexpr size_t kMaxOffersPerTurn = 512;
// Low enough that settling does not overload the cluster again.
constexpr size_t kMaxSettling = 1024;
constexpr Duration kMailInterval = 50ms;

// Leaves a thread idle for a third of the time, so that it keeps up even while it shares its core.
// More threads would each wake as often, for less work.
constexpr double kRatePerThread = 70'000;
constexpr double kHttpRatePerThread = 20'000;
// Below this rate from one client to one group, most requests leave alone, at five times the cost.
constexpr double kLoneRatePerChannel = 400;
constexpr double kLoneRatePerThread = 5'000;
// Each wait costs time for every socket that the thread has.
constexpr double kClientsPerThread = 64;

double sum_of(const std::vector<double>& shares) {
  return std::accumulate(shares.begin(), shares.end(), 0.0);
}

std::string host_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

uint64_t thread_cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

// Local replicas may fill the cores, and the load must still come on time. Short slices let this
// thread in as soon as it wakes (from Linux 6.12). With more priority than they have, it could
// starve them.
void go_before_the_replicas(size_t priority) {
  struct {  // The kernel's sched_attr, which glibc lacks before 2.41.
    uint32_t size = sizeof(*this);
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t slice_ns = 300'000;
    uint64_t deadline = 0;
    uint64_t period = 0;
  } wish;
  syscall(SYS_sched_setattr, 0, &wish, 0);
  os::raise_priority(priority);
}

}  // namespace

std::vector<Part> divide_load(const Plan& plan, unsigned cores) {
  const workload::Workload& workload = plan.workload;
  const std::vector<double> all =
      workload::zipf_shares(workload.clients, workload.traffic.client_zipf);
  std::vector<double> mine;
  for (size_t i = plan.share.rank; i < all.size(); i += plan.share.count) mine.push_back(all[i]);
  const double rate = plan.peak_rate_per_s() * sum_of(mine);
  const double lone_rate =
      std::min(rate, mine.size() * plan.cluster.groups.size() * kLoneRatePerChannel);
  const auto needed = static_cast<size_t>(std::ceil(
      plan.gateways.urls.empty() ? std::max({rate / kRatePerThread, lone_rate / kLoneRatePerThread,
                                             mine.size() / kClientsPerThread})
                                 : rate / kHttpRatePerThread));
  // A lone client needs a companion, so it gets a thread only if two would be too much for one.
  const size_t least_clients = 2 * rate / mine.size() > kRatePerThread ? 1 : 2;
  const size_t threads = plan.threads > 0
                             ? std::min<size_t>(plan.threads, mine.size())
                             : std::min({needed, mine.size() / least_clients, size_t{cores} / 2});
  std::vector<Part> parts(std::max<size_t>(threads, 1));
  std::vector<double> loads(parts.size());
  for (const double share : mine) {
    const size_t lightest = std::ranges::min_element(loads) - loads.begin();
    parts[lightest].client_shares.push_back(share);
    loads[lightest] += share;
  }

  for (size_t i = 0; i < parts.size(); ++i) {
    parts[i].thread = i;
    parts[i].stream = i * plan.share.count + plan.share.rank + 1;
  }
  return parts;
}

class Driver::Loop {
 public:
  Loop(const Plan& plan, const workload::Popularity& popularity, const Part& part,
       check::Spool& spool, Mailbox& mailbox)
      : plan_(plan),
        mailbox_(mailbox),
        random_(plan.workload.seed, part.stream),
        arrivals_(plan.workload, plan.rate_per_s * sum_of(part.client_shares), fork_random()),
        recorder_(spool),
        buyers_(plan.workload, popularity, lineup_, ledger_, fork_random(),
                {part.stream, sum_of(part.client_shares)}),
        flights_(plan, part.client_shares, {buyers_, ledger_, tally_, recorder_}, fork_random()) {
    tally_.generators.push_back(
        {.host = host_name(), .share = plan.share.rank, .thread = part.thread});
  }

  Tally run() {
    net::sharpen_timers();
    go_before_the_replicas(plan_.cluster.settings.priority);
    if (!await_start()) return {};
    const uint64_t cpu_before_us = thread_cpu_us();
    offer_load();
    tally_.generators[0].cpu_us = thread_cpu_us() - cpu_before_us;
    flights_.web_tier().report(tally_);
    settle_the_rest();
    recorder_.flush();
    finished_ = true;
    exchange_mail(net::now());
    return tally_;
  }

 private:
  workload::Random fork_random() { return workload::Random(random_.next()); }

  bool await_start() {
    std::unique_lock lock(mailbox_.mutex);
    mailbox_.prepared = true;
    mailbox_.changed.notify_all();
    mailbox_.changed.wait(lock, [&] { return mailbox_.start || mailbox_.abandoned; });
    start_ = mailbox_.start.value_or(Instant{});
    flights_.set_start(start_);
    return !mailbox_.abandoned;
  }

  void offer_load() {
    const Instant end = start_ + plan_.workload.duration;
    Instant next_arrival = draw_arrival();
    Instant next_death = draw_death(start_);
    Instant next_step{};
    while (!abandoned_ && (next_arrival != kNever || flights_.offered_open() > 0)) {
      const Instant now = net::now();
      if (now >= next_mail_) exchange_mail(now);
      if (plan_.end_load.stop_requested()) next_arrival = kNever;
      if (next_arrival <= now) next_step = now + kStep;
      for (size_t i = 0; i < kMaxOffersPerTurn && next_arrival <= now; ++i) {
        tally_.generators[0].count(next_arrival - start_, now - next_arrival);
        flights_.offer(buyers_.next(next_arrival - start_), next_arrival, now);
        // By now the run is void, and offering the rest could take any time.
        next_arrival = now > end + 2 * kMaxLag ? kNever : draw_arrival();
      }
      if (now >= next_death && now < end) {
        flights_.replace_a_client(now);
        next_death = draw_death(next_death);
      }
      start_settling(now);
      flights_.poll(now);
      const Instant offer_at = next_arrival <= now ? now : std::max(next_arrival, next_step);
      flights_.wait(std::min({offer_at, next_mail_, now < end ? next_death : kNever}));
    }
  }

  void settle_the_rest() {
    load_over_ = true;
    Instant progressed = net::now();
    uint64_t settled = tally_.settled;
    for (Instant now = progressed; !abandoned_ && now < progressed + plan_.patience;) {
      // Waiting for the mail also spaces out the tries of what is shed again.
      if (now >= next_mail_) {
        exchange_mail(now);
        if (to_settle_.empty() && flights_.settling() == 0) return;
      }
      start_settling(now);
      flights_.poll(now);
      const bool room = !to_settle_.empty() && flights_.settling() < kMaxSettling;
      flights_.wait(room ? now : next_mail_);
      now = net::now();
      if (std::exchange(settled, tally_.settled) != tally_.settled) progressed = now;
    }
  }

  void start_settling(Instant now) {
    for (; !to_settle_.empty() && flights_.settling() < kMaxSettling; to_settle_.pop_front()) {
      flights_.settle(to_settle_.front(), now);
    }
  }

  Instant draw_arrival() {
    const Duration at = arrivals_.next();
    return at == Duration::max() ? kNever : start_ + at;
  }

  // Lives are exponential, so the next death among all the clients is too.
  Instant draw_death(Instant after) {
    const std::optional<Duration> life = plan_.workload.traffic.client_lifetime;
    if (!life) return kNever;
    const double mean_s = workload::seconds_of(*life) / flights_.web_tier().size();
    return after + workload::from_seconds(random_.exponential(mean_s));
  }

  void exchange_mail(Instant now) {
    next_mail_ = now + kMailInterval;
    const std::lock_guard lock(mailbox_.mutex);
    abandoned_ = mailbox_.abandoned;
    Pulse& pulse = mailbox_.pulse;
    if (pulse.lineup_version != mailbox_.lineup_version) lineup_ = mailbox_.lineup;
    pulse.lineup_version = mailbox_.lineup_version;
    pulse.answered = tally_.answered();
    pulse.wait_us = flights_.total_wait().count();
    ledger_.take_sales(pulse.sales);
    pulse.finished = finished_;
    // The next two visit every event, and find nothing while the first lineup sells.
    if (pulse.lineup_version <= 1 && !load_over_) return;
    pulse.lingering = ledger_.lingering(lineup_);
    ledger_.take_parked(lineup_, load_over_, to_settle_);
  }

  const Plan& plan_;
  Mailbox& mailbox_;
  workload::Random random_;
  workload::Arrivals arrivals_;
  Lineup lineup_;
  Ledger ledger_;
  Tally tally_;
  check::Recorder recorder_;
  Buyers buyers_;
  Flights flights_;
  std::deque<Request> to_settle_;
  Instant start_;
  Instant next_mail_;
  bool load_over_ = false;
  bool finished_ = false;
  bool abandoned_ = false;
};

Driver::Driver(const Plan& plan, const workload::Popularity& popularity, Part part,
               check::Spool& spool) {
  thread_ = std::async(std::launch::async, [&, part = std::move(part)] {
    try {
      return Loop(plan, popularity, part, spool, mailbox_).run();
    } catch (...) {
      const std::lock_guard lock(mailbox_.mutex);
      mailbox_.failure = std::current_exception();
      mailbox_.changed.notify_all();
      throw;
    }
  });
}

Driver::~Driver() {
  const std::lock_guard lock(mailbox_.mutex);
  mailbox_.abandoned = true;
  mailbox_.changed.notify_all();
}

void Driver::wait_prepared() {
  std::unique_lock lock(mailbox_.mutex);
  mailbox_.changed.wait(lock, [&] { return mailbox_.prepared || mailbox_.failure; });
  if (mailbox_.failure) std::rethrow_exception(mailbox_.failure);
}

void Driver::set_lineup(Lineup lineup, uint64_t version) {
  const std::lock_guard lock(mailbox_.mutex);
  mailbox_.lineup = std::move(lineup);
  mailbox_.lineup_version = version;
}

void Driver::start(Instant at) {
  const std::lock_guard lock(mailbox_.mutex);
  mailbox_.start = at;
  mailbox_.changed.notify_all();
}

Pulse Driver::pulse() {
  const std::lock_guard lock(mailbox_.mutex);
  if (mailbox_.failure) std::rethrow_exception(mailbox_.failure);
  Pulse pulse = mailbox_.pulse;
  mailbox_.pulse.sales.clear();
  return pulse;
}

Tally Driver::finish() { return thread_.get(); }

}  // namespace tessera::bench
