#pragma once

#include <map>
#include <set>

#include "tessera/host/client/request.h"

namespace tessera::client {

// Before an event is placed, finds the groups that are down or are being emptied, and tells the
// catalogue. It cannot see that by itself.
class Survey {
 public:
  using Submit = std::function<void(Request, Callback)>;

  // Longer than a change of leader.
  static constexpr Duration kPatience = 1s;
  // For a group that was named, since its silence refuses the creation, and for the catalogue that
  // must hear of it. A group with slow disks and a queue can take seconds.
  static constexpr Duration kPatienceIfNamed = 5s;
  // A group that was silent is not asked again for this long.
  static constexpr Duration kSilenceLasts = 1s;

  explicit Survey(Submit submit) : submit_(std::move(submit)) {}

  // Calls `then` once the catalogue has one that began after this call, or cannot be given it.
  // Calls keep their order.
  void before(GroupId groups, std::optional<GroupId> named, std::function<void()> then);

 private:
  void begin();
  [[nodiscard]] Duration patience_for(GroupId group) const;
  [[nodiscard]] bool is_silent(GroupId group) const;
  void count_answer();
  void report();
  void finish();

  Submit submit_;
  std::vector<std::function<void()>> waiting_;
  std::vector<std::function<void()>> next_;  // They came while one was under way.
  std::set<GroupId> named_;
  std::set<GroupId> next_named_;
  std::map<std::pair<GroupId, Duration>, Instant> silent_until_;  // By how long it was given.
  GroupId groups_ = 0;
  size_t unanswered_ = 0;
  bool under_way_ = false;
  std::vector<GroupId> unfit_;
};

}  // namespace tessera::client
