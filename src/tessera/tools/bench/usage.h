#pragma once

#include <map>
#include <mutex>

#include "tessera/host/admin/client.h"

namespace tessera::bench {

// What one replica did during the load, over all its restarts.
struct ReplicaUsage {
  admin::Target target;
  Counters counters;         // longest_transfer_stall_us is the greatest, not a sum.
  admin::HostCounters host;  // So is peak_memory_bytes.
  uint64_t restarts = 0;
  uint64_t terms = 0;  // How far its term rose.
};

// A term that began during the load, as the samples first showed it.
struct Election {
  GroupId group = 0;
  Term term{};
  Instant seen;
  ReplicaId leader = kNoReplica;  // Unless no sample showed one.
};

// Adds up samples of counters that start again with each process. Thread-safe, and the samples
// after the baseline may come in any order.
class UsageBook {
 public:
  // What was counted before this sample is no part of the run.
  void set_baseline(admin::Target target, const admin::Status& status);
  void add(admin::Target target, const admin::Status& status);
  // Later samples are ignored.
  void close();

  // For every replica that has given a sample, in order.
  [[nodiscard]] std::vector<ReplicaUsage> usage() const;

  // The lowest in any baseline, or kOldestFormat if there was none.
  [[nodiscard]] uint8_t oldest_format() const;

  // By group and term. A term that ended between two samples is missing.
  [[nodiscard]] std::vector<Election> elections() const;

 private:
  template <class T>
  struct Growth {
    T baseline{};
    T latest{};
  };
  struct Replica {
    std::map<Run, Growth<admin::HostCounters>> processes;
    std::map<std::pair<Run, Incarnation>, Growth<Counters>> lives;
    Growth<Term> term;
  };

  mutable std::mutex mutex_;
  std::map<admin::Target, Replica> replicas_;
  std::map<std::pair<GroupId, Term>, Election> elections_;
  std::optional<uint8_t> oldest_format_;
  bool closed_ = false;
};

// The mean number of replicas that logged each payload. Absent if there were no payloads.
std::optional<double> payload_copies(const std::vector<ReplicaUsage>& replicas);

}  // namespace tessera::bench
