#include "tessera/tools/bench/buyers.h"

#include <algorithm>

namespace tessera::bench {
namespace {

// Two candidates for each repeat, so that most repeats are of different requests.
constexpr double kSamplesPerRepeat = 2;

// In the order of workload::Mix.
constexpr std::array kMixedOps = {Op::kHoldBest,         Op::kHoldSeats, Op::kHoldStanding,
                                  Op::kReadAvailability, Op::kReadOrder, Op::kJoin,
                                  Op::kReadEntry};

workload::Weighted weighted(std::initializer_list<double> weights) {
  return workload::Weighted(std::span(weights));
}

}  // namespace

Buyers::Buyers(const workload::Workload& workload, const workload::Popularity& popularity,
               const Lineup& lineup, Ledger& ledger, workload::Random random, Fans::Crowd crowd)
    : workload_(workload),
      popularity_(popularity),
      lineup_(lineup),
      ledger_(ledger),
      random_(random),
      mix_(weighted({workload.mix.hold_best, workload.mix.hold_seats, workload.mix.hold_standing,
                     workload.mix.read_availability, workload.mix.read_order, workload.mix.join,
                     workload.mix.read_entry})),
      after_hold_(weighted({workload.after_hold.purchase, workload.after_hold.release,
                            workload.after_hold.abandon})),
      section_(workload::zipf_shares(workload.inventory.sections, workload.traffic.section_zipf)),
      party_size_(workload.traffic.party_size),
      payload_bytes_(workload.traffic.payload_bytes),
      package_dates_(workload.tour ? workload.tour->package_dates
                                   : std::vector<workload::Pair>{{1, 1}}) {
  orders_.reserve(kMaxKnownOrders);
  if (workload.waiting_list) fans_.emplace(workload, popularity, crowd);
}

Request Buyers::next(Duration at) {
  if (fans_) {
    if (const std::optional<Request> look = fans_->look_for_offers(lineup_, at)) return *look;
  }
  if (random_.chance(workload_.traffic.repeat_share)) {
    if (const std::optional<Request> request = repeat(at)) return *request;
  }
  const std::optional<FollowUp> due = follow_ups_.take(at);
  Request request = due ? follow_up(*due) : fresh(at);
  request.payload_seed = random_.next();
  request.payload_bytes = payload_bytes_.draw(random_);
  return request;
}

// Looks back from the repeat, not forward from the original, so that the share holds from the
// first second of a run that is shorter than repeat_after_ms.
std::optional<Request> Buyers::repeat(Duration at) {
  workload::Span age = workload_.traffic.repeat_after;
  while (earlier_.size() > 1 && at - earlier_[1].at >= age.high) earlier_.pop_front();
  if (earlier_.empty() || at - earlier_.front().at < age.low) return std::nullopt;
  age.high = std::min(age.high, at - earlier_.front().at);
  // An archived event has forgotten its IDs, so draw again for one that is still on sale.
  for (int tries = 0; tries < 8; ++tries) {
    const Duration then = at - random_.within(age);
    Request request =
        std::prev(std::ranges::upper_bound(earlier_, then, {}, &Earlier::at))->request;
    if (lineup_[request.slot] != request.event) continue;
    request.repeat = true;
    if (random_.chance(workload_.traffic.repeat_altered_share)) alter(request);
    return request;
  }
  return std::nullopt;
}

// Either half of the content must be enough to get id_reused.
void Buyers::alter(Request& request) {
  if (request.payload_bytes >= sizeof(uint64_t) && random_.chance(0.5)) {
    request.payload_seed = random_.next();
  } else {
    ++request.subject;
  }
}

Request Buyers::follow_up(const FollowUp& due) {
  ledger_.close(due.event);
  return {.event = due.event,
          .subject = due.subject,
          .second = due.second,
          .slot = due.slot,
          .first_seat = due.first_seat,
          .places = due.places,
          .op = due.op,
          .date = due.date};
}

Request Buyers::fresh(Duration at) {
  const workload::Traffic& traffic = workload_.traffic;
  Request request{.slot = popularity_.draw(at, random_), .op = kMixedOps[mix_.draw(random_)]};
  if (fans_ && request.op != Op::kReadAvailability && request.op != Op::kReadOrder) {
    fans_->cast(request, party_size_, random_);
    request.event = lineup_[request.slot];
    if (request.op == Op::kHoldSeats) choose_seats(request);
    return request;
  }
  request.event = lineup_[request.slot];
  if (request.op == Op::kReadOrder) choose_order(request);
  if (!request.writes()) return request;
  const uint64_t people = workload_.users - traffic.bot_users;
  request.subject = people == 0 || random_.chance(traffic.bot_share)
                        ? 1 + random_.below(traffic.bot_users)
                        : 1 + traffic.bot_users + random_.below(people);
  request.places = party_size_.draw(random_);
  if (request.op == Op::kHoldSeats) choose_seats(request);
  if (workload_.tour && request.op == Op::kHoldBest &&
      random_.chance(workload_.tour->package_share))
    make_package(request, *workload_.tour);
  return request;
}

// The dates have consecutive numbers, in the order of their slots.
void Buyers::make_package(Request& request, const workload::Tour& tour) {
  const uint32_t events = workload_.inventory.all_events();
  request.op = random_.chance(tour.same_seats_share) ? Op::kHoldSameSeats : Op::kHoldPackage;
  request.dates = std::min<uint32_t>(package_dates_.draw(random_), events);
  request.date = api::date_of(lineup_[std::min(request.slot, events - request.dates)]);
  request.slot = events;
  request.event = lineup_[events];
}

void Buyers::choose_seats(Request& request) {
  const workload::Inventory& venue = workload_.inventory;
  request.places = std::min<uint32_t>(request.places, venue.seats_per_row);
  const uint64_t row = section_.draw(random_) * venue.rows + random_.below(venue.rows);
  request.first_seat =
      row * venue.seats_per_row + random_.below(venue.seats_per_row - request.places + 1);
}

void Buyers::choose_order(Request& request) {
  request.subject = 1;  // With no order known, it asks for an event's first.
  while (!orders_.empty()) {
    KnownOrder& known = orders_[random_.below(orders_.size())];
    if (lineup_[known.slot] == known.event) {
      request.event = known.event;
      request.slot = known.slot;
      request.subject = known.order;
      return;
    }
    known = orders_.back();
    orders_.pop_back();
  }
}

bool Buyers::sent(const Request& request, Duration at) {
  const bool sampled = request.writes() && !request.repeat &&
                       random_.chance(workload_.traffic.repeat_share * kSamplesPerRepeat);
  if (sampled) earlier_.push_back({at, request});
  return sampled;
}

void Buyers::answered(const Request& request, const api::Result& result, Duration at) {
  if (request.repeat) return;
  if (const auto* held = std::get_if<api::Held>(&result)) {
    on_held(request, *held, at);
  } else if (const auto* purchased = std::get_if<api::Purchased>(&result)) {
    ledger_.add_sold(request.event, request.places);
    const KnownOrder known{request.event, request.slot, purchased->order};
    if (orders_.size() < kMaxKnownOrders) {
      orders_.push_back(known);
    } else {
      orders_[random_.below(orders_.size())] = known;
    }
    if (workload_.tour && consider_change(request, purchased->order, *workload_.tour, at)) return;
    if (random_.chance(workload_.after_hold.refund_share)) {
      think(request, Op::kRefund, purchased->order, at);
    }
  } else if (const auto* refunded = std::get_if<api::Refunded>(&result)) {
    ledger_.add_sold(request.event, -int64_t{refunded->places});
  } else if (const auto* page = std::get_if<api::OfferPage>(&result)) {
    on_offers(request, *page, at);
  }
}

void Buyers::on_offers(Request request, const api::OfferPage& page, Duration at) {
  for (const api::Offer& offer : fans_.value().take_new(request.slot, page)) {
    const uint32_t choice = after_hold_.draw(random_);
    if (offer.state != api::EntryState::kOffered || choice == 2) continue;
    request.places = count_of(offer.places);
    if (choice == 1 && random_.chance(0.5)) {
      think(request, Op::kLeave, offer.buyer, at);
    } else {
      think(request, choice == 0 ? Op::kPurchase : Op::kRelease, offer.hold.value, at);
    }
  }
}

void Buyers::on_held(Request request, const api::Held& held, Duration at) {
  if (request.op == Op::kHoldForExchange) {
    request.slot = request.date - api::date_of(lineup_.front());
    request.date = api::date_of(std::exchange(request.event, lineup_[request.slot]));
    const api::OrderId order = std::exchange(request.second, held.hold.value);
    return think(request, Op::kExchange, order, at);
  }
  if (!held.places.seats.empty()) {
    request.second = request.subject;
    request.first_seat = held.places.seats.front().first;
  }
  const uint32_t choice = after_hold_.draw(random_);
  if (choice < 2) think(request, choice == 0 ? Op::kPurchase : Op::kRelease, held.hold.value, at);
}

bool Buyers::consider_change(Request bought, api::OrderId order, const workload::Tour& tour,
                             Duration at) {
  if (bought.second == 0) return false;
  if (random_.chance(tour.transfer_share)) {
    bought.second = 1 + random_.below(workload_.users);
    think(bought, Op::kTransfer, order, at);
    return true;
  }
  if (!random_.chance(tour.exchange_share)) return false;
  bought.slot = popularity_.draw(at, random_);
  bought.date = api::date_of(std::exchange(bought.event, lineup_[bought.slot]));
  const api::BuyerId buyer = std::exchange(bought.second, order);
  think(bought, Op::kHoldForExchange, buyer, at);
  return true;
}

void Buyers::think(const Request& after, Op op, uint64_t subject, Duration at) {
  ledger_.open(after.event, after.slot);
  Duration due = at + random_.within(workload_.after_hold.think);
  // The time without payments is lost to a buyer who means to pay.
  if (const auto& stop = workload_.payment_stop;
      stop && op == Op::kPurchase && due > stop->from && at < stop->until)
    due += stop->until - std::max(at, stop->from);
  follow_ups_.add({due, after.event, subject, after.second, after.slot, after.first_seat,
                   after.places, after.date, op});
}

}  // namespace tessera::bench
