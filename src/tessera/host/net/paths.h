// How large a datagram the path to each peer or caller carries. See docs/sealing.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <random>

#include "tessera/base/time.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::net {

// Padded to `bytes` on the way out. The receiver echoes it without the padding.
struct PathProbe {
  using Growable = void;
  uint32_t ip = 0;     // Names the path, since the echo may come from another address.
  uint64_t check = 0;  // Its lowest 16 bits are the path's port.
  uint32_t round = 0;
  uint32_t bytes = 0;
};

// A path is taken to carry what its route does, and that is checked with probes while large
// datagrams use it. It needs no ICMP, and no timer: a round's probes go largest first, so the echo
// of its last and smallest shows that the others have had their chance.
//
// Each port has its own path, since several machines may share an address through NAT. Port 0
// stands for all the ports of one machine.
class Paths {
 public:
  // Every IPv4 path carries this.
  static constexpr uint32_t kFloorBytes = 576 - 28;

  using RouteBytes = std::function<size_t(uint32_t ip)>;
  using SendProbe = absl::FunctionRef<void(const PathProbe&)>;

  // `seed` must differ from run to run, so that an old echo proves nothing.
  Paths(RouteBytes route_bytes, uint64_t seed)
      : route_bytes_(std::move(route_bytes)), last_check_(seed), random_(seed) {}

  // The largest datagram to send there.
  size_t limit(Address to) { return find(to).limit; }
  // Call after sending a datagram of more than kFloorBytes. A path `between_replicas` is checked
  // often however little it carries: there are few, and one that narrows can stop the whole group.
  void on_sent(Address to, size_t bytes, Instant now, SendProbe send,
               bool between_replicas = false);
  void on_echo(const PathProbe& echo, Instant now, SendProbe send);
  // The kernel has refused a datagram as too large for the route.
  void on_refused(Address to);

  // Grows whenever a limit changes.
  [[nodiscard]] uint64_t changes() const { return changes_; }

 private:
  struct Check {
    uint64_t id = 0;
    uint32_t wanted = 0;  // An echo of this size ends it. Zero once it has ended.
    uint32_t best = 0;
    uint32_t round = 0;
    uint32_t doubts = 0;  // Rounds in which only smaller probes came through.
    Duration patience{};
  };
  struct Path {
    uint32_t route = 0;
    uint32_t limit = 0;
    uint32_t proven = 0;
    uint32_t sent = 0;  // Large datagrams since the last probe.
    Instant probed;
    Instant check_at = kNever;  // Once one is due.
    Check check;
  };

  // What was last found of any path to an address. A new port there starts from it.
  struct Host {
    uint32_t route = 0;
    uint32_t limit = UINT32_MAX;
  };

  Path& find(Address to);
  void set_limit(uint32_t ip, Path& path, uint32_t bytes);
  void read_route(uint32_t ip, Path& path);
  static void send_round(uint32_t ip, Path& path, Instant now, SendProbe send);

  RouteBytes route_bytes_;
  absl::flat_hash_map<uint64_t, Path> paths_;
  absl::flat_hash_map<uint32_t, Host> hosts_;
  uint64_t last_check_;
  std::minstd_rand random_;
  uint64_t changes_ = 0;
};

}  // namespace tessera::net
