// A drawn sale as the manual has it, and the ways in which a list could cheat.
#include <gtest/gtest.h>

#include "tools/check/history.h"

namespace tessera::check {
namespace {

using api::EntryState;
using api::Status;

// Three buyers each want a pair of six seats, and one offer may be live at a time.
class WrongList : public testing::Test, protected History {
 protected:
  static constexpr api::Wanted kPair{.best = {2}};
  static constexpr api::HoldId kOffer{0xabc};
  static constexpr uint64_t kHoldMs = 100;

  WrongList() {
    secret.fill(7);
    std::ranges::sort(line, {}, [this](auto buyer) { return api::Draw(secret).lot_of(buyer); });
    api::Manifest manifest = api::grid_manifest(1, 1, 6);
    manifest.terms = {.max_per_buyer = 2, .hold_ms = kHoldMs, .opens_at = opens_at};
    add(api::CreateEvent{pack(manifest)}, Status::kOk);
    add(api::SetList{1}, api::ListInfo{.max_offers = 1, .commitment = api::commitment_to(secret)});
    for (const api::BuyerId buyer : {line[2], line[1], line[0]})
      add(api::JoinList{buyer, kPair}, waiting(buyer, 0));
    time = opens_at;
    revelation =
        &add(api::ReadList{}, api::ListInfo{3, 2, 1, 1, 1, 1, api::commitment_to(secret), secret});
    stream = &add(api::ReadOffers{}, api::OfferPage{{offer(0, opens_at + kHoldMs)}, 1});
  }

  static api::ListEntry waiting(api::BuyerId buyer, uint32_t position) {
    return {buyer, kPair, EntryState::kWaiting, true, position};
  }
  // To that place in the line, of the first two seats.
  [[nodiscard]] api::Offer offer(uint32_t place, UnixMs deadline) const {
    return {place + 1, {kOffer.value + place}, line.at(place), kPair,
            true,      EntryState::kOffered,   {{{0, 2}}},     10'000,
            deadline};
  }

  void expect_caught(Try& call, const api::Result& wrong) {
    ASSERT_EQ(examples_of(check()), "");
    const api::Result right = std::exchange(call.result, wrong);
    EXPECT_EQ(check().count(Flaw::kWrongAnswer), 1U);
    EXPECT_EQ(check_as_if_long().count(Flaw::kWrongAnswer), 1U);
    call.result = right;
  }

