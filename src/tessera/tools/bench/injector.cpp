#include "tessera/tools/bench/injector.h"

#include <fmt/format.h>

#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/replicas.h"
#include "tessera/tools/bench/stutter.h"

namespace tessera::bench {
namespace {

using workload::Action;

constexpr Duration kSurveyTimeout = 200ms;
constexpr Duration kSearchPause = 20ms;

// A machine that loses its disk costs the others' disks nothing. Here they share one, and freeing a
// gigabyte at once would hold up all their syncs. The empty files go with the cluster's folder.
void empty_slowly(const std::stop_token& stop, const std::filesystem::path& folder) {
  namespace fs = std::filesystem;
  constexpr uint64_t kPieceBytes = 2 * kMiB;
  constexpr Duration kRest = 20ms;
  std::error_code gone;
  for (fs::recursive_directory_iterator file(folder, gone), end; file != end;
       file.increment(gone)) {
    for (uint64_t size = file->file_size(gone); !gone && size > 0 && !stop.stop_requested();) {
      size -= std::min(size, kPieceBytes);
      fs::resize_file(*file, size, gone);
      std::this_thread::sleep_for(kRest);
    }
  }
}

}  // namespace

Injector::Injector(const Plan& plan, Testbed& testbed, UsageBook& book, Busiest busiest)
    : plan_(plan),
      testbed_(testbed),
      book_(book),
      busiest_(std::move(busiest)),
      admin_(plan.cluster, plan.keys) {}

Duration Injector::elapsed() const { return net::now() - start_; }

std::vector<Strike> Injector::run(Instant start, const std::stop_token& stop) {
  start_ = start;
  make_links_lossy();
  const std::vector<workload::Fault>& faults = plan_.workload.faults;
  const Duration duration = plan_.workload.duration;
  auto next = faults.begin();
  for (Duration wake{}; wake < duration;) {
    for (auto active = active_.begin(); active != active_.end();) {
      if (active->until > elapsed()) {
        ++active;
        continue;
      }
      Active over = std::move(*active);
      active = active_.erase(active);
      end(std::move(over));
    }
    for (; next != faults.end() && next->at <= elapsed(); ++next) enqueue(*next);
    pending_.remove_if(
        [&](const Strike& due) { return due.group && try_to_strike(due, *due.group); });

    wake = next != faults.end() ? std::min(next->at, duration) : duration;
    if (!pending_.empty()) wake = std::min(wake, elapsed() + kSearchPause);
    for (const Active& active : active_) wake = std::min(wake, active.until);
    if (!sleep_until(start + wake, stop)) return {};
  }
  while (!active_.empty()) {
    Active over = std::move(active_.front());
    active_.pop_front();
    end(std::move(over));
  }
  done_.insert(done_.end(), pending_.begin(), pending_.end());
  for (; next != faults.end(); ++next) done_.push_back({*next});
  std::ranges::stable_sort(done_, {}, [](const Strike& strike) { return strike.fault.at; });
  return done_;
}

void Injector::make_links_lossy() {
  if (!plan_.workload.network.every_link) return;
  for (const admin::Target target : admin_.all_targets()) send_faults(target);
}

void Injector::enqueue(const workload::Fault& fault) {
  if (fault.groups == workload::GroupChoice::kAll) {
    for (size_t group = 0; group < plan_.cluster.groups.size(); ++group) {
      pending_.push_back({fault, group});
    }
  } else {
    const bool numbered = fault.groups == workload::GroupChoice::kNumbered;
    pending_.push_back({fault, numbered ? fault.group : busiest_(fault.at)});
  }
}

bool Injector::try_to_strike(Strike strike, GroupId group) {
  const workload::Fault& fault = strike.fault;
  std::vector<admin::Target> victims = choose_victims(fault, group, survey(group));
  if (victims.empty()) return false;
  const bool whole_group = fault.action == Action::kRestartGroup;
  if (!whole_group && fault.target != workload::Target::kAll)
    strike.victim = victims.front().replica;
  const Duration at = elapsed();
  strike.at = at;
  const Duration lasts = fault.lasts.value_or(whole_group ? 0s : plan_.workload.duration);
  active_.push_back({strike, std::move(victims), at + lasts});
  begin(active_.back());
  return true;
}

Injector::Reports Injector::survey(GroupId group) {
  std::vector<admin::Target> targets = admin_.targets(group);
  Reports reports(targets.size());
  std::erase_if(targets, [&](admin::Target target) { return is_stopped(target); });
  const auto statuses = admin_.call_all(targets, admin::GetStatus{}, kSurveyTimeout);
  for (size_t i = 0; i < targets.size(); ++i) {
    const std::optional<admin::Status>& status = statuses[i].value;
    if (!status) continue;
    book_.add(targets[i], *status);  // The victim's counters may be about to vanish.
    reports[targets[i].replica] = status->report;
  }
  return reports;
}

std::vector<admin::Target> Injector::choose_victims(const workload::Fault& fault, GroupId group,
                                                    const Reports& reports) {
  std::vector<admin::Target> leader;
  std::vector<admin::Target> followers;
  size_t healthy = 0;
  Term newest{};
  for (const admin::Target target : admin_.targets(group)) {
    const std::optional<replica::Report>& report = reports[target.replica];
    if (!report || suffers(target, {Action::kIsolate})) continue;
    if (report->role == Role::kLeader && report->term >= newest) {
      leader = {target};
      newest = report->term;
    }
    if (!report->ready || suffers(target, {Action::kSlowDisk, Action::kLossy, Action::kStutter}))
      continue;
    ++healthy;
    if (report->role == Role::kFollower) followers.push_back(target);
  }

  const bool whole_group =
      fault.action == Action::kRestartGroup || fault.target == workload::Target::kAll;
  const size_t needed = whole_group ? reports.size() : reports.size() / 2 + 2;
  if (plan_.spare_a_majority && healthy < needed) return {};
  if (whole_group) return admin_.targets(group);
  if (fault.target == workload::Target::kLeader) return leader;
  if (followers.empty()) return {};
  return {followers[followers_chosen_++ % followers.size()]};
}

void Injector::begin(Active& active) {
  const admin::Target victim = active.victims.front();
  tell(workload::kActionNames[static_cast<size_t>(active.strike.fault.action)], active.strike);
  switch (active.strike.fault.action) {
    case Action::kKill:
      return testbed_.with([&](auto& cluster) { cluster.kill(victim); });
    case Action::kPause:
      return testbed_.with([&](auto& cluster) { cluster.pause(victim); });
    case Action::kWipe:
      return wipe(victim);
    case Action::kRestartGroup:
      return testbed_.with([&](auto& cluster) { cluster.power_cut(active.victims); });
    case Action::kIsolate:
    case Action::kSlowDisk:
    case Action::kLossy:
      return send_faults(victim);
    case Action::kStutter:
      for (const admin::Target one : active.victims)
        active.stutters.push_back(stutter(testbed_, one, active.strike.fault, plan_.workload.seed));
  }
}

void Injector::wipe(admin::Target victim) {
  testbed_.with([&](auto& cluster) {
    cluster.kill(victim);
    const std::filesystem::path data = cluster.data_folder(victim);
    const std::filesystem::path lost = fmt::format("{}.lost-{}", data.string(), deleters_.size());
    if (!std::filesystem::exists(data)) return;  // It has only just come back from a wipe.
    std::filesystem::rename(data, lost);
    deleters_.emplace_back(empty_slowly, lost);
  });
}

void Injector::end(Active active) {
  const Action action = active.strike.fault.action;
  active.stutters.clear();
  const bool injected = action == Action::kIsolate || action == Action::kSlowDisk ||
                        action == Action::kLossy || action == Action::kStutter;
  for (const admin::Target victim : active.victims) {
    if (is_stopped(victim)) continue;  // The fault that stops it will bring it back.
    testbed_.with([&](auto& cluster) {
      if (action == Action::kPause && cluster.running(victim)) cluster.resume(victim);
      if (!injected) cluster.start(victim);
    });
    // A new process has none, but one that was paused may have missed a change.
    const bool any = plan_.workload.network.every_link ||
                     suffers(victim, {Action::kIsolate, Action::kSlowDisk, Action::kLossy});
    if (any || injected || action == Action::kPause) send_faults(victim);
  }
  active.strike.ended = elapsed();
  tell("bring back", active.strike);
  done_.push_back(active.strike);
}

bool Injector::suffers(admin::Target target, std::initializer_list<Action> actions) const {
  return std::ranges::any_of(active_, [&](const Active& active) {
    return std::ranges::count(actions, active.strike.fault.action) > 0 &&
           std::ranges::count(active.victims, target) > 0;
  });
}

bool Injector::is_stopped(admin::Target target) const {
  return suffers(target, {Action::kKill, Action::kPause, Action::kWipe, Action::kRestartGroup});
}

admin::Faults Injector::faults_on(admin::Target target) const {
  admin::Faults faults = suffers(target, {Action::kIsolate}) ? admin::kIsolated : admin::Faults{};
  if (const workload::Network& network = plan_.workload.network; network.every_link) {
    faults.link_loss_ppm = std::lround(network.loss * 1e6);
    faults.link_burst_thousandths = std::lround(network.loss_burst * 1e3);
  }
  for (const Active& active : active_) {
    if (std::ranges::count(active.victims, target) == 0) continue;
    const workload::Fault& fault = active.strike.fault;
    faults.loss_ppm = std::max<uint32_t>(faults.loss_ppm, std::lround(fault.loss * 1e6));
    faults.sync_delay_ms =
        std::max<uint32_t>(faults.sync_delay_ms,
                           std::chrono::ceil<std::chrono::milliseconds>(fault.sync_delay).count());
  }
  return faults;
}

void Injector::send_faults(admin::Target target) {
  const auto answer = admin_.call(target, faults_on(target), plan_.patience);
  if (answer.value) return;
  throw std::runtime_error(fmt::format("replica {} of group {} did not take its faults: {}",
                                       target.replica, target.group, answer.error));
}

void Injector::tell(std::string_view what, const Strike& strike) const {
  if (!plan_.show_progress) return;
  const std::string whom =
      strike.victim == kNoReplica
          ? "all replicas"
          : fmt::format("replica {} ({})", strike.victim,
                        workload::kTargetNames[static_cast<size_t>(strike.fault.target)]);
  fmt::print("{:5.1f} s  >> {}: {} of group {}\n", workload::seconds_of(elapsed()), what, whom,
             strike.group.value_or(0));
  std::fflush(stdout);
}

}  // namespace tessera::bench
