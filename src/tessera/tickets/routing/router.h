// Takes each call to the group that has its event. See docs/moves.md. Like a channel it has no
// sockets or clocks.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "tessera/replication/channel/channel.h"
#include "tessera/tickets/api/placement.h"

namespace tessera::routing {

// A client's channels, which last as long as this does.
class Channels {
 public:
  virtual ~Channels() = default;

  // Null for a group that is unknown or retired.
  virtual channel::Channel* find(GroupId group) = 0;
  // No group that it knows has this number or a higher one.
  virtual size_t bound() = 0;
  virtual bool is_retired(GroupId group) = 0;
  // For a group that the cluster file lacks. Unless they are `current`, earlier ones stand.
  virtual void learn(const api::GroupNames& names, bool current) = 0;
};

// One thread drives it, and it drives the channels. Each turn: any submits and datagrams, then
// poll.
class Router {
 public:
  // Gets each call's end exactly once, with the group that had it last. It may submit.
  using Listener = std::function<void(uint32_t ticket, const channel::Completion&, GroupId)>;

  // Longer than a busy group takes. Then the others are asked whether they have its events.
  static constexpr Duration kSilence = 200ms;
  static constexpr Duration kLongestSearchGap = 1s;
  // Of calls that wait for their event to arrive. More are shed.
  static constexpr size_t kMaxParkedBytes = 64 * kMiB;

  Router(Channels& channels, Listener listener)
      : channels_(channels), listener_(std::move(listener)) {}

  // Runs within a poll or a datagram, whenever it learns that an event has moved. It must not
  // submit.
  std::function<void(api::EventId, api::Elsewhere)> on_move;

  // Whether it knows where to begin. If not, it looks for the event, and answers kUnknownEvent
  // itself once group 0 says that there is no such group. A group's own scope must be in reach.
  bool can_reach(api::EventId scope);
  // `ticket` is a small number that no open call has. The call's `done` is not used.
  void submit(uint32_t ticket, channel::Call&& call, Instant now);
  void on_datagram(GroupId group, const Datagram& datagram, Instant now);
  // Returns when to poll again if nothing happens, or kNever when idle.
  Instant poll(Instant now);
  // Ends every open call with kClosed.
  void close();

 private:
  struct Open {
    api::EventId scope = 0;
    Instant deadline;
    Instant submitted;
    GroupId group = 0;
    bool in_channel = false;
    bool sent = false;  // Even a group that sends it on may have run it first.
  };
  struct Group {
    channel::Channel* channel = nullptr;
    size_t open = 0;
    Instant heard;  // Or when it began to owe an answer.
    bool silent = false;
    Instant searched;
    Instant news_sought;
    bool has_news = false;  // For the search: an event that is not in `sought`.
    absl::flat_hash_set<api::EventId> sought;
  };
  struct Home {
    api::Elsewhere place;
    Instant learned;
  };
  // An event that no group owns up to just now.
  struct Wait {
    std::vector<std::pair<uint32_t, channel::Call>> calls;
    Instant deadline = kNever;  // The earliest.
    Instant began;
    Instant ask_due;  // kNever while it is being asked for.
    Instant search_due;
  };

  [[nodiscard]] api::Elsewhere home_of(api::EventId scope) const;
  // The group that answers for it: itself, or its heir. Null if there is no way to it.
  Group* reach(GroupId& group);
  void dispatch(uint32_t ticket, channel::Call&& call);
  void park(uint32_t ticket, channel::Call call);
  // For a call that its event's own group cannot decide yet. The event's other calls go on.
  void put_off(uint32_t ticket, channel::Call call);
  // Takes up those that are due by then.
  void resume_put_off(Instant due);
  void on_end(uint32_t ticket, const channel::Completion& completion);
  void end(uint32_t ticket, channel::Completion completion);
  void hear(GroupId group);
  // Returns whether it was news. A group that says that it has the event itself is believed
  // whatever the epoch, if it was `asked` after the last news: a loss may have undone that.
  bool learn(api::EventId event, api::Elsewhere place, Instant asked = Instant::min());
  void ask(GroupId group, std::vector<api::EventId> events, bool is_search);
  void on_located(GroupId from, const std::vector<api::EventId>& events,
                  const api::Located& located, Instant asked);
  void search(const std::vector<api::EventId>& events, std::optional<GroupId> but);
  void recall(GroupId group);
  Instant watch_group(GroupId id);
  Instant watch_waits();
  void end_parked(Instant due, channel::Ending ending);

  Channels& channels_;
  Listener listener_;
  Instant now_;
  std::vector<Open> open_;
  std::deque<Group> groups_;
  // Of those that have left their birthplace.
  absl::flat_hash_map<api::EventId, Home> homes_;
  std::map<api::EventId, Wait> waits_;
  std::multimap<Instant, std::pair<uint32_t, channel::Call>> put_off_;  // By when each is due.
  size_t parked_bytes_ = 0;                                             // Of both.
  std::vector<uint32_t> shed_;
  bool stirred_ = false;  // Since the current poll began.
  bool closed_ = false;
};

}  // namespace tessera::routing
