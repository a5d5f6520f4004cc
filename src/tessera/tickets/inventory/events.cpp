#include "tessera/tickets/inventory/events.h"

namespace tessera::inventory {
namespace {

using api::EventId;
using Tracked = Events::Tracked;

// Enough cache misses to keep the memory busy, and few enough lines to stay in the cache.
constexpr size_t kEventsExpiredTogether = 32;
constexpr size_t kEventsFlushedAhead = 4;

// Any threads may call it at once.
std::unique_ptr<Tracked> load(state::Store& store, Layouts& layouts, const state::View& view,
                              EventId id) {
  std::shared_ptr<const Layout> layout =
      layouts.get(get_stored(view, state::Key::of_event(id, kManifestTable), "a lost manifest"),
                  /*stored=*/true);
  expect_intact(layout != nullptr, "a manifest");
  auto tracked = std::make_unique<Tracked>(store, id, std::move(layout));
  tracked->event.load(view);
  return tracked;
}

void step(Event& event, UnixMs from, UnixMs to, UnixMs now) {
  if (event.state().holds().live() == 0) return;
  if (to < from) event.commit(now, record::Rewound{from - to});
  if (to > from) event.commit(now, record::Returned{to - from});
}

}  // namespace

Events::Events(state::Store& store, ForEach for_each) : store_(store) {
  const std::shared_ptr<const state::View> view = store.view();
  std::vector<EventId> live;
  view->scan(state::Key::global(kEventsTable), {}, [&](ByteView id, ByteView value) {
    Reader reader(value);
    const auto presence = read_stored<Presence>(reader, "the list of events");
    if (presence == Presence::kDormant) dormant_.insert(state::number_in(id));
    if (presence == Presence::kArchived) {
      archived_.insert(state::number_in(id));
    } else {
      live.push_back(state::number_in(id));
    }
    return true;
  });
  std::vector<std::unique_ptr<Tracked>> loaded(live.size());
  const std::shared_ptr<const state::View> saved = store.durable_view();
  // Events share only their layouts, which never change.
  for_each_stretch(for_each, live.size(), [&](size_t begin, size_t end) {
    const auto ordered =
        saved->in_key_order({{kManifestTable, kJournalTable}, {kLeapsTable, kAdditionsTable}});
    for (size_t at = begin; at < end; ++at)
      loaded[at] = load(store_, *layouts_, *ordered, live[at]);
  });
  events_.reserve(live.size());
  for (size_t at = 0; at < live.size(); ++at) {
    set_alarm(*(events_[live[at]] = std::move(loaded[at])), 0);
  }
}

Event& Events::create(EventId id, std::shared_ptr<const Layout> layout) {
  Event& event = (events_[id] = std::make_unique<Tracked>(store_, id, std::move(layout)))->event;
  event.create();
  save_presence(id, Presence::kLive);
  return event;
}

void Events::drop(EventId id, bool archived) {
  events_.erase(id);
  dormant_.erase(id);
  loading_.erase(id);
  store_.drop_event(id);
  if (!archived) return store_.erase(state::Key::global(kEventsTable).add(id));
  archived_.insert(id);
  save_presence(id, Presence::kArchived);
}

void Events::save_presence(EventId id, Presence presence) {
  store_.put(state::Key::global(kEventsTable).add(id), encode(presence));
}

void Events::set_alarm(Tracked& tracked, UnixMs time) {
  tracked.alarm = time;
  alarms_.emplace(time, tracked.event.id());
}

bool Events::gather_due(UnixMs now) {
  while (due_.size() < kEventsExpiredTogether && !alarms_.empty() && alarms_.top().first <= now) {
    if (Tracked* tracked = find(alarms_.top().second);
        tracked != nullptr && tracked->alarm == alarms_.top().first) {
      tracked->alarm.reset();
      if (!dormant_.contains(alarms_.top().second)) due_.push_back(tracked);
    }
    alarms_.pop();
  }
  return !due_.empty();
}

void Events::expire_holds(UnixMs now, Lookahead& lookahead) {
  // Each round expires one hold in each of several events, so that their cache misses overlap.
  while (gather_due(now)) {
    for (const Tracked* tracked : due_) lookahead.add_expiry(tracked->event);
    lookahead.run();
    std::erase_if(due_, [&](Tracked* tracked) {
      if (tracked->event.expire_one(now)) return false;
      tend(*tracked, now);
      return true;
    });
  }
}

Tracked* Events::next_to_ring() {
  for (; !alarms_.empty(); alarms_.pop()) {
    const auto [time, id] = alarms_.top();
    Tracked* tracked = find(id);
    if (tracked == nullptr || tracked->alarm != time) continue;
    if (tracked->event.state().holds().live() > 0 && !dormant_.contains(id)) return tracked;
    tracked->alarm.reset();
  }
  return nullptr;
}

void Events::move_holds(UnixMs from, UnixMs to) {
  std::vector<Tracked*> holding;
  while (Tracked* tracked = next_to_ring()) {
    tracked->alarm.reset();
    holding.push_back(tracked);
  }
  for (Tracked* tracked : holding) {
    step(tracked->event, from, to, to);
    tend(*tracked, to);
  }
}

void Events::save() {
  // Apply waits for this, and most of these events have left the cache.
  std::vector<Tracked*> events;
  for (const EventId id : unsaved_) {
    if (Tracked* tracked = find(id)) events.push_back(tracked);
  }
  const auto ahead = [&](size_t at) { return events[std::min(at, events.size() - 1)]; };
  for (size_t at = 0; at < events.size(); ++at) {
    const Tracked* far = ahead(at + 2 * kEventsFlushedAhead);
    prefetch(&far->unsaved);
    prefetch(&far->event.journal(), sizeof(Journal));
    ahead(at + kEventsFlushedAhead)->event.journal().prefetch_flush();
    events[at]->event.flush();
    events[at]->unsaved = false;
  }
  unsaved_.clear();
}

void Events::put_to_sleep(EventId id) {
  dormant_.insert(id);
  save_presence(id, Presence::kDormant);
}

Events::Loading Events::begin_load(EventId id) {
  Loading loading;
  loading.done =
      std::async(std::launch::deferred,
                 [&store = store_, layouts = layouts_, view = store_.view(), id,
                  result = loading.result] { *result = load(store, *layouts, *view, id); });
  return loading;
}

std::function<void()> Events::prepare_load(EventId id) {
  return [done = (loading_[id] = begin_load(id)).done] { done.wait(); };
}

void Events::finish_load(EventId id) {
  auto prepared = loading_.extract(id);
  const Loading loading = prepared ? std::move(prepared.mapped()) : begin_load(id);
  loading.done.get();
  events_[id] = std::move(*loading.result);
}

void Events::wake(EventId id, UnixMs was, UnixMs ages_from, UnixMs now) {
  dormant_.erase(id);
  save_presence(id, Presence::kLive);
  Tracked& tracked = *find(id);
  step(tracked.event, was, ages_from, now);
  if (now < ages_from) step(tracked.event, ages_from, now, now);
  while (tracked.event.expire_one(now)) {
  }
  tracked.alarm.reset();
  tend(tracked, now);
}

}  // namespace tessera::inventory
