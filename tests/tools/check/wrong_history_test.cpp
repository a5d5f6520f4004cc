// Each test starts from a right history, then spoils it in one way.
#include <gtest/gtest.h>

#include "tessera/tickets/api/seen.h"
#include "tools/check/history.h"

namespace tessera::check {
namespace {

using api::Status;

constexpr api::HoldId kFirst{0xaaaa};
constexpr api::HoldId kSecond{0xbbbb};
constexpr uint64_t kHoldMs = 1000;

api::Places seats(api::SeatNumber first, uint32_t count) { return {{{first, count}}}; }
api::Held held(api::HoldId hold, api::SeatNumber first, uint32_t count) {
  return {hold, seats(first, count), count * api::Money{100}, kHoldMs};
}

// Two rows of five seats, at most four for a buyer. Buyer 1 holds seats 0 and 1.
class WrongHistory : public testing::Test, protected History {
 protected:
  WrongHistory() {
    api::Manifest manifest = api::grid_manifest(1, 2, 5, 0, 100);
    manifest.terms = {.max_per_buyer = 4, .hold_ms = kHoldMs};
    add(api::CreateEvent{pack(manifest)}, Status::kOk);
    add(api::CreateEvent{pack(manifest)}, Status::kOk, kOtherShow);
    add(api::HoldBest{1, 2}, held(kFirst, 0, 2));
  }

  Try& first_hold() { return calls[2]; }

  void expect_caught(Flaw flaw, const std::function<void()>& spoil) {
    for (const Verdict& before : {check(), check_as_if_long()}) {
      ASSERT_TRUE(before.ok()) << examples_of(before);
      EXPECT_EQ(before.checked, std::ranges::count(calls, Fate::kAnswered, &Try::fate));
    }
    spoil();
    for (const Verdict& after : {check(), check_as_if_long()}) {
      EXPECT_FALSE(after.ok());
      EXPECT_GT(after.count(flaw), 0U) << examples_of(after);
    }
  }

