// What operators do to a sale.
#include <algorithm>
#include <set>

#include "tessera/base/codec.h"
#include "tessera/tickets/compare/difference.h"
#include "tessera/tickets/compare/likeness.h"
#include "tessera/tools/check/places.h"
#include "tessera/tools/check/sale.h"

namespace tessera::check {

using api::ChangeKind;
using api::Result;
using api::SeatRuns;
using api::Status;
using Seat = Venue::Seat;

api::Manifest& Sale::places() {
  if (!places_) places_ = api::unpack(packed_manifest_);
  return *places_;  // NOLINT(bugprone-unchecked-optional-access): it has been unpacked before.
}

api::Manifest Sale::manifest() {
  api::Manifest manifest = places();
  manifest.terms = editions_.back().terms;
  for (size_t tier = 0; tier < manifest.tiers.size(); ++tier)
    manifest.tiers[tier].price = editions_.back().prices[tier];
  if (const std::optional<uint8_t> stated = editions_.back().decimals) {
    manifest.decimals = *stated;
    manifest.decimals_assumed = false;
  }
  manifest.channels = channels_at_revision_.value_or(std::vector<api::Channel>());
  if (channels_at_revision_) return manifest;
  for (const auto& [name, channel] : channels_) {
    const auto is_its = [number = channel.number](const Seat& seat) {
      return seat.channel == number;
    };
    manifest.channels.push_back(
        {name, seats_where(all_seats(), is_its), {}, channel.opens_at, channel.closes_at});
    for (const auto& [pool, count] : channel.shares) {
      if (count > 0) manifest.channels.back().standing.push_back({pool, count});
    }
  }
  return manifest;
}

Sale::Selection Sale::select(const SeatRuns& seats, const std::vector<api::Area>& areas,
                             std::vector<uint16_t> pools) {
  const std::optional<api::Places> named = tidy({seats});
  if (!named || areas.size() > api::kMaxSections) return {Status::kInvalid};
  if (!venue_.has(*named)) return {Status::kUnknownSeat};
  std::set<api::SeatNumber> numbers;
  for (const api::Area& area : areas) {
    const std::vector<api::Section>& sections = places().sections;
    bool found = false;
    api::SeatNumber next = 0;
    for (const api::Section& section : sections) {
      for (const api::Row& row : section.rows) {
        const bool inside = area.section < sections.size() &&
                            sections[area.section].name == section.name &&
                            (area.row.empty() || area.row == row.label);
        for (size_t i = 0; i < row.seats.size() && inside; ++i) numbers.insert(next + i);
        next += row.seats.size();
        found |= inside;
      }
    }
    if (!found) return {Status::kUnknownSeat};
  }
  std::ranges::sort(pools);
  if (std::ranges::adjacent_find(pools) != pools.end()) return {Status::kInvalid};
  if (!pools.empty() && pools.back() >= venue_.pools().size()) return {Status::kUnknownSeat};

  Selection selection{.named = named->seats,
                      .in_areas = api::runs_of({numbers.begin(), numbers.end()})};
  for (const api::SeatNumber seat : api::numbers_of(named->seats)) numbers.insert(seat);
  selection.all = api::runs_of({numbers.begin(), numbers.end()});
  return selection;
}

api::Covered Sale::cover(const SeatRuns& seats) const {
  return {static_cast<uint32_t>(api::count_of(seats)),
          static_cast<uint32_t>(api::count_of(seats_where(seats, &Seat::taken)))};
}

void Sale::show(const std::function<void()>& change) {
  const api::SeatMap before = venue_.seat_map(0);
  change();
  const api::SeatMap after = venue_.seat_map(0);
  for (const auto& [state, kind] : {std::pair(api::SeatState::kBlocked, ChangeKind::kBlocked),
                                    std::pair(api::SeatState::kFree, ChangeKind::kUnblocked)}) {
    SeatRuns changed;
    for (api::SeatNumber seat = 0; seat < after.seat_count; ++seat) {
      if (state_of(after, seat) == state && state_of(before, seat) != state)
        append_run(changed, {seat, 1});
    }
    for (const api::SeatRun run : changed)
      note({.kind = kind, .time = at_.now, .places = {{run}}, .revision = revision()});
  }
  for (size_t pool = 0; pool < after.pools.size(); ++pool) {
    const auto [least, most] = std::minmax(before.pools[pool].free, after.pools[pool].free);
    const ChangeKind kind =
        least == after.pools[pool].free ? ChangeKind::kBlocked : ChangeKind::kUnblocked;
    for (uint32_t done = least; done < most; done += UINT16_MAX) {
      const auto count = static_cast<uint16_t>(std::min<uint32_t>(most - done, UINT16_MAX));
      note({.kind = kind,
            .time = at_.now,
            .places = {{}, {static_cast<uint16_t>(pool), count}},
            .revision = revision()});
    }
  }
}

// All of them are the other way now.
void Sale::reblock(const SeatRuns& seats, const std::vector<uint16_t>& pools, bool blocked) {
  const ChangeKind kind = blocked ? ChangeKind::kBlocked : ChangeKind::kUnblocked;
  const auto unseen = [](const Seat& seat) { return seat.taken() || seat.channel != 0; };
  if (!pools.empty() || !seats_where(seats, unseen).empty()) note({kind, at_.now});
  show([&] {
    venue_.change(seats, [&](Seat& seat) { seat.blocked = blocked; });
    for (const uint16_t pool : pools)
      venue_.change(pool, [&](Venue::Pool& it) { it.blocked = blocked; });
  });
}

Result Sale::run(const api::Block& command) {
  const bool only_seats = command.areas.empty() && command.pools.empty();
  if (command.reason.size() > api::kMaxReasonBytes || (only_seats && command.seats.empty()))
    return Status::kInvalid;
  const Selection selection = select(command.seats, command.areas, command.pools);
  if (selection.status != Status::kOk) return selection.status;
  const SeatRuns in_the_way =
      seats_where(selection.named, [](const Seat& seat) { return seat.taken() || seat.blocked; });
  if (!in_the_way.empty() && !command.even_taken) return api::Conflict{in_the_way, revision()};

  api::Covered covered = cover(selection.all);
  std::vector<uint16_t> pools;
  for (const uint16_t number : command.pools) {
    const Venue::Pool& pool = venue_.pools()[number];
    covered = {covered.places + pool.capacity, covered.taken + pool.held + pool.sold};
    if (pool_reasons_.try_emplace(number, command.reason).second) pools.push_back(number);
  }
  const SeatRuns seats = seats_where(selection.all, [](const Seat& seat) { return !seat.blocked; });
  block_of_seat_.resize(venue_.seats().size());
  for (const auto [first, count] : seats)
    std::fill_n(block_of_seat_.begin() + first, count, block_reasons_.size());
  block_reasons_.push_back(command.reason);
  reblock(seats, pools, true);
  return only_seats && !command.even_taken ? Result(Status::kOk) : covered;
}

Result Sale::run(const api::Unblock& command) {
  if (command.seats.empty() && command.areas.empty() && command.pools.empty())
    return Status::kInvalid;
  const Selection selection = select(command.seats, command.areas, command.pools);
  if (selection.status != Status::kOk) return selection.status;
  const SeatRuns in_the_way =
      seats_where(selection.named, [](const Seat& seat) { return !seat.blocked; });
  if (!in_the_way.empty()) return api::Conflict{in_the_way, revision()};
  std::vector<uint16_t> pools = command.pools;
  std::erase_if(pools, [&](uint16_t pool) { return pool_reasons_.erase(pool) == 0; });
  reblock(seats_where(selection.all, &Seat::blocked), pools, false);
  return Status::kOk;
}

Result Sale::run(const api::Pause& /*command*/) { return set_paused(true); }
Result Sale::run(const api::Resume& /*command*/) { return set_paused(false); }

Result Sale::set_paused(bool paused) {
  if (cancelled_) return Status::kCancelled;
  if (paused != paused_) note({paused ? ChangeKind::kPaused : ChangeKind::kResumed, at_.now});
  paused_ = paused;
  return Status::kOk;
}

Result Sale::run(const api::CancelEvent& /*command*/) {
  if (series() == this) return Status::kInvalid;
  if (!std::exchange(cancelled_, true)) note({ChangeKind::kPaused, at_.now});
  release_packages();
  for (uint32_t number = 1; number <= holds_.size(); ++number) {
    if (status_of(number) == Status::kOk)
      release(number, api::Places(holds_[number - 1].info.places));
  }
  api::Refunded all;
  for (Order& order : orders_) {
    const api::Refunded one = refund(order, kept_of(order.info));
    if (order.info.lineage.package != 0 && one.places > 0)
      series()->note_in_package(order.info.lineage.package, one, ChangeKind::kRefunded);
    all.places += one.places;
    all.amount += one.amount;
  }
  return all;
}

Result Sale::run(const api::Archive& command) {
  if (!command.force) {
    const auto is_open = [&](const Channel& channel) {
      return sale_state(channel) == api::SaleState::kOpen;
    };
    if (is_open({}) ||
        std::ranges::any_of(channels_, [&](const auto& named) { return is_open(named.second); })) {
      return Status::kSaleOpen;
    }
    if (venue_.totals().total.held > 0) return Status::kHoldsLive;
  }
  if (command.force && command.last_order == 0 && !command.seen) return Status::kOk;
  const uint64_t seen = command.seen.value_or(0);
  api::Seen whole;
  api::Seen bare;
  for (const Order& order : orders_) {
    whole.add(order.info, !order.info.payload.empty());
    bare.add(order.info, false);
  }
  if (seen == whole.value()) return Status::kOk;
  if (seen != bare.value()) return Status::kOrdersUnseen;
  return command.discard_payloads ? Status::kOk : Status::kPayloadsUnseen;
}

bool Sale::may_revise(size_t times, size_t tiers) const {
  return amendments_ < api::most_amendments(tiers) &&
         counted(revision()) + times <= api::kMaxRevisions;
}

void Sale::revise(Edition edition) {
  amendments_ += encode(edition) != encode(editions_.back()) ? 1 : 0;
  channels_at_revision_.reset();
  editions_.push_back(std::move(edition));
  note({.kind = ChangeKind::kAmended, .time = at_.now, .revision = revision()});
}

Result Sale::run(const api::Amend& command) {
  Edition edition = editions_.back();
  api::Terms& terms = edition.terms;
  if (command.max_per_buyer) terms.max_per_buyer = *command.max_per_buyer;
  if (command.hold_ms) terms.hold_ms = *command.hold_ms;
  if (command.max_hold_ms) terms.max_hold_ms = *command.max_hold_ms;
  if (command.opens_at) terms.opens_at = *command.opens_at;
  if (command.closes_at) terms.closes_at = *command.closes_at;
  if (!api::validate(terms).empty()) return Status::kInvalid;
  for (const auto [tier, price] : command.prices) {
    if (price > api::kMaxPrice) return Status::kInvalid;
    if (tier >= edition.prices.size()) return Status::kUnknownSeat;
    edition.prices[tier] = price;
  }
  if (command.decimals > api::kMaxDecimals) return Status::kInvalid;
  if (command.decimals && places().decimals_assumed) {
    edition.decimals = command.decimals;
  } else if (command.decimals && command.decimals != places().decimals) {
    return Status::kInvalid;
  }
  if (encode(edition) == encode(editions_.back())) return api::Amended{revision()};
  if (!may_revise(1, edition.prices.size())) return Status::kTooMany;
  revise(edition);
  draw_if_due();
  return api::Amended{revision()};
}

Result Sale::run(const api::AddSeats& command) {
  if (series() == this) return Status::kInvalid;
  const std::optional<api::Manifest> wanted =
      api::unpack(command.packed_manifest, api::kMaxManifestBytes);
  if (!wanted || !api::validate_content(*wanted).empty()) return Status::kInvalid;
  if (command.listing > api::Listing::kOnlyNew) return Status::kInvalid;
  api::Difference added = compare::difference(api::SeatIndex(manifest()), *wanted, command.listing);
  added.unlisted.revision = revision();
  if (added.unlisted.any())
    return command.listing == api::Listing::kUnstated ? Result(Status::kMismatch) : added.unlisted;
  if (command.listing == api::Listing::kOnlyNew &&
      command.confirmation != api::confirmation_of(manifest(), *wanted)) {
    return Status::kMismatch;
  }
  if (!added.problems.empty()) return Status::kMismatch;
  if (added.seats == 0 && added.standing == 0) return api::Amended{revision()};

  Edition edition = editions_.back();
  for (const api::Tier& tier : added.addition.tiers) edition.prices.push_back(tier.price);
  const size_t bytes = added_bytes_ + encode(added.addition).size();
  if (packed_manifest_.size() + bytes > api::kMaxGrownManifestBytes ||
      !may_revise(1 + added.channels.size(), edition.prices.size())) {
    return Status::kTooMany;
  }
  added_bytes_ = bytes;
  api::extend(places(), added.addition);
  venue_.grow(places());
  revise(edition);
  for (api::Channel channel : added.channels) {
    if (const Channel* known = channel_named(channel.name)) {
      channel.opens_at = known->opens_at;
      channel.closes_at = known->closes_at;
    }
    revise(edition);
    show([&] { set_aside(channel); });
  }
  return api::Amended{revision(), added.seats, added.standing};
}

void Sale::set_aside(const api::Channel& added) {
  Channel& channel = channels_[added.name];
  if (channel.number == 0) channel.number = ++channels_made_;
  channel.opens_at = added.opens_at;
  channel.closes_at = added.closes_at;
  venue_.change(added.seats, [&](Seat& seat) { seat.channel = channel.number; });
  for (const api::Share share : added.standing) {
    const uint32_t more =
        share.count - std::exchange(channel.shares[share.pool], share.count);  // May wrap.
    venue_.change(share.pool, [&](Venue::Pool& pool) {
      pool.untaken[0] -= more;
      pool.untaken[channel.number] += more;
    });
  }
}

Result Sale::run(const api::SetAside& command) {
  if (command.channel.empty() || command.channel.size() > api::kMaxLabelBytes)
    return Status::kInvalid;
  const bool is_new = !channels_.contains(command.channel);
  Channel old = is_new ? Channel{channels_made_ + 1} : channels_[command.channel];
  api::Channel added{command.channel,
                     {},
                     command.standing,
                     command.opens_at.value_or(old.opens_at),
                     command.closes_at.value_or(old.closes_at)};
  if (added.closes_at != 0 && added.closes_at <= added.opens_at) return Status::kInvalid;
  std::vector<uint16_t> pools;
  for (const api::Share share : command.standing) pools.push_back(share.pool);
  const Selection selection = select(command.seats, command.areas, pools);
  if (selection.status != Status::kOk) return selection.status;
  if (is_new && (!command.allow_empty || series() == this) && selection.all.empty() &&
      pools.empty())
    return Status::kUnknownChannel;
  for (const auto& [name, channel] : channels_) {
    if (is_new && compare::likeness(name) == compare::likeness(command.channel))
      return Status::kUnknownChannel;
  }
  if ((is_new && channels_.size() == api::kMaxChannels) ||
      counted(revision()) >= api::kMaxChannelRevisions) {
    return Status::kTooMany;
  }

  const SeatRuns elsewhere = seats_where(selection.in_areas, [&](const Seat& seat) {
    return seat.channel != 0 && seat.channel != old.number;
  });
  added.seats = without(selection.all, without(elsewhere, selection.named));
  api::Covered covered = cover(added.seats);
  for (const auto [number, count] : command.standing) {
    const Venue::Pool& pool = venue_.pools()[number];
    const uint32_t taken = old.shares[number] - pool.untaken_in(old.number);
    if (count < taken || count - taken > pool.untaken_in(old.number) + pool.untaken_in(0))
      return Status::kSoldOut;
    covered = {covered.places + count, covered.taken + taken};
  }
  if (is_new && (!command.allow_empty || series() == this) && covered.places == 0)
    return Status::kUnknownChannel;
  revise(editions_.back());
  show([&] { set_aside(added); });
  return covered;
}

Result Sale::run(const api::OpenChannel& command) {
  if (command.channel.empty()) return Status::kInvalid;
  const Selection selection = select(command.seats, command.areas, {});
  if (selection.status != Status::kOk) return selection.status;
  if (!channels_.contains(command.channel)) return Status::kUnknownChannel;
  const bool ends = selection.all.empty();
  if (!ends && counted(revision()) >= api::kMaxChannelRevisions) return Status::kTooMany;

  const Channel channel = channels_[command.channel];
  const SeatRuns seats = seats_where(ends ? all_seats() : selection.all, [&](const Seat& seat) {
    return seat.channel == channel.number;
  });
  api::Covered covered = cover(seats);
  revise(editions_.back());
  show([&] {
    venue_.change(seats, [](Seat& seat) { seat.channel = 0; });
    if (!ends) return;
    channels_.erase(command.channel);
    for (const auto& [number, count] : channel.shares) {
      covered = {covered.places + count,
                 covered.taken + count - venue_.pools()[number].untaken_in(channel.number)};
      venue_.change(number, [&](Venue::Pool& pool) {
        pool.untaken[0] += std::exchange(pool.untaken[channel.number], 0);
      });
    }
  });
  return covered;
}

Result Sale::run(const api::ErasePayload& command) {
  if (!has_order(command.order)) return Status::kUnknownOrder;
  api::Order& order = order_at(command.order).info;
  order.payload.clear();
  if (!std::exchange(order.payload_erased, true))
    note({.kind = ChangeKind::kErased, .time = at_.now, .order = order.id});
  return Status::kOk;
}

}  // namespace tessera::check
