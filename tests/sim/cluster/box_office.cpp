#include "sim/cluster/box_office.h"

#include "sim/harness/violation.h"

namespace tessera::sim {
namespace {

constexpr Ip kTills = 3;
// Well over a story's faults, and the settlements after them.
constexpr Duration kLongestCall = 40s;

api::Consumer books() { return {"books", 1}; }

}  // namespace

BoxOffice::BoxOffice(Cluster& cluster, Ledger& ledger)
    : cluster_(cluster), random_(cluster.random()), ledger_(ledger) {
  for (Ip till = 1; till <= kTills; ++till)
    callers_.emplace_back(cluster, Cluster::kFirstClientIp + till, KeyKind::kOperator,
                          cluster.size());
  for (const GroupId group : cluster.running()) follow_feed(group);
  cluster.repeat(100ms, [this] {
    for (Caller& caller : callers_) caller.reread_file();
    return true;
  });
}

void BoxOffice::call(api::EventId scope, const api::Command& command, const Then& then) {
  call(random_.element(callers_), scope, command, then);
}

void BoxOffice::call(Caller& caller, api::EventId scope, const api::Command& command,
                     const Then& then) {
  ++open_;
  const auto answered = std::make_shared<bool>();
  cluster_.scheduler().after(kLongestCall, [answered, scope, name = api::name_of(command)] {
    require(*answered, "progress: {} to event {} gets no answer", name, scope);
  });
  caller.insist(
      scope, command,
      [this, scope, then, answered, number = ++calls_, began = cluster_.now(),
       earlier = positions_[scope]](const std::optional<api::Result>& result, Stamp stamp) {
        *answered = true;
        --open_;
        require(!limits_.contains(scope) || cluster_.now() <= began + limits_[scope],
                "bystander: a call to event {} has taken {} ms", scope,
                milliseconds(cluster_.now() - began));
        note_answer(number, scope, result.value(), stamp, earlier);
        if (then) then(result.value());
      });
}

void BoxOffice::note_number(const Number& number, uint64_t call) {
  const auto [what, event, value] = number;
  require(numbers_.emplace(number, call).first->second == call,
          "number twice: event {} gives out {} {} again", event, what, value);
}

void BoxOffice::note_answer(uint64_t call, api::EventId event, const api::Result& result,
                            Stamp stamp, Position earlier) {
  if (const auto* held = std::get_if<api::Held>(&result)) {
    note_number({"hold", event, held->hold.value}, call);
  } else if (const auto* bought = std::get_if<api::Purchased>(&result)) {
    note_number({"order", event, bought->order}, call);
  } else if (const auto* amended = std::get_if<api::Amended>(&result)) {
    note_number({"revision", event, amended->revision}, call);
  } else {
    return;
  }
  require(stamp.position > earlier, "number twice: the positions of event {} go back", event);
  positions_[event] = std::max(positions_[event], stamp.position);
}

void BoxOffice::create(api::ReserveEvent event) {
  event.group_count = cluster_.size();
  const Generation began = cluster_.group(api::kHeir).generation;
  call(api::kCatalogue, event, [this, event, began](const api::Result& reserved) {
    const auto* entry = std::get_if<api::EventEntry>(&reserved);
    if (entry == nullptr) return;
    const api::EventId id = entry->event;
    cluster_.scheduler().trace(1, "{} is event {}", event.name, id);
    const std::string& first = names_.emplace(id, event.name).first->second;
    require(first == event.name, "number twice: {} and {} are both event {}", first, event.name,
            id);
    const api::Command creation =
        event.is_series ? api::CreateEvent{pack(api::series_manifest({.hold_ms = 700}))}
                        : decode<api::Command>(Tickets::creation(700ms).command).value();
    ++open_;
    cluster_.scheduler().after(random_.skewed(0ms, 1s), [this, id, creation, began] {
      --open_;
      call(id, creation, [this, id, began](const api::Result& created) {
        if (cluster_.group(api::kHeir).generation != began) straddling_.insert(id);
        if (created == api::Result{api::Status::kOk} && std::ranges::count(events_, id) == 0)
          events_.push_back(id);
      });
    });
  });
}

void BoxOffice::buy(api::EventId event) {
  const auto seat = static_cast<api::SeatNumber>(random_.below(Tickets::kSpareSeat));
  call(event, api::HoldSeats{calls_, {{seat, 1}}}, [this, event, seat](const api::Result& result) {
    const auto* held = std::get_if<api::Held>(&result);
    if (held == nullptr || random_.chance(0.2)) return;
    const Sale sale{seat, std::to_string(calls_)};
    call(event, api::Purchase{held->hold, sale.reference},
         [this, event, sale](const api::Result& paid) {
           if (const auto* bought = std::get_if<api::Purchased>(&paid))
             sales_[event][bought->order] = sale;
         });
  });
}

// No two ask for the same, so each makes a revision.
void BoxOffice::amend(api::EventId event) {
  call(event, api::Amend{.max_per_buyer = static_cast<uint32_t>(100 + calls_)});
}

void BoxOffice::archive(api::EventId event) {
  cluster_.scheduler().trace(1, "event {} is to be archived", event);
  ledger_.expect_archiving(event);
  call(event, api::Archive{.force = true, .consumers = std::vector<api::Consumer>()},
       [this, event](const api::Result& result) {
         if (result == api::Result{api::Status::kOk})
           call(api::kCatalogue, api::RetireEvent{event});
       });
}

void BoxOffice::order(api::EventId event, const api::Command& command) {
  cluster_.scheduler().trace(1, "{} {}", api::name_of(command), event);
  call(event, command);
}

void BoxOffice::check_orders(api::EventId event, const api::Result& exported) {
  const Ledger::Orders surviving = ledger_.surviving(event);
  const auto* page = std::get_if<api::OrderPage>(&exported);
  require(surviving.empty() == (page == nullptr), "no seller: event {} has {} copy, and answers {}",
          event, surviving.empty() ? "no" : "a", name_of(status_of(exported)));
  std::set<api::SeatNumber> seats;
  for (const auto& [id, sale] : sales_[event]) {
    if (page == nullptr || !surviving.contains(id)) continue;
    const auto order = std::ranges::find(page->orders, id, &api::Order::id);
    require(order != page->orders.end() && order->reference == sale.reference,
            "sold twice: event {} lacks order {}", event, id);
    require(seats.insert(sale.seat).second, "sold twice: seat {} of event {}", sale.seat, event);
  }
}

void BoxOffice::audit(Duration limit) {
  for (Caller& caller : callers_) {
    for (const auto& [event, name] : names_)
      call(caller, event, api::ExportOrders{},
           std::bind_front(&BoxOffice::check_orders, this, event));
  }
  cluster_.run_until("the audit", limit, [this] { return open_ == 0; });
}

void BoxOffice::keep(const api::FeedRecord& record) {
  std::map<api::RecordId, api::OrderId>& kept = feed_[record.event];
  if (record.kind != api::RecordKind::kRestored) {
    require(kept.emplace(record.id, record.order.id).first->second == record.order.id,
            "number twice: event {} gives out record {} again", record.event, record.id);
  } else {
    kept.erase(kept.upper_bound(record.previous), kept.lower_bound(record.id));
  }
}

void BoxOffice::follow_feed(GroupId group) {
  const auto take = [this, group](const std::optional<api::Result>& result, Stamp) {
    if (cluster_.group(group).retired) return;
    cluster_.scheduler().after(random_.between(20ms, 300ms), [this, group] { follow_feed(group); });
    const auto* page = result ? std::get_if<api::FeedPage>(&*result) : nullptr;
    if (page == nullptr) return;
    for (const api::FeedRecord& record : page->records) keep(record);
    for (const api::FeedReceipt::Last last : page->receipt.last)
      callers_.front().insist(last.event, api::Acknowledge{books(), last.record, last.era});
  };
  callers_.front().insist(api::group_scope(group), api::ReadFeed{books()}, take);
}

void BoxOffice::await_feed(Duration limit) {
  cluster_.run_until("the feed's agreement", limit, [this] {
    return std::ranges::all_of(events_, [this](api::EventId event) {
      Ledger::Orders rows{0};
      for (const auto& [record, order] : feed_[event]) rows.insert(order);
      return ledger_.surviving(event).empty() || rows == ledger_.surviving(event);
    });
  });
}

}  // namespace tessera::sim
