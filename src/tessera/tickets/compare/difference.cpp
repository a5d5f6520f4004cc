#include "tessera/tickets/compare/difference.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/base/codec.h"
#include "tessera/tickets/compare/likeness.h"

namespace tessera::compare {
namespace {

using namespace api;

constexpr std::string_view kAdvice = "spell it the same way, or leave it out";

// For each seat, its channel or null.
std::vector<const Channel*> channels_by_seat(const Manifest& manifest) {
  std::vector<const Channel*> channels(manifest.channels.empty() ? 0 : kMaxSeats);
  for (const Channel& channel : manifest.channels) {
    for (const SeatRun run : channel.seats) std::fill_n(&channels[run.first], run.count, &channel);
  }
  return channels;
}

std::string_view name_at(const std::vector<const Channel*>& channels, SeatNumber seat) {
  return channels.empty() || channels[seat] == nullptr ? std::string_view() : channels[seat]->name;
}

std::string likeness_in_format_2(std::string_view label) {
  std::string like;
  for (const char letter : label) {
    if (letter == ' ' || (letter == '0' && like.empty())) continue;
    like += letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
  }
  return like;
}

class Comparison {
 public:
  Comparison(const SeatIndex& event, const Manifest& wanted, Rules rules)
      : event_(event), wanted_(wanted), rules_(rules), tiers_(wanted.tiers.size()) {}

  Difference run(Listing listing) && {
    if (wanted_.decimals != event_.manifest().decimals) {
      report("the event's currency has {} decimals", event_.manifest().decimals);
    }
    for (const Section& section : wanted_.sections) compare(section);
    for (size_t pool = 0; pool < wanted_.pools.size(); ++pool) compare_pool(pool);
    listing == Listing::kOnlyNew ? check_all_are_new() : find_unlisted();
    check_names("section", found_.addition.sections, event_.manifest().sections);
    check_names("pool", found_.addition.pools, event_.manifest().pools);
    check_names("tier", found_.addition.tiers, event_.manifest().tiers);
    check_names("channel", found_.channels, event_.manifest().channels);
    check_labels();
    const Addition& added = found_.addition;
    if (rules_ == Rules::kCurrent && !is_utf8({.tiers = added.tiers,
                                               .sections = added.sections,
                                               .pools = added.pools,
                                               .channels = found_.channels})) {
      report("new names and labels must be UTF-8");
    }
    if (found_.problems.empty()) check_limits();
    return std::move(found_);
  }