  void expect_wrong(Try& call, const api::Result& result) {
    expect_caught(Flaw::kWrongAnswer, [&] { call.result = result; });
  }
};

TEST_F(WrongHistory, SeatHeldTwice) {
  expect_wrong(add(api::HoldSeats{2, {{1, 2}}}, api::Conflict{{{1, 1}}}), held(kSecond, 1, 2));
}

TEST_F(WrongHistory, SeatSoldTwiceAfterAnExpiry) {
  time += kHoldMs;
  add(api::HoldSeats{2, {{0, 2}}}, held(kSecond, 0, 2));
  add(api::Purchase{kSecond, "b"}, api::Purchased{1, 200});
  expect_wrong(add(api::Purchase{kFirst, "a"}, Status::kExpired), api::Purchased{2, 200});
}

TEST_F(WrongHistory, HoldExpiresAMillisecondEarly) {
  time = first_hold().stamp.time + kHoldMs - 11;
  expect_wrong(add(api::Purchase{kFirst}, api::Purchased{1, 200}), Status::kExpired);
}

TEST_F(WrongHistory, HoldOutlivesItsDeadline) {
  time = first_hold().stamp.time + kHoldMs - 10;
  expect_wrong(add(api::Purchase{kFirst}, Status::kExpired), api::Purchased{1, 200});
}

TEST_F(WrongHistory, FalseSoldOut) {
  expect_wrong(add(api::HoldBest{2, 3}, held(kSecond, 2, 3)), Status::kSoldOut);
}

TEST_F(WrongHistory, SeatsThatAreFreeButNotBest) {
  expect_wrong(add(api::HoldBest{2, 2}, held(kSecond, 5, 2)), held(kSecond, 2, 2));
}

TEST_F(WrongHistory, LimitPassed) {
  expect_wrong(add(api::HoldBest{1, 3}, Status::kOverLimit), held(kSecond, 2, 3));
}

TEST_F(WrongHistory, HoldIdGivenTwice) {
  expect_wrong(add(api::HoldBest{2, 3}, held(kSecond, 2, 3)), held(kFirst, 2, 3));
}

TEST_F(WrongHistory, SecondOrderForOneHold) {
  add(api::Purchase{kFirst, "browser"}, api::Purchased{1, 200});
  expect_wrong(add(api::Purchase{kFirst, "callback"}, api::Purchased{1, 200}),
               api::Purchased{2, 200});
}

TEST_F(WrongHistory, RepeatedRefundFreesMore) {
  add(api::Purchase{kFirst}, api::Purchased{1, 200});
  add(api::Refund{1, seats(0, 1)}, api::Refunded{1, 100});
  expect_wrong(add(api::Refund{1, seats(0, 1)}, api::Refunded{}), api::Refunded{1, 100});
}

TEST_F(WrongHistory, OrderLost) {
  const UnixMs bought = add(api::Purchase{kFirst}, api::Purchased{1, 200}).stamp.time;
  expect_wrong(add(api::ReadOrder{1}, api::Order{1, 1, "", bought, seats(0, 2), 200}),
               Status::kUnknownOrder);
}

TEST_F(WrongHistory, OrderReadBackWithAnotherPayload) {
  Try& purchase = add(api::Purchase{kFirst, std::string(100, 'r')}, api::Purchased{1, 200});
  purchase.payload = std::string(1000, 'x');
  api::Order order{1, 1, std::string(100, 'r'), purchase.stamp.time, seats(0, 2), 200};
  order.payload = copy_of(bytes_of(purchase.payload));
  EXPECT_EQ(check().orders_read_back, 0U);
  api::Seen seen;
  seen.add(order, true);
  Try& page = add(api::ExportOrders{.with_payloads = true}, api::OrderPage{{order}, seen.value()});
  EXPECT_EQ(check().orders_read_back, 1U);
  order.payload[500] ^= 1;
  expect_wrong(page, api::OrderPage{{order}, seen.value()});
}

TEST_F(WrongHistory, ReadShowsOldStateUnderANewStamp) {
  const auto totals = [](api::Counts all) { return api::Availability{{}, all, {all}, {all}}; };
  Try& read = add(api::ReadAvailability{}, totals({.free = 8, .held = 2}));
  read.stamp.position |= kAfterEntry;
  expect_wrong(read, totals({.free = 10}));
}

TEST_F(WrongHistory, ReadShowsOldStateUnderItsOldStamp) {
  Try& read = add(api::ReadBuyer{2}, api::BuyerInfo{});
  expect_caught(Flaw::kRealTime, [&] {
    read.stamp = {calls[1].stamp.position | kAfterEntry, calls[1].stamp.time};
  });
}

TEST_F(WrongHistory, TimeThatStepsBackOtherwiseThanTheLogSays) {
  const UnixMs deadline = time + kHoldMs;
  stand_still(time + 300, time - 200);
  time -= 200;
  Try& read =
      add(api::ReadHold{kFirst}, api::HoldInfo{kFirst, 1, seats(0, 2), 200, deadline - 500});
  read.sent = read.ended = calls[2].ended + 1ms;
  expect_wrong(read, api::HoldInfo{kFirst, 1, seats(0, 2), 200, deadline});
  std::get<api::HoldInfo>(read.result).deadline = deadline - 500;
  expect_caught(Flaw::kLogTime, [&] { background = {}; });
}

TEST_F(WrongHistory, AHoldThatEndsInAGapWhetherTheGroupAdmitsTheGapOrNot) {
  const UnixMs gap = kHoldMs + 5'001;
  stand_still(time, time + gap);
  time += gap;
  Try& release = add(api::Release{kFirst}, Status::kOk);
  expect_wrong(release, Status::kExpired);
  background = {};
  EXPECT_EQ(check().count(Flaw::kLogTime), 1U);
}

TEST_F(WrongHistory, AHoldThatEndsWhileItsEventIsFrozen) {
  const Stamp frozen{position_of(++index, 0), time};
  index = index + kHoldMs / 900;
  time += kHoldMs;
  background.standstills.push_back({kShow, frozen, {position_of(index, 0), time}});
  expect_wrong(add(api::Release{kFirst}, Status::kOk), Status::kExpired);
}

TEST_F(WrongHistory, AnswerAfterArchive) {
  add(api::Archive{.force = true}, Status::kOk);
  expect_wrong(add(api::Release{kFirst}, Status::kEventArchived), Status::kOk);
}

TEST_F(WrongHistory, NotDoneAfterAnotherTryWasSent) {
  Try& disowned = repeat(first_hold());
  disowned.fate = Fate::kNotSent;
  disowned.sent = first_hold().sent - 1us;
  expect_caught(Flaw::kNotOnce, [&] { disowned.sent += 2us; });
}

TEST_F(WrongHistory, ArchivedWithoutAnArchive) {
  Try& archive = add(api::Archive{.force = true}, Status::kEventArchived);
  add(api::ReadSeatMap{}, Status::kEventArchived);
  expect_caught(Flaw::kWrongAnswer, [&] { archive.fate = Fate::kNotSent; });
}

TEST_F(WrongHistory, OperatorCommandWithTheSaleKey) {
  Try& pause = add(api::Pause{}, Status::kForbidden);
  pause.from_operator = false;
  expect_wrong(pause, Status::kOk);
}

TEST_F(WrongHistory, OneNameInTwoGroups) {
  const api::ReserveEvent reserve{"show", {7}, 0, {}, 2};
  add(reserve, api::EventEntry{kShow, "show", {7}}, api::kCatalogue);
  expect_wrong(add(reserve, api::EventEntry{kShow, "show", {7}}, api::kCatalogue),
               api::EventEntry{api::event_id(2, 1), "show", {7}});
}

constexpr api::EventId kTour = api::series_id(1, 0);

TEST_F(WrongHistory, DateRefusedForAReasonThatItsSeriesRulesOut) {
  add(api::ReserveEvent{.name = "tour", .is_series = true}, api::EventEntry{kTour, "tour"},
      api::kCatalogue);
  const auto refuse = [this](api::EventId series, Status status) -> Try& {
    return add(api::ReserveEvent{.name = "oslo", .series = series}, status, api::kCatalogue);
  };
  Try& of_an_older_series = refuse(api::series_id(2, 0), Status::kEventArchived);
  Try& live = refuse(kTour, Status::kTooMany);
  add(api::RetireEvent{kTour}, Status::kOk, api::kCatalogue);
  Try& retired = refuse(kTour, Status::kEventArchived);
  for (const auto& [call, wrong] : {std::pair(&of_an_older_series, Status::kSoldOut),
                                    {&live, Status::kUnknownEvent},
                                    {&live, Status::kEventArchived},
                                    {&retired, Status::kTooMany}}) {
    const api::Result right = call->result;
    expect_wrong(*call, wrong);
    call->result = right;
  }
}

// Twelve dates of five seats, and a package that holds one seat in each of dates 1 and 4. The
// answers to the archivings of dates 1, 2 and 3 are lost.
class LostArchivings : public WrongHistory {
 protected:
  static constexpr api::DateNumber kDates = 12;

