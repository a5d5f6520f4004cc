#include "tessera/tickets/json/manifest.h"

#include <algorithm>
#include <set>

#include "tessera/tickets/compare/namesakes.h"
#include "tessera/tickets/json/build.h"

namespace tessera::json {
namespace {

uint16_t read_tier(Fields& fields, const std::vector<api::Tier>& tiers) {
  const std::string_view name = fields.text("tier");
  const auto found = std::ranges::find(tiers, name, &api::Tier::name);
  if (found == tiers.end()) {
    throw Error(fields.path_of("tier") + " is " + quote(name) + ", which is not among the tiers");
  }
  return static_cast<uint16_t>(found - tiers.begin());
}

void write_tiers(Writer& out, const api::Manifest& manifest) {
  out.objects("tiers", manifest.tiers, [](Writer& item, const api::Tier& tier) {
    item["name"] = tier.name;
    item["price"] = tier.price;
  });
  out["decimals"] = manifest.decimals;
  if (manifest.decimals_assumed) out["decimals_assumed"] = true;
}

api::Channel read_channel(Fields& fields, const std::vector<api::Pool>& pools) {
  api::Channel channel{.name = std::string(fields.text("name")),
                       .opens_at = fields.time("opens_at"),
                       .closes_at = fields.time("closes_at")};
  fields.each("runs", [&](Fields& run) {
    channel.seats.push_back({run.number<api::SeatNumber>("first"), run.number<uint32_t>("count")});
  });
  fields.each("standing", [&](Fields& share) {
    const auto pool = std::ranges::find(pools, share.text("pool"), &api::Pool::name);
    if (pool == pools.end()) throw Error(share.path_of("pool") + " is not among the pools");
    channel.standing.push_back(
        {static_cast<uint16_t>(pool - pools.begin()), share.number<uint32_t>("count")});
  });
  std::ranges::sort(channel.standing, {}, &api::Share::pool);
  return channel;
}

// With `whole` all its places, and otherwise how many seats it has.
void write_channels(Writer& out, const std::vector<api::Channel>& channels,
                    const std::vector<api::Pool>& pools, bool whole) {
  if (channels.empty()) return;
  out.objects("channels", channels, [&](Writer& item, const api::Channel& channel) {
    item["name"] = channel.name;
    if (whole) {
      item.objects("runs", channel.seats, [](Writer& inner, api::SeatRun run) {
        inner["first"] = run.first;
        inner["count"] = run.count;
      });
    } else {
      item["seats"] = api::count_of(channel.seats);
    }
    item.objects("standing", channel.standing, [&](Writer& inner, api::Share share) {
      inner["pool"] = pools[share.pool].name;
      inner["count"] = share.count;
    });
    if (channel.opens_at != 0) item["opens_at"] = time_text(channel.opens_at);
    if (channel.closes_at != 0) item["closes_at"] = time_text(channel.closes_at);
  });
}

}  // namespace

api::Terms read_terms(Fields& fields) {
  api::Terms terms;
  terms.max_per_buyer = fields.number_or("max_per_buyer", terms.max_per_buyer);
  terms.hold_ms = fields.number_or("hold_ms", terms.hold_ms);
  terms.max_hold_ms = fields.number_or("max_hold_ms", terms.max_hold_ms);
  terms.opens_at = fields.time("opens_at");
  terms.closes_at = fields.time("closes_at");
  return terms;
}

api::Manifest read_manifest(Fields& fields, std::set<std::string>& more_pools) {
  api::Manifest manifest;
  fields.each("tiers", [&](Fields& tier) {
    // Checked here because each row searches the tiers.
    if (manifest.tiers.size() == api::kMaxTiers) {
      throw Error("a manifest has at most " + std::to_string(api::kMaxTiers) + " tiers");
    }
    manifest.tiers.push_back({std::string(tier.text("name")), tier.number<api::Money>("price")});
  });
  fields.each("sections", [&](Fields& section) {
    manifest.sections.push_back({std::string(section.text("name")), {}});
    section.each("rows", [&](Fields& row) {
      manifest.sections.back().rows.push_back(
          {std::string(row.text("label")), read_tier(row, manifest.tiers), row.texts("seats")});
    });
  });
  fields.each("pools", [&](Fields& pool) {
    manifest.pools.push_back({std::string(pool.text("name")), read_tier(pool, manifest.tiers),
                              pool.number<uint32_t>("capacity")});
    if (pool.flag("more")) more_pools.insert(manifest.pools.back().name);
  });
  fields.each("channels", [&](Fields& channel) {
    // Checked here because each share searches the pools.
    if (manifest.pools.size() > api::kMaxPools)
      throw Error("a manifest has at most " + std::to_string(api::kMaxPools) + " pools");
    manifest.channels.push_back(read_channel(channel, manifest.pools));
  });
  manifest.decimals = fields.number_or("decimals", manifest.decimals);
  manifest.decimals_assumed =
      fields.flag("decimals_assumed") && manifest.decimals == api::kUsualDecimals;
  fields.object("terms", [&](Fields& terms) { manifest.terms = read_terms(terms); });
  return manifest;
}

void write_terms(Writer& out, const api::Terms& terms) {
  out["max_per_buyer"] = terms.max_per_buyer;
  out["hold_ms"] = terms.hold_ms;
  if (terms.max_hold_ms != 0) out["max_hold_ms"] = terms.max_hold_ms;
  if (terms.opens_at != 0) out["opens_at"] = time_text(terms.opens_at);
  if (terms.closes_at != 0) out["closes_at"] = time_text(terms.closes_at);
}

void write_manifest(Writer& out, const api::Manifest& manifest) {
  write_tiers(out, manifest);
  out.objects("sections", manifest.sections, [&](Writer& item, const api::Section& section) {
    item["name"] = section.name;
    item.objects("rows", section.rows, [&](Writer& inner, const api::Row& row) {
      inner["label"] = row.label;
      inner["tier"] = manifest.tiers[row.tier].name;
      inner.texts("seats", row.seats);
    });
  });
  const std::set<std::string> namesakes = compare::namesake_pools(manifest);
  out.objects("pools", manifest.pools, [&](Writer& item, const api::Pool& pool) {
    item["name"] = pool.name;
    item["tier"] = manifest.tiers[pool.tier].name;
    item["capacity"] = pool.capacity;
    if (namesakes.contains(pool.name)) item["more"] = true;
  });
  out.object("terms", [&](Writer& inner) { write_terms(inner, manifest.terms); });
  write_channels(out, manifest.channels, manifest.pools, true);
}

void write_summary(Object& out, const api::Manifest& manifest) {
  uint64_t seats = 0;
  uint64_t standing = 0;
  std::set<std::string_view> sections;
  for (const api::Section& section : manifest.sections) {
    sections.insert(section.name);
    for (const api::Row& row : section.rows) seats += row.seats.size();
  }
  for (const api::Pool& pool : manifest.pools) standing += pool.capacity;
  out["sections"] = sections.size();
  out["seats"] = seats;
  out["standing"] = standing;
  add_to(out, write_tiers, manifest);
  add_to(out, write_channels, manifest.channels, manifest.pools, false);
}

void write_difference(Object& out, const api::Difference& difference, const api::Manifest& event) {
  constexpr size_t kMostRowsShown = 1000;
  const api::Addition& addition = difference.addition;
  api::Manifest grown{.tiers = event.tiers, .pools = event.pools};
  extend(grown, {addition.tiers, {}, addition.pools, addition.grown});

  out["added_seats"] = difference.seats;
  out["added_standing"] = difference.standing;
  out["seats_already_there"] = difference.seats_present;
  out["of_which_listed_otherwise"] = difference.seats_differing;
  Array& rows = out["rows"].emplace_array();
  for (const api::Section& section : addition.sections) {
    for (const api::Row& row : section.rows) {
      if (rows.size() == kMostRowsShown) break;
      rows.push_back(Object{{"section", utf8_only(section.name)},
                            {"row", utf8_only(row.label)},
                            {"first", utf8_only(row.seats.front())},
                            {"last", utf8_only(row.seats.back())},
                            {"count", row.seats.size()},
                            {"tier", utf8_only(grown.tiers[row.tier].name)},
                            {"price", grown.tiers[row.tier].price}});
    }
  }
  Array& pools = out["pools"].emplace_array();
  for (size_t pool = 0; pool < grown.pools.size(); ++pool) {
    const uint32_t before = pool < event.pools.size() ? event.pools[pool].capacity : 0;
    const auto& [name, tier, capacity] = grown.pools[pool];
    if (capacity == before) continue;
    pools.push_back(Object{{"name", utf8_only(name)},
                           {"before", before},
                           {"capacity", capacity},
                           {"tier", utf8_only(grown.tiers[tier].name)},
                           {"price", grown.tiers[tier].price}});
  }
  add_to(out, write_channels, difference.channels, grown.pools, false);
}

void write_unlisted(Writer& out, const api::Unlisted& unlisted, const api::SeatIndex& event) {
  out["detail"] =
      "the file must list the whole venue, and lacks these places of the event; if a spreadsheet "
      "has changed their labels, write them as the event does; a file of only new places needs "
      "only_new (--only-new) and a dry run";
  out["seats_not_listed"] = unlisted.seats;
  out.objects("rows_not_listed", unlisted.first_runs, [&](Writer& item, api::SeatRun run) {
    const api::SeatLabel first = event.label_of(run.first);
    item["section"] = first.section;
    item["row"] = first.row;
    item["first"] = first.seat;
    item["last"] = event.label_of(run.first + run.count - 1).seat;
    item["count"] = run.count;
  });
  out.texts("pools_not_listed", unlisted.pools,
            [&](uint16_t pool) { return event.manifest().pools.at(pool).name; });
}

}  // namespace tessera::json
