#include "tessera/host/net/paths.h"

#include <algorithm>
#include <array>

#include "tessera/host/net/socket.h"

namespace tessera::net {
namespace {

// What the usual MTUs carry: jumbo frames, Ethernet, and both inside the common tunnels.
constexpr std::array<uint32_t, 11> kRungs{32768, 16384, 8972, 8868, 4048, 1472,
                                          1422,  1392,  1332, 1252, 1200};
// With 1% loss, a sound path is taken for a narrow one once in 10^8 checks.
constexpr uint32_t kDoubtsToNarrow = 4;
// A path is checked again once the large datagrams since its last check, times the time, come to
// this. So a busy path that narrows is soon found, and a quiet one costs few probes.
constexpr Duration kCheckProduct = 1024s;
constexpr Duration kLeastCheckGap = 1s;
// A check that is due waits at random. When a rush begins, or clients have started together, their
// checks would otherwise come all at once.
constexpr Duration kSpread = 300ms;
// A first datagram of more does not wait: many paths lose it, and thin clients send none.
constexpr uint32_t kEthernetBytes = 1472;
// Longer than the gap between two tries of a datagram that does not get through.
constexpr Duration kLull = 5s;
// For a round that gets no echo at all, as from a host that is down.
constexpr Duration kFirstPatience = 200ms;
constexpr Duration kLongestPatience = 2s;
// Past this many paths, those of single ports are forgotten and found again.
constexpr size_t kMaxPaths = 65536;

}  // namespace

Paths::Path& Paths::find(Address to) {
  const uint64_t key = key_of(to);
  if (const auto known = paths_.find(key); known != paths_.end()) return known->second;
  if (paths_.size() >= kMaxPaths)
    absl::erase_if(paths_,
                   [](const auto& entry) { return static_cast<uint16_t>(entry.first) != 0; });
  if (hosts_.size() >= kMaxPaths) hosts_.clear();
  const Host host = hosts_[to.ip];
  Path& path = paths_[key] = {.route = host.route, .limit = host.limit};
  if (path.route == 0) read_route(to.ip, path);
  return path;
}

void Paths::set_limit(uint32_t ip, Path& path, uint32_t bytes) {
  if (std::exchange(path.limit, bytes) == bytes) return;
  hosts_[ip] = {path.route, bytes};
  ++changes_;
}

void Paths::on_refused(Address to) {
  for (const uint16_t port : {uint16_t{0}, to.port}) {
    if (const auto known = paths_.find(key_of({to.ip, port})); known != paths_.end())
      read_route(to.ip, known->second);
  }
}

// The route also knows what ICMP has said of the path.
void Paths::read_route(uint32_t ip, Path& path) {
  path.route = std::max<uint32_t>(route_bytes_(ip), kFloorBytes);
  set_limit(ip, path, std::min(path.limit, path.route));
  path.check.wanted = std::min(path.check.wanted, path.limit);
}

void Paths::on_sent(Address to, size_t bytes, Instant now, SendProbe send, bool between_replicas) {
  Path& path = find(to);
  Check& check = path.check;
  const Duration since = now - path.probed;
  ++path.sent;
  if (check.wanted != 0) {
    if (since < check.patience) return;
    check.patience = std::min(2 * check.patience, kLongestPatience);
  } else {
    const bool stale =
        since >= kLeastCheckGap && (between_replicas || since >= kCheckProduct / path.sent);
    const bool proven = std::min<size_t>(bytes, path.limit) <= path.proven;
    if (proven && !stale) return;
    if (path.check_at == kNever || path.check_at < now - kLull) {
      path.check_at = now + Duration(random_() % kSpread.count());
    }
    const bool at_once = between_replicas || (!proven && bytes > kEthernetBytes);
    if (now < path.check_at && !at_once) return;
    path.check_at = kNever;
    // With room to spare, so that growing datagrams cause few checks.
    check = {
        .id = ++last_check_ << 16 | to.port,
        .wanted = std::clamp<uint32_t>(2 * bytes, std::min(path.proven, path.limit), path.limit),
        .patience = kFirstPatience};
    // Nothing else tells that a route has widened.
    if (path.probed != Instant{}) read_route(to.ip, path);
  }
  send_round(to.ip, path, now, send);
}

void Paths::send_round(uint32_t ip, Path& path, Instant now, SendProbe send) {
  Check& check = path.check;
  path.probed = now;
  path.sent = 0;
  ++check.round;
  const auto probe = [&](uint32_t bytes) { send({ip, check.id, check.round, bytes}); };
  const auto probe_between = [&](uint32_t above, uint32_t below) {
    for (const uint32_t rung : kRungs) {
      if (rung < above && rung > below) probe(rung);
    }
  };
  if (check.round == 1 && path.limit < path.route) {  // It may have widened.
    probe(path.route);
    probe_between(path.route, path.limit);
  }
  if (check.wanted > kFloorBytes) probe(check.wanted);
  if (check.doubts > 0) probe_between(check.wanted, kFloorBytes);
  // The routine check of a sound path is one probe.
  if (check.round > 1 || check.wanted > path.proven || check.wanted == kFloorBytes) {
    probe(kFloorBytes);
  }
}

void Paths::on_echo(const PathProbe& echo, Instant now, SendProbe send) {
  const auto found = paths_.find(key_of({echo.ip, static_cast<uint16_t>(echo.check)}));
  if (found == paths_.end()) return;
  Path& path = found->second;
  Check& check = path.check;
  if (echo.check != check.id || echo.bytes > path.route) return;
  set_limit(echo.ip, path, std::max(path.limit, echo.bytes));
  check.best = std::max(check.best, echo.bytes);
  if (check.best < check.wanted) {
    if (echo.bytes != kFloorBytes || echo.round != check.round) return;
    read_route(echo.ip, path);
    if (++check.doubts < kDoubtsToNarrow) return send_round(echo.ip, path, now, send);
    set_limit(echo.ip, path, std::min(path.limit, check.best));
  }
  check.wanted = 0;
  path.proven = check.best;
}

}  // namespace tessera::net