  const UnixMs opens_at = time + 100;
  api::DrawBytes secret{};
  std::array<api::BuyerId, 3> line{1, 2, 3};
  Try* revelation = nullptr;
  Try* stream = nullptr;
};

TEST_F(WrongList, AnOfferOutOfTurn) {
  api::Offer early = offer(0, opens_at + kHoldMs);
  early.buyer = line[2];  // Who joined first.
  expect_caught(*stream, api::OfferPage{{early}, 1});
}

TEST_F(WrongList, AnOfferThatComesLateOrNever) {
  expect_caught(*stream, api::OfferPage{{offer(0, opens_at + kHoldMs + 1)}, 1});
  expect_caught(*stream, api::OfferPage{});
}

TEST_F(WrongList, AnOfferAboveTheCap) {
  api::Offer second = offer(1, opens_at + kHoldMs);
  second.places = {{{2, 2}}};
  expect_caught(*stream, api::OfferPage{{offer(0, opens_at + kHoldMs), second}, 2});
}

TEST_F(WrongList, ASecretThatIsNotTheOneCommittedTo) {
  api::ListInfo other = std::get<api::ListInfo>(revelation->result);
  other.secret.value()[0] ^= 1;
  other.commitment = api::commitment_to(other.secret.value());
  expect_caught(*revelation, other);
}

TEST_F(WrongList, ASecretThatShowsBeforeTheDraw) {
  api::ListInfo early = std::get<api::ListInfo>(calls[1].result);
  early.secret = secret;
  expect_caught(calls[1], early);
}

TEST_F(WrongList, ADirectHoldThatPassesEntriesWhichTheCapKeepsWaiting) {
  expect_caught(add(api::HoldSeats{9, {{5, 1}}}, Status::kOthersWaiting),
                api::Held{{5}, {{{5, 1}}}, 5000, kHoldMs});
}

TEST_F(WrongList, ALateEntryAheadOfTheDraw) {
  api::ListEntry late{9, kPair, EntryState::kWaiting, false, 3};
  Try& joined = add(api::JoinList{9, kPair}, late);
  late.position = 1;
  expect_caught(joined, late);
}

TEST_F(WrongList, AnEntryAboveTheLimit) {
  expect_caught(add(api::JoinList{9, {.best = {3}}}, Status::kOverLimit),
                api::ListEntry{9, {.best = {3}}, EntryState::kWaiting, false, 3});
}

TEST_F(WrongList, AnExpiredOfferThatSkipsTheNext) {
  time = opens_at + kHoldMs;
  api::Offer next = offer(1, opens_at + 2 * kHoldMs);
  Try& read = add(api::ReadOffers{1}, api::OfferPage{{next}, 2});
  next.buyer = line[2];
  expect_caught(read, api::OfferPage{{next}, 2});
}

TEST_F(WrongList, AFrozenHoldThatExpires) {
  add(api::FreezeHolds{}, Status::kOk);
  time += 3 * kHoldMs;
  add(api::ThawHolds{}, Status::kOk);
  expect_caught(add(api::Purchase{kOffer}, api::Purchased{1, 10'000}), Status::kExpired);
  EXPECT_EQ(check().holds_thawed, 1U);
}

TEST_F(WrongList, AThawedHoldThatOutlivesItsTime) {
  add(api::FreezeHolds{}, Status::kOk);
  add(api::ThawHolds{}, Status::kOk);
  time = opens_at + kHoldMs;
  expect_caught(add(api::Purchase{kOffer}, Status::kExpired), api::Purchased{1, 10'000});
}

TEST_F(WrongList, ASoldOutThatHidesWhatIsOnlyHeld) {
  Try& refused = add(api::HoldBest{9, 5}, api::SoldOut{2});
  background.older_format = true;  // No excuse, since the event has a list.
  expect_caught(refused, Status::kSoldOut);
  expect_caught(refused, api::SoldOut{3});
}

TEST(WrongTour, AnEleventhDateThatOffersWhileTenAreBusy) {
  History history;
  const api::EventId tour = api::series_id(1, 0);
  api::Manifest manifest = api::grid_manifest(1, 1, 10);
  manifest.terms.opens_at = history.time + 10'000;
  const api::DrawBytes secret{};
  api::ListInfo info{.commitment = api::commitment_to(secret)};
  history.add(api::CreateEvent{pack(api::series_manifest({}))}, Status::kOk, tour);
  api::EventId date = 0;
  for (api::DateNumber number = 1; number <= 11; ++number) {
    date = api::date_id(tour, number);
    history.add(api::CreateEvent{pack(manifest)}, Status::kOk, date);
    history.add(api::SetList{}, info, date);
    for (api::BuyerId buyer = 1; buyer <= 10; ++buyer) {
      history.add(api::JoinList{buyer, {{1}}},
                  api::ListEntry{buyer, {{1}}, EntryState::kWaiting, true}, date);
    }
  }
  history.time = manifest.terms.opens_at - 10;
  Try& first = history.add(api::ReadList{},
                           api::ListInfo{10, 10, 0, 0, 0, 0, info.commitment, secret}, date);
  history.time -= 9;
  info = {10, 0, 10, 10, 0, 10, info.commitment, secret};
  history.add(api::ReadList{}, info, date);
  ASSERT_EQ(examples_of(history.check()), "");
  first.result = info;
  EXPECT_EQ(history.check().count(Flaw::kWrongAnswer), 1U);
}

TEST(WrongFormat, AnEventThatHasCountedWhatMayReturnMustGoOnCounting) {
  History history;
  history.background.older_format = true;
  history.add(api::CreateEvent{pack(api::grid_manifest(1, 1, 2))}, Status::kOk);
  history.add(api::HoldBest{1, 2}, api::Held{{0xabc}, {{{0, 2}}}, 10'000, api::Terms{}.hold_ms});
  history.add(api::HoldBest{2, 1}, Status::kSoldOut);
  history.add(api::HoldBest{3, 1}, api::SoldOut{2});
  ASSERT_EQ(examples_of(history.check()), "");
  history.add(api::HoldBest{4, 1}, Status::kSoldOut);
  EXPECT_EQ(history.check().count(Flaw::kWrongAnswer), 1U);
}

TEST_F(WrongList, TheBotsAreCountedApart) {
  add(api::Purchase{kOffer}, api::Purchased{1, 10'000});
  background.last_bot = line[0];
  EXPECT_EQ(encode(check().lists), encode(ListTotals{{3, line[0]}, {3, line[0]}, 1, {2, 2}, 0}));
  background.last_bot = line[0] - 1;
  EXPECT_EQ(check().lists.places_sold.bots, 0U);
}

}  // namespace
}  // namespace tessera::check
