#include "tessera/tickets/inventory/list_view.h"

#include <boost/iterator/counting_iterator.hpp>

#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/inventory/waiting_list.h"

namespace tessera::inventory {

using api::EntryState;
using api::Result;
using api::Status;

// The list notes its draw only when it is next tended, which on a standby is never.
bool ListView::is_drawn() const { return list().drawn() || now_ >= state_.newest().terms.opens_at; }

api::ListInfo ListView::info() const {
  const auto& offers = list().offers();
  const HoldNumber last = offers.size() > 0 ? offers[offers.size() - 1].hold : 0;
  return {.entries = list().line().entries().size(),
          .waiting = list().line().waiting(),
          .offers = offers.size(),
          .live_offers = state_.live_offers(),
          .max_offers = list().max_offers(),
          .cursor = event_.numbering().number_of(Numbering::kHolds, last),
          .commitment = list().commitment(),
          .secret = is_drawn() ? std::optional(list().secret()) : std::nullopt};
}

EntryState ListView::state_of_offer(HoldNumber hold) const {
  // In the order of Fate.
  constexpr std::array kStates = {EntryState::kOffered, EntryState::kExpired, EntryState::kReleased,
                                  EntryState::kPurchased};
  return kStates[static_cast<size_t>(state_.holds().fate_of(hold))];
}

api::ListEntry ListView::entry(EntryNumber number) const {
  const Line& line = list().line();
  const Entry& entry = line.entries()[number];
  api::ListEntry shown{.buyer = entry.buyer,
                       .wanted = line.wanted_in(entry.queue),
                       .in_draw = entry.in_draw != 0,
                       .revision = event_.shown_revision()};
  if (entry.stage == Entry::kWaiting) {
    // An earlier position would give the draw away.
    if (is_drawn()) shown.position = line.position_of(entry);
  } else if (entry.stage == Entry::kOffered) {
    const HoldNumber hold = list().offers()[entry.place].hold;
    shown.state = state_of_offer(hold);
    if (shown.state == EntryState::kOffered)
      shown.hold = describe_hold(event_, state_.holds().find(hold), cipher_, now_);
    if (shown.state == EntryState::kPurchased)
      shown.order = event_.id_of(state_.orders().of_hold(hold));
  } else {
    shown.state = entry.stage == Entry::kLeft ? EntryState::kLeft : EntryState::kOverLimit;
  }
  return shown;
}

api::Offer ListView::offer(uint32_t place) const {
  const WaitingList::Offer& offer = list().offers()[place];
  api::Offer shown{.hold_number = event_.numbering().number_of(Numbering::kHolds, offer.hold),
                   .hold = event_.id_of(offer.hold, cipher_),
                   .buyer = list().line().entries()[offer.entry].buyer,
                   .wanted = list().line().wanted_in(offer.queue),
                   .in_draw = offer.in_draw != 0,
                   .state = state_of_offer(offer.hold),
                   .revision = event_.shown_revision(state_.revision_of(offer.hold))};
  if (shown.state != EntryState::kOffered) return shown;
  const Hold& hold = state_.holds()[state_.holds().find(offer.hold)];
  shown.places = hold.places;
  shown.total = state_.price_of(hold.places, hold.number);
  shown.deadline = state_.deadline_at(hold, now_);
  return shown;
}

Result ListView::run(const api::ReadListEntry& command) const {
  if (event_.list() == nullptr) return Status::kNoWaitingList;
  const std::optional<EntryNumber> number = list().line().entries().find(command.buyer);
  return number ? Result(entry(*number)) : Status::kNotJoined;
}

Result ListView::run(const api::ReadList& /*command*/) const {
  return event_.list() != nullptr ? Result(info()) : Status::kNoWaitingList;
}

Result ListView::run(const api::ReadOffers& command) const {
  if (command.limit == 0) return Status::kInvalid;
  if (event_.list() == nullptr) return Status::kNoWaitingList;
  const HoldNumber after = event_.numbering().count_of(Numbering::kHolds, command.after);
  if ((after == 0 && command.after != 0) || after > state_.holds().issued())
    return Status::kCursorTooOld;
  const auto& offers = list().offers();
  using Place = boost::counting_iterator<uint32_t>;
  const auto is_known = [&](uint32_t place) { return offers[place].hold <= after; };
  const uint32_t first = *std::partition_point(Place(0), Place(offers.size()), is_known);
  const uint32_t count = std::min({command.limit, api::kMaxItemsPerPage, offers.size() - first});
  api::OfferPage page{.next = command.after};
  for (uint32_t place = first; place < first + count; ++place)
    page.next = page.offers.emplace_back(offer(place)).hold_number;
  return page;
}

Result ListView::run(const api::ExportList& command) const {
  if (command.limit == 0) return Status::kInvalid;
  if (event_.list() == nullptr) return Status::kNoWaitingList;
  const uint32_t most = std::min(command.limit, api::kMaxItemsPerPage);
  api::EntryPage page{.next = command.after};
  for (; page.next < list().line().entries().size() && page.entries.size() < most; ++page.next)
    page.entries.push_back(entry(page.next));
  return page;
}

}  // namespace tessera::inventory
