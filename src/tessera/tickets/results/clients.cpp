#include "tessera/tickets/results/clients.h"

namespace tessera::results {
namespace {

// A step ends with the event in which it passes this many clients.
constexpr size_t kClientsPerStep = 2048;

}  // namespace

Client& Clients::add(const Caller& caller, Seen seen) {
  ++size_;
  return events_[caller.event].emplace(caller.client, Client{std::move(seen)}).first->second;
}

void Clients::restore(const Caller& caller, uint64_t highest, bool has_gaps) {
  const auto [client, added] = events_[caller.event].try_emplace(caller.client);
  if (!added) return;
  client->second = {.seen = Seen(highest, {}), .gaps_unread = has_gaps};
  ++size_;
}

void Clients::merge(Clients other) {
  events_.merge(other.events_);
  size_ += other.size_;
}

void Clients::drop_event(uint64_t event) {
  if (const auto dropped = events_.extract(event)) size_ -= dropped.mapped().size();
}

void Clients::rewind(uint32_t seconds) {
  for (auto& [event, clients] : events_) {
    for (auto& [id, client] : clients) client.last_used_s -= client.last_used_s != 0 ? seconds : 0;
  }
  if (began_s_) *began_s_ -= seconds;
}

void Clients::start_sweep() {
  if (!unswept_.empty()) return;
  for (const auto& [event, clients] : events_) unswept_.push_back(event);
}

void Clients::sweep(uint32_t now_s, const Period& even, const Period& odd) {
  began_s_ = began_s_.value_or(now_s);
  for (size_t passed = 0; passed < kClientsPerStep && !unswept_.empty(); unswept_.pop_back()) {
    const auto event = events_.find(unswept_.back());
    if (event == events_.end()) continue;
    passed += event->second.size();
    const bool too_many = size_ > limits_.max_resident;
    size_ -= absl::erase_if(event->second, [&](const auto& entry) {
      const Client& client = entry.second;
      const uint32_t used_s = client.last_used_s != 0 ? client.last_used_s : *began_s_;
      return (too_many || now_s - used_s >= limits_.idle_s) && !even.has(client.hints[0]) &&
             !odd.has(client.hints[1]);
    });
    if (event->second.empty()) events_.erase(event);
  }
}

}  // namespace tessera::results
