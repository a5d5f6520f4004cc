// What tenants do with results that are in bundles.
#include "tessera/compat/results/key_rows.h"
#include "tessera/tickets/results/tables.h"
#include "tickets/inventory/rig.h"

namespace tessera::inventory {
namespace {

// The parameter is an event, or a date of a series.
class KeyedHolds : public testing::TestWithParam<api::EventId> {
 protected:
  KeyedHolds() {
    for (Rig* rig : {&source_, &target_}) rig->group().raise_format(results::key_rows::kLastFormat);
  }

  void switch_format() {
    for (Rig* rig : {&source_, &target_}) rig->group().raise_format(kLogFormat);
  }
  void create() {
    if (api::is_date(event_)) source_.create(api::series_manifest({}), api::tenant_of(event_));
    source_.create(one_row(100), event_);
  }
  Bytes hold(Rig& rig, uint64_t key) const {
    const Bytes command = encode(api::Command{api::HoldBest{key, 1}});
    return encode(
        rig.start(
               {.kind = RequestKind::kWrite, .scope = event_, .id = {{2, key}}, .command = command})
            .fetch());
  }
  size_t rows_in(Rig& rig, state::Table table) const {
    size_t rows = 0;
    rig.store().view()->scan(state::Key::of_event(event_, table), {},
                             [&](auto...) { return ++rows; });
    return rows;
  }
  tenants::Tenant& tenant_in(Rig& rig) const { return rig.group().tenants().of(event_); }
  // The target restarts after each crate.
  void move() {
    using enum CopyStage;
    tenant_in(target_).settle({.stay = tenants::Stay::kArriving, .epoch = 1});
    for (const CopyStage stage : {kBulk, kImage, kLoad}) {
      tenants::Round round = tenant_in(source_).ship(stage, {}).value();
      for (Bytes crate = round.pack(1); !crate.empty(); crate = round.pack(1)) {
        api::EventId event = api::tenant_of(event_);
        tenants::Item item;
        for (Reader reader(crate); !reader.done() && reader.get(item);)
          tenant_in(target_).receive(item, event);
        target_.restart();
      }
    }
    tenant_in(target_).resume({.epoch = 2}, {target_.now(), target_.now()});
  }

  const api::EventId event_ = GetParam();
  Rig source_{0};
  Rig target_{1};
};

TEST_P(KeyedHolds, AreRowsUntilTheSwitchAndBundlesAfterItAndAllMove) {
  create();
  std::vector<Bytes> firsts;
  for (const size_t round : {0, 1, 2, 3}) {
    if (round == 2) switch_format();
    firsts.push_back(hold(source_, firsts.size()));
    source_.restart();
    EXPECT_EQ(rows_in(source_, results::kKeyRows), std::min<size_t>(round + 1, 2));
    EXPECT_EQ(rows_in(source_, results::kBundlePages), std::max<size_t>(round, 1) - 1);
  }
  firsts.push_back(hold(source_, firsts.size()));
  move();
  for (size_t key = 0; key < firsts.size(); ++key) {
    EXPECT_EQ(hold(source_, key), firsts[key]) << key;
    EXPECT_EQ(hold(target_, key), firsts[key]) << key;
  }
}

TEST_P(KeyedHolds, ThatWereRefusedBeforeTheCreationStayRefused) {
  switch_format();
  const Bytes refusal = hold(source_, 0);
  for (int sweeps = 0; sweeps < 3; ++sweeps, source_.wait(1)) source_.checkpoint();
  EXPECT_EQ(source_.group().tenants().find(event_), nullptr);
  EXPECT_EQ(hold(source_, 0), refusal);
  source_.restart();
  create();
  const Bytes granted = hold(source_, 1);
  source_.restart();
  move();
  for (Rig* rig : {&source_, &target_}) {
    EXPECT_EQ(hold(*rig, 0), refusal);
    EXPECT_EQ(hold(*rig, 1), granted);
  }
}

// Group 0 refuses the writes to an event that it has not heard of, if its birthplace is closed.
TEST_P(KeyedHolds, ArriveAtAGroupThatHasRefusedSome) {
  switch_format();
  create();
  const Bytes first = hold(source_, 0);
  source_.checkpoint();
  hold(target_, 0);
  hold(target_, 1);
  target_.restart();
  move();
  EXPECT_EQ(hold(target_, 0), first);
}

INSTANTIATE_TEST_SUITE_P(EventsAndDates, KeyedHolds,
                         testing::Values(kEvent, api::date_id(api::series_id(1, 0), 1)));

}  // namespace
}  // namespace tessera::inventory
