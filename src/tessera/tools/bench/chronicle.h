#pragma once

#include <map>

#include "tessera/host/client/client.h"
#include "tessera/tools/bench/plan.h"
#include "tessera/tools/check/checker.h"

namespace tessera::bench {

// Asks the groups what the check cannot see in their answers: which events moved, and when holds
// stood still.
class Chronicle {
 public:
  // Events before `first` are left out.
  Chronicle(const Plan& plan, api::EventId first) : plan_(plan), first_(first) {}

  // Keeps asking until it is stopped, since a group that retires takes its lists with it.
  void watch(const std::stop_token& stop);
  // Its arrivals are oldest first. Throws std::runtime_error if a group does not answer within the
  // plan's patience.
  check::Background finish(std::span<const api::EventId> events);

 private:
  // Groups may have come and gone since the run began.
  std::vector<GroupId> live_groups();
  // Takes what is new. False if the group does not answer.
  bool read(GroupId group, Duration timeout);

  const Plan& plan_;
  api::EventId first_;
  std::optional<client::Client> client_;
  size_t clients_groups_ = 0;
  std::map<GroupId, api::ReadGroup> next_;
  bool met_format_3_ = false;  // In any group, which may have switched since.
  check::Background found_;
};

}  // namespace tessera::bench
