#include "tessera/host/client/ranks.h"

namespace tessera::client {
namespace {

// A few refusals are bad luck. At twice this the count stops, so that new seats soon show.
constexpr int kRefusalsToDoubt = 8;

}  // namespace

bool Ranks::is_hold(const api::Command& command) {
  return std::holds_alternative<api::HoldBest>(command) ||
         std::holds_alternative<api::HoldSeats>(command) ||
         std::holds_alternative<api::HoldStanding>(command) ||
         std::holds_alternative<api::HoldPackage>(command);
}

channel::Rank Ranks::rank(api::EventId event, const api::Command& command, Instant now) {
  if (std::holds_alternative<api::Release>(command) ||
      std::holds_alternative<api::LeaveList>(command) ||
      std::holds_alternative<api::ReadOffers>(command))
    return channel::Rank::kHigh;
  if (std::holds_alternative<api::ReadListEntry>(command)) return channel::Rank::kLow;
  if (!is_hold(command)) return channel::Rank::kUsual;
  if (now >= halved_ + 1s) {
    const int64_t halvings = std::min<int64_t>((now - std::exchange(halved_, now)) / 1s, 8);
    for (auto& [id, count] : refusals_) count >>= halvings;
    absl::erase_if(refusals_, [](const auto& entry) { return entry.second == 0; });
  }
  const auto found = refusals_.find(event);
  const bool doubted = found != refusals_.end() && found->second >= kRefusalsToDoubt;
  return doubted ? channel::Rank::kLow : channel::Rank::kUsual;
}

void Ranks::on_hold_answered(api::EventId event, api::Status status) {
  if (status == api::Status::kSoldOut || status == api::Status::kConflict ||
      status == api::Status::kNoAdjacent || status == api::Status::kOthersWaiting) {
    int& count = refusals_[event];
    count = std::min(count + 1, 2 * kRefusalsToDoubt);
  } else if (status == api::Status::kOk && !refusals_.empty()) {
    const auto found = refusals_.find(event);
    if (found != refusals_.end() && (found->second -= 3) <= 0) refusals_.erase(found);
  }
}

}  // namespace tessera::client