 private:
  template <class... Args>
  void report(fmt::format_string<Args...> format, Args&&... args) {
    constexpr size_t kMaxProblems = 100;
    if (found_.problems.size() == kMaxProblems) return;
    found_.problems.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  [[nodiscard]] std::string like(std::string_view label) const {
    return rules_ != Rules::kOfFormat2 ? likeness(label) : likeness_in_format_2(label);
  }

  static bool agrees(const Tier& wanted, const Tier& present) {
    return wanted.name == present.name &&
           (wanted.price == present.price || wanted.price == kPriceAsItIs);
  }

  // The event's number for a tier that has added places.
  uint16_t tier_for(uint16_t number) {
    std::optional<uint16_t>& known = tiers_[number];
    if (known) return *known;
    const Tier& tier = wanted_.tiers[number];
    const std::vector<Tier>& present = event_.manifest().tiers;
    if (const std::optional<uint16_t> found = event_.find_tier(tier.name)) {
      if (!agrees(tier, present[*found])) {
        report("tier '{}' costs {} in the event, not {}; amend its price, or name another tier",
               tier.name, present[*found].price, tier.price);
      }
      return known.emplace(*found);
    }
    if (tier.price == kPriceAsItIs) report("the new tier '{}' needs a price", tier.name);
    found_.addition.tiers.push_back(tier);
    return known.emplace(present.size() + found_.addition.tiers.size() - 1);
  }

  Channel& channel_for(const Channel& wanted) {
    const auto found = std::ranges::find(found_.channels, wanted.name, &Channel::name);
    if (found != found_.channels.end()) return *found;
    return found_.channels.emplace_back(
        Channel{wanted.name, {}, {}, wanted.opens_at, wanted.closes_at});
  }

  // A whole venue mostly comes in the event's own order, and a replica must not search for each
  // seat.
  std::optional<SeatNumber> find(const SeatLabel& label) {
    if (expected_ < event_.seat_count() && event_.label_of(expected_) == label) return expected_++;
    const std::optional<SeatNumber> seat = event_.find(label);
    if (seat) expected_ = *seat + 1;
    return seat;
  }

  void compare(const Section& section) {
    Section added{section.name};
    for (const Row& row : section.rows) {
      bool adjoins = false;
      for (const std::string& label : row.seats) {
        const SeatNumber own = next_wanted_++;
        const std::optional<SeatNumber> seat = find({section.name, row.label, label});
        if (seat) {
          ++found_.seats_present;
          listed_[*seat] = true;
          found_.seats_differing +=
              !agrees(wanted_.tiers[row.tier], event_.tier_of(*seat)) ||
              name_at(wanted_channels_, own) != name_at(event_channels_, *seat);
        } else {
          if (!adjoins) added.rows.push_back({row.label, tier_for(row.tier)});
          added.rows.back().seats.push_back(label);
          const SeatNumber number = event_.seat_count() + found_.seats++;
          if (!name_at(wanted_channels_, own).empty()) {
            append_run(channel_for(*wanted_channels_[own]).seats, {number, 1});
          }
        }
        adjoins = !seat;
      }
    }
    if (!added.rows.empty()) found_.addition.sections.push_back(std::move(added));
  }

  void compare_pool(size_t number) {
    const Pool& pool = wanted_.pools[number];
    const std::vector<Pool>& present = event_.manifest().pools;
    if (const std::optional<uint16_t> found = event_.find_pool(pool.name)) {
      const Pool& old = present[*found];
      if (pool.capacity < old.capacity) {
        report("pool '{}' has {} places, and none can be removed; give its new total, not {}",
               pool.name, old.capacity, pool.capacity);
      } else if (pool.capacity > old.capacity) {
        if (tier_for(pool.tier) != old.tier) {
          report("pool '{}' is in tier '{}'", pool.name, event_.manifest().tiers[old.tier].name);
        }
        found_.addition.grown.push_back({*found, pool.capacity - old.capacity});
        found_.standing += pool.capacity - old.capacity;
        if (rules_ != Rules::kOfFormat2) check_shares(number, *found, pool.capacity - old.capacity);
        share_out(number, *found, pool.capacity - old.capacity);
      }
      return;
    }
    share_out(number, present.size() + found_.addition.pools.size(), pool.capacity);
    found_.addition.pools.push_back({pool.name, tier_for(pool.tier), pool.capacity});
    found_.standing += pool.capacity;
  }

  void find_unlisted() {
    Unlisted& unlisted = found_.unlisted;
    unlisted.seats = event_.seat_count() - found_.seats_present;
    SeatNumber seat = 0;
    for (const Section& section : event_.manifest().sections) {
      for (const Row& row : section.rows) {
        SeatRuns runs;
        for (const SeatNumber end = seat + row.seats.size(); seat < end; ++seat) {
          if (!listed_[seat]) append_run(runs, {seat, 1});
        }
        runs.resize(std::min(runs.size(), Unlisted::kMaxRuns - unlisted.first_runs.size()));
        unlisted.first_runs.insert(unlisted.first_runs.end(), runs.begin(), runs.end());
      }
    }
    const std::vector<Pool>& pools = event_.manifest().pools;
    for (size_t pool = 0; pool < pools.size(); ++pool) {
      if (std::ranges::count(wanted_.pools, pools[pool].name, &Pool::name) == 0)
        unlisted.pools.push_back(pool);
    }
  }

  // Otherwise a spoilt file of the whole venue could be passed off as one of new places.
  void check_all_are_new() {
    if (found_.seats_present > 0) {
      const SeatLabel first =
          event_.label_of(std::find(listed_.begin(), listed_.end(), true) - listed_.begin());
      report(
          "a file of only new places lists {} of the event's seats, such as section '{}', row "
          "'{}', seat '{}'; leave them out, or give the whole venue",
          found_.seats_present, first.section, first.row, first.seat);
    }
    for (const Pool& pool : wanted_.pools) {
      const std::optional<uint16_t> found = event_.find_pool(pool.name);
      if (!found || event_.manifest().pools[*found].capacity != pool.capacity) continue;
      report("pool '{}' has {} places already; give its new total, or leave it out", pool.name,
             pool.capacity);
    }
  }

  // A file that is older than a change of the channels does not say whom the added places are for.
  void check_shares(uint16_t own, uint16_t pool, uint32_t added) {
    const std::vector<Channel>& present = event_.manifest().channels;
    const std::string& name = wanted_.pools[own].name;
    uint64_t lacking = 0;
    for (const Channel& channel : wanted_.channels) {
      const uint32_t share = share_of(channel, own);
      if (share == 0) continue;
      const auto old = std::ranges::find(present, channel.name, &Channel::name);
      if (old == present.end()) {
        report(
            "pool '{}' lists places for channel '{}', which has ended or was never there; count "
            "them in the general sale, or set some places aside for it first",
            name, channel.name);
      } else {
        lacking += share - std::min(share, share_of(*old, pool));
      }
    }
    for (const Channel& old : present) {
      const auto listed = std::ranges::find(wanted_.channels, old.name, &Channel::name);
      const uint32_t share = listed == wanted_.channels.end() ? 0 : share_of(*listed, own);
      if (rules_ != Rules::kCurrent || share >= share_of(old, pool)) continue;
      report("pool '{}' has {} places for channel '{}', not {}; list its shares as they are now",
             name, share_of(old, pool), old.name, share);
    }
    if (lacking > added) {
      report(
          "pool '{}' grows by {}, but its channels would grow by {}; list their shares as they "
          "are now",
          name, added, lacking);
    }
  }

  // Gives each channel what it lacks of its share, as far as the added places go.
  void share_out(uint16_t own, uint16_t pool, uint32_t added) {
    const std::vector<Channel>& present = event_.manifest().channels;
    for (const Channel& channel : wanted_.channels) {
      const auto old = std::ranges::find(present, channel.name, &Channel::name);
      const uint32_t has = old == present.end() ? 0 : share_of(*old, pool);
      const uint32_t more = std::min(std::max(share_of(channel, own), has) - has, added);
      if (more > 0) channel_for(channel).standing.push_back({pool, has + more});
      added -= more;
    }
  }

  static uint32_t share_of(const Channel& channel, uint16_t pool) {
    const auto share = std::ranges::find(channel.standing, pool, &Share::pool);
    return share == channel.standing.end() ? 0 : share->count;
  }

  // A place that is there already under another spelling would be sold twice.
  template <class Item>
  void check_names(std::string_view what, const std::vector<Item>& added,
                   const std::vector<Item>& present) {
    absl::flat_hash_map<std::string, std::vector<std::string_view>> names;
    for (const Item& item : present) names[like(item.name)].emplace_back(item.name);
    for (const Item& item : added) {
      const std::vector<std::string_view>& alike = names[like(item.name)];
      if (alike.empty() || std::ranges::count(alike, item.name) > 0) continue;
      report("{} '{}' looks like the event's '{}'; {}", what, item.name, alike[0], kAdvice);
    }
  }

  // A row's own spelling is right even beside another row that is like it.
  void check_labels() {
    struct NewSeats {
      absl::flat_hash_map<std::string, SeatLabel> seats;
      std::string_view new_row;
    };
    absl::flat_hash_map<std::string_view, absl::flat_hash_map<std::string, NewSeats>> added;
    for (const Section& section : found_.addition.sections) {
      if (!event_.find_section(section.name)) continue;
      for (const Row& row : section.rows) {
        NewSeats& in_row = added[section.name][like(row.label)];
        if (rules_ != Rules::kOfFormat2 && !event_.has_row(section.name, row.label))
          in_row.new_row = row.label;
        for (const std::string& seat : row.seats)
          in_row.seats[like(seat)] = {section.name, row.label, seat};
      }
    }
    for (const Section& section : event_.manifest().sections) {
      const auto rows = added.find(section.name);
      if (rows == added.end()) continue;
      for (const Row& row : section.rows) {
        const auto in_row = rows->second.find(like(row.label));
        if (in_row == rows->second.end()) continue;
        auto& [seats, new_row] = in_row->second;
        if (!new_row.empty()) {
          report("in section '{}', row '{}' looks like the event's '{}'; {}", section.name,
                 std::exchange(new_row, {}), row.label, kAdvice);
          seats.clear();
        }
        for (const std::string& seat : row.seats) {
          const auto alike = seats.find(like(seat));
          if (alike == seats.end()) continue;
          report(
              "in section '{}', row '{}' seat '{}' looks like the event's row '{}' seat '{}'; {}",
              section.name, alike->second.row, alike->second.seat, row.label, seat, kAdvice);
        }
      }
    }
  }

  void check_limits() {
    const Manifest& event = event_.manifest();
    const Addition& added = found_.addition;
    uint64_t standing = found_.standing;
    for (const Pool& pool : event.pools) standing += pool.capacity;
    size_t channels = event.channels.size();
    for (const Channel& channel : found_.channels) {
      channels += std::ranges::count(event.channels, channel.name, &Channel::name) == 0 ? 1 : 0;
    }
    const auto check = [&](std::string_view what, uint64_t count, uint64_t most) {
      if (count > most) report("there would be more than {} {}", most, what);
    };
    check("seats", event_.seat_count() + found_.seats, kMaxSeats);
    check("standing places", standing, kMaxStanding);
    check("sections and parts of them", event.sections.size() + added.sections.size(),
          kMaxSections);
    check("tiers", event.tiers.size() + added.tiers.size(), kMaxTiers);
    check("pools", event.pools.size() + added.pools.size(), kMaxPools);
    check("channels", channels, kMaxChannels);
    // Half, so that no choice of channels can take it past what may be unpacked.
    check("bytes of labels", encode(event, added).size() - encode(event.currency).size(),
          kMaxManifestBytes / 2);
  }

  const SeatIndex& event_;
  const Manifest& wanted_;
  const Rules rules_;
  const std::vector<const Channel*> event_channels_ = channels_by_seat(event_.manifest());
  const std::vector<const Channel*> wanted_channels_ = channels_by_seat(wanted_);
  std::vector<std::optional<uint16_t>> tiers_;
  std::vector<bool> listed_ = std::vector<bool>(event_.seat_count());
  SeatNumber next_wanted_ = 0;
  SeatNumber expected_ = 0;
  Difference found_;
};

}  // namespace

api::Difference difference(const api::SeatIndex& event, const api::Manifest& wanted,
                           api::Listing listing, Rules rules) {
  return Comparison(event, wanted, rules).run(listing);
}

}  // namespace tessera::compare
