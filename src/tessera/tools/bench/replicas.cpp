#include "tessera/tools/bench/replicas.h"

#include <fmt/format.h>

#include <condition_variable>
#include <future>
#include <set>

#include "tessera/host/client/client.h"
#include "tessera/host/net/poll.h"

namespace tessera::bench {
namespace {

// A process that dies unannounced takes up to this much of its counts with it.
constexpr Duration kSampleInterval = 500ms;
// Lets the last requests finish before the last sample, and the first sample before the load.
constexpr Duration kSampleMargin = 200ms;
constexpr Duration kPause = 20ms;

using Statuses = std::vector<admin::Answered<admin::Status>>;
using Digests = std::vector<admin::Answered<admin::StateDigest>>;

config::Cluster newest_cluster(const Plan& plan) {
  return plan.cluster_file.empty() ? plan.cluster : config::load_cluster(plan.cluster_file);
}

// An operator's client that follows a replica to a new address, once its peers tell of one.
class Finder {
 public:
  explicit Finder(const Plan& plan)
      : keys_(plan.keys),
        cluster_(newest_cluster(plan)),
        members_since_(cluster_.groups.size()),
        admin_(std::make_unique<admin::Client>(cluster_, keys_)) {}

  admin::Client& admin() { return *admin_; }

  Statuses statuses(const std::vector<admin::Target>& targets,
                    Duration timeout = admin::Client::kDefaultTimeout) {
    for (;;) {
      Statuses found = admin_->call_all(targets, admin::GetStatus{}, timeout);
      bool moved = false;
      for (size_t i = 0; i < targets.size(); ++i) {
        if (const auto& status = found[i].value) moved |= learn(targets[i].group, status->report);
      }
      if (!moved) return found;
      admin_ = std::make_unique<admin::Client>(cluster_, keys_);
    }
  }

 private:
  // Returns whether an address has changed.
  bool learn(GroupId group, const replica::Report& report) {
    const Membership& membership = report.membership;
    if (membership.since <= members_since_[group] || membership.since > report.commit) return false;
    members_since_[group] = membership.since;
    std::vector<std::string> names = cluster_.groups[group].names;
    for (size_t id = 0; id < std::min(names.size(), membership.size()); ++id) {
      names[id] = membership.members[id].name_given(names[id]);
    }
    return std::exchange(cluster_.groups[group].names, names) != names;
  }

  const config::Keys& keys_;
  config::Cluster cluster_;
  std::vector<Index> members_since_;  // By group.
  std::unique_ptr<admin::Client> admin_;
};

// An idle log never reaches an index ahead of it, so this orders reads until it is stopped.
void push_log(const Plan& plan, GroupId group, const std::stop_token& stop) {
  client::Options options = plan.client_options(KeyKind::kSale);
  options.cluster = newest_cluster(plan);
  client::Client client(std::move(options));
  while (sleep_until(net::now() + kPause, stop)) {
    client.call({.event = api::group_scope(group), .command = api::Locate{}, .timeout = 200ms});
  }
}

// Tries one group again and again, and keeps the try that compared the most replicas.
class GroupComparison {
 public:
  GroupComparison(const Plan& plan, GroupId group, bool all_must_answer)
      : plan_(plan),
        group_(group),
        finder_(plan),
        targets_(finder_.admin().targets(group)),
        needed_(all_must_answer ? targets_.size() : majority_of(targets_.size())),
        give_up_(net::now() + plan.patience) {}

  Comparison run() {
    Comparison best;
    for (;; sleep_until(net::now() + kPause, {})) {
      survey();
      const bool worth_a_try = ready_.size() >= needed_ && ready_.size() > best.compared;
      const Index at = worth_a_try ? take_digests() : Index{};
      Comparison found = judge_digests(group_, at, needed_, answers_);
      if (found.differ) return found;
      if (found.compared >= best.compared) best = std::move(found);
      if ((best.problems.empty() && best.compared >= awaited_) || net::now() >= give_up_) break;
    }
    return best;
  }

 private:
  void survey() {
    const Statuses statuses = finder_.statuses(targets_);
    answers_.assign(targets_.size(), {});
    ready_.clear();
    awaited_ = 0;
    for (const admin::Target target : targets_) {
      const auto& [status, error, timed_out] = statuses[target.replica];
      std::string& why_not = answers_[target.replica].error;
      if (contains(stuck_, target.replica)) {
        why_not = "it gave no digest in time";
      } else if (!status) {
        why_not = error;
      } else if (!status->report.ready) {
        ++awaited_;
        why_not = status->report.catching_up ? "it is catching up" : "it is not ready";
      } else {
        ++awaited_;
        ready_.push_back(target);
        leader_ = status->report.leader;
        commit_ = std::max(commit_, status->report.commit);
      }
    }
  }

