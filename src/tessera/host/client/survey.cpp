#include "tessera/host/client/survey.h"

#include "tessera/host/net/poll.h"

namespace tessera::client {

void Survey::before(GroupId groups, std::function<void()> then) {
  if (!under_way_ && groups == 1) return then();
  groups_ = groups;
  next_.push_back(std::move(then));
  if (!under_way_) begin();
}

void Survey::begin() {
  under_way_ = true;
  waiting_ = std::exchange(next_, {});
  unfit_.clear();
  unanswered_ = 1;
  for (GroupId group = 0; group < groups_; ++group) {
    if (net::now() < silent_until_[group]) {
      unfit_.push_back(group);
      continue;
    }
    ++unanswered_;
    submit_({.event = api::group_scope(group), .command = api::Locate{}, .timeout = kPatience},
            [this, group](Reply&& reply) {
              const auto* located = reply.get<api::Located>();
              if (located == nullptr) silent_until_[group] = net::now() + kSilenceLasts;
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
  if (net::now() < silent_until_[api::kHeir]) return finish();
  submit_({.command = api::AvoidGroups{unfit_}, .timeout = kPatience},
          [this](Reply&& /*reply*/) { finish(); });
}

void Survey::finish() {
  for (const auto& then : std::exchange(waiting_, {})) then();
  under_way_ = false;
  if (!next_.empty()) begin();
}

}  // namespace tessera::client
