#include "tessera/tickets/inventory/reads.h"

#include "tessera/replication/wire/client_messages.h"
#include "tessera/tickets/api/damaged_page.h"
#include "tessera/tickets/api/seen.h"
#include "tessera/tickets/inventory/runs.h"
#include "tessera/tickets/inventory/writes.h"

namespace tessera::inventory {
namespace {

using api::Change;
using api::ChangeKind;
using api::Status;

// What the feed shows of a record.
struct ToChange {
  UnixMs time;
  const Revisions& revisions;
  std::optional<api::Revision> freed_at;  // Of the places that the record before this one freed.

  [[nodiscard]] Change plain(ChangeKind kind, const api::Places& places = {},
                             std::optional<api::Revision> revision = {}) const {
    return {.kind = kind,
            .time = time,
            .places = places,
            .revision = revision.value_or(revisions.size() - 1)};
  }
  [[nodiscard]] Change of_hold(ChangeKind kind, HoldNumber hold, const api::Places& places) const {
    return {.kind = kind,
            .time = time,
            .places = places,
            .hold_number = hold,
            .revision = revision_of(hold, revisions)};
  }

  Change operator()(const record::Held& held) const {
    Change change = of_hold(ChangeKind::kHeld, held.hold, held.places);
    change.deadline = time + revisions[change.revision].terms.hold_ms;
    return change;
  }
  Change operator()(const record::Extended& extended) const {
    Change change = of_hold(ChangeKind::kExtended, extended.hold, {});
    change.deadline = extended.deadline;
    return change;
  }
  Change operator()(const record::Released& released) const {
    return of_hold(ChangeKind::kReleased, released.hold, released.places);
  }
  Change operator()(const record::Expired& expired) const {
    return of_hold(ChangeKind::kExpired, expired.hold, expired.places);
  }
  Change operator()(const record::Sold& sold) const {
    Change change = of_hold(ChangeKind::kSold, sold.hold, sold.places);
    change.order = sold.order;
    return change;
  }
  Change operator()(const record::Refunded& refunded) const {
    return {.kind = ChangeKind::kRefunded,
            .time = time,
            .places = refunded.places,
            .order = refunded.order,
            .revision = refunded.revision};
  }
  Change operator()(const record::Blocked& blocked) const {
    return plain(ChangeKind::kBlocked, {{blocked.seats}}, blocked.revision);
  }
  Change operator()(const record::Unblocked& unblocked) const {
    return plain(ChangeKind::kUnblocked, {{unblocked.seats}}, unblocked.revision);
  }
  Change operator()(const record::Shown& shown) const {
    return plain(shown.blocked ? ChangeKind::kBlocked : ChangeKind::kUnblocked, shown.places,
                 shown.revision ? shown.revision : freed_at);
  }
  Change operator()(const record::Reblocked& reblocked) const {
    return plain(reblocked.blocked ? ChangeKind::kBlocked : ChangeKind::kUnblocked);
  }
  Change operator()(const record::Paused& paused) const {
    return plain(paused.paused ? ChangeKind::kPaused : ChangeKind::kResumed);
  }
  // Programs that follow the feed need know no new kind.
  Change operator()(const record::Cancelled& /*cancelled*/) const {
    return plain(ChangeKind::kPaused);
  }
  Change operator()(const record::Rewound& rewound) const {
    Change change = plain(ChangeKind::kRewound);
    change.rewound_ms = rewound.ms;
    return change;
  }
  Change operator()(const record::Returned& returned) const {
    Change change = plain(ChangeKind::kReturned);
    change.rewound_ms = returned.ms;
    return change;
  }
  Change operator()(const record::Stilled& stilled) const {
    const auto ms = static_cast<uint64_t>(std::abs(stilled.ms));
    return stilled.ms < 0 ? (*this)(record::Rewound{ms}) : (*this)(record::Returned{ms});
  }
  Change operator()(const record::Erased& erased) const {
    Change change = plain(ChangeKind::kErased);
    change.order = erased.order;
    return change;
  }
  Change operator()(const record::HeldTied& tied) const {
    Change change = (*this)(tied.held);
    change.deadline = time + tied.for_ms;
    return change;
  }
  Change operator()(const record::SoldTied& tied) const { return (*this)(tied.sold); }
  Change operator()(const record::Repacked& repacked) const {
    return {.kind = repacked.added ? ChangeKind::kSold : ChangeKind::kRefunded,
            .time = time,
            .order = repacked.order};
  }
  Change operator()(const record::RefundedTied& tied) const {
    return (*this)(record::Refunded{tied.order, tied.places, tied.revision});
  }
  Change operator()(const record::ShownRefund& shown) const {
    return (*this)(record::Refunded{shown.order, shown.places, shown.revision});
  }
  Change operator()(const record::Passed& passed) const {
    return {.kind = ChangeKind::kSold, .time = time, .order = passed.sold.order};
  }
  template <api::OneOf<record::Amended, record::SetAside, record::Opened> Record>
  Change operator()(const Record& amended) const {
    return {.kind = ChangeKind::kAmended, .time = time, .revision = amended.revision};
  }
};

bool frees(ChangeKind kind) {
  return kind == ChangeKind::kReleased || kind == ChangeKind::kExpired ||
         kind == ChangeKind::kRefunded;
}

Bytes fetch_payload(const state::View& view, api::EventId event, OrderNumber order) {
  return get_stored(view, payload_key(event, order), "a lost payload");
}

// A tool may read a copy that is arriving, whose dates are ahead of their series.
std::string reference_of(api::OrderId package, const EventState& date) {
  if (date.series() == nullptr) return {};
  const Event& series = *date.series()->events.at(0);
  const OrderNumber number = series.order_of(package);
  return number != 0 ? series.state().orders()[number].reference : std::string();
}

void add_dates(api::Availability& availability, const Series& series, UnixMs now) {
  for (const auto& [number, date] : series.events) {
    if (number == 0) continue;
    const api::Counts& counts = date->state().stock().totals().total;
    availability.dates.push_back({date->id(), date->state().sale_at(now), counts});
    api::Counts& sum = availability.total;
    sum = {sum.free + counts.free, sum.held + counts.held, sum.sold + counts.sold,
           sum.blocked + counts.blocked};
  }
}

// An order whose payload an export has yet to fetch.
struct Unread {
  size_t place = 0;  // In its page.
  uint64_t seen_before = 0;
};

// The page follows the order `after`. It ends before a payload that is damaged here: each replica
// may have another one damaged, and then none could read the whole page.
api::OrderPage with_payloads(api::OrderPage page, std::span<const Unread> unread,
                             const state::View& view, api::EventId event, uint64_t after) {
  auto next = unread.begin();
  const state::Key first = payload_key(event, after + 1 + next->place);
  try {
    view.scan(state::Key::of_event(event, kPayloadTable), first.bytes().last(sizeof after),
              [&](ByteView order, ByteView payload) {
                if (state::number_in(order) != after + 1 + next->place) return false;
                page.orders[next->place].payload = copy_of(payload);
                return ++next != unread.end();
              });
    expect_intact(next == unread.end(), "a lost payload");
  } catch (const state::Damaged& damage) {
    view.report(damage);
    if (next == unread.end()) return page;
    page.orders.resize(next->place);
    page.seen = next->seen_before;
  }
  return page;
}

}  // namespace

void Read::run(const api::ReadAvailability& /*command*/) const {
  const api::SaleState sale = state_.sale_at(reply_.stamp.time);
  const api::Revision revision = event_.shown_revision();
  // A crowd asks this many times between two changes. Channels and dates change without a record.
  Event::LastAvailability& last = event_.last_availability();
  const bool stands_alone = state_.channels().by_name().empty() && !api::is_series(event_.id());
  const std::tuple moment(event_.journal().cursor(), sale, revision);
  if (stands_alone && last.moment == moment) return reply_.sink.answer(reply_.stamp, last.result);

  api::Availability availability = state_.stock().totals();
  availability.sale = sale;
  availability.revision = revision;
  for (const auto& [name, channel] : state_.channels().by_name()) {
    uint32_t free = state_.stock().free_seats(channel.id).count();
    for (const auto& [pool, count] : channel.shares)
      free += state_.stock().free_standing(pool, channel.id);
    availability.channels.push_back(
        {name, state_.sale_at(reply_.stamp.time, channel.opens_at, channel.closes_at), free});
  }
  if (api::is_series(event_.id())) add_dates(availability, *state_.series(), reply_.stamp.time);
  reply_.now(availability);
  if (!stands_alone) return;
  last.moment = moment;
  last.result = reply_.buffer;
}

void Read::run(const api::ReadSeatMap& command) const {
  const Channels::Channel* channel = state_.channels().find(command.channel);
  if (channel == nullptr) return reply_.now(Status::kUnknownChannel);
  api::SeatMap map = state_.stock().map_for(channel->id);
  map.cursor = event_.numbering().number_of(Numbering::kChanges, event_.journal().cursor());
  map.revision = event_.shown_revision();
  reply_.now(map);
}

api::PastPrices past_prices_of(const Event& event) {
  const EventState& state = event.state();
  api::PastPrices prices;
  for (api::Revision past = 0; past < state.revision(); ++past)
    prices.push_back(state.revisions()[past].prices);
  api::omit_repeats(prices, state.newest().prices.size());
  api::note_leaps(prices, [&](size_t place) { return event.shown_revision(place); });
  return prices;
}

void Read::run(const api::ReadManifest& command) const {
  api::PackedManifest result{{}, past_prices_of(event_)};
  if (command.known == event_.shown_revision()) return reply_.now(result);
  if (state_.revision() == 0) return reply_.now(api::PackedManifest{event_.first_layout().packed});
  reply_.later([bare = std::move(result), packed = event_.packed_manifest()]() -> api::Result {
    const api::PackedManifest whole{packed(), bare.past_prices};
    // Only a manifest that pack() could not have brought within its limit.
    if (encode(whole).size() >= kMaxResultBytes) return Status::kTooMany;
    return whole;
  });
}

api::HoldInfo describe_hold(const Event& event, Slot slot, const HoldCipher& cipher, UnixMs now) {
  const EventState& state = event.state();
  const Hold& hold = state.holds()[slot];
  const Package* package = state.package_of(hold.number);
  return {event.id_of(hold.number, cipher),
          hold.buyer,
          hold.places,
          package != nullptr ? package->total() : state.price_of(hold.places, hold.number),
          state.deadline_at(hold, now),
          event.shown_revision(state.revision_of(hold.number))};
}

api::Held Read::describe_package(Slot slot) const {
  const api::HoldInfo info = describe_hold(slot);
  api::Held held{info.hold, {}, info.total, info.deadline - reply_.stamp.time, info.revision};
  for (const Package::Part& part : state_.package_of(state_.holds()[slot].number)->parts) {
    const Event& date = *state_.series()->events.at(part.date);
    const Holds& holds = date.state().holds();
    held.parts.push_back({date.id(), part.total, 0, holds[holds.find(part.hold)].places,
                          date.shown_revision(date.state().revision_of(part.hold))});
  }
  return held;
}

void Read::run(const api::ReadHold& command) const {
  const HoldNumber number = event_.hold_of(command.hold, cipher_);
  const Slot slot = state_.holds().find(number);
  if (slot != kNoSlot && state_.package_of(number) != nullptr)
    return reply_.now(describe_package(slot));
  if (slot != kNoSlot) return reply_.now(describe_hold(slot));
  const Status refusal = refusal_for(state_.holds(), number);
  if (refusal != Status::kAlreadyPurchased) return reply_.now(refusal);
  reply_.now(receipt_of(event_, state_.orders().of_hold(number)));
}

api::Order describe_order(const Event& event, OrderNumber id) {
  const EventState& state = event.state();
  const api::Lineage& lineage = state.lineage_of(id);
  const Order& order = state.orders()[id];
  const api::Places refunded = without(order.gone, lineage.passed);
  api::Order shown{.id = event.id_of(id),
                   .buyer = order.buyer,
                   .reference = order.reference,
                   .time = order.time,
                   .places = order.places,
                   .total = state.price_of(order.places, order.hold),
                   .refunded = refunded,
                   .refunded_total = state.price_of(refunded, order.hold),
                   .revision = event.shown_revision(state.revision_of(order.hold)),
                   .payload_erased = state.erased().contains(id),
                   .lineage = lineage};
  shown.lineage.passed_total = state.price_of(lineage.passed, order.hold);
  if (lineage.package != 0) shown.lineage.package_reference = reference_of(lineage.package, state);
  if (const Package* package = state.package_of(order.hold)) {
    shown.total = package->total();
    shown.refunded_total = package->refunded.amount;
    shown.lineage.parts = package->shown_parts(event.id());
  }
  return shown;
}

void Read::read_order(OrderNumber id) const {
  if (id == 0) return reply_.now(Status::kUnknownOrder);
  if (state_.orders()[id].payload_size == 0) return reply_.now(describe_order(event_, id));
  if (const auto payload = event_.store().recent_bulk(event_.id(), id)) {
    api::Order order = describe_order(event_, id);
    order.payload = copy_of(*payload);
    return reply_.now(order);
  }
  reply_.later(
      [bare = describe_order(event_, id), id, event = event_.id(), view = event_.store().view()] {
        api::Order order = bare;
        order.payload = fetch_payload(*view, event, id);
        return order;
      });
}

void Read::run(const api::ReadOrder& command) const { read_order(event_.order_of(command.order)); }

void Read::run(const api::FindOrder& command) const {
  read_order(state_.orders().of_reference(command.reference));
}

void Read::run(const api::ReadBuyer& command) const {
  const Buyer& buyer = state_.buyers().get(command.buyer);
  api::BuyerInfo info{buyer.places};
  if (api::is_series(event_.id())) info.places = state_.series()->places_of(command.buyer);
  for (Slot slot = buyer.newest_hold; slot != kNoSlot && info.holds.size() < api::kMaxItemsPerPage;
       slot = state_.holds()[slot].older) {
    if (state_.bond_of(state_.holds()[slot].number) != Bond::kPart)
      info.holds.push_back(describe_hold(slot));
  }
  for (OrderNumber id = buyer.newest_order; id != 0 && info.orders.size() < api::kMaxItemsPerPage;
       id = state_.orders()[id].older) {
    info.orders.push_back(event_.id_of(id));
  }
  reply_.now(info);
}

void Read::run(const api::ReadChanges& command) const {
  const Numbering& numbering = event_.numbering();
  const uint64_t after = numbering.count_of(Numbering::kChanges, command.after);
  const uint64_t newest = event_.journal().cursor();
  if (command.limit == 0 || after > newest) return reply_.now(Status::kInvalid);
  const bool lost = after == 0 && command.after != 0;
  if (lost || newest - after > api::kFeedRetention) return reply_.now(Status::kCursorTooOld);
  if (after == newest) return reply_.now(api::ChangePage{{}, command.after});

  const uint64_t count = std::min<uint64_t>({command.limit, api::kMaxItemsPerPage, newest - after,
                                             numbering.unbroken_after(Numbering::kChanges, after)});
  // The first change may have the prices of the one before it, unless that may have been erased.
  const bool looks_back = after > 0 && newest - after < api::kFeedRetention;
  const uint64_t start = looks_back ? after - 1 : after;
  JournalView view = event_.journal().view_after(start);
  const bool needs_disk = view.pages != nullptr;
  auto read_page = [view = std::move(view), start, after, count, numbering,
                    revision_numbering = event_.revision_numbering(),
                    revisions = state_.shared_revisions()] {
    api::ChangePage page{{}, numbering.number_of(Numbering::kChanges, after + count)};
    uint64_t at = start;
    std::optional<api::Revision> freed_at;
    view.read(start, [&](UnixMs time, const record::Record& record) {
      Change change = std::visit(ToChange{time, *revisions, freed_at}, record);
      freed_at = frees(change.kind) ? std::optional(change.revision) : std::nullopt;
      if (++at <= after) return true;
      change.hold_number = numbering.number_of(Numbering::kHolds, change.hold_number);
      change.order = numbering.number_of(Numbering::kOrders, change.order);
      change.revision = revision_numbering.number_of(Numbering::kRevisions, change.revision);
      page.changes.push_back(std::move(change));
      return page.changes.size() < count;
    });
    expect_intact(page.changes.size() == count, "a journal that ends early");
    return page;
  };
  if (!needs_disk) return reply_.now(read_page());
  reply_.later(std::move(read_page));
}

void Read::run(const api::ExportOrders& command) const {
  if (command.limit == 0) return reply_.now(Status::kInvalid);
  const uint64_t count = state_.orders().count();
  const uint64_t after =
      std::min(count, event_.numbering().count_through(Numbering::kOrders, command.after));
  const uint64_t last = std::min(count, after + std::min(command.limit, api::kMaxOrdersPerPage));
  api::OrderPage bare;
  std::vector<Unread> to_fetch;
  api::Seen seen(command.seen);
  for (uint64_t id = after + 1; id <= last; ++id) {
    const bool shows_payload = command.with_payloads && state_.orders()[id].payload_size > 0;
    if (shows_payload) to_fetch.push_back({bare.orders.size(), seen.value()});
    seen.add(bare.orders.emplace_back(describe_order(event_, id)), shows_payload);
  }
  bare.seen = seen.value();
  if (to_fetch.empty()) return reply_.now(bare);
  reply_.sink.defer([stamp = reply_.stamp, bare = std::move(bare), to_fetch = std::move(to_fetch),
                     after, event = event_.id(), view = event_.store().view()] {
    api::OrderPage page = with_payloads(bare, to_fetch, *view, event, after);
    if (!page.orders.empty()) return Answer{stamp, encode(api::Result{std::move(page)})};
    // An empty page would be the end. This makes its client try other replicas.
    return Answer{wire::ParcelAnswer::kNoRoom, copy_of(bytes_of(api::kDamagedPage))};
  });
}

void Read::run(const api::ReadFreeze& /*command*/) const {
  reply_.now(api::FreezeInfo{state_.frozen()});
}

void Read::run(const api::ReadBlocks& command) const {
  api::BlockPage page{.revision = event_.shown_revision()};
  for (const auto& [pool, reason] : state_.blocked_pools()) page.pools.push_back({pool, reason});
  for (auto at = state_.blocks().lower_bound(command.from);
       at != state_.blocks().end() && page.runs.size() < api::kMaxItemsPerPage; ++at) {
    page.runs.push_back(at->second);
  }
  reply_.now(page);
}

}  // namespace tessera::inventory
