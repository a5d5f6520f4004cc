#include "tessera/tickets/tenants/group.h"

#include <bit>
#include <numeric>

#include "tessera/base/hooks.h"

namespace tessera::tenants {
namespace {

using inventory::count_by_clock;
using inventory::Event;
using inventory::kSlowLeapPerMs;
using inventory::Numbering;

// By then the clock has passed whatever expiries have added to the last leap.
constexpr uint64_t kLeastLeapGapMs = 1000;

// A restore counts as made within half a second of its backup, so that the replicas' clocks have
// passed that time when they start. A later `clock` still gives a later time, for two copies that
// sell while log time waits at the backup's, which it does for clocks up to 5 s behind.
UnixMs time_of_restore(UnixMs backup, UnixMs clock) {
  constexpr uint64_t kNearMs = 10'000;
  constexpr uint64_t kTickMs = 50;
  const uint64_t since = clock + kNearMs / 2 - std::min(clock + kNearMs / 2, backup);
  return backup + 2 * (1 + std::min(since, kNearMs) / kTickMs + std::bit_width(since / kNearMs));
}

uint8_t stored_format(state::Store& store) {
  const std::optional<Bytes> found = store.view()->get(state::Key::global(inventory::kFormatTable));
  const uint8_t format = found ? decode<uint8_t>(*found).value_or(UINT8_MAX) : 0;
  if (format > inventory::kFormatVersion)
    throw state::DiskError("the inventory was saved by a newer tessera");
  return format;
}

// No number that the event has given out is higher.
api::Cursor newest_cursor(const Event& event) {
  return event.numbering().number_of(Numbering::kChanges, event.journal().cursor());
}

bool has_leapt(const Event* event) {
  return event != nullptr && !event->numbering().leaps().empty();
}

// Whether it may lead to a number being given out, here or where it moves an event. What a cluster
// does by itself must not, since a spare may idle for long.
bool puts_spare_to_use(const Request& request) {
  if (quirk::kScopeEndsSpare.in(request.format)) return !api::is_group_scope(request.scope);
  const auto command = decode<api::Command>(request.command);
  if (!command || (api::is_operator_only(*command) && !request.from_operator)) return false;
  if (const auto* move = std::get_if<api::MoveEvent>(&*command)) return !move->only_from;
  if (const auto* set = std::get_if<api::SetGroupState>(&*command))
    return set->state != api::GroupState::kOpen;
  return std::visit(
      []<class T>(const T&) { return !api::PlacementCommand<T> && !api::FeedCommand<T>; },
      *command);
}

}  // namespace

Group::Group(state::Store& store, GroupId id, ByteView secret, ForEach for_each)
    : store_(store),
      id_(id),
      format_(stored_format(store)),
      catalogue_(store),
      tenants_(store, id, secret, for_each) {
  if (const auto saved = store.view()->get(state::Key::global(inventory::kGroupTable))) {
    Reader reader(*saved);
    own_ = inventory::read_stored<Record>(reader, "the group's record");
    if (!reader.done()) still_since_ = inventory::read_stored<UnixMs>(reader, "the group's record");
  }
  raise_format(kOldestFormat);
  tenants_.set_first_epoch(own_.first_epoch);
  tenants_.set_format(format_);
  tenants_.reset_rounds();
}

void Group::raise_format(uint8_t format) {
  if (format > format_)
    store_.put(state::Key::global(inventory::kFormatTable), encode(format_ = format));
  tenants_.set_format(format_);
}

uint64_t Group::skip_to(UnixMs now) {
  const UnixMs before = own_.time.value_or(now);
  if (now <= before || stands_still()) return 0;
  tenants_.move_holds(before, now);
  tenants_.run_rounds(now, now);
  return now - before;
}

uint64_t Group::advance(UnixMs now) {
  const UnixMs before = std::exchange(own_.time, now).value_or(now);
  // Two restores of a backup may be made together, but the second sells only after the first. So
  // the log's time sets them further apart, once it is more than a copy of the backup's.
  const bool leaps = own_.restored_at && now != before;
  if (leaps) leap(now);
  if (now < before) tenants_.reset_rounds();
  if (stands_still()) [[unlikely]] {
    still_since_ = still_since_.value_or(before);
    // Each return is a change in the feeds, and a spare may be read for weeks. So the rest of the
    // time comes back at once, with the first write.
    if (leaps) return_still_time();
  } else {
    now < before ? tenants_.move_holds(before, now) : tenants_.run_rounds(before, now);
    tenants_.expire_holds(now);
  }
  tenants_.sweep(now);
  return before - std::min(before, now);
}

void Group::return_still_time() {
  const UnixMs since = std::exchange(still_since_, std::nullopt).value_or(time());
  if (since == time()) return;
  leap_if_restored();
  tenants_.move_holds(since, time());
}

void Group::note_restore(UnixMs clock, api::EventId newest) {
  const UnixMs now = time_of_restore(time(), clock);
  // Under a millisecond's numbers, with room for one cursor. A prime, so round times differ too.
  constexpr uint64_t kOffsets = 4093;
  // In earlier formats the first entry tells the feed of its gap before it leaps, so that takes a
  // cursor of its own. Halfway leaves room for the leap that follows.
  tenants_.renumber([&](Event& event, bool /*in_transit*/) {
    if (format_ < kStillSpareFormat && event.state().holds().live() > 0)
      event.leap(std::midpoint(time(), now), clock % kOffsets);
  });
  own_.restored_at = now;
  own_.newest_restored = newest;
  own_.spare = true;
  own_.index_lead = 0;
  own_.unsettled = own_.stays_spare = false;
}

void Group::note_loss(UnixMs clock, uint64_t index_lead) {
  const bool stays_spare = own_.unsettled ? own_.stays_spare : own_.spare;
  raise_format(api::kSettlementFormat);
  note_restore(clock, own_.newest_restored);
  own_.index_lead = index_lead;
  own_.unsettled = true;
  own_.stays_spare = stays_spare;
  if (TESSERA_PLANTED("no_leap")) own_.restored_at.reset();
}

void Group::reopen(uint64_t epoch, api::EventId newest) {
  own_.unsettled = false;
  own_.newest_restored = std::max(own_.newest_restored, newest);
  tenants_.set_first_epoch(own_.first_epoch = std::max(own_.first_epoch, epoch));
  if (TESSERA_PLANTED("no_leap")) own_.spare = false;
  if (!std::exchange(own_.stays_spare, false) && own_.spare) begin_selling(format_);
}

bool Group::gap_takes_lost_cursor() const {
  if (!own_.restored_at || stands_still()) return false;
  const uint64_t at_backup = count_by_clock(time(), inventory::kEventLeapPerMs);
  return std::ranges::any_of(tenants_.events(), [&](api::EventId id) {
    const Event& event = *tenants_.seats_of(id);
    const std::vector<Numbering::Leap>& leaps = event.numbering().leaps();
    return event.state().holds().live() > 0 && (leaps.empty() || leaps.back().base <= at_backup);
  });
}

void Group::follow_clock(Index index) {
  const uint64_t by_clock = count_by_clock(time(), kSlowLeapPerMs);
  own_.index_lead = std::max(own_.index_lead, by_clock - std::min(by_clock, number(index)));
}

void Group::consider_selling(const Request& request) {
  if (!own_.unsettled && puts_spare_to_use(request)) begin_selling(request.format);
}

void Group::note_arrival() {
  if (stands_still()) begin_selling(format_);
  leap_if_restored();
}

void Group::begin_selling(uint8_t format) {
  own_.spare = false;
  leap_again(format);
  return_still_time();
}

void Group::leap_again(uint8_t format) {
  const UnixMs now = time();
  // The log's time may still be the backup's, which another restore of it has too.
  const UnixMs own_time = own_.restored_at.value_or(now);
  tenants_.renumber([&](Event& event, bool in_transit) {
    if (!in_transit && !quirk::kRevisionsNeverLeap.in(format)) event.leap_revisions(own_time);
  });
  if (own_.restored_at) return;
  if (now > own_.leapt_at + kLeastLeapGapMs) return leap(now, /*unless_in_transit=*/true);
  if (quirk::kNoEarlySecondLeap.in(format)) return;
  // So soon after the first leap, a number that the clock has yet to pass is no wrong clock's.
  own_.leapt_serial = std::max(own_.leapt_serial, count_by_clock(now, kSlowLeapPerMs));
  tenants_.renumber([&](Event& event, bool in_transit) {
    const std::vector<Numbering::Leap>& leaps = event.numbering().leaps();
    const uint64_t highest = std::max(newest_cursor(event), leaps.empty() ? 0 : leaps.back().base);
    if (highest < count_by_clock(now, inventory::kEventLeapPerMs) && !in_transit) event.leap(now);
  });
}

void Group::leap(UnixMs now, bool unless_in_transit) {
  own_.restored_at.reset();
  own_.leapt_at = now;
  own_.lost_at = 0;
  const uint64_t serial = std::max(own_.leapt_serial, api::serial_of(catalogue_.newest()));
  own_.leapt_serial = inventory::leap_from(serial, now, kSlowLeapPerMs);
  tenants_.renumber([&](Event& event, bool in_transit) {
    if (!in_transit || !unless_in_transit) event.leap(now);
  });
}

void Group::note_created(Event& event, uint8_t format, UnixMs now) const {
  // Its ID, or else its name, may have been that of an event that a restore lost.
  // A series' IDs do not tell their age, and a date may come after a move to a newer group.
  const bool lost_id =
      api::in_series(event.id())
          ? own_.leapt_at != 0 || has_leapt(tenants_.seats_of(api::tenant_of(event.id())))
          : event.id() <= own_.newest_restored;
  if (quirk::kOnlyLostIdsLeap.in(format)) {
    if (lost_id) event.leap(now);
  } else if (lost_id || api::follows_restore(event.id())) {
    const UnixMs own_time = std::max(now, own_.leapt_at);
    event.leap(own_time);
    event.leap_revisions(own_time);
  }
}

bool Group::has_lost(const Event& event, api::Cursor cursor) const {
  if (own_.spare) return cursor > newest_cursor(event);
  return !event.numbering().leaps().empty() &&
         cursor > newest_cursor(event) + inventory::kEventLeapPerMs;
}

Bytes Group::encoded() const { return still_since_ ? encode(own_, *still_since_) : encode(own_); }

std::function<void(state::Batch&)> Group::save() {
  store_.put(state::Key::global(inventory::kGroupTable), encoded());
  return tenants_.save();
}

Checksum Group::digest() const {
  return {catalogue_.digest().value + consumers_.digest().value + checksum_of(encoded()).value +
          tenants_.digest_of_events().value};
}

}  // namespace tessera::tenants
