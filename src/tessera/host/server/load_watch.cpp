#include "tessera/host/server/load_watch.h"

namespace tessera::server {
namespace {

// A dead replica holds each look up for all its time, and a far one needs more than a period.
constexpr uint64_t kLooksPerPatientOne = 8;

}  // namespace

void LoadWatch::follow_file() {
  config::Cluster cluster = options_.cluster;
  cluster.groups = whereabouts_.groups();
  if (admin_ && admin_->cluster().groups == cluster.groups) return;
  leaders_.resize(cluster.groups.size());
  admin_ = std::make_unique<admin::Client>(std::move(cluster), whereabouts_.keys());
}

balance::Loads LoadWatch::look() {
  follow_file();
  std::vector<admin::Target> asked = admin_->all_targets();
  const auto has_leader = [&](admin::Target target) {
    return leaders_[target.group].id != kNoReplica;
  };
  std::erase_if(asked, [&](admin::Target target) {
    return has_leader(target) && leaders_[target.group].id != target.replica;
  });
  const bool patient =
      std::ranges::all_of(asked, has_leader) || ++looks_ % kLooksPerPatientOne == 0;
  const auto answers =
      admin_->call_all(asked, admin::GetStatus{},
                       patient ? admin::Client::kDefaultTimeout : balance::Balancer::kPeriod);

  const std::vector<Leader> before = std::exchange(leaders_, std::vector<Leader>(leaders_.size()));
  balance::Loads reports(leaders_.size());
  for (size_t at = 0; at < asked.size(); ++at) {
    const std::optional<admin::Status>& status = answers[at].value;
    if (!status || !status->report.ready) continue;
    const GroupId group = asked[at].group;
    admin_->follow(group, status->report.membership);
    if (status->report.role != Role::kLeader) continue;
    leaders_[group] = {asked[at].replica, status->report.term};
    if (before[group].term != status->report.term) continue;
    reports[group] = status->load;
  }
  return reports;
}

}  // namespace tessera::server
