// The memory that a gateway's connections share. docs/gateway.md adds it up.
#pragma once

#include "tessera/base/bytes.h"
#include "tessera/frontends/gateway/waiting_room.h"
#include "tessera/host/http/room.h"
#include "tessera/host/os/memory.h"

namespace tessera::gateway {

// Each kind of traffic has its own, so that stalled readers or uploads can't stop a sale.
struct Rooms {
  // Bodies and answers of sale writes: 1,500 at once with the largest payloads.
  static constexpr size_t kSalesBytes = 64 * kMiB;
  http::Room sales{kSalesBytes};
  // The same of operators' writes: the largest body, and a stadium beside it.
  http::Room uploads{80 * kMiB};
  // Answers to reads, on their way out: 250 different maps of a stadium.
  http::Room reads{64 * kMiB};
  // Replies to reads that wait to be written as JSON.
  http::Room backlog{32 * kMiB};
  // Pages of changes for streams. Without room, a stream goes on in small pages.
  http::Room feeds{32 * kMiB};
  // Requests for public maps, and their answers.
  http::Room crowd{64 * kMiB};
  // Items of batches and streams of HTTP/2: 32,000 at once, unless memory is short.
  const size_t calls_bytes = std::min(256 * kMiB, os::usable_memory_bytes() / 16);
  http::Room calls{calls_bytes};

  // Calls that wait for groups. It stands for whatever they could run out of: each counts its body
  // as a share of `sales`, or if that is more, its share of the connections or of `calls`.
  WaitingRoom waiting{kSalesBytes};
  std::atomic<size_t> connection_share = 0;
  // So that one group fills at most half of `calls`, of which reads get only three quarters.
  const size_t call_share = kSalesBytes * http::kCallBytes / calls_bytes * 3 / 2;
};

}  // namespace tessera::gateway
