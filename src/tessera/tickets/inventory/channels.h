#pragma once

#include <absl/container/btree_map.h>

#include "tessera/base/codec.h"
#include "tessera/tickets/inventory/stock.h"

namespace tessera::inventory {

// An event's channels. The stock knows which seats each has.
class Channels {
 public:
  struct Channel {
    ChannelId id = kGeneralSale;
    UnixMs opens_at = 0;
    UnixMs closes_at = 0;
    absl::btree_map<uint16_t, uint32_t> shares;  // By pool, with those that are taken. None is 0.

    [[nodiscard]] uint32_t share_of(uint16_t pool) const {
      const auto share = shares.find(pool);
      return share == shares.end() ? 0 : share->second;
    }
  };

  [[nodiscard]] const auto& by_name() const { return by_name_; }
  // An empty name finds the general sale. Null if there is none.
  [[nodiscard]] const Channel* find(std::string_view name) const;
  // Whether a channel's name could be this one, spelt in another way.
  [[nodiscard]] bool has_one_like(std::string_view name) const;
  // For a new channel. 0 if there are too many.
  [[nodiscard]] ChannelId unused_id() const;
  // By name, with all their places.
  [[nodiscard]] std::vector<api::Channel> describe(const Stock& stock, uint32_t seat_count) const;

  // As the records of these names.
  void set_aside(ChannelId id, const api::Channel& added, Stock& stock);
  void end(ChannelId id, Stock& stock);

  // As in EventState.
  [[nodiscard]] ChannelId origin_of(HoldNumber hold) const {
    if (origins_.empty()) return kGeneralSale;
    const auto found = origins_.find(hold);
    return found == origins_.end() ? kGeneralSale : found->second;
  }
  void set_origin(HoldNumber hold, ChannelId id) { origins_[hold] = id; }
  void forget_origin(HoldNumber hold) { origins_.erase(hold); }

  void write_image(Writer& image, const Stock& stock, uint32_t seat_count) const;
  // The stock must have the holds and orders already, as if the general sale had granted them.
  void read_image(Reader& image, Stock& stock);

 private:
  absl::btree_map<HoldNumber, ChannelId> origins_;
  absl::btree_map<std::string, Channel, std::less<>> by_name_;
};

}  // namespace tessera::inventory
