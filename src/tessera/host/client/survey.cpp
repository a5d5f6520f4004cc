#include "tessera/host/client/survey.h"

#include "tessera/host/net/poll.h"

namespace tessera::client {

void Survey::before(GroupId groups, std::optional<GroupId> named, std::function<void()> then) {
  if (!under_way_ && groups == 1) return then();
  groups_ = groups;
  if (named) next_named_.insert({*named, api::kHeir});
  next_.push_back(std::move(then));
  if (!under_way_) begin();
}

Duration Survey::patience_for(GroupId group) const {
  return named_.contains(group) ? kPatienceIfNamed : kPatience;
}

bool Survey::is_silent(GroupId group) const {
  const auto until = silent_until_.find({group, patience_for(group)});
  return until != silent_until_.end() && net::now() < until->second;
}

void Survey::begin() {
  under_way_ = true;
  waiting_ = std::exchange(next_, {});
  named_ = std::exchange(next_named_, {});
  unfit_.clear();
  unanswered_ = 1;
  for (GroupId group = 0; group < groups_; ++group) {
    if (is_silent(group)) {
      unfit_.push_back(group);
      continue;
    }
    ++unanswered_;
    const Duration patience = patience_for(group);
    submit_({.event = api::group_scope(group), .command = api::Locate{}, .timeout = patience},
            [this, group, patience](Reply&& reply) {
              const auto* located = reply.get<api::Located>();
              if (located == nullptr) silent_until_[{group, patience}] = net::now() + kSilenceLasts;
              if (located == nullptr || located->state != api::GroupState::kOpen)
                unfit_.push_back(group);
              count_answer();
            });
  }
  count_answer();
}

void Survey::count_answer() {
  if (--unanswered_ == 0) report();
}

void Survey::report() {
  if (is_silent(api::kHeir)) return finish();
  submit_({.command = api::AvoidGroups{unfit_}, .timeout = patience_for(api::kHeir)},
          [this](Reply&& /*reply*/) { finish(); });
}

void Survey::finish() {
  for (const auto& then : std::exchange(waiting_, {})) then();
  under_way_ = false;
  if (!next_.empty()) begin();
}

}  // namespace tessera::client
