#pragma once

#include "tessera/host/client/request.h"

namespace tessera::client {

// Before an event is placed, finds the groups that are down or are being emptied, and tells the
// catalogue. It cannot see that by itself.
class Survey {
 public:
  using Submit = std::function<void(Request, Callback)>;

  // Longer than a change of leader.
  static constexpr Duration kPatience = 1s;
  static constexpr Duration kLasts = 1s;

  explicit Survey(Submit submit) : submit_(std::move(submit)) {}

  // Calls `then` once the catalogue has a recent one, or cannot be given it. Calls keep their
  // order.
  void before(GroupId groups, std::function<void()> then);

 private:
  void report();
  void finish();

  Submit submit_;
  std::vector<std::function<void()>> waiting_;
  Instant made_ = Instant::min();
  GroupId groups_ = 0;
  size_t unanswered_ = 0;
  bool catalogue_answers_ = false;
  std::vector<GroupId> unfit_;
};

}  // namespace tessera::client
