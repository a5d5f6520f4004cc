// The fake network.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "sim/harness/scheduler.h"
#include "tessera/replication/ports/network.h"

namespace tessera::sim {

using Ip = uint32_t;

struct Packet {
  Address from;
  KeyKind key = KeyKind::kSale;
  Run run;
  Bytes message;
  Instant sent;

  [[nodiscard]] Datagram datagram() const { return {from, key, run, message}; }
};
using PacketPtr = std::shared_ptr<const Packet>;

// Chances are per datagram and per receiver.
struct Weather {
  Duration delay = 500us;   // One way.
  Duration jitter = 100us;  // Keeps each link in order.
  double loss = 0;
  size_t burst = 1;  // A loss takes up to this many datagrams in a row.
  Duration longest_burst = 1h;
  bool only_multicast_is_lost = false;
  double duplicate = 0;
  double reorder = 0;  // Held back by up to ten delays.
  double replay = 0;   // Delivered again, at most this much later:
  Duration latest_replay = 3s;
};

class Fabric {
 public:
  using Receiver = std::function<void(const PacketPtr&)>;
  // True drops the datagram.
  using Filter = std::function<bool(const Packet&, Address to)>;

  Fabric(Scheduler& scheduler, size_t max_datagram_bytes)
      : scheduler_(scheduler), max_datagram_bytes_(max_datagram_bytes) {}

  Weather& weather() { return weather_; }
  void set_filter(Filter filter) { filter_ = std::move(filter); }

  // Loses what `from` sends to `to`. The other direction is not affected.
  void cut(Ip from, Ip to) { cuts_.emplace(from, to); }
  void mend(Ip from, Ip to) { cuts_.erase({from, to}); }
  void mend_all_of(Ip machine) {
    std::erase_if(cuts_,
                  [=](auto link) { return link.first == machine || link.second == machine; });
  }
  void mend_all() { cuts_.clear(); }
  // What goes to this machine queues for a link of this speed, or is lost if the queue is full.
  void narrow(Ip machine, size_t bytes_per_s, Duration longest_queue = 1h) {
    inlets_[machine].bytes_per_s = bytes_per_s;
    inlets_[machine].longest_queue = longest_queue;
  }
  // The same for what it sends.
  void narrow_outlet(Ip machine, size_t bytes_per_s, Duration longest_queue) {
    outlets_[machine] = {bytes_per_s, longest_queue};
  }
  // What goes to this machine waits as behind a queue that others keep full.
  void delay_into(Ip machine, Duration delay) { delays_[machine] = delay; }
  void delay_from(Ip machine, Duration delay) { sending_delays_[machine] = delay; }
  // Every path to or from this machine takes at least this much longer.
  void move_away(Ip machine, Duration delay) { distances_[machine] = delay; }
  // Machines in the site are near each other, however far they have moved from the rest.
  void add_to_site(Ip machine) { site_.insert(machine); }
  // What senders know of the path to this machine. A filter must model the slices.
  void set_datagram_bytes(Ip machine, size_t bytes) { datagram_bytes_[machine] = bytes; }
  // From now on, a machine without a process refuses what replicas send it. Otherwise it is silent,
  // as one without power or behind a firewall.
  void let_machines_refuse() { refusing_ = true; }
  // Tells the process on `sender` that `to` has refused a datagram, whether or not that is true.
  void refuse(Ip sender, Address to);
  // A wide link carries what is queued at once.
  void widen_all();

  void send(const PacketPtr& packet, std::span<const Address> to);

  [[nodiscard]] uint64_t lost() const { return lost_; }
  // A digest of everything sent so far, and when. Two runs of one seed must agree on it.
  [[nodiscard]] uint64_t fingerprint() const { return fingerprint_; }

 private:
  friend class Socket;

  Duration distance_between(Ip one, Ip other);

  struct Link {
    Instant last_arrival;
    size_t burst_left = 0;
    Instant burst_began;
  };

  struct Neck {
    size_t bytes_per_s = 0;
    Duration longest_queue{};
    Instant free_at;

    [[nodiscard]] bool full(Instant now) const { return free_at > now + longest_queue; }
    // Returns when the packet has passed.
    Instant pass(const Packet& packet, Instant now);
  };

  struct Inlet : Neck {
    std::multimap<Instant, PacketPtr> queue;  // By arrival.
  };

  bool loses(Link& link, const Packet& packet);
  [[nodiscard]] bool overflows(Ip from, Ip to) const;
  void carry(const PacketPtr& packet, Address to);
  void deliver_at(Instant when, const PacketPtr& packet, Ip to);
  void deliver(const PacketPtr& packet, Ip to);
  void send_refusal(const Packet& packet, Address to, Instant arrival);

  Scheduler& scheduler_;
  size_t max_datagram_bytes_;
  Weather weather_;
  Filter filter_;
  std::map<Ip, Receiver> receivers_;
  std::map<Ip, std::function<void(Address)>> refusal_receivers_;
  bool refusing_ = false;
  std::set<std::pair<Ip, Ip>> cuts_;
  std::map<std::pair<Ip, Address>, Link> links_;
  std::map<Ip, Inlet> inlets_;
  std::map<Ip, Neck> outlets_;
  std::map<Ip, Duration> delays_;
  std::map<Ip, Duration> sending_delays_;
  std::map<Ip, Duration> distances_;
  std::set<Ip> site_;
  std::map<Ip, size_t> datagram_bytes_;
  Instant period_ends_;
  uint64_t sent_in_period_ = 0;
  uint64_t lost_ = 0;
  uint64_t fingerprint_ = 0;
};

// One run's hold on a machine's ports.
class Socket final : public Network {
 public:
  Socket(Fabric& fabric, Address address, Run run, Fabric::Receiver receiver);
  ~Socket() override;

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override;
  [[nodiscard]] size_t datagram_bytes_to(Address client) override {
    const auto known = fabric_.datagram_bytes_.find(client.ip);
    return known != fabric_.datagram_bytes_.end() ? known->second : kMaxDatagramBytes;
  }
  [[nodiscard]] Address client_address(Run run, bool is_operator, Address reported) const override;
  void on_refusal(std::function<void(Address)> receiver) {
    fabric_.refusal_receivers_[address_.ip] = std::move(receiver);
  }
  void set_run(Run run) { run_ = run; }
  // `watcher` sees each datagram as it is sent.
  void watch(std::function<void(const Packet&)> watcher) { watcher_ = std::move(watcher); }

 private:
  Fabric& fabric_;
  Address address_;
  Run run_;
  std::map<Run, Address> web_hosts_;  // Where each was last heard.
  std::function<void(const Packet&)> watcher_;
};

}  // namespace tessera::sim
