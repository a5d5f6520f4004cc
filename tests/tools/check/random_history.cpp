#include "tools/check/random_history.h"

#include <map>
#include <random>
#include <set>

#include "tessera/base/check.h"
#include "tessera/tickets/api/addition.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tickets/state/memory_backend.h"

namespace tessera::check {
namespace {

class RandomSale : AnswerSink {
 public:
  RandomSale(uint64_t seed, bool restored)
      : random_(seed),
        corrects_(seed % 4 != 0),
        changes_(seed >= kFirstSeriesSeed),
        cancels_(seed >= kFirstCancellingSeed),
        lists_(seed >= kFirstListSeed),
        is_series_(changes_ && seed % 3 != 0),
        first_serial_(restored ? uint64_t{1} << 40 : 1) {
    if (restored) history_.time = 1'900'000'000'000;
    restart();
  }

  History run(size_t calls) {
    while (history_.calls.size() < calls) {
      const uint32_t elapsed = below(30);
      history_.time += elapsed;
      clock_ += elapsed * 1ms;
      const bool steps = one_in(40);
      const bool forward = steps && one_in(2);
      if (steps) {
        const UnixMs from = history_.time - elapsed;
        history_.time = forward ? from + 1 + below(600) : from - 1 - below(600);
        history_.stand_still(from, history_.time);
      }
      if (one_in(40)) restart();
      service_->begin_entry({++history_.index, history_.time, forward});
      const uint16_t requests = below(6);
      for (uint16_t ordinal = 0; ordinal < requests; ++ordinal) {
        const Try call = draw_call();
        if (lists_ && std::holds_alternative<api::Archive>(call.command)) {
          disclose(call.event);
          service_->begin_entry(++history_.index, history_.time);
        }
        submit(call, ordinal);
      }
    }
    for (const api::EventId event : std::set(with_lists_)) disclose(event);
    for (const auto& [event, orders] : orders_) export_and_archive(event);
    if (is_series_) export_and_archive(series());
    return std::move(history_);
  }

 private:
  // The checker needs the secret and the offers' IDs.
  void disclose(api::EventId event) {
    for (const api::Command& read : {api::Command(api::ReadList{}), {api::ReadOffers{}}})
      submit({.event = event, .command = read}, kAfterEntry);
  }

  void export_and_archive(api::EventId event) {
    const auto send = [&](const api::Command& command) {
      service_->begin_entry(++history_.index, history_.time);
      submit(
          {.event = event, .id = {{0, 1}, ++counter_}, .command = command, .from_operator = true},
          0);
      const auto* page = std::get_if<api::OrderPage>(&history_.calls.back().result);
      return page == nullptr ? 0 : page->seen;
    };
    const uint64_t seen = send(api::ExportOrders{.with_payloads = one_in(2)});
    if (one_in(2) && !lists_) send(draw_write(event));
    send(api::Archive{.force = true, .seen = seen, .discard_payloads = one_in(2)});
  }

  void restart() {
    const Checksum before = service_ ? service_->state_digest() : Checksum{};
    if (service_) service_->freeze({})();
    service_ = std::make_unique<service::TicketService>(backend_, 0, Bytes(32, 7));
    TESSERA_CHECK(before == Checksum{} || service_->state_digest() == before);
  }

  uint32_t below(uint32_t bound) { return random_() % bound; }
  bool one_in(uint32_t odds) { return below(odds) == 0; }
  template <class T>
  std::optional<T> maybe(T value) {
    return one_in(3) ? std::optional(value) : std::nullopt;
  }

