// Gathers calls to gateways into batches, and gives each its own answer.
#pragma once

#include <list>

#include "tessera/host/http/client.h"
#include "tessera/tools/bench/gateway_tally.h"

namespace tessera::bench {

class Batches {
 public:
  // A batch leaves when it is full, or when its first item has waited this long.
  static constexpr Duration kMaxWait = 1ms;

  Batches(http::Client& http, size_t gateways, size_t max_items, GatewayTally& tally)
      : http_(http), tally_(tally), max_items_(max_items), filling_(gateways) {}

  // As those of http::Client.
  void send(size_t gateway, http::Client::Call call);
  void abandon(uint32_t owner);
  [[nodiscard]] bool is_filling(size_t gateway) const { return !filling_[gateway].items.empty(); }
  // Sends the batches that are due, and returns when the next will be.
  Instant send_due(Instant now);

 private:
  struct Item {
    uint32_t owner = 0;
    decltype(http::Client::Call::done) done;  // Null once it has run.
  };
  using Items = std::vector<Item>;
  struct Filling {
    Items items;
    std::string lines;
    Instant due = kNever;
    Instant deadline;
  };

  void send_batch(size_t gateway);
  size_t take_lines(Items& items, std::string_view text);
  static void end_all(Items& items, const http::Answer& answer);

  http::Client& http_;
  GatewayTally& tally_;
  const size_t max_items_;
  std::vector<Filling> filling_;  // By gateway.
  std::list<Items> sent_;
};

}  // namespace tessera::bench
