#include "tessera/tickets/inventory/list_rules.h"

#include "tessera/base/check.h"
#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/list_view.h"
#include "tessera/tickets/inventory/waiting_list.h"
#include "tessera/tickets/inventory/writes.h"

namespace tessera::inventory {

using api::Result;
using api::Status;

namespace {

bool make_canonical(api::Wanted& wanted) {
  if (wanted.standing.count > 0)
    return wanted.best == api::Best{} && wanted.standing.count <= api::kMaxPlacesPerHold;
  wanted.standing = {};
  return wanted.best.count > 0 && wanted.best.count <= api::kMaxParty;
}

}  // namespace

Result ListRules::run(const api::SetList& command) {
  if (api::is_series(event_.id())) return Status::kInvalid;
  if (state_.cancelled()) return Status::kCancelled;
  if (event_.list() == nullptr)
    event_.begin_list().commit(list_record::Begun{cipher_.secret_of(event_.id(), now_)});
  if (command.max_offers && command.max_offers != list().max_offers())
    list().commit(list_record::Capped{*command.max_offers});
  return ListView(event_, cipher_, now_).info();
}

Status ListRules::check_places(const api::Wanted& wanted) const {
  const Layout& layout = state_.layout();
  const api::Best& best = wanted.best;
  if ((wanted.standing.count > 0 && wanted.standing.pool >= layout.pool_tiers.size()) ||
      best.section >= layout.unsold.sections.size() || best.tier >= layout.unsold.tiers.size()) {
    return Status::kUnknownSeat;
  }
  const api::SaleState sale = state_.sale_at(now_);
  if (sale == api::SaleState::kCancelled) return Status::kCancelled;
  if (sale == api::SaleState::kClosed) return Status::kClosed;
  if (best.count > 0 && !state_.stock().free_seats().has_seats({best.section, best.tier}))
    return Status::kNoSeats;
  return Status::kOk;
}

Result ListRules::run(api::JoinList& command) {
  auto& [buyer, wanted] = command;
  if (!make_canonical(wanted)) return Status::kInvalid;
  if (event_.list() == nullptr) return Status::kNoWaitingList;
  if (const Status status = check_places(wanted); status != Status::kOk) return status;

  const ListView view(event_, cipher_, now_);
  const Entries& entries = list().line().entries();
  const std::optional<EntryNumber> known = entries.find(buyer);
  if (known) {
    api::ListEntry entry = view.entry(*known);
    if (entry.state == api::EntryState::kWaiting && entry.wanted == wanted) return entry;
    if (entry.state == api::EntryState::kWaiting || entry.state == api::EntryState::kOffered)
      return Status::kAlreadyJoined;
  }
  if (state_.passes_limit(buyer, wanted.count())) return Status::kOverLimit;
  if (state_.passes_series_limit(buyer, wanted.count())) return Status::kOverSeriesLimit;
  if (!known && entries.size() >= api::kMaxListEntries) return Status::kListFull;

  draw_if_due();
  list_record::Joined joined{buyer, wanted};
  if (!list().drawn()) joined.lot = list().lot_of(buyer);
  list().commit(joined);
  return view.entry(known.value_or(entries.size() - 1));
}

Result ListRules::run(const api::LeaveList& command) {
  if (event_.list() == nullptr) return Status::kNoWaitingList;
  const std::optional<EntryNumber> number = list().line().entries().find(command.buyer);
  if (!number) return Status::kNotJoined;
  const Entry& entry = list().line().entries()[*number];
  if (entry.stage == Entry::kWaiting) {
    list().commit(list_record::Left{*number});
  } else if (entry.stage == Entry::kOffered) {
    const HoldNumber hold = list().offers()[entry.place].hold;
    if (const Slot slot = state_.holds().find(hold); slot != kNoSlot)
      event_.commit_freeing(now_, record::Released{hold, state_.holds()[slot].places}, hold);
  }
  return ListView(event_, cipher_, now_).entry(*number);
}

void ListRules::draw_if_due() {
  if (!list().drawn() && ListView(event_, cipher_, now_).is_drawn())
    list().commit(list_record::Drawn{});
}

void ListRules::expect_correction() {
  draw_if_due();
  list().line().note_any_freed();
}

bool ListRules::may_offer() const {
  const uint32_t cap = TESSERA_PLANTED("list_cap_ignored") ? 0 : list().max_offers();
  return state_.sale_at(now_) == api::SaleState::kOpen && (cap == 0 || state_.live_offers() < cap);
}

uint32_t ListRules::make_offers(uint32_t most) {
  draw_if_due();
  Line& line = list().line();
  uint32_t taken = 0;
  for (; taken < most && may_offer(); ++taken) {
    const std::optional<EntryNumber> first = line.first_to_fit(state_.layout(), state_.stock());
    if (!first) break;
    const Entry& entry = line.entries()[*first];
    const Status status =
        Write(event_, cipher_, {}, now_).make_offer(entry.buyer, line.wanted_in(entry.queue));
    if (status == Status::kOk) {
      list().commit(list_record::Offered{*first, state_.holds().issued()});
    } else {
      TESSERA_CHECK(status == Status::kOverLimit || status == Status::kOverSeriesLimit);
      list().commit(list_record::PassedOver{*first});
    }
  }
  return taken;
}

// The opening may be ahead even after the draw, if it has been put off since.
bool ListRules::awaits_opening() const {
  return !list().drawn() ||
         (state_.sale_at(now_) == api::SaleState::kNotOpen && list().line().waiting() > 0);
}

std::optional<UnixMs> ListRules::next_round() const {
  if (awaits_opening()) return std::max(now_ + 1, state_.newest().terms.opens_at);
  if (list().line().waiting() == 0) return std::nullopt;
  return may_offer() && list().line().may_fit() ? now_ + 1 : event_.next_expiry(now_);
}

bool ListRules::awaits_round() {
  return awaits_opening() ||
         (may_offer() && list().line().first_to_fit(state_.layout(), state_.stock()));
}

}  // namespace tessera::inventory
