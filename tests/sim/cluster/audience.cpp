#include "sim/cluster/audience.h"

#include "sim/harness/violation.h"

namespace tessera::sim {
namespace {
constexpr size_t kMostOpen = 200;
constexpr size_t kWritesAudited = 60;
constexpr Duration kDisclosureLimit = 40s;
}  // namespace

Audience::Audience(Cluster& cluster, const Shape& shape)
    : cluster_(cluster), random_(cluster.random()), shape_(shape), buyers_(shape.callers) {
  for (size_t buyer = 0; buyer < buyers_.size(); ++buyer) start(buyer);
}

void Audience::start(size_t buyer) {
  buyers_[buyer] = {};
  buyers_[buyer].caller =
      std::make_unique<Caller>(cluster_, Cluster::kFirstClientIp + 1 + buyer,
                               buyer == 0 ? KeyKind::kOperator : KeyKind::kSale,
                               random_.chance(0.5) ? shape_.groups_in_old_file : cluster_.size());
}

void Audience::restart_one() {
  const size_t buyer = random_.below(buyers_.size());
  cluster_.scheduler().trace(1, "c{} dies", buyer);
  for (const auto& [number, attempt] : buyers_[buyer].open) ended(*attempt);
  start(buyer);
}

void Audience::put_one_to_sleep(Duration duration) {
  const size_t buyer = random_.below(buyers_.size());
  cluster_.scheduler().trace(1, "c{} sleeps", buyer);
  buyers_[buyer].caller->process().pause();
  cluster_.scheduler().after(duration, [this, buyer] {
    if (random_.chance(0.5)) buyers_[buyer].caller->reread_file();
    buyers_[buyer].caller->process().resume();
  });
}

void Audience::create(api::EventId event) {
  shoppers_.try_emplace(event, shape_.hold_time);
  if (shape_.lists && random_.chance(0.8))
    openings_[event] = true_time(cluster_.now() + random_.between(0ms, 2500ms));
  make_call(event, creation(event));
}

void Audience::create_and_archive(api::EventId date) {
  to_archive_.emplace(date, false);
  create(date);
}

api::Command Audience::creation(api::EventId event) const {
  if (api::is_series(event))
    return api::CreateEvent{pack(api::series_manifest({.max_per_buyer = 12, .hold_ms = 700}))};
  const UnixMs opens_at = openings_.contains(event) ? openings_.at(event) : 0;
  return decode<api::Command>(Tickets::creation(shape_.hold_time, opens_at).command).value();
}

void Audience::set_buying(bool buying) {
  if (!std::exchange(buying_, buying) && buying) burst();
}

void Audience::burst() {
  if (!buying_) return;
  const size_t calls = random_.skewed(1, 12);
  for (size_t call = 0; call < calls && open_ < kMostOpen; ++call) {
    if (random_.chance(0.15)) {
      repeat_old_write();
    } else {
      api::EventId event = events_[random_.skewed(0, events_.size() - 1)];
      if (api::in_series(events_.back()) && random_.chance(0.7)) event = draw_of_series();
      make_call(event, draw_command(event));
    }
  }
  const Duration mean_gap(static_cast<int64_t>(1e6 * calls / shape_.calls_per_s));
  cluster_.scheduler().after(random_.between(0us, 2 * mean_gap), [this] { burst(); });
}

api::HoldPackage Audience::draw_package(api::EventId series) {
  api::HoldPackage package{random_.between(1, 60)};
  const api::Best best{static_cast<uint16_t>(random_.between(1, 2))};
  if (random_.chance(0.5)) package.same_seats = best;
  for (const api::EventId date : events_) {
    if (date != series && api::tenant_of(date) == series && random_.chance(0.7))
      package.parts.push_back({date, {}, package.same_seats ? std::nullopt : std::optional(best)});
  }
  return package;
}

// Beside the sale, what else an event takes with it.
api::Command Audience::draw_command(api::EventId event) {
  if (shape_.cancels && random_.chance(0.004)) return api::CancelEvent{};
  if (api::is_series(event) && random_.chance(0.3)) return draw_package(event);
  if (shape_.lists && random_.chance(0.6)) return list_shoppers_[event].next_command(random_);
  const api::SeatRuns seats{{static_cast<api::SeatNumber>(random_.below(200)), 2}};
  switch (random_.below(80)) {
    case 0:
      return api::Block{seats, "house"};
    case 1:
      return api::Unblock{seats};
    case 2:
      return api::ErasePayload{random_.between(1, 4)};
    case 3:
      return api::Amend{.hold_ms = random_.between(100, 2000), .prices = {{0, random_.below(99)}}};
    case 4:
      if (!shape_.adds_seats) return api::Unblock{seats};
      return api::AddSeats{api::pack(api::grid_manifest(random_.between(4, 6), 6, 12, 30))};
    case 5:
      return api::SetAside{"fans", seats};
    case 6:
      return creation(event);
    case 7:
    case 8:
      return api::ReadChanges{random_.below(40)};
    default:
      return shoppers_.at(event).next_command(random_);
  }
}

api::EventId Audience::draw_of_series() {
  if (random_.chance(0.6)) return events_[events_.size() - random_.skewed(1, events_.size())];
  // The refusals of a date that does not exist must move too.
  const api::EventId event =
      api::date_id(events_.back(), random_.chance(0.05) ? random_.between(100, 103) : 0);
  shoppers_.try_emplace(event, shape_.hold_time);
  return event;
}

void Audience::follow_with_change(const Attempt& answered) {
  const api::EventId event = answered.operation->scope;
  const api::Result result = decode<api::Result>(answered.result).value();
  const api::Command command = decode<api::Command>(answered.operation->command).value();
  const auto then = [this](api::EventId scope, const api::Command& next) {
    call_later(random_.skewed(0ms, 50ms), scope, next);
  };
  const auto* hold = std::get_if<api::HoldBest>(&command);
  if (const auto* held = std::get_if<api::Held>(&result)) {
    if (hold != nullptr && hold->replaces.order != 0) {
      const auto [from, order] = hold->replaces;
      then(from, api::ChangeOrder{order, to_exchange_.at({from, order}), held->hold, event});
    } else if (random_.chance(0.3)) {
      then(event, api::Purchase{held->hold});
    }
  } else if (const auto* bought = std::get_if<api::Purchased>(&result)) {
    const api::Part part =
        bought->parts.empty() ? api::Part{event, 0, bought->order} : bought->parts.back();
    then(part.event, api::ReadOrder{part.order});
  } else if (const auto* order = std::get_if<api::Order>(&result)) {
    const api::EventId other = random_.element(events_);
    to_exchange_[{event, order->id}] = order->places;
    if (random_.chance(0.15)) return then(event, api::Refund{order->id, {}, "fans"});
    if (random_.chance(0.4))
      return then(event,
                  api::ChangeOrder{
                      .order = order->id, .pass = order->places, .to = random_.between(1, 60)});
    then(api::is_date(other) && api::is_date(event) ? other : event,
         api::HoldBest{.buyer = order->buyer, .count = 2, .replaces = {event, order->id}});
  }
}

void Audience::follow_list(const Attempt& answered) {
  const api::EventId event = answered.operation->scope;
  const api::Result result = decode<api::Result>(answered.result).value();
  const api::Command command = decode<api::Command>(answered.operation->command).value();
  for (const api::Command& next : list_shoppers_[event].learn(command, result, random_)) {
    if (buying_) call_later(random_.skewed(0ms, 300ms), event, next);
  }
  const auto* page = std::get_if<api::OfferPage>(&result);
  if (page != nullptr && page->offers.size() == api::kMaxItemsPerPage)
    make_call(event, api::ReadOffers{page->next});
}

void Audience::disclose_lists() {
  for (const auto& [event, shoppers] : list_shoppers_) {
    if (!shoppers.has_list()) continue;
    make_call(event, api::ReadOffers{shoppers.cursor()});
    cluster_.run_until("the offers' reading", kDisclosureLimit, [this] { return open_ == 0; });
    make_call(event, api::ReadList{});
    cluster_.run_until("the list's reading", kDisclosureLimit, [this] { return open_ == 0; });
  }
}

void Audience::make_call(api::EventId event, const api::Command& command) {
  const size_t buyer = random_.below(buyers_.size());
  Operation operation = operation_on(event, command);
  if (operation.writes()) {
    operation.id =
        random_.chance(0.2) ? RequestId{random_.uid()} : buyers_[buyer].caller->next_id(event);
    operation.payload = random_.bytes(random_.skewed(0, shape_.most_payload_bytes));
    if (!operation.payload.empty()) operation.payload_digest = digest_of(operation.payload);
  }
  begin(buyer, std::make_shared<const Operation>(std::move(operation)));
}

void Audience::call_later(Duration delay, api::EventId event, const api::Command& command) {
  ++open_;
  cluster_.scheduler().after(delay, [=, this] { --open_, make_call(event, command); });
}

void Audience::repeat_old_write() {
  const Attempt& old = history_[history_.size() - random_.skewed(1, history_.size())];
  if (old.operation->writes()) begin(random_.below(buyers_.size()), old.operation);
}

void Audience::begin(size_t buyer, std::shared_ptr<const Operation> operation) {
  if (operation->needs_operator) buyer = 0;
  const size_t number = history_.size();
  Attempt& attempt = history_.emplace_back(Attempt{std::move(operation), cluster_.now()});
  ++open_;
  buyers_[buyer].open[number] = &attempt;
  buyers_[buyer].caller->call(
      *attempt.operation, shape_.patience,
      [this, buyer, number, &attempt](const channel::Completion& completion) {
        buyers_[buyer].open.erase(number);
        attempt.ending = completion.ending;
        attempt.stamp = completion.stamp;
        attempt.result = copy_of(completion.result);
        cluster_.scheduler().trace(2, "c{} call {} to event {} ends: {} at {}", buyer, number,
                                   attempt.operation->scope, static_cast<int>(attempt.ending),
                                   attempt.stamp.position >> 16);
        ended(attempt);
      });
}

void Audience::ended(Attempt& attempt) {
  attempt.ended = cluster_.now();
  const api::EventId event = attempt.operation->scope;
  if (attempt.answered()) {
    --open_;
    if (archives(event)) {
      if (!std::exchange(to_archive_.at(event), true))
        call_later(random_.skewed(1ms, 1s), event, api::Archive{.force = true});
      return;
    }
    shoppers_.at(event).learn(attempt);
    if (shape_.lists) follow_list(attempt);
    if (shape_.changes_orders && buying_) follow_with_change(attempt);
    const bool exists =
        !api::is_date(event) || attempt.result != encode(api::Result{api::Status::kUnknownEvent});
    if (exists && std::ranges::count(events_, event) == 0) events_.push_back(event);
    return;
  }
  cluster_.scheduler().after(random_.between(0us, 50ms), [this, operation = attempt.operation] {
    --open_;
    begin(random_.below(buyers_.size()), operation);
  });
}

void Audience::audit() {
  for (size_t write = 0; write < kWritesAudited; ++write) {
    const Attempt& old = random_.element(history_);
    if (old.operation->writes()) begin(random_.below(buyers_.size()), old.operation);
  }
  for (const api::EventId event : events_) {
    make_call(event, api::ReadSeatMap{});
    make_call(event, api::ReadManifest{});
    make_call(event, api::ReadChanges{});
    if (shape_.lists) make_call(event, api::ExportList{});
    make_call(event, api::ExportOrders{.with_payloads = true});
  }
}

}  // namespace tessera::sim
