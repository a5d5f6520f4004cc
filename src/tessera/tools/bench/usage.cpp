#include "tessera/tools/bench/usage.h"

#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/counting.h"

namespace tessera::bench {

void UsageBook::set_baseline(admin::Target target, const admin::Status& status) {
  const std::lock_guard lock(mutex_);
  Replica& replica = replicas_[target];
  replica.processes[status.run] = {status.host, status.host};
  replica.lives[{status.run, status.incarnation}] = {status.report.counters,
                                                     status.report.counters};
  oldest_format_ = std::min(oldest_format_.value_or(UINT8_MAX), status.report.format);
  replica.term = {status.report.term, status.report.term};
}

void UsageBook::add(admin::Target target, const admin::Status& status) {
  const std::lock_guard lock(mutex_);
  if (closed_) return;
  Replica& replica = replicas_[target];
  if (replica.processes.empty()) replica.term.baseline = status.report.term;
  replica.term.latest = std::max(replica.term.latest, status.report.term);
  if (const Term term = status.report.term; term > replica.term.baseline) {
    const Election first_seen{target.group, term, net::now()};
    Election& election = elections_.try_emplace({target.group, term}, first_seen).first->second;
    if (status.report.leader != kNoReplica) election.leader = status.report.leader;
  }
  admin::HostCounters& host = replica.processes[status.run].latest;
  host = combine_fields(host, status.host, std::ranges::max);
  Counters& counters = replica.lives[{status.run, status.incarnation}].latest;
  counters = combine_fields(counters, status.report.counters, std::ranges::max);
}

void UsageBook::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
}

uint8_t UsageBook::oldest_format() const {
  const std::lock_guard lock(mutex_);
  return oldest_format_.value_or(kOldestFormat);
}

std::vector<ReplicaUsage> UsageBook::usage() const {
  const std::lock_guard lock(mutex_);
  std::vector<ReplicaUsage> all;
  for (const auto& [target, replica] : replicas_) {
    ReplicaUsage usage{.target = target, .restarts = replica.processes.size() - 1};
    usage.terms =
        static_cast<uint64_t>(replica.term.latest) - static_cast<uint64_t>(replica.term.baseline);
    uint64_t peak_memory_bytes = 0;
    for (const auto& [run, host] : replica.processes) {
      add_fields(usage.host, combine_fields(host.latest, host.baseline, std::minus{}));
      peak_memory_bytes = std::max(peak_memory_bytes, host.latest.peak_memory_bytes);
    }
    uint64_t stall_us = 0;
    for (const auto& [life, counters] : replica.lives) {
      const Counters grown = combine_fields(counters.latest, counters.baseline, std::minus{});
      add_fields(usage.counters, grown);
      if (grown.longest_transfer_stall_us == 0) continue;
      stall_us = std::max(stall_us, counters.latest.longest_transfer_stall_us);
    }
    usage.host.peak_memory_bytes = peak_memory_bytes;
    usage.counters.longest_transfer_stall_us = stall_us;
    all.push_back(usage);
  }
  return all;
}

std::vector<Election> UsageBook::elections() const {
  const std::lock_guard lock(mutex_);
  std::vector<Election> all;
  all.reserve(elections_.size());
  for (const auto& [key, election] : elections_) all.push_back(election);
  return all;
}

std::optional<double> payload_copies(const std::vector<ReplicaUsage>& replicas) {
  // Each replica of a group counts the same payloads as ordered, but one that restarts counts some
  // twice, and one that takes a snapshot skips some. So go by the one that was disturbed least.
  const auto trust = [](const ReplicaUsage& replica) {
    return std::pair(-static_cast<int64_t>(replica.restarts), replica.counters.payloads_ordered);
  };
  std::map<GroupId, const ReplicaUsage*> witnesses;
  double logged = 0;
  for (const ReplicaUsage& replica : replicas) {
    logged += replica.counters.payloads_logged;
    const ReplicaUsage*& witness = witnesses[replica.target.group];
    if (witness == nullptr || trust(replica) > trust(*witness)) witness = &replica;
  }
  double ordered = 0;
  for (const auto& [group, witness] : witnesses) ordered += witness->counters.payloads_ordered;
  if (ordered == 0) return std::nullopt;
  return logged / ordered;
}

}  // namespace tessera::bench
