// Holds and buys the best two seats of an event, through the client library and without a
// gateway. Usage: sell CLUSTER_FILE EVENT

#include <iostream>
#include <stdexcept>

#include "tessera/api/seat_index.h"
#include "tessera/client/client.h"

namespace api = tessera::api;
namespace client = tessera::client;

// Retries under one ID until the outcome is known, so a write takes effect at most once.
template <class Result>
Result ask(client::Client& tessera, client::Request request) {
  for (int tries = 0; tries < 5; ++tries) {
    const client::Reply reply = tessera.call(request);
    if (const auto* result = reply.get<Result>()) return *result;
    if (reply.result) {
      throw std::runtime_error(std::string(api::meaning_of(api::status_of(*reply.result))));
    }
    request.id = reply.id;
  }
  throw std::runtime_error("the outcome is unknown");
}

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error("usage: sell CLUSTER_FILE EVENT");
  client::Client tessera(client::load_options(argv[1]));

  const auto event = ask<api::EventEntry>(tessera, {.command = api::FindEvent{argv[2]}}).event;
  const auto manifest = ask<api::PackedManifest>(tessera, {event, api::ReadManifest{}});
  const api::SeatIndex labels(api::unpack(manifest.bytes).value());

  const auto held = ask<api::Held>(tessera, {event, api::HoldBest{.buyer = 45, .count = 2}});
  for (const api::SeatNumber number : api::numbers_of(held.places.seats)) {
    const auto [section, row, seat] = labels.label_of(number);
    std::cout << "held " << section << ", row " << row << ", seat " << seat << '\n';
  }
  const auto order = ask<api::Purchased>(tessera, {event, api::Purchase{held.hold}});
  std::cout << "bought ord_" << order.order << " for " << order.total << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
