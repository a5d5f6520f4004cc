#include "tessera/tickets/inventory/channels.h"

#include "tessera/tickets/compare/likeness.h"
#include "tessera/tickets/inventory/tables.h"

namespace tessera::inventory {
namespace {

struct SavedChannel {
  ChannelId id = 0;
  api::Channel channel;
  std::vector<api::Share> at_home;
};

struct SavedOrigin {
  HoldNumber hold = 0;
  ChannelId id = 0;
};

}  // namespace

const Channels::Channel* Channels::find(std::string_view name) const {
  static const Channel kGeneral;
  if (name.empty()) return &kGeneral;
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : &found->second;
}

bool Channels::has_one_like(std::string_view name) const {
  const std::string wanted = compare::likeness(name);
  return std::ranges::any_of(
      by_name_, [&](const auto& named) { return compare::likeness(named.first) == wanted; });
}

ChannelId Channels::unused_id() const {
  for (ChannelId id = 1; id <= api::kMaxChannels; ++id) {
    if (std::ranges::none_of(by_name_, [&](const auto& named) { return named.second.id == id; }))
      return id;
  }
  return 0;
}

std::vector<api::Channel> Channels::describe(const Stock& stock, uint32_t seat_count) const {
  if (by_name_.empty()) return {};
  std::array<api::SeatRuns, api::kMaxChannels + 1> seats;
  for (api::SeatNumber seat = 0; seat < seat_count; ++seat) {
    if (const ChannelId id = stock.channel_of(seat); id != kGeneralSale)
      append_run(seats[id], {seat, 1});
  }
  std::vector<api::Channel> all;
  for (const auto& [name, channel] : by_name_) {
    all.push_back({name, std::move(seats[channel.id]), {}, channel.opens_at, channel.closes_at});
    for (const auto& [pool, count] : channel.shares) all.back().standing.push_back({pool, count});
  }
  return all;
}

void Channels::set_aside(ChannelId id, const api::Channel& added, Stock& stock) {
  Channel& channel = by_name_[added.name];
  channel.id = id;
  channel.opens_at = added.opens_at;
  channel.closes_at = added.closes_at;
  stock.set_channel({}, id);
  for (const api::SeatRun run : added.seats) stock.set_channel(run, id);
  for (const auto [pool, count] : added.standing) {
    const uint32_t had = std::exchange(channel.shares[pool], count);
    if (count > had) stock.transfer({pool, count - had}, kGeneralSale, id);
    if (count < had) stock.transfer({pool, had - count}, id, kGeneralSale);
    if (count == 0) channel.shares.erase(pool);
  }
}

void Channels::end(ChannelId id, Stock& stock) {
  const auto found =
      std::ranges::find(by_name_, id, [](const auto& named) { return named.second.id; });
  for (const auto& [pool, count] : found->second.shares) {
    stock.transfer({pool, stock.standing_at_home(pool, id)}, id, kGeneralSale);
  }
  by_name_.erase(found);
  absl::erase_if(origins_, [&](const auto& origin) { return origin.second == id; });
}

void Channels::write_image(Writer& image, const Stock& stock, uint32_t seat_count) const {
  image.put(by_name_.size());
  for (api::Channel& channel : describe(stock, seat_count)) {
    SavedChannel saved{find(channel.name)->id, std::move(channel)};
    for (const api::Share share : saved.channel.standing) {
      saved.at_home.push_back({share.pool, stock.standing_at_home(share.pool, saved.id)});
    }
    image.put(saved);
  }
  image.put(origins_.size());
  for (const auto& [hold, id] : origins_) image.put(SavedOrigin{hold, id});
}

void Channels::read_image(Reader& image, Stock& stock) {
  for (auto& [id, channel, at_home] :
       read_stored<std::vector<SavedChannel>>(image, "the channels")) {
    const std::vector<api::Share> shares = std::exchange(channel.standing, at_home);
    set_aside(id, channel, stock);
    for (const auto [pool, count] : shares) by_name_[channel.name].shares[pool] = count;
  }
  for (const auto [hold, id] : read_stored<std::vector<SavedOrigin>>(image, "the channels"))
    origins_[hold] = id;
}

}  // namespace tessera::inventory