  api::Manifest draw_manifest() {
    api::Manifest manifest = api::grid_manifest(3, 3, 1, 12);
    manifest.tiers.push_back({"dear", 9000});
    manifest.pools.push_back({"gallery", 1, 5});
    for (api::Section& section : manifest.sections) {
      for (api::Row& row : section.rows) {
        row.tier = below(2);
        for (uint32_t more = below(one_in(12) ? 90 : 12); more > 0; --more) {
          row.seats.push_back("x" + std::to_string(more));
        }
      }
    }
    if (one_in(4)) manifest.sections[2].name = manifest.sections[0].name + (one_in(9) ? "" : "b");
    if (one_in(3))
      manifest.channels.push_back({draw_channel(), {{below(9), 1 + below(5)}}, {{0, below(9)}}});
    manifest.terms = {below(12), 100 + below(500), one_in(2) ? 0 : 700U, history_.time + below(200),
                      one_in(2) ? 0 : history_.time + 5000};
    manifest.decimals_assumed = counter_ % 2 == 0;
    return manifest;
  }

  [[nodiscard]] api::EventId series() const {
    return api::series_id(first_serial_ / api::kSerialsPerSeries + 1, 0);
  }
  api::EventId draw_event() {
    return is_series_ ? api::date_id(series(), below(4))
                      : api::event_id(below(3) + first_serial_, 0);
  }

  api::Manifest draw_manifest_for(api::EventId event) {
    api::Manifest manifest = draw_manifest();
    if (!is_series_ || one_in(9)) return manifest;
    if (venue_.empty()) venue_ = manifest.sections;
    manifest.sections = venue_;
    manifest.terms.closes_at = one_in(4) ? history_.time + 9000 : 0;
    if (!api::is_series(event)) return manifest;
    manifest.terms.max_per_buyer *= 2;
    return api::series_manifest(manifest.terms);
  }

  api::Best draw_best() {
    return {static_cast<uint16_t>(one_in(30) ? below(66) : 1 + below(3)),
            maybe<uint16_t>(below(one_in(9) ? 4 : 3)), maybe<uint16_t>(below(2)), one_in(3)};
  }

  api::HoldPackage draw_package(api::BuyerId buyer) {
    api::HoldPackage package{buyer};
    if (one_in(2)) package.same_seats = draw_best();
    for (uint32_t left = one_in(30) ? below(2) * 4 : 1 + below(3), date = below(3); left > 0;
         --left, ++date) {
      api::Wish& wish = package.parts.emplace_back();
      wish.event = api::date_id(series(), one_in(40) ? below(6) : 1 + date % 3);
      if (one_in(package.same_seats ? 40 : 4)) wish.seats = draw_seats();
      if ((!package.same_seats && wish.seats.empty()) != one_in(20)) wish.best = draw_best();
      wish.standing = draw_standing();
      if (corrects_ && one_in(8)) wish.channel = draw_channel();
    }
    return package;
  }

  // Mostly one of that buyer's.
  api::HoldId draw_hold_of(api::EventId event, api::BuyerId buyer) {
    api::HoldId hold;
    for (int tries = 0; tries < 6 && holders_[hold] != buyer; ++tries)
      hold = draw_from(holds_[event]).hold;
    return hold;
  }

  api::Command draw_change(api::EventId event) {
    const api::EventId other = one_in(2) ? draw_event() : event;
    const api::EventId named = other == event && one_in(2) ? 0 : other;
    const api::Order order = draw_from(orders_[event]);
    const std::string channel = one_in(4) ? draw_channel() : "";
    const uint32_t kind = below(20);
    if (kind < 1) return api::SetAside{.channel = draw_channel(), .allow_empty = true};
    if (kind < 3) return api::Refund{order.id, draw_part(order.places), draw_channel()};
    if (kind < 9) {
      const api::Order old = draw_from(orders_[other]);
      return api::HoldBest{.buyer = old.buyer + below(9) / 8,
                           .count = static_cast<uint16_t>(1 + below(5)),
                           .standing = draw_standing(),
                           .replaces = {named, old.id}};
    }
    api::ChangeOrder change{.order = order.id, .channel = channel};
    if (one_in(2)) change.give_up = draw_part(order.places).value_or(order.places);
    if (one_in(2)) change.hold = draw_hold_of(other, order.buyer);
    if (change.hold || one_in(20)) change.hold_event = named;
    if (one_in(3)) change.pass = draw_part(order.places).value_or(order.places);
    if ((count_of(change.pass) > 0) != one_in(30)) change.to = one_in(6) ? order.buyer : below(20);
    if (one_in(3)) change.reference = draw_reference();
    return change;
  }

