#pragma once

#include <thread>

#include "tessera/host/client/options.h"
#include "tessera/host/config/key_watch.h"
#include "tessera/host/http/message.h"
#include "tessera/host/net/mailbox.h"
#include "tessera/host/net/scout.h"

namespace tessera::gateway {

// Asks every group each second, on a thread of its own. So the gateway's senders know where the
// groups are however quiet they have been, and the gateway knows which it cannot reach.
class Lookout {
 public:
  // A group is reached while a replica that hears a leader has answered within this time. That
  // outlasts an election.
  static constexpr Duration kPatience = 4s;

  // The options must have a gazetteer.
  explicit Lookout(const client::Options& options);

  // The answer to /readyz. It is a success if any group is reached, or with `all` if each is.
  [[nodiscard]] http::Response readiness(bool all) const;

 private:
  struct Contact {
    Instant known_since;
    Instant answered = Instant::min();
    Instant led = Instant::min();
    bool reported = false;  // The log has said that it cannot be reached.
  };

  void watch(const std::stop_token& stop);
  void ask();
  void hear(GroupId group, const Datagram& reply);
  void report();
  [[nodiscard]] static std::string_view problem_of(const Contact& contact, Instant now);

  std::shared_ptr<net::Gazetteer> gazetteer_;
  net::Atlas atlas_;
  config::KeyWatch keys_;
  net::Endpoint endpoint_;
  net::Scout scout_{atlas_, *gazetteer_, endpoint_, KeyKind::kSale};
  std::string file_problem_;
  mutable std::mutex mutex_;
  std::map<GroupId, Contact> contacts_;  // Of the groups that have not retired.
  net::Mailbox mailbox_;                 // Only to wake the thread.
  std::jthread thread_;
};

}  // namespace tessera::gateway
