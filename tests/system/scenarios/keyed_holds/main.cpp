// keyed_holds CLUSTER_FILE EVENT RATE: asks for that many holds a second, each under a new
// idempotency key, for a minute. Twice a second it prints how many were answered and how many not.
#include <atomic>
#include <iostream>
#include <thread>

#include "tessera/host/client/client.h"

int main(int count, char** words) {
  using namespace tessera;
  using Clock = std::chrono::steady_clock;
  if (count != 4) return 2;
  const api::EventId event = std::stoull(words[2]);
  const double rate = std::stod(words[3]);
  std::atomic<uint64_t> answered = 0;
  std::atomic<uint64_t> failed = 0;
  client::Client client(client::load_options(words[1]));
  const Clock::time_point began = Clock::now();
  const std::string run = std::to_string(began.time_since_epoch().count()) + "-";
  uint64_t sent = 0;
  for (Duration report = 500ms; report <= 1min; report += 500ms) {
    for (; Clock::now() < began + report; std::this_thread::sleep_for(1ms)) {
      const double due = (Clock::now() - began) / 1.0s * rate;
      for (int burst = 0; burst < 2000 && static_cast<double>(sent) < due; ++burst, ++sent) {
        client.submit({event,
                       api::HoldBest{sent + 1, 1},
                       {},
                       client::id_from_key(run + std::to_string(sent))},
                      [&](const client::Reply& reply) { ++(reply.result ? answered : failed); });
      }
    }
    std::cout << answered.exchange(0) << ' ' << failed.exchange(0) << '\n' << std::flush;
  }
}