  void learn_changes(const Try& call) {
    if (const auto* held = std::get_if<api::Held>(&call.result)) {
      std::visit(
          [&](const auto& command) {
            if constexpr (requires { command.buyer; }) holders_[held->hold] = command.buyer;
          },
          call.command);
    }
    const auto* changed = std::get_if<api::OrderChanged>(&call.result);
    if (changed == nullptr) return;
    const auto& change = std::get<api::ChangeOrder>(call.command);
    if (change.to) orders_[call.event].push_back({changed->passed, *change.to, "", 0, change.pass});
    if (change.hold) learn_order(changed->taken.event, changed->taken.order, *change.hold);
  }

  void learn_order(api::EventId event, api::OrderId order, api::HoldId hold) {
    const auto held = std::ranges::find(holds_[event], hold, &api::Held::hold);
    orders_[event].push_back({.id = order, .buyer = holders_[hold], .places = held->places});
  }

  // Much of it is in the event already.
  api::Manifest draw_addition() {
    api::Manifest manifest = draw_manifest();
    manifest.sections.resize(1);
    manifest.sections[0].name = "S" + std::to_string(below(5));
    manifest.pools[0].capacity += below(9);
    if (one_in(3)) manifest.pools[1].name += "s";
    if (one_in(3)) manifest.tiers[1].name += "er";
    if (!one_in(5)) manifest.tiers[0].price = api::kPriceAsItIs;
    return manifest;
  }

  api::AddSeats draw_add_seats(api::EventId event) {
    const Bytes read = encode(api::Command{api::ReadManifest{}});
    service_->read({.scope = event, .command = read}, {}, *this);
    const api::Result result = decode<api::Result>(answer_.result).value();
    const auto* packed = std::get_if<api::PackedManifest>(&result);
    api::Manifest places = draw_addition();
    if (packed == nullptr || api::is_series(event) || one_in(5))
      return {one_in(4) ? Bytes{1} : pack(places), static_cast<api::Listing>(below(4))};

    const api::SeatIndex index = index_of(*packed);
    api::Section& section = places.sections[0];
    for (api::Row& row : section.rows) {
      std::erase_if(row.seats, [&](const std::string& seat) {
        return index.find({section.name, row.label, seat}).has_value();
      });
      if (row.seats.empty()) row.seats.push_back(std::to_string(counter_));
    }
    if (one_in(2))
      return {pack(places), api::Listing::kOnlyNew, confirmation_of(index.manifest(), places)};
    api::Manifest whole = index.manifest();
    whole.sections.push_back(section);
    whole.pools[0].capacity += below(3);
    return {pack(whole)};
  }

  std::string draw_channel() {
    return one_in(30) ? "" : std::string(1, static_cast<char>('a' + below(3)));
  }
  std::optional<UnixMs> draw_time() {
    return maybe<UnixMs>(one_in(3) ? 0 : history_.time - 300 + below(900));
  }

  std::vector<api::Area> draw_areas() {
    std::vector<api::Area> areas;
    while (one_in(3))
      areas.push_back({static_cast<uint16_t>(below(4)), one_in(4) ? "" : std::to_string(below(4))});
    return areas;
  }

  std::vector<uint16_t> draw_pools() {
    std::vector<uint16_t> pools;
    while (one_in(6)) pools.push_back(below(3));
    return pools;
  }

