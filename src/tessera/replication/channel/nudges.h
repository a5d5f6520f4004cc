#pragma once

#include "tessera/replication/channel/credit.h"
#include "tessera/replication/channel/flight.h"
#include "tessera/replication/channel/route.h"

namespace tessera::channel {

// Makes good a lost datagram within a round trip or two. As soon as an answer is later than nearly
// all have lately been, the client sends a nudge: one small question about that body. A few more
// follow at doubling gaps, each by another path if there is one.
//
// Only answers pay for nudges. So a group that is late for everybody gets few of them, and its
// clients fall back on their slow probes.
class Nudges {
 public:
  Nudges(FlightMap& flights, Route& route, const Credit& credit, const Timing& timing,
         Traffic& traffic)
      : flights_(flights), route_(route), credit_(credit), timing_(timing), traffic_(traffic) {}

  void hear(const wire::Feedback& feedback);
  void on_sent(Flight& flight, Instant now);
  // A piece of its answer has come, and calls are still open.
  void on_piece(Flight& flight, Instant now);
  void on_ended(Flight& flight, bool answered);
  // Its relay lacks it. Sends it again at once, if a nudge has found that out for the first time.
  [[nodiscard]] bool resubmit(Flight& flight, Instant now);

  [[nodiscard]] Instant due() const;
  void send_due(Instant now);
  // Relays answer nearly all within this, by their own word.
  [[nodiscard]] Duration relay_wait() const { return relay_wait_; }

 private:
  void set_due(Flight& flight, Instant due);
  void nudge(uint64_t sequence, Flight& flight, Instant now);
  // Returns whether the flight has gone to another relay.
  bool leave_silent_relay(Flight& flight, Instant now);
  void submit_again(Flight& flight, Instant now);

  FlightMap& flights_;
  Route& route_;
  const Credit& credit_;
  const Timing& timing_;
  Traffic& traffic_;
  Instant earliest_ = kNever;  // Of any flight.
  double saved_ = 0;           // In nudges.
  Instant faded_at_;
  Instant free_at_ = Instant::min();
  Duration relay_wait_{};
};

}  // namespace tessera::channel
