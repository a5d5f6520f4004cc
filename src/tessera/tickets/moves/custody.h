#pragma once

#include <boost/mp11/algorithm.hpp>

#include "tessera/base/hooks.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/moves/arrivals.h"
#include "tessera/tickets/moves/departures.h"
#include "tessera/tickets/moves/settling.h"

namespace tessera::moves {

// What a group's mover has to do.
struct Agenda {
  struct Transit {
    Attempt attempt;
    Residence residence;
    uint64_t size_bytes = 0;  // Roughly, of one that is leaving.
  };

  Uid pass;
  UnixMs time = 0;
  std::vector<Transit> transits;
  api::GroupState state = api::GroupState::kOpen;
  bool waits = false;  // For the heir's acceptance.
  bool may_close = false;
  bool has_backup = false;
  uint64_t arrivals = 0;
  std::vector<api::GroupNames> groups;  // Each that it has dealt with.
  uint8_t format = 0;                   // As in api::MoveStep.
  bool unheard = false;                 // As in compat/moves/unheard.h.
  bool has_taken_over = false;          // It was restored, and has had a write since.
  bool unsettled = false;               // It then has nothing to do but to settle.
  std::vector<api::Loss> losses;
  GroupId noted_groups = 0;
};

// The part of a group's replicated state that knows which events it has. docs/moves.md has the
// rules. It is deterministic, and belongs to one thread.
class Custody {
 public:
  // Loads what the store holds. `secret` is the same in every group.
  Custody(state::Store& store, tenants::Group& group, ByteView secret);

  // For a host that gets a group of format 3 its receipt: see compat/moves/unheard.h.
  void await_receipt() { awaits_receipt_ = true; }
  // What the caller gets in place of its answer, while the group may have been written off.
  [[nodiscard]] std::optional<Bytes> stand_in(const Request& request) const {
    if (!quirk::kNoEnrolment.in(request.format)) [[likely]]
      return std::nullopt;
    return stand_in_if_unheard(request);
  }

  // Comes first for each write, and makes `stamp` what its event shows. It gives the answers that
  // are not stored: to a write that may not reach its tenant, and to a step of a move.
  [[nodiscard]] std::optional<Bytes> intercept(const tenants::Tenant& tenant,
                                               const Request& request, Stamp& stamp) {
    if (!serves(request.scope, tenant.record(), stamp, request.format) &&
        !quirk::kNoMoves.in(request.format)) [[unlikely]] {
      if (TESSERA_PLANTED("elsewhere_stored")) return std::nullopt;
      return encode(api::Result{whereabouts(request.scope)});
    }
    if (waits_for_settlement(request)) [[unlikely]]
      return encode(api::Result{api::Elsewhere{group_}});
    // Its tenant has one answer for everything.
    if (tenant.show(request.scope).archived()) return std::nullopt;
    // Whatever its ID has, so that it neither takes an operator's key nor reads that one's result.
    if (!request.from_operator && api::is_operators_tag(api::tag_of(request.command)) &&
        !quirk::kForbiddenIsStored.in(request.format)) [[unlikely]] {
      return encode(api::Result{api::Status::kForbidden});
    }
    if (is_step(request)) [[unlikely]]
      return encode(write(request, stamp));
    return std::nullopt;
  }
  // What any other write does if its ID is new, for Tenant::apply.
  api::Result decide(tenants::Turn& turn, const Request& request, Stamp stamp) {
    if (Stamp any; TESSERA_PLANTED("elsewhere_stored") && !serves(request.scope, any))
      return whereabouts(request.scope);
    if (doubt_ms_ > 0 && turns_on_the_time(request, stamp.time)) [[unlikely]]
      return whereabouts(request.scope);
    if (holdings_.standing.own().write_offs.own && format_3::is_forfeit(holdings_, request))
        [[unlikely]]
      return api::Status::kGroupClosed;
    if (!holdings_.losses.skipped().empty() && creates_a_lost_id(request)) [[unlikely]]
      return api::Status::kUnknownEvent;
    if (claims(request)) [[unlikely]]
      return write(request, stamp);
    return holdings_.group.decide(turn, request, stamp.time);
  }
  void read(const Request& request, Stamp stamp, AnswerSink& sink) {
    const tenants::Tenant* tenant = holdings_.tenants.find(request.scope);
    if (!serves(request.scope, tenant != nullptr ? tenant->record() : nullptr, stamp,
                holdings_.group.format()) &&
        !quirk::kNoMoves.in(request.format))
      return sink.answer(stamp, encode(api::Result{whereabouts(request.scope)}));
    if (doubt_ms_ > 0 && turns_on_the_time(request, stamp.time)) [[unlikely]]
      return sink.answer(stamp, encode(api::Result{whereabouts(request.scope)}));
    if (waits_for_settlement(request)) [[unlikely]]
      return sink.answer(stamp, encode(api::Result{api::Elsewhere{group_}}));
    if (claims(request)) return read_placement(request, stamp, sink);
    holdings_.group.read(tenant != nullptr ? &tenant->show(request.scope) : nullptr, request, stamp,
                         sink);
  }

