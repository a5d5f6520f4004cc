#include "tessera/tools/bench/fans.h"

#include <algorithm>
#include <cmath>

namespace tessera::bench {
namespace {

// Between two reads of any streams. A list makes at most 100 offers in that time.
constexpr Duration kLookGap = 10ms;

}  // namespace

Fans::Fans(const workload::Workload& workload, const workload::Popularity& popularity, Crowd crowd)
    : workload_(workload),
      popularity_(popularity),
      stream_(crowd.stream),
      fans_(std::llround((workload.users - workload.traffic.bot_users) * crowd.share)),
      cursors_(workload.slots()) {}

// Real IDs are not consecutive, and a table must not gain by that here. An odd factor keeps them
// distinct, and the top bit keeps them above the bots'.
api::BuyerId Fans::fan(uint64_t number) const {
  constexpr uint64_t kTopBit = uint64_t{1} << 62;
  return kTopBit | (number << 16 | stream_) * 0x9e37'79b9'7f4a'7c15 % kTopBit;
}

void Fans::cast(Request& request, const workload::WeightedValues& party_size,
                workload::Random& random) {
  const workload::Traffic& traffic = workload_.traffic;
  const bool holds = request.op < Op::kJoin;
  const bool is_bot = traffic.bot_users > 0 && (holds || random.chance(traffic.bot_share));
  if (is_bot) {
    request.subject = 1 + random.below(traffic.bot_users);
  } else if (request.op == Op::kJoin && joined_ < fans_) {
    request.subject = fan(joined_++);
  } else {
    request.subject = fan(random.below(std::max<uint64_t>(joined_, 1)));
    if (!holds) request.op = Op::kReadEntry;
  }
  // A buyer always wants the same, and bots want what fans do. So only the draw parts their shares.
  workload::Random taste(request.subject);
  request.slot = popularity_.draw(0s, taste);
  request.places = party_size.draw(taste);
  const workload::Inventory& venue = workload_.inventory;
  if (request.op == Op::kJoin && taste.below(venue.capacity()) < venue.standing)
    request.op = Op::kJoinStanding;
}

std::optional<Request> Fans::look_for_offers(const Lineup& lineup, Duration at) {
  if (stream_ != 1 || at < next_look_) return std::nullopt;
  next_look_ = at + kLookGap;
  const auto slot = static_cast<uint32_t>(looks_++ % cursors_.size());
  return Request{
      .event = lineup[slot], .subject = cursors_[slot], .slot = slot, .op = Op::kReadOffers};
}

std::span<const api::Offer> Fans::take_new(uint32_t slot, const api::OfferPage& page) {
  const uint64_t known = std::exchange(cursors_[slot], std::max(cursors_[slot], page.next));
  return {std::ranges::upper_bound(page.offers, known, {}, &api::Offer::hold_number),
          page.offers.end()};
}

}  // namespace tessera::bench
