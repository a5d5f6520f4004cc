#include "tessera/tickets/moves/meter.h"

#include <cmath>

namespace tessera::moves {
namespace {

// A change of demand shows within a second, and a stall of the log is smoothed over.
constexpr Duration kMemory = 400ms;
// For each request that an event was sent. A count past this may be false.
constexpr double kMostShed = 100;
// A group that sheds less of what it is offered has only had a hiccup.
constexpr double kLeastShed = 0.005;
// While the copies of moves are more of its work, a group's sales do not show its capacity.
constexpr double kMostCopied = 0.1;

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
    const api::EventId scope = requests[at].scope;
    if (api::is_date(scope)) series_by_tag_[wire::Shed::tag_of(scope)] = api::tenant_of(scope);
    Dial& dial = dials_[api::tenant_of(scope)];
    dial.requests += stride;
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

uint64_t Meter::charge(const wire::ShedByTag& shed) {
  absl::flat_hash_map<uint32_t, uint64_t> left;
  for (const auto& [tag, calls] : shed) {
    const auto series = series_by_tag_.find(tag);
    left[series != series_by_tag_.end() ? wire::Shed::tag_of(series->second) : tag] += calls;
  }
  series_by_tag_.clear();
  for (auto dial = dials_.begin(); dial != dials_.end() && !left.empty(); ++dial) {
    if (dial->second.requests == 0) continue;
    if (const auto own = left.extract(wire::Shed::tag_of(dial->first)))
      dial->second.shed = own.mapped();
  }
  uint64_t calls = 0;
  for (const auto& entry : left) calls += entry.second;
  return calls;
}

std::vector<Meter::Reading> Meter::read(Instant now, const Usage& usage) {
  // What came before the first reading was a replay of the log.
  if (!read_at_) dials_.clear();
  const Duration elapsed = std::max<Duration>(now - read_at_.value_or(now), 1ms);
  read_at_ = now;
  const auto unnamed = static_cast<double>(charge(usage.shed));
  api::Rate sold;  // In all of that time.
  api::Rate copied;
  for (const auto& [event, dial] : dials_) {
    api::Rate& sum = api::is_group_scope(event) ? copied : sold;
    sum.requests_per_s += dial.requests;
    sum.bytes_per_s += dial.bytes;
  }
  const auto sent = static_cast<double>(sold.requests_per_s);

  const double weight = 1 - std::exp(-(1.0 * elapsed / kMemory));
  const auto follow = [&](float& rate, double count) {
    rate += static_cast<float>((count / (elapsed / 1.0s) - rate) * weight);
  };
  double shed = 0;
  std::vector<Reading> readings;
  readings.reserve(dials_.size());
  for (auto at = dials_.begin(); at != dials_.end();) {
    auto& [event, dial] = *at;
    const auto requests = static_cast<double>(dial.requests);
    // Calls that name no event are shared out among all, by what they sent.
    const double shed_per_sent =
        dial.requests == 0 || api::is_group_scope(event)
            ? 0
            : std::min(static_cast<double>(dial.shed) / requests + unnamed / sent, kMostShed);
    shed += shed_per_sent * requests;
    if (!std::exchange(dial.started, false)) {
      follow(dial.requests_per_s, (1 + shed_per_sent) * requests);
      follow(dial.bytes_per_s, (1 + shed_per_sent) * static_cast<double>(dial.bytes));
    }
    dial.earlier_requests += std::exchange(dial.requests, 0);
    dial.bytes = dial.shed = 0;
    const api::Rate rate = dial.rate();
    if (rate.requests_per_s > 0) readings.push_back({event, rate, dial.earlier_requests});
    rate.requests_per_s > 0 ? void(++at) : dials_.erase(at++);
  }
  follow(shed_per_s_, shed);
  if (usage.keeps_up && work_of(copied) <= kMostCopied * work_of(sold))
    gauge_.follow({elapsed, work_of(sold), shed > kLeastShed * sent, usage.processor});
  return readings;
}

}  // namespace tessera::moves
