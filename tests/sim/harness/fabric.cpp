#include "sim/harness/fabric.h"

#include "sim/harness/records.h"
#include "sim/harness/violation.h"
#include "tessera/base/checksum.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::sim {

void Fabric::send(const PacketPtr& packet, std::span<const Address> to) {
  require(packet->message.size() + kSealBytes <= max_datagram_bytes_,
          "datagram size: {} is over the limit of {}", packet->message.size() + kSealBytes,
          max_datagram_bytes_);
  // Many times what any load here needs, so only datagrams that breed get there.
  constexpr uint64_t kMostPerPeriod = 100'000;
  if (scheduler_.now() >= period_ends_) {
    period_ends_ = scheduler_.now() + 100ms;
    sent_in_period_ = 0;
  }
  require(++sent_in_period_ <= kMostPerPeriod, "storm: over {} datagrams in 100 ms",
          kMostPerPeriod);
  fingerprint_ = checksum_of(packet->message, fingerprint_ + (packet->sent - kStart).count()).value;
  for (const Address address : to) carry(packet, address);
}

bool Fabric::loses(Link& link, const Packet& packet) {
  const bool from_client = packet.key == KeyKind::kSale || packet.key == KeyKind::kOperator;
  if (weather_.only_multicast_is_lost && !from_client) return false;
  if (scheduler_.random().chance(weather_.loss / static_cast<double>(weather_.burst))) {
    link.burst_left = weather_.burst;
    link.burst_began = scheduler_.now();
  }
  if (link.burst_left == 0 || scheduler_.now() > link.burst_began + weather_.longest_burst)
    return false;
  --link.burst_left;
  return true;
}

Instant Fabric::Neck::pass(const Packet& packet, Instant now) {
  free_at = std::max(free_at, now) + Duration(packet.message.size() * 1'000'000 / bytes_per_s);
  return free_at;
}

bool Fabric::overflows(Ip from, Ip to) const {
  return (outlets_.contains(from) && outlets_.at(from).full(scheduler_.now())) ||
         (inlets_.contains(to) && inlets_.at(to).full(scheduler_.now()));
}

void Fabric::carry(const PacketPtr& packet, Address to) {
  Link& link = links_[{packet->from.ip, to}];
  const bool dropped = cuts_.contains({packet->from.ip, to.ip}) ||
                       (filter_ && filter_(*packet, to)) || loses(link, *packet) ||
                       overflows(packet->from.ip, to.ip);
  if (scheduler_.traces(3)) {
    scheduler_.trace(3, "  {} {} {} {}", packet->from.ip, dropped ? "-x" : "->", to.ip,
                     describe(*packet));
  }
  if (dropped) {
    ++lost_;
    return;
  }
  Random& random = scheduler_.random();
  link.last_arrival = std::max(
      link.last_arrival, scheduler_.now() + weather_.delay + random.between(0us, weather_.jitter));
  Instant arrival = link.last_arrival + delays_[to.ip] + sending_delays_[packet->from.ip] +
                    distance_between(to.ip, packet->from.ip);
  if (const auto outlet = outlets_.find(packet->from.ip); outlet != outlets_.end()) {
    arrival += outlet->second.pass(*packet, scheduler_.now()) - scheduler_.now();
  }
  if (const auto inlet = inlets_.find(to.ip); inlet != inlets_.end()) {
    arrival += inlet->second.pass(*packet, scheduler_.now()) - scheduler_.now();
  }
  if (random.chance(weather_.reorder)) arrival += random.between(0us, 10 * weather_.delay);
  deliver_at(arrival, packet, to.ip);
  if (refusing_ && !receivers_.contains(to.ip)) send_refusal(*packet, to, arrival);
  if (random.chance(weather_.duplicate)) {
    deliver_at(arrival + random.between(0us, weather_.delay), packet, to.ip);
  }
  if (random.chance(weather_.replay))
    deliver_at(arrival + random.between(0us, weather_.latest_replay), packet, to.ip);
}

// It takes as long to come back, by which time the process may be running again.
void Fabric::send_refusal(const Packet& packet, Address to, Instant arrival) {
  const Ip sender = packet.from.ip;
  if (!refusal_receivers_.contains(sender) || cuts_.contains({to.ip, sender}) ||
      scheduler_.random().chance(weather_.loss)) {
    return;
  }
  scheduler_.at(arrival + (arrival - scheduler_.now()), [=, this] { refuse(sender, to); });
}

void Fabric::refuse(Ip sender, Address to) {
  const auto found = refusal_receivers_.find(sender);
  if (found != refusal_receivers_.end()) found->second(to);
}

void Fabric::deliver_at(Instant when, const PacketPtr& packet, Ip to) {
  const auto narrowed = inlets_.find(to);
  if (narrowed == inlets_.end()) return scheduler_.at(when, [=, this] { deliver(packet, to); });
  narrowed->second.queue.emplace(when, packet);
  scheduler_.at(when, [this, to] {
    const auto inlet = inlets_.find(to);
    if (inlet == inlets_.end()) return;
    auto& queue = inlet->second.queue;
    if (queue.empty() || queue.begin()->first > scheduler_.now()) return;
    deliver(queue.extract(queue.begin()).mapped(), to);
  });
}

void Fabric::deliver(const PacketPtr& packet, Ip to) {
  if (const auto found = receivers_.find(to); found != receivers_.end()) found->second(packet);
}

Duration Fabric::distance_between(Ip one, Ip other) {
  if (site_.contains(one) && site_.contains(other)) return {};
  return std::max(distances_[one], distances_[other]);
}

void Fabric::widen_all() {
  outlets_.clear();
  for (const auto& [machine, inlet] : std::exchange(inlets_, {})) {
    for (const auto& [when, packet] : inlet.queue) deliver_at(scheduler_.now(), packet, machine);
  }
}

Socket::Socket(Fabric& fabric, Address address, Run run, Fabric::Receiver receiver)
    : fabric_(fabric), address_(address), run_(run) {
  fabric_.receivers_[address_.ip] = [this,
                                     receiver = std::move(receiver)](const PacketPtr& packet) {
    if (packet->key == KeyKind::kSale) web_hosts_[packet->run] = packet->from;
    receiver(packet);
  };
}

Address Socket::client_address(Run run, bool is_operator, Address reported) const {
  const auto heard = web_hosts_.find(run);
  return is_operator || heard == web_hosts_.end() ? reported : heard->second;
}

Socket::~Socket() {
  fabric_.receivers_.erase(address_.ip);
  fabric_.refusal_receivers_.erase(address_.ip);
}

void Socket::send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) {
  Packet packet{address_, key, run_, {}, fabric_.scheduler_.now()};
  packet.message.reserve(head.size() + tail.size());
  append(packet.message, head);
  append(packet.message, tail);
  if (watcher_) watcher_(packet);
  fabric_.send(std::make_shared<const Packet>(std::move(packet)), to);
}

}  // namespace tessera::sim
