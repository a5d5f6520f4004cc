#include "tessera/tickets/inventory/inventory.h"

#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/inventory/corrections.h"
#include "tessera/tickets/inventory/group_record.h"
#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/inventory/writes.h"

namespace tessera::inventory {

using api::EventId;
using api::Result;
using api::Status;
using Tracked = Events::Tracked;

// A longer command is not one of the common ones, and not worth decoding twice.
constexpr size_t kMaxLookaheadBytes = 160;

// Routes each request to its event.
class Inventory::Impl {
 public:
  Impl(state::Store& store, GroupId group, ByteView secret, ForEach for_each)
      : store_(store), group_(group), cipher_(secret), catalogue_(store), events_(store, for_each) {
    const std::shared_ptr<const state::View> view = store.view();
    if (const std::optional<Bytes> saved = view->get(state::Key::global(kGroupTable))) {
      Reader reader(*saved);
      own_ = read_stored<GroupRecord>(reader, "the group's record");
    }
  }

  uint64_t skip_to(UnixMs now) {
    const UnixMs before = own_.time.value_or(now);
    if (now <= before) return 0;
    events_.move_holds(before, now);
    return now - before;
  }

  uint64_t advance(UnixMs now) {
    const UnixMs before = std::exchange(own_.time, now).value_or(now);
    // Two restores of a backup may be made together, but the second sells only after the first. So
    // the log's time sets them further apart, once it is more than a copy of the backup's.
    if (own_.restored_at && now != before) own_.leap(events_, newest_event(), now);
    if (now < before) events_.move_holds(before, now);
    events_.expire_holds(now, lookahead_);
    return before - std::min(before, now);
  }

  void expect(std::span<const Request> requests) {
    // With thousands of events even finding one misses the cache. Short loops let those overlap.
    for (const Request& request : requests) prefetch_key(events_.all(), request.scope);
    expected_.clear();
    for (const Request& request : requests) {
      if (request.kind == RequestKind::kRead || request.command.size() > kMaxLookaheadBytes)
        continue;
      if (const Tracked* tracked = events_.find(request.scope))
        expected_.emplace_back(&request, tracked);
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
    events_.save();
    store_.put(state::Key::global(kGroupTable), encode(own_));
  }

  [[nodiscard]] Checksum digest() const {
    // A sum, since the tables' order differs between replicas.
    uint64_t sum = catalogue_.digest().value + checksum_of(encode(own_)).value;
    for (const auto& [id, tracked] : events_.all()) sum += tracked->event.digest().value;
    for (const EventId id : events_.archived()) sum += checksum_of(encode(id)).value;
    return {sum};
  }

  [[nodiscard]] Checksum digest_of_seats(EventId id) const {
    const Tracked* found = events_.find(id);
    return found == nullptr ? Checksum{} : found->event.digest_of_seats();
  }

  [[nodiscard]] bool is_live(EventId id) const { return events_.all().contains(id); }
  [[nodiscard]] bool is_archived(EventId id) const { return events_.archived().contains(id); }

  [[nodiscard]] bool has_erased(EventId id) const {
    const Tracked* found = events_.find(id);
    return found != nullptr && !found->event.state().erased().empty();
  }
  [[nodiscard]] bool has_erased() const {
    return !events_.archived().empty() || std::ranges::any_of(events_.all(), [&](const auto& live) {
      return has_erased(live.first);
    });
  }
  [[nodiscard]] EventId newest_event() const { return catalogue_.newest(); }

  [[nodiscard]] bool has_issued(EventId id, api::HoldId hold) const {
    const Tracked* found = events_.find(id);
    if (found == nullptr) return false;
    const Event& event = found->event;
    return event.hold_of(hold, cipher_) - 1 < event.state().holds().issued();
  }

 private:
  friend class Inventory;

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

  template <class T>
  [[nodiscard]] bool asks_for_lost_changes(const T& command, const Event& event) const {
    if constexpr (std::same_as<T, api::ReadChanges>) {
      return command.limit > 0 && own_.has_lost(event, command.after);
    }
    return false;
  }

  void leap_if_restored() {
    if (own_.restored_at) own_.leap(events_, newest_event(), *own_.restored_at);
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
      return apply_to(events_.find(request.scope), command, request, now);
    }
  }

