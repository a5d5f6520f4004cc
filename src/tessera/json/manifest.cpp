#include "tessera/json/manifest.h"

#include <algorithm>

#include "tessera/json/build.h"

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

void write_tiers(Object& out, const api::Manifest& manifest) {
  put_objects(out, "tiers", manifest.tiers, [](Object& item, const api::Tier& tier) {
    item["name"] = utf8_only(tier.name);
    item["price"] = tier.price;
  });
  out["decimals"] = manifest.decimals;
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

api::Manifest read_manifest(Fields& fields) {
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
  });
  manifest.decimals = fields.number_or("decimals", manifest.decimals);
  fields.object("terms", [&](Fields& terms) { manifest.terms = read_terms(terms); });
  return manifest;
}

void write_terms(Object& out, const api::Terms& terms) {
  out["max_per_buyer"] = terms.max_per_buyer;
  out["hold_ms"] = terms.hold_ms;
  if (terms.max_hold_ms != 0) out["max_hold_ms"] = terms.max_hold_ms;
  if (terms.opens_at != 0) out["opens_at"] = time_text(terms.opens_at);
  if (terms.closes_at != 0) out["closes_at"] = time_text(terms.closes_at);
}

void write_manifest(Object& out, const api::Manifest& manifest) {
  write_tiers(out, manifest);
  put_objects(out, "sections", manifest.sections, [&](Object& item, const api::Section& section) {
    item["name"] = utf8_only(section.name);
    put_objects(item, "rows", section.rows, [&](Object& inner, const api::Row& row) {
      inner["label"] = utf8_only(row.label);
      inner["tier"] = utf8_only(manifest.tiers[row.tier].name);
      Array& seats = inner["seats"].emplace_array();
      seats.reserve(row.seats.size());
      for (const std::string& seat : row.seats) seats.emplace_back(utf8_only(seat));
    });
  });
  put_objects(out, "pools", manifest.pools, [&](Object& item, const api::Pool& pool) {
    item["name"] = utf8_only(pool.name);
    item["tier"] = utf8_only(manifest.tiers[pool.tier].name);
    item["capacity"] = pool.capacity;
  });
  write_terms(out["terms"].emplace_object(), manifest.terms);
}

void write_summary(Object& out, const api::Manifest& manifest) {
  uint64_t seats = 0;
  uint64_t standing = 0;
  for (const api::Section& section : manifest.sections) {
    for (const api::Row& row : section.rows) seats += row.seats.size();
  }
  for (const api::Pool& pool : manifest.pools) standing += pool.capacity;
  out["sections"] = manifest.sections.size();
  out["seats"] = seats;
  out["standing"] = standing;
  write_tiers(out, manifest);
}

}  // namespace tessera::json
