#pragma once

#include <map>

#include "tessera/host/admin/envelope.h"

namespace tessera::admin {

// A replica's side of the operator protocol. It acts on each call at most once, however often and
// however late its datagrams are repeated.
class Responder {
 public:
  // To be called once, on the responder's thread, while the responder lives.
  using Respond = std::function<void(Answered<Bytes>)>;
  using Handler = std::function<void(const Request&, Respond)>;

  static constexpr Duration kTicketLife = 5s;
  // When it is full, new calls wait for old ones to be forgotten.
  static constexpr size_t kMaxRememberedCalls = 4096;

  Responder(ReplicaId id, Run run, Network& network, Handler handler);

  // Whether it belongs to this protocol, as opposed to replication.
  static bool claims(ByteView message) { return !message.empty() && message[0] >= kFirstAdminTag; }
  void on_datagram(const Datagram& datagram, Instant now);

 private:
  struct CallName {
    Run caller;
    uint64_t call = 0;
    auto operator<=>(const CallName&) const = default;
  };
  struct Call {
    Address from;
    Instant last_asked;
    std::optional<Bytes> answer;
  };

  [[nodiscard]] bool is_current(const std::optional<Ticket>& ticket, Instant now) const;
  void act_once(CallName name, const Request& request, Address from, Instant now);
  void send_answer(CallName name, Address to, ByteView answer);

  ReplicaId id_;
  Run run_;
  Network& network_;
  Handler handler_;
  std::map<CallName, Call> calls_;
};

}  // namespace tessera::admin