  // Whether this group answers for the scope. If so, it makes `stamp` what the event shows.
  [[nodiscard]] bool serves(api::EventId scope, Stamp& stamp) const {
    return serves(scope, holdings_.tenants.record_of(scope), stamp, holdings_.group.format());
  }
  [[nodiscard]] api::Elsewhere whereabouts(api::EventId event) const;

  static bool is_step(const Request& request) {
    return api::tag_of(request.command) == kStepTag && claims(request);
  }

  // At the first entry of the group's log. A restored group has none.
  void on_founded(uint8_t format) {
    holdings_.standing.set_waiting(group_ != api::kHeir && !quirk::kNoEnrolment.in(format) &&
                                   !TESSERA_PLANTED("group_sells_unaccepted"));
    if (group_ != api::kHeir && format >= api::kSettlementFormat)
      holdings_.catalogue.note_count(group_ + 1);
    if (group_ == api::kHeir && !quirk::kFoundingsUnrecorded.in(format))
      holdings_.standing.note_waiting_from(api::kHeir + 1);
  }
  void on_checkpoint() { arrivals_.on_checkpoint(); }
  // Comes first in each entry, and takes the group to its time and its format.
  void pass_time(const EntryStart& entry);
  // The state is a backup's. Returns by how many entries any event's positions were ahead of the
  // log's. From now on none are.
  uint64_t note_restore();
  // The state, as of the entry `last`, is what is left of a group whose later entries may be lost.
  // The group is unsettled, and goes on as `generation`. `clock` is as in Group::note_restore.
  // The cluster has at least `groups` groups, of which the state may have forgotten some.
  void note_loss(Generation generation, Index last, UnixMs clock, GroupId groups);
  // Whether a backup that needs this group is under way.
  [[nodiscard]] bool has_backup() const {
    return holdings_.standing.keeps_departed(holdings_.group.time());
  }
  // Every group that this one has heard of.
  [[nodiscard]] api::Roster roster() const;
  // Whether every settlement must tell this group of its loss, and it has forgotten none.
  [[nodiscard]] bool hears_of_all() const {
    const Standing& standing = holdings_.standing;
    return holdings_.group.time() != 0 && !holdings_.group.is_unsettled() && !standing.waits() &&
           !standing.closed();
  }
  // One that began in an older format may have missed a claim, until it is told of another.
  [[nodiscard]] bool counts_groups() const { return holdings_.catalogue.noted_groups() > 1; }
  [[nodiscard]] Holdings& holdings() { return holdings_; }

  // The rest changes nothing that another replica would have to know.

  void count(std::span<const Request> requests) { holdings_.meter.count(requests); }
  std::vector<tenants::Chore> take_chores() { return arrivals_.take_chores(); }
  tenants::Chore take_awaited() { return arrivals_.take_awaited(); }
  bool take_strays() { return arrivals_.take_strays(); }
  // For `load` to pass on.
  void note_stalls(std::vector<std::string> stalls) { stalls_ = std::move(stalls); }
  // As Meter::read.
  api::GroupLoad load(Instant now, const Meter::Usage& usage);
  [[nodiscard]] Agenda agenda() const;
  std::optional<Round> next_round(const Attempt& attempt, inventory::CopyStage stage) {
    return departures_.next_round(attempt, stage);
  }
  [[nodiscard]] Bequest bequest(api::EventId after) const { return estate_.bequest(after); }
  // Some of the events that are here by a later arrival than `after`, which it moves on.
  [[nodiscard]] NoteHomes homes(uint64_t& after) const;