  LostArchivings() {
    add(api::CreateEvent{pack(api::series_manifest({.hold_ms = kHoldMs}))}, Status::kOk, kTour);
    for (api::DateNumber number = 1; number <= kDates; ++number)
      add(api::CreateEvent{pack(api::grid_manifest(1, 1, 5, 0, 100))}, Status::kOk, date(number));
    add(api::HoldPackage{1, {{date(1), {{0, 1}}}, {date(4), {{0, 1}}}}},
        api::Held{kFirst,
                  {},
                  200,
                  kHoldMs,
                  0,
                  {{date(1), 100, 0, seats(0, 1)}, {date(4), 100, 0, seats(0, 1)}}},
        kTour);
    early_ = &add(api::ReadAvailability{}, without({}, true), kTour);
    for (const api::DateNumber number : {1, 2, 3}) {
      // Only a repeat is answered, and much later.
      Try& lost = add(api::Archive{.force = true}, Status::kEventArchived, date(number));
      lost.stamp = {position_of(index + 100, 0), time + 500};
      lost.ended += 500ms;
    }
  }

  static api::EventId date(api::DateNumber number) { return api::date_id(kTour, number); }

  static api::Availability without(const std::set<api::DateNumber>& gone, bool package_lives) {
    api::Availability all;
    for (api::DateNumber number = 1; number <= kDates; ++number) {
      if (gone.contains(number)) continue;
      const uint32_t held = package_lives && (number == 1 || number == 4) ? 1 : 0;
      all.dates.push_back({date(number), api::SaleState::kOpen, {5 - held, held}});
      all.total.free += 5 - held;
      all.total.held += held;
    }
    return all;
  }

  Try& read(const api::Availability& answer) { return add(api::ReadAvailability{}, answer, kTour); }

