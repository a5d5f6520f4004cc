#include "tessera/host/client/request.h"

#include <algorithm>
#include <array>

#include "tessera/base/check.h"
#include "tessera/base/codec.h"

namespace tessera::client {

RequestId id_from_key(std::string_view key) {
  const Digest digest = digest_of(bytes_of(key));
  return {.client = {digest.words[0], digest.words[1]}, .counter = 0};
}

RequestId id_in_catalogue(api::EventId event, RequestId id) {
  return id_from_key(text_of(encode(event, id)));
}

PackedEvent pack_event(NewEvent event) {
  PackedEvent packed{.reserve = {.name = std::move(event.name),
                                 .manifest = api::manifest_checksum(event.manifest),
                                 .expected_demand = event.expected_demand,
                                 .group = event.group,
                                 .digest = api::manifest_digest(event.manifest),
                                 .origin = event.origin},
                     .create = {api::pack(event.manifest, event.origin)},
                     .timeout = event.timeout,
                     .id = event.id};
  packed.reserve.is_series = event.is_series;
  packed.reserve.series = event.series;
  if (!event.manifest.decimals_assumed) packed.decimals = event.manifest.decimals;
  for (api::Manifest& reading : event.older_readings) {
    const api::Origin origin = api::origin_of_older(reading, event.manifest, event.origin);
    packed.older_readings.push_back(pack_event({.manifest = std::move(reading), .origin = origin}));
  }
  if (api::Manifest& manifest = event.manifest;
      manifest.decimals != api::kUsualDecimals && manifest.channels.empty()) {
    manifest.decimals = api::kUsualDecimals;
    manifest.decimals_assumed = true;
    packed.without_decimals = {
        api::manifest_checksum(manifest),
        {api::pack(manifest, api::origin_of_older(manifest, manifest, event.origin))}};
  }
  return packed;
}

bool is_repeat_of(const PackedEvent& event, const api::EventEntry& entry) {
  const auto made_it = [&](const PackedEvent& reading) {
    return reading.reserve.manifest == entry.manifest;
  };
  return !entry.retired && (made_it(event) || std::ranges::any_of(event.older_readings, made_it));
}

api::Command asking_if_repeated(const PackedEvent& event) {
  const api::ReserveEvent& own = event.reserve;
  return api::ReserveEvent{
      .name = own.name, .manifest = own.manifest, .digest = own.digest, .origin = own.origin};
}

std::string_view name_of(Outcome outcome) {
  constexpr std::array kNames{"done", "not_done", "unknown"};
  return kNames.at(static_cast<size_t>(outcome));
}

std::string_view name_of(Cause cause) {
  constexpr std::array kNames{"answered", "rejected", "shed", "timed_out", "closed"};
  return kNames.at(static_cast<size_t>(cause));
}

}  // namespace tessera::client
