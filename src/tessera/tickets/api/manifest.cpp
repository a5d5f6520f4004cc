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

// zstd's header of a skippable frame.
struct SkippableFrame {
  using RawEncoding = void;
  uint32_t magic = ZSTD_MAGIC_SKIPPABLE_START;
  uint32_t size = 0;
};

struct Notes {
  std::string currency;
  Origin origin;
};

// Whatever else follows the manifest gives no notes, and no error either: it never was one.
Notes notes_in(ByteView packed) {
  const size_t first = ZSTD_findFrameCompressedSize(packed.data(), packed.size());
  Reader reader(packed.subspan(std::min(first, packed.size())));
  SkippableFrame frame;
  Notes notes;
  const bool found = reader.get(frame, notes) && frame.magic == ZSTD_MAGIC_SKIPPABLE_START &&
                     notes.currency.size() <= kMaxLabelBytes;
  return found ? notes : Notes{};
}

// A byte of an encoding can take fifty in memory, so no list is read past its bound.
bool get_list(Reader& reader, auto& list, size_t& room, const auto& get_item) {
  uint64_t count = 0;
  if (!reader.get(count) || count > room) return false;
  room -= count;
  for (; count > 0; --count) {
    if (!get_item(list.emplace_back())) return false;
  }
  return true;
}

template <class T>
bool get_list(Reader& reader, std::vector<T>& list, size_t most) {
  return get_list(reader, list, most, [&](T& item) { return reader.get(item); });
}

bool get_sections(Reader& reader, std::vector<Section>& sections) {
  size_t room = kMaxSections;
  size_t rows = kMaxSeats;
  size_t seats = kMaxSeats;
  return get_list(reader, sections, room, [&](Section& section) {
    return reader.get(section.name) && get_list(reader, section.rows, rows, [&](Row& row) {
             return reader.get(row.label, row.tier) &&
                    get_list(reader, row.seats, seats,
                             [&](std::string& seat) { return reader.get(seat); });
           });
  });
}

bool get_channels(Reader& reader, std::vector<Channel>& channels) {
  size_t room = kMaxChannels;
  size_t runs = kMaxSeats;
  return get_list(reader, channels, room, [&](Channel& channel) {
    return reader.get(channel.name) &&
           get_list(reader, channel.seats, runs, [&](SeatRun& run) { return reader.get(run); }) &&
           get_list(reader, channel.standing, kMaxPools) &&
           reader.get(channel.opens_at, channel.closes_at);
  });
}

// Codes decide where both have one, and otherwise signs.
bool may_be_one_currency(std::string_view one, std::string_view other) {
  const size_t one_space = one.find(' ');
  const size_t other_space = other.find(' ');
  if (one_space != std::string_view::npos && other_space != std::string_view::npos)
    return one.substr(0, one_space) == other.substr(0, other_space);
  return one.empty() || other.empty() || one.substr(one_space + 1) == other.substr(other_space + 1);
}

}  // namespace

Digest manifest_digest(const Manifest& manifest) { return digest_of(content_of(manifest)); }

Checksum manifest_checksum(const Manifest& manifest) { return checksum_of(content_of(manifest)); }

bool are_of_one_file(const Reading& one, const Reading& other) {
  const bool are_files = one.origin != Origin{} && other.origin != Origin{};
  if (are_files && one.origin.source == other.origin.source) return true;
  if (!may_be_one_currency(one.currency, other.currency)) return false;
  const auto stands_in = [](const Reading& reading) {
    return reading.origin.is_read_otherwise && reading.digest == reading.origin.previous_reading;
  };
  if (are_files) return one.digest == other.digest && !stands_in(one) && !stands_in(other);
  return one.digest == other.digest || one.digest == other.origin.previous_reading ||
         other.digest == one.origin.previous_reading;
}

Origin origin_of_older(const Manifest& reading, const Manifest& today, const Origin& origin) {
  if (origin == Origin{}) return origin;
  const bool has_other_runs = reading.sections != today.sections;
  return {origin.source, manifest_digest(reading), origin.is_read_otherwise || has_other_runs};
}

Reading reading_of(Digest digest, ByteView packed) {
  Notes notes = notes_in(packed);
  return {digest, notes.origin, std::move(notes.currency)};
}

Bytes pack(const Manifest& manifest, const Origin& origin) {
  Bytes plain = encode(kManifestVersion);
  append(plain, content_of(manifest, /*with_usual_decimals=*/!manifest.decimals_assumed));
  // Without channels, the lack of the decimals says it.
  if (manifest.decimals_assumed && !manifest.channels.empty()) Writer(plain).put(true);
  Bytes packed(ZSTD_compressBound(plain.size()));
  const size_t size =
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), ZSTD_CLEVEL_DEFAULT);
  TESSERA_CHECK(!ZSTD_isError(size));
  packed.resize(size);
  if (!manifest.currency.empty() || origin != Origin{}) {
    const Bytes notes = encode(Notes{manifest.currency, origin});
    Writer(packed).put(SkippableFrame{.size = static_cast<uint32_t>(notes.size())});
    append(packed, notes);
  }
  return copy_of(packed);
}

uint64_t unpacked_size(ByteView packed) {
  return ZSTD_getFrameContentSize(packed.data(), packed.size());
}

std::optional<Manifest> unpack(ByteView packed, size_t most) {
  const uint64_t size = unpacked_size(packed);
  if (size > most) return std::nullopt;
  Bytes plain(size);
  if (ZSTD_decompress(plain.data(), size, packed.data(), packed.size()) != size) {
    return std::nullopt;
  }
  Reader reader(plain);
  uint8_t version = 0;
  Manifest manifest;
  if (!reader.get(version) || version != kManifestVersion ||
      !get_list(reader, manifest.tiers, kMaxTiers) || !get_sections(reader, manifest.sections) ||
      !get_list(reader, manifest.pools, kMaxPools) || !reader.get(manifest.terms)) {
    return std::nullopt;
  }
  manifest.currency = notes_in(packed).currency;
  manifest.decimals_assumed = reader.done();
  const auto ends_with = [&](auto& field) { return reader.get(field) && reader.done(); };
  if (reader.done() || ends_with(manifest.decimals)) return manifest;
  if (get_channels(reader, manifest.channels) &&
      (reader.done() || ends_with(manifest.decimals_assumed))) {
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