 private:
  static constexpr uint8_t kFirstTag = boost::mp11::mp_find<api::Command, api::MoveEvent>::value;
  static constexpr uint8_t kStepTag = boost::mp11::mp_find<api::Command, api::MoveStep>::value;
  static constexpr uint8_t kLastTag = boost::mp11::mp_find<api::Command, api::WriteOffGroup>::value;

  // Whether it is one of api/placement.h.
  static bool claims(const Request& request) {
    const uint8_t tag = api::tag_of(request.command);
    if (tag < kFirstTag || quirk::kNoMoves.in(request.format)) return false;
    if (quirk::kFewerPlacementCommands.in(request.format))
      return tag <= kStepTag && request.command[0] == tag;
    return tag <= kLastTag;
  }
  // These two are for such a request.
  api::Result write(const Request& request, Stamp stamp);
  void read_placement(const Request& request, Stamp stamp, AnswerSink& sink);

  // `known` is the scope's record, or null.
  [[nodiscard]] bool serves(api::EventId scope, const Residence* known, Stamp& stamp,
                            uint8_t format) const {
    if (holdings_.group.is_unsettled()) [[unlikely]]
      return api::is_group_scope(scope);
    if (known == nullptr) {
      return (api::group_of(scope) == group_ && !holdings_.standing.closed() && !waits()) ||
             serves_stranger(scope);
    }
    if (!sells(*known)) return false;
    stamp = known->shown(stamp, format);
    return true;
  }
  // Whether it asks if a sale is open that opens or closes within the entry's doubt about the time.
  // Its client is then told that the event is here, and so asks again.
  [[nodiscard]] bool turns_on_the_time(const Request& request, UnixMs time) const;
  [[nodiscard]] bool sale_is_in_doubt(api::EventId id, UnixMs time) const;
  // For a request to the group's own scope. Its client is told that this is the right group, and so
  // asks again.
  [[nodiscard]] bool waits_for_settlement(const Request& request) const {
    return holdings_.group.is_unsettled() && !is_needed_to_settle(request);
  }
  static bool is_needed_to_settle(const Request& request);
  // Whether it would create an event that the catalogue has lost the reservation of. A retry would
  // then create it once more, under another ID.
  [[nodiscard]] bool creates_a_lost_id(const Request& request) const;
  // Ends the leases of backups, and returns what note_restore does.
  uint64_t break_with_the_past();
  // Log time has stepped back.
  void rewind(uint64_t ms, UnixMs now);
  [[nodiscard]] bool sells(const Residence& known) const {
    return (known.stay == Stay::kHere ||
            (known.stay == Stay::kFrozen && TESSERA_PLANTED("frozen_event_sells"))) &&
           !holdings_.standing.closed();
  }
  [[nodiscard]] bool serves_stranger(api::EventId scope) const;
  [[nodiscard]] bool waits() const {
    return holdings_.standing.waits() && !holdings_.standing.closed();
  }
  [[nodiscard]] bool is_unheard() const;
  [[nodiscard]] std::optional<Bytes> stand_in_if_unheard(const Request& request) const;
  [[nodiscard]] api::GroupState shown_state() const {
    return waits() ? api::GroupState::kWaiting : holdings_.standing.own().state;
  }
  // The refusal, if the command may not run as this request.
  [[nodiscard]] api::Status admit(const std::optional<api::Command>& command,
                                  const Request& request) const;
  api::Result run(const api::SetGroupState& command, Stamp stamp);
  api::Result run(const api::KeepForBackup& command, Stamp stamp);
  api::Result run(const api::RenewForBackup& command, Stamp stamp);
  api::Result run(const api::ClaimGroup& command, Stamp stamp);
  api::Result run(const api::NoteGroups& command, Stamp stamp);
  api::Result run(const api::WriteOffGroup& command, Stamp stamp);
  api::Result run(const api::AvoidGroups& command, Stamp stamp);
  api::Result run(const api::MoveStep& command, Stamp stamp);
  [[nodiscard]] api::Placement placement(api::EventId event) const;
  [[nodiscard]] api::Result locate(const api::Locate& command) const;
  [[nodiscard]] api::GroupInfo info() const;

  GroupId group_;
  Uid pass_;
  Holdings holdings_;
  Departures departures_{holdings_};
  Arrivals arrivals_{holdings_};
  Estate estate_{holdings_};
  Settling settling_{holdings_, estate_};
  std::vector<std::string> stalls_;
  bool awaits_receipt_ = false;
  uint32_t doubt_ms_ = 0;  // This entry's.
};

}  // namespace tessera::moves
