#include "tessera/tickets/moves/custody.h"

#include "tessera/compat/moves/unheard.h"
#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/inventory/numbering.h"
#include "tessera/tickets/moves/seal.h"

namespace tessera::moves {
namespace {

using api::GroupState;
using api::Result;
using api::Status;

// Enough for the balancer to choose from, and few enough for a status.
constexpr size_t kEventsInLoad = 64;
constexpr size_t kHomesPerNote = 1024;
constexpr size_t kMaxLeases = 16;

template <class... Commands>
bool is_one_of(ByteView command) {
  return ((api::tag_of(command) == boost::mp11::mp_find<api::Command, Commands>::value) || ...);
}

uint64_t size_of(const inventory::Event& event, uint64_t requests) {
  constexpr uint64_t kChangeBytes = 15;
  constexpr uint64_t kResultBytes = 30;
  constexpr uint64_t kOrderBytes = 40;
  const inventory::Orders& orders = event.state().orders();
  const uint64_t changes = event.journal().cursor();
  const uint64_t payload = orders.count() > 0 ? orders[orders.count()].payload_size : 0;
  return std::min(changes, api::kFeedRetention) * kChangeBytes +
         std::max(changes, requests) * kResultBytes + orders.count() * (kOrderBytes + payload);
}

uint64_t size_of(const tenants::Tenant& tenant, uint64_t requests) {
  uint64_t bytes = 0;
  for (const inventory::Event* event : tenant.events())
    bytes += size_of(*event, std::exchange(requests, 0));
  return bytes;
}

// Whether the general sale, or a channel's, differs between the two times.
bool opens_or_closes(const inventory::EventState& state, UnixMs first, UnixMs last) {
  const auto changes = [&](UnixMs opens_at, UnixMs closes_at) {
    return state.sale_at(first, opens_at, closes_at) != state.sale_at(last, opens_at, closes_at);
  };
  return changes(0, 0) || std::ranges::any_of(state.channels().by_name(), [&](const auto& named) {
           return changes(named.second.opens_at, named.second.closes_at);
         });
}

}  // namespace

Custody::Custody(state::Store& store, tenants::Group& group, ByteView secret)
    : group_(group.id()), pass_(pass_of(secret)), holdings_{store, group} {}

void Custody::pass_time(const EntryStart& entry) {
  tenants::Group& group = holdings_.group;
  holdings_.tenants.set_format(entry.format);
  doubt_ms_ = entry.doubt_ms;
  const UnixMs before = group.time();
  const bool stands_still = entry.time < before || (entry.stepped && group.feels_time());
  if (entry.stepped) {
    const uint64_t skipped_ms = group.skip_to(entry.time);
    if (quirk::kFreezeAgesHolds.in(entry.format)) quirk::note_gap(holdings_.tenants, skipped_ms);
  }
  if (const uint64_t rewound_ms = group.advance(entry.time)) rewind(rewound_ms, entry.time);
  if (group.is_spare()) [[unlikely]]
    group.follow_clock(entry.index);
  if (!stands_still || quirk::kNoStandstills.in(entry.format)) return;
  const Position at = position_of(entry.index, 0) + group.position_lead();
  holdings_.standstills.add({api::group_scope(group_), {at - 1, before}, {at, entry.time}});
}

bool Custody::turns_on_the_time(const Request& request, UnixMs time) const {
  return is_one_of<api::HoldSeats, api::HoldBest, api::HoldStanding, api::HoldPackage,
                   api::ReadAvailability, api::Archive>(request.command) &&
         sale_is_in_doubt(request.scope, time);
}

bool Custody::sale_is_in_doubt(api::EventId id, UnixMs time) const {
  const inventory::Event* event = holdings_.tenants.seats_of(id);
  if (event == nullptr) return false;
  const auto in_doubt = [&](const inventory::Event* one) {
    return opens_or_closes(one->state(), time, time + doubt_ms_);
  };
  return api::is_series(id) ? std::ranges::any_of(holdings_.tenants.find(id)->events(), in_doubt)
                            : in_doubt(event);
}

bool Custody::is_needed_to_settle(const Request& request) {
  return is_one_of<api::MoveStep, api::Locate, api::ReadGroup>(request.command);
}

bool Custody::creates_a_lost_id(const Request& request) const {
  const auto has_it = [&](const api::SkippedSerials& ids) { return ids.contains(request.scope); };
  return is_one_of<api::CreateEvent>(request.command) &&
         std::ranges::any_of(holdings_.losses.skipped(), has_it) &&
         !holdings_.tenants.is_live(request.scope);
}

void Custody::rewind(uint64_t ms, UnixMs now) {
  for (const auto& [event, known] : holdings_.tenants.records()) {
    if (known.floor <= now) continue;
    Residence moved = known;
    moved.floor -= ms;
    holdings_.settle(event, std::move(moved));
  }
  holdings_.standing.rewind(ms);
}

bool Custody::serves_stranger(api::EventId scope) const {
  return api::is_group_scope(scope) ||
         (holdings_.catalogue.is_closed(api::group_of(scope)) && !holdings_.group.is_unsettled());
}

api::Elsewhere Custody::whereabouts(api::EventId event) const {
  const Residence known = holdings_.tenants.residence_of(event);
  if (known.stay == Stay::kFrozen) return {known.peer, known.epoch + 1, true};
  if (known.stay == Stay::kHere) {
    // Callers wait with the group. A refusal could prove false, if the heir gets the event.
    const bool in_doubt =
        waits() || is_unheard() || (holdings_.group.is_unsettled() && !api::is_group_scope(event));
    return holdings_.standing.closed() ? api::Elsewhere{api::kHeir, known.epoch + 1}
                                       : api::Elsewhere{group_, known.epoch, in_doubt};
  }
  if (holdings_.tenants.record_of(event) == nullptr && serves_stranger(event)) return {group_, 1};
  return {known.peer, known.epoch};
}

bool Custody::is_unheard() const { return awaits_receipt_ && format_3::is_unheard(holdings_); }

std::optional<Bytes> Custody::stand_in_if_unheard(const Request& request) const {
  if (!is_unheard()) return std::nullopt;
  if (format_3::concerns_a_sale(request)) {
    api::Elsewhere place = whereabouts(request.scope);
    place.underway |= place.group == group_;
    return encode(Result{place});
  }
  // As in a group that waits: its source asks again, and then keeps the event.
  const auto command = is_step(request) ? decode<api::Command>(request.command) : std::nullopt;
  const auto step = command ? decode<Step>(std::get<api::MoveStep>(*command).step) : std::nullopt;
  if (step && std::holds_alternative<Open>(*step)) return encode(Result{Status::kGroupClosed});
  return std::nullopt;
}

Status Custody::admit(const std::optional<api::Command>& command, const Request& request) const {
  if (holdings_.tenants.is_archived(request.scope)) return Status::kEventArchived;
  if (!command || request.kind != api::kind_of(*command)) return Status::kInvalid;
  if (api::is_operator_only(*command) && !request.from_operator) return Status::kForbidden;
  if (std::visit([]<class T>(const T&) { return api::GroupCommand<T>; }, *command)) {
    return request.scope == api::group_scope(group_) ? Status::kOk : Status::kInvalid;
  }
  return holdings_.tenants.is_live(request.scope) ? Status::kOk : Status::kUnknownEvent;
}

Result Custody::write(const Request& request, Stamp stamp) {
  const auto command = decode<api::Command>(request.command);
  if (const Status status = admit(command, request); status != Status::kOk || !command)
    return status;
  return std::visit(
      [&]<class T>(const T& typed) -> Result {
        if constexpr (api::OneOf<T, api::MoveEvent, api::PinEvent>) {
          // Whatever moves a spare's event has first ended its time as a spare.
          const bool stays = std::same_as<T, api::MoveEvent> && holdings_.group.is_spare();
          if (!stays) departures_.run(request.scope, typed);
          return placement(request.scope);
        } else if constexpr (api::GroupCommand<T> && !api::ReadCommand<T>) {
          return run(typed, stamp);
        } else {
          return Status::kInvalid;
        }
      },
      *command);
}

Result Custody::run(const api::SetGroupState& command, Stamp /*stamp*/) {
  const bool retires = command.state == GroupState::kRetiring;
  if (command.state > GroupState::kRetiring || (retires && group_ == api::kHeir))
    return Status::kInvalid;
  if (holdings_.standing.closed() || holdings_.standing.own().write_offs.own)
    return retires ? Status::kOk : Status::kGroupClosed;
  holdings_.standing.change_own([&](Standing::Own& own) {
    own.state = command.state;
    own.problem = api::MoveProblem::kNone;
  });
  return Status::kOk;
}

Result Custody::run(const api::KeepForBackup& command, Stamp stamp) {
  Status status = Status::kOk;
  holdings_.standing.change_own([&](Standing::Own& own) {
    std::erase_if(own.leases, [&](const Standing::Lease& lease) {
      return lease.backup == command.backup || stamp.time - lease.from >= lease.for_ms;
    });
    if (command.for_ms == 0) return;
    if (own.leases.size() == kMaxLeases) return void(status = Status::kTooMany);
    own.leases.push_back({command.backup, stamp.time, command.for_ms});
  });
  return status;
}

// By the same time as decides whether a copy may go, so no clock's step or pause can hide a lapse.
Result Custody::run(const api::RenewForBackup& command, Stamp stamp) {
  const bool lasts =
      std::ranges::any_of(holdings_.standing.own().leases, [&](const Standing::Lease& lease) {
        return lease.backup == command.backup && stamp.time - lease.from < lease.for_ms;
      });
  return lasts ? run(api::KeepForBackup{command.backup, command.for_ms}, stamp) : Status::kExpired;
}

Result Custody::run(const api::ClaimGroup& command, Stamp /*stamp*/) {
  if (command.format != api::format_as_named(holdings_.format())) return Status::kInvalid;
  if (group_ != api::kHeir) {
    if (holdings_.format() < api::kSettlementFormat ||
        command.names.group == std::numeric_limits<GroupId>::max()) {
      return Status::kInvalid;
    }
    holdings_.catalogue.note_count(command.names.group + 1);
    return Status::kOk;
  }
  const bool is_new = command.names.group >= roster().count;
  const Status status = holdings_.catalogue.claim(command.names, roster().count);
  // An earlier claim of this number may have left directories of an older format.
  if (status == Status::kOk && is_new && !holdings_.has(quirk::kFoundingsUnrecorded))
    holdings_.standing.note_waiting_from(command.names.group);
  return status;
}

Result Custody::run(const api::NoteGroups& command, Stamp /*stamp*/) {
  if (group_ != api::kHeir) return Status::kInvalid;
  const Status status = holdings_.catalogue.run(command);
  if (status == Status::kOk && holdings_.format() >= api::kNotesKeptFormat)
    holdings_.standing.note(command.from);
  return status;
}

Result Custody::run(const api::WriteOffGroup& command, Stamp stamp) {
  return group_ == api::kHeir ? estate_.write_off(command, stamp)
                              : format_3::hear_of(holdings_, command);
}

Result Custody::run(const api::AvoidGroups& command, Stamp stamp) {
  if (group_ != api::kHeir || command.groups.size() > UINT16_MAX) return Status::kInvalid;
  const auto unsurveyed = [&](GroupId group) { return group >= command.surveyed; };
  if (command.surveyed > 0 && std::ranges::any_of(command.groups, unsurveyed))
    return Status::kInvalid;
  holdings_.catalogue.avoid(command, stamp.time);
  return Status::kOk;
}

Result Custody::run(const api::MoveStep& command, Stamp stamp) {
  if (command.pass != pass_) return Status::kForbidden;
  const std::optional<Step> step = decode<Step>(command.step);
  constexpr size_t kFirstOfEnrolment = boost::mp11::mp_find<Step, Enlist>::value;
  if (!step || (holdings_.has(quirk::kNoEnrolment) && step->index() >= kFirstOfEnrolment))
    return Status::kInvalid;
  if (holdings_.has(quirk::kRefusalsStayBehind) && std::holds_alternative<Refusals>(*step))
    return Status::kInvalid;
  if (holdings_.format() < api::kSettlementFormat && is_of_settlement(*step))
    return Status::kInvalid;
  // These two refusals are no verdict, so the sender asks again.
  if (!settling_.admits(command, *step)) return Status::kGroupClosed;
  for (const api::GroupNames& names : command.groups) holdings_.standing.learn(names);
  if (waits() && std::holds_alternative<Open>(*step)) return Status::kGroupClosed;
  return std::visit(
      [&]<class T>(const T& typed) -> api::StepTaken {
        if constexpr (api::OneOf<T, Claim, Freeze, Undo, Leave>) {
          return departures_.take(typed, stamp);
        } else if constexpr (api::OneOf<T, Open, Piece, Cancel, CancelIfIdle, Inquire>) {
          if (api::OneOf<T, Open, Piece> &&
              command.format != api::format_as_named(holdings_.format())) {
            return arrivals_.refuse_format(typed.attempt);
          }
          return arrivals_.take(typed, stamp);
        } else if constexpr (std::same_as<T, NoteHomes>) {
          for (const auto [event, epoch] : typed.homes) {
            holdings_.catalogue.note_home(event, typed.group, epoch);
          }
          return {};
        } else if constexpr (std::same_as<T, Bar>) {
          return settling_.bar(typed, command.losses, roster());
        } else if constexpr (std::same_as<T, Enlist>) {
          api::StepTaken taken = estate_.take(typed, stamp);
          if (taken.problem == api::MoveProblem::kNone) taken.answer = settling_.briefing(typed);
          return taken;
        } else if constexpr (api::OneOf<T, ReadStakes, Report, Revive, Redirect, Relist, Reopen>) {
          return settling_.take(typed, stamp);
        } else {
          return estate_.take(typed, stamp);
        }
      },
      *step);
}

void Custody::read_placement(const Request& request, Stamp stamp, AnswerSink& sink) {
  const auto answer = [&](const Result& result) { sink.answer(stamp, encode(result)); };
  const auto command = decode<api::Command>(request.command);
  if (const Status status = admit(command, request); status != Status::kOk || !command) {
    return answer(status);
  }
  if (const auto* wanted = std::get_if<api::Locate>(&*command)) return answer(locate(*wanted));
  const auto* group = std::get_if<api::ReadGroup>(&*command);
  if (group == nullptr) return answer(placement(request.scope));
  api::GroupInfo bare = info();
  if (group->with_settlement) {
    bare.settlement = {holdings_.losses.generation_of(group_), !holdings_.group.is_unsettled(),
                       holdings_.losses.findings()};
  }
  if (!group->arrivals_after) return answer(bare);
  sink.defer([stamp, bare = std::move(bare), after = *group->arrivals_after,
              also = group->standstills_after, view = holdings_.store.view()] {
    api::GroupInfo whole = bare;
    whole.page = Standing::read_arrivals(*view, after);
    if (also) whole.standstills = Standstills::read(*view, *also);
    return Answer{stamp, encode(Result{std::move(whole)})};
  });
}

api::Placement Custody::placement(api::EventId event) const {
  const Residence known = holdings_.tenants.residence_of(event);
  return {group_, known.pinned, known.bound_for, known.problem};
}

Result Custody::locate(const api::Locate& command) const {
  if (command.events.size() > api::kMaxItemsPerPage) return Status::kInvalid;
  api::Located located{shown_state()};
  // One that has closed unaccepted may never reach its heir, and can still be written off.
  if (holdings_.standing.waits() && located.state == GroupState::kClosed)
    located.state = GroupState::kWaiting;
  for (const api::EventId event : command.events) located.places.push_back(whereabouts(event));
  absl::btree_set<GroupId> others;
  for (const api::Elsewhere& place : located.places) others.insert(place.group);
  // The trail may lead through a group that is down.
  for (const api::EventId event : command.events) {
    if (const auto home = holdings_.catalogue.moved_to(event)) others.insert(*home);
  }
  for (const api::GroupNames& names : holdings_.standing.own().groups) {
    if (others.erase(names.group) > 0 && !names.replicas.empty()) located.groups.push_back(names);
  }
  others.erase(group_);
  if (group_ == api::kHeir && !others.empty() && !holdings_.group.is_unsettled()) {
    const auto never_had = others.lower_bound(roster().count);
    std::for_each(never_had, others.end(),
                  [&](GroupId group) { located.groups.push_back({group}); });
  }
  return located;
}

api::GroupInfo Custody::info() const {
  const Standing::Own& own = holdings_.standing.own();
  api::GroupInfo info{own.state, holdings_.tenants.event_count(), 0, 0, own.problem, own.arrivals};
  info.roster = roster();
  if (has_backup()) {
    info.problem = api::MoveProblem::kBackup;
  } else if (own.problem == api::MoveProblem::kBackup) {
    info.problem = api::MoveProblem::kNone;
  }
  for (const auto& [event, known] : holdings_.tenants.records()) {
    const bool live = holdings_.tenants.is_live(event);
    if (known.stay == Stay::kArriving && !live) ++info.events;
    if (known.stay == Stay::kHere && known.mover != 0 && own.problem == api::MoveProblem::kNone)
      ++info.moving;
    if (known.pinned && live && !known.bound_for) ++info.pinned;
  }
  return info;
}

api::Roster Custody::roster() const {
  api::Roster roster = holdings_.catalogue.roster();
  roster.include(group_);
  for (const api::GroupNames& names : holdings_.standing.own().groups) roster.include(names.group);
  return roster;
}

uint64_t Custody::note_restore() {
  Standing& standing = holdings_.standing;
  // A restore has group 0 record every group.
  standing.set_waiting(false);
  if (format_3::is_unheard(holdings_)) standing.learn(format_3::receipt_of(group_));
  holdings_.losses.forget_all();
  return break_with_the_past();
}

void Custody::note_loss(Generation generation, Index last, UnixMs clock, GroupId groups) {
  tenants::Group& group = holdings_.group;
  inventory::Catalogue& catalogue = holdings_.catalogue;
  // Every settler asks group 0 for this count, whatever its own cluster file lists.
  if (group_ == api::kHeir) catalogue.note_count(groups);
  const uint64_t lead = group.position_lead() / position_of(Index{1}, 0) + break_with_the_past();
  // Those of a settlement that this loss has cut short still hold.
  if (!group.is_unsettled()) holdings_.losses.forget_findings();
  api::Loss loss{group_, generation};
  if (group_ == api::kHeir) {
    std::ranges::copy(holdings_.losses.skipped(), std::back_inserter(loss.skipped));
    loss.skipped.push_back({api::serial_of(catalogue.newest()), catalogue.highest_series_serial()});
  }
  holdings_.losses.add(loss);
  group.note_loss(clock,
                  inventory::index_after(number(last) + lead, group.time(), clock) - number(last));
}

uint64_t Custody::break_with_the_past() {
  holdings_.standing.change_own([](Standing::Own& own) { own.leases.clear(); });
  Position most = 0;
  for (const auto& [event, known] : holdings_.tenants.records()) {
    Residence level = known;
    most = std::max(most, std::exchange(level.lead, 0));
    if (known.lead > 0) holdings_.settle(event, std::move(level));
  }
  return most / position_of(Index{1}, 0);
}

Agenda Custody::agenda() const {
  const Standing& standing = holdings_.standing;
  Agenda agenda{.pass = pass_,
                .time = holdings_.group.time(),
                .state = standing.own().state,
                .waits = waits(),
                .may_close = estate_.may_close(),
                .has_backup = has_backup(),
                .arrivals = standing.own().arrivals,
                .groups = standing.own().groups};
  agenda.unheard = is_unheard();
  agenda.has_taken_over = holdings_.group.has_taken_over();
  agenda.format = api::format_as_named(holdings_.group.format());
  agenda.unsettled = holdings_.group.is_unsettled();
  agenda.losses = holdings_.losses.all();
  agenda.noted_groups = holdings_.catalogue.noted_groups();
  if (agenda.unsettled) return agenda;
  for (const api::EventId event : holdings_.tenants.in_transit()) {
    const Residence known = holdings_.tenants.residence_of(event);
    const GroupId source = known.stay == Stay::kArriving ? known.peer : group_;
    const bool leaves = known.stay == Stay::kHere && holdings_.tenants.is_live(event);
    agenda.transits.push_back({{event, known.epoch, source},
                               known,
                               leaves ? size_of(*holdings_.tenants.find(event), 0) : 0});
  }
  return agenda;
}

NoteHomes Custody::homes(uint64_t& after) const {
  absl::btree_map<uint64_t, Home> by_arrival;
  for (const auto& [event, known] : holdings_.tenants.records()) {
    // One that is frozen may yet stay.
    const bool here = known.stay == Stay::kHere || known.stay == Stay::kFrozen;
    if (here && known.arrival > after && holdings_.tenants.is_live(event)) {
      by_arrival[known.arrival] = {event, known.epoch};
    }
  }
  NoteHomes note{group_};
  for (const auto& [arrival, home] : by_arrival) {
    if (note.homes.size() == kHomesPerNote) return note;
    note.homes.push_back(home);
    after = arrival;
  }
  after = holdings_.standing.own().arrivals;
  return note;
}

api::GroupLoad Custody::load(Instant now, const Meter::Usage& usage) {
  const Standing& standing = holdings_.standing;
  const auto sells_here = [&](api::EventId event) {
    const Residence* known = holdings_.tenants.record_of(event);
    return holdings_.tenants.is_live(event) && (known == nullptr || known->stay == Stay::kHere);
  };
  std::vector<Meter::Reading> readings = holdings_.meter.read(now, usage);
  // To look up every busy event would hold up the sale, so the quieter ones count unchecked.
  const auto checked =
      readings.begin() + std::min<ptrdiff_t>(4 * kEventsInLoad, std::ssize(readings));
  std::ranges::partial_sort(readings, checked, std::greater(), [](const Meter::Reading& reading) {
    return std::pair(reading.rate.requests_per_s, reading.event);
  });
  const auto gone = std::remove_if(readings.begin(), checked, [&](const Meter::Reading& reading) {
    return !sells_here(reading.event);
  });
  const size_t hottest = std::min<size_t>(kEventsInLoad, gone - readings.begin());
  readings.erase(gone, checked);
  api::GroupLoad load{.state = shown_state(),
                      .events = holdings_.tenants.event_count(),
                      .arrivals = standing.own().arrivals,
                      .shed_per_s = holdings_.meter.shed_per_s(),
                      .spare = holdings_.group.is_spare() && !holdings_.group.is_unsettled(),
                      .groups = holdings_.catalogue.noted_groups(),
                      .stalls = stalls_};
  if (holdings_.format() >= api::kCapacityFormat) load.capacity = holdings_.meter.capacity();
  if (is_unheard()) load.stalls.emplace_back(format_3::kWhyUnheard);
  // Until its first entry, it does not know yet that it is new.
  if (holdings_.group.time() == 0 && group_ != api::kHeir) load.state = GroupState::kWaiting;
  if (holdings_.group.is_unsettled()) {
    // To the balancer and to operators it is like a new group, with nothing to take or give yet.
    load.state = GroupState::kWaiting;
    return load;
  }
  for (const Meter::Reading& reading : readings) {
    load.rate.requests_per_s += reading.rate.requests_per_s;
    load.rate.bytes_per_s += reading.rate.bytes_per_s;
  }

  absl::btree_set<api::EventId> listed;
  const auto list = [&](const Meter::Reading& reading) {
    if (!listed.insert(reading.event).second) return;
    const Residence known = holdings_.tenants.residence_of(reading.event);
    load.hottest.push_back({reading.event, reading.rate,
                            size_of(*holdings_.tenants.find(reading.event), reading.requests),
                            known.pinned, known.bound_for});
    // Once log time has stepped back past an arrival, nothing says how long ago that was.
    if (known.arrival > 0 && known.since <= holdings_.group.time())
      load.hottest.back().arrived_ms_ago = holdings_.group.time() - known.since;
  };
  std::ranges::for_each(std::span(readings).first(hottest), list);
  for (const api::EventId event : holdings_.tenants.in_transit()) {
    if (!sells_here(event)) {
      load.events -= holdings_.tenants.is_live(event) ? 1 : 0;
    } else if (listed.size() < 2 * kEventsInLoad) {
      list({event, holdings_.meter.rate_of(event)});
    }
  }
  if (load.state == GroupState::kOpen) return load;
  std::vector<api::EventId> events = holdings_.tenants.events();
  std::ranges::sort(events);
  for (const api::EventId event : events) {
    if (listed.size() >= 3 * kEventsInLoad) break;
    if (!api::is_date(event) && sells_here(event) && !holdings_.tenants.residence_of(event).pinned)
      list({event, holdings_.meter.rate_of(event)});
  }
  return load;
}

}  // namespace tessera::moves
