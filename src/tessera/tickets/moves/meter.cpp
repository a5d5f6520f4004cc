#include "tessera/tickets/moves/meter.h"

#include <cmath>

namespace tessera::moves {
namespace {

// A change of demand shows within a second, and a stall of the log is smoothed over.
constexpr Duration kMemory = 400ms;
// For each request that was sent. Past this the count says nothing of any event, and may be false.
constexpr double kMostShed = 20;

}  // namespace

api::Rate Meter::Dial::rate() const {
  return {static_cast<uint64_t>(std::llround(requests_per_s)),
          static_cast<uint64_t>(std::llround(bytes_per_s))};
}

void Meter::count(std::span<const Request> requests) {
  // Under load a sample will do, and spares most requests a look-up. Its start goes round.
  constexpr size_t kBusyStride = 8;
  const size_t stride = requests.size() < kBusyStride ? 1 : kBusyStride;
  for (size_t at = batches_++ % stride; at < requests.size(); at += stride) {
    Dial& dial = dials_[api::tenant_of(requests[at].scope)];
    dial.requests += stride;
    requests_ += stride;
    dial.bytes += stride * (requests[at].command.size() + requests[at].payload_size);
  }
}

void Meter::start_at(api::EventId event, api::Rate rate) {
  dials_[event] = {.requests_per_s = static_cast<float>(rate.requests_per_s),
                   .bytes_per_s = static_cast<float>(rate.bytes_per_s),
                   .started = true};
}

api::Rate Meter::rate_of(api::EventId event) const {
  const auto found = dials_.find(event);
  return found != dials_.end() ? found->second.rate() : api::Rate{};
}

std::vector<Meter::Reading> Meter::read(Instant now, uint64_t shed) {
  // What came before the first reading was a replay of the log.
  if (!read_at_) {
    dials_.clear();
    shed_ = shed;
  }
  const Duration elapsed = std::max<Duration>(now - read_at_.value_or(now), 1ms);
  read_at_ = now;
  const double weight = 1 - std::exp(-(1.0 * elapsed / kMemory));
  const auto follow = [&](float& rate, double count) {
    rate += static_cast<float>((count / (elapsed / 1.0s) - rate) * weight);
  };
  const auto sent = static_cast<double>(std::exchange(requests_, 0));
  const double unsent =
      std::min(static_cast<double>(shed - std::exchange(shed_, shed)), kMostShed * sent);
  const double offered_per_sent = sent > 0 ? 1 + unsent / sent : 1;
  follow(shed_per_s_, unsent);
  std::vector<Reading> readings;
  for (auto& [event, dial] : dials_) {
    if (!std::exchange(dial.started, false)) {
      follow(dial.requests_per_s, offered_per_sent * dial.requests);
      follow(dial.bytes_per_s, offered_per_sent * dial.bytes);
    }
    dial.earlier_requests += std::exchange(dial.requests, 0);
    dial.bytes = 0;
    if (dial.rate().requests_per_s > 0)
      readings.push_back({event, dial.rate(), dial.earlier_requests});
  }
  absl::erase_if(dials_, [](const auto& dial) { return dial.second.rate().requests_per_s == 0; });
  return readings;
}

}  // namespace tessera::moves
