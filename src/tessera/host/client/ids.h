#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "tessera/base/prefetch.h"
#include "tessera/host/os/random.h"
#include "tessera/replication/wire/request.h"

namespace tessera::client {

// Gives the calls that arrive together one number from the kernel.
class Burst {
 public:
  // For a call that has just arrived.
  uint64_t draw(Instant now);
  // Later calls may have arrived in a copy of this process, so they need a new draw.
  void end() { drawn_ = Instant::min(); }

 private:
  uint64_t draw_ = 0;
  Instant drawn_ = Instant::min();
};

// Makes request IDs that no copy of this process makes. See replication/wire/strand.h.
class Ids {
 public:
  // As Options::uid.
  explicit Ids(std::optional<Uid> given) : given_(given) {}

  void prefetch(uint64_t event) const { prefetch_key(events_, event); }
  RequestId with_draw(uint64_t event, uint64_t drawn, Instant now);
  // An entry of this format has answered a call to the event. Returns whether that was news.
  bool on_answer(uint64_t event, uint8_t format);

 private:
  struct Event {
    uint64_t strand = 0;
    uint64_t count = 0;
    Instant last_call;
    Duration usual_gap = 1s;  // Between its calls.
    bool knows_strands = false;
  };

  Event& find_or_add(uint64_t event);

  std::optional<Uid> given_;
  Instant last_call_;
  size_t kept_events_ = 0;      // When the quiet ones were last forgotten.
  uint64_t keys_ = os::draw();  // It counts them from a random start.
  absl::flat_hash_map<uint64_t, Event> events_;
};

// The same for any threads. No poll ends their bursts, so each call has a draw of its own.
class SharedIds {
 public:
  RequestId next(uint64_t event, Instant now);
  void on_answer(uint64_t event, uint8_t format);

 private:
  std::mutex mutex_;
  Ids ids_{std::nullopt};
};

}  // namespace tessera::client
