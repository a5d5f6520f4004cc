// The web tier: client processes that make calls, retry them, die, and record all that they see.
#pragma once

#include "sim/harness/node.h"
#include "tessera/replication/channel/channel.h"

namespace tessera::sim {

struct LoadShape {
  double calls_per_s = 0;
  size_t largest_burst = 1;
  size_t least_payload_bytes = 0;
  size_t most_payload_bytes = 256;
  double old_id = 0;        // The share of calls that retry an earlier write, from any client.
  double twin = 0;          // The share of writes whose ID is also sent with another payload.
  Duration patience = 1h;   // A write that times out or is shed is tried again.
  bool gives_up = false;    // Unless this: it is then left to the end of the run.
  size_t most_open = 2000;  // New calls are skipped while this many are open.
};

class Clients {
 public:
  Clients(Surroundings surroundings, size_t count, std::vector<Address> replicas);
  ~Clients();

  // Calls come at random times until the next call of this. A rate of 0 stops them.
  void set_load(const LoadShape& shape);

  // Tries again, a few at a time, the writes that were given up.
  void settle_given_up();

  // Gives an operation its payload and a new ID from `client`.
  Operation complete(size_t client, Operation operation);
  // The workload's next operation of this kind, completed.
  Operation make(size_t client, RequestKind kind);
  // The attempt stays where it is for the whole run.
  const Attempt& call(size_t client, Operation operation);

  // Kills a client, and starts another in its place. Others retry its open writes.
  // With `copy_of`, the new one is what a snapshot from the start of that client's run would be.
  void restart(size_t client, std::optional<size_t> copy_of = {});
  // For a test that sends under their runs, which a client cannot tell from a copy of itself.
  void expect_copies() { has_copies_ = true; }
  // The same, right after the client next sends a datagram.
  void restart_mid_send(size_t client);
  // Calls off any such restart that has not happened yet.
  void spare_all();
  // Clients that start from now on are configured with this address.
  void configure(ReplicaId id, Address address) { replicas_[id] = address; }

  [[nodiscard]] size_t size() const { return clients_.size(); }
  [[nodiscard]] static Ip ip(size_t client) { return kFirstIp + client; }
  [[nodiscard]] const History& history() const { return history_; }
  // Calls under way, and writes that wait to be tried again.
  [[nodiscard]] size_t open() const { return open_; }
  // No call is open, and none waits for settle_given_up.
  [[nodiscard]] bool settled() const { return open_ == 0 && given_up_.empty(); }
  // Over the clients now running.
  [[nodiscard]] channel::Traffic traffic() const;

 private:
  class Client;
  static constexpr Ip kFirstIp = 100;

  const Attempt& begin(size_t client, std::shared_ptr<const Operation> operation);
  void ended(Attempt& attempt);
  void burst(uint64_t generation);
  void make_one_call(size_t client);
  void draw_payload(Operation& operation);

  Surroundings around_;
  std::vector<Address> replicas_;
  LoadShape shape_;
  uint64_t generation_ = 0;
  History history_;
  size_t open_ = 0;
  bool has_copies_ = false;
  std::deque<std::shared_ptr<const Operation>> given_up_;
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace tessera::sim
