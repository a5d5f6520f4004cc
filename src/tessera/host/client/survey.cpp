#include "tessera/host/client/survey.h"

#include "tessera/host/net/poll.h"

namespace tessera::client {

void Survey::before(GroupId groups, std::optional<GroupId> named, Duration timeout, Then then) {
  if (!under_way_ && groups == 1) return then({.surveyed = groups}, std::nullopt);
  groups_ = groups;
  next_.push_back({named, timeout, std::move(then)});
  if (!under_way_) begin();
}

void Survey::note_poll() {
  if (!under_way_) return;
  const Instant before = std::exchange(polled_, net::now());
  listened_ += std::min(polled_ - before, 2 * kPollGap);
}

bool Survey::is_named(GroupId group) const {
  return std::ranges::any_of(waiting_, [&](const Waiter& waiter) { return waiter.named == group; });
}

void Survey::begin() {
  under_way_ = true;
  polled_ = net::now();
  waiting_ = std::exchange(next_, {});
  report_ = {.surveyed = groups_};
  unanswered_ = 1;
  for (GroupId group = 0; group < groups_; ++group) ask(group);
  count_answer();
}

Duration Survey::patience_for(GroupId group) const {
  // No event can be created without it.
  if (group == api::kHeir) return std::ranges::min_element(waiting_, {}, &Waiter::timeout)->timeout;
  return is_named(group) ? kPatienceIfNamed : kPatience;
}

void Survey::ask(GroupId group) {
  const Duration patience = patience_for(group);
  if (group != api::kHeir && net::now() < silent_until_[{group, patience}])
    return report_.groups.push_back(group);
  ++unanswered_;
  ask_until(group, patience, listened_ + patience, patience);
}

void Survey::ask_until(GroupId group, Duration patience, Duration until, Duration timeout) {
  const auto follow = [this, group, patience, until, timeout, asked = net::now(),
                       before = listened_](Reply&& reply) {
    const auto* located = reply.get<api::Located>();
    // A new group is accepted within moments, unless it cannot reach group 0.
    const bool waits =
        located != nullptr && (located->state == api::GroupState::kWaiting ||
                               std::ranges::any_of(located->places, &api::Elsewhere::underway));
    if (waits && listened_ < until) return ask_until(group, patience, until, timeout);
    if (reply.cause == Cause::kTimedOut && group != api::kHeir && listened_ + kPollGap < until) {
      // The caller did not poll for a while, and may do so again.
      const Duration unheeded = net::now() - asked - (listened_ - before);
      return ask_until(group, patience, until, until - listened_ + 2 * unheeded);
    }
    // A call that was shed says nothing of the group, so it refuses no creation.
    const bool may_be_open = reply.cause == Cause::kShed && is_named(group);
    if (located != nullptr ? waits || located->state != api::GroupState::kOpen : !may_be_open)
      report_.groups.push_back(group);
    if (group == api::kHeir && !reply.result) {
      failure_ = std::move(reply);
    } else if (reply.cause == Cause::kTimedOut) {
      silent_until_[{group, patience}] = net::now() + kSilenceLasts;
    }
    count_answer();
  };
  // A group of format 3 shows its wait only in what it says of an event, so it is asked for one.
  const api::Locate unborn{{api::event_id(api::serial_of(UINT64_MAX), group)}};
  submit_({.event = api::group_scope(group), .command = unborn, .timeout = timeout}, follow);
}

void Survey::count_answer() {
  if (--unanswered_ > 0) return;
  if (failure_) return finish();
  // The catalogue would choose among them all, and only group 0 is known to be there.
  const bool must_choose =
      !std::ranges::all_of(waiting_, [](const Waiter& waiter) { return waiter.named.has_value(); });
  if (must_choose && report_.groups.size() == report_.surveyed)
    std::erase(report_.groups, api::kHeir);
  submit_({.command = report_, .timeout = patience_for(api::kHeir)}, [this](Reply&& reply) {
    if (!reply.result) failure_ = std::move(reply);
    finish();
  });
}

void Survey::finish() {
  const Duration waited = patience_for(api::kHeir);
  const std::optional<Reply> failure = std::exchange(failure_, std::nullopt);
  ptrdiff_t kept = 0;
  for (Waiter& waiter : std::exchange(waiting_, {})) {
    if (failure && failure->cause == Cause::kTimedOut && waiter.timeout > waited) {
      waiter.timeout -= waited;
      next_.insert(next_.begin() + kept++, std::move(waiter));
    } else {
      waiter.then(report_, failure);
    }
  }
  under_way_ = false;
  if (!next_.empty()) begin();
}

}  // namespace tessera::client
