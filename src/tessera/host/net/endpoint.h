#pragma once

#include "tessera/compat/net/salting.h"
#include "tessera/host/net/key_use.h"
#include "tessera/host/net/loss.h"
#include "tessera/host/net/outbox.h"
#include "tessera/host/net/paths.h"
#include "tessera/host/net/sealing.h"
#include "tessera/host/net/slices.h"
#include "tessera/host/net/socket.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::net {

struct Received {
  uint64_t datagrams = 0;
  uint64_t bytes = 0;
  uint64_t rejected = 0;       // Malformed, not authentic, or meant for someone else.
  uint64_t other_version = 0;  // Authentic, but of another wire version.
};

// One that has the cluster's keys and another wire version, or that disagrees about a key. If it is
// neither, it is a caller of release 0.2.0.
struct Stranger {
  Address address;
  uint8_t version = 0;
  // It uses a key that has been retired here or, for a reply, has retired the one in use here.
  std::optional<KeyKind> retired;
};
std::string describe(const Stranger& stranger);

struct EndpointOptions {
  Address local;  // By default, any interface and a free port.
  size_t buffer_bytes = 8 * kMiB;
  size_t max_datagram_bytes = kMaxDatagramBytes;
  std::vector<KeyKind> accepts;
  std::optional<GroupId> only_group;
  Loss loss;                                         // Of what it sends.
  std::function<void(const Stranger&)> on_stranger;  // For each of its datagrams.
  // A replica of a later generation than this endpoint's has been heard. A caller's endpoint has
  // raised its own by then. `from` is that replica's first port, or zero if that is not known.
  std::function<void(GroupId, Generation, Address from)> on_generation;
};

// A socket that carries sealed messages over paths of any MTU, for one thread.
class Endpoint {
 public:
  using Handler = absl::FunctionRef<void(GroupId group, const Datagram& datagram)>;

  Endpoint(const Keyring& keyring, const EndpointOptions& options);
  Endpoint(const Endpoint&) = delete;

  // As Network::send.
  void send(GroupId group, std::span<const Address> to, KeyKind key, ByteView head, ByteView tail);
  void flush();
  // For a replica, once its group has switched to a format whose releases all open salted seals.
  void start_salting(GroupId group) { salting_.start(group); }
  // From now on it hears only that generation of the group, or for a caller also later ones. It
  // tells the senders of earlier ones. Operator messages pass between all generations.
  void raise_generation(GroupId group, Generation generation);
  [[nodiscard]] Generation generation(GroupId group) const;
  // Sends what is queued, and goes on as a new sender.
  void start_new_run();
  // Sends what is queued, and goes on with these. It does nothing if it has them already.
  void set_keys(const config::Keys& keys);
  // As Socket::receive, for authentic messages only. It may queue answers, so flush afterwards.
  bool receive(size_t max_reads, Handler handle);
  // The two halves of that for one datagram. Another thread may do all the opening, as long as the
  // keys stay. It may also join datagrams that are sealed alike, which `sealed` then counts.
  std::optional<Opened> open(const Arrival& from, std::span<uint8_t> sealed) {
    return opener_.open(from, sealed);
  }
  struct Amount {
    size_t datagrams = 0;
    size_t bytes = 0;
  };
  void take(const Arrival& from, Amount sealed, std::optional<Opened>& opened, Handler handle);

  // The largest datagram that reaches all of these whole, as far as is known. It ignores zeros.
  size_t datagram_bytes(std::span<const Address> to, KeyKind key = KeyKind::kSale);
  // Grows whenever that may have changed.
  [[nodiscard]] uint64_t path_changes() const { return paths_.changes() + generations_.size(); }

  [[nodiscard]] Run run() const { return sealer_.run(); }
  [[nodiscard]] const config::Keys& keys() const { return keys_; }
  [[nodiscard]] const KeyUse& key_use() const { return key_use_; }
  [[nodiscard]] Socket& socket() { return socket_; }
  [[nodiscard]] const Socket& socket() const { return socket_; }
  [[nodiscard]] Sources& sources() { return sources_; }
  [[nodiscard]] const Sent& sent() const { return outbox_.sent(); }
  [[nodiscard]] uint64_t messages_sliced() const { return messages_sliced_; }
  [[nodiscard]] const Received& received() const { return received_; }

 private:
  // Flushes if the outbox is full.
  Draft prepare(GroupId group, KeyKind key, Address to, size_t message_bytes);
  void compose(const Draft& draft, ByteView head, ByteView tail);
  void answer(GroupId group, const Datagram& datagram, ByteView message, Which secret);
  void address_to(Address to);
  void send_slices(Draft draft, std::span<const Address> to, ByteView head, ByteView tail);
  void send_probe(GroupId group, Address to, KeyKind key, const PathProbe& probe);
  void deliver(const Opened& opened, const Datagram& datagram, Handler handle);
  void on_own_message(const Opened& opened, Handler handle);
  void on_stranger(const Opened& opened);

  Socket socket_;
  config::Keys keys_;
  KeyUse key_use_;
  Sealer sealer_;
  Opener opener_;  // Another thread may be using it.
  Sources sources_;
  Salting salting_;
  Outbox outbox_;
  std::vector<Draft> drafts_;  // Of what the outbox has.
  LossModel loss_;
  Paths paths_;
  SliceJoiner joiner_;
  uint64_t messages_sliced_ = 0;
  Received received_;
  std::function<void(const Stranger&)> on_stranger_;
  std::function<void(GroupId, Generation, Address)> on_generation_;
  absl::flat_hash_map<GroupId, Generation> generations_;  // Those above 0.
  bool is_caller_;
  Instant notice_due_;
};

}  // namespace tessera::net