  api::Command draw_correction(api::EventId event, api::OrderId order) {
    const api::SeatRuns seats = one_in(2) ? draw_seats() : api::SeatRuns{};
    const uint32_t kind = below(100);
    if (kind < 12) return api::Block{seats, "off", draw_areas(), draw_pools(), one_in(2)};
    if (kind < 35)
      return api::Unblock{one_in(4) ? seats : api::SeatRuns{}, draw_areas(), draw_pools()};
    if (kind < 45) return draw_add_seats(event);
    if (kind < 55) return api::ErasePayload{order};
    if (kind < 65)
      return api::OpenChannel{draw_channel(), one_in(2) ? seats : api::SeatRuns{}, draw_areas()};
    if (kind < 85) {
      api::SetAside aside{draw_channel(), seats,
                          draw_areas(),   {},
                          draw_time(),    one_in(4) ? draw_time() : std::nullopt};
      while (one_in(2)) aside.standing.push_back({static_cast<uint16_t>(below(3)), below(7)});
      return aside;
    }
    api::Amend amend{maybe(below(12)), maybe<uint64_t>(below(600)), maybe<uint64_t>(below(2) * 700),
                     draw_time(), maybe<UnixMs>(0)};
    while (one_in(2)) amend.prices.push_back({static_cast<uint16_t>(below(3)), below(9000)});
    if (counter_ % 4 == 0) amend.decimals = counter_ % 7;
    return amend;
  }

  api::SeatRuns draw_seats() {
    api::SeatRuns seats;
    for (uint32_t runs = one_in(30) ? 0 : 1 + below(2); runs > 0; --runs) {
      seats.push_back(
          {one_in(99) ? UINT32_MAX - 1 : below(70), one_in(40) ? below(300) : 1 + below(3)});
    }
    return seats;
  }

  api::Standing draw_standing() {
    return {static_cast<uint16_t>(below(one_in(9) ? 3 : 2)),
            static_cast<uint16_t>(one_in(3) ? below(one_in(30) ? 300 : 4) : 0)};
  }

  // Mostly a recent one.
  template <class T>
  T draw_from(const std::vector<T>& known) {
    if (known.empty() || one_in(30)) return T{};
    return known[known.size() - 1 - below(std::min<size_t>(known.size(), 6))];
  }

  std::optional<api::Places> draw_part(api::Places whole) {
    if (one_in(2)) return std::nullopt;
    if (one_in(5)) return api::Places{draw_seats(), draw_standing()};
    whole.standing.count = below(whole.standing.count + 1);
    for (api::SeatRun& run : whole.seats) run = {run.first + below(run.count), 1};
    return whole;
  }

  api::Wanted draw_wanted() {
    if (one_in(20)) return {draw_best(), draw_standing()};
    if (one_in(4)) return {.standing = {draw_standing().pool, static_cast<uint16_t>(below(4))}};
    return {one_in(2) ? draw_best() : api::Best{static_cast<uint16_t>(1 + below(3))}};
  }

  api::Command draw_list_write(api::EventId event) {
    const api::BuyerId buyer = below(40);
    const uint32_t kind = below(100);
    if (kind < (with_lists_.contains(event) ? 5 : 30)) return api::SetList{maybe(below(6))};
    if (kind < 75) return api::JoinList{buyer, draw_wanted()};
    if (kind < 90) return api::LeaveList{buyer};
    if (kind < 93) return api::FreezeHolds{};
    return api::ThawHolds{};
  }

  api::Command draw_list_read(api::EventId event) {
    const uint64_t cursor = one_in(5) ? below(60) : draw_from(cursors_[event]);
    const std::array<api::Command, 7> reads = {api::ReadListEntry{below(41)},
                                               api::ReadList{},
                                               api::ReadOffers{cursor, below(9)},
                                               api::ReadOffers{cursor},
                                               api::ExportList{below(30), below(30)},
                                               api::ReadFreeze{},
                                               api::ReadSeat{below(70)}};
    return reads.at(below(reads.size()));
  }

  void learn_lists(const Try& call) {
    if (std::holds_alternative<api::ListInfo>(call.result)) with_lists_.insert(call.event);
    const auto* page = std::get_if<api::OfferPage>(&call.result);
    if (page == nullptr) return;
    std::vector<uint64_t>& cursors = cursors_[call.event];
    for (const api::Offer& offer : page->offers) {
      if (!cursors.empty() && offer.hold_number <= cursors.back()) continue;
      cursors.push_back(offer.hold_number);
      holds_[call.event].push_back({offer.hold, offer.places});
      holders_[offer.hold] = offer.buyer;
    }
  }

