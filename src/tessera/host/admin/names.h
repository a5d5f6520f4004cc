// A status as named numbers, for metrics and JSON.
#pragma once

#include "tessera/base/wait_histogram.h"
#include "tessera/host/admin/messages.h"

namespace tessera::admin {

std::string_view name_of(Role role);
// Such as "0.2.0 (1a2b3c4)".
std::string name_of(const Build& build);

// What a replica with a Report::awaited is waiting for, and how to end that.
std::string describe_wait(GroupId group, ReplicaId replica, const replica::Report& report);

struct Figure {
  std::string_view name;
  std::string_view help;
  uint64_t value = 0;
  bool cumulative = false;  // It counts from the start of the run.
};

std::vector<Figure> figures_of(const Status& status);

// One series of a Prometheus histogram, in seconds.
std::string metric_lines(std::string_view name, std::string_view labels,
                         const WaitHistogram& waits);

}  // namespace tessera::admin