  Try* early_ = nullptr;
};

TEST_F(LostArchivings, DateIsGoneBeforeItsArchivingIsSent) {
  expect_wrong(*early_, without({2}, true));
}

TEST_F(LostArchivings, AnotherDateIsGone) {
  expect_wrong(read(without({}, true)), without({5}, true));
}

TEST_F(LostArchivings, PackageOutlivesItsDate) {
  expect_wrong(read(without({1, 3}, false)), without({1, 3}, true));
}

TEST_F(LostArchivings, DateComesBack) {
  read(without({2}, true));
  expect_wrong(read(without({2, 3}, true)), without({3}, true));
}

TEST_F(WrongHistory, RetryRunsAgain) {
  Try& retry = repeat(first_hold());
  expect_caught(Flaw::kNotOnce, [&] { retry.stamp = {position_of(index, 0), time}; });
}

TEST_F(WrongHistory, RetriedRefusalChanges) {
  Try& refused = add(api::HoldSeats{2, {{0, 2}}}, api::Conflict{{{0, 2}}});
  add(api::Release{kFirst}, Status::kOk);
  Try& retry = repeat(refused);
  expect_caught(Flaw::kNotOnce, [&] { retry.result = held(kSecond, 0, 2); });
}

TEST_F(WrongHistory, AlteredPayloadGetsTheOriginalResult) {
  Try& retry = repeat(first_hold());
  expect_caught(Flaw::kNotOnce, [&] { retry.payload = "other"; });
}

TEST_F(WrongHistory, UnalteredRetryGetsIdReused) {
  Try& retry = repeat(first_hold());
  retry.command = api::HoldBest{1, 3};
  retry.result = Status::kIdReused;
  retry.stamp = {position_of(index, 0), time};
  expect_caught(Flaw::kNotOnce, [&] { retry.command = first_hold().command; });
}

TEST_F(WrongHistory, TheContentThatLostIsApplied) {
  Try& loser = add(api::HoldBest{2, 3}, Status::kIdReused);
  Try& winner = add(api::HoldBest{2, 1}, held(kSecond, 2, 1));
  winner.id = loser.id;
  loser.stamp = {winner.stamp.position + 1, winner.stamp.time};
  loser.ended = winner.ended;
  expect_wrong(winner, held(kSecond, 2, 3));
}

TEST_F(WrongHistory, UnknownOutcomeLeftUnsettled) {
  Try& lost = add(api::Release{kFirst}, Status::kOk);
  Try& retry = repeat(lost);
  lost.fate = Fate::kUnknown;
  expect_caught(Flaw::kUnsettled, [&] { retry.fate = Fate::kUnknown; });
}

TEST_F(WrongHistory, UnknownOutcomeThatOnlyAnotherKeysRefusalFollows) {
  Try& lost = add(api::Pause{}, Status::kForbidden);
  lost.fate = Fate::kUnknown;
  lost.from_operator = false;
  Try& refused = add(api::Pause{}, Status::kForbidden);
  refused.id = lost.id;
  refused.from_operator = false;
  expect_caught(Flaw::kUnsettled, [&] { lost.from_operator = true; });
}

TEST_F(WrongHistory, IdReusedOnAFreshId) {
  Try& release = add(api::Release{kFirst}, Status::kOk);
  expect_caught(Flaw::kUnsettled, [&] { release.result = Status::kIdReused; });
}

TEST_F(WrongHistory, ANewIdGetsAnothersStoredResult) {
  const Try& first = add(api::HoldSeats{2, {{0, 2}}}, api::Conflict{{{0, 2}}});
  Try& second = add(first.command, first.result);
  expect_caught(Flaw::kSharedPosition, [&] { second.stamp = first.stamp; });
}

TEST_F(WrongHistory, TwoEventsShareAPosition) {
  Try& other = add(api::Pause{}, Status::kOk, kOtherShow);
  other.sent = first_hold().sent;
  other.stamp = {first_hold().stamp.position + 1, first_hold().stamp.time};
  expect_caught(Flaw::kSharedPosition, [&] { --other.stamp.position; });
}

TEST_F(WrongHistory, TimeDiffersWithinAnEntry) {
  Try& other = add(api::Pause{}, Status::kOk, kOtherShow);
  other.sent = first_hold().sent;
  other.stamp = {first_hold().stamp.position + 1, first_hold().stamp.time};
  expect_caught(Flaw::kLogTime, [&] { ++other.stamp.time; });
}

// Next to each other in the log, and so far apart that different threads check them.
class WrongOrder : public WrongHistory, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Gap, WrongOrder, testing::Values(0, 1'000'000));

TEST_P(WrongOrder, LogTimeRunsBackwards) {
  index = index + GetParam();
  Try& other = add(api::Pause{}, Status::kOk, kOtherShow);
  other.stamp.time = first_hold().stamp.time;
  expect_caught(Flaw::kLogTime, [&] { --other.stamp.time; });
}

TEST_P(WrongOrder, AnsweredBeforeAnEarlierRequestWasSent) {
  index = index + GetParam();
  add(api::Resume{}, Status::kOk).sent = calls[0].sent;
  index = index + GetParam();
  Try& other = add(api::Pause{}, Status::kOk, kOtherShow);
  other.sent = calls[0].sent;
  other.ended = first_hold().sent;
  expect_caught(Flaw::kRealTime, [&] { other.ended -= 1us; });
}

TEST_F(WrongHistory, GroupsHaveLogsOfTheirOwn) {
  add(api::ReadSeatMap{}, Status::kUnknownEvent, api::event_id(3, 1)).stamp = calls[0].stamp;
  EXPECT_TRUE(check().ok());
}

// A known issue. Group 1 has retired, so group 0 creates its event, and no move tells of that.
TEST_F(WrongHistory, AFalseAlarmIsExpectedForAnEventThatTheHeirCreated) {
  add(api::ReadSeatMap{}, Status::kUnknownEvent, api::event_id(3, 1)).stamp.position =
      position_of(index + 100, 0);
  ASSERT_TRUE(check().ok());
  add(api::CreateEvent{pack(api::grid_manifest(1, 1, 1))}, Status::kOk, api::event_id(4, 1));
  EXPECT_GT(check().count(Flaw::kRealTime), 0U);
}

// A known issue. The benchmark does not learn of an outage from before its group's switch.
TEST_F(WrongHistory, AFalseAlarmIsExpectedForAnOutageThatNoGroupLists) {
  const UnixMs outage_began = time;
  time += 6'000;
  stand_still(outage_began, time + 10);
  add(api::Purchase{kFirst}, api::Purchased{1, 200});
  ASSERT_TRUE(check().ok());
  background = {};
  EXPECT_FALSE(check().ok());
}

TEST(Leaps, OrdersLeapOnlyAfterALossAndOnlyByTheClock) {
  History history{.time = 1'900'000'000'000};
  history.add(api::CreateEvent{pack(api::grid_manifest(1, 1, 9))}, Status::kOk);
  const auto buy = [&](api::SeatNumber seat, api::OrderId order) -> api::OrderId& {
    const api::HoldId hold{seat + 1};
    history.add(api::HoldSeats{1, {{seat, 1}}},
                api::Held{hold, {{{seat, 1}}}, 5000, api::Terms().hold_ms});
    Try& call = history.add(api::Purchase{hold}, api::Purchased{order, 5000});
    return std::get<api::Purchased>(call.result).order;
  };
  buy(0, 1);
  const api::OrderId leapt = (history.time + 5 - 1'577'836'800'000) * 4096 + 1;
  buy(1, leapt);
  history.add(api::ReadOrder{2}, Status::kUnknownOrder);
  history.add(api::Refund{leapt}, api::Refunded{1, 5000});
  history.add(api::Refund{1}, api::Refunded{1, 5000});
  api::OrderId& last = buy(2, leapt + 1);
  EXPECT_EQ(history.check().count(Flaw::kWrongAnswer), 1U);
  history.background.loss_accepted = true;
  EXPECT_EQ(examples_of(history.check()), "");
  for (const api::OrderId wrong : {api::OrderId{3}, leapt, leapt + 2, leapt + 4'096'000}) {
    last = wrong;
    EXPECT_EQ(history.check().count(Flaw::kWrongAnswer), 1U) << wrong;
  }
}

TEST_F(WrongHistory, ResultThatDoesNotDecode) {
  Spool spool;
  Recorder(spool).record(
      {.event = kShow, .command = encode(api::Command(api::ReadSeatMap{})), .result = Bytes{0xff}});
  EXPECT_EQ(check::check(spool).count(Flaw::kMalformed), 1U);
}

TEST_F(WrongHistory, ExampleNamesThePlaceAndBothResults) {
  add(api::Purchase{kFirst}, api::Purchased{1, 150});
  EXPECT_EQ(examples_of(check()),
            "wrong_answer: event 65536 at 4.0: Purchase{{43690}, 0 bytes} got Purchased{1, 150, "
            "{0, 0}, {}}, "
            "but the model gives Purchased{1, 200, {0, 0}, {}}\n");
}

}  // namespace
}  // namespace tessera::check