  api::Command draw_write(api::EventId event) {
    if (lists_ && one_in(3)) return draw_list_write(event);
    const api::Held held = draw_from(holds_[event]);
    const api::Order order = draw_from(orders_[event]);
    const api::BuyerId buyer = below(20);
    if (cancels_ && orders_[event].size() > 3 && one_in(100)) return api::CancelEvent{};
    if (is_series_ && holds_[event].empty() && one_in(5))
      return api::CreateEvent{pack(draw_manifest_for(event))};
    if (is_series_ && one_in(api::is_series(event) ? 2 : 99)) return draw_package(buyer);
    if (changes_ && one_in(api::is_series(event) ? 30 : 4)) return draw_change(event);
    if (corrects_ && one_in(8)) return draw_correction(event, order.id);
    const std::string channel = corrects_ && one_in(3) ? draw_channel() : "";
    const uint32_t kind = below(100);
    if (kind < 25) {
      return api::HoldBest{buyer,
                           static_cast<uint16_t>(below(one_in(20) ? 66 : 6)),
                           maybe<uint16_t>(below(4)),
                           maybe<uint16_t>(below(3)),
                           one_in(3),
                           draw_standing(),
                           channel};
    }
    if (kind < 38) return api::HoldSeats{buyer, draw_seats(), draw_standing(), channel};
    if (kind < 44) return api::HoldStanding{buyer, draw_standing(), channel};
    if (kind < 51) return api::Extend{held.hold, one_in(9) ? UINT64_MAX : below(900)};
    if (kind < 63) return api::Release{held.hold, draw_part(held.places)};
    if (kind < 74) return api::Purchase{held.hold, draw_reference()};
    if (kind < 86) return api::Refund{order.id, draw_part(order.places)};
    if (kind < 88) return api::Block{draw_seats(), std::string(below(210), 'r')};
    if (kind < 94) return api::Unblock{one_in(2) ? draw_seats() : api::SeatRuns{{below(70), 1}}};
    if (kind < 95) return api::Pause{};
    if (kind < 98) return api::Resume{};
    if (one_in(5))
      return api::Archive{
          .last_order = below(4), .force = one_in(10), .listed = changes_ && one_in(3)};
    return api::CreateEvent{one_in(9) ? Bytes{1, 2} : pack(draw_manifest_for(event))};
  }

  std::string draw_reference() {
    return one_in(4) ? std::string(one_in(9) ? 129 : 0, 'r') : std::to_string(below(40));
  }

  api::Command draw_read(api::EventId event) {
    if (lists_ && one_in(2)) return draw_list_read(event);
    // Mostly where its numbers have leapt to.
    const bool leapt = first_serial_ > 1 && counter_ % 5 != 0 && !orders_[event].empty();
    const uint64_t from = leapt ? orders_[event].front().id - 1 : 0;
    const std::array<api::Command, 10> reads = {
        api::ReadAvailability{},
        api::ReadSeatMap{one_in(2) ? draw_channel() : ""},
        api::ReadManifest{maybe(from + below(3))},
        api::ReadHold{draw_from(holds_[event]).hold},
        api::ReadOrder{from + below(20)},
        api::FindOrder{draw_reference()},
        api::ReadBuyer{below(21)},
        api::ReadChanges{from + below(one_in(2) ? 200 : 30), below(one_in(2) ? 40 : 999)},
        api::ExportOrders{from + below(10), below(8), one_in(2)},
        api::ReadBlocks{below(40)}};
    return reads.at(below(reads.size()));
  }

