#include "tessera/frontends/gateway/lookahead.h"

#include "tessera/base/prefetch.h"

namespace tessera::gateway {
namespace {

// Enough for their misses to overlap, and few enough to stay in the nearest cache.
constexpr size_t kAnswersAtOnce = 16;

// The first that the reply to a hold names, if it names any.
std::optional<api::SeatNumber> first_seat_in(const client::Reply& reply) {
  const api::SeatRuns* seats = nullptr;
  if (const auto* held = reply.get<api::Held>()) seats = &held->places.seats;
  if (const auto* conflict = reply.get<api::Conflict>()) seats = &conflict->seats;
  if (seats == nullptr || seats->empty()) return std::nullopt;
  return seats->front().first;
}

// A label lies behind three misses in a row. This loop is so short that the processor runs it for
// several seats at once.
void load_labels(std::span<const std::unique_ptr<Errand>> errands) {
  absl::InlinedVector<std::pair<const api::SeatIndex*, api::SeatNumber>, kAnswersAtOnce> seats;
  for (const auto& errand : errands) {
    const std::optional<api::SeatNumber> seat = first_seat_in(errand->reply);
    if (seat && errand->call != nullptr) seats.emplace_back(&errand->call->event->index, *seat);
  }
  for (const auto& [index, seat] : seats) {
    // The seat may have been added since.
    if (seat >= index->seat_count()) continue;
    prefetch(index->label_of(seat).seat.data());
    prefetch(&index->tier_of(seat), sizeof(api::Tier));
  }
}

}  // namespace

// Each step loads what the one before has led to.
void look_ahead_to_serve(const SharedCall& call, size_t ahead) {
  if (ahead == 3) return prefetch(call.get(), sizeof(Call));
  if (ahead == 2) return prefetch(call->exchange.get(), http::kExchangeBytes);
  const std::string& body = call->exchange->request().body;
  prefetch(body.data(), std::min(body.size(), http::kSmallBytes));
}

void look_ahead_to_answer(const Errands& errands, size_t current) {
  if (current % kAnswersAtOnce == 0) {
    const auto next =
        std::span(errands).subspan(current, std::min(kAnswersAtOnce, errands.size() - current));
    for (const auto& errand : next) prefetch(errand.get(), sizeof(Errand));
    for (const auto& errand : next) prefetch(errand->call, sizeof(Call));
    for (const auto& errand : next) {
      if (errand->call == nullptr) continue;
      prefetch(errand->call->event.get(), sizeof(Event));
      prefetch(errand->call->exchange.get(), http::kExchangeBytes);
    }
    load_labels(next);
  }
  if (const Call* call = errands[current]->call) call->exchange->prefetch_rest();
}

}  // namespace tessera::gateway
