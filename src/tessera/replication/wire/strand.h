// Request IDs that are random, and yet stored as cheaply as counted ones. See docs/state.md.
//
// Such an ID's `client` is a strand and a draw. Its result is filed under the strand and the
// counter alone, so a strand's results fill pages however often the draw changes. Copies of a
// process count along the same strand, and their draws tell their requests apart.
#pragma once

#include "tessera/replication/wire/request.h"

namespace tessera::wire {

// The first log format that knows strands.
constexpr uint8_t kStrandFormat = 4;
// The upper half of every strand. Any other ID is filed under its whole `client`.
constexpr uint64_t kStrandMark = 0xd7a3'5c91;
// A client then draws another strand, so that copies of it soon stop taking each other's places.
constexpr uint32_t kStrandLength = 4095;

// Only the lower half of `number` counts.
constexpr RequestId id_on_strand(uint64_t number, uint64_t draw, uint32_t counter) {
  return {{kStrandMark << 32 | static_cast<uint32_t>(number), draw}, counter};
}

constexpr bool is_on_strand(const RequestId& id) {
  return id.client.high >> 32 == kStrandMark && id.counter - 1 < UINT32_MAX;
}
constexpr bool is_on_strand(const Request& request) {
  return is_on_strand(request.id) && request.format >= kStrandFormat;
}

constexpr Uid strand_of(const RequestId& id) { return {id.client.high}; }
constexpr uint64_t draw_of(const RequestId& id) { return id.client.low; }

// The free-form key under which it is filed if another draw has its place on the strand.
constexpr Uid key_off_strand(const RequestId& id) {
  return {id.client.high ^ id.counter << 32, id.client.low};
}

}  // namespace tessera::wire