  api::Command draw_catalogue_command() {
    const std::string name(below(6), 'n');
    if (is_series_ && one_in(2)) {
      const api::EventId listed = api::date_id(api::series_id(1 + below(2), 0), below(9) / 7);
      if (one_in(4)) return api::RetireEvent{listed};
      return api::ReserveEvent{
          .name = name, .digest = {{1}}, .is_series = one_in(3), .series = one_in(3) ? 0 : listed};
    }
    const std::array<api::Command, 5> commands = {
        api::AmendEntry{api::event_id(below(6), below(2)), maybe(name), maybe<uint64_t>(below(9))},
        api::ReserveEvent{name,
                          {below(2)},
                          below(9),
                          maybe<GroupId>(below(3)),
                          static_cast<GroupId>(below(4)),
                          {{1 + below(9) / 8}}},
        api::RetireEvent{api::event_id(below(6), below(2))}, api::FindEvent{name},
        api::ListEvents{api::event_id(below(3), 0), below(4)}};
    return commands.at(below(commands.size()));
  }

  Try draw_call() {
    if (!history_.calls.empty() && one_in(10)) {
      Try again = history_.calls[below(history_.calls.size())];
      if (one_in(4)) again.payload += "altered";
      return again;
    }
    Try call{.event = draw_event(),
             .id = {{below(3), 1}, ++counter_},
             .payload = std::string(below(3) * 50, static_cast<char>(below(256))),
             .from_operator = !one_in(20)};
    if (one_in(20)) call.event = api::kCatalogue;
    if ((call.event == api::kCatalogue) != one_in(50)) {
      call.command = draw_catalogue_command();
    } else {
      call.command = one_in(4) ? draw_read(call.event) : draw_write(call.event);
    }
    return call;
  }

  void submit(Try call, uint16_t ordinal) {
    const Bytes command = encode(call.command);
    const RequestKind kind = kind_of(call.command);
    const Request request{kind,
                          call.from_operator,
                          call.event,
                          call.id,
                          command,
                          static_cast<uint32_t>(call.payload.size()),
                          digest_of(bytes_of(call.payload)),
                          payload_checksum(call),
                          kind == RequestKind::kKeptPayload ? bytes_of(call.payload) : ByteView()};
    const Stamp stamp{position_of(history_.index, ordinal), history_.time};
    kind == RequestKind::kRead ? service_->read(request, stamp, *this)
                               : service_->write(request, stamp, *this);

    call.sent = clock_ - Duration(below(3000));
    call.ended = clock_ + Duration(below(3000));
    call.stamp = answer_.stamp;
    call.result = decode<api::Result>(answer_.result).value();
    if (const auto* held = std::get_if<api::Held>(&call.result))
      holds_[call.event].push_back(*held);
    const auto* purchased = std::get_if<api::Purchased>(&call.result);
    if (const auto* purchase = std::get_if<api::Purchase>(&call.command); purchase && purchased) {
      learn_order(call.event, purchased->order, purchase->hold);
    }
    learn_changes(call);
    learn_lists(call);
    history_.calls.push_back(std::move(call));
  }

  void answer(Stamp stamp, ByteView result) override { answer_ = {stamp, copy_of(result)}; }
  void defer(LateAnswer late) override { answer_ = late(); }

  std::mt19937_64 random_;
  bool corrects_;
  bool changes_;
  bool cancels_;
  bool lists_;
  bool is_series_;
  std::vector<api::Section> venue_;  // That most dates share.
  uint64_t first_serial_;
  std::shared_ptr<state::Backend> backend_ = std::make_shared<state::MemoryBackend>();
  std::unique_ptr<service::TicketService> service_;
  Instant clock_{1h};
  History history_;
  uint64_t counter_ = 0;
  Answer answer_;
  std::map<api::HoldId, api::BuyerId> holders_;
  std::set<api::EventId> with_lists_;
  std::map<api::EventId, std::vector<uint64_t>> cursors_;  // Of the offers that it has seen.
  std::map<api::EventId, std::vector<api::Held>> holds_;
  std::map<api::EventId, std::vector<api::Order>> orders_;
};

}  // namespace

History random_history(uint64_t seed, size_t calls, bool restored) {
  return RandomSale(seed, restored).run(calls);
}

}  // namespace tessera::check
