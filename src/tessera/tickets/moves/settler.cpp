#include "tessera/tickets/moves/settler.h"

namespace tessera::moves {
namespace {

// Well over a change of leader.
constexpr Duration kSettlerTimeout = 3s;
constexpr Duration kPauseAfterSilence = 300ms;
constexpr Duration kPauseAfterChange = 10ms;
// With their digests, so many fit a body of the usual size.
constexpr size_t kItemsPerStep = 1000;

// Calls `add` with each page of the items.
template <class Item, class Add>
void in_pages(const std::vector<Item>& items, Add add) {
  for (auto first = items.begin(); first != items.end();) {
    const auto end = first + std::min<ptrdiff_t>(kItemsPerStep, items.end() - first);
    add(std::vector<Item>(std::exchange(first, end), end));
  }
}

}  // namespace

Instant Settler::poll(const Agenda& agenda, Instant now) {
  if (const std::optional<Duration> pause = std::exchange(pause_, {})) due_ = now + *pause;
  began_ = std::min(began_, now);
  if (round_) return kNever;
  if (now < due_) return due_;
  round_ = std::make_shared<Sitting>(Sitting{agenda.pass});
  // Its own group comes first, and tells it of the loss.
  round_->survey.groups[group_];
  bar();
  return kNever;
}

void Settler::give_up(Duration pause) {
  round_ = nullptr;
  pause_ = pause;
}

void Settler::send(GroupId to, const Step& step, std::function<bool(ByteView)> then) {
  round_->awaited.insert(to);
  ports_.send(to, {.pass = round_->pass, .step = encode(step), .losses = round_->survey.losses},
              kSettlerTimeout,
              [this, weak = std::weak_ptr(round_), to,
               then = std::move(then)](const std::optional<api::StepTaken>& answer) {
                const std::shared_ptr<Sitting> round = weak.lock();
                if (!round) return;
                if (!answer) {
                  silent_ = to;
                  return give_up(kPauseAfterSilence);
                }
                if (silent_ == to) silent_.reset();
                round->awaited.erase(to);
                if (answer->problem != api::MoveProblem::kNone) return give_up(kPauseAfterChange);
                if (!then(answer->answer)) give_up(kPauseAfterSilence);
              });
}

void Settler::bar() {
  round_->accounts.clear();
  for (const auto& [group, member] : round_->survey.groups) {
    send(group, Bar{round_->survey.count}, [this, from = group](ByteView answer) {
      std::optional<Account> account = decode<Account>(answer);
      if (!account) return false;
      round_->accounts[from] = std::move(*account);
      if (round_->awaited.empty()) on_accounts();
      return true;
    });
  }
}

Survey Settler::survey() const {
  const std::map<GroupId, Account>& accounts = round_->accounts;
  Survey next{.losses = round_->survey.losses, .groups = {{group_, {}}, {api::kHeir, {}}}};
  for (const auto& [group, account] : accounts) {
    for (const api::Loss& loss : account.losses) api::add_loss(next.losses, loss);
    next.count = std::max(next.count, account.roster.count);
  }
  // Group 0 comes next, since it knows which groups need not answer.
  if (!accounts.contains(api::kHeir)) return next;
  const Account& heir = accounts.at(api::kHeir);
  while (ports_.names_of(next.count)) ++next.count;
  next.given_up = heir.roster.is_gone(group_);
  for (GroupId group = 0; group < next.count; ++group) {
    const bool accepted = std::ranges::count(heir.roster.begun, group) > 0;
    if (!next.groups.contains(group)) {
      const bool has_nothing =
          !accepted && !heir.unsettled && heir.first_waiting && group >= *heir.first_waiting;
      if (heir.roster.is_gone(group) || has_nothing) continue;
      // The cluster file's word stands only if group 0 has closed the group, or may have.
      const bool may_be_closed =
          heir.unsettled || std::ranges::count(heir.roster.closed, group) > 0;
      if (may_be_closed && ports_.names_of(group) == std::vector<std::string>()) {
        next.retired.push_back(group);
        continue;
      }
    }
    std::optional<Survey::Member>& member = next.groups[group];
    if (const auto found = accounts.find(group); found != accounts.end())
      member = {found->second.unsettled, found->second.closed, found->second.waits && !accepted};
  }
  return next;
}

// The stakes count only if all groups had barred all losses before they were read, and no group
// has settled, closed or joined since.
void Settler::on_accounts() {
  Sitting& round = *round_;
  // Another settler has finished.
  if (!round.accounts.at(group_).unsettled) return give_up(kPauseAfterSilence);
  for (const auto& [group, account] : round.accounts) {
    for (const api::GroupNames& names : account.groups) {
      if (!names.replicas.empty() && !ports_.names_of(names.group)) ports_.learn(names);
    }
  }
  if (Survey next = survey(); next != round.survey) {
    round.survey = std::move(next);
    round.stakes.reset();
    return bar();
  }
  if (round.stakes) return rule();
  round.stakes.emplace();
  for (const auto& [group, member] : round.survey.groups) read(group, 0);
}

void Settler::read(GroupId group, api::EventId after) {
  send(group, ReadStakes{after}, [this, group](ByteView answer) {
    std::optional<StakePage> page = decode<StakePage>(answer);
    if (!page || !round_->stakes) return false;
    std::ranges::move(page->stakes, std::back_inserter(*round_->stakes));
    if (page->through) read(group, *page->through);
    if (round_->awaited.empty()) bar();
    return true;
  });
}

void Settler::rule() {
  Sitting& round = *round_;
  const Plan plan = plan_settlement(group_, round.survey,
                                    std::exchange(round.stakes, {}).value_or(std::vector<Stake>()));
  const auto add = [&](GroupId to, Step step) { round.steps.emplace_back(to, std::move(step)); };
  // The findings come first, since a later round cannot tell what this one has mended.
  in_pages(plan.findings, [&](auto page) { add(group_, Report{std::move(page)}); });
  for (const auto& [birthplace, events] : plan.reminders)
    in_pages(events, [&, to = birthplace](auto page) { add(to, Redirect{std::move(page)}); });
  for (const auto& [home, revivals] : plan.revivals)
    in_pages(revivals, [&, to = home](auto page) { add(to, Revive{plan.epoch, std::move(page)}); });
  in_pages(plan.redirections, [&](auto page) { add(group_, Redirect{std::move(page)}); });
  in_pages(plan.relistings, [&](auto page) { add(api::kHeir, Relist{std::move(page)}); });
  if (plan.reopen) add(group_, *plan.reopen);
  round.reopens = plan.reopen.has_value();
  take_next_step();
}

void Settler::take_next_step() {
  if (round_->steps.empty()) {
    if (!round_->reopens) give_up(kPauseAfterChange);
    return;
  }
  const auto [to, step] = std::move(round_->steps.front());
  round_->steps.pop_front();
  send(to, step, [this](ByteView /*answer*/) {
    take_next_step();
    return true;
  });
}

}  // namespace tessera::moves
