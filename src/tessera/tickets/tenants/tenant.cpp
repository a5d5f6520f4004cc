#include "tessera/tickets/tenants/tenant.h"

#include "tessera/base/check.h"
#include "tessera/base/hooks.h"
#include "tessera/compat/api/previous_commands.h"
#include "tessera/tickets/inventory/corrections.h"
#include "tessera/tickets/tenants/filing.h"
#include "tessera/tickets/tenants/identity.h"

namespace tessera::tenants {
namespace {

// Flattened, since the codec's layers of calls cost as much as its work.
template <class T>
[[gnu::flatten]] ByteView view_of(Writer& writer, const T& result) {
  return writer.view_of(inventory::tagged<api::Result>(result));
}

ByteView encoded(Writer& writer, const api::Result& result) {
  // A sale's commonest, without the jump through a table.
  if (const auto* held = std::get_if<api::Held>(&result)) return view_of(writer, *held);
  if (const auto* status = std::get_if<api::Status>(&result)) return view_of(writer, *status);
  if (const auto* none = std::get_if<api::SoldOut>(&result)) return view_of(writer, *none);
  return std::visit([&](const auto& held) { return view_of(writer, held); }, result);
}

bool may_be_filed_otherwise(const Request& request) {
  return may_have_identity(request) || request.scope == api::kCatalogue;
}

}  // namespace

[[gnu::noinline]] bool Tenant::claim_id(Show& show, const Request& request, Stamp& stamp,
                                        AnswerSink& sink, results::Claim& claim) {
  // A release that cannot read a command files it by its ID and its bytes, so this one must too.
  if (!may_be_filed_otherwise(request) || api::previous::lacks(request.command, request.format))
    return show.results_.claim(request, stamp, sink, claim);
  const auto identity = may_have_identity(request) ? identity_of(request) : std::nullopt;
  const Filing filing(request, stamp, show.results_);
  stamp = filing.stamp;
  return show.results_.claim(filing.request, stamp, sink, claim, identity ? &*identity : nullptr);
}

void Tenant::apply(const Request& request, Stamp stamp, AnswerSink& sink,
                   absl::FunctionRef<api::Result(Turn&)> decide, Foreseen* foreseen) {
  Show& own = show_to_change(request.scope);
  // Its results went with it, so this goes for old IDs too, the archive's own included.
  if (own.archived_) [[unlikely]]
    return sink.answer(stamp, encode(api::Result{api::Status::kEventArchived}));
  Turn turn(*this, own);
  Foreseen& write = foreseen != nullptr ? *foreseen : lane().foresight.blank();
  turn.command_ = write.command;
  Stamp filed = stamp;
  if ((foreseen != nullptr && !may_be_filed_otherwise(request) &&
       own.results_.confirm(write.claim)) ||
      claim_id(own, request, filed, sink, write.claim)) [[likely]] {
    const api::Result result = decide(turn);
    Writer writer(lane().answer);
    const ByteView bytes = encoded(writer, result);
    if (!std::holds_alternative<api::Elsewhere>(result) || TESSERA_PLANTED("elsewhere_stored"))
        [[likely]] {
      own.results_.keep(write.claim, filed, bytes);
      sink.answer(filed, bytes);
    } else {
      sink.answer(stamp, bytes);  // It is put off, and its ID stays new.
    }
  }
  own.enlist(own.unswept_, own.lane_->unswept);
  if (!turn.neighbours_.empty()) [[unlikely]]
    turn.tend_neighbours(stamp.time);
  if (turn.archives_) [[unlikely]] {
    keep_labels(own);
    archive(request.scope);
    if (&own == &own_) call_off_move();
  } else if (turn.touched_) {
    own.tend(stamp.time);
  }
}

std::optional<Round> Tenant::ship(inventory::CopyStage stage, api::Rate rate) {
  if (!own_.seats_) return std::nullopt;
  const Residence known = residence();
  std::optional<Complete> complete;
  if (known.stay == Stay::kFrozen && stage == inventory::CopyStage::kChanges)
    complete = {.likeness = likeness(),
                .frozen_at = known.frozen_at,
                .pinned = known.pinned || known.pin_there,
                .rate = rate};
  if (stage == inventory::CopyStage::kBulk) recall_dates();
  std::optional<Round> round = own_.ship(stage, rate, complete);
  if (round && dates_ && !ship_dates(stage, *round)) return std::nullopt;
  return round;
}

Chore Tenant::receive(const Item& item, api::EventId& event) {
  if (const auto* next = std::get_if<OfDate>(&item)) {
    Show& named = show_to_change(event = api::date_id(id(), next->date));
    if (next->archived) {
      archive(event);
    } else if (!named.dormant_) {
      named.clear_for_copy();
      named.put_to_sleep();  // That is stored, so a move that fails finds it after a restart too.
    }
    return nullptr;
  }
  Show& own = show_to_change(event);
  Chore chore = own.receive(item);
  if (std::holds_alternative<Whole>(item)) link(own);
  return chore;
}

void Tenant::call_off_move() {
  if (!record_ || !record_->bound_for) return;
  TESSERA_MARK("move called off");
  Residence next = *record_;
  next.bound_for.reset();
  next.end_attempt();
  settle(std::move(next));
}

void Tenant::settle(Residence next) {
  const Residence was = residence();
  const bool new_copy =
      next.stay == Stay::kArriving && (was.stay != Stay::kArriving || was.epoch != next.epoch);
  TESSERA_CHECK(next.stay != Stay::kHere || !own_.dormant_);
  if (was.stay != Stay::kAway && (next.stay == Stay::kAway || new_copy)) {
    drop_dates();
    own_.drop();
  }
  if (new_copy) own_.clear_for_copy();
  if (was.stay != Stay::kFrozen && next.stay == Stay::kFrozen) {
    for (Show* show : shows()) {
      if (show->seats_) show->put_to_sleep();
    }
  }
  save_record(std::move(next));
}

void Tenant::resume(Residence next, Waking waking) {
  TESSERA_CHECK(next.stay == Stay::kHere);
  for (Show* show : shows()) {
    if (show->dormant_) show->wake(waking);
  }
  save_record(std::move(next));
}

void Tenant::settle_archived(Residence next) {
  TESSERA_CHECK(next.stay == Stay::kHere);
  archive(id());
  save_record(std::move(next));
}

void Tenant::settle_in(GroupId home, uint64_t epoch, bool archived, UnixMs now) {
  const Residence known = residence();
  const Residence here{.lead = known.lead,
                       .floor = known.floor,
                       .epoch = epoch,
                       .entered = epoch,
                       .pinned = known.pinned};
  if (own_.archived_) return settle(here);
  if (home != lane().group) {
    const Residence away{.stay = Stay::kAway, .epoch = epoch, .peer = home, .entered = epoch};
    if (TESSERA_PLANTED("backup_keeps_both")) return save_record(away);
    // Its birthplace may have only refusals from before the creation, and those go too.
    const bool is_asked = known.stay != Stay::kAway || lane().group == api::kHeir;
    if (is_asked || record_) settle(away);
    return;
  }
  if (archived) return settle_archived(here);
  if (known.stay != Stay::kFrozen) return settle(here);
  TESSERA_MARK("backup thaws an event");
  // Waking writes to the feed, whose next cursors the target may have given out.
  for (Show* show : shows()) {
    if (show->seats_) show->seats_->leap(now);
  }
  resume(here, {known.frozen_at.time, known.shown({0, now}, lane().format).time});
}

void Tenant::leap_revisions(UnixMs now) {
  for (Show* show : shows()) {
    if (show->seats_) show->seats_->leap_revisions(now);
  }
}

void Tenant::pause(api::EventId event, UnixMs now) {
  Show* const show = find_show(event);
  if (show == nullptr || !show->seats_) return;
  api::Pause command;
  inventory::Correction(*show->seats_, lane().format, now).run(command);
  show->tend(now);
}

// A record never runs backwards, which is what keeps a frozen copy from thawing once its event has
// started elsewhere.
void Tenant::save_record(Residence next) {
  if (record_ && !quirk::kRecordRunsBackwards.in(lane().format) &&
      !TESSERA_PLANTED("record_runs_backwards")) {
    TESSERA_CHECK(next.epoch >= record_->epoch);
    next.entered = std::max(next.entered, record_->entered);
  }
  if (record_ && record_->epoch != next.epoch) {
    for (Show* show : shows()) show->stop_copying();
  }
  lane().store.put(state::Key::global(kResidencesTable).add(id()), encode(next));
  set_record(std::move(next));
}

void Tenant::set_record(Residence next) {
  if (next.in_transit()) {
    lane().in_transit.insert(id());
  } else {
    lane().in_transit.erase(id());
  }
  if (!record_) {
    record_ = std::make_unique<Residence>();
    lane().records.emplace_back(id(), *record_);
  }
  *record_ = std::move(next);
}

}  // namespace tessera::tenants
