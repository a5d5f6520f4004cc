#include "tessera/bench/replicas.h"

#include <fmt/format.h>

#include <condition_variable>
#include <future>
#include <set>

#include "tessera/client/client.h"
#include "tessera/net/poll.h"

namespace tessera::bench {
namespace {

// A process that dies unannounced takes up to this much of its counts with it.
constexpr Duration kSampleInterval = 500ms;
// Lets the last requests finish before the last sample, and the first sample before the load.
constexpr Duration kSampleMargin = 200ms;
constexpr Duration kPause = 20ms;

// The replicas that are up, and an index that none of them has passed.
struct Survey {
  std::vector<admin::Target> up;
  bool level = true;  // All of those are ready.
  Index commit{};
};

Survey survey(admin::Client& admin, GroupId group) {
  const std::vector<admin::Target> targets = admin.targets(group);
  const auto statuses = admin.call_all(targets, admin::GetStatus{});
  Survey found;
  for (size_t i = 0; i < targets.size(); ++i) {
    const std::optional<admin::Status>& status = statuses[i].value;
    if (!status) continue;
    found.up.push_back(targets[i]);
    found.level &= status->report.ready;
    found.commit = std::max(found.commit, status->report.commit);
  }
  return found;
}

// An idle log never reaches an index ahead of it, so this orders reads until it is stopped.
void push_log(const Plan& plan, GroupId group, const std::stop_token& stop) {
  client::Client client(plan.client_options(KeyKind::kSale));
  while (sleep_until(net::now() + kPause, stop)) {
    client.call({.event = api::event_id(1, group), .command = api::ReadHold{}, .timeout = 200ms});
  }
}

Comparison compare_group(const Plan& plan, GroupId group, bool all_must_answer) {
  admin::Client admin(plan.cluster, plan.keys);
  const size_t size = plan.cluster.groups[group].replicas.size();
  const Instant give_up = net::now() + plan.patience;
  std::string obstacle;
  for (uint64_t ahead = 4; net::now() < give_up; sleep_until(net::now() + kPause, {})) {
    const Survey found = survey(admin, group);
    if (found.up.size() < (all_must_answer ? size : majority_of(size)) || !found.level) {
      obstacle = fmt::format("{} of {} are up{}", found.up.size(), size,
                             found.level ? "" : ", and not all of those are ready");
      continue;
    }
    const std::jthread pusher([&](const std::stop_token& stop) { push_log(plan, group, stop); });
    const Index at = found.commit + ahead;
    std::set<Digest> digests;
    obstacle.clear();
    for (const auto& answer : admin.call_all(found.up, admin::GetDigest{at}, plan.patience)) {
      if (answer.value && answer.value->applied == at) {
        digests.insert(answer.value->digest);
      } else {
        obstacle = answer.value ? "a digest came from another index" : answer.error;
      }
    }
    if (digests.size() > 1) {
      return {0, {fmt::format("group {}: replicas' states differ at index {}", group, number(at))}};
    }
    if (obstacle.empty()) return {found.up.size()};
    ahead = std::min<uint64_t>(2 * ahead, 1024);  // Other load may be moving the log.
  }
  return {0, {fmt::format("group {}: replicas could not be compared: {}", group, obstacle)}};
}

}  // namespace

bool sleep_until(Instant until, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, until, [] { return false; });
  return !stop.stop_requested();
}

void watch_usage(const Plan& plan, Instant start, UsageBook& book, const std::stop_token& stop) {
  admin::Client admin(plan.cluster, plan.keys);
  const std::vector<admin::Target> targets = admin.all_targets();
  const auto sample = [&](auto enter, Duration timeout) {
    const auto statuses = admin.call_all(targets, admin::GetStatus{}, timeout);
    for (size_t i = 0; i < targets.size(); ++i) {
      if (const auto& status = statuses[i].value) (book.*enter)(targets[i], *status);
    }
  };
  if (!sleep_until(start - kSampleMargin, stop)) return;
  sample(&UsageBook::set_baseline, admin::Client::kDefaultTimeout);
  Instant last = start + plan.workload.duration + kSampleMargin;
  for (Instant next = start; next < last;) {
    if (plan.end_load.stop_requested()) last = net::now();
    next = std::min(net::now() + kSampleInterval, last);
    if (!sleep_until(next, stop)) return;
    sample(&UsageBook::add, next == last ? admin::Client::kDefaultTimeout : kSampleMargin);
  }
  book.close();
}

Comparison compare_replicas(const Plan& plan, bool all_must_answer) {
  std::vector<std::future<Comparison>> groups;
  groups.reserve(plan.cluster.groups.size());
  for (size_t group = 0; group < plan.cluster.groups.size(); ++group) {
    groups.push_back(
        std::async(std::launch::async, compare_group, std::cref(plan), group, all_must_answer));
  }
  Comparison all;
  for (std::future<Comparison>& group : groups) {
    const Comparison one = group.get();
    all.compared += one.compared;
    all.problems.insert(all.problems.end(), one.problems.begin(), one.problems.end());
  }
  return all;
}

}  // namespace tessera::bench
