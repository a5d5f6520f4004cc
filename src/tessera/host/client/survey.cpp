#include "tessera/host/client/survey.h"

#include "tessera/host/net/poll.h"

namespace tessera::client {

void Survey::before(GroupId groups, std::optional<GroupId> named, Duration timeout, Then then) {
  if (!under_way_ && groups == 1) return then(groups, std::nullopt);
  groups_ = groups;
  next_.push_back({named, timeout, std::move(then)});
  if (!under_way_) begin();
}

void Survey::begin() {
  under_way_ = true;
  waiting_ = std::exchange(next_, {});
  report_ = {.surveyed = groups_};
  unanswered_ = 1;
  for (GroupId group = 0; group < groups_; ++group) ask(group);
  count_answer();
}

Duration Survey::patience_for(GroupId group) const {
  // No event can be created without it.
  if (group == api::kHeir) return std::ranges::min_element(waiting_, {}, &Waiter::timeout)->timeout;
  const auto names_it = [&](const Waiter& waiter) { return waiter.named == group; };
  return std::ranges::any_of(waiting_, names_it) ? kPatienceIfNamed : kPatience;
}

void Survey::ask(GroupId group) {
  const Duration patience = patience_for(group);
  if (group != api::kHeir && net::now() < silent_until_[{group, patience}])
    return report_.groups.push_back(group);
  ++unanswered_;
  ask_until(group, patience, net::now() + patience);
}

void Survey::ask_until(GroupId group, Duration patience, Instant deadline) {
  submit_({.event = api::group_scope(group), .command = api::Locate{}, .timeout = patience},
          [this, group, patience, deadline](Reply&& reply) {
            const auto* located = reply.get<api::Located>();
            // A new group is accepted within moments, unless it cannot reach group 0.
            if (located != nullptr && located->state == api::GroupState::kWaiting &&
                net::now() < deadline)
              return ask_until(group, patience, deadline);
            if (located == nullptr || located->state != api::GroupState::kOpen)
              report_.groups.push_back(group);
            if (located == nullptr && group != api::kHeir) {
              silent_until_[{group, patience}] = net::now() + kSilenceLasts;
            } else if (!reply.result) {
              failure_ = std::move(reply);
            }
            count_answer();
          });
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
      waiter.then(report_.surveyed, failure);
    }
  }
  under_way_ = false;
  if (!next_.empty()) begin();
}

}  // namespace tessera::client