  template <class T>
  Result apply_to(Tracked* tracked, T& command, const Request& request, UnixMs now) {
    Result result =
        tracked == nullptr ? Status::kUnknownEvent : run(*tracked, command, request, now);
    if (tracked != nullptr) events_.tend(*tracked, now);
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

  Status create(EventId id, ByteView packed_manifest, uint8_t format, UnixMs now) {
    // A repeat may come after the event has moved here, and a first try after its group has
    // retired.
    const bool inherited = format >= 3 && catalogue_.has_moved_to(id, group_);
    if ((api::group_of(id) != group_ && !is_live(id) && !inherited) || api::is_group_scope(id))
      return Status::kInvalid;
    std::shared_ptr<const Layout> layout = events_.layouts().get(packed_manifest);
    if (!layout || (format == 1 && !layout->fits_format_1)) return Status::kInvalid;
    if (const Tracked* known = events_.find(id)) {
      const bool same = known->event.first_layout().digest == layout->digest;
      return same ? Status::kOk : Status::kEventExists;
    }
    Event& event = events_.create(id, std::move(layout));
    own_.note_created(event, format, now);
    return Status::kOk;
  }

  Status archive(EventId id, const api::Archive& command, UnixMs now) {
    const Tracked* tracked = events_.find(id);
    if (tracked == nullptr) return Status::kUnknownEvent;
    if (const Status status = check_archive(tracked->event, command, now); status != Status::kOk) {
      return status;
    }
    events_.drop(id, /*archived=*/true);
    return Status::kOk;
  }

  state::Store& store_;
  GroupId group_;
  GroupRecord own_;
  HoldCipher cipher_;
  Lookahead lookahead_{cipher_};
  Catalogue catalogue_;
  Events events_;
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
    } else if (const Tracked* tracked = events_.find(request.scope)) {
      if (asks_for_lost_changes(parsed, tracked->event)) return reply.now(Status::kCursorTooOld);
      Read(tracked->event, cipher_, reply).run(parsed);
    } else {
      reply.now(Status::kUnknownEvent);
    }
  };
  std::visit(run, command);
}

namespace {

uint8_t stored_format(state::Store& store) {
  const std::optional<Bytes> found = store.view()->get(state::Key::global(kFormatTable));
  const uint8_t format = found ? decode<uint8_t>(*found).value_or(UINT8_MAX) : 0;
  if (format > kFormatVersion) throw state::DiskError("the inventory was saved by a newer tessera");
  return format;
}

}  // namespace

Inventory::Inventory(state::Store& store, GroupId group, ByteView secret, ForEach for_each)
    : format_(stored_format(store)), impl_(std::make_unique<Impl>(store, group, secret, for_each)) {
  raise_format(kPreviousFormat);
}
Inventory::~Inventory() = default;

void Inventory::raise_format(uint8_t format) {
  if (format > format_)
    impl_->store_.put(state::Key::global(kFormatTable), encode(format_ = format));
}

uint64_t Inventory::skip_to(UnixMs time) { return impl_->skip_to(time); }
bool Inventory::has_live_holds() { return impl_->events_.has_live_holds(); }
uint64_t Inventory::advance(UnixMs time) { return impl_->advance(time); }
void Inventory::expect(std::span<const Request> requests) { impl_->expect(requests); }
bool Inventory::write(const Request& request, Stamp stamp, Bytes& result) {
  impl_->write(request, stamp.time, result);
  return std::exchange(impl_->sold_, false);
}
void Inventory::read(const Request& request, Stamp stamp, AnswerSink& sink) {
  impl_->read(request, stamp, sink);
}
void Inventory::assume_time(UnixMs time) { impl_->own_.time = impl_->own_.time.value_or(time); }
void Inventory::note_restore(UnixMs now, EventId newest) {
  impl_->own_.note_restore(impl_->events_, now, newest);
}
bool Inventory::is_spare() const { return impl_->own_.spare; }
void Inventory::follow_clock(Index index) { impl_->own_.follow_clock(index); }
void Inventory::begin_selling(const absl::btree_set<EventId>& in_transit, uint8_t format) {
  impl_->own_.begin_selling(impl_->events_, newest_event(), in_transit, format);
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
size_t Inventory::event_count() const { return impl_->events_.all().size(); }
Catalogue& Inventory::catalogue() { return impl_->catalogue_; }
void Inventory::drop(EventId event, bool archived) { impl_->events_.drop(event, archived); }

std::vector<EventId> Inventory::events() const {
  std::vector<EventId> ids;
  for (const auto& [id, tracked] : impl_->events_.all()) ids.push_back(id);
  return ids;
}

std::vector<EventId> Inventory::archived_events() const {
  return {impl_->events_.archived().begin(), impl_->events_.archived().end()};
}

Event* Inventory::event(EventId event) {
  Tracked* tracked = impl_->events_.find(event);
  if (tracked == nullptr) return nullptr;
  impl_->events_.mark_unsaved(*tracked);
  return &tracked->event;
}

void Inventory::put_to_sleep(EventId event) {
  impl_->leap_if_restored();
  impl_->events_.put_to_sleep(event);
}

std::function<void()> Inventory::prepare_load(EventId event) {
  return impl_->events_.prepare_load(event);
}

void Inventory::load_dormant(EventId event) {
  put_to_sleep(event);
  impl_->events_.finish_load(event);
}

void Inventory::wake(EventId event, UnixMs was, UnixMs now, std::optional<UnixMs> ages_from) {
  impl_->events_.wake(event, was, ages_from.value_or(now), now);
}

}  // namespace tessera::inventory
