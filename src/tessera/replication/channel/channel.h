// A client's side of the protocol, for one group. Like a replica it has no sockets or clocks.
#pragma once

#include <memory>

#include "tessera/replication/channel/call.h"
#include "tessera/replication/channel/traffic.h"
#include "tessera/replication/ports/directory.h"
#include "tessera/replication/ports/network.h"
#include "tessera/replication/ports/settings.h"

namespace tessera::channel {

struct Identity {
  Run run;                       // Also seeds the channel's randomness.
  Uid client;                    // The `client` of most request IDs. Others cost 16 bytes more.
  KeyKind key = KeyKind::kSale;  // kSale or kOperator.
  uint8_t windows = 1;           // It may have as much under way as this many other clients.
};

// One thread drives it. Each turn: any submits and datagrams, then poll.
class Channel {
 public:
  Channel(const Identity& identity, const Settings& settings, size_t replicas, Directory& directory,
          Network& network);
  ~Channel();

  void submit(Call&& call, Instant now);
  void on_datagram(const Datagram& datagram, Instant now);
  // Sends what is due. Returns when to poll again if nothing happens, or kNever when idle.
  // A client of many groups polls them all in each turn, so this costs nothing until then.
  Instant poll(Instant now) { return now < due_ ? due_ : take_turn(now); }
  // Has the next poll end the calls in these scopes with kTimedOut.
  void expire(const std::function<bool(uint64_t scope)>& chosen);
  // Ends every open call with kClosed.
  void close();
  // Whether a copy of this process has used its run, or the run has no numbers left. Answers stay
  // right if it goes on, but may come late or never.
  [[nodiscard]] bool needs_new_run() const;
  // Its open calls go again in new bodies, under the IDs that they have.
  void start_new_run(Run run);
  // The group has been recovered, so its log may have gone back, and its members with it.
  void forget_members();

  [[nodiscard]] const Traffic& traffic() const;

 private:
  struct Parts;

  Instant take_turn(Instant now);
  // For whatever may give the next poll something to do.
  Parts& stir() {
    due_ = Instant::min();
    return *parts_;
  }

  std::unique_ptr<Parts> parts_;
  Instant due_ = Instant::min();
};

}  // namespace tessera::channel
