#pragma once

#include "tessera/client/embedded_client.h"
#include "tessera/net/poll.h"
#include "tessera/workload/random.h"

namespace tessera::bench {

// The clients that one thread drives. Each stands for a web-tier process.
class WebTier {
 public:
  // A client for each share of the load. A lone one gets a companion with no share, because
  // repeats and retries must come from another client.
  WebTier(client::Options options, const std::vector<double>& shares, workload::Random random);

  [[nodiscard]] size_t size() const { return members_.size(); }
  uint16_t draw() { return load_.draw(random_); }
  uint16_t draw_other_than(uint16_t client);
  [[nodiscard]] size_t open_calls(uint16_t client) const;

  RequestId submit(uint16_t client, client::Request request, client::Callback done);
  // Polls the clients that have something to do.
  void poll(Instant now);
  // Sleeps until `until`, or until a client has something to do.
  void wait(Instant until);
  // Ends the client's calls with Cause::kClosed, and puts a new client in its place.
  void replace(uint16_t client);

  // Includes the clients that are gone.
  [[nodiscard]] channel::Traffic traffic() const;

 private:
  struct Member {
    std::unique_ptr<client::EmbeddedClient> client;
    Instant due = kNever;
    bool readable = false;
  };
  void start(uint16_t client);

  client::Options options_;
  workload::Random random_;
  workload::Weighted load_;
  std::vector<Member> members_;
  net::ReadSet sockets_;
  channel::Traffic past_traffic_;
};

}  // namespace tessera::bench
