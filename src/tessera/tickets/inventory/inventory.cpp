#include "tessera/tickets/inventory/inventory.h"

#include <absl/container/flat_hash_set.h>

#include <future>
#include <queue>

#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/inventory/corrections.h"
#include "tessera/tickets/inventory/lookahead.h"
#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/inventory/writes.h"

namespace tessera::inventory {

using api::EventId;
using api::Result;
using api::Status;

// Enough cache misses to keep the memory busy, and few enough lines to stay in the cache.
constexpr size_t kEventsExpiredTogether = 32;
constexpr size_t kEventsFlushedAhead = 4;
// A longer command is not one of the common ones, and not worth decoding twice.
constexpr size_t kMaxLookaheadBytes = 160;
// By then the clock has passed whatever expiries have added to the last leap.
constexpr uint64_t kLeastLeapGapMs = 1000;

// Routes each request to its event, and keeps track of which events have work to do.
class Inventory::Impl {
 public:
  Impl(state::Store& store, GroupId group, ByteView secret, ForEach for_each)
      : store_(store), group_(group), cipher_(secret), catalogue_(checked_format(store)) {
    const std::shared_ptr<const state::View> view = store.view();
    if (const std::optional<Bytes> saved = view->get(state::Key::global(kGroupTable))) {
      Reader reader(*saved);
      own_ = read_stored<Own>(reader, "the group's record");
    }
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

  void assume_time(UnixMs time) { own_.time = own_.time.value_or(time); }

  void note_restore(UnixMs now, EventId newest) {
    own_.restored_at = now;
    own_.newest_restored = newest;
    own_.spare = true;
    own_.index_lead = 0;
  }

  void follow_clock(Index index) {
    const uint64_t by_clock = count_by_clock(own_.time.value_or(0), kSlowLeapPerMs);
    own_.index_lead = std::max(own_.index_lead, by_clock - std::min(by_clock, number(index)));
  }

  void begin_selling(const absl::btree_set<EventId>& in_transit, uint8_t format) {
    own_.spare = false;
    const UnixMs now = own_.time.value_or(0);
    // The log's time may still be the backup's, which another restore of it has too.
    const UnixMs own_time = own_.restored_at.value_or(now);
    for (auto& [id, tracked] : events_) {
      if (format >= 3 && !in_transit.contains(id)) tracked->event.leap_revisions(own_time);
    }
    if (own_.restored_at) return;
    if (now > own_.leapt_at + kLeastLeapGapMs) return leap(now, in_transit);
    if (format < 3) return;
    // So soon after the first leap, a number that the clock has yet to pass is no wrong clock's.
    own_.leapt_serial = std::max(own_.leapt_serial, count_by_clock(now, kSlowLeapPerMs));
    for (auto& [id, tracked] : events_) {
      Event& event = tracked->event;
      const std::vector<Numbering::Leap>& leaps = event.numbering().leaps();
      const uint64_t highest =
          std::max(newest_cursor(event), leaps.empty() ? 0 : leaps.back().base);
      if (highest < count_by_clock(now, kEventLeapPerMs) && !in_transit.contains(id))
        event.leap(now);
    }
  }

  uint64_t skip_to(UnixMs now) {
    const UnixMs before = own_.time.value_or(now);
    if (now <= before) return 0;
    move_holds(record::Returned{now - before}, now);
    return now - before;
  }

  uint64_t advance(UnixMs now) {
    const UnixMs before = std::exchange(own_.time, now).value_or(now);
    // Two restores of a backup may be made together, but the second sells only after the first. So
    // the log's time sets them further apart, once it is more than a copy of the backup's.
    if (own_.restored_at && now != before) leap(now);
    if (now < before) move_holds(record::Rewound{before - now}, now);
    // Each round expires one hold in each of several events, so that their cache misses overlap.
    while (gather_due(now)) {
      for (const Tracked* tracked : due_) lookahead_.add_expiry(tracked->event);
      lookahead_.run();
      std::erase_if(due_, [&](Tracked* tracked) {
        if (tracked->event.expire_one(now)) return false;
        tend(*tracked, now);
        return true;
      });
    }
    return before - std::min(before, now);
  }

  void expect(std::span<const Request> requests) {
    // With thousands of events even finding one misses the cache. Short loops let those overlap.
    for (const Request& request : requests) prefetch_key(events_, request.scope);
    expected_.clear();
    for (const Request& request : requests) {
      if (request.kind == RequestKind::kRead || request.command.size() > kMaxLookaheadBytes)
        continue;
      if (const Tracked* tracked = find(request.scope)) expected_.emplace_back(&request, tracked);
    }
    api::Command command;
    for (const auto& [request, tracked] : expected_) {
      if (parse(*request, command)) lookahead_.add(tracked->event, request->scope, command);
    }
    lookahead_.run();
  }

  void write(const Request& request, UnixMs now, Bytes& result);
  void read(const Request& request, Stamp stamp, AnswerSink& sink);

  void save() {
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
    store_.put(state::Key::global(kGroupTable), encode(own_));
  }

  [[nodiscard]] Checksum digest() const {
    // A sum, since the tables' order differs between replicas.
    uint64_t sum = catalogue_.digest().value + checksum_of(encode(own_)).value;
    for (const auto& [id, tracked] : events_) sum += tracked->event.digest().value;
    for (const EventId id : archived_) sum += checksum_of(encode(id)).value;
    return {sum};
  }

  [[nodiscard]] Checksum digest_of_seats(EventId id) const {
    const auto found = events_.find(id);
    return found == events_.end() ? Checksum{} : found->second->event.digest_of_seats();
  }

  [[nodiscard]] bool is_live(EventId id) const { return events_.contains(id); }
  [[nodiscard]] bool is_archived(EventId id) const { return archived_.contains(id); }

  [[nodiscard]] bool has_erased(EventId id) const {
    const auto found = events_.find(id);
    return found != events_.end() && !found->second->event.state().erased().empty();
  }
  [[nodiscard]] bool has_erased() const {
    return !archived_.empty() ||
           std::ranges::any_of(events_, [&](const auto& live) { return has_erased(live.first); });
  }
  [[nodiscard]] EventId newest_event() const { return catalogue_.newest(); }

  [[nodiscard]] bool has_issued(EventId id, api::HoldId hold) const {
    const auto found = events_.find(id);
    if (found == events_.end()) return false;
    const Event& event = found->second->event;
    return event.hold_of(hold, cipher_) - 1 < event.state().holds().issued();
  }

 private:
  friend class Inventory;

  // What belongs to no event.
  struct Own {
    using Growable = void;
    std::optional<UnixMs> time;         // Of the last entry.
    std::optional<UnixMs> restored_at;  // Until the numbers have leapt.
    EventId newest_restored = 0;        // An event up to this may have been created, and lost.
    uint64_t leapt_serial = 0;
    bool spare = false;  // It has had no write since its restore.
    UnixMs leapt_at = 0;
    uint64_t index_lead = 0;
  };
  struct alignas(kCacheLineBytes) Tracked {
    Tracked(state::Store& store, EventId id, std::shared_ptr<const Layout> layout)
        : event(store, id, std::move(layout)) {}
    Event event;                  // First, so that it lies in as few cache lines as it can.
    std::optional<UnixMs> alarm;  // Its other items in alarms_ are void.
    bool unsaved = false;         // It is in unsaved_, once.
  };
  using Alarm = std::pair<UnixMs, EventId>;

  static state::Store& checked_format(state::Store& store) {
    const state::Key key = state::Key::global(kFormatTable);
    const Bytes current = encode(kFormatVersion);
    const std::optional<Bytes> found = store.view()->get(key);
    if (found > current) throw state::DiskError("the inventory was saved by a newer tessera");
    if (found != current) store.put(key, current);
    return store;
  }

  // These two are flattened, since the codec's layers of calls cost as much as its work.
  [[gnu::flatten]] static void put(const Result& result, Bytes& out) { Writer(out).put(result); }

  [[gnu::flatten]] static bool parse(const Request& request, api::Command& command) {
    Reader reader(request.command);
    return reader.get(command) && reader.done() &&
           (request.format > 1 || request.command[0] < api::kCommandsOfFormat1);
  }

  [[nodiscard]] Status unreadable(const Request& request) const {
    return is_archived(request.scope) ? Status::kEventArchived : Status::kInvalid;
  }

  // The checks that need no event.
  template <class T>
  [[nodiscard]] Status admit(const Request& request) const {
    if (is_archived(request.scope)) return Status::kEventArchived;
    if (request.kind != api::kKindOf<T>) return Status::kInvalid;
    if (api::OperatorCommand<T> && !request.from_operator) return Status::kForbidden;
    if (api::CatalogueCommand<T> != (request.scope == api::kCatalogue)) return Status::kInvalid;
    if (api::CatalogueCommand<T> && group_ != 0) return Status::kInvalid;
    return Status::kOk;
  }

  // No number that the event has given out is higher.
  static api::Cursor newest_cursor(const Event& event) {
    return event.numbering().number_of(Numbering::kChanges, event.journal().cursor());
  }

  // Until its numbers have leapt past the other copy's, a spare finds that one's cursors ahead.
  template <class T>
  [[nodiscard]] bool asks_for_lost_changes(const T& command, const Event& event) const {
    if constexpr (std::same_as<T, api::ReadChanges>) {
      return own_.spare && command.limit > 0 && command.after > newest_cursor(event);
    }
    return false;
  }

  void leap_if_restored() {
    if (own_.restored_at) leap(*own_.restored_at);
  }

  template <class T>
  Result apply(T& command, const Request& request, UnixMs now) {
    leap_if_restored();
    if constexpr (std::same_as<T, api::ReserveEvent>) {
      return catalogue_.reserve(command, request.format, own_.leapt_serial, now);
    } else if constexpr (api::CatalogueCommand<T>) {
      return catalogue_.run(command);
    } else if constexpr (std::same_as<T, api::CreateEvent>) {
      return create(request.scope, command.packed_manifest, request.format, now);
    } else if constexpr (std::same_as<T, api::Archive>) {
      command.force |= request.format == 1;
      // Earlier formats sent 0 for none.
      if (request.format < 3 && command.force && command.seen == 0) command.seen.reset();
      // And only they may give the last order instead.
      if (request.format >= 3 && command.last_order != 0) command.seen = command.seen.value_or(0);
      return archive(request.scope, command, now);
    } else {
      return apply_to(find(request.scope), command, request, now);
    }
  }

  template <class T>
  Result apply_to(Tracked* tracked, T& command, const Request& request, UnixMs now) {
    Result result =
        tracked == nullptr ? Status::kUnknownEvent : run(*tracked, command, request, now);
    if (tracked != nullptr) tend(*tracked, now);
    return result;
  }

  template <class T>
  Result run(Tracked& tracked, T& command, const Request& request, UnixMs now) {
    if constexpr (api::OperatorCommand<T>) {
      tracked.alarm.reset();  // A shorter hold time needs an earlier one.
      return Correction(tracked.event, request.format, now).run(command);
    } else if constexpr (std::same_as<T, api::Purchase>) {
      const OrderNumber before = tracked.event.state().orders().count();
      Result result = Write(tracked.event, cipher_, request, now).run(command);
      sold_ = tracked.event.state().orders().count() > before;
      return result;
    } else {
      return Write(tracked.event, cipher_, request, now).run(command);
    }
  }

  void leap(UnixMs now, const absl::btree_set<EventId>& except = {}) {
    own_.restored_at.reset();
    own_.leapt_at = now;
    own_.leapt_serial =
        leap_from(std::max(own_.leapt_serial, api::serial_of(newest_event())), now, kSlowLeapPerMs);
    for (auto& [id, tracked] : events_) {
      if (!except.contains(id)) tracked->event.leap(now);
    }
  }

  template <class Record>
  void move_holds(const Record& record, UnixMs now) {
    alarms_ = {};
    for (auto& [id, tracked] : events_) {
      if (tracked->event.state().holds().live() > 0 && !dormant_.contains(id))
        tracked->event.commit(now, record);
      tracked->alarm.reset();
      tend(*tracked, now);
    }
  }

  // Tops up due_ with events whose alarms have rung. False if it stays empty.
  bool gather_due(UnixMs now) {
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

  // Notes the work that a change may have left: an expiry to wait for, and a page to save.
  void tend(Tracked& tracked, UnixMs now) {
    Event& event = tracked.event;
    if (!tracked.alarm) {
      if (const std::optional<UnixMs> next = event.next_expiry(now)) set_alarm(tracked, *next);
    }
    if (!tracked.unsaved && !event.journal().flushed()) {
      tracked.unsaved = true;
      unsaved_.push_back(event.id());
    }
  }

  void set_alarm(Tracked& tracked, UnixMs time) {
    tracked.alarm = time;
    alarms_.emplace(time, tracked.event.id());
  }

  Tracked* find(EventId id) {
    const auto found = events_.find(id);
    return found == events_.end() ? nullptr : found->second.get();
  }

  Tracked& add(EventId id, std::shared_ptr<const Layout> layout) {
    return *(events_[id] = std::make_unique<Tracked>(store_, id, std::move(layout)));
  }

  // Any threads may call it at once.
  static std::unique_ptr<Tracked> load(state::Store& store, Layouts& layouts,
                                       const state::View& view, EventId id) {
    std::shared_ptr<const Layout> layout =
        layouts.get(get_stored(view, state::Key::of_event(id, kManifestTable), "a lost manifest"),
                    /*stored=*/true);
    expect_intact(layout != nullptr, "a manifest");
    auto tracked = std::make_unique<Tracked>(store, id, std::move(layout));
    tracked->event.load(view);
    return tracked;
  }

  // The first thread to wait for it does the work, which may outlive the inventory.
  struct Loading {
    std::shared_ptr<std::unique_ptr<Tracked>> result = std::make_shared<std::unique_ptr<Tracked>>();
    std::shared_future<void> done;
  };
  Loading begin_load(EventId id) {
    Loading loading;
    loading.done =
        std::async(std::launch::deferred,
                   [&store = store_, layouts = layouts_, view = store_.view(), id,
                    result = loading.result] { *result = load(store, *layouts, *view, id); });
    return loading;
  }

  Status create(EventId id, ByteView packed_manifest, uint8_t format, UnixMs now) {
    // A repeat may come after the event has moved here, and a first try after its group has
    // retired.
    const bool inherited = format >= 3 && catalogue_.has_moved_to(id, group_);
    if ((api::group_of(id) != group_ && !is_live(id) && !inherited) || api::is_group_scope(id))
      return Status::kInvalid;
    std::shared_ptr<const Layout> layout = layouts_->get(packed_manifest);
    if (!layout || (format == 1 && !layout->fits_format_1)) return Status::kInvalid;
    if (const Tracked* known = find(id)) {
      const bool same = known->event.first_layout().digest == layout->digest;
      return same ? Status::kOk : Status::kEventExists;
    }
    Event& event = add(id, std::move(layout)).event;
    event.create();
    // Its ID, or else its name, may have been that of an event that a restore lost.
    const bool leaps = id <= own_.newest_restored || (format >= 3 && api::follows_restore(id));
    const UnixMs own_time = format >= 3 ? std::max(now, own_.leapt_at) : now;
    if (leaps) event.leap(own_time);
    if (leaps && format >= 3) event.leap_revisions(own_time);
    save_presence(id, Presence::kLive);
    return Status::kOk;
  }

  Status archive(EventId id, const api::Archive& command, UnixMs now) {
    const Tracked* tracked = find(id);
    if (tracked == nullptr) return Status::kUnknownEvent;
    if (const Status status = check_archive(tracked->event, command, now); status != Status::kOk) {
      return status;
    }
    drop(id, /*archived=*/true);
    return Status::kOk;
  }

  void drop(EventId id, bool archived) {
    events_.erase(id);
    dormant_.erase(id);
    loading_.erase(id);
    store_.drop_event(id);
    if (!archived) return store_.erase(state::Key::global(kEventsTable).add(id));
    archived_.insert(id);
    save_presence(id, Presence::kArchived);
  }

  void save_presence(EventId id, Presence presence) {
    store_.put(state::Key::global(kEventsTable).add(id), encode(presence));
  }

  state::Store& store_;
  GroupId group_;
  Own own_;
  HoldCipher cipher_;
  Lookahead lookahead_{cipher_};
  Catalogue catalogue_;
  std::shared_ptr<Layouts> layouts_ = std::make_shared<Layouts>();
  absl::flat_hash_map<EventId, std::unique_ptr<Tracked>> events_;
  absl::flat_hash_set<EventId> archived_;
  absl::flat_hash_set<EventId> dormant_;           // Among events_.
  absl::flat_hash_map<EventId, Loading> loading_;  // On this replica.
  // Both may still name events that have been archived since.
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  std::vector<EventId> unsaved_;
  std::vector<Tracked*> due_;                                        // Only during advance.
  std::vector<std::pair<const Request*, const Tracked*>> expected_;  // Only during expect.
  bool sold_ = false;                                                // Only during write.
  Bytes read_buffer_;
};

void Inventory::Impl::write(const Request& request, UnixMs now, Bytes& result) {
  api::Command command;
  if (!parse(request, command)) return put(unreadable(request), result);
  const auto run = [&]<class T>(T& parsed) -> Result {
    if constexpr (api::ReadCommand<T> || api::PlacementCommand<T>) {
      return unreadable(request);
    } else {
      const Status status = admit<T>(request);
      return status == Status::kOk ? apply(parsed, request, now) : status;
    }
  };
  put(std::visit(run, command), result);
}

void Inventory::Impl::read(const Request& request, Stamp stamp, AnswerSink& sink) {
  const Reply reply{stamp, sink, read_buffer_};
  api::Command command;
  if (!parse(request, command)) return reply.now(unreadable(request));
  const auto run = [&]<class T>(const T& parsed) {
    if constexpr (!api::ReadCommand<T> || api::PlacementCommand<T>) {
      reply.now(unreadable(request));
    } else if (const Status status = admit<T>(request); status != Status::kOk) {
      reply.now(status);
    } else if constexpr (api::CatalogueCommand<T>) {
      reply.now(catalogue_.run(parsed));
    } else if (const Tracked* tracked = find(request.scope)) {
      if (asks_for_lost_changes(parsed, tracked->event)) return reply.now(Status::kCursorTooOld);
      Read(tracked->event, cipher_, reply).run(parsed);
    } else {
      reply.now(Status::kUnknownEvent);
    }
  };
  std::visit(run, command);
}

Inventory::Inventory(state::Store& store, GroupId group, ByteView secret, ForEach for_each)
    : impl_(std::make_unique<Impl>(store, group, secret, for_each)) {}
Inventory::~Inventory() = default;

uint64_t Inventory::skip_to(UnixMs time) { return impl_->skip_to(time); }
uint64_t Inventory::advance(UnixMs time) { return impl_->advance(time); }
void Inventory::expect(std::span<const Request> requests) { impl_->expect(requests); }
bool Inventory::write(const Request& request, Stamp stamp, Bytes& result) {
  impl_->write(request, stamp.time, result);
  return std::exchange(impl_->sold_, false);
}
void Inventory::read(const Request& request, Stamp stamp, AnswerSink& sink) {
  impl_->read(request, stamp, sink);
}
void Inventory::assume_time(UnixMs time) { impl_->assume_time(time); }
void Inventory::note_restore(UnixMs now, EventId newest) { impl_->note_restore(now, newest); }
bool Inventory::is_spare() const { return impl_->own_.spare; }
void Inventory::follow_clock(Index index) { impl_->follow_clock(index); }
void Inventory::begin_selling(const absl::btree_set<EventId>& in_transit, uint8_t format) {
  impl_->begin_selling(in_transit, format);
}
Position Inventory::position_lead() const { return position_of(Index{impl_->own_.index_lead}, 0); }
void Inventory::save() { impl_->save(); }
Checksum Inventory::digest() const { return impl_->digest(); }
Checksum Inventory::digest_of_seats(EventId event) const { return impl_->digest_of_seats(event); }
bool Inventory::has_erased() const { return impl_->has_erased(); }
bool Inventory::has_erased(EventId event) const { return impl_->has_erased(event); }
EventId Inventory::newest_event() const { return impl_->newest_event(); }
bool Inventory::has_issued(EventId event, api::HoldId hold) const {
  return impl_->has_issued(event, hold);
}
bool Inventory::is_live(EventId event) const { return impl_->is_live(event); }
bool Inventory::is_archived(EventId event) const { return impl_->is_archived(event); }

UnixMs Inventory::time() const { return impl_->own_.time.value_or(0); }
size_t Inventory::event_count() const { return impl_->events_.size(); }
Catalogue& Inventory::catalogue() { return impl_->catalogue_; }
void Inventory::drop(EventId event, bool archived) { impl_->drop(event, archived); }

std::vector<EventId> Inventory::events() const {
  std::vector<EventId> ids;
  for (const auto& [id, tracked] : impl_->events_) ids.push_back(id);
  return ids;
}

std::vector<EventId> Inventory::archived_events() const {
  return {impl_->archived_.begin(), impl_->archived_.end()};
}

Event* Inventory::event(EventId event) {
  Impl::Tracked* tracked = impl_->find(event);
  if (tracked == nullptr) return nullptr;
  if (!std::exchange(tracked->unsaved, true)) impl_->unsaved_.push_back(event);
  return &tracked->event;
}

void Inventory::put_to_sleep(EventId event) {
  impl_->leap_if_restored();
  impl_->dormant_.insert(event);
  impl_->save_presence(event, Presence::kDormant);
}

std::function<void()> Inventory::prepare_load(EventId event) {
  return [done = (impl_->loading_[event] = impl_->begin_load(event)).done] { done.wait(); };
}

void Inventory::load_dormant(EventId event) {
  put_to_sleep(event);
  auto prepared = impl_->loading_.extract(event);
  const Impl::Loading loading = prepared ? std::move(prepared.mapped()) : impl_->begin_load(event);
  loading.done.get();
  impl_->events_[event] = std::move(*loading.result);
}

void Inventory::wake(EventId event, UnixMs was, uint64_t skipped_ms, UnixMs now) {
  impl_->dormant_.erase(event);
  impl_->save_presence(event, Presence::kLive);
  Impl::Tracked& tracked = *impl_->find(event);
  if (tracked.event.state().holds().live() > 0) {
    was += skipped_ms;
    if (skipped_ms > 0) tracked.event.commit(now, record::Returned{skipped_ms});
    if (now < was) tracked.event.commit(now, record::Rewound{was - now});
  }
  while (tracked.event.expire_one(now)) {
  }
  tracked.alarm.reset();
  impl_->tend(tracked, now);
}

}  // namespace tessera::inventory
