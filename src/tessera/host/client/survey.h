#pragma once

#include <map>

#include "tessera/host/client/request.h"

namespace tessera::client {

// Before an event is placed, finds the groups that are down or are not open, and tells the
// catalogue. It cannot see that by itself.
class Survey {
 public:
  using Submit = std::function<void(Request, Callback)>;
  // Given the report, and group 0's reply if that could not be told. The event must not be placed
  // then.
  using Then = std::function<void(const api::AvoidGroups& report, std::optional<Reply> failure)>;

  // Longer than a change of leader.
  static constexpr Duration kPatience = 1s;
  // For a group that was named, since its silence refuses the creation. A group with slow disks and
  // a queue can take seconds.
  static constexpr Duration kPatienceIfNamed = 5s;
  // A group that was silent is not asked again for this long.
  static constexpr Duration kSilenceLasts = 1s;

  explicit Survey(Submit submit) : submit_(std::move(submit)) {}

  // Calls `then` once the catalogue has one that began after this call, or has been silent for
  // `timeout`. Calls that succeed keep their order.
  void before(GroupId groups, std::optional<GroupId> named, Duration timeout, Then then);

  // A group is silent only for as long as the client listens. So while a survey is under way, the
  // client says when it polls, and does so again by `due`.
  void note_poll();
  [[nodiscard]] Instant due() const { return under_way_ ? polled_ + kPollGap : kNever; }

 private:
  static constexpr Duration kPollGap = 50ms;

  struct Waiter {
    std::optional<GroupId> named;
    Duration timeout;
    Then then;
  };

  void begin();
  [[nodiscard]] Duration patience_for(GroupId group) const;
  void ask(GroupId group);
  // `until` is a value of `listened_`.
  void ask_until(GroupId group, Duration patience, Duration until, Duration timeout);
  [[nodiscard]] bool is_named(GroupId group) const;
  void count_answer();
  void finish();

  Submit submit_;
  std::vector<Waiter> waiting_;
  std::vector<Waiter> next_;  // They came while one was under way.
  std::map<std::pair<GroupId, Duration>, Instant> silent_until_;  // By how long it was given.
  GroupId groups_ = 0;
  size_t unanswered_ = 0;
  bool under_way_ = false;
  Instant polled_;
  Duration listened_{};  // The time of all surveys, but for long gaps between polls.
  api::AvoidGroups report_;
  std::optional<Reply> failure_;
};

}  // namespace tessera::client
