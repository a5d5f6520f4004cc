#include "tessera/tickets/routing/router.h"

#include <boost/mp11/algorithm.hpp>

#include "tessera/base/codec.h"
#include "tessera/base/hooks.h"
#include "tessera/base/prefetch.h"
#include "tessera/replication/wire/strand.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"

namespace tessera::routing {
namespace {

using channel::Ending;

constexpr uint8_t kElsewhereTag = boost::mp11::mp_find<api::Result, api::Elsewhere>::value;
constexpr Duration kAskTimeout = 2s;
constexpr Duration kLongestAskGap = 100ms;
constexpr Duration kLeastSearchGap = 20ms;
// Each try of a write is logged, payload and all.
constexpr Duration kLeastRetryGap = 250ms;
constexpr Duration kLongestRetryGap = 1s;
constexpr size_t kParkedCallBytes = 200;
// Tickets mostly come in a row, and end so too.
constexpr uint32_t kTicketsAhead = 3;

template <class T>
std::optional<T> result_in(const channel::Completion& completion) {
  const auto result = decode<api::Result>(completion.result);
  const T* typed = result ? std::get_if<T>(&*result) : nullptr;
  return typed != nullptr ? std::optional(*typed) : std::nullopt;
}

// A group runs a request whose place on a strand a copy has taken only if it is sent as new.
bool may_be_new_after_all(const channel::Completion& answer) {
  return !answer.call->new_id && wire::is_on_strand(answer.call->id) &&
         result_in<api::Status>(answer) == api::Status::kIdReused;
}

size_t bytes_of(const channel::Call& call) {
  return call.command.size() + call.payload.size() + kParkedCallBytes;
}

Duration search_gap(Duration so_far) {
  return std::clamp<Duration>(so_far / 2, Router::kSilence, Router::kLongestSearchGap);
}

}  // namespace

api::Elsewhere Router::home_of(api::EventId scope) const {
  const auto found = homes_.empty() ? homes_.end() : homes_.find(api::tenant_of(scope));
  return found != homes_.end() ? found->second.place : api::Elsewhere{api::group_of(scope)};
}

Router::Group* Router::reach(GroupId& group) {
  channel::Channel* found = channels_.find(group);
  if (found == nullptr && channels_.is_retired(group)) found = channels_.find(group = api::kHeir);
  if (found == nullptr) return nullptr;
  if (group >= groups_.size()) groups_.resize(group + 1);
  groups_[group].channel = found;
  return &groups_[group];
}

bool Router::can_reach(api::EventId scope) {
  const GroupId birthplace = api::group_of(scope);
  return channels_.find(birthplace) != nullptr ||
         (!api::is_group_scope(scope) && channels_.is_retired(birthplace));
}

void Router::submit(uint32_t ticket, channel::Call&& call, Instant now) {
  now_ = now;
  if (ticket + kTicketsAhead >= open_.size()) open_.resize(ticket + kTicketsAhead + 1);
  prefetch(&open_[ticket + kTicketsAhead]);
  open_[ticket] = {call.scope, call.deadline, now};
  dispatch(ticket, std::move(call));
}

void Router::dispatch(uint32_t ticket, channel::Call&& call) {
  stirred_ = true;
  Open& open = open_[ticket];
  const api::Elsewhere home = home_of(open.scope);
  Group* group = reach(open.group = home.group);
  if (group == nullptr || home.underway || (!waits_.empty() && waits_.contains(open.scope))) {
    return park(ticket, std::move(call));
  }
  if (group->open++ == 0) group->heard = group->silent ? now_ - kSilence : now_;
  if (group->silent) group->has_news |= !group->sought.contains(open.scope);
  open.in_channel = true;
  call.done = [this, ticket](const channel::Completion& completion) { on_end(ticket, completion); };
  group->channel->submit(std::move(call), now_);
}

void Router::park(uint32_t ticket, channel::Call call) {
  TESSERA_MARK("call waits for its event");
  stirred_ = true;
  if (parked_bytes_ > (call.urgent ? 2 : 1) * kMaxParkedBytes) return shed_.push_back(ticket);
  const auto [entry, is_new] = waits_.try_emplace(call.scope);
  Wait& wait = entry->second;
  if (is_new) wait = {.began = now_, .ask_due = now_, .search_due = now_ + kSilence};
  wait.deadline = std::min(wait.deadline, call.deadline);
  parked_bytes_ += bytes_of(call);
  wait.calls.emplace_back(ticket, std::move(call));
}

void Router::put_off(uint32_t ticket, channel::Call call) {
  stirred_ = true;
  if (parked_bytes_ > (call.urgent ? 2 : 1) * kMaxParkedBytes) return shed_.push_back(ticket);
  const Duration gap =
      std::clamp<Duration>(now_ - open_[ticket].submitted, kLeastRetryGap, kLongestRetryGap);
  const Instant due = std::min(now_ + gap, call.deadline);
  parked_bytes_ += bytes_of(call);
  put_off_.emplace(due, std::pair(ticket, std::move(call)));
}

void Router::resume_put_off(Instant due) {
  while (!put_off_.empty() && put_off_.begin()->first <= due) {
    auto [ticket, call] = std::move(put_off_.extract(put_off_.begin()).mapped());
    parked_bytes_ -= bytes_of(call);
    if (closed_ || call.deadline <= now_) {
      end(ticket, {.ending = closed_ ? Ending::kClosed : Ending::kTimedOut});
    } else {
      dispatch(ticket, std::move(call));
    }
  }
}

void Router::end(uint32_t ticket, channel::Completion completion) {
  completion.sent |= open_[ticket].sent;
  listener_(ticket, completion, open_[ticket].group);
}

void Router::hear(GroupId group) {
  Group& heard = groups_[group];
  heard.heard = now_;
  if (std::exchange(heard.silent, false)) heard.sought.clear();
}

void Router::on_end(uint32_t ticket, const channel::Completion& completion) {
  prefetch(&open_[ticket + kTicketsAhead]);
  Open& open = open_[ticket];
  open.in_channel = false;
  --groups_[open.group].open;
  const bool answered = completion.ending == Ending::kAnswered;
  if (answered) hear(open.group);
  std::optional<api::Elsewhere> place;
  if (answered && !completion.result.empty() && completion.result[0] == kElsewhereTag) {
    place = result_in<api::Elsewhere>(completion);
  }
  const bool recalled = completion.ending == Ending::kTimedOut && now_ < open.deadline;
  const bool as_new = answered && may_be_new_after_all(completion);
  if (!place && !recalled && !as_new) return end(ticket, completion);

  open.sent |= completion.sent;
  channel::Call call = *completion.call;
  call.deadline = open.deadline;
  call.new_id |= as_new;
  if (place) learn(open.scope, *place);
  GroupId next = home_of(open.scope).group;
  reach(next);
  if (!place || next != open.group) return dispatch(ticket, std::move(call));
  // A Locate would only confirm that, and release the call at once.
  if (place->group == open.group && !place->underway) return put_off(ticket, std::move(call));
  park(ticket, std::move(call));
}

bool Router::learn(api::EventId event, api::Elsewhere place, Instant asked) {
  const auto age = [](api::Elsewhere at) { return std::pair(at.epoch, !at.underway); };
  const api::Elsewhere known = home_of(event);
  if (age(place) <= age(known)) {
    const auto found = homes_.find(api::tenant_of(event));
    if (age(place) == age(known) && place.group == known.group) return false;
    if (found == homes_.end() || asked <= found->second.learned) return false;
  }
  homes_[api::tenant_of(event)] = {place, now_};
  if (on_move) on_move(api::tenant_of(event), place);
  return true;
}

void Router::ask(GroupId group, std::vector<api::EventId> events, bool is_search) {
  channel::Call call{.scope = api::group_scope(group),
                     .command = encode(api::Command{api::Locate{events}}),
                     .urgent = true,
                     .deadline = now_ + kAskTimeout};
  call.done = [this, group, is_search, asked = now_,
               events = std::move(events)](const channel::Completion& completion) {
    if (closed_) return;
    stirred_ = true;
    if (const auto wait = waits_.find(events.front()); !is_search && wait != waits_.end()) {
      wait->second.ask_due =
          now_ + std::min<Duration>((now_ - wait->second.began) / 8, kLongestAskGap);
    }
    const auto located = result_in<api::Located>(completion);
    if (located && located->places.size() == events.size())
      on_located(group, events, *located, asked);
  };
  groups_[group].channel->submit(std::move(call), now_);
}

void Router::on_located(GroupId from, const std::vector<api::EventId>& events,
                        const api::Located& located, Instant asked) {
  hear(from);
  // Every group tells group 0 when its names change. Another's may be of any age.
  for (const api::GroupNames& names : located.groups) channels_.learn(names, from == api::kHeir);
  bool any_news = false;
  for (size_t at = 0; at < events.size(); ++at) {
    const api::Elsewhere place = located.places[at];
    const bool has_it = place.group == from && !place.underway;
    const bool news = learn(events[at], place, has_it ? asked : Instant::min());
    any_news |= news;
    const auto wait = waits_.find(events[at]);
    if (wait == waits_.end()) continue;
    const bool owned_up = place.group == from && place == home_of(events[at]);
    const api::GroupNames no_birthplace{api::group_of(events[at])};
    const bool denied =
        std::ranges::count(located.groups, no_birthplace) > 0 && !can_reach(events[at]);
    if (place.underway || !(news || owned_up || denied)) continue;
    for (auto entry = waits_.extract(wait); auto& [ticket, call] : entry.mapped().calls) {
      parked_bytes_ -= bytes_of(call);
      // An answer to an earlier question may be from before the event's creation.
      if (denied && open_[ticket].submitted <= asked) {
        const Bytes unknown = encode(api::Result{api::Status::kUnknownEvent});
        end(ticket, {.ending = Ending::kAnswered, .result = unknown});
      } else {
        dispatch(ticket, std::move(call));
      }
    }
  }
  for (size_t id = 0; id < groups_.size() && any_news; ++id) {
    if (groups_[id].silent) recall(id);
  }
}

void Router::search(const std::vector<api::EventId>& events, std::optional<GroupId> but) {
  for (size_t id = 0; id < channels_.bound(); ++id) {
    GroupId group = id;
    if (group == but || reach(group) == nullptr || group != id) continue;
    for (size_t at = 0; at < events.size(); at += api::kMaxItemsPerPage) {
      const auto some = std::span(events).subspan(
          at, std::min<size_t>(events.size() - at, api::kMaxItemsPerPage));
      ask(group, {some.begin(), some.end()}, /*is_search=*/true);
    }
  }
}

// Takes back the calls whose events are known to be elsewhere.
void Router::recall(GroupId group) {
  groups_[group].channel->expire([&](uint64_t scope) {
    GroupId home = home_of(scope).group;
    if (api::is_group_scope(scope) || (reach(home) != nullptr && home == group)) return false;
    TESSERA_MARK("call taken back from a silent group");
    return true;
  });
}

Instant Router::watch_group(GroupId id) {
  Group& group = groups_[id];
  if (group.open == 0 || channels_.bound() == 1) return kNever;
  if (now_ < group.heard + kSilence) return group.heard + kSilence;
  const Instant again = group.silent ? group.searched + search_gap(now_ - group.heard) : now_;
  const Instant due = group.has_news ? std::min(again, group.news_sought + kLeastSearchGap) : again;
  if (now_ < due) return due;
  if (now_ >= again) {
    group.sought.clear();
    group.searched = now_;
  }
  group.silent = true;
  group.has_news = false;
  group.news_sought = now_;
  std::vector<api::EventId> events;
  for (const Open& open : open_) {
    if (open.in_channel && open.group == id && !api::is_group_scope(open.scope) &&
        group.sought.insert(open.scope).second) {
      events.push_back(open.scope);
    }
  }
  recall(id);
  search(events, id);
  return group.searched + search_gap(now_ - group.heard);
}

void Router::end_parked(Instant due, Ending ending) {
  std::vector<uint32_t> over;
  for (auto& entry : waits_) {
    Wait& wait = entry.second;
    if (wait.deadline > due) continue;
    wait.deadline = kNever;
    std::erase_if(wait.calls, [&](const auto& parked) {
      const channel::Call& call = parked.second;
      if (call.deadline > due) {
        // Not for each call by itself, since each time looks at all.
        wait.deadline = std::min(wait.deadline, std::max(call.deadline, due + kLeastSearchGap));
        return false;
      }
      parked_bytes_ -= bytes_of(call);
      over.push_back(parked.first);
      return true;
    });
  }
  std::erase_if(waits_, [](const auto& entry) { return entry.second.calls.empty(); });
  for (const uint32_t ticket : over) end(ticket, {.ending = ending});
  for (const uint32_t ticket : std::exchange(shed_, {})) end(ticket, {.ending = Ending::kShed});
}

Instant Router::watch_waits() {
  end_parked(now_, Ending::kTimedOut);
  Instant next = kNever;
  std::vector<api::EventId> lost;
  for (auto& [event, wait] : waits_) {
    bool unknown_group = false;
    if (now_ >= wait.ask_due) {
      GroupId home = home_of(event).group;
      // Whoever named a group that the cluster file lacks can tell where that is.
      unknown_group = reach(home) == nullptr;
      wait.ask_due =
          unknown_group ? now_ + std::max((now_ - wait.began) / 2, kLeastSearchGap) : kNever;
      if (!unknown_group) ask(home, {event}, /*is_search=*/false);
    }
    if (now_ >= wait.search_due || unknown_group) {
      wait.search_due = now_ + search_gap(now_ - wait.began);
      lost.push_back(event);
    }
    next = std::min({next, wait.deadline, wait.ask_due, wait.search_due});
  }
  if (!lost.empty()) search(lost, std::nullopt);
  return next;
}

void Router::on_datagram(GroupId group, const Datagram& datagram, Instant now) {
  now_ = now;
  if (group < groups_.size() && groups_[group].channel != nullptr) {
    groups_[group].channel->on_datagram(datagram, now);
  }
}

Instant Router::poll(Instant now) {
  now_ = now;
  resume_put_off(now);
  Instant next = waits_.empty() && shed_.empty() ? kNever : watch_waits();
  if (!put_off_.empty()) next = std::min(next, put_off_.begin()->first);
  // By number, because a callback may add a group.
  for (size_t id = 0; id < groups_.size(); ++id) next = std::min(next, watch_group(id));
  stirred_ = false;
  for (size_t id = 0; id < groups_.size(); ++id) {
    if (groups_[id].channel != nullptr) next = std::min(next, groups_[id].channel->poll(now));
  }
  // A callback may have submitted to a channel that has already had its turn.
  return stirred_ || !shed_.empty() ? now : next;
}

void Router::close() {
  closed_ = true;
  for (const Group& group : groups_) {
    if (group.channel != nullptr) group.channel->close();
  }
  resume_put_off(kNever);
  end_parked(kNever, Ending::kClosed);
}

}  // namespace tessera::routing
