#include "tessera/tickets/inventory/layout.h"

#include <numeric>

#include "tessera/base/codec.h"

namespace tessera::inventory {
namespace {

void add_row(Layout& layout, uint16_t section, const api::Row& row) {
  std::vector<Strip>& strips = layout.strips;
  const uint32_t length = row.seats.size();
  const bool fits = !strips.empty() && strips.back().section == section &&
                    strips.back().tier == row.tier && strips.back().count + length <= kStripSeats;
  for (uint32_t done = 0; done < length; done += kStripSeats) {
    if (!fits) strips.push_back({.first = layout.seat_count, .section = section, .tier = row.tier});
    Strip& strip = strips.back();
    const uint32_t count = std::min(length - done, kStripSeats);
    strip.joins |= bits_of(strip.count, count);
    if (done == 0) strip.joins &= ~bits_of(strip.count, 1);
    strip.count += count;
    layout.seat_count += count;
    while (layout.strip_near.size() * Layout::kNearSeats < layout.seat_count) {
      layout.strip_near.push_back(strips.size() - 1);
    }
  }
  Writer(layout.parts[section].rows).put(row.label, length);
  layout.unsold.total.free += length;
  layout.unsold.sections[section].free += length;
  layout.unsold.tiers[row.tier].free += length;
}

}  // namespace

Layout::Layout(const api::Manifest& manifest, ByteView packed_manifest)
    : channels(manifest.channels),
      digest(manifest_digest(manifest)),
      packed(copy_of(packed_manifest)) {
  Revision first{.terms = manifest.terms};
  for (const api::Tier& tier : manifest.tiers) first.prices.push_back(tier.price);
  revisions = std::make_shared<const Revisions>(1, std::move(first));

  std::vector<std::string_view> tier_names;
  for (const api::Tier& tier : manifest.tiers) tier_names.push_back(tier.name);
  seating = digest_of(encode(manifest.sections, tier_names));

  absl::flat_hash_map<std::string_view, uint16_t> last_parts;
  for (const api::Section& section : manifest.sections) {
    const uint16_t number = parts.size();
    uint16_t& last = last_parts.try_emplace(section.name, number).first->second;
    parts.push_back({last == number ? number : parts[last].first});
    if (last != number) parts[std::exchange(last, number)].next = number;
  }
  is_plain = last_parts.size() == parts.size() && channels.empty() &&
             manifest.decimals == api::kUsualDecimals;
  if (!manifest.decimals_assumed) decimals = manifest.decimals;
  unsold.tiers.resize(manifest.tiers.size());
  unsold.sections.resize(manifest.sections.size());

  for (size_t section = 0; section < manifest.sections.size(); ++section) {
    section_starts.push_back(strips.size());
    for (const api::Row& row : manifest.sections[section].rows) add_row(*this, section, row);
  }
  section_starts.push_back(strips.size());

  for (const api::Pool& pool : manifest.pools) {
    pool_tiers.push_back(pool.tier);
    unsold.pools.push_back({.free = pool.capacity});
    unsold.tiers[pool.tier].free += pool.capacity;
    unsold.total.free += pool.capacity;
  }

  by_tier.resize(strips.size());
  std::iota(by_tier.begin(), by_tier.end(), 0);
  std::stable_sort(by_tier.begin(), by_tier.end(),
                   [&](uint32_t a, uint32_t b) { return strips[a].tier < strips[b].tier; });
  for (uint32_t rank = 0; rank < by_tier.size(); ++rank) strips[by_tier[rank]].tier_rank = rank;
}

bool Layout::repeats(const Layout& first, uint8_t format) const {
  if (format < api::kOriginFormat) return digest == first.digest;
  return api::are_of_one_file(api::reading_of(digest, packed),
                              api::reading_of(first.digest, first.packed));
}

bool Layout::has(const api::Places& places) const {
  if (places.standing.count > 0 && places.standing.pool >= pool_tiers.size()) return false;
  return places.seats.empty() ||
         places.seats.back().first + places.seats.back().count <= seat_count;
}

std::optional<api::SeatRuns> Layout::seats_of(const std::vector<api::Area>& areas) const {
  // By the section's first part and then the row, whether it has been found.
  absl::flat_hash_map<uint16_t, absl::flat_hash_map<std::string_view, bool>> wanted;
  size_t missing = 0;
  for (const api::Area& area : areas) {
    if (area.section >= parts.size()) return std::nullopt;
    const bool is_new = wanted[parts[area.section].first].emplace(area.row, false).second;
    missing += is_new && !area.row.empty() ? 1 : 0;
  }
  api::SeatRuns seats;
  for (size_t section = 0; section < parts.size() && !wanted.empty(); ++section) {
    const auto named = wanted.find(parts[section].first);
    if (named == wanted.end()) continue;
    const bool whole = named->second.contains("");
    Reader rows(parts[section].rows);
    std::string_view label;
    api::SeatRun run{strips[section_starts[section]].first};
    for (; !rows.done() && rows.get(label, run.count); run.first += run.count) {
      const auto row = named->second.find(label);
      if (row != named->second.end() && !std::exchange(row->second, true)) --missing;
      if (whole || row != named->second.end()) append_run(seats, run);
    }
  }
  return missing == 0 ? std::optional(std::move(seats)) : std::nullopt;
}

api::Money Layout::price_of(const api::Places& places, const Revision& revision) const {
  const std::vector<api::Money>& prices = revision.prices;
  api::Money total = 0;
  for_each_piece(places.seats, [&](uint32_t strip, api::SeatRun piece) {
    total += prices[strips[strip].tier] * piece.count;
  });
  if (places.standing.count > 0) {
    total += prices[pool_tiers[places.standing.pool]] * places.standing.count;
  }
  return total;
}

std::shared_ptr<const Layout> Layouts::get(ByteView packed_manifest, bool stored) {
  const Digest digest = digest_of(packed_manifest);
  std::unique_lock lock(mutex_);
  if (by_digest_.size() >= sweep_at_) {
    absl::erase_if(by_digest_, [](const auto& item) { return item.second.expired(); });
    sweep_at_ = 2 * by_digest_.size() + 1;
  }
  if (std::shared_ptr<const Layout> known = by_digest_[digest.words].lock()) return known;
  lock.unlock();

  const std::optional<api::Manifest> manifest =
      api::unpack(packed_manifest, api::kMaxManifestBytes);
  if (!manifest || (!stored && !validate_content(*manifest).empty())) return nullptr;
  auto layout = std::make_shared<const Layout>(*manifest, packed_manifest);
  lock.lock();
  std::weak_ptr<const Layout>& shared = by_digest_[digest.words];
  if (std::shared_ptr<const Layout> known = shared.lock()) return known;
  shared = layout;
  return layout;
}

}  // namespace tessera::inventory
