#include "tessera/tickets/api/manifest.h"

#include <zstd.h>

#include "tessera/base/check.h"
#include "tessera/base/codec.h"

namespace tessera::api {
namespace {

constexpr uint8_t kManifestVersion = 1;

// The decimals and the channels come last, and only if they are needed, so that a manifest that is
// stored without them keeps its identity.
Bytes content_of(const Manifest& manifest, bool with_usual_decimals = false) {
  Bytes content = encode(manifest.tiers, manifest.sections, manifest.pools, manifest.terms);
  if (!manifest.channels.empty()) {
    Writer(content).put(manifest.decimals, manifest.channels);
  } else if (with_usual_decimals || manifest.decimals != kUsualDecimals) {
    Writer(content).put(manifest.decimals);
  }
  return content;
}

}  // namespace

Digest manifest_digest(const Manifest& manifest) { return digest_of(content_of(manifest)); }

Checksum manifest_checksum(const Manifest& manifest) { return checksum_of(content_of(manifest)); }

Bytes pack(const Manifest& manifest) {
  Bytes plain = encode(kManifestVersion);
  append(plain, content_of(manifest, /*with_usual_decimals=*/!manifest.decimals_assumed));
  // Without channels, the lack of the decimals says it.
  if (manifest.decimals_assumed && !manifest.channels.empty()) Writer(plain).put(true);
  Bytes packed(ZSTD_compressBound(plain.size()));
  const size_t size =
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), ZSTD_CLEVEL_DEFAULT);
  TESSERA_CHECK(!ZSTD_isError(size));
  return copy_of(ByteView(packed).first(size));
}

std::optional<Manifest> unpack(ByteView packed, size_t most) {
  // The codes for an unknown size and for a bad frame are both above the bound.
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > most) return std::nullopt;
  Bytes plain(size);
  if (ZSTD_decompress(plain.data(), size, packed.data(), packed.size()) != size) {
    return std::nullopt;
  }
  Reader reader(plain);
  uint8_t version = 0;
  Manifest manifest;
  if (!reader.get(version) || version != kManifestVersion ||
      !reader.get(manifest.tiers, manifest.sections, manifest.pools, manifest.terms)) {
    return std::nullopt;
  }
  manifest.decimals_assumed = reader.done();
  const auto ends_with = [&](auto& field) { return reader.get(field) && reader.done(); };
  if (reader.done() || ends_with(manifest.decimals) || ends_with(manifest.channels) ||
      ends_with(manifest.decimals_assumed)) {
    return manifest;
  }
  return std::nullopt;
}

Manifest grid_manifest(uint32_t sections, uint32_t rows, uint32_t seats_per_row, uint32_t standing,
                       Money price) {
  Row row;
  for (uint32_t i = 1; i <= seats_per_row; ++i) row.seats.push_back(std::to_string(i));
  Section section;
  for (uint32_t i = 1; i <= rows; ++i) {
    row.label = std::to_string(i);
    section.rows.push_back(row);
  }
  Manifest manifest{.tiers = {{"standard", price}}};
  for (uint32_t i = 1; i <= sections; ++i) {
    section.name = std::to_string(i).insert(0, 1, 'S');
    manifest.sections.push_back(section);
  }
  if (standing > 0) manifest.pools.push_back({"floor", 0, standing});
  return manifest;
}

}  // namespace tessera::api
