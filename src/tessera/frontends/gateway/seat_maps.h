// Reads of whole seat maps, which are thousands of times the size of a hold's answer.
#pragma once

#include <deque>
#include <map>

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

// One thread's readers. It spaces its reads out, so that they can't hold up the sale, and all who
// wait for one event share a read and its answer. A call shares only a read that is sent after it
// came, so its map is as fresh as one of its own.
class SeatMaps {
 public:
  // The pause after a read, for each seat of the event: 4 ms for the largest.
  static constexpr std::chrono::nanoseconds kPausePerSeat{16};

  SeatMaps(Station& station, Senders& senders);

  // The call must have its event.
  void serve(const SharedCall& call, std::string channel);
  // For a caller that makes its own use of the read. The reader must keep the call.
  using Reader = std::function<void(const client::Reply&)>;
  void read(const Call& call, Reader reader);

 private:
  using Map = std::pair<api::EventId, std::string>;  // With its channel.

  struct Waiting {
    size_t seats = 0;
    std::vector<SharedCall> calls;
    std::vector<Reader> readers;
    std::vector<const http::Exchange*> callers;  // Of both.
  };

  Waiting& wait_for(const Call& call, std::string channel);
  void read_due();

  std::unique_ptr<http::Alarm> alarm_;
  Instant next_read_;
  // Both are bounded by the connections.
  std::deque<Map> turns_;
  std::map<Map, Waiting> waiting_;
  Backend backend_;
};

void serve_seat_map(const SharedCall& call);

}  // namespace tessera::gateway