  // Returns the index at which the ready replicas were asked.
  Index take_digests() {
    admin::Client& admin = finder_.admin();
    // Other load may be moving the log, and a silent replica makes the survey a second old.
    if (const auto status = admin.call({group_, leader_}, admin::GetStatus{}).value) {
      commit_ = std::max(commit_, status->report.commit);
    }
    const Index at = commit_ + std::exchange(ahead_, std::min<uint64_t>(2 * ahead_, 1024));
    const std::jthread pusher([&](const std::stop_token& stop) { push_log(plan_, group_, stop); });
    const Digests digests = admin.call_all(ready_, admin::GetDigest{at}, plan_.patience);
    for (size_t i = 0; i < ready_.size(); ++i) {
      answers_[ready_[i].replica] = digests[i];
      if (!digests[i].timed_out) continue;
      // It has used up the time, which the others may need for another try.
      stuck_ |= only(ready_[i].replica);
      answers_[ready_[i].replica].error = "it gave no digest in time";
      --awaited_;
      if (awaited_ >= needed_) give_up_ = net::now() + plan_.patience;
    }
    return at;
  }

  const Plan& plan_;
  GroupId group_;
  Finder finder_;
  std::vector<admin::Target> targets_;
  size_t needed_;
  Instant give_up_;
  uint64_t ahead_ = 4;
  ReplicaSet stuck_ = 0;  // They said that they were ready, but never got to the index.

  // From the last survey.
  Digests answers_;
  std::vector<admin::Target> ready_;
  size_t awaited_ = 0;  // Those that are ready, or may yet be.
  ReplicaId leader_ = 0;
  Index commit_{};
};

}  // namespace

bool sleep_until(Instant until, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, until, [] { return false; });
  return !stop.stop_requested();
}

void watch_usage(const Plan& plan, Instant start, UsageBook& book, const std::stop_token& stop) {
  Finder finder(plan);
  const std::vector<admin::Target> targets = finder.admin().all_targets();
  const auto sample = [&](auto enter, Duration timeout) {
    const Statuses statuses = finder.statuses(targets, timeout);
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

Comparison judge_digests(GroupId group, Index at, size_t needed, const Digests& answers) {
  Comparison found;
  std::set<Checksum> digests;
  for (size_t id = 0; id < answers.size(); ++id) {
    const auto& [state, error, timed_out] = answers[id];
    if (state && state->applied == at) {
      digests.insert(state->digest);
      ++found.compared;
    } else if (state || !error.empty()) {
      found.left_out.push_back(fmt::format("group {} replica {}: {}", group, id,
                                           state ? "its digest is from another index" : error));
    }
  }
  found.differ = digests.size() > 1;
  if (found.differ) {
    found.problems.push_back(
        fmt::format("group {}: replicas' states differ at index {}", group, number(at)));
  } else if (found.compared < needed) {
    found.problems.push_back(
        fmt::format("group {}: replicas could not be compared: it takes {} of the {}", group,
                    needed, answers.size()));
  }
  if (!found.problems.empty()) found.compared = 0;
  return found;
}

Comparison compare_replicas(const Plan& plan, bool all_must_answer) {
  std::vector<std::future<Comparison>> groups;
  groups.reserve(plan.cluster.groups.size());
  // A group may have retired since the run began.
  const config::Cluster now = newest_cluster(plan);
  for (size_t group = 0; group < plan.cluster.groups.size(); ++group) {
    if (group < now.groups.size() && now.groups[group].retired) continue;
    groups.push_back(std::async(std::launch::async, [&plan, group, all_must_answer] {
      return GroupComparison(plan, static_cast<GroupId>(group), all_must_answer).run();
    }));
  }
  Comparison all;
  for (std::future<Comparison>& group : groups) {
    const Comparison one = group.get();
    all.compared += one.compared;
    all.differ |= one.differ;
    all.left_out.insert(all.left_out.end(), one.left_out.begin(), one.left_out.end());
    all.problems.insert(all.problems.end(), one.problems.begin(), one.problems.end());
  }
  return all;
}

}  // namespace tessera::bench
