// A tenant's seats, results and residence go everywhere together.
#include "tessera/replication/wire/strand.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

using tenants::Stay;

struct Tenancy : testing::Test, Rig {
  Tenancy() { create(one_row(4)); }

  // One request for each seat, whenever and wherever it is sent.
  static Answer hold_once(Rig& rig, api::SeatNumber seat) {
    const Bytes command = encode(api::Command{api::HoldSeats{1, {{seat, 1}}}});
    return rig
        .start({.kind = RequestKind::kWrite,
                .scope = kEvent,
                .id = {{2, 2}, seat + 1U},
                .command = command})
        .fetch();
  }

  // Returns the round's last item, if that ends the move.
  std::optional<tenants::Complete> ship(
      CopyStage stage, const std::function<void()>& after_pair = [] {}) {
    tenants::Round round = tenant().ship(stage, {}).value();
    for (Bytes crate = round.pack(kKiB); !crate.empty(); crate = round.pack(kKiB)) {
      tenants::Item item;
      for (Reader reader(crate); !reader.done() && reader.get(item);) {
        if (const auto* last = std::get_if<tenants::Complete>(&item)) return *last;
        target.receive(item);
        if (std::holds_alternative<tenants::Pair>(item)) after_pair();
      }
    }
    return std::nullopt;
  }

  bool store_is_empty() {
    checkpoint();
    bool empty = true;
    store().view()->scan(state::Key::whole_event(kEvent), {},
                         [&](ByteView, ByteView) { return empty = false; });
    return empty;
  }

  Rig target{1};
};

TEST_F(Tenancy, ShippingTakesTheSeatsWithTheResults) {
  std::vector<Answer> firsts{hold_once(*this, 0)};
  checkpoint();
  firsts.push_back(hold_once(*this, 1));
  target.tenant().settle({.stay = Stay::kArriving});
  for (const CopyStage stage : {CopyStage::kBulk, CopyStage::kImage, CopyStage::kLoad}) ship(stage);
  firsts.push_back(hold_once(*this, 2));
  tenant().settle({.stay = Stay::kFrozen});
  ASSERT_TRUE(target.tenant().is_complete(ship(CopyStage::kChanges).value()));
  target.tenant().resume({.epoch = 1}, {now(), now()});

  EXPECT_EQ(target.total().held, 3);
  for (api::SeatNumber seat = 0; seat < 3; ++seat)
    EXPECT_EQ(encode(hold_once(target, seat)), encode(firsts[seat]));
}

TEST_F(Tenancy, ATargetThatRestartsAfterAnyPairKnowsEveryKindOfId) {
  const Bytes command = encode(api::Command{api::HoldBest{1, 1}});
  std::vector<std::pair<Request, Bytes>> firsts;
  for (uint8_t logged = kOldestFormat; logged <= kLogFormat; ++logged) {
    for (const RequestId id :
         {RequestId{{2, logged}}, RequestId{{3, logged}, 1}, wire::id_on_strand(logged, 5, 1),
          wire::id_on_strand(10 + logged, 0, 1)}) {
      Request request{.kind = RequestKind::kWrite,
                      .scope = kEvent,
                      .id = id,
                      .command = command,
                      .format = logged,
                      .new_id = true};
      const Bytes answer = encode(start(request).fetch());
      request.format = kLogFormat;
      firsts.emplace_back(request, answer);
    }
  }
  checkpoint();
  // Only one restart in each copy, since a later one would mend what it missed.
  for (uint64_t turn = 1, pairs = 1; turn <= pairs; ++turn) {
    target.tenant().settle({.stay = Stay::kArriving, .epoch = turn});
    pairs = 0;
    ship(CopyStage::kBulk, [&] {
      if (++pairs == turn) target.restart();
    });
    for (const CopyStage stage : {CopyStage::kImage, CopyStage::kLoad}) ship(stage);
    target.tenant().resume({.epoch = turn}, {now(), now()});
    for (const auto& [request, answer] : firsts)
      EXPECT_EQ(encode(target.start(request).fetch()), answer) << "after pair " << turn;
  }
}

