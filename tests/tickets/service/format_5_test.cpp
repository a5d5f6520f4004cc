// In log format 5, replicas of this release run beside those of 0.4.0, so they must agree in every
// byte. Each expected checksum is what this file gives when it is built with that release, with
// the newer commands spelled out as bytes.
#include <gtest/gtest.h>

#include <random>

#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::service {
namespace {

// To 0.4.0 these are just bytes that it cannot read.
std::vector<Bytes> commands_of_format_6() {
  const api::Places seat{{{0, 1}}};
  std::vector<Bytes> all;
  for (const api::Command& command : std::vector<api::Command>{
           api::HoldBest{.buyer = 1, .count = 1, .replaces = {0, 1}}, api::Refund{1, {}, "fans"},
           api::SetAside{.channel = "list", .allow_empty = true},
           api::ReadManifest{.even_archived = true},
           api::Archive{.force = true, .consumers = std::vector<api::Consumer>{}},
           api::ReserveEvent{.name = "tour", .is_series = true}, api::HoldPackage{1, {{1}}},
           api::ChangeOrder{.order = 1, .give_up = seat}, api::CancelEvent{},
           api::AddConsumer{"books"}, api::DropConsumer{"books"}, api::ListConsumers{},
           api::ReadFeed{}, api::Acknowledge{{"books", 1}, 1}, api::ReadLags{}}) {
    all.push_back(encode(command));
  }
  return all;
}

class SaleInFormat5 {
 public:
  explicit SaleInFormat5(unsigned seed) : random_(seed) {}

  // Of all answers, digests, stored rows and cargo.
  uint64_t play() {
    for (const api::EventId event : kEvents) send(event, creation());
    for (int step = 1; step <= 6000; ++step) {
      act();
      if (step % 1000 == 0) note_state();
      if (step % 2000 == 0) service_.emplace(backend_, 0, bytes_of("secret"));
      if (step == 4000) service_->note_restore(now_, kEvents[1]);
    }
    return sum_.value;
  }

