#include "tessera/tickets/inventory/corrections.h"

#include "tessera/compat/inventory/quirks.h"
#include "tessera/tickets/api/seen.h"
#include "tessera/tickets/compare/difference.h"
#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/inventory/runs.h"
#include "tessera/tickets/inventory/tables.h"

namespace tessera::inventory {

using api::Result;
using api::SeatNumber;
using api::SeatRuns;
using api::Status;

namespace {

// What a whole export would give now.
uint64_t seen_of(const Event& event, bool with_payloads) {
  const EventState& state = event.state();
  api::Seen seen;
  for (OrderNumber number = 1; number <= state.orders().count(); ++number) {
    seen.add(describe_order(event, number),
             with_payloads && state.orders()[number].payload_size > 0);
  }
  return seen.value();
}

Status check_seen(const Event& event, const api::Archive& command) {
  if (!command.seen) {
    const bool is_last = command.last_order == event.id_of(event.state().orders().count());
    return is_last ? Status::kOk : Status::kOrdersUnseen;
  }
  if (command.seen == seen_of(event, true)) return Status::kOk;
  if (command.seen != seen_of(event, false)) return Status::kOrdersUnseen;
  return command.discard_payloads ? Status::kOk : Status::kPayloadsUnseen;
}

}  // namespace

Status check_archive(const Event& event, const api::Archive& command, UnixMs now) {
  const EventState& state = event.state();
  if (command.force && command.last_order == 0 && !command.seen) return Status::kOk;
  bool open = state.sale_at(now) == api::SaleState::kOpen;
  for (const auto& [name, channel] : state.channels().by_name()) {
    open |= state.sale_at(now, channel.opens_at, channel.closes_at) == api::SaleState::kOpen;
  }
  if (!command.force && open) return Status::kSaleOpen;
  if (!command.force && state.holds().live() > 0) return Status::kHoldsLive;
  return check_seen(event, command);
}

Status Correction::select(SeatRuns& seats, const std::vector<api::Area>& areas,
                          SeatRuns& in_areas) const {
  if (!normalize(seats) || areas.size() > api::kMaxSections) return Status::kInvalid;
  if (!state_.layout().has({seats})) return Status::kUnknownSeat;
  std::optional<SeatRuns> found = state_.layout().seats_of(areas);
  if (!found) return Status::kUnknownSeat;
  in_areas = std::move(*found);
  return Status::kOk;
}

Status Correction::select(std::vector<uint16_t>& pools) const {
  std::ranges::sort(pools);
  if (std::ranges::adjacent_find(pools) != pools.end()) return Status::kInvalid;
  return pools.empty() || pools.back() < stock_.totals().pools.size() ? Status::kOk
                                                                      : Status::kUnknownSeat;
}

api::Covered Correction::cover(const SeatRuns& seats) const {
  const SeatRuns taken =
      Stock::where(seats, [&](SeatNumber seat) { return stock_.is_taken(seat); });
  return {static_cast<uint32_t>(count_of(seats)), static_cast<uint32_t>(count_of(taken))};
}

bool Correction::may_revise(size_t times, size_t tiers) const {
  const size_t revisions = state_.revision() + times;
  if (quirk::kEveryRevisionWeighs.in(format_)) return revisions <= api::most_amendments(tiers);
  return state_.amendments() < api::most_amendments(tiers) && revisions <= api::kMaxRevisions;
}

bool Correction::may_change_channel() const {
  if (quirk::kEveryRevisionWeighs.in(format_)) return may_revise(1, state_.newest().prices.size());
  return state_.revision() < api::kMaxChannelRevisions;
}

std::optional<api::Revision> Correction::stated_revision() const {
  if (quirk::kBlocksStateNoRevision.in(format_)) return std::nullopt;
  return state_.revision();
}

template <class Record>
void Correction::rehome(const SeatRuns& seats, const Record& record) {
  const auto free_seats = [&] {
    return Stock::where(seats, [&](SeatNumber seat) { return stock_.is_free(seat, kGeneralSale); });
  };
  const SeatRuns before = free_seats();
  const std::vector<api::Counts> pools = stock_.totals().pools;
  event_.commit(now_, record);
  const SeatRuns after = free_seats();

  for (const api::SeatRun run : without(before, after))
    event_.commit(now_, record::Shown{{{run}}, true, stated_revision()});
  for (const api::SeatRun run : without(after, before))
    event_.commit(now_, record::Shown{{{run}}, false, stated_revision()});
  for (size_t pool = 0; pool < pools.size(); ++pool) {
    const int64_t gone = int64_t{pools[pool].free} - stock_.totals().pools[pool].free;
    for (int64_t left = std::abs(gone); left > 0; left -= UINT16_MAX) {
      const api::Standing some{static_cast<uint16_t>(pool),
                               static_cast<uint16_t>(std::min<int64_t>(left, UINT16_MAX))};
      event_.commit(now_, record::Shown{{{}, some}, gone > 0, stated_revision()});
    }
  }
}

Result Correction::run(api::Block& command) {
  const bool only_seats = command.areas.empty() && command.pools.empty();
  if (command.reason.size() > api::kMaxReasonBytes || (only_seats && command.seats.empty()))
    return Status::kInvalid;
  SeatRuns in_areas;
  if (const Status status = select(command.seats, command.areas, in_areas); status != Status::kOk)
    return status;
  if (const Status status = select(command.pools); status != Status::kOk) return status;
  const SeatRuns not_free = Stock::where(command.seats, [&](SeatNumber seat) {
    return stock_.is_taken(seat) || stock_.is_blocked(seat);
  });
  if (!command.even_taken && !not_free.empty())
    return api::Conflict{not_free, event_.shown_revision()};

  const SeatRuns named = either(command.seats, in_areas);
  api::Covered covered = cover(named);
  record::Reblocked record{
      true,
      Stock::where(named, [&](SeatNumber seat) { return !stock_.is_blocked(seat); }),
      {},
      command.reason};
  for (const uint16_t pool : command.pools) {
    const api::Counts counts = stock_.totals().pools[pool];
    covered.places += counts.free + counts.held + counts.sold + counts.blocked;
    covered.taken += counts.held + counts.sold;
    if (!state_.blocked_pools().contains(pool)) record.pools.push_back(pool);
  }
  if (record.pools.empty() && Stock::where(record.seats, [&](SeatNumber seat) {
                                return !stock_.is_free(seat, kGeneralSale);
                              }).empty()) {
    for (const api::SeatRun run : record.seats)
      event_.commit(now_, record::Blocked{run, command.reason, stated_revision()});
  } else {
    rehome(record.seats, record);
  }
  return only_seats && !command.even_taken ? Result(Status::kOk) : covered;
}

Result Correction::run(api::Unblock& command) {
  if (command.seats.empty() && command.areas.empty() && command.pools.empty())
    return Status::kInvalid;
  SeatRuns in_areas;
  if (const Status status = select(command.seats, command.areas, in_areas); status != Status::kOk)
    return status;
  if (const Status status = select(command.pools); status != Status::kOk) return status;
  const SeatRuns others =
      Stock::where(command.seats, [&](SeatNumber seat) { return !stock_.is_blocked(seat); });
  if (!others.empty()) return api::Conflict{others, event_.shown_revision()};

  record::Reblocked record{false,
                           Stock::where(either(command.seats, in_areas),
                                        [&](SeatNumber seat) { return stock_.is_blocked(seat); })};
  for (const uint16_t pool : command.pools) {
    if (state_.blocked_pools().contains(pool)) record.pools.push_back(pool);
  }
  const auto stays_out = [&](SeatNumber seat) {
    return stock_.is_taken(seat) || stock_.channel_of(seat) != kGeneralSale;
  };
  if (record.pools.empty() && Stock::where(record.seats, stays_out).empty()) {
    for (const api::SeatRun run : record.seats)
      event_.commit(now_, record::Unblocked{run, stated_revision()});
  } else {
    rehome(record.seats, record);
  }
  return Status::kOk;
}

Result Correction::run(api::Pause& /*command*/) { return set_paused(true); }
Result Correction::run(api::Resume& /*command*/) { return set_paused(false); }

Result Correction::set_paused(bool paused) {
  if (state_.cancelled()) return Status::kCancelled;
  if (state_.paused() != paused) event_.commit(now_, record::Paused{paused});
  return Status::kOk;
}

Result Correction::run(api::Amend& command) {
  const Revision& old = state_.newest();
  record::Amended amended{state_.revision() + 1, api::amended(old.terms, command), old.prices};
  if (!validate(amended.terms).empty()) return Status::kInvalid;
  for (const auto [tier, price] : command.prices) {
    if (price > api::kMaxPrice) return Status::kInvalid;
    if (tier >= amended.prices.size()) return Status::kUnknownSeat;
    amended.prices[tier] = price;
  }
  if (command.decimals) {
    // Other decimals than the event was created with would change what its orders were worth.
    const std::optional<uint8_t> created = event_.first_layout().decimals;
    if (command.decimals > api::kMaxDecimals || (created && created != command.decimals))
      return Status::kInvalid;
    if (!created && command.decimals != state_.decimals()) amended.decimals = command.decimals;
  }
  if (amended.terms != old.terms || amended.prices != old.prices || amended.decimals) {
    if (!may_revise(1, old.prices.size())) return Status::kTooMany;
    event_.commit(now_, amended);
  }
  return api::Amended{event_.shown_revision()};
}

Result Correction::run(api::AddSeats& command) {
  const std::optional<api::Manifest> wanted =
      api::unpack(command.packed_manifest, api::kMaxManifestBytes);
  if (!wanted || !validate_content(*wanted).empty() || command.listing > api::Listing::kOnlyNew ||
      api::is_series(event_.id()))
    return Status::kInvalid;
  const api::SeatIndex present(event_.manifest()());
  api::Difference added =
      compare::difference(present, *wanted, command.listing, quirk::comparison_in(format_));
  if (added.unlisted.any() && !quirk::kUnlistedPlacesPass.in(format_)) {
    // A program that states no listing cannot read the longer answer.
    if (command.listing == api::Listing::kUnstated) return Status::kMismatch;
    added.unlisted.revision = event_.shown_revision();
    return added.unlisted;
  }
  const bool unconfirmed = command.listing == api::Listing::kOnlyNew &&
                           command.confirmation != confirmation_of(present.manifest(), *wanted);
  if (unconfirmed || !added.problems.empty()) return Status::kMismatch;
  if (added.seats + added.standing == 0) return api::Amended{event_.shown_revision()};

  api::Manifest grown = present.manifest();
  extend(grown, added.addition);
  if (!event_.has_room_for(added.addition) ||
      !may_revise(1 + added.channels.size(), grown.tiers.size())) {
    return Status::kTooMany;
  }
  event_.grow(added.addition, grown);
  record::Amended amended{state_.revision() + 1, grown.terms};
  for (const api::Tier& tier : grown.tiers) amended.prices.push_back(tier.price);
  event_.commit(now_, amended);

  for (api::Channel& channel : added.channels) {
    const Channels::Channel* known = state_.channels().find(channel.name);
    if (known != nullptr)
      std::tie(channel.opens_at, channel.closes_at) = std::pair(known->opens_at, known->closes_at);
    const ChannelId id = known != nullptr ? known->id : state_.channels().unused_id();
    rehome(channel.seats, record::SetAside{state_.revision() + 1, id, channel});
  }
  return api::Amended{event_.shown_revision(), added.seats, added.standing};
}

Result Correction::run(api::SetAside& command) {
  if (command.channel.empty() || command.channel.size() > api::kMaxLabelBytes)
    return Status::kInvalid;
  const Channels::Channel* known = state_.channels().find(command.channel);
  const Channels::Channel old =
      known != nullptr ? *known : Channels::Channel{state_.channels().unused_id()};
  api::Channel added{command.channel,
                     {},
                     command.standing,
                     command.opens_at.value_or(old.opens_at),
                     command.closes_at.value_or(old.closes_at)};
  if (added.closes_at != 0 && added.closes_at <= added.opens_at) return Status::kInvalid;
  SeatRuns in_areas;
  std::vector<uint16_t> pools;
  for (const api::Share share : command.standing) pools.push_back(share.pool);
  if (const Status status = select(command.seats, command.areas, in_areas); status != Status::kOk)
    return status;
  if (const Status status = select(pools); status != Status::kOk) return status;
  // So that a misspelt name makes no channel.
  const bool needs_places =
      known == nullptr && (!command.allow_empty || api::is_series(event_.id()));
  if (needs_places && command.seats.empty() && in_areas.empty() && pools.empty())
    return Status::kUnknownChannel;
  if (known == nullptr && !quirk::kLookAlikeChannelIsMade.in(format_) &&
      state_.channels().has_one_like(command.channel))
    return Status::kUnknownChannel;
  if (old.id == kGeneralSale || !may_change_channel()) return Status::kTooMany;

  added.seats =
      either(command.seats, Stock::where(in_areas, [&](SeatNumber seat) {
               return stock_.channel_of(seat) == kGeneralSale || stock_.channel_of(seat) == old.id;
             }));
  api::Covered covered = cover(added.seats);
  for (const auto [pool, count] : command.standing) {
    const uint32_t had = old.share_of(pool);
    const uint32_t taken = had == 0 ? 0 : had - stock_.standing_at_home(pool, old.id);
    if (count < taken || count > had + stock_.standing_at_home(pool, kGeneralSale))
      return Status::kSoldOut;
    covered.places += count;
    covered.taken += taken;
  }
  if (needs_places && covered.places == 0 && !quirk::kEmptyChannelIsMade.in(format_))
    return Status::kUnknownChannel;
  rehome(added.seats, record::SetAside{state_.revision() + 1, old.id, added});
  return covered;
}

Result Correction::run(api::OpenChannel& command) {
  if (command.channel.empty()) return Status::kInvalid;
  SeatRuns in_areas;
  if (const Status status = select(command.seats, command.areas, in_areas); status != Status::kOk)
    return status;
  const Channels::Channel* channel = state_.channels().find(command.channel);
  if (channel == nullptr) return Status::kUnknownChannel;
  // Ending a channel is always allowed, and there are only so many.
  const bool ends = command.seats.empty() && in_areas.empty();
  if (!ends && !may_change_channel()) return Status::kTooMany;

  const SeatRuns named =
      ends ? SeatRuns{{0, state_.layout().seat_count}} : either(command.seats, in_areas);
  const record::Opened opened{
      state_.revision() + 1, channel->id,
      Stock::where(named, [&](SeatNumber seat) { return stock_.channel_of(seat) == channel->id; }),
      ends};
  api::Covered covered = cover(opened.seats);
  for (const auto& [pool, count] : channel->shares) {
    covered.places += ends ? count : 0;
    covered.taken += ends ? count - stock_.standing_at_home(pool, channel->id) : 0;
  }
  rehome(opened.seats, opened);
  return covered;
}

Result Correction::run(api::ErasePayload& command) {
  const OrderNumber order = event_.order_of(command.order);
  if (order == 0) return Status::kUnknownOrder;
  if (state_.erased().contains(order)) return Status::kOk;
  event_.store().shred(payload_key(event_.id(), order));
  event_.commit(now_, record::Erased{order});
  return Status::kOk;
}

}  // namespace tessera::inventory
