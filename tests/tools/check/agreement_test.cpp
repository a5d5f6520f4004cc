// The checker's model and the real service were written apart, from the same rules.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "tools/check/random_history.h"

namespace tessera::check {
namespace {

TEST(Agreement, TheServicePassesWithEveryKindOfAnswer) {
  std::set<api::Status> statuses;
  std::set<size_t> kinds;
  std::set<size_t> done;
  for (uint64_t seed = 0; seed < kFirstCancellingSeed + 60; ++seed) {
    const History history = random_history(seed, 3000);
    const Verdict verdict = history.check();
    ASSERT_TRUE(verdict.ok()) << "seed " << seed << '\n' << examples_of(verdict);
    EXPECT_EQ(verdict.checked, history.calls.size());
    for (const Try& call : history.calls) {
      statuses.insert(status_of(call.result));
      kinds.insert(call.result.index());
      if (status_of(call.result) == api::Status::kOk) done.insert(call.command.index());
    }
  }
  // The commands and results of api/placement.h and of the feed of orders are in no record.
  EXPECT_EQ(done.size(), std::variant_size_v<api::Command> - 30);
  EXPECT_EQ(kinds.size(), std::variant_size_v<api::Result> - 14);
  // All but cursor_too_old, too_many, name_reused, group_closed and that feed's two.
  EXPECT_EQ(statuses.size(), api::kStatusCount - 11);
}

TEST(Agreement, SoItDoesWithWaitingListsAndFrozenHolds) {
  std::set<api::Status> statuses;
  std::set<api::EntryState> states;
  for (uint64_t seed = kFirstListSeed; seed < kFirstListSeed + 60; ++seed) {
    const History history = random_history(seed, 3000, /*restored=*/seed % 5 == 0);
    const Verdict verdict = history.check();
    ASSERT_TRUE(verdict.ok()) << "seed " << seed << '\n' << examples_of(verdict);
    for (const Try& call : history.calls) {
      statuses.insert(status_of(call.result));
      if (const auto* entry = std::get_if<api::ListEntry>(&call.result))
        states.insert(entry->state);
    }
  }
  using enum api::Status;
  for (const api::Status status : {kNoWaitingList, kNotJoined, kAlreadyJoined, kOthersWaiting})
    EXPECT_TRUE(statuses.contains(status)) << name_of(status);
  EXPECT_EQ(states.size(), static_cast<size_t>(api::EntryState::kOverLimit) + 1);
}

TEST(Agreement, SoDoesARestoredClustersWhoseNumbersLeap) {
  for (uint64_t run = 0; run < 60; ++run) {
    const uint64_t seed = run / 3 + run % 3 * kFirstSeriesSeed;
    const History history = random_history(seed, 3000, /*restored=*/true);
    const Verdict verdict = history.check();
    ASSERT_TRUE(verdict.ok()) << "seed " << seed << '\n' << examples_of(verdict);
    EXPECT_EQ(verdict.checked, history.calls.size());
  }
}

Bytes chosen_in(const api::Result& result) {
  Bytes chosen;
  if (const auto* info = std::get_if<api::ListInfo>(&result); info != nullptr && !info->secret)
    Writer(chosen).put(info->commitment);
  if (const auto* page = std::get_if<api::OfferPage>(&result)) {
    for (const api::Offer& offer : page->offers) Writer(chosen).put(offer.hold);
  }
  return chosen;
}

void expect_flipped_bits_caught(History history) {
  std::mt19937 random(1);
  for (int spoiled = 0; spoiled < 300;) {
    Try& call = history.calls[random() % history.calls.size()];
    Bytes bytes = encode(call.result);
    bytes[random() % bytes.size()] ^= 1 << random() % 8;
    std::optional<api::Result> other = decode<api::Result>(bytes);
    if (!other || *other == call.result || call.event == api::kCatalogue) continue;
    // A new hold's ID is the server's to choose.
    const auto* held = std::get_if<api::Held>(&call.result);
    const auto* other_held = std::get_if<api::Held>(&*other);
    if (held != nullptr && other_held != nullptr && held->hold != other_held->hold) continue;
    // So are an offer's ID, and a commitment whose secret never shows.
    if (chosen_in(call.result) != chosen_in(*other)) continue;

    std::swap(call.result, *other);
    EXPECT_FALSE(history.check().ok()) << name_of(call.command);
    EXPECT_FALSE(history.check_as_if_long(kKiB).ok()) << name_of(call.command);
    std::swap(call.result, *other);
    ++spoiled;
  }
}

TEST(Agreement, AnyFlippedBitInAnAnswerIsCaught) {
  expect_flipped_bits_caught(random_history(1, 1500));
}

TEST(Agreement, SoItIsWithWaitingLists) {
  expect_flipped_bits_caught(random_history(kFirstListSeed, 1000));
}

TEST(Agreement, ARecordOnDiskGivesTheSameVerdict) {
  const History history = random_history(2, 20'000);
  EXPECT_EQ(encode(history.check({.memory_bytes = 0})), encode(history.check()));
  EXPECT_EQ(encode(history.check_as_if_long(kKiB)), encode(history.check()));
}

TEST(Agreement, ARecordThatCannotBeSavedIsAnErrorAndNotAPass) {
  const History history = random_history(2, 100);
  EXPECT_THROW((void)history.check({.memory_bytes = 0, .folder = "/dev/null/none"}),
               std::system_error);
}

}  // namespace
}  // namespace tessera::check