 private:
  static constexpr uint8_t kFormat = 5;
  static constexpr std::array kEvents{api::event_id(1, 0), api::event_id(2, 0)};
  // A series and its date, from format 6 on.
  static constexpr std::array<api::EventId, 2> kUnused{0x8000'0001'0000'0000,
                                                       0x8000'0001'0001'0000};

  static api::Command creation() {
    api::Manifest manifest = api::grid_manifest(3, 10, 20, 200, 100);
    manifest.terms = {.max_per_buyer = 30, .hold_ms = 300};
    return api::CreateEvent{pack(manifest)};
  }

  static api::Command addition() {
    return api::AddSeats{pack(api::grid_manifest(4, 10, 20, 200, 100))};
  }

  uint32_t below(size_t bound) { return random_() % bound; }
  void note(ByteView bytes) { sum_ = checksum_of(bytes, sum_.value); }

  void act() {
    const api::EventId event = kEvents[below(kEvents.size())];
    const uint32_t choice = below(40);
    if (choice == 0) {
      const api::EventId unused = kUnused[below(kUnused.size())];
      send(unused, draw(event));
    } else if (choice == 1) {
      const std::string name = std::to_string(below(20));
      send(api::kCatalogue, api::ReserveEvent{.name = name, .digest = digest_of(bytes_of(name))});
      send(api::kCatalogue, api::ListEvents{});
    } else if (choice == 2) {
      const Bytes& command = newer_[below(newer_.size())];
      for (const RequestKind kind :
           {RequestKind::kRead, RequestKind::kWrite, RequestKind::kKeptPayload}) {
        for (const api::EventId scope : {event, api::kCatalogue, api::group_scope(0)}) {
          send({.kind = kind,
                .from_operator = below(2) == 0,
                .scope = scope,
                .id = next_id(),
                .command = command});
        }
      }
    } else {
      const api::Result result = send(event, draw(event));
      if (const auto* held = std::get_if<api::Held>(&result)) holds_[event] = *held;
      if (const auto* bought = std::get_if<api::Purchased>(&result)) orders_[event] = bought->order;
    }
  }

  api::Command draw(api::EventId event) {
    const api::BuyerId buyer = below(40);
    const api::SeatRuns seats{{below(590), 1 + below(3)}};
    const api::Standing standing{0, static_cast<uint16_t>(below(3))};
    const std::string channel = below(5) == 0 ? "fans" : "";
    const api::OrderId order = orders_[event] - below(3);
    const api::Held& held = holds_[event];
    const uint32_t number = below(500);
    const std::vector<api::Command> choices{
        api::HoldSeats{buyer, seats, standing, channel},
        api::HoldBest{.buyer = buyer, .count = 2, .standing = standing, .channel = channel},
        api::HoldStanding{buyer, standing, channel},
        api::Extend{held.hold, number},
        api::Release{held.hold},
        api::Purchase{held.hold},
        api::Purchase{held.hold, std::to_string(number)},
        api::Refund{order},
        api::Refund{order, api::Places{held.places.seats, standing}},
        api::Block{seats, "house"},
        api::Unblock{seats},
        api::SetAside{"fans", seats, {}, {{0, number % 50}}},
        api::OpenChannel{"fans", seats},
        api::Amend{.prices = {{0, number}}},
        api::ErasePayload{order},
        number < 20 ? api::Command{api::Pause{}} : api::Resume{},
        api::Archive{.seen = number},
        number < 20 ? addition() : api::ReadBlocks{},
        api::ReadAvailability{},
        api::ReadSeatMap{channel},
        api::ReadHold{held.hold},
        api::ReadOrder{order},
        api::ReadBuyer{buyer},
        api::ReadChanges{uint64_t{number} * 4},
        api::ExportOrders{.with_payloads = true}};
    return choices[below(choices.size())];
  }

  RequestId next_id() {
    return below(4) == 0 ? RequestId{{2, below(3000)}} : RequestId{{1, 1}, ++writes_};
  }

  api::Result send(api::EventId event, const api::Command& command) {
    const bool buys = std::holds_alternative<api::Purchase>(command);
    return send(Call(event, next_id(), command, bytes_of(buys ? "payload" : "")).request());
  }

  api::Result send(Request request) {
    request.format = kFormat;
    now_ += below(8);
    const Stamp stamp{position_of(++index_, 0), now_};
    service_->begin_entry({.index = index_, .time = now_, .format = kFormat});
    service_->expect({&request, 1});
    state::LastAnswer sink;
    request.kind == RequestKind::kRead ? service_->read(request, stamp, sink)
                                       : service_->write(request, stamp, sink);
    const Answer answer = sink.get();
    note(encode(answer, service_->sample_state()));
    return decode<api::Result>(answer.result).value();
  }

  // The packed manifest is left out, since it depends on the version of zstd.
  void note_row(ByteView suffix, ByteView value) {
    if (suffix.front() != inventory::kManifestTable) note(encode(suffix, value));
  }

  void note_state() {
    note(encode(service_->state_digest()));
    using enum inventory::CopyStage;
    for (const inventory::CopyStage stage : {kBulk, kMore, kImage, kLoad, kChanges}) {
      for (int step = 0; step < 20; ++step) act();
      tenants::Tenant& tenant = service_->custody().holdings().tenants.of(kEvents[0]);
      const Bytes crate = tenant.ship(stage, {}).value().pack(64 * kMiB);
      tenants::Item item;
      for (Reader reader(crate); !reader.done() && reader.get(item);) {
        const auto* pair = std::get_if<tenants::Pair>(&item);
        pair != nullptr ? note_row(pair->suffix, pair->value) : note(encode(item));
      }
    }
    service_->freeze(encode(index_))();
    const auto visit = [this](ByteView suffix, ByteView value) {
      note_row(suffix, value);
      return true;
    };
    for (const auto& events : {kEvents, kUnused}) {
      for (const api::EventId event : events)
        backend_->view()->scan(state::Key::whole_event(event), {}, visit);
    }
    for (unsigned table = 0; table <= UINT8_MAX; ++table) {
      backend_->view()->scan(state::Key::global(table), {}, [&](ByteView key, ByteView value) {
        note(encode(table, key, value));
        return true;
      });
    }
  }

  std::mt19937 random_;
  std::vector<Bytes> newer_ = commands_of_format_6();
  std::shared_ptr<state::MemoryBackend> backend_ = std::make_shared<state::MemoryBackend>();
  std::optional<TicketService> service_{std::in_place, backend_, 0, bytes_of("secret")};
  Index index_{};
  UnixMs now_ = 1'800'000'000'000;
  uint64_t writes_ = 0;
  std::map<api::EventId, api::Held> holds_;
  std::map<api::EventId, api::OrderId> orders_;
  Checksum sum_;
};

TEST(Format5, ASaleGivesTheBytesOfTheReleaseThatIntroducedIt) {
  EXPECT_EQ(SaleInFormat5(1).play(), 6795797854372222582U);
  EXPECT_EQ(SaleInFormat5(2).play(), 6902476039777667425U);
}

}  // namespace
}  // namespace tessera::service