TEST_F(Tenancy, RefusalsOfEventsThatDoNotExistLeaveMemoryAndStayInForce) {
  const Answer refusal = hold_once(target, 0);
  const auto is_in_memory = [&] { return target.group().tenants().find(kEvent) != nullptr; };
  for (const bool kept : {true, false}) {
    target.checkpoint();
    target.wait(1);
    EXPECT_EQ(is_in_memory(), kept);
    EXPECT_EQ(encode(hold_once(target, 0)), encode(refusal));
  }
  target.restart();
  EXPECT_FALSE(is_in_memory());
  EXPECT_EQ(target.group().tenants().resident_clients(), 0);
  EXPECT_EQ(encode(hold_once(target, 0)), encode(refusal));
}

TEST_F(Tenancy, ANewEpochEndsTheShipping) {
  tenant().settle({.bound_for = 1});
  ship(CopyStage::kBulk);
  tenant().call_off_move();
  EXPECT_FALSE(tenant().ship(CopyStage::kMore, {}));
}

TEST_F(Tenancy, AFrozenOnesHoldsDoNotAge) {
  hold_once(*this, 0);
  tenant().settle({.stay = Stay::kFrozen});
  restart();
  wait(5000);
  tenant().resume({}, {kStart, now()});
  wait(999);
  EXPECT_EQ(total().held, 1);
  wait(1);
  EXPECT_EQ(total().held, 0);
}

TEST_F(Tenancy, OneThatIsAwayOrArrivesAnewKeepsNeitherSeatsNorResults) {
  for (const Stay stay : {Stay::kAway, Stay::kArriving}) {
    const api::SeatNumber seat = stay == Stay::kAway ? 0 : 1;
    ASSERT_EQ(status_of(result_from(hold_once(*this, seat).result)), api::Status::kOk);
    tenant().settle({.stay = stay});
    EXPECT_EQ(group().tenants().event_count(), 0);
    EXPECT_TRUE(store_is_empty());
    tenant().settle({});
    EXPECT_EQ(status_of(result_from(hold_once(*this, seat).result)), api::Status::kUnknownEvent);
    create(one_row(4));
  }
}

TEST_F(Tenancy, ArchivingDropsAllAndEndsItsMove) {
  hold_once(*this, 0);
  tenant().settle({.bound_for = 1});
  ASSERT_EQ(status(api::Archive{.force = true}), api::Status::kOk);
  EXPECT_TRUE(group().tenants().in_transit().empty());
  EXPECT_EQ(status_of(result_from(hold_once(*this, 0).result)), api::Status::kEventArchived);
  EXPECT_TRUE(store_is_empty());
}

TEST_F(Tenancy, OnlyAnEntryOfAnEarlierReleaseLowersARecord) {
  tenant().settle({.stay = Stay::kFrozen, .epoch = 2, .entered = 9});
  tenant().settle({.stay = Stay::kAway, .epoch = 3, .entered = 3});
  EXPECT_EQ(tenant().residence().entered, 9);
  set_format(2);
  tenant().settle({.stay = Stay::kAway, .epoch = 4, .entered = 3});
  set_format(3);
  tenant().settle({.stay = Stay::kAway, .epoch = 5});
  EXPECT_EQ(tenant().residence().entered, 3);
}

TEST_F(Tenancy, ASweepLetsGoOfIdleClientsAndVacantTenantsOnly) {
  const api::EventId stranger = api::event_id(9, 1);
  tenants::Tenants& all = target.group().tenants();
  const Answer refusal = hold_once(target, 0);
  std::ignore = all.of(stranger);
  // A record keeps it in memory, so that its client has to fall idle.
  target.tenant().settle({});
  for (const size_t clients : {1, 0}) {
    target.checkpoint();
    target.wait(uint64_t{600} * results::ClientLimits{}.idle_s);
    EXPECT_EQ(all.resident_clients(), clients);
  }
  EXPECT_EQ(all.find(stranger), nullptr);
  EXPECT_EQ(encode(hold_once(target, 0)), encode(refusal));
}

}  // namespace
}  // namespace tessera::inventory
