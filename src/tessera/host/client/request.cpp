#include "tessera/host/client/request.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "tessera/base/check.h"
#include "tessera/base/codec.h"
#include "tessera/replication/wire/strand.h"

namespace tessera::client {
namespace {

// "tessera:CLIENT:COUNTER". Each ID has one spelling, so that keys which differ stay apart.
std::optional<RequestId> read_counted_key(std::string_view key) {
  constexpr std::string_view kPrefix = "tessera:";
  constexpr size_t kDigits = 2 * sizeof(uint64_t);
  constexpr uint64_t kCounterEnd = uint64_t{1} << 53;
  if (!key.starts_with(kPrefix) || key.size() < kPrefix.size() + 2 * kDigits + 2)
    return std::nullopt;
  RequestId id;
  const char* client = &key[kPrefix.size()];
  std::from_chars(client, client + kDigits, id.client.high, 16);
  std::from_chars(client + kDigits, client + 2 * kDigits, id.client.low, 16);
  std::from_chars(client + 2 * kDigits + 1, key.data() + key.size(), id.counter);
  std::array<char, 64> text;
  const char* end = fmt::format_to(text.data(), FMT_COMPILE("tessera:{:016x}{:016x}:{}"),
                                   id.client.high, id.client.low, id.counter);
  const bool counted = key == std::string_view(text.data(), end) && id.client != Uid{} &&
                       id.counter > 0 && id.counter < kCounterEnd;
  // Format 4 would take such a client's earlier results for a strand's, and run a retry again.
  const bool names_a_strand = wire::is_on_strand(id) && id.client == wire::strand_of(id);
  return counted && !names_a_strand ? std::optional(id) : std::nullopt;
}

RequestId hashed_id(ByteView key) {
  const Digest digest = digest_of(key);
  return {.client = {digest.words[0], digest.words[1]}, .counter = 0};
}

}  // namespace

RequestId id_from_key(std::string_view key) {
  const std::optional<RequestId> counted = read_counted_key(key);
  return counted ? *counted : hashed_id(bytes_of(key));
}

RequestId id_in_catalogue(api::EventId event, RequestId id) { return hashed_id(encode(event, id)); }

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
