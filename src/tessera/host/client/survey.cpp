#include "tessera/host/client/survey.h"

#include "tessera/host/net/poll.h"

namespace tessera::client {

void Survey::before(GroupId groups, std::function<void()> then) {
  const bool recent = groups == groups_ && net::now() < made_ + kLasts;
  if (waiting_.empty() && (groups == 1 || recent)) return then();
  waiting_.push_back(std::move(then));
  if (waiting_.size() > 1) return;
  unanswered_ = groups_ = groups;
  unfit_.clear();
  for (GroupId group = 0; group < groups; ++group) {
    submit_({.event = api::group_scope(group), .command = api::Locate{}, .timeout = kPatience},
            [this, group](Reply&& reply) {
              const auto* located = reply.get<api::Located>();
              if (group == api::kHeir) catalogue_answers_ = located != nullptr;
              if (located == nullptr || located->state != api::GroupState::kOpen)
                unfit_.push_back(group);
              if (--unanswered_ == 0) report();
            });
  }
}

void Survey::report() {
  if (!catalogue_answers_) return finish();
  submit_({.command = api::AvoidGroups{unfit_}, .timeout = kPatience},
          [this](Reply&& /*reply*/) { finish(); });
}

void Survey::finish() {
  made_ = net::now();
  for (const auto& then : std::exchange(waiting_, {})) then();
}

}  // namespace tessera::client
